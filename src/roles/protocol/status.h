// Snapshots of a node's state, for metrics and status pages. Counters count from the start of the node.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/admission/protocol/admission_status.h"
#include "core/base/ids.h"
#include "core/base/units.h"
#include "roles/protocol/publisher_activity.h"
#include "transport/connection/endpoint.h"
#include "transport/link/link_status.h"

namespace feedrelay {

struct FeedStatus {
  std::string name;
  std::optional<EpochId> epoch;
  bool has_signal = false;  // The publisher's heartbeats arrive.
  std::string upstream;
  Duration margin{};  // Time until the slot of the oldest packet that is still missing.
  uint64_t received_packets = 0;
  uint64_t received_payload_bytes = 0;
  uint64_t duplicate_packets = 0;
  uint64_t upstream_changes = 0;
};

class Feed;
class RangeScheduler;

// `scheduler` is null at the publisher.
FeedStatus describe_feed(Instant now, const Feed& feed, const RangeScheduler* scheduler);

// Ascending, so that the maximum over a venue's ingests is the feed's state.
enum class PublisherState : uint8_t {
  kNone,
  kStandingBy,  // It does not air. Its activity says only when it had input, and whether it has ended.
  kLost,        // It fell silent or left, without having ended the feed.
  kStopped,     // It has ended the feed.
  kWaiting,     // Its encoder has not started.
  kEncoderSilent,
  kSending,
};

struct PublisherStatus {
  std::string feed;
  PublisherState state = PublisherState::kNone;
  PublisherActivity activity;
};

// One worker's view. Only the workers with an input shard have feeds and upstream links.
struct NodeStatus {
  std::vector<FeedStatus> feeds;
  std::vector<LinkStatus> links;  // Links to nodes. Links to subscribers appear only in `subscriber_count` and `sent`.
  size_t subscriber_count = 0;
  SendCounters sent;
  EndpointCounters endpoint;
  uint64_t invalid_messages = 0;
  std::vector<PublisherStatus> publishers;   // Worker 0 of an ingest.
  std::optional<AdmissionStatus> admission;  // Worker 0 of a gateway or an edge.
};

}  // namespace feedrelay
