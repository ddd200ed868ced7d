#include "transport/connection/connection_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/security/protocol_version.h"
#include "transport/connection/secure_connection.h"

namespace feedrelay {
namespace {

// A gateway has a link to fewer nodes, and a subscriber is told fewer edges.
constexpr size_t kMaxTicketCount = 1024;
// A client stops once its gateways have confirmed the refusal.
constexpr Duration kRetentionTime = 10s;

}  // namespace

ConnectionTable::ConnectionTable(Environment environment, Duration idle_timeout)
    : environment_(std::move(environment)),
      idle_timeout_(idle_timeout),
      revocations_(environment_.credentials.get_revocations()) {}

ConnectionTable::~ConnectionTable() = default;

SecureConnection& ConnectionTable::add_connection(ConnectionId local_id, size_t path_count) {
  Entry& entry = entries_[local_id];
  FEEDRELAY_CHECK(entry.connection == nullptr);
  entry.connection = std::make_unique<SecureConnection>(*this, local_id, path_count);
  return *entry.connection;
}

SecureConnection* ConnectionTable::find_connection(ConnectionId local_id) const {
  const auto entry = entries_.find(local_id);
  return entry == entries_.end() ? nullptr : entry->second.connection.get();
}

void ConnectionTable::remove_connection(ConnectionId local_id) {
  Entry& entry = entries_.at(local_id);
  deadlines_.erase({entry.deadline, local_id});
  removed_connections_.push_back(std::move(entry.connection));
  entries_.erase(local_id);
}

void ConnectionTable::retain_connection(Instant now, ConnectionId local_id, const SecureConnection& connection) {
  FEEDRELAY_CHECK(removed_connections_.back().get() == &connection);
  if (retained_entries_.contains(local_id)) return;
  retained_entries_[local_id] = {std::move(removed_connections_.back()), now + kRetentionTime};
  removed_connections_.pop_back();
  retention_deadline_ = std::min(retention_deadline_, now + kRetentionTime);
}

SecureConnection* ConnectionTable::find_retained_connection(Instant now, ConnectionId local_id) const {
  const auto entry = retained_entries_.find(local_id);
  return entry != retained_entries_.end() && now < entry->second.deadline ? entry->second.connection.get() : nullptr;
}

void ConnectionTable::send_last_message(Bytes message) {
  for (const auto& [local_id, entry] : retained_entries_) entry.connection->send_last_message(message);
}

void ConnectionTable::set_deadline(ConnectionId local_id, Instant deadline) {
  Entry& entry = entries_.at(local_id);
  deadlines_.erase({entry.deadline, local_id});
  entry.deadline = deadline;
  deadlines_.emplace(deadline, local_id);
}

void ConnectionTable::advance_deadline(ConnectionId local_id, Instant deadline) {
  if (deadline < entries_.at(local_id).deadline) set_deadline(local_id, deadline);
}

void ConnectionTable::poll(Instant now) {
  if (revocation_count_ != revocations_.get_size()) wake_affected_connections(now);
  // Each connection either closes or moves its deadline past `now`.
  while (get_deadline() <= now) find_connection(deadlines_.begin()->second)->poll(now);
  removed_connections_.clear();
  if (now < retention_deadline_) return;
  std::erase_if(retained_entries_, [&](const auto& entry) { return entry.second.deadline <= now; });
  retention_deadline_ = retained_entries_.empty() ? kNever : now + 1s;
}

void ConnectionTable::add_media_source(const SocketAddress& remote, SecureConnection& connection) {
  media_receivers_[remote].push_back(&connection);
}

void ConnectionTable::remove_media_source(const SocketAddress& remote, SecureConnection& connection) {
  auto& receivers = media_receivers_.at(remote);
  receivers.erase(std::find(receivers.begin(), receivers.end(), &connection));
  if (receivers.empty()) media_receivers_.erase(remote);
}

SecureConnection* ConnectionTable::find_media_receiver(const SocketAddress& remote) const {
  const auto entry = media_receivers_.find(remote);
  return entry == media_receivers_.end() ? nullptr : entry->second.back();
}

void ConnectionTable::set_revoked_serials(Instant now, std::vector<std::string> serials) {
  std::sort(serials.begin(), serials.end());
  if (std::exchange(revoked_serials_, serials) != serials) wake_established_connections(now);
}

void ConnectionTable::wake_established_connections(Instant now) {
  for (const auto& [local_id, entry] : entries_) {
    if (entry.connection->is_established()) set_deadline(local_id, now);
  }
}

// An import changes the list a hundred times, and concerns few of an edge's subscribers each time.
void ConnectionTable::wake_affected_connections(Instant now) {
  const RevocationList::Changes changes = revocations_.get_changes(revocation_count_);
  revocation_count_ = changes.size;
  if (changes.has_state_change) return wake_established_connections(now);
  for (const auto& [local_id, entry] : entries_) {
    const Identity& peer = entry.connection->get_peer();
    if (entry.connection->is_established() && (peer.is_node || changes.amended_serials.contains(peer.serial)))
      set_deadline(local_id, now);
  }
}

bool ConnectionTable::has_unsigned_revocation(const std::string& serial) const {
  return std::binary_search(revoked_serials_.begin(), revoked_serials_.end(), serial);
}

bool ConnectionTable::is_revoked(const Identity& peer) const {
  return has_unsigned_revocation(peer.serial) || (peer.token && has_unsigned_revocation(peer.token->serial)) ||
         revocations_.is_denied(peer);
}

bool ConnectionTable::is_issuer_revoked(const Identity& issuer) const {
  return is_revoked(issuer) || (issuer.name.empty() && revocations_.may_deny_node(issuer.serial));
}

tl::expected<Duration, CloseReason> ConnectionTable::check_certificates(Instant now, const Identity& peer) const {
  if (is_revoked(peer)) return tl::unexpected(CloseReason::kRevoked);
  // A client leaves its own expiry to the node, which may have an amendment that postpones it.
  const Identity& self = environment_.credentials.get_identity();
  const WallTime expiry = self.is_node ? std::min(peer.expiry, self.expiry) : peer.expiry;
  const WallTime wall_time = environment_.get_wall_time(now);
  if (expiry <= wall_time) return tl::unexpected(CloseReason::kExpired);
  // The wall clock may be stepped past the expiry at any time.
  return std::min<Duration>(expiry - wall_time, 1s);
}

bool ConnectionTable::is_rejection_final(Instant now, const Identity& client) const {
  ListConfirmation& confirmation = environment_.credentials.get_revocations().get_confirmation();
  return has_listed_serial(revoked_serials_, client) || revocations_.is_revoked(client) ||
         confirmation.decide_finality(now, environment_.get_wall_time(now), client);
}

const TokenKeys& ConnectionTable::get_token_keys() {
  return token_keys_ ? *token_keys_ : token_keys_.emplace(environment_.credentials);
}

std::optional<Resumption> ConnectionTable::open_token(Instant now, Bytes token) {
  std::optional<Resumption> resumption = get_token_keys().open_token(token, environment_.get_wall_time(now));
  if (!resumption || !resumption->issuer) return resumption;
  if (is_issuer_revoked(*resumption->issuer) || !check_certificates(now, *resumption->issuer)) return std::nullopt;
  return resumption;
}

void ConnectionTable::add_ticket(HeldTicket ticket) {
  if (tickets_.size() == kMaxTicketCount) tickets_.erase(tickets_.begin());
  HeldTicket& held = tickets_[ticket.ticket.node.name];
  held = std::move(ticket);
}

const HeldTicket* ConnectionTable::find_ticket(Instant now, const std::string& node_name) const {
  const auto entry = tickets_.find(node_name);
  if (entry == tickets_.end()) return nullptr;
  const HeldTicket& held = entry->second;
  return !held.issuer || check_certificates(now, *held.issuer) ? &held : nullptr;
}

void ConnectionTable::report_version_mismatch(Instant now, const Identity& peer, int peer_version) {
  const PeerVersion version{peer.name, peer.is_node, static_cast<uint8_t>(peer_version)};
  if (!counters_.refusal_times.insert_or_assign(version, now).second) return;
  spdlog::error(
      "refused the connection with {0}: it speaks protocol version {1}, and this program speaks version {2}; "
      "upgrade {0}",
      peer.name, peer_version, kProtocolVersion);
}

}  // namespace feedrelay
