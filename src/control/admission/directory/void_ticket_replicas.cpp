#include "control/admission/directory/void_ticket_replicas.h"

#include <utility>

#include "control/admission/protocol/admission_ticket.h"

namespace feedrelay {
namespace {

// A ticket takes up to 40 bytes.
constexpr size_t kMaxTicketsPerMessage = 28;

}  // namespace

void VoidTicketReplicas::add_ticket(Instant now, const std::string& edge, const VoidTicket& ticket, bool is_known) {
  Replica& replica = replicas_[edge];
  std::deque<Entry>& entries = is_known ? replica.sent_entries : replica.unsent_entries;
  if (entries.size() >= VoidTicket::kMaxCountPerEdge) entries.pop_front();
  entries.push_back({now, ticket});
}

std::vector<VoidTicket> VoidTicketReplicas::take_unsent_tickets(Instant now, const std::string& edge, PeerId peer) {
  auto& [last_peer, sent_entries, unsent_entries] = replicas_[edge];
  while (!sent_entries.empty() && now - sent_entries.front().time > kTicketLifetime) sent_entries.pop_front();
  if (std::exchange(last_peer, peer).value_or(peer) != peer) {
    unsent_entries.insert(unsent_entries.begin(), sent_entries.begin(), sent_entries.end());
    sent_entries.clear();
  }
  std::vector<VoidTicket> tickets;
  for (; !unsent_entries.empty() && tickets.size() < kMaxTicketsPerMessage; unsent_entries.pop_front()) {
    const Entry& entry = unsent_entries.front();
    if (now - entry.time > kTicketLifetime) continue;
    tickets.push_back(entry.ticket);
    add_ticket(entry.time, edge, entry.ticket, true);
  }
  return tickets;
}

}  // namespace feedrelay
