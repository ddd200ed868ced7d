// The limits and refusal reasons that directories, edges and subscribers share.
#pragma once

#include <cstdint>
#include <string_view>

#include "control/admission/protocol/verdict.h"
#include "core/config/network_config.h"
#include "core/security/identity.h"
#include "transport/link/worker_load.h"

namespace feedrelay {

// Declared payload bitrate as a fraction of uplink rate. Headers alone limit it to about 0.93, and repairs need more.
inline constexpr double kBudgetFill = 0.8;   // Of a region, after the loss of its largest edge.
inline constexpr double kTargetFill = 0.81;  // Of an edge; above kBudgetFill, since subscriptions are indivisible.
inline constexpr double kMaxFill = 0.85;     // Of an edge, when no other has room below kTargetFill.
// Of an edge that takes one more failover while it is below kBudgetFill. The budget relies on that share of each edge,
// and subscriptions are indivisible.
inline constexpr double kRoundedMaxFill = 0.9;
// The declared bitrates with their headers, as a fraction of uplink rate. It is the stricter limit for small payloads.
inline constexpr double kMaxWireFill = 0.945;
// One TS packet. Assumed of a feed whose packets an edge has not seen yet.
inline constexpr double kSmallPayloadBytes = 188;

// Of an edge's busiest worker or its measured uplink. The rest is for keyframes and catch-up.
inline constexpr double kSaturatedUtilization = 0.9;

// An edge reports to each gateway of its region this often, unless all of them permit a longer interval.
inline constexpr Duration kEdgeReportInterval = 400ms;
// In a calm region with more edges than this, the interval grows in proportion.
inline constexpr int kFullReportRateEdgeCount = 16;
inline constexpr Duration kMaxEdgeReportInterval = 8s;
// An edge or a gateway is considered down once its report or its reply is overdue by this long.
inline constexpr Duration kEdgeReportTimeout = 700ms;

// Why a request cannot be admitted now. The values are on the wire.
enum class Denial : uint8_t {
  kNone,
  kForbidden,
  kUnknownFeed,
  kWrongRegion,
  kGrantNotStarted,
  kSubscriptionLimit,
  kRegionFull,
  kCapacityUnconfirmed,  // It fits unless recent placements, or the subscribers of a failed edge, take the room.
  kHigherPriorityWaiting,
  kNoEdgeAvailable,
  kEdgeFull,
  kCpuSaturated,
  kEdgeDraining,
  kEdgeIsolated,     // The edge reaches no gateway.
  kUplinkSaturated,  // The edge's uplink carries less than its configured rate.
};

// What the headers add to `load`. Payloads count as at least kSmallPayloadBytes.
DataRate get_header_load(DataRate load, double payload_bytes);

// The highest load at which an edge with `uplink_rate` takes a failover of `bitrate`. Negative if it never does.
DataRate get_failover_threshold(DataRate uplink_rate, DataRate bitrate);
// What must leave an edge with `load` before it takes that failover. A load that a reload has left above the maximum is
// no reason to displace more than `bitrate`.
DataRate get_excess_load(DataRate uplink_rate, DataRate load, DataRate bitrate);

std::string_view get_reason_name(Denial denial);
bool is_final(Denial denial);
// A final denial, or one until the next window. Either ends a running subscription.
bool is_outside_rights(Denial denial);
// True if every edge of the region would give the same answer.
bool is_regional(Denial denial);
// True for the reasons for which an edge may also suspend a subscription.
constexpr bool is_overload(Denial denial) {
  return denial == Denial::kCpuSaturated || denial == Denial::kUplinkSaturated;
}
// `decision` is kQueued or kRefused.
Verdict make_verdict(Decision decision, Denial denial);

// Whether `client` may subscribe to `feed` in `region` at `time`. It cannot learn which feeds exist outside its grant.
Denial check_grant(const NetworkConfig& config, const Identity& client, std::string_view feed, std::string_view region,
                   WallTime time);
// The configuration of `identity` if it is a node with `role` in the region of the node `own_name`; otherwise null.
const NodeConfig* find_regional_node(const NetworkConfig& config, std::string_view own_name, const Identity& identity,
                                     Role role);

}  // namespace feedrelay
