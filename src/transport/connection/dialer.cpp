#include "transport/connection/dialer.h"

#include <spdlog/spdlog.h>

#include "transport/connection/failure_timeout.h"

namespace feedrelay {
namespace {

// Rides out short interruptions without a handshake.
constexpr Duration kRedialDelay = 300ms;
constexpr Duration kThrottledRedialDelay = 3s;
constexpr Duration kRejectionBackoff = 2s;
constexpr Duration kShortHandshakeTimeout = 1s;

}  // namespace

Dialer::Dialer(Endpoint& endpoint, DialOptions options, ConnectionHandler& handler,
               std::function<void(Instant)> on_dial_failed)
    : endpoint_(endpoint), options_(std::move(options)), handler_(handler), on_dial_failed_(std::move(on_dial_failed)) {
  options_.is_failover = true;  // Only a redial has a ticket.
  for (Slot& slot : slots_) slot.dialer = this;
}

void Dialer::close() {
  for (Slot& slot : slots_) slot.close();
}

void Dialer::set_pause(Duration pause) {
  if (std::exchange(pause_, pause) > 0s && pause == 0s) next_dial_time_ = kLongAgo;
}

Instant Dialer::poll(Instant now, Instant failure_time, Duration delay) {
  const Instant redial_time = failure_time + (is_throttled_ ? kThrottledRedialDelay : kRedialDelay);
  if (current_->connection != nullptr && now < redial_time) {
    pending_->close();
    return redial_time;
  }
  if (pending_->connection != nullptr) return kNever;
  if (now < next_dial_time_) return next_dial_time_;
  next_dial_time_ = now + std::max(kRedialDelay, pause_);
  options_.max_retransmission_interval = get_failure_timeout(delay);
  options_.retransmits_slowly = is_throttled_;
  DialOptions options = options_;
  if (pause_ > 0s) options.handshake_timeout = kShortHandshakeTimeout;
  pending_->connection = &endpoint_.dial(now, options, *pending_);
  return now;
}

void Dialer::Slot::close() {
  if (connection != nullptr) std::exchange(connection, nullptr)->close();
}

void Dialer::Slot::on_connected(Instant now) {
  connection->extend_idle_timeout();
  dialer->current_->close();
  std::swap(dialer->current_, dialer->pending_);
  dialer->dial_error_.reset();
  dialer->handler_.on_connected(now);
}

void Dialer::Slot::on_message(Instant now, size_t path_index, Bytes message) {
  dialer->handler_.on_message(now, path_index, message);
}

void Dialer::Slot::on_media(Instant now, size_t path_index, std::span<const Packet* const> packets) {
  dialer->handler_.on_media(now, path_index, packets);
}

void Dialer::Slot::on_closed(Instant now, CloseReason reason) {
  connection = nullptr;
  const bool is_rejection = reason == CloseReason::kUntrusted || reason == CloseReason::kExpired ||
                            reason == CloseReason::kRevoked || reason == CloseReason::kPeerRevoked;
  if (is_rejection) {
    dialer->next_dial_time_ = now + std::max(kRejectionBackoff, dialer->pause_);
    if (dialer->dial_error_ != reason)
      spdlog::warn("connection to {} rejected: a certificate is untrusted, expired or revoked",
                   dialer->options_.peer_name);
  }
  if (reason == CloseReason::kVersionMismatch) dialer->next_dial_time_ = now + kRejectionBackoff;
  dialer->dial_error_ = reason;
  if (this == dialer->current_) return dialer->handler_.on_closed(now, reason);
  if (dialer->on_dial_failed_) dialer->on_dial_failed_(now);
}

}  // namespace feedrelay
