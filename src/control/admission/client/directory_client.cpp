#include "control/admission/client/directory_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

constexpr Duration kQueuedRepeatInterval = 1s;
constexpr Duration kMinRedialInterval = 500ms;
// After this many unanswered requests the gateway may have restarted, and needs a new connection.
constexpr uint32_t kMaxUnansweredRequests = 8;
constexpr Duration kMinGradualHedgeDelay = 500ms;
constexpr uint32_t kMaxGradualDialCount = 2;
constexpr Duration kMinPause = 400ms;
// Once a node has said that it has no CPU time.
constexpr Duration kMinNewcomerPause = 2s;
constexpr Duration kMaxPause = 8s;
constexpr Duration kMaxRedialSpread = 6s;
constexpr Duration kLingerTime = 1500ms;
constexpr uint32_t kHandshakeRoundTrips = 2;
// A gateway that has not answered for this long does not contradict another one's refusal. A restart is shorter.
constexpr Duration kGatewaySilenceTimeout = 3s;
constexpr Duration kRefusedRedialInterval = 1s;
// A longer interval between two refusals may contain an outage of the subscriber's own link.
constexpr Duration kMaxRefusalInterval = kRefusedRedialInterval + kMinRedialInterval;
constexpr Duration kRefusalLifetime = 3s;

}  // namespace

std::string get_rejection_reason(CloseReason reason) {
  if (reason == CloseReason::kVersionMismatch) return "protocol_version_mismatch";
  if (reason == CloseReason::kExpired) return "certificate_expired";
  return reason == CloseReason::kRevoked ? "certificate_revoked" : "untrusted";
}

Duration get_retransmit_delay(Duration round_trip, uint32_t send_count) {
  const Duration first_delay = scale_duration(round_trip, 1.25) + 15ms;
  const uint32_t doublings = std::clamp(send_count, 3U, 8U) - 3;
  return std::max(first_delay, std::min<Duration>(first_delay * (1 << doublings), 250ms));
}

Duration apply_backoff(Duration delay, uint32_t attempt_count, Duration maximum) {
  return std::max(delay, std::min(delay * (1 << std::min(attempt_count, 10U)), maximum));
}

Duration get_hedge_delay(Duration round_trip) { return (kHandshakeRoundTrips + 1) * round_trip + 20ms; }

DirectoryClient::DirectoryClient(std::vector<NodeContact> gateways, uint64_t seed, SubscriberHost& host)
    : host_(host), random_(seed), next_index_(seed >> 32), pause_(kMinPause) {
  gateways_.reserve(gateways.size());
  for (NodeContact& contact : gateways) gateways_.push_back({std::move(contact)});
}

void DirectoryClient::start_request(Instant now, PlacementRequest request, bool is_gradual) {
  is_gradual |= now - busy_time_ < kMaxPause;
  is_gradual_ = is_gradual;
  is_failover_ = request.is_failover;
  close_time_ = kNever;
  request.sequence = ++sequence_;
  request_ = std::move(request);
  silence_start_ = now;
  dial_count_ = 0;
  hedge_time_ = is_gradual ? std::max(now, pause_end_) : now;
  for (Gateway& gateway : gateways_) {
    if (!gateway.is_connected) continue;
    gateway.send_time = now;
    hedge_time_ = now + get_gateway_hedge_delay();
  }
}

void DirectoryClient::end_request(Instant now) {
  if (!is_failover_) return close();
  request_.reset();
  pause_end_ = kLongAgo;
  close_time_ = std::min(close_time_, now + kLingerTime);
  for (Gateway& gateway : gateways_) {
    if (!gateway.is_connected) disconnect_gateway(gateway);
  }
}

void DirectoryClient::close() {
  request_.reset();
  is_failover_ = false;
  close_time_ = kNever;
  for (Gateway& gateway : gateways_) disconnect_gateway(gateway);
  clear_refusals();
}

void DirectoryClient::replace_gateways(Instant now, std::vector<NodeContact> gateways) {
  for (Gateway& gateway : gateways_) disconnect_gateway(gateway);
  clear_refusals();
  gateways_.clear();
  for (NodeContact& contact : gateways) gateways_.push_back({std::move(contact)});
  dial_count_ = 0;
  hedge_time_ = now;
}

DirectoryClient::Gateway* DirectoryClient::find_gateway(PeerId peer) {
  const auto gateway = std::ranges::find_if(gateways_, [peer](const Gateway& entry) { return entry.peer == peer; });
  return gateway != gateways_.end() ? &*gateway : nullptr;
}

