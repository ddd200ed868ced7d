// The messages that bulk channels carry, as journal/bulk-protocol.md describes them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "archive/protocol/deletion_order.h"
#include "archive/protocol/epoch_marks.h"
#include "archive/storage/disk_ids.h"
#include "archive/storage/packet_run.h"
#include "core/base/air_time.h"
#include "core/feed/publication_state.h"
#include "core/wire/codec.h"

namespace feedrelay {

inline constexpr uint8_t kFirstBulkMessageType = kFirstArchiveMessageType + 2;
inline constexpr uint64_t kMaxFetchPackets = 1024;
inline constexpr size_t kMaxOutstandingFetches = 64;

// Backfill, rebuild and replay. Archives and savers answer it.
struct FetchRequest {
  static constexpr uint8_t kType = kFirstBulkMessageType;
  uint64_t id = 0;
  StreamKey stream;
  SequenceRange range;         // At most kMaxFetchPackets.
  bool is_urgent = false;      // Overtakes the other requests of its channel.
  RangeSet skipped;            // Packets within `range` that are not requested.
  bool needs_digests = false;  // Instead of the payloads.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, stream, range, is_urgent, skipped, needs_digests);
  }
};

struct FetchReply {
  static constexpr uint8_t kType = kFirstBulkMessageType + 1;
  uint64_t id = 0;
  std::vector<PacketRun> runs;             // What the sender could read of the range.
  std::optional<Sequence> withheld_begin;  // From here on, the packets' slots may not have come. Ask again.
  Sequence granted_begin = 0;              // The packets below it are from before the receiver's grant.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, runs, withheld_begin, granted_begin);
  }
};

// Answers any request that the sender's certificate does not allow.
struct RequestRefusal {
  static constexpr uint8_t kType = kFirstBulkMessageType + 2;
  std::string reason;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(reason);
  }
};

struct OfferedEpoch {
  EpochId epoch{};
  std::optional<Sequence> epoch_start;
  Sequence first_unsaved = 0;
  RangeSet overdue;  // Spooled packets that the live path should have delivered, for the archive to fetch.
  AirTime air_time;
  std::optional<EpochMarks> marks;  // Not set while its timestamps may change.
  RangeSet saved;      // Packets after `first_unsaved` that need no further copy to be saved. It may omit some.
  RangeSet to_verify;  // Those of the archive's unverified packets that another disk has too.
  // The epoch's clock at the offer. Not set without `marks`, if the host has rebooted since the epoch, or if the
  // publisher does not compare its clock with the network's.
  std::optional<WallTime> clock_time;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, epoch_start, first_unsaved, overdue, air_time, marks, saved, to_verify, clock_time);
  }
};

// From a saver, periodically. Each replaces the earlier ones.
struct SaveOffer {
  static constexpr uint8_t kType = kFirstBulkMessageType + 3;
  Instant send_time;
  std::string feed;
  Duration save_lag{};
  std::vector<OfferedEpoch> epochs;  // The current one first.
  std::optional<UnairedInput> unaired_input{};
  // The receiver's monotonic clock had passed it at `send_time`: the last report's send time, plus the time since.
  std::optional<Instant> archive_time{};
  std::vector<StandbyRun> other_standby_runs{};  // As in PublicationState.
  // These two are set only if `epochs` has all of the publisher's epochs, with their marks.
  std::optional<StandbyRun> standby_run{};
  uint64_t spool_id = 0;  // It also has those of earlier publishers, which ends their runs on this spool.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(send_time, feed, save_lag, epochs, unaired_input, archive_time, other_standby_runs, standby_run, spool_id);
  }
};

struct ReportedEpoch {
  EpochId epoch{};
  bool has_end = false;  // The epoch is offered as settled, and that is synced.
  RangeSet synced;       // And written or read in the last seconds.
  RangeSet deleted;
  RangeSet unverified;  // Synced earlier. They count once the archive has read them again.

  bool operator==(const ReportedEpoch&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, has_end, synced, deleted, unverified);
  }
};

// In the order in which a publisher prefers archives. A replica records the feed from the live path.
enum class CopyRole : uint8_t { kReplica, kSpare, kDraining };

