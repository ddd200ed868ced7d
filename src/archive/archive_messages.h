// The messages that bulk channels carry, as docs/formats/bulk-protocol.md describes them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/packet_run.h"
#include "wire/codec.h"

namespace feedrelay {

inline constexpr uint8_t kFirstBulkMessageType = kFirstArchiveMessageType + 2;
inline constexpr uint64_t kMaxFetchPackets = 1024;
inline constexpr size_t kMaxOutstandingFetches = 64;

// Backfill, rebuild and replay. Archives and savers answer it.
struct FetchRequest {
  static constexpr uint8_t kType = kFirstBulkMessageType;
  uint64_t id = 0;
  StreamKey stream;
  SequenceRange range;     // At most kMaxFetchPackets.
  bool is_urgent = false;  // Overtakes the other requests of its channel.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, stream, range, is_urgent);
  }
};

struct FetchReply {
  static constexpr uint8_t kType = kFirstBulkMessageType + 1;
  uint64_t id = 0;
  std::vector<PacketRun> runs;  // What the sender could read of the range.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, runs);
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

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, epoch_start, first_unsaved, overdue);
  }
};

// From a saver, periodically. Each replaces the earlier ones.
struct SaveOffer {
  static constexpr uint8_t kType = kFirstBulkMessageType + 3;
  Instant send_time;
  std::string feed;
  Duration save_lag{};
  std::vector<OfferedEpoch> epochs;  // The current one first.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(send_time, feed, save_lag, epochs);
  }
};

struct ReportedEpoch {
  EpochId epoch{};
  RangeSet synced;
  RangeSet deleted;

  bool operator==(const ReportedEpoch&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, synced, deleted);
  }
};

// The acknowledgement: answers each offer, and follows each commit. Each replaces the earlier ones.
struct SaveReport {
  static constexpr uint8_t kType = kFirstBulkMessageType + 4;
  uint64_t serial = 0;
  Instant offer_time;  // The send time of the newest offer. The report is younger than that.
  uint64_t disk_id = 0;
  bool is_writable = false;
  bool is_replica = false;
  std::vector<ReportedEpoch> epochs;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(serial, offer_time, disk_id, is_writable, is_replica, epochs);
  }
};

// What an archive knows about one stream, apart from what it holds. Knowledge only grows, so it can be merged.
struct StreamKnowledge {
  std::optional<Sequence> epoch_start;
  WallTime first_timestamp{kNever.time_since_epoch()};
  WallTime last_timestamp;
  RangeSet known;  // Packets that some archive holds or has held.
  RangeSet deleted;

  void merge(const StreamKnowledge& other) {
    if (!epoch_start) epoch_start = other.epoch_start;
    first_timestamp = std::min(first_timestamp, other.first_timestamp);
    last_timestamp = std::max(last_timestamp, other.last_timestamp);
    known.add(other.known);
    deleted.add(other.deleted);
  }
  bool operator==(const StreamKnowledge&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch_start, first_timestamp, last_timestamp, known, deleted);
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

// Lets peers notice that an archive has returned with another disk, or with less on it.
struct DiskMark {
  uint64_t disk_id = 0;
  uint64_t packet_count = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(disk_id, packet_count);
  }
};

// From one archive to another, one at a time.
struct InventoryRequest {
  static constexpr uint8_t kType = kFirstBulkMessageType + 5;
  uint64_t known_version = 0;  // From the last reply on this channel.
  bool is_caught_up = false;
  DiskMark mark;  // As it was at start-up, until the sender has caught up.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(known_version, is_caught_up, mark);
  }
};

struct InventoryReply {
  static constexpr uint8_t kType = kFirstBulkMessageType + 6;
  uint64_t version = 0;
  bool has_requester_lost_data = false;
  std::vector<StreamSummary> streams;  // Those that changed after known_version.
  bool is_writable = true;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(version, has_requester_lost_data, streams);
    if constexpr (requires { visit.get_remaining(); }) {
      if (visit.get_remaining().empty()) return;
    }
    visit(is_writable);
  }
};

// From a client, one at a time.
struct ListRequest {
  static constexpr uint8_t kType = kFirstBulkMessageType + 7;
  std::string feed;  // Empty: all that the grant allows.
  std::optional<WallTime> from;
  std::optional<WallTime> to;
  bool needs_keyframe = false;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, from, to, needs_keyframe);
  }
};

struct ListedStream {
  StreamSummary summary;
  std::optional<Duration> save_lag;  // Set while the stream is being recorded.
  // From just after the last held packet before `from`, up to the first held packet that is not before `to`.
  SequenceRange window = kAllSequences;
  std::optional<Sequence> keyframe;  // The last held one that is not after `from`.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(summary, save_lag, window, keyframe);
  }
};

struct ListReply {
  static constexpr uint8_t kType = kFirstBulkMessageType + 8;
  // The archive has compared with enough peers to know of every saved packet that it ever acknowledged.
  bool has_compared = false;
  std::vector<std::string> archive_names;  // All archives of the network.
  std::vector<ListedStream> streams;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(has_compared, archive_names, streams);
  }
};

struct Deletion {
  StreamKey stream;
  RangeSet ranges;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream, ranges);
  }
};

// From an operator, who holds an archive's key.
struct DeleteRequest {
  static constexpr uint8_t kType = kFirstBulkMessageType + 9;
  std::vector<Deletion> deletions;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(deletions);
  }
};

// Sent once the deletions are synced.
struct DeleteReply {
  static constexpr uint8_t kType = kFirstBulkMessageType + 10;

  template <class Visitor>
  void visit_fields(Visitor& /*visit*/) {}
};

}  // namespace feedrelay
