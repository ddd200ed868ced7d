// Where an epoch continues its feed. The publisher that decides a handover records that once, and readers follow it.
#pragma once

#include <optional>
#include <tuple>

#include "core/base/stream_position.h"
#include "core/base/units.h"

namespace feedrelay {

// Orders all publishers of a feed. One that goes on the air takes the number after the highest that its ingests know.
struct Term {
  uint64_t number = 0;  // Zero until then.
  WallTime start_time;
  uint64_t publisher_id = 0;  // It stays when the publisher starts an epoch, or raises `number`.

  // Two publishers have equal numbers only if the later one did not know of the earlier one, which stays on the air.
  bool outranks(const Term& other) const {
    return std::tie(number, other.start_time, publisher_id) > std::tie(other.number, start_time, other.publisher_id);
  }
  bool operator==(const Term&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(number, start_time, publisher_id);
  }
};

// How an epoch's first packet relates to the last one of its parent. The values are stored.
enum class EpochJoin : uint8_t {
  kEstimated = 0,  // The position was chosen by time. Payloads may repeat or be missing there.
  kExact = 1,      // Both carry one stream, and the packets are adjacent in it.
  kNewStream = 2,  // No payload is a copy of the parent's: another encoder, input after a break, or no parent.
};

constexpr const char* get_join_name(EpochJoin join) {
  return join == EpochJoin::kExact ? "exact" : join == EpochJoin::kNewStream ? "new_stream" : "estimated";
}

// What subscribers learn of an epoch's link. It starts as an estimated join with an unknown tail and only gains
// certainty, so copies merge in any order.
class JoinFlags {
 public:
  JoinFlags() = default;
  // `is_parent_complete`: the parent's publisher has named its last packet, and the epoch follows that one.
  JoinFlags(EpochJoin join, bool is_parent_complete)
      : bits_(static_cast<uint8_t>(join) | (is_parent_complete ? kParentCompleteBit : 0U)) {}

  EpochJoin get_join() const {
    const auto join = static_cast<EpochJoin>(bits_ & ~kParentCompleteBit);
    return join <= EpochJoin::kNewStream ? join : EpochJoin::kEstimated;
  }
  // True if the parent may have had further packets, which no gap reports and this epoch does not replace.
  bool is_tail_unknown() const { return get_join() != EpochJoin::kExact && (bits_ & kParentCompleteBit) == 0; }
  void merge(JoinFlags other) { bits_ |= other.bits_; }

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(bits_);
  }

 private:
  static constexpr unsigned kParentCompleteBit = 4;

  uint8_t bits_ = 0;
};

// What an epoch's publisher was to the feed. The values are stored. A role only rises, so copies merge by the maximum.
enum class EpochRole : uint8_t {
  kUnknown = 0,  // Recorded by a release without roles.
  kPending = 1,  // No ingest has decided on the input.
  kRefused = 2,  // Another publisher had the feed.
  kStandby = 3,  // A standby's recording, which never airs.
  kActive = 4,   // The epoch has a link.
};

// Where an epoch continues the feed if its parent is left out. The fields are as in EpochLink.
struct GrandparentLink {
  StreamPosition parent;
  Duration clock_offset{};
  EpochJoin join = EpochJoin::kNewStream;

  bool operator==(const GrandparentLink&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(parent, clock_offset, join);
  }
};

// Immutable. The feed consists of each linked epoch from its `first_sequence` to its child's `parent->end`.
struct EpochLink {
  EpochId epoch{};
  Sequence first_sequence = 0;  // Earlier packets arrived while another publisher had the feed.
  Term term;                    // Of two links with one parent, the one with the higher term continues the feed.
  uint64_t spool_id = 0;        // Zero without a spool.
  // Empty if the publisher knew of no earlier epoch. The parent's packets from `end` on are not part of the feed.
  std::optional<StreamPosition> parent;
  // This epoch's timestamp minus the parent's: of the same payload after an exact join, otherwise of the same instant.
  Duration clock_offset{};
  EpochJoin join = EpochJoin::kNewStream;
  // Set if the parent is a takeover of which no packet is part of the feed, so that archives may never learn of it.
  std::optional<GrandparentLink> grandparent{};

  bool operator==(const EpochLink&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, first_sequence, term, spool_id, parent, clock_offset, join, grandparent);
  }
};

}  // namespace feedrelay
