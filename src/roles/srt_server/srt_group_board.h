// What an edge knows of the members of its callers' SRT groups, on any of its workers and at other edges.
#pragma once

#include <map>
#include <mutex>
#include <tuple>
#include <vector>

#include "core/security/srt_grant.h"
#include "core/wire/appended_fields.h"
#include "core/wire/codec.h"
#include "transport/srt/srt_packet.h"

namespace feedrelay {

// From `first_sequence` of `epoch` on, a packet's SRT sequence number and timestamp follow from its own.
struct SrtGroupAnchor {
  uint32_t generation = 0;  // Counts the group's anchors.
  EpochId epoch{};
  Sequence first_sequence = 0;
  uint32_t first_srt_sequence = 0;
  Duration time_offset{};
  // The network's delay less the member's latency, at which `time_offset` holds. A caller adds each member's own
  // latency to its timestamps, so a change of either shifts them. SrtMemberState encodes it.
  std::optional<Duration> delay;

  uint32_t get_srt_sequence(Sequence sequence) const {
    return static_cast<uint32_t>(first_srt_sequence + (sequence - first_sequence)) & kSrtSequenceMask;
  }
  bool operator==(const SrtGroupAnchor& other) const {
    return std::tie(generation, epoch, first_sequence, first_srt_sequence, time_offset) ==
           std::tie(other.generation, other.epoch, other.first_sequence, other.first_srt_sequence, other.time_offset);
  }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(generation, epoch, first_sequence, first_srt_sequence, time_offset);
  }
};

struct SrtMemberState {
  enum class Stage : uint8_t { kProposed, kAccepted, kConfirmed };
  static constexpr uint8_t kType = 1;

  uint64_t member_id = 0;
  uint64_t version = 0;   // Increases with each message.
  uint32_t group_id = 0;  // What the caller is told. It rejects a member whose ID differs from its first one's.
  Stage stage = Stage::kProposed;
  Duration clock{};                     // The member's SRT timestamp, without a wrap.
  std::vector<SrtGroupAnchor> anchors;  // The last two, the older one first.
  Sequence end_sequence = 0;            // Follows its last packet under the newest anchor.
  Duration acceptance_clock{};          // `clock` when its acceptance was last sent.
  Duration one_way_delay{};             // To the caller, from kConfirmed on.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(member_id, version, group_id, stage, clock, anchors, end_sequence, acceptance_clock, one_way_delay);
    for (SrtGroupAnchor& anchor : anchors) visit_appended(visit, anchor.delay);
  }
};

// Thread-safe. It keeps nothing of a group that has no member at this edge.
class SrtGroupBoard {
 public:
  // The type of the control packets between edges, in SRT's range for extensions.
  static constexpr uint32_t kMessageType = 0xffff4652;
  static constexpr Duration kStateInterval = 100ms;

  struct Member {
    SrtMemberState state;
    Instant time;  // Of `state`.
    bool is_local = false;

    bool is_alive(Instant now) const { return now - time < 5 * kStateInterval; }
  };

  // Stores the state of a member at this edge, and returns the others, also those that have fallen silent. `secret`
  // authenticates the messages of the group with `key`.
  std::vector<Member> exchange_state(Instant now, const Block& key, const Buffer& secret, const SrtMemberState& state);
  void remove_member(const Block& key, uint64_t member_id);

  // The key of the group that `fields` identify.
  template <class... Fields>
  static Block derive_key(const Buffer& secret, const Fields&... fields) {
    Buffer name;
    MessageWriter{name}(fields...);
    return load_integer<Block>(compute_hmac(secret, name).data());
  }
  static void send_state(Network& network, const Route& route, const Block& key, const Buffer& secret,
                         const SrtMemberState& state);
  // Ignores a `message` that is outdated, not authentic, or of an unknown group.
  void receive_state(Instant arrival_time, Bytes message);

 private:
  struct Group {
    Buffer secret;
    std::vector<Member> members;
  };

  static void store_member(Group& group, Member member);

  std::mutex mutex_;
  std::map<Block, Group> groups_;
};

}  // namespace feedrelay
