// Snapshots of saving and of an archive, for metrics and status pages. Counters count from the start of the node.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "archive/protocol/offered_inputs.h"
#include "core/base/units.h"
#include "transport/connection/endpoint.h"

namespace feedrelay {

struct Alarm {
  std::string name;  // Machine-readable, in snake_case. docs/archive.md lists them.
  std::string message;
};

struct SaverStatus {
  uint64_t saved_packets = 0;
  uint64_t unsaved_packets = 0;    // Including those that earlier publishers left in the spool.
  uint64_t unspooled_packets = 0;  // Not written, because the spool was full or failing.
  uint64_t unwritten_packets = 0;  // Unsaved, and waiting for the spool's disk or damaged on it.
  uint64_t spool_bytes = 0;
  Duration save_lag{};  // The age of the oldest unsaved packet.
  size_t reachable_archives = 0;
  std::vector<Alarm> alarms;
  uint64_t discarded_granted_packets = 0;  // They precede the grant only by the publisher's clock.
};

struct ArchivedFeedStatus {
  std::string name;
  bool is_replica = false;  // This archive is one of those that keep the feed.
  bool has_publisher = false;
  Duration save_lag{};  // The age of the oldest unsaved packet, as the publisher reports it.
  uint64_t stored_packets = 0;
  uint64_t missing_packets = 0;  // Known to exist, and still to be fetched.
  OfferedInputs unaired_inputs{};
};

struct ArchivePeerStatus {
  std::string name;
  bool is_connected = false;
  bool is_lost = false;  // Unreachable for so long that other archives take over its feeds.
};

struct ArchiveStatus {
  bool is_open = false;       // The index is loaded.
  bool is_caught_up = false;  // It has compared with its peers, and lacks no packet of its feeds now.
  std::vector<Alarm> alarms;
  std::vector<ArchivedFeedStatus> feeds;
  std::vector<ArchivePeerStatus> peers;
  std::vector<PeerVersion> client_versions;  // Of the open connections.
  uint64_t stored_bytes = 0;
  uint64_t index_entries = 0;
  uint64_t commits = 0;
  uint64_t write_failures = 0;
  uint64_t read_failures = 0;
  uint64_t damaged_blocks = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t live_packets = 0;
  uint64_t dropped_live_packets = 0;  // The disk was failing or too slow. They are fetched later.
  uint64_t fetched_packets = 0;       // From peers and from publishers' spools.
  uint64_t served_packets = 0;        // To peers and to replay clients.
  uint64_t refused_requests = 0;
};

}  // namespace feedrelay
