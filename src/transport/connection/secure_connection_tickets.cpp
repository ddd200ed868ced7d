// The part of SecureConnection that distributes resumption tickets and the keys to issue them.
#include "core/security/revocation_list.h"
#include "transport/connection/secure_connection.h"

namespace feedrelay {
namespace {

constexpr Duration kDelegationInterval = 500ms;

}  // namespace

// A ticket for this node lets the peer reconnect. A connection that was resumed has shown that the peer holds one.
void SecureConnection::send_own_ticket(Instant now) {
  const Identity& self = get_environment().credentials.get_identity();
  const Block key = table_.get_token_keys().derive_key(self);
  if (auto ticket = issue_ticket(self, self, key, peer_, get_environment().get_wall_time(now)))
    send_frames_once(std::array{encode_message(TicketFrame{std::move(*ticket)})});
}

void SecureConnection::send_tickets(std::span<const std::string> node_names) {
  const Environment& environment = get_environment();
  if (!is_established() || !environment.delegated_keys || issuer_) return;
  std::vector<Buffer> frames;
  for (const std::string& name : node_names) {
    const std::optional<DelegatedKeys::Entry> entry = environment.delegated_keys->find_entry(name);
    if (!entry) continue;
    if (auto ticket = issue_ticket(environment.credentials.get_identity(), entry->node, entry->key, peer_,
                                   environment.get_wall_time(last_input_time_)))
      frames.push_back(encode_message(TicketFrame{std::move(*ticket)}));
  }
  send_frames_once(frames);
}

void SecureConnection::poll_delegation(Instant now) {
  if (now < delegation_time_) return;
  delegation_time_ = now + kDelegationInterval;
  get_environment().credentials.get_revocations().add_node_identity(peer_);
  send_frame_on_all_paths(encode_message(DelegationFrame{table_.get_token_keys().derive_key(peer_)}));
}

void SecureConnection::receive_ticket_frame(Bytes frame) {
  if (issuer_) return;  // The peer's identity is only as good as a gateway's word.
  if (auto ticket_frame = decode_message<TicketFrame>(frame); ticket_frame && is_dialler()) {
    ResumptionTicket& ticket = ticket_frame->ticket;
    if (ticket.node.name == peer_.name) {
      ticket.node = peer_;
      table_.add_ticket({std::move(ticket)});
    } else if (accepts_delegated_tickets_) {
      table_.add_ticket({std::move(ticket), peer_});
    }
  } else if (const auto delegation = decode_message<DelegationFrame>(frame); delegation && peer_.is_node) {
    if (const auto& keys = get_environment().delegated_keys) keys->set_entry({peer_, delegation->key});
    send_frame_on_all_paths(encode_message(DelegationAcknowledgementFrame{}));
  } else if (decode_message<DelegationAcknowledgementFrame>(frame)) {
    delegation_time_ = kNever;
  }
}

}  // namespace feedrelay
