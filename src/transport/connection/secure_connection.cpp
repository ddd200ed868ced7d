#include "transport/connection/secure_connection.h"

#include <algorithm>

#include "core/base/limited_log.h"
#include "core/base/prefetch.h"
#include "core/security/protocol_version.h"
#include "core/wire/codec.h"
#include "transport/connection/connection_frames.h"

namespace feedrelay {
namespace {

constexpr Duration kChallengeInterval = 10ms;
constexpr Duration kLongIdleTimeout = 2min;
constexpr Duration kListPause = 2min;

// Only the reasons that concern certificates mean the same at both ends.
CloseReason translate_peer_reason(CloseReason reason) {
  const bool is_shared = reason == CloseReason::kUntrusted || reason == CloseReason::kExpired ||
                         reason == CloseReason::kRevoked || reason == CloseReason::kVersionMismatch;
  return is_shared ? reason : CloseReason::kClosedByPeer;
}

}  // namespace

void SecureConnection::start_dialling(Instant now, const DialOptions& options, ConnectionHandler& handler) {
  handler_ = &handler;
  peer_worker_index_ = dialled_worker_byte_ = options.worker_index;
  accepts_delegated_tickets_ = options.accepts_delegated_tickets;
  for (size_t path_index = 0; path_index < paths_.size(); ++path_index)
    set_route(path_index, options.routes[path_index]);
  handshake_ = std::make_unique<DialHandshake>(now, table_.get_environment(), local_id_, options,
                                               table_.find_ticket(now, options.peer_name));
  table_.set_deadline(local_id_, handshake_->get_deadline());
}

void SecureConnection::start_accepted(Instant now, AcceptedHandshake handshake,
                                      const Endpoint::AcceptCallback& accept) {
  for (size_t path_index = 0; path_index < paths_.size(); ++path_index) {
    if (const std::optional<Route>& route = handshake.routes[path_index]) set_route(path_index, *route);
  }
  dialled_worker_byte_ = handshake.worker_byte;
  const int peer_version = handshake.result.protocol_version;
  install_keys(now, std::move(handshake.result));
  if (peer_version != kProtocolVersion) {
    ++table_.get_counters().failed_handshakes;
    table_.report_version_mismatch(now, peer_, peer_version);
    return close(CloseReason::kVersionMismatch);
  }
  poll(now);  // Checks the certificates and sets the deadline.
  if (phase_ == Phase::kClosed) {
    ++table_.get_counters().failed_handshakes;
    return;
  }
  count_completed_handshake();
  set_counted(!peer_.is_node && !peer_.token);
  handler_ = accept(now, *this);
  if (handler_ == nullptr) return close(CloseReason::kClosedByPeer);
  if (!is_resumed_) send_own_ticket(now);
  send_frame_on_all_paths(encode_message(ConfirmFrame{}));
}

void SecureConnection::count_completed_handshake() {
  ++table_.get_counters().completed_handshakes;
  if (is_resumed_) ++table_.get_counters().resumed_handshakes;
}

void SecureConnection::set_counted(bool is_counted) {
  if (std::exchange(is_counted_, is_counted) == is_counted) return;
  std::map<PeerVersion, uint32_t>& counts = table_.get_counters().client_connections;
  const auto entry = counts.try_emplace({peer_.name, false, kProtocolVersion, peer_version_.release}).first;
  if ((is_counted ? ++entry->second : --entry->second) == 0) counts.erase(entry);
}

void SecureConnection::install_keys(Instant now, HandshakeResult result) {
  peer_ = std::move(result.peer);
  peer_version_ = std::move(result.peer_version);
  is_resumed_ = result.is_resumed;
  if (result.issuer) issuer_ = std::make_unique<Identity>(std::move(*result.issuer));
  send_tagger_ = {result.send_keys.media_tag_key, result.send_keys.media_hash_key, peer_.is_node};
  receive_tagger_ = {result.receive_keys.media_tag_key, result.receive_keys.media_hash_key,
                     get_environment().credentials.get_identity().is_node};
  for (size_t path_index = 0; path_index < paths_.size(); ++path_index) {
    paths_[path_index].send_cipher = ControlCipher(result.send_keys.control_secrets[path_index]);
    paths_[path_index].receive_cipher = ControlCipher(result.receive_keys.control_secrets[path_index]);
  }
  phase_ = Phase::kEstablished;
  last_input_time_ = now;
  if (is_media_input_enabled_) add_media_sources();
}

void SecureConnection::receive_handshake(Instant now, const Route& route, const HandshakeDatagram& datagram) {
  const HandshakeHeader& header = datagram.header;
  if (header.flight == Flight::kClientFinished && header.fragment_index == 0 && header.path_index < paths_.size()) {
    // The dialler has not seen a confirmation yet.
    send_frame(header.path_index, route, encode_message(ConfirmFrame{}));
  }
  if (!handshake_) return;
  const bool had_cookie = handshake_->has_cookie();
  const bool was_peer_busy = handshake_->is_peer_busy();
  DialHandshake::Outcome outcome = handshake_->receive(now, route, datagram);
  if (const auto* reason = std::get_if<CloseReason>(&outcome)) {
    fail(now, *reason);
  } else if (auto* result = std::get_if<HandshakeResult>(&outcome)) {
    if (!had_cookie) handler_->on_reachable(now);
    if (phase_ == Phase::kDialling) complete_dialling(now, std::move(*result));
  } else {
    poll(now);  // A cookie moves the deadline.
    if (phase_ == Phase::kDialling && !had_cookie && handshake_->has_cookie()) handler_->on_reachable(now);
    if (phase_ == Phase::kDialling && !was_peer_busy && handshake_->is_peer_busy()) handler_->on_busy(now);
  }
}

void SecureConnection::start_handshake(Instant now) {
  if (phase_ != Phase::kDialling || !handshake_->is_suspended()) return;
  handshake_->resume(now);
  table_.set_deadline(local_id_, handshake_->get_deadline());
}

// The connection is usable one round trip before the acceptor confirms it. That is safe, because the acceptor is
// already authenticated, and it keeps the messages that overtake the last flight.
void SecureConnection::complete_dialling(Instant now, HandshakeResult result) {
  if (const auto validity = table_.check_certificates(now, result.peer); !validity) {
    fail(now, validity.error());
    return;
  }
  if (result.protocol_version != kProtocolVersion) {
    table_.report_version_mismatch(now, result.peer, result.protocol_version);
    return fail(now, CloseReason::kVersionMismatch);
  }
  handshake_->send_last_flight(now);
  install_keys(now, std::move(result));
  if (get_environment().delegates_resumption) delegation_time_ = now;
  poll(now);
  if (is_established()) handler_->on_connected(now);
}

void SecureConnection::record_authentic_input(Instant now) {
  last_input_time_ = now;
  if (!handshake_) return;
  handshake_.reset();
  count_completed_handshake();
}

void SecureConnection::receive_control(Instant now, const Route& route, const ControlHeader& header,
                                       const Datagram& datagram, bool is_joined) {
  EndpointCounters& counters = table_.get_counters();
  if (!is_established() || header.path_index >= paths_.size()) {
    ++counters.unauthenticated_datagrams;
    return;
  }
  PathState& path = paths_[header.path_index];
  if (!path.replay_window.is_fresh(header.counter)) {
    ++counters.replayed_datagrams;
    return;
  }
  std::array<uint8_t, kMaxDatagramBytes> storage;
  const Bytes plaintext = path.receive_cipher.open(header, datagram, storage.data());
  if (plaintext.empty()) {
    ++counters.unauthenticated_datagrams;
    return;
  }
  path.replay_window.insert(header.counter);
  record_authentic_input(now);
  if (!is_joined) record_datagram_size(header.path_index, datagram.get_size());
  if (header.is_frame) receive_frame(now, header.path_index, plaintext);
  if (!is_established()) return;
  if (header.counter == path.replay_window.get_highest()) observe_route(now, header.path_index, route);
  if (!header.is_frame) handler_->on_message(now, header.path_index, plaintext);
}

void SecureConnection::receive_frame(Instant now, size_t path_index, Bytes frame) {
  if (tag_list_ && tag_list_->read_frame(frame)) return deliver_listed_packets(now, path_index);
  PathState& path = paths_[path_index];
  if (const auto close_frame = decode_message<CloseFrame>(frame)) {
    discard();
    if (is_dialler()) retain_if_revoked(now, close_frame->reason);
    handler_->on_closed(now, translate_peer_reason(close_frame->reason));
  } else if (decode_message<PauseListsFrame>(frame)) {
    list_pause_end_ = now + kListPause;
  } else if (const auto token_frame = decode_message<AddressTokenFrame>(frame)) {
    if (is_dialler()) {
      send_frame(path_index, *path.route, frame);
      handler_->on_address_changed(now);
    } else if (path.challenge && is_equal_block(path.challenge->token, token_frame->token.data())) {
      set_route(path_index, path.challenge->route);
      path.challenge.reset();
    }
  } else if (!receive_mtu_frame(now, path_index, frame) && !receive_revocation_frame(now, frame)) {
    receive_ticket_frame(frame);
  }
}

void SecureConnection::deliver_listed_packets(Instant now, size_t path_index) {
  const std::vector<PacketRef> references = tag_list_->take_listed_packets();
  if (tag_list_->take_pause_request()) send_frame_on_all_paths(encode_message(PauseListsFrame{}));
  std::vector<const Packet*> packets(references.size());
  std::ranges::transform(references, packets.begin(), &PacketRef::get);
  if (!packets.empty()) handler_->on_media(now, path_index, packets);
}

// `route` carried the newest authentic datagram of the path.
void SecureConnection::observe_route(Instant now, size_t path_index, const Route& route) {
  PathState& path = paths_[path_index];
  path.arrival_address = route.local;
  if (is_dialler()) return;
  if (path.route && path.route->remote == route.remote) {
    path.route->local = route.local;
    path.challenge.reset();
    return;
  }
  if (!path.challenge || path.challenge->route != route) {
    path.challenge = std::make_unique<AddressChallenge>(AddressChallenge{route, generate_secret_block()});
  }
  if (now < path.challenge->next_send_time) return;
  path.challenge->next_send_time = now + kChallengeInterval;
  send_frame(path_index, route, encode_message(AddressTokenFrame{path.challenge->token}));
}

void SecureConnection::set_route(size_t path_index, const Route& route) {
  PathState& path = paths_[path_index];
  if (is_media_input_enabled_) {
    if (path.route) table_.remove_media_source(path.route->remote, *this);
    table_.add_media_source(route.remote, *this);
  }
  path.route = route;
  path.arrival_address = route.local;
}

const Route* SecureConnection::find_route(size_t path_index) const {
  return path_index < paths_.size() && paths_[path_index].route ? &*paths_[path_index].route : nullptr;
}

void SecureConnection::enable_media_input() {
  if (std::exchange(is_media_input_enabled_, true)) return;
  tag_list_ = std::make_unique<TagList>(table_.get_counters().unlisted_datagrams);
  if (is_established()) add_media_sources();
}

void SecureConnection::add_media_sources() {
  for (const PathState& path : paths_) {
    if (path.route) table_.add_media_source(path.route->remote, *this);
  }
}

size_t SecureConnection::find_media_path(const Route& route) const {
  size_t first_match = kMaxPaths;
  for (size_t path_index = 0; path_index < paths_.size(); ++path_index) {
    const PathState& path = paths_[path_index];
    if (!path.route || path.route->remote != route.remote) continue;
    if (path.arrival_address == route.local) return path_index;
    first_match = std::min(first_match, path_index);
  }
  return first_match;
}

void SecureConnection::receive_media(Instant now, const Route& route, std::span<const Datagram> datagrams,
                                     bool is_joined) {
  prefetch_object(*this);
  __builtin_prefetch(handler_);
  const size_t path_index = find_media_path(route);
  if (MediaFilter* filter = handler_->find_media_filter()) datagrams = filter->filter_media(now, path_index, datagrams);
  const VerifiedPackets verified(receive_tagger_, tag_list_.get(), datagrams, table_.get_counters());
  if (verified.get_packets().empty()) return;
  record_authentic_input(now);
  if (!is_joined) record_datagram_size(path_index, verified.get_packets().front()->get_body().size() + kTagBytes);
  handler_->on_media(now, path_index, verified.get_packets());
}

// Input does not move the deadline: it is recomputed here when it is reached.
void SecureConnection::poll(Instant now) {
  Instant deadline = kNever;
  if (handshake_) {
    if (handshake_->has_timed_out(now)) return fail(now, CloseReason::kHandshakeTimeout);
    handshake_->poll(now);
    deadline = handshake_->get_deadline();
  }
  if (is_established()) {
    get_revocations().apply_amendment(peer_);
    const auto validity = table_.check_certificates(now, peer_);
    if (!validity && !peer_.is_node && !table_.is_rejection_final(now, peer_)) {
      log_limited(spdlog::level::warn,
                  "the certificate of {} is expired or suspended here, but no gateway confirms that this node has the "
                  "newest amendments; the client will retry",
                  peer_.name);
      return fail(now, CloseReason::kClosedByPeer);
    }
    if (!validity) return fail(now, validity.error());
    // The peer may be an impostor. If it is not, it connects again with its certificate.
    if (issuer_ && table_.is_issuer_revoked(*issuer_)) return fail(now, CloseReason::kIssuerRevoked);
    const Duration time_to_idle =
        last_input_time_ + (has_long_idle_timeout_ ? kLongIdleTimeout : table_.get_idle_timeout()) - now;
    if (time_to_idle <= 0s) return fail(now, CloseReason::kIdleTimeout);
    deadline = std::min(deadline, now + std::min(time_to_idle, *validity));
    poll_delegation(now);
    deadline = std::min({deadline, poll_revocations(now), poll_digest_request(now), delegation_time_, poll_mtu(now)});
  }
  table_.set_deadline(local_id_, deadline);
}

void SecureConnection::close(CloseReason reason) {
  if (phase_ == Phase::kClosed) return;
  send_frame_on_all_paths(encode_message(CloseFrame{reason}));
  discard();
}

void SecureConnection::fail(Instant now, CloseReason reason) {
  if (handshake_) ++table_.get_counters().failed_handshakes;
  // The peer has answered, so the ticket may be at fault.
  if (handshake_ && handshake_->has_cookie() && !handshake_->is_suspended())
    table_.remove_ticket(handshake_->get_peer_name());
  const bool was_accepted = is_established() && !is_dialler() && handler_ != nullptr;
  close(reason);
  if (was_accepted) retain_if_revoked(now, reason);
  // A client gives up when its own certificate is revoked, and must not when a node's is.
  if (is_dialler() && reason == CloseReason::kRevoked) reason = CloseReason::kPeerRevoked;
  if (handler_ != nullptr) handler_->on_closed(now, reason);
}

void SecureConnection::discard() {
  set_counted(false);
  if (is_media_input_enabled_ && is_established()) {
    for (const PathState& path : paths_) {
      if (path.route) table_.remove_media_source(path.route->remote, *this);
    }
  }
  phase_ = Phase::kClosed;
  table_.remove_connection(local_id_);
}

}  // namespace feedrelay
