// Finds the stored packets that the holds of deletion orders withhold. It never erases one.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "archive/protocol/archive_messages.h"
#include "archive/storage/segment_log.h"

namespace feedrelay {

// An epoch's clock read `clock_time` between the two instants of the archive's monotonic clock.
struct ClockSample {
  WallTime clock_time;
  Instant earliest_time;
  Instant latest_time;
};

class DeletionHolds {
 public:
  // The disk of `log` must not complete a job after this object's destruction.
  explicit DeletionHolds(SegmentLog& log) : log_(log) {}

  // Takes the hold and the releases of `order`, which was signed before `now`, and just then if `is_new`.
  void add_order(Instant now, const DeletionOrder& order, bool is_new);
  // Call it when the packets or the knowledge of `stream`, or the orders of its feed, have changed. The packets outside
  // `segment` may be copies of another epoch's, so each hold is wider for them.
  void check_stream(const StreamKey& stream, const StreamKnowledge& knowledge, SequenceRange segment);

  // One element for each hold that withholds stored packets of `stream`, and a second one if a standby has stamped some
  // after a command without an earlier `to`. A resumption that reads only the first one leaves those withheld.
  std::vector<WithheldPackets> list_withheld(const StreamKey& stream) const;
  // Those of all holds.
  RangeSet get_withheld(const StreamKey& stream) const;
  // The packets whose timestamps are being read, to decide whether they are withheld.
  RangeSet get_undecided(const StreamKey& stream) const;
  // Those to which a hold applies.
  std::vector<StreamKey> list_streams() const;

  // Those that follow from `sample` and change a hold.
  std::vector<HoldBounds> derive_bounds(const StreamKey& stream, const StreamKnowledge& knowledge,
                                        const ClockSample& sample) const;
  // Exempts the stored packets of `stream` from the scopes, for a disk on which an earlier release has applied those.
  std::vector<HoldBounds> exempt_stored_packets(const StreamKey& stream) const;
  // True if an earlier release may have erased packets of `stream` by a scope.
  bool overlaps_scope(const StreamKey& stream, const StreamKnowledge& knowledge) const;

 private:
  // `to` is exclusive.
  struct Rule {
    OrderId order_id{};
    bool is_for_side_range = false;
    bool is_after_command = false;
    RangeSet sequences;
    WallTime from;
    WallTime to;
    std::shared_ptr<const std::vector<uint64_t>> payload_digests;  // As in DeletionOrder. Null: any payload.

    bool covers_packet(const PacketRecord& packet) const;
    bool operator==(const Rule&) const = default;
  };
  struct Hold {
    Rule rule;  // With the order's times, and no exemption.
    std::optional<EpochId> epoch;
    WallTime command_time;
    bool is_scope = false;
    std::set<EpochId> erased_epochs;
    Instant receive_time;
    bool is_new = false;  // It was signed just before `receive_time`.

    bool applies_to(EpochId other) const { return epoch.value_or(other) == other; }
    Rule get_side_rule(EpochId side_epoch) const;
  };
  struct Releases {
    bool is_whole = false;
    std::map<EpochId, RangeSet> packets;
  };
  struct RuleState {
    Rule rule;
    RangeSet checked;  // Including `reading`.
    RangeSet reading;
    RangeSet matches;
  };

  const std::vector<Hold>& get_holds(const std::string& feed) const;
  std::vector<Rule> find_rules(const StreamKey& stream, const StreamKnowledge& knowledge, SequenceRange segment) const;
  void apply_rule(const StreamKey& stream, RuleState& state);
  void read_block(const StreamKey& stream, const Rule& rule, const RangeSet& packets);

  SegmentLog& log_;
  std::map<std::string, std::vector<Hold>> holds_;  // By feed.
  std::map<OrderId, Releases> releases_;            // With the holds' own exempt ranges. They may precede their hold.
  std::map<StreamKey, std::vector<RuleState>> states_;
};

}  // namespace feedrelay
