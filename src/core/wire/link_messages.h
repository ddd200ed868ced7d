// The messages of a link. Its sender reports progress on every path; its receiver answers with what it lacks.
// Every message is complete in itself and may be lost. journal/link-protocol.md explains the exchange.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/epoch_cut.h"
#include "core/base/epoch_link.h"
#include "core/base/host_clock.h"
#include "core/base/ids.h"
#include "core/base/random.h"
#include "core/wire/appended_fields.h"
#include "core/wire/codec.h"
#include "core/wire/media_key.h"
#include "core/wire/service_rank.h"

namespace feedrelay {

// Encodes the presence of `value` in the lowest bit of `number`, so that a rare field adds no byte to other messages.
template <class Number, class Value>
void visit_packed(MessageWriter& writer, Number number, const std::optional<Value>& value) {
  writer(static_cast<uint64_t>(number) << 1 | (value ? 1U : 0U));
  if (value) writer(*value);
}

template <class Number, class Value>
void visit_packed(MessageReader& reader, Number& number, std::optional<Value>& value) {
  uint64_t bits = 0;
  reader(bits);
  number = static_cast<Number>(bits >> 1);
  if (static_cast<uint64_t>(number) != bits >> 1) reader.reject();
  value.reset();
  if (bits % 2 == 1) reader(value.emplace());
}

// Encodes two flags in one byte.
inline void visit_flags(MessageWriter& writer, bool first, bool second) {
  writer(static_cast<uint8_t>((first ? 1U : 0U) | (second ? 2U : 0U)));
}

inline void visit_flags(MessageReader& reader, bool& first, bool& second) {
  uint8_t bits = 0;
  reader(bits);
  if (bits > 3) reader.reject();
  first = (bits & 1U) != 0;
  second = (bits & 2U) != 0;
}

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
  std::optional<EpochCut> cut;                       // If its publisher has taken over as a standby.
  // From the start of the epoch to `heartbeat`. Saturates. 0 in a message to a peer that knows the epoch.
  uint32_t age_ms = 0;
  // The cut of the epoch that `cut` names, if its publisher may have failed before any relay learned of it. Empty in a
  // message to a peer that knows the epoch.
  std::optional<EpochCut> inherited_cut;
  JoinFlags join_flags;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, first_sequence, published_end, heartbeat, clock_offset, clock_round_trip, keys, clock_error, join_flags);
    visit_packed(visit, age_ms, cut);
    if (cut) visit(inherited_cut);
  }
};

// What remains known of an epoch after its last slot.
struct EpochSummary {
  EpochId id{};
  SequenceRange published;
  Instant last_slot;          // In a message, on the sender's clock.
  bool is_truncated = false;  // By the cut of a successor.
  std::optional<EpochCut> cut;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, published, last_slot, is_truncated, cut);
  }
};

// The entries of the sender's history with `revisions`, except those that the receiver has acknowledged.
struct HistoryPart {
  SequenceRange revisions;
  std::vector<EpochSummary> epochs;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(revisions, epochs);
  }
};

// No packet with a timestamp after `begin` and before `end` is a keyframe.
struct KeyframeInterval {
  WallTime begin;
  WallTime end;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(begin, end);
  }
};

struct EpochProgress {
  EpochInfo info;
  // Packets that were sent early enough to have arrived, and that a repair could still deliver in time.
  SequenceRange settled;
  WallTime first_settled_timestamp;
  std::vector<RangeStep> holes;  // Which the sender lacks itself, and will forward unasked.
  // For a subscriber that joins within this interval. The sender starts at its end.
  std::optional<KeyframeInterval> skipped;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(info, settled, first_settled_timestamp, holes, skipped);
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
  kQuery,  // Asks for an Offer, and moves no media.
  kLive,
};

// How well a node obtains a feed, or could obtain it.
struct Offer {
  static constexpr uint32_t kUntested = 1024;  // The node knows an upstream, but has no offer of it yet.
  static constexpr uint32_t kNoSupply = 2048;
  // A flag in `penalty`, above every sum. An ingest sets it while it lacks requested packets before a standby's cut,
  // which no publisher can send any more. It is not passed on.
  static constexpr uint32_t kLacksPacketsBeforeCut = 1U << 16;
  static constexpr uint16_t kNoRoom = UINT16_MAX;
  static constexpr size_t kMaxPathSize = 12;

  uint32_t penalty = 0;        // The sum over the links from the publisher on. 0 if all of them are healthy.
  std::vector<NodeKey> path;   // The gateways among which those links run.
  uint16_t round_trip_ms = 0;  // Of those links together.
  // How much of that a request would take, up to the first node that has the feed. kNoRoom if one of those links has no
  // capacity for a duplicate.
  uint16_t fetch_ms = 0;
  // Many feeds of the node, or of an edge's gateway, are late. Their duplicates would add up to an overload.
  bool is_busy = false;
  Shortage shortage = Shortage::kNone;  // The node, or one of its chain, sheds the feed for the lack of this.
  bool is_shed_here = false;            // By the node itself. It is not sent.
  // The slot of the newest heartbeat that has reached the chain, on the local clock. It is sent as
  // FeedProgress::heartbeat_margin_ms.
  Instant heartbeat_slot = kLongAgo;

