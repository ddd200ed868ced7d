#include "transport/connection/dial_handshake.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/wire/codec.h"

namespace feedrelay {
namespace {

// On a single path, until the silence suggests an overloaded peer rather than loss.
constexpr size_t kCopyCount = 2;
// On a long path the first retransmissions are spurious. They are cheap, and they protect against bursts of loss.
constexpr Duration kMinFirstInterval = 30ms;
constexpr Duration kMaxFirstInterval = 80ms;
constexpr Duration kSlowInterval = 400ms;
constexpr std::array<Duration, 3> kSlowProbeIntervals{120ms, 300ms, 500ms};
constexpr int kRetransmissionsBeforeBackoff = 2;
constexpr int kMaxBackoffExponent = 8;

}  // namespace

DialHandshake::DialHandshake(Instant now, const Environment& environment, ConnectionId local_id,
                             const DialOptions& options, const HeldTicket* ticket)
    : environment_(environment),
      peer_name_(options.peer_name),
      header_{.worker_index = options.worker_index,
              .connection_id = get_opposite_id(local_id),
              .path_count = static_cast<uint8_t>(options.routes.size())},
      start_time_(now),
      expiry_time_(now + options.handshake_timeout),
      max_interval_(options.max_retransmission_interval),
      busy_interval_(options.busy_retransmission_interval),
      retransmits_slowly_(options.retransmits_slowly),
      rotates_paths_(options.rotates_paths),
      first_path_index_(options.worker_index),
      is_probe_(options.is_probe),
      is_failover_(options.is_failover) {
  for (const Route& route : options.routes) paths_.push_back({route});
  if (ticket != nullptr) ticket_ = *ticket;
  // With several paths, the cookies validate all of them before the connection starts.
  if (ticket_ && paths_.size() == 1 && !is_probe_) create_client_hello();
  start_flight(now, Flight::kClientHello);
}

DialHandshake::Outcome DialHandshake::receive(Instant now, const Route& route, const HandshakeDatagram& datagram) {
  const HandshakeHeader& header = datagram.header;
  if (header.path_index >= paths_.size() || route.remote != paths_[header.path_index].route.remote) return {};
  if (header.flight == Flight::kCookie) {
    receive_cookie(now, header);
  } else if (header.flight == Flight::kServerHello && header_.flight == Flight::kClientHello && tls_) {
    // The acceptor has answered a token, in place of a cookie.
    is_peer_busy_ = false;
    if (!round_trip_time_) round_trip_time_ = now - start_time_;
    if (header.cookie != Block{}) paths_[header.path_index].cookie = header.cookie;
    has_small_mtu_ = header_.is_small;
    const std::optional<Buffer> flight = assembler_.add_fragment(datagram);
    if (flight) return process_server_hello(*flight, header.session_id);
  } else if (header.flight == Flight::kAlert && header_.flight == Flight::kClientFinished) {
    if (header.session_id == header_.session_id && tls_->verify_alert(datagram.fragment))
      return CloseReason::kUntrusted;
  }
  return {};
}

void DialHandshake::receive_cookie(Instant now, const HandshakeHeader& header) {
  if (header.is_busy) return receive_busy_cookie(now, header);
  PathState& path = paths_[header.path_index];
  if (!std::exchange(is_peer_busy_, false) && path.cookie == header.cookie) return;
  path.cookie = header.cookie;
  const bool is_first_answer = !round_trip_time_;
  if (is_first_answer) round_trip_time_ = now - start_time_;
  has_small_mtu_ = header_.is_small;
  if (is_probe_) {
    retransmission_time_ = kNever;
    return;
  }
  if (!tls_) create_client_hello();
  if (is_first_answer) restart_timer(now);
  if (!std::exchange(path.has_answered_cookie, true)) send_on_path(header.path_index);
}

// The next retransmission of a dial has the cookie and the ClientHello, because a busy acceptor still starts a few
// handshakes. That of a probe asks again whether it has time.
void DialHandshake::receive_busy_cookie(Instant now, const HandshakeHeader& header) {
  if (header_.flight != Flight::kClientHello || is_suspended()) return;
  if (!is_probe_) paths_[header.path_index].cookie = header.cookie;
  if (!std::exchange(is_peer_busy_, true)) restart_timer(now);
}

void DialHandshake::create_client_hello() {
  environment_.record_computation(Computation::kKeyExchangeStep);
  std::optional<Resumption> resumption;
  if (ticket_) resumption = {ticket_->ticket.node, ticket_->ticket.secret, ticket_->issuer};
  tls_.emplace(environment_.credentials, get_opposite_id(header_.connection_id), std::move(resumption));
  flight_ = tls_->process_flight({}).output;
  FEEDRELAY_CHECK(!flight_.empty() && flight_.size() <= kSmallFragmentBytes);
  if (ticket_) resumed_flight_ = encode_message(ResumedHello{ticket_->ticket.token, is_failover_, flight_});
  if (resumed_flight_.size() > kMaxFragmentBytes) resumed_flight_.clear();
}

void DialHandshake::resume(Instant now) {
  is_probe_ = is_peer_busy_ = false;
  expiry_time_ += now - start_time_;
  create_client_hello();
  start_flight(now, Flight::kClientHello);
}

DialHandshake::Outcome DialHandshake::process_server_hello(Bytes flight, uint32_t session_id) {
  TlsSession::Step step = tls_->process_flight(flight);
  environment_.record_computation(tls_->get_computation());
  if (step.status == TlsSession::Status::kUntrusted) return CloseReason::kUntrusted;
  // Corrupt input says nothing about the peer, so the user should dial again, as after a timeout.
  if (step.status != TlsSession::Status::kComplete) return CloseReason::kHandshakeTimeout;
  Result<HandshakeResult> result = tls_->export_result(paths_.size());
  if (!result || !result->peer.is_node || result->peer.name != peer_name_) return CloseReason::kUntrusted;
  header_.session_id = session_id;
  flight_ = std::move(step.output);
  return std::move(*result);
}

void DialHandshake::poll(Instant now) {
  if (now < retransmission_time_) return;
  if (is_peer_busy_ && !is_probe_ && !tls_) create_client_hello();
  ++retransmission_count_;
  retransmission_time_ = now + compute_interval();
  const bool takes_one_path =
      rotates_paths_ && (is_peer_busy_ || retransmits_slowly_ || retransmission_count_ > kRetransmissionsBeforeBackoff);
  // Each path gets both sizes in turn. Each dial starts elsewhere, because it may be given up before it has tried all.
  const size_t next_path_index = (first_path_index_ + static_cast<size_t>(retransmission_count_) / 2) % paths_.size();
  for (size_t path_index = 0; path_index < paths_.size(); ++path_index) {
    paths_[path_index].has_answered_cookie = false;
    if (!takes_one_path || path_index == next_path_index) send_on_path(path_index);
  }
}

void DialHandshake::start_flight(Instant now, Flight flight) {
  header_.flight = flight;
  restart_timer(now);
  for (size_t path_index = 0; path_index < paths_.size(); ++path_index) send_on_path(path_index);
}

Duration DialHandshake::compute_interval() const {
  if (is_peer_busy_) return busy_interval_;
  if (retransmits_slowly_ && is_probe_) return kSlowProbeIntervals[std::min<size_t>(retransmission_count_, 2)];
  if (retransmits_slowly_) return retransmission_count_ == 0 ? kSlowInterval / 2 : kSlowInterval;
  const Duration first_interval =
      round_trip_time_
          ? std::clamp<Duration>(scale_duration(*round_trip_time_, 1.125) + 5ms, kMinFirstInterval, kMaxFirstInterval)
          : kMaxFirstInterval;
  const int exponent = std::clamp(retransmission_count_ - kRetransmissionsBeforeBackoff, 0, kMaxBackoffExponent);
  return std::min(max_interval_, scale_duration(first_interval, std::pow(1.5, exponent)));
}

void DialHandshake::restart_timer(Instant now) {
  retransmission_count_ = 0;
  retransmission_time_ = now + compute_interval();
}

void DialHandshake::send_on_path(size_t path_index) {
  header_.path_index = static_cast<uint8_t>(path_index);
  header_.cookie = paths_[path_index].cookie;
  // Silence may mean a small MTU. Small flights have no room for a token, so flight 1 alternates between both sizes.
  const bool is_hello = header_.flight == Flight::kClientHello;
  header_.is_small = has_small_mtu_ || (retransmission_count_ > kRetransmissionsBeforeBackoff &&
                                        (!is_hello || retransmission_count_ % 2 == 1));
  const Buffer& flight = is_hello && !header_.is_small && !resumed_flight_.empty() ? resumed_flight_ : flight_;
  // Several nodes are probed at a time, which makes up for the copies.
  const bool has_copies = paths_.size() == 1 && retransmission_count_ <= kRetransmissionsBeforeBackoff &&
                          !is_peer_busy_ && !(is_probe_ && retransmits_slowly_);
  send_flight(*environment_.network, paths_[path_index].route, header_, flight, has_copies ? kCopyCount : 1);
}

}  // namespace feedrelay
