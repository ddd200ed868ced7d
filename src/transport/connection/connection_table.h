// The connections of one endpoint, indexed by ID, by deadline and by media source, and the state that they share.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/wire/connection_id.h"
#include "transport/connection/endpoint.h"
#include "transport/connection/resumption.h"

namespace feedrelay {

class SecureConnection;

class ConnectionTable {
 public:
  ConnectionTable(Environment environment, Duration idle_timeout);
  ~ConnectionTable();

  const Environment& get_environment() const { return environment_; }
  Duration get_idle_timeout() const { return idle_timeout_; }
  EndpointCounters& get_counters() { return counters_; }

  SecureConnection& add_connection(ConnectionId local_id, size_t path_count);
  SecureConnection* find_connection(ConnectionId local_id) const;
  // The object stays valid until the end of the next poll, because its member functions may be on the call stack.
  void remove_connection(ConnectionId local_id);

  // Keeps `connection`, which has just been removed, for its dialler's last messages.
  void retain_connection(Instant now, ConnectionId local_id, const SecureConnection& connection);
  SecureConnection* find_retained_connection(Instant now, ConnectionId local_id) const;
  void send_last_message(Bytes message);

  // Replaces the time at which SecureConnection::poll is called.
  void set_deadline(ConnectionId local_id, Instant deadline);
  // The same, unless the current one is earlier.
  void advance_deadline(ConnectionId local_id, Instant deadline);
  // Polls the connections that are due.
  void poll(Instant now);
  Instant get_deadline() const { return deadlines_.empty() ? kNever : deadlines_.begin()->first; }

  // Of the connections that are registered for one address, the last receives its media.
  void add_media_source(const SocketAddress& remote, SecureConnection& connection);
  void remove_media_source(const SocketAddress& remote, SecureConnection& connection);
  SecureConnection* find_media_receiver(const SocketAddress& remote) const;

  // The next poll closes the connections that are affected.
  void set_revoked_serials(Instant now, std::vector<std::string> serials);
  // How long both this endpoint's certificate and `peer`'s remain valid, or why they are not valid.
  tl::expected<Duration, CloseReason> check_certificates(Instant now, const Identity& peer) const;
  // False if `client` has failed that check only by entries that may be out of date.
  bool is_rejection_final(Instant now, const Identity& client) const;

  bool is_revoked(const Identity& peer) const;
  // `issuer` may come from a token, which has its serial but not its name.
  bool is_issuer_revoked(const Identity& issuer) const;
  bool has_unsigned_revocation(const std::string& serial) const;

  const TokenKeys& get_token_keys();
  // nullopt also if the token's issuer is revoked or expired.
  std::optional<Resumption> open_token(Instant now, Bytes token);
  // Replaces the ticket for the same node.
  void add_ticket(HeldTicket ticket);
  void remove_ticket(const std::string& node_name) { tickets_.erase(node_name); }
  // Null if there is none, or if its issuer is revoked or expired.
  const HeldTicket* find_ticket(Instant now, const std::string& node_name) const;

  // Logs once per peer.
  void report_version_mismatch(Instant now, const Identity& peer, int peer_version);

 private:
  struct Entry {
    std::unique_ptr<SecureConnection> connection;
    Instant deadline = kNever;
  };

  void wake_established_connections(Instant now);
  void wake_affected_connections(Instant now);

  Environment environment_;
  Duration idle_timeout_;
  EndpointCounters counters_;
  absl::flat_hash_map<ConnectionId, Entry> entries_;
  std::set<std::pair<Instant, ConnectionId>> deadlines_;
  absl::flat_hash_map<SocketAddress, absl::InlinedVector<SecureConnection*, 1>> media_receivers_;
  std::vector<std::unique_ptr<SecureConnection>> removed_connections_;
  std::map<ConnectionId, Entry> retained_entries_;  // Until their deadlines.
  Instant retention_deadline_ = kNever;             // When to look for the next of those.
  std::vector<std::string> revoked_serials_;        // Sorted.
  const RevocationList& revocations_;               // Of the credentials. It spares each poll a cache miss.
  size_t revocation_count_ = 0;                     // Of that list, at the last poll.
  std::optional<TokenKeys> token_keys_;             // Unset until it is needed, which it never is in a client.
  std::map<std::string, HeldTicket> tickets_;
};

}  // namespace feedrelay
