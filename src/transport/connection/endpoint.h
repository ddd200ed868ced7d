// All connections of one worker: dials, accepts and demultiplexes.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "transport/connection/connection.h"
#include "transport/connection/environment.h"

namespace feedrelay {

struct ResumptionTicket;

struct DialOptions {
  std::string peer_name;      // The peer must hold a node certificate with this name.
  std::vector<Route> routes;  // One per path, at most kMaxPaths.
  uint8_t worker_index = 0;   // The argument of select_worker. Datagrams to a dialler go to its worker 0.
  Duration handshake_timeout = 5s;
  // Bounds the time to reach a node that has just restarted, or has become reachable again.
  Duration max_retransmission_interval = 400ms;
  Duration busy_retransmission_interval = 1s;  // After a busy cookie.
  // For a dial that can wait. Thousands may be pending at once when a node stalls.
  bool retransmits_slowly = false;
  // For a dial that has other peers to try. Once the silence suggests overload, each retransmission takes one path.
  bool rotates_paths = false;
  // Stops at the peer's cookie, which costs neither end any cryptography: ConnectionHandler::on_reachable is called,
  // and the dial waits for Connection::start_handshake.
  bool is_probe = false;
  // The peer's resumption tickets for other nodes are trusted, and not only those for itself.
  bool accepts_delegated_tickets = false;
  // The dial restores a service that was admitted. With a ticket, it then does not queue with newcomers.
  bool is_failover = false;
};

struct PeerVersion {
  std::string name;
  bool is_node = false;
  uint8_t protocol = 0;
  std::string release;  // Empty if unknown.

  auto operator<=>(const PeerVersion&) const = default;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(name, is_node, protocol, release);
  }
};

struct EndpointCounters {
  uint64_t malformed_datagrams = 0;
  uint64_t unauthenticated_datagrams = 0;
  uint64_t unlisted_datagrams = 0;
  uint64_t replayed_datagrams = 0;
  uint64_t completed_handshakes = 0;
  uint64_t resumed_handshakes = 0;  // Those of the completed ones that used a ticket.
  uint64_t failed_handshakes = 0;
  uint64_t dropped_handshakes = 0;  // Over the queue or rate limit.
  uint64_t cookie_replies = 0;      // Two per path of a handshake; far more means a flood from forged addresses.
  std::map<PeerVersion, uint32_t> client_connections;  // Those that are open.
  std::map<PeerVersion, Instant> refusal_times;        // Of the last handshake with a peer of another protocol.
};

class Endpoint final : public Node {
 public:
  // Called with each established incoming connection. Returns its handler, or null to close it.
  using AcceptCallback = std::function<ConnectionHandler*(Instant now, Connection& connection)>;

  // Without `accept`, the endpoint only dials. Destruction sends nothing and calls no handler.
  explicit Endpoint(const Environment& environment, AcceptCallback accept = {}, Duration idle_timeout = 15s);
  ~Endpoint() override;

  // `handler` must stay valid until on_closed or Connection::close. No callback runs during this call.
  Connection& dial(Instant now, const DialOptions& options, ConnectionHandler& handler);
  // Later dials of its node resume with `ticket`.
  void add_ticket(const ResumptionTicket& ticket);
  // Closes, and from now on refuses, connections whose peer certificate has one of `serials`.
  void set_revoked_serials(Instant now, std::vector<std::string> serials);
  bool is_revoked_or_expired(Instant now, const Identity& peer) const;
  // Sends `message` to each node that has closed a connection in the last 10 s because a certificate is revoked or
  // expired.
  void send_last_message(Bytes message);
  // The share of recent time that the worker was busy. While it stays near 1, fewer handshakes are accepted.
  void set_utilization(double busy_fraction);
  // While `is_busy`, diallers are answered as if the input were late.
  void set_busy(bool is_busy);

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  // Constant time when nothing is due.
  Instant poll(Instant now) override;

  const EndpointCounters& get_counters() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace feedrelay
