#include "control/admission/protocol/admission_policy.h"

#include <algorithm>

#include "core/security/rights.h"
#include "core/wire/packet.h"

namespace feedrelay {

DataRate get_header_load(DataRate load, double payload_bytes) {
  return load * (kMediaOverheadBytes / std::max(payload_bytes, kSmallPayloadBytes));
}

DataRate get_failover_threshold(DataRate uplink_rate, DataRate bitrate) {
  return std::max(uplink_rate * kMaxFill - bitrate,
                  std::min(uplink_rate * kBudgetFill - DataRate{1}, uplink_rate * kRoundedMaxFill - bitrate));
}

DataRate get_excess_load(DataRate uplink_rate, DataRate load, DataRate bitrate) {
  return std::min(bitrate, load - get_failover_threshold(uplink_rate, bitrate));
}

std::string_view get_reason_name(Denial denial) {
  switch (denial) {
    case Denial::kNone:
      return "";
    case Denial::kForbidden:
      return "forbidden";
    case Denial::kUnknownFeed:
      return "unknown_feed";
    case Denial::kWrongRegion:
      return "wrong_region";
    case Denial::kGrantNotStarted:
      return "grant_not_started";
    case Denial::kSubscriptionLimit:
      return "subscription_limit";
    case Denial::kRegionFull:
      return "region_full";
    case Denial::kCapacityUnconfirmed:
      return "capacity_unconfirmed";
    case Denial::kHigherPriorityWaiting:
      return "higher_priority_waiting";
    case Denial::kNoEdgeAvailable:
      return "no_edge_available";
    case Denial::kEdgeFull:
      return "edge_full";
    case Denial::kCpuSaturated:
      return "cpu_saturated";
    case Denial::kEdgeDraining:
      return "edge_draining";
    case Denial::kEdgeIsolated:
      return "edge_isolated";
    case Denial::kUplinkSaturated:
      return "uplink_saturated";
  }
  return "unknown_reason";
}

bool is_final(Denial denial) {
  return denial == Denial::kForbidden || denial == Denial::kUnknownFeed || denial == Denial::kWrongRegion;
}

bool is_outside_rights(Denial denial) { return is_final(denial) || denial == Denial::kGrantNotStarted; }

bool is_regional(Denial denial) {
  return denial == Denial::kSubscriptionLimit || denial == Denial::kRegionFull ||
         denial == Denial::kCapacityUnconfirmed || denial == Denial::kHigherPriorityWaiting ||
         denial == Denial::kGrantNotStarted;
}

Verdict make_verdict(Decision decision, Denial denial) {
  Verdict verdict{decision, std::string(get_reason_name(denial))};
  if (is_final(denial)) return verdict;
  // Twice the longer value is below the idle timeout of a connection, so a retry needs no new handshake.
  const bool is_transient = denial == Denial::kCapacityUnconfirmed || denial == Denial::kNoEdgeAvailable ||
                            denial == Denial::kGrantNotStarted;
  verdict.retry_after = decision == Decision::kQueued || is_transient ? 1s : 4s;
  return verdict;
}

Denial check_grant(const NetworkConfig& config, const Identity& client, std::string_view feed, std::string_view region,
                   WallTime time) {
  if (client.is_node || !matches_feed(client.grant.subscribe_feeds, feed)) return Denial::kForbidden;
  if (!client.grant.covers_region(region)) return Denial::kWrongRegion;
  if (config.find_feed(feed) == nullptr) return Denial::kUnknownFeed;
  const std::optional<Period> period = find_period(client, feed, FeedUse::kLive, time);
  if (!period) return Denial::kForbidden;
  // An edge holds packets for one delay, so until then it could send some that were stamped before the start.
  return period->start != WallTime{} && time < period->start + config.delay ? Denial::kGrantNotStarted : Denial::kNone;
}

const NodeConfig* find_regional_node(const NetworkConfig& config, std::string_view own_name, const Identity& identity,
                                     Role role) {
  if (!identity.is_node) return nullptr;
  const NodeConfig* own = config.find_node(own_name);
  const NodeConfig* node = config.find_node(identity.name);
  return own != nullptr && node != nullptr && node->role == role && node->region == own->region ? node : nullptr;
}

}  // namespace feedrelay
