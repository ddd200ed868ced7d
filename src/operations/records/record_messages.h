// The messages with which nodes tell gateways their state, and gateways and archives copy each other's records.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/base/random.h"
#include "core/wire/appended_fields.h"
#include "operations/records/record.h"
#include "operations/records/record_digests.h"
#include "roles/protocol/status.h"

namespace feedrelay {

// Sends `message` once to the node `peer`, if it is connected.
using SendToNode = std::function<void(const std::string& peer, Buffer message)>;

// One moment on a node's two clocks.
struct ClockReading {
  Instant now;
  WallTime wall_time;

  WallTime to_wall_time(Instant time) const { return wall_time - (now - time); }
};

inline constexpr Duration kHeartbeatInterval = 1s;
// A silent node is probed several times before this.
inline constexpr Duration kNodeTimeout = 3s;
// The loss of an edge or ingest must be recorded before its subscribers report or fall silent, or others are blamed.
// Edges therefore send heartbeats, and ingests their inputs, at every review. Their timeout applies only while the
// gateway hears other nodes.
inline constexpr Duration kEdgeHeartbeatInterval = 250ms;
inline constexpr Duration kShortNodeTimeout = 1500ms;

// Feeds travel as hashes of their names, so that hundreds fit into a datagram.
inline uint32_t hash_feed_name(const std::string& name) { return static_cast<uint32_t>(hash_text(name)); }

struct FeedInput {
  uint32_t feed_hash = 0;
  PublisherState state = PublisherState::kNone;
  PublisherActivity activity;
  // Set while the ingest pulls the feed: the age of a missing packet that is about to miss its slot, or zero.
  std::optional<Duration> backlog{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed_hash, state, activity, backlog);
  }
};

// From an ingest to the gateways of its region, which pass it on to their leader. An archive sends it for the
// publishers that reach no ingest, with its own name as `ingest`, and its gateways also pass that on to all other
// regions.
struct FeedInputs {
  static constexpr uint8_t kType = kFirstRecordMessageType + 5;
  static constexpr size_t kMaxNameCount = 12;  // These fit a datagram. Further ones follow in other messages.
  std::string ingest;
  Instant send_time;
  std::vector<FeedInput> entries;
  // Instead of `entries`: all or some of the feeds that the ingest's configuration has at its venue.
  std::optional<std::vector<std::string>> feed_names{};
  // Set if `feed_names` are those of another gateway's configuration, whose ingests differ from its leader's. It is the
  // venue of `ingest` there, and says nothing of that node's state.
  std::string venue{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(ingest, send_time, entries, feed_names, venue);
  }
};

// From a node to the gateways of its region.
struct Heartbeat {
  static constexpr uint8_t kType = kFirstRecordMessageType;
  static constexpr size_t kMaxRegionCount = 200;
  uint64_t run_id = 0;                   // Changes when the node restarts or has been paused.
  bool has_stalled_feeds = false;        // Requests OffAirFeeds.
  std::vector<uint32_t> source_regions;  // Gateways only: the hashes of the regions that answer its requests.
  Duration run_age{};
  uint8_t skipped_count = 0;      // Edges only: the heartbeats since the last one that were not sent to this gateway.
  Duration gateway_list_age{};    // Since the sender's start, or the last change of its region's gateways.
  uint32_t ingest_list_hash = 0;  // Gateways only: of the names of its region's ingests.
  std::optional<WallTime> retention_start{};  // Gateways only: since when it has lost no record.
  Duration contact_age{};  // Gateways only: since its start, or the last time that it was paused or heard nobody.
  Duration pause{};        // Dormant edges only: by how much the next heartbeat may be later than usual.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(run_id, has_stalled_feeds, source_regions, run_age, skipped_count, gateway_list_age, ingest_list_hash,
          retention_start, contact_age, pause);
  }
};

struct RelayedHeartbeat {
  std::string edge;
  Heartbeat heartbeat;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(edge, heartbeat);
  }
};

// From a gateway to those of its region that precede it as leader.
struct RelayedHeartbeats {
  static constexpr uint8_t kType = kFirstRecordMessageType + 9;
  std::vector<RelayedHeartbeat> entries;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(entries);
  }
};

// An edge lacked a feed's packets near their slots, or capacity, at `start` and `end` and perhaps in between.
struct ShortagePeriod {
  static constexpr uint32_t kAllFeeds = 0;
  uint32_t feed_hash = kAllFeeds;
  Instant start;
  Instant end;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed_hash, start, end);
  }
};

// From an edge to the gateways of its region.
struct EdgeShortages {
  static constexpr uint8_t kType = kFirstRecordMessageType + 10;
  Instant send_time;
  std::vector<ShortagePeriod> entries;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(send_time, entries);
  }
};

// A region's leader has recorded from `start` to `end`, and reached no archive.
struct UnarchivedPeriod {
  uint64_t id = 0;
  WallTime start;
  WallTime end;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, start, end);
  }
};

// From a leader to the witnesses of its region, and from those to the gateways once the period has ended.
struct UnarchivedPeriods {
  static constexpr uint8_t kType = kFirstRecordMessageType + 11;
  std::vector<UnarchivedPeriod> entries;
  bool are_archived = false;  // In a gateway's reply: the witness may forget them.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(entries, are_archived);
  }
};

// Requests an overdue Heartbeat.
struct HeartbeatRequest {
  static constexpr uint8_t kType = kFirstRecordMessageType + 1;

  template <class Visitor>
  void visit_fields(Visitor& /*visit*/) {}
};

struct OffAirFeeds {
  static constexpr uint8_t kType = kFirstRecordMessageType + 2;
  std::vector<uint32_t> feed_hashes;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed_hashes);
  }
};

// Requests the changes after `change` of the ledger `ledger_id`, or all changes if the peer now has another ledger.
struct ChangeRequest {
  static constexpr uint8_t kType = kFirstRecordMessageType + 3;
  uint64_t requester_ledger_id = 0;
  uint64_t ledger_id = 0;
  uint64_t change = 0;
  uint8_t number = 0;
  // The requester has the records of this region that end after `excluded_time`.
  std::string excluded_region;
  WallTime excluded_time;
  WallTime checkpoint_time;        // See CheckpointPublisher.
  WallTime split_time{};           // See SplitRequests.
  bool has_write_failure = false;  // The requester is an archive, and has records only in memory.
  PeriodDigests digests{};         // Of the requester's ledger, while it copies a backlog.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(requester_ledger_id, ledger_id, change, number, excluded_region, excluded_time, checkpoint_time, split_time);
    visit_appended(visit, has_write_failure, digests);
  }
};

// The records of a region are stale from the restart of its last gateway until each subscriber has reported, or has
// been marked silent.
struct Staleness {
  bool of_own_region = false;
  bool of_other_region = false;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(of_own_region, of_other_region);
  }
};

// The changes after `begin`, up to `end`.
struct ChangeReply {
  static constexpr uint8_t kType = kFirstRecordMessageType + 4;
  uint64_t ledger_id = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t last_change = 0;
  std::optional<uint8_t> request_number;  // In the last part.
  std::vector<Record> records;
  bool is_loading = false;  // The sender has yet to read its files.
  Staleness staleness{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(ledger_id, begin, end, last_change, request_number, records, is_loading, staleness);
  }
};

}  // namespace feedrelay