void DirectoryClient::disconnect_gateway(Gateway& gateway) {
  if (gateway.peer) host_.disconnect(*gateway.peer);
  gateway.peer.reset();
  gateway.is_connected = false;
}

void DirectoryClient::mark_heard(Instant now, Gateway& gateway) {
  gateway.silence_start = now;
  gateway.confirmed_silence = {};
  if (!gateway.has_refused()) silence_start_ = now;
}

void DirectoryClient::mark_reachable(Instant now, PeerId peer) {
  Gateway* gateway = find_gateway(peer);
  if (gateway == nullptr) return;
  mark_heard(now, *gateway);
  if (!is_failover_) hedge_time_ = std::max(hedge_time_, now + kCookieHedgeDelay);
}

void DirectoryClient::mark_busy(Instant now) {
  busy_time_ = now;
  is_gradual_ = true;
  if (!is_failover_) pause_ = std::max(pause_, kMinNewcomerPause);
}

bool DirectoryClient::has_met_busy_node(Instant now) const {
  return now - busy_time_ < kMaxPause + kGatewaySilenceTimeout;
}

void DirectoryClient::add_peer(Instant now, PeerId peer) {
  Gateway* gateway = find_gateway(peer);
  if (gateway == nullptr) return;
  // A handshake that waited for its gateway to come up says nothing about the round trip.
  round_trip_ = std::min<Duration>((now - gateway->dial_time) / kHandshakeRoundTrips, 500ms);
  mark_heard(now, *gateway);
  gateway->is_connected = true;
  gateway->has_queued = false;
  gateway->send_time = now;
  gateway->unanswered_count = 0;
  hedge_time_ = std::max(hedge_time_, now + get_gateway_hedge_delay());
}

void DirectoryClient::remove_peer(Instant now, PeerId peer, CloseReason reason) {
  Gateway* gateway = find_gateway(peer);
  if (gateway == nullptr) return;
  gateway->peer.reset();
  gateway->is_connected = false;
  hedge_time_ = now;
  if (is_rejection(reason)) record_refusal(now, *gateway, get_rejection_reason(reason));
}

// Silence counts only between two refusals, which show that the subscriber's own link works.
void DirectoryClient::record_refusal(Instant now, Gateway& gateway, std::string reason) {
  for (Gateway& other : gateways_) {
    const Instant start_time = std::max(other.silence_start, refusal_time_);
    if (refusal_ && start_time < now) other.confirmed_silence += std::min(now - start_time, kMaxRefusalInterval);
  }
  gateway.refusal_time = refusal_time_ = now;
  const auto has_no_objection = [](const Gateway& other) {
    return other.has_refused() || other.confirmed_silence >= kGatewaySilenceTimeout;
  };
  refusal_ = {std::move(reason), std::ranges::all_of(gateways_, &Gateway::has_refused),
              std::ranges::all_of(gateways_, has_no_objection)};
}

void DirectoryClient::clear_refusals() {
  refusal_.reset();
  for (Gateway& gateway : gateways_) {
    gateway.refusal_time = kLongAgo;
    gateway.silence_start = kNever;
    gateway.confirmed_silence = {};
  }
}

std::optional<DirectoryClient::Refusal> DirectoryClient::find_refusal(Instant now) const {
  return now - refusal_time_ < kRefusalLifetime ? refusal_ : std::nullopt;
}