  uint32_t get_chain_penalty() const { return penalty & ~kLacksPacketsBeforeCut; }
  // Times vary all the time, and are no news.
  bool operator==(const Offer& other) const {
    return penalty == other.penalty && path == other.path && is_busy == other.is_busy && shortage == other.shortage &&
           is_shed_here == other.is_shed_here;
  }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(penalty, path, round_trip_ms, fetch_ms, is_busy, shortage);
  }
};

// Of one feed, in a FeedProgress or a FeedRequest. More would not fit a datagram.
inline constexpr size_t kMaxEpochsPerMessage = 3;

struct FeedProgress {
  std::string feed;
  PullMode mode = PullMode::kNone;
  FeedParameters parameters;
  uint32_t pull_number = 0;
  Offer offer;
  uint32_t heartbeat_margin_ms = 0;
  uint32_t backlog_ms = 0;  // The playing time of the packets that wait to be sent.
  std::vector<EpochProgress> epochs;
  std::optional<HistoryPart> history;

  // True if the sender's configuration lacks `feed`.
  bool is_feed_unknown() const { return parameters.delay == 0s && offer.penalty == Offer::kNoSupply; }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, parameters, pull_number, offer, heartbeat_margin_ms, backlog_ms, epochs);
    visit_packed(visit, mode, history);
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
  uint64_t sent_bytes = 0;  // Of those media packets, with all headers.
  Duration settle_time{};   // Whatever was sent this long before send_time, on any path, should have arrived.
  Duration interval{};      // Until the next LinkProgress.
  LinkCondition condition = LinkCondition::kGood;
  uint8_t path_state = 0;  // A PathState.
  uint16_t loss_permille = 0;
  bool is_padded = false;  // To the size of a full media packet.
  bool requests_report = false;
  bool is_narrow = false;  // The paths, which other links share, have no room for duplicates.
  uint32_t train_id = 0;   // Of the last train that was sent.
  bool is_train = false;   // Part of that train: it has full size, sent_count is its index, and no other field counts.
  // From a gateway: it has lacked CPU time for a second. From an edge of a large region: most of its gateways have, so
  // no sibling would deliver more.
  bool has_gateway_shortage = false;
  std::vector<FeedProgress> entries;
  uint16_t echo_wait_ms = 0;  // How long before echo->receive_time the echoed report had reached the sender's socket.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(send_time, echo, sent_count, settle_time, interval, condition, path_state, loss_permille, is_padded,
          requests_report);
    visit_flags(visit, is_narrow, has_gateway_shortage);
    visit(sent_bytes, train_id, is_train, entries);
    // As the last field, it can be left out when it is zero.
    if (std::is_same_v<Visitor, MessageReader> || echo_wait_ms > 0) visit_appended(visit, echo_wait_ms);
  }
};

struct EpochRequest {
  EpochId id{};
  Sequence received_end = 0;   // A pull that turns live continues from here.
  WallTime missing_timestamp;  // FeedRequest::margin on this epoch's clock, which is exact.
  uint64_t key_end = 0;        // The first key generation that the receiver lacks.
  std::vector<RangeStep> missing;
  Sequence next_held = 0;  // The first packet that the receiver holds after missing_timestamp.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, received_end, missing_timestamp, key_end, missing, next_held);
  }
};

struct FeedRequest {
  std::string feed;
  PullMode mode = PullMode::kNone;
  // From the send time to the slot of the first packet that is requested. For a query, how long it may be passed on.
  Duration margin{};
  Duration reserve{};  // What the hops after the receiver need of the delay.
  std::vector<EpochRequest> epochs;
  uint32_t pull_number = 0;      // Changes when the sender has to start over from this request.
  std::optional<Duration> span;  // From that slot to the end of the requested range, unless the range is open.
  // Acknowledges a HistoryPart.
  std::optional<SequenceRange> history_revisions;
  Audience audience;  // A subscriber sends none.
  // The sender keeps each fresh packet until its slot is this near. 0 is no limit.
  uint32_t max_margin_ms = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, margin, reserve, epochs, pull_number, span, audience, max_margin_ms);
    visit_packed(visit, mode, history_revisions);
  }
};

// A path's counters at the arrival of the echoed LinkProgress.
struct PathCounts {
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  uint64_t received_bytes = 0;
  uint64_t padded_count = 0;
  uint64_t dropped_count = 0;  // Missing while the receiver's own socket overflowed. It is no loss of the path.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sent_count, received_count, received_bytes, padded_count, dropped_count);
  }
};

// A batch may leave on the path only while its LinkProgress::sent_bytes are at most `bytes` plus what `rate` has added
// since `start_time`, which is on the sender's clock.
struct Credit {
  uint64_t bytes = 0;
  Instant start_time;
  DataRate rate;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(bytes, start_time, rate);
  }
};

struct TrainRequest {
  uint32_t id = 0;
  uint8_t length = 0;  // In messages. 0 requests none.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, length);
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
  TrainRequest train;
  std::optional<Credit> credit;  // nullopt is unlimited.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(send_time, echo, counts, settle_time, idle_interval, entries, train, credit);
  }
};

// The other types of the link range belong to roles/protocol/publish_messages.h and control/routing/link_state.h.
inline constexpr uint8_t kFirstPublishMessageType = kFirstLinkMessageType + 2;
inline constexpr uint8_t kLinkStateMessageType = kFirstLinkMessageType + 4;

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
