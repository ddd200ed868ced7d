// The dialler's side of a handshake. Only this side has a retransmission timer: the acceptor answers what it receives.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/wire/handshake_datagram.h"
#include "transport/connection/endpoint.h"
#include "transport/connection/tls_session.h"

namespace feedrelay {

// Lives until the acceptor's first authentic datagram confirms that the last flight has arrived.
class DialHandshake {
 public:
  // Nothing yet, the acceptor's identity with the keys, or a failure.
  using Outcome = std::variant<std::monostate, HandshakeResult, CloseReason>;

  // Asks for a cookie, or skips that step with a `ticket`, which may be null. `environment` must outlive the handshake.
  DialHandshake(Instant now, const Environment& environment, ConnectionId local_id, const DialOptions& options,
                const HeldTicket* ticket);

  Outcome receive(Instant now, const Route& route, const HandshakeDatagram& datagram);
  const std::string& get_peer_name() const { return peer_name_; }
  // True from the acceptor's first answer on that was not busy.
  bool has_cookie() const { return round_trip_time_.has_value(); }
  // True while the acceptor's last answer says that it has no CPU time for a handshake.
  bool is_peer_busy() const { return is_peer_busy_; }
  // True from the first cookie of a probe until resume.
  bool is_suspended() const { return is_probe_ && has_cookie(); }
  // Sends the ClientHello, and restarts the handshake timeout.
  void resume(Instant now);
  // Sends the last flight, which discloses this end's certificate. Call it once the HandshakeResult has been accepted.
  void send_last_flight(Instant now) { start_flight(now, Flight::kClientFinished); }

  // Retransmits if that is due.
  void poll(Instant now);
  Instant get_deadline() const { return std::min(retransmission_time_, expiry_time_); }
  bool has_timed_out(Instant now) const { return now >= expiry_time_; }

 private:
  struct PathState {
    Route route;
    Block cookie{};
    // Allows one answer to a cookie per retransmission interval. Otherwise a NAT that changes the port of every
    // datagram would cause an exchange that doubles with each round trip.
    bool has_answered_cookie = false;
  };

  void receive_cookie(Instant now, const HandshakeHeader& header);
  void receive_busy_cookie(Instant now, const HandshakeHeader& header);
  void create_client_hello();
  Outcome process_server_hello(Bytes flight, uint32_t session_id);
  void start_flight(Instant now, Flight flight);
  Duration compute_interval() const;
  void restart_timer(Instant now);
  void send_on_path(size_t path_index);

  const Environment& environment_;
  std::optional<TlsSession>
      tls_;  // Without a ticket, unset until the first cookie: dialling a dead node costs nothing.
  std::string peer_name_;
  std::vector<PathState> paths_;
  HandshakeHeader header_;
  Buffer flight_{0};       // The acceptor ignores the contents of a flight without a cookie.
  Buffer resumed_flight_;  // Replaces flight 1, except in a small datagram.
  std::optional<HeldTicket> ticket_;
  FlightAssembler assembler_;
  Instant start_time_;
  Instant expiry_time_;
  Instant retransmission_time_;
  std::optional<Duration> round_trip_time_;
  int retransmission_count_ = 0;
  Duration max_interval_;
  Duration busy_interval_;
  bool retransmits_slowly_;
  bool rotates_paths_;
  size_t first_path_index_;  // Of the rotation, modulo the number of paths. A subscriber's worker index is random.
  bool is_probe_;
  bool is_failover_;
  bool is_peer_busy_ = false;
  bool has_small_mtu_ = false;  // An answer has followed a small datagram, after large ones got none.
};

}  // namespace feedrelay
