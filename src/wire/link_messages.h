// The messages of a link. Its sender reports progress on every path; its receiver answers with what it lacks.
// Every message is complete in itself and may be lost. docs/protocol.md explains the exchange.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/host_clock.h"
#include "base/ids.h"
#include "base/random.h"
#include "wire/codec.h"
#include "wire/media_key.h"

namespace feedrelay {

// A hash of a node's name, which keeps lists of nodes within one message.
enum class NodeKey : uint32_t {};
constexpr NodeKey make_node_key(std::string_view name) { return static_cast<NodeKey>(hash_text(name)); }

// The newest message received on a path: when its sender sent it, and when it arrived, each on its own clock.
struct Echo {
  Instant send_time;
  Instant receive_time;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(send_time, receive_time);
  }
};

// A run of missing packets, `skip` after the end of the previous run or, for the first run, after zero.
struct RangeStep {
  uint64_t skip = 0;
  uint32_t size = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(skip, size);
  }
};

std::vector<RangeStep> encode_ranges(const std::vector<SequenceRange>& ranges);
// Returns nullopt if the ranges overflow a sequence number.
std::optional<std::vector<SequenceRange>> decode_ranges(const std::vector<RangeStep>& steps);

struct KeyGeneration {
  uint64_t generation = 0;
  MediaKey key;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(generation, key);
  }
};

// What the publisher last said about its epoch: it had published up to `published_end` at the time `heartbeat`.
struct EpochInfo {
  EpochId id{};
  Sequence first_sequence = 0;
  Sequence published_end = 0;
  WallTime heartbeat;
  Duration clock_offset{};      // The publisher's clock minus the local clock.
  Duration clock_round_trip{};  // The sum of the round trips over which the offset was measured.
  std::vector<KeyGeneration> keys;
  Duration clock_error = kUnsynchronizedClockError;  // How far the publisher's clock may be from true time.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, first_sequence, published_end, heartbeat, clock_offset, clock_round_trip, keys, clock_error);
  }
};

struct EpochProgress {
  EpochInfo info;
  // Packets that were sent early enough to have arrived, and that a repair could still deliver in time.
  SequenceRange settled;
  WallTime first_settled_timestamp;
  std::vector<RangeStep> holes;  // Which the sender lacks itself, and will forward unasked.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(info, settled, first_settled_timestamp, holes);
  }
};

struct FeedParameters {
  Duration delay{};
  DataRate bitrate;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(delay, bitrate);
  }
};

enum class PullMode : uint8_t {
  kNone,
  kStandby,  // The sender obtains the feed and reports progress, but sends no media.
  kLive,
};

struct FeedProgress {
  std::string feed;
  PullMode mode = PullMode::kNone;
  FeedParameters parameters;
  Duration margin{};  // From the send time to the slot of the oldest packet that the sender lacks.
  std::vector<EpochProgress> epochs;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, mode, parameters, margin, epochs);
  }
};

enum class LinkCondition : uint8_t {
  kGood,
  kDegraded,  // No path is healthy, or the paths together cannot carry the load.
  kDraining,
  kOverloaded,  // The sending worker lacks CPU time or uplink capacity for this link's load.
};

struct LinkProgress {
  static constexpr uint8_t kType = kFirstLinkMessageType;

  Instant send_time;
  std::optional<Echo> echo;
  uint64_t sent_count = 0;  // Media packets and LinkProgress messages sent on this path, this one included.
  Duration settle_time{};   // Whatever was sent this long before send_time, on any path, should have arrived.
  Duration interval{};      // Until the next LinkProgress.
  LinkCondition condition = LinkCondition::kGood;
  uint8_t path_state = 0;  // A PathState.
  uint16_t loss_permille = 0;
  bool is_padded = false;  // To the size of a full media packet.
  bool requests_report = false;
  bool is_narrow = false;  // The paths, which other links share, have no room for duplicates.
  std::vector<FeedProgress> entries;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(send_time, echo, sent_count, settle_time, interval, condition, path_state, loss_permille, is_padded,
          requests_report, is_narrow, entries);
  }
};

struct EpochRequest {
  EpochId id{};
  Sequence received_end = 0;   // A pull that turns live continues from here.
  WallTime missing_timestamp;  // FeedRequest::margin on this epoch's clock, which is exact.
  uint64_t key_end = 0;        // The first key generation that the receiver lacks.
  std::vector<RangeStep> missing;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, received_end, missing_timestamp, key_end, missing);
  }
};

inline constexpr size_t kMaxPathVectorSize = 8;

struct FeedRequest {
  std::string feed;
  PullMode mode = PullMode::kNone;
  Duration margin{};   // From the send time to the slot of the oldest packet that the receiver lacks.
  Duration reserve{};  // What the hops after the receiver need of the delay.
  std::vector<EpochRequest> epochs;
  // The gateways that wait for this pull, nearest first. LinkReport encodes it after all of its entries.
  std::vector<NodeKey> path_vector;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, mode, margin, reserve, epochs);
  }
};

// A path's counters at the arrival of the echoed LinkProgress.
struct PathCounts {
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  uint64_t received_bytes = 0;
  uint64_t padded_count = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sent_count, received_count, received_bytes, padded_count);
  }
};

struct LinkReport {
  static constexpr uint8_t kType = kFirstLinkMessageType + 1;

  Instant send_time;
  std::optional<Echo> echo;
  PathCounts counts;
  Duration settle_time{};    // Of the echoed LinkProgress.
  Duration idle_interval{};  // How often the receiver expects LinkProgress while it pulls nothing.
  std::vector<FeedRequest> entries;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(send_time, echo, counts, settle_time, idle_interval, entries);
    if (has_ended(visit)) return;
    for (FeedRequest& entry : entries) visit(entry.path_vector);
  }
};

// The other types of the link range belong to node/publish_messages.h and routing/link_state.h.
inline constexpr uint8_t kFirstPublishMessageType = kFirstLinkMessageType + 2;
inline constexpr uint8_t kLinkStateMessageType = kFirstLinkMessageType + 4;
inline constexpr uint8_t kWithdrawalMessageType = kFirstLinkMessageType + 5;

// Calls send(message) one or more times, dividing `entries` among the calls so that each message.entries encodes to
// at most `max_entry_bytes`.
template <class Message, class Entry, class Send>
void send_in_parts(Message& message, std::vector<Entry> entries, size_t max_entry_bytes, const Send& send) {
  if (entries.size() <= 1) {
    message.entries = std::move(entries);
    send(message);
    return;
  }
  Buffer encoded;
  size_t part_bytes = 0;
  message.entries.clear();
  for (Entry& entry : entries) {
    encoded.clear();
    MessageWriter{encoded}(entry);
    if constexpr (requires { entry.path_vector; }) MessageWriter{encoded}(entry.path_vector);
    if (part_bytes + encoded.size() > max_entry_bytes && !message.entries.empty()) {
      send(message);
      message.entries.clear();
      part_bytes = 0;
    }
    part_bytes += encoded.size();
    message.entries.push_back(std::move(entry));
  }
  send(message);
}

}  // namespace feedrelay
