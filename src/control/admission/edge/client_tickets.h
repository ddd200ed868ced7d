// An edge's decisions about its clients' tickets: whether they are valid, and when to issue new ones.
#pragma once

#include <map>

#include "control/admission/edge/edge_client.h"
#include "control/admission/protocol/admission_ticket.h"
#include "control/admission/protocol/region_clock.h"

namespace feedrelay {

class ClientTickets {
 public:
  ClientTickets(Credentials credentials, RegionClock& clock) : authority_(std::move(credentials)), clock_(clock) {}

  bool is_admitted(Instant now, const EdgeClient& client) const;
  // A later admission, at any edge, supersedes the revocation.
  bool is_revoked(const EdgeClient& client) const;

  // Admits `client` if `ticket` is newer than what it has shown. Returns false if the ticket is invalid.
  bool verify_ticket(Instant now, EdgeClient& client, const Buffer& ticket, const std::string& region,
                     const NetworkConfig& config);
  // The coordinator has granted `client` a share of the budget.
  void admit_client(Instant now, EdgeClient& client);
  // The coordinator knows the subscription of `client`, whose ticket is invalid or has expired.
  void confirm_admission(Instant now, EdgeClient& client, WallTime admission_time) const;
  // Adds the ticket that `client` lacks, if any, to `reply`. Returns true if it has issued a new one.
  bool attach_ticket(Instant now, EdgeClient& client, const std::string& region, const NetworkConfig& config,
                     ClaimReply& reply);

  void revoke_ticket(Instant now, const SubscriptionKey& key);
  void expire_revocations(Instant now);

 private:
  struct Revocation {
    WallTime time;  // On the region's clock.
    Instant expiry;
  };

  TicketAuthority authority_;
  RegionClock& clock_;
  std::map<SubscriptionKey, Revocation> revocations_;
};

}  // namespace feedrelay