// The acknowledgement: answers each offer, and follows each commit. Each replaces the earlier ones.
struct SaveReport {
  static constexpr uint8_t kType = kFirstBulkMessageType + 4;
  uint64_t serial = 0;
  Instant offer_time;  // The send time of the newest offer. The report is younger than that.
  DiskIds disk_ids;
  bool is_writable = false;
  CopyRole role = CopyRole::kSpare;
  std::vector<ReportedEpoch> epochs;
  Sequence received_end = 0;   // The first epoch's unsaved packets below it are synced, or queued for writing.
  WallTime wall_time;          // The archive's clock.
  bool has_live_path = false;  // It has delivered a packet of the first epoch lately.
  Instant send_time;           // The archive's monotonic clock.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(serial, offer_time, disk_ids, is_writable, role, epochs, received_end, wall_time, has_live_path, send_time);
  }
};

// The archives of the sender's network.toml. A publisher gets it before its first report, and after each change.
struct ArchiveRoster {
  static constexpr uint8_t kType = kFirstBulkMessageType + 11;
  std::vector<std::string> names;
  uint64_t config_version = 0;  // NetworkConfig::version.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(names, config_version);
  }
};

// What the archives have found out about one order's hold and one stream.
struct HoldBounds {
  OrderId order_id{};
  RangeSet exempt_packets;
  // The packets before the first timestamp were stamped before the order, and those from the second on after it.
  WallTime earlier_end;
  WallTime later_begin{kNever.time_since_epoch()};

  bool operator==(const HoldBounds&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(order_id, exempt_packets, earlier_end, later_begin);
  }
};

// What an archive knows about one stream, apart from what it holds. Knowledge only grows, so it can be merged.
struct StreamKnowledge {
  std::optional<Sequence> epoch_start;
  // Bounds of the timestamps of `known`.
  WallTime first_timestamp{kNever.time_since_epoch()};
  WallTime last_timestamp;
  RangeSet known;  // Packets that some archive holds or has held.
  RangeSet deleted;
  AirTime air_time;
  std::optional<EpochMarks> marks;      // Not set for a recording of version 0.2.0 or earlier.
  std::vector<HoldBounds> hold_bounds;  // By order ID.

  void merge(const StreamKnowledge& other) {
    for (const HoldBounds& bounds : other.hold_bounds) {
      auto own = std::ranges::lower_bound(hold_bounds, bounds.order_id, {}, &HoldBounds::order_id);
      if (own == hold_bounds.end() || own->order_id != bounds.order_id) own = hold_bounds.insert(own, bounds);
      own->exempt_packets.add(bounds.exempt_packets);
      own->earlier_end = std::max(own->earlier_end, bounds.earlier_end);
      own->later_begin = std::min(own->later_begin, bounds.later_begin);
    }
    if (!epoch_start) epoch_start = other.epoch_start;
    first_timestamp = std::min(first_timestamp, other.first_timestamp);
    last_timestamp = std::max(last_timestamp, other.last_timestamp);
    known.add(other.known);
    deleted.add(other.deleted);
    air_time.merge(other.air_time);
    if (!other.marks) return;
    (marks ? *marks : marks.emplace()).merge(*other.marks);
    if (!epoch_start) epoch_start = marks->first_sequence;
  }
  // Zero if no timestamp is known.
  WallTime get_last_published_time() const {
    return std::max(last_timestamp, marks ? marks->last_timestamp : WallTime{});
  }
  bool operator==(const StreamKnowledge&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch_start, first_timestamp, last_timestamp, known, deleted, air_time, marks, hold_bounds);
  }
};

struct StreamSummary {
  StreamKey stream;
  StreamKnowledge knowledge;
  RangeSet held;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream, knowledge, held);
  }
};

struct FeedStandbyRun {
  std::string feed;
  StandbyRun run;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, run);
  }
};

// From one archive to another, one at a time.
struct InventoryRequest {
  static constexpr uint8_t kType = kFirstBulkMessageType + 5;
  uint64_t known_version = 0;  // From the last reply on this channel.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(known_version);
  }
};

// An archive withholds packets that are younger than `duration` from clients, at least for `remaining_time`.
struct EmbargoState {
  Duration duration{};
  Duration remaining_time{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(duration, remaining_time);
  }
};

struct InventoryReply {
  static constexpr uint8_t kType = kFirstBulkMessageType + 6;
  uint64_t version = 0;
  // Both hold what changed after known_version, up to `version`.
  std::vector<StreamSummary> streams;
  std::vector<DeletionOrder> orders;
  DiskIds disk_ids;
  bool is_writable = true;
  EmbargoState embargo;
  bool is_partial = false;  // The sender has later changes, for the next request.
  bool is_draining = false;
  std::vector<FeedStandbyRun> standby_runs{};  // Those that changed after known_version.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(version, streams, orders, disk_ids, is_writable, embargo, is_partial, is_draining, standby_runs);
  }
};