std::optional<PlacementReply> DirectoryClient::receive_reply(Instant now, PeerId peer, Bytes message) {
  Gateway* gateway = find_gateway(peer);
  std::optional<PlacementReply> reply = decode_message<PlacementReply>(message);
  if (gateway == nullptr || !request_ || !reply || reply->sequence != sequence_) return std::nullopt;
  // The gateway may have missed a reload or an amendment.
  if (reply->verdict.is_final_refusal()) {
    disconnect_gateway(*gateway);
    hedge_time_ = now;
    record_refusal(now, *gateway, std::move(reply->verdict.reason));
    return std::nullopt;
  }
  clear_refusals();
  silence_start_ = now + kQueuedRepeatInterval;
  // A gateway that sees no edge may have just started, or be cut off, so that answer counts once all have had a turn.
  const bool is_blind = reply->verdict.reason == get_reason_name(Denial::kNoEdgeAvailable) && gateways_.size() > 1;
  dial_count_ = 0;
  pause_ = kMinPause;
  gateway->unanswered_count = 0;
  if (is_blind && is_failover_) {
    // When all edges stall, every subscriber gets here. It keeps asking on its connections, and adds one at a time.
    request_->sequence = ++sequence_;
    gateway->send_time = now + (is_gradual_ ? kQueuedRepeatInterval : kMinRedialInterval);
    const bool has_other_gateway = std::ranges::count(gateways_, true, &Gateway::is_connected) > 1;
    if (!is_gradual_) hedge_time_ = now;
    if (is_gradual_ && has_other_gateway) hedge_time_ = std::max(hedge_time_, gateway->dial_time + kMaxPause / 2);
    return std::nullopt;
  }
  for (Gateway& other : gateways_) {
    if (&other != gateway) disconnect_gateway(other);
  }
  gateway->send_time = now + kQueuedRepeatInterval;
  gateway->has_queued = reply->verdict.decision == Decision::kQueued;
  const bool was_queued = std::exchange(is_queued_, gateway->has_queued);
  hedge_time_ = is_blind ? now + kMinRedialInterval : gateway->send_time + 2 * get_gateway_hedge_delay();
  // All requests in the queue of a gateway that fails, or loses sight of its edges, need a handshake with another one.
  const bool is_in_queue = gateway->has_queued || was_queued;
  const Duration spread =
      is_in_queue && !is_failover_ && has_met_busy_node(now) ? random_.draw_duration(0s, kMaxRedialSpread) : 0s;
  hedge_time_ += spread;
  if (is_blind) disconnect_gateway(*gateway);
  blind_reply_count_ = is_blind ? blind_reply_count_ + 1 : 0;
  if (is_blind && blind_reply_count_ < gateways_.size()) {
    hedge_time_ = now + spread;
    return std::nullopt;
  }
  if (reply->verdict.decision != Decision::kQueued) request_.reset();
  return reply;
}

Duration DirectoryClient::get_gateway_hedge_delay() const {
  const Duration delay = get_hedge_delay(round_trip_);
  return is_gradual_ ? std::max(delay, is_failover_ ? kMinGradualHedgeDelay : kQueuedRepeatInterval) : delay;
}

void DirectoryClient::dial_next_gateway(Instant now) {
  // Gateways that do not answer are overloaded or out of reach, and subscribers that keep dialling prolong the former.
  if (is_gradual_ && dial_count_ >= kMaxGradualDialCount) {
    for (Gateway& gateway : gateways_) disconnect_gateway(gateway);
    dial_count_ = 0;
    pause_ = std::min(2 * pause_, kMaxPause);
    hedge_time_ = pause_end_ = now + random_.draw_duration(pause_ / 2, pause_);
    return;
  }
  // Once every gateway has been dialled, the transport's retransmissions do the work.
  hedge_time_ =
      now + (++dial_count_ < gateways_.size() || is_gradual_ ? get_gateway_hedge_delay() : kMinRedialInterval);
  for (size_t step = 0; step < gateways_.size(); ++step) {
    Gateway& gateway = gateways_[next_index_++ % gateways_.size()];
    if (gateway.peer || now - gateway.dial_time < kMinRedialInterval ||
        now - gateway.refusal_time < kRefusedRedialInterval)
      continue;
    spdlog::debug("dialling {}", gateway.contact.name);
    gateway.dial_time = now;
    gateway.silence_start = std::min(gateway.silence_start, now);
    gateway.peer = host_.connect(now, gateway.contact, Role::kGateway);
    return;
  }
}

void DirectoryClient::send_request(Instant now, Gateway& gateway) {
  if (++gateway.unanswered_count > kMaxUnansweredRequests) return disconnect_gateway(gateway);
  if (std::exchange(gateway.has_queued, false)) {
    host_.send_on_last_path(*gateway.peer, encode_message(*request_));
  } else {
    host_.send_message(*gateway.peer, encode_message(*request_));
  }
  const Duration retransmit_delay = get_retransmit_delay(round_trip_, gateway.unanswered_count);
  gateway.send_time = now + (!is_gradual_   ? retransmit_delay
                             : is_failover_ ? 3 * retransmit_delay
                                            : std::max(retransmit_delay, kQueuedRepeatInterval));
}

Instant DirectoryClient::poll(Instant now) {
  if (now >= close_time_) close();
  if (!request_) return close_time_;
  if (now >= hedge_time_) dial_next_gateway(now);
  Instant deadline = hedge_time_;
  for (Gateway& gateway : gateways_) {
    if (gateway.is_connected && now >= gateway.send_time) send_request(now, gateway);
    if (gateway.is_connected) deadline = std::min(deadline, gateway.send_time);
  }
  return deadline;
}

}  // namespace feedrelay
