#include "transport/connection/handshake_acceptor.h"

#include <algorithm>

#include "core/wire/codec.h"
#include "transport/connection/input_wait.h"

namespace feedrelay {
namespace {

constexpr size_t kCopyCount = 2;
// More than a dialler with four paths asks for within kHalfOpenTimeout. Bounds what a replayed ClientHello can reflect.
constexpr size_t kMaxRetransmissions = 160;
// Longer than a round of forwarding.
constexpr Duration kYieldTime = 2ms;
// A dialler has given its verdict, or turned to another node, before a later reply arrives.
constexpr Duration kMaxBusyReplyWait = 1500ms;
constexpr double kSaturatedUtilization = 0.95;

// An IPv4 address or an IPv6 /64 prefix.
uint64_t get_source_network(const SocketAddress& address) {
  return load_integer<uint64_t>(&address.ip[address.is_ipv4() ? 8 : 0]);
}

}  // namespace

HandshakeAcceptor::HandshakeAcceptor(ConnectionTable& table)
    : table_(table),
      environment_(table.get_environment()),
      counters_(table.get_counters()),
      random_(hash_text("session ID", environment_.seed)) {}

bool HandshakeAcceptor::validate_address(Instant now, const Route& route, const HandshakeHeader& header) {
  if (cookies_.verify_cookie(now, header.connection_id, route.remote, header.cookie)) return true;
  if (header.fragment_index == 0) send_cookie(now, route, header, false);
  return false;
}

void HandshakeAcceptor::send_busy_cookie(Instant now, const Route& route, const HandshakeHeader& header) {
  if (get_input_wait(*environment_.network, now) > kMaxBusyReplyWait) return;
  if (now >= busy_window_end_) {
    busy_window_end_ = now + kBusyInterval;
    busy_reply_ids_.clear();
  }
  if (busy_reply_ids_.size() < kMaxBusyRepliesPerInterval && busy_reply_ids_.insert(header.connection_id).second)
    send_cookie(now, route, header, true);
}

void HandshakeAcceptor::send_cookie(Instant now, const Route& route, const HandshakeHeader& header, bool is_busy) {
  ++counters_.cookie_replies;
  const HandshakeHeader reply{.connection_id = get_opposite_id(header.connection_id),
                              .path_index = header.path_index,
                              .path_count = header.path_count,
                              .flight = Flight::kCookie,
                              .cookie = cookies_.issue_cookie(now, header.connection_id, route.remote),
                              .is_busy = is_busy};
  send_flight(*environment_.network, route, reply, {}, 1);
}

void HandshakeAcceptor::receive(Instant now, const Route& route, const HandshakeDatagram& datagram) {
  const HandshakeHeader& header = datagram.header;
  const auto entry = handshakes_by_id_.find(header.connection_id);
  if (entry == handshakes_by_id_.end()) {
    const bool is_cookie_request = datagram.fragment.size() == 1;
    if (header.flight != Flight::kClientHello) {
      validate_address(now, route, header);
    } else if ((is_busy_ || is_input_late(*environment_.network, now)) &&
               (is_cookie_request || now - last_enqueue_time_ < kBusyInterval)) {
      send_busy_cookie(now, route, header);
    } else {
      receive_first_hello(now, route, datagram);
    }
    return;
  }
  HalfOpen& handshake = *entry->second;
  const bool repeats_token = handshake.unconfirmed_cookie && header.flight == Flight::kClientHello &&
                             handshake.accepted.routes.front() == route;
  if (!repeats_token && !validate_address(now, route, header)) return;
  if (header.path_count != handshake.accepted.routes.size()) return;
  if (!repeats_token) handshake.unconfirmed_cookie.reset();
  handshake.is_small |= header.is_small;
  handshake.accepted.routes[header.path_index] = route;
  if (!handshake.input_flight.empty()) return;

  if (header.flight == Flight::kClientHello) {
    if (++handshake.retransmission_count > kMaxRetransmissions) return;
    send_on_path(handshake, header.path_index, Flight::kServerHello, handshake.server_hello, 1);
  } else if (header.session_id == handshake.session_id) {
    std::optional<Buffer> flight = handshake.assembler.add_fragment(datagram);
    if (!flight) return;
    handshake.input_flight = std::move(*flight);
    finish_queue_.push_back(entry->second);
  }
}

// Without a cookie, the reply to a token is smaller than the request, and flight 3 validates the address.
void HandshakeAcceptor::receive_first_hello(Instant now, const Route& route, const HandshakeDatagram& datagram) {
  const HandshakeHeader& header = datagram.header;
  std::optional<ResumedHello> hello = decode_message<ResumedHello>(datagram.fragment);
  std::optional<Resumption> resumption = hello ? table_.open_token(now, hello->token) : std::nullopt;
  const bool has_priority = resumption && count_token_use(now, *resumption);
  const bool skips_cookie = has_priority && header.path_count == 1 && !header.is_small;
  if (!skips_cookie && !validate_address(now, route, header)) return;
  if (hello && hello->client_hello.empty()) return;
  HalfOpen* handshake = enqueue_handshake(now, route, header, has_priority && hello->is_failover);
  if (handshake == nullptr) return;
  handshake->input_flight = hello ? hello->client_hello : datagram.fragment;
  handshake->resumption = std::move(resumption);
  if (skips_cookie) handshake->unconfirmed_cookie = cookies_.issue_cookie(now, header.connection_id, route.remote);
}

bool HandshakeAcceptor::count_token_use(Instant now, const Resumption& resumption) {
  if (now >= token_window_end_) {
    token_window_end_ = now + 1s;
    token_use_counts_.clear();
  }
  return ++token_use_counts_[resumption.secret] <= kMaxTokenUsesPerSecond;
}

HandshakeAcceptor::HalfOpen* HandshakeAcceptor::enqueue_handshake(Instant now, const Route& route,
                                                                  const HandshakeHeader& header, bool is_failover) {
  const uint64_t source_network = get_source_network(route.remote);
  const auto queued_count = queued_counts_.find(source_network);
  const bool has_used_share =
      !is_failover && queued_count != queued_counts_.end() && queued_count->second >= kQueueShare;
  std::deque<Iterator>& queue = is_failover ? failover_queue_ : start_queue_;
  if (queue.size() >= (has_used_share ? kMaxQueuedHandshakes / 2 : kMaxQueuedHandshakes)) {
    ++counters_.dropped_handshakes;
    return nullptr;
  }
  if (handshakes_.size() >= kMaxHalfOpenHandshakes) {
    ++counters_.dropped_handshakes;
    erase_handshake(handshakes_.begin());
  }
  const auto handshake = handshakes_.emplace(handshakes_.end());
  handshake->accepted.local_id = header.connection_id;
  handshake->accepted.worker_byte = header.worker_index;
  handshake->accepted.routes.resize(header.path_count);
  handshake->accepted.routes[header.path_index] = route;
  handshake->expiry_time = now + kHalfOpenTimeout;
  handshake->source_network = source_network;
  handshake->session_id = static_cast<uint32_t>(random_.draw_bits());
  handshake->is_failover = is_failover;
  handshake->is_small = header.is_small;
  handshakes_by_id_.emplace(header.connection_id, handshake);
  queue.push_back(handshake);
  last_enqueue_time_ = now;
  if (!is_failover) ++queued_counts_[source_network];
  return &*handshake;
}

bool HandshakeAcceptor::keep_early_datagram(Instant now, ConnectionId local_id, const Route& route,
                                            const Datagram& datagram) {
  const auto entry = handshakes_by_id_.find(local_id);
  if (entry == handshakes_by_id_.end() || !entry->second->tls) return false;
  HalfOpen& handshake = *entry->second;
  const size_t size = sizeof(EarlyDatagram) + datagram.get_size();
  if (handshake.early_bytes + size > kMaxEarlyBytes) return false;
  handshake.early_bytes += size;
  Buffer bytes(datagram.get_size());
  datagram.copy_bytes(bytes.data());
  handshake.accepted.early_datagrams.push_back(
      {now - environment_.network->get_batching_wait(), route, std::move(bytes)});
  return true;
}

std::optional<AcceptedHandshake> HandshakeAcceptor::poll(Instant now) {
  while (!handshakes_.empty() && handshakes_.front().expiry_time <= now) {
    ++counters_.failed_handshakes;
    erase_handshake(handshakes_.begin());
  }
  // Each finishing step follows a starting step, so the rate limits bound both.
  if (!finish_queue_.empty()) return finish_handshake(finish_queue_.front());
  if (get_failover_time() <= now) {
    constexpr Duration kInterval = Duration{1s} / kFailoversPerSecond;
    next_failover_time_ = std::max(next_failover_time_, now - (kFailoverBurst - 1) * kInterval) + kInterval;
    start_handshake(failover_queue_.front());
  } else if (!start_queue_.empty() && get_start_time() <= now) {
    last_start_time_ = now;
    const bool is_throttled = handshakes_per_second_ < kHandshakesPerSecond;
    const Duration interval = Duration{1s} / handshakes_per_second_;
    next_start_time_ = std::max(next_start_time_, now - (is_throttled ? 1 : kHandshakeBurst - 1) * interval) + interval;
    // At a lower rate the queue takes longer than a dialler waits, so only the newest entries can still complete.
    const bool is_front_stale = start_queue_.front()->expiry_time - now < kHalfOpenTimeout / 2;
    start_handshake(is_throttled && is_front_stale ? start_queue_.back() : start_queue_.front());
  }
  return std::nullopt;
}

void HandshakeAcceptor::yield_to_input(Instant now) {
  yield_end_ = std::min(now + kYieldTime, last_start_time_ + Duration{1s} / kMinHandshakesPerSecond);
}

void HandshakeAcceptor::set_utilization(double busy_fraction) {
  const bool is_saturated = busy_fraction >= kSaturatedUtilization;
  if (std::exchange(was_saturated_, is_saturated) && is_saturated) {
    handshakes_per_second_ = std::max(handshakes_per_second_ / 4, kMinHandshakesPerSecond);
  } else if (!is_saturated) {
    handshakes_per_second_ = std::min(handshakes_per_second_ * 2, kHandshakesPerSecond);
  }
}

Instant HandshakeAcceptor::get_deadline() const {
  if (handshakes_.empty()) return kNever;
  if (!finish_queue_.empty()) return kLongAgo;
  return std::min(
      {handshakes_.front().expiry_time, start_queue_.empty() ? kNever : get_start_time(), get_failover_time()});
}

void HandshakeAcceptor::start_handshake(Iterator handshake) {
  dequeue_handshake(handshake);
  handshake->tls.emplace(environment_.credentials, handshake->accepted.local_id, std::move(handshake->resumption));
  TlsSession::Step step = handshake->tls->process_flight(std::exchange(handshake->input_flight, {}));
  environment_.record_computation(handshake->tls->get_computation());
  if (step.status != TlsSession::Status::kInProgress) {
    ++counters_.failed_handshakes;
    erase_handshake(handshake);
    return;
  }
  handshake->server_hello = std::move(step.output);
  // A flight with a certificate, in two copies, would amplify the request.
  if (handshake->unconfirmed_cookie && !handshake->tls->is_resumed()) return erase_handshake(handshake);
  send_on_all_paths(*handshake, Flight::kServerHello, handshake->server_hello);
}

std::optional<AcceptedHandshake> HandshakeAcceptor::finish_handshake(Iterator handshake) {
  std::optional<AcceptedHandshake> accepted;
  environment_.record_computation(handshake->tls->get_computation());
  const TlsSession::Step step = handshake->tls->process_flight(handshake->input_flight);
  if (step.status == TlsSession::Status::kUntrusted) {
    send_on_all_paths(*handshake, Flight::kAlert, step.output);
  } else if (step.status == TlsSession::Status::kComplete) {
    if (Result<HandshakeResult> result = handshake->tls->export_result(handshake->accepted.routes.size())) {
      handshake->accepted.result = std::move(*result);
      accepted = std::move(handshake->accepted);
    }
  }
  if (!accepted) ++counters_.failed_handshakes;
  erase_handshake(handshake);
  return accepted;
}

void HandshakeAcceptor::send_on_path(const HalfOpen& handshake, size_t path_index, Flight flight, Bytes bytes,
                                     size_t copy_count) {
  const HandshakeHeader header{.connection_id = get_opposite_id(handshake.accepted.local_id),
                               .path_index = static_cast<uint8_t>(path_index),
                               .path_count = static_cast<uint8_t>(handshake.accepted.routes.size()),
                               .flight = flight,
                               .session_id = handshake.session_id,
                               .cookie = handshake.unconfirmed_cookie.value_or(Block{}),
                               .is_small = handshake.is_small};
  const std::optional<Route>& route = handshake.accepted.routes[path_index];
  if (route) send_flight(*environment_.network, *route, header, bytes, copy_count);
}

void HandshakeAcceptor::send_on_all_paths(const HalfOpen& handshake, Flight flight, Bytes bytes) {
  for (size_t path_index = 0; path_index < handshake.accepted.routes.size(); ++path_index) {
    send_on_path(handshake, path_index, flight, bytes, kCopyCount);
  }
}

void HandshakeAcceptor::dequeue_handshake(Iterator handshake) {
  std::deque<Iterator>& queue = handshake->tls           ? finish_queue_
                                : handshake->is_failover ? failover_queue_
                                                         : start_queue_;
  queue.erase(std::find(queue.begin(), queue.end(), handshake));
  if (&queue == &start_queue_ && --queued_counts_[handshake->source_network] == 0)
    queued_counts_.erase(handshake->source_network);
}

void HandshakeAcceptor::erase_handshake(Iterator handshake) {
  if (!handshake->input_flight.empty()) dequeue_handshake(handshake);
  handshakes_by_id_.erase(handshake->accepted.local_id);
  handshakes_.erase(handshake);
}

}  // namespace feedrelay