// From a client, one at a time.
struct ListRequest {
  static constexpr uint8_t kType = kFirstBulkMessageType + 7;
  std::string feed;          // Empty: all that the grant allows.
  bool needs_times = false;  // Otherwise the next three fields are ignored, and the archive reads no block.
  std::optional<WallTime> from;
  std::optional<WallTime> to;
  bool needs_keyframe = false;
  bool needs_orders = false;  // Only with `operator_signature`.
  // The authority's, of encode_operator_statement. The channel then gets withheld packets like any others.
  std::optional<Signature> operator_signature;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, needs_times, from, to, needs_keyframe, needs_orders, operator_signature);
  }
};

// What is proven about where a time falls in a stream, whose timestamps never decrease. The packets between the two
// fields may be on either side. The default proves nothing.
struct TimeBoundary {
  Sequence earlier_end = 0;                // All packets below it are before the time.
  Sequence later_begin = kEndOfSequences;  // No packet from it on is before the time.

  void merge(const TimeBoundary& other) {
    earlier_end = std::max(earlier_end, other.earlier_end);
    later_begin = std::min(later_begin, other.later_begin);
  }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(earlier_end, later_begin);
  }
};

struct PacketTime {
  Sequence sequence = 0;
  WallTime timestamp;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, timestamp);
  }
};

// What one hold withholds of a stream.
struct WithheldPackets {
  OrderId order_id{};
  RangeSet packets;
  RangeSet side_packets;  // Those of them that are outside the epoch's part of the feed.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(order_id, packets, side_packets);
  }
};

struct ListedStream {
  StreamSummary summary;
  std::optional<Duration> save_lag;  // Set while the stream is being recorded.
  bool starts_before_grant = false;  // No timestamp and no boundary in the reply is before Grant::not_before.
  // The rest is set only if the request needs times.
  TimeBoundary from;
  TimeBoundary to;
  std::optional<Sequence> keyframe;  // The last held one that is not after `from`.
  std::optional<PacketTime> first_held;
  std::optional<PacketTime> last_held;
  // The packets on both sides of each hole in `held`, and its ends. Each time is exact, or else further from the hole.
  std::vector<PacketTime> range_borders;
  // Saved, and not served until an operator resolves a deletion's hold. They are not among `summary.held`.
  RangeSet withheld;
  // These two are only for an operator, whose `withheld` is empty.
  std::vector<WithheldPackets> holds;
  bool has_recent_offer = false;  // The marks are of an offer that was sent after this channel was opened.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(summary, save_lag, starts_before_grant, from, to, keyframe, first_held, last_held, range_borders, withheld,
          holds, has_recent_offer);
  }
};

// The one period of the client's rights to which a listing is confined.
struct GrantedPeriod {
  WallTime start;
  std::optional<WallTime> end;         // Set once it has passed.
  std::optional<WallTime> next_start;  // Of a later period that has selected recordings too.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(start, end, next_start);
  }
};

struct ListReply {
  static constexpr uint8_t kType = kFirstBulkMessageType + 8;
  // The archive has compared with all peers, so it knows of every saved packet that it ever acknowledged.
  bool has_compared = false;
  std::vector<std::string> archive_names;  // All archives of the network.
  std::vector<ListedStream> streams;
  bool has_omitted_streams = false;  // They are in the time range, and end before Grant::not_before.
  std::vector<DeletionOrder> orders;
  uint64_t synced_order_count = 0;  // So many at the start of `orders` would survive a restart.
  WallTime wall_time;
  // So many messages answer the request, in any order. They differ only in `streams`, and one has `orders`.
  uint64_t part_count = 1;
  std::vector<StandbyRun> standby_runs{};  // Of the request's feed, if it names one.
  Duration embargo{};                      // A client gets no packet that is younger.
  GrantedPeriod period{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(has_compared, archive_names, streams, has_omitted_streams, orders, synced_order_count, wall_time, part_count,
          standby_runs, embargo, period);
  }
};

struct DeleteRequest {
  static constexpr uint8_t kType = kFirstBulkMessageType + 9;
  std::vector<DeletionOrder> orders;
  std::vector<DeletionOrder> earlier_orders;  // Of earlier commands, which too few archives have synced.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(orders, earlier_orders);
  }
};

// Sent once the deletions are synced.
struct DeleteReply {
  static constexpr uint8_t kType = kFirstBulkMessageType + 10;

  template <class Visitor>
  void visit_fields(Visitor& /*visit*/) {}
};

}  // namespace feedrelay
