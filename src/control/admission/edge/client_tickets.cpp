#include "control/admission/edge/client_tickets.h"

namespace feedrelay {
namespace {

constexpr Duration kInvalidTicketPause = 1s;
// Of an admission without a ticket. A primary claim gets a ticket at once.
constexpr Duration kConfirmationLifetime = 8s;

TicketTerms get_ticket_terms(const EdgeClient& client, const std::string& region, WallTime expiry) {
  return {client.identity.serial, client.claim.feed, region, client.claim.subscription_id, expiry};
}

}  // namespace

bool ClientTickets::is_admitted(Instant now, const EdgeClient& client) const {
  return client.admitted_until > clock_.get_time(now) && !is_revoked(client);
}

bool ClientTickets::is_revoked(const EdgeClient& client) const {
  const auto revocation = revocations_.find(client.get_subscription_key());
  return revocation != revocations_.end() && client.admission_time <= revocation->second.time;
}

bool ClientTickets::verify_ticket(Instant now, EdgeClient& client, const Buffer& ticket, const std::string& region,
                                  const NetworkConfig& config) {
  const WallTime expiry = client.claim.ticket_expiry;
  if (ticket.empty() || expiry <= client.admitted_until || now < client.next_verification_time) return true;
  const std::optional<WallTime> admission_time =
      authority_.verify_ticket(ticket, get_ticket_terms(client, region, expiry), config);
  if (!admission_time) {
    client.next_verification_time = now + kInvalidTicketPause;
    return false;
  }
  client.admission_time = admission_time;
  client.admitted_until = expiry;
  client.verified_ticket = ticket;
  // After a restart of all nodes, only the tickets know how far the region's clock had advanced.
  clock_.merge_time(now, expiry - kTicketLifetime);
  return true;
}

void ClientTickets::admit_client(Instant now, EdgeClient& client) {
  if (!client.admission_time || is_revoked(client)) {
    client.admission_time = clock_.get_time(now);
    client.admitted_until = {};  // It needs a ticket with that time.
  }
  revocations_.erase(client.get_subscription_key());
}

void ClientTickets::confirm_admission(Instant now, EdgeClient& client, WallTime admission_time) const {
  client.admission_time = admission_time;
  client.admitted_until = clock_.get_time(now) + kConfirmationLifetime;
}

bool ClientTickets::attach_ticket(Instant now, EdgeClient& client, const std::string& region,
                                  const NetworkConfig& config, ClaimReply& reply) {
  const WallTime expiry = clock_.get_time(now) + kTicketLifetime;
  const bool is_due = client.admitted_until < expiry - kTicketRenewalAge ||
                      (!client.verified_ticket.empty() && !authority_.has_valid_issuer(client.verified_ticket, config));
  if (is_due) {
    client.admitted_until = expiry;
    client.verified_ticket = Buffer{};
    client.issued_ticket =
        authority_.issue_ticket(get_ticket_terms(client, region, expiry), client.get_rank().admission_time);
  }
  if (client.claim.ticket_expiry == client.admitted_until) client.issued_ticket = Buffer{};
  reply.ticket = client.issued_ticket;
  reply.ticket_expiry = client.admitted_until;
  return is_due;
}

void ClientTickets::revoke_ticket(Instant now, const SubscriptionKey& key) {
  revocations_[key] = {clock_.get_time(now), now + kTicketLifetime};
}

void ClientTickets::expire_revocations(Instant now) {
  std::erase_if(revocations_, [now](const auto& entry) { return entry.second.expiry <= now; });
}

}  // namespace feedrelay
