// The requests for new subscriptions that a directory has queued or refused, for the network's status.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/admission/protocol/admission_policy.h"
#include "core/base/ids.h"
#include "core/base/units.h"

namespace feedrelay {

// The values are on the wire.
enum class RequestOutcome : uint8_t {
  kRefused,  // The subscriber asks again.
  kQueued,
  kRejected,  // The refusal was final.
};

// The requests of one rights-holder that have had the same answer.
struct WaitingRequests {
  std::string client;
  Denial reason = Denial::kNone;
  RequestOutcome state = RequestOutcome::kRefused;
  std::vector<uint32_t> requester_ids;  // A request that asks several gateways has the same ID at each.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(client, reason, state, requester_ids);
  }
};

class WaitingList {
 public:
  // Replaces the last request of the connection `peer`.
  void set_request(Instant now, PeerId peer, const std::string& client, uint32_t requester_id, Denial reason,
                   RequestOutcome state);
  void remove_request(PeerId peer) { requests_.erase(peer); }
  // The subscriber has exited, or asks another gateway, or will dial this one again.
  void close_connection(Instant now, PeerId peer);
  std::vector<WaitingRequests> list_requests(Instant now) const;

 private:
  struct Request {
    std::string client;
    uint32_t requester_id = 0;
    Denial reason = Denial::kNone;
    RequestOutcome state = RequestOutcome::kRefused;
    Instant expiry;
  };

  std::map<PeerId, Request> requests_;
  std::map<std::pair<std::string, Denial>, Instant> rejection_expiries_;
  Instant purge_time_ = kLongAgo;
};

}  // namespace feedrelay
