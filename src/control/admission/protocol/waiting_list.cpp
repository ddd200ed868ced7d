#include "control/admission/protocol/waiting_list.h"

#include <algorithm>
#include <tuple>

namespace feedrelay {
namespace {

// A refused subscriber asks again within this time, and a queued one has had another answer.
constexpr Duration kRefusalLifetime = 15s;
constexpr Duration kQueueLifetime = 30s;
// A subscriber closes its connection to a gateway that sees no edge, and dials again within this time.
constexpr Duration kRedialTime = 2500ms;
// Long enough for the rights-holder to call the operator.
constexpr Duration kRejectionLifetime = 15min;
constexpr Duration kPurgeInterval = 1s;

}  // namespace

void WaitingList::set_request(Instant now, PeerId peer, const std::string& client, uint32_t requester_id, Denial reason,
                              RequestOutcome state) {
  if (now - purge_time_ >= kPurgeInterval) {
    purge_time_ = now;
    std::erase_if(requests_, [now](const auto& entry) { return entry.second.expiry <= now; });
    std::erase_if(rejection_expiries_, [now](const auto& entry) { return entry.second <= now; });
  }
  if (state == RequestOutcome::kRejected) {
    requests_.erase(peer);
    rejection_expiries_[{client, reason}] = now + kRejectionLifetime;
  } else {
    const Duration lifetime = state == RequestOutcome::kQueued ? kQueueLifetime : kRefusalLifetime;
    requests_[peer] = {client, requester_id, reason, state, now + lifetime};
  }
}

void WaitingList::close_connection(Instant now, PeerId peer) {
  const auto request = requests_.find(peer);
  if (request == requests_.end()) return;
  if (request->second.reason == Denial::kNoEdgeAvailable) {
    request->second.expiry = std::min(request->second.expiry, now + kRedialTime);
  } else {
    requests_.erase(request);
  }
}

std::vector<WaitingRequests> WaitingList::list_requests(Instant now) const {
  std::map<std::tuple<std::string_view, Denial, RequestOutcome>, std::vector<uint32_t>> groups;
  for (const auto& [peer, request] : requests_) {
    if (now < request.expiry) groups[{request.client, request.reason, request.state}].push_back(request.requester_id);
  }
  for (const auto& [key, expiry] : rejection_expiries_) {
    if (now < expiry) groups[{key.first, key.second, RequestOutcome::kRejected}];
  }
  std::vector<WaitingRequests> list;
  for (auto& [key, ids] : groups) {
    const auto& [client, reason, state] = key;
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
    list.push_back({std::string(client), reason, state, std::move(ids)});
  }
  return list;
}

}  // namespace feedrelay
