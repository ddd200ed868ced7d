// Snapshots of placement and admission, for metrics and status pages. Counters count from the start of the node.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "control/admission/protocol/waiting_list.h"
#include "core/base/units.h"

namespace feedrelay {

struct EdgeLoadStatus {
  std::string name;
  bool is_live = false;  // Its reports arrive at the gateway; on the edge itself, a gateway answers them.
  bool is_draining = false;
  bool is_saturated = false;
  DataRate uplink_rate;
  DataRate load;  // Declared bitrates of its subscriptions.
  size_t subscription_count = 0;
  size_t feed_count = 0;
};

struct AdmissionStatus {
  std::vector<EdgeLoadStatus> edges;  // On a gateway, every edge of the region. On an edge, itself.
  DataRate region_budget;             // Gateways only: the declared load up to which newcomers are admitted.
  DataRate region_load;               // Gateways only.
  DataRate region_headroom;           // Gateways only: what it would admit now, by measured capacity too.
  std::vector<WaitingRequests> waiting_requests;  // Gateways only.
  size_t queue_length = 0;         // Requests that wait for capacity (gateway) or for a gateway's answer (edge).
  uint64_t accepted_requests = 0;  // New subscriptions directed (gateway) or admitted (edge).
  uint64_t failover_requests = 0;  // The same for existing subscriptions.
  uint64_t queued_requests = 0;
  std::map<std::string, uint64_t, std::less<>> refusals;  // By reason.
  uint64_t invalid_messages = 0;
  uint64_t invalid_tickets = 0;
  // Edges only: when it last told a subscriber that it lacks capacity, or had none left.
  Instant shortage_time = kLongAgo;
  Duration dormant_interval{};                // Edges only: as in RelayAdmissionService.
  std::map<std::string, size_t> suspensions;  // Edges only: the subscriptions that it has shed, by reason.
};

}  // namespace feedrelay
