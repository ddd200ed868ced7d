#include "roles/publisher/publisher_session.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kRequestInterval = 50ms;
constexpr Duration kPendingRequestInterval = 10ms;
constexpr Duration kAcceptedRequestInterval = 250ms;
constexpr Duration kRefusedRequestInterval = 500ms;
constexpr Duration kQueuedReplyTimeout = 300ms;
// Three refusals in a row, and more of any other reply, are missing after this long.
constexpr Duration kReplyTimeout = 1600ms;

}  // namespace

PublisherSession::PublisherSession(Endpoint& endpoint, Scheduler& scheduler, DialOptions ingest, ReferenceClock* clock,
                                   DigestWriter write_digests)
    : scheduler_(scheduler),
      clock_(clock),
      write_digests_(std::move(write_digests)),
      dialer_(endpoint, std::move(ingest), *this) {}

void PublisherSession::set_request(PublishRequest request) {
  request_ = std::move(request);
  next_request_time_ = kLongAgo;
  change_time_ = kNever;
}

std::optional<PublishReply> PublisherSession::get_reply() const {
  const std::optional<CloseReason> error = dialer_.get_dial_error();
  // An ingest may be upgraded while the publisher records.
  if (error == CloseReason::kVersionMismatch)
    return PublishReply{.verdict = {Decision::kRefused, "protocol_version_mismatch", kRefusedRequestInterval}};
  const char* reason = error == CloseReason::kUntrusted ? "untrusted"
                       : error == CloseReason::kExpired ? "certificate_expired"
                       : error == CloseReason::kRevoked ? "certificate_revoked"
                                                        : nullptr;
  return reason != nullptr ? PublishReply{.verdict = {Decision::kRefused, reason}} : reply_;
}

void PublisherSession::on_connected(Instant now) {
  reply_.reset();
  if (clock_estimator_.get_offset()) previous_clock_estimator_ = clock_estimator_;
  clock_estimator_ = {};
  if (const std::optional<ClockEstimate> estimate = find_clock_estimate(now))
    clock_estimator_.set_prior_estimates({*estimate});
  acceptance_time_ = kNever;
  min_round_trip_ = Duration::max();
  connection_time_ = response_time_ = now;
  path_reply_times_.assign(dialer_.get_options().routes.size(), kLongAgo);
  next_request_time_ = now;
  last_heard_time_ = now + 1s;  // The first reply may take the rest of a handshake over a slow path.
  sender_.emplace(now, scheduler_, *dialer_.get_connection());
}

void PublisherSession::on_message(Instant now, size_t path_index, Bytes message) {
  last_heard_time_ = now;
  if (auto reply = decode_message<PublishReply>(message)) {
    if (path_index < path_reply_times_.size()) path_reply_times_[path_index] = now;
    if (reply->request_time > now || reply->request_time < (reply_ ? reply_->request_time : kLongAgo)) return;
    if (clock_ != nullptr)
      clock_->add_sample(now, dialer_.get_options().peer_name, reply->request_time, reply->wall_time);
    // The limit keeps differences of transits from overflowing.
    if (std::chrono::abs(reply->send_time.time_since_epoch()) < kNever.time_since_epoch() / 2)
      clock_estimator_.add_sample(now, path_index, now - reply->send_time, reply->send_time - reply->request_time);
    if (reply->verdict.decision == Decision::kAccepted && acceptance_time_ == kNever) {
      acceptance_time_ = reply->request_time;
      if (reply->predecessor_age)
        predecessor_end_ = reply->request_time - std::clamp<Duration>(*reply->predecessor_age, 0s, 24h);
    }
    reply->view.convert_times(reply->send_time, now);
    // The request's transit makes these early by about as much as the other publisher's has made them late.
    for (std::optional<LastPacket>* last : {&reply->predecessor, &reply->announced_end}) {
      if (*last) (*last)->time = to_local_time((*last)->time, reply->send_time, reply->request_time);
    }
    if (std::optional<FirstPacket>& start = reply->successor_start)
      start->time = to_local_time(start->time, reply->send_time, reply->request_time);
    if (reply->probe_result) {
      if (std::optional<Instant>& time = reply->probe_result->anchor_time)
        time = to_local_time(*time, reply->send_time, reply->request_time);
    }
    min_round_trip_ = std::min(min_round_trip_, now - reply->request_time);
    if (reply->verdict.decision != Decision::kRefused) {
      refusal_time_ = kNever;
      response_time_ = now;
    }
    // The gateways' answer takes only a round trip.
    if (reply->is_predecessor_pending) next_request_time_ = std::min(next_request_time_, now + kPendingRequestInterval);
    reply_time_ = now;
    reply_ = std::move(reply);
  } else {
    sender_->receive_message(now, path_index, message);
  }
}

void PublisherSession::on_closed(Instant /*now*/, CloseReason /*reason*/) {
  sender_.reset();
  reply_.reset();
}

std::optional<ClockEstimate> PublisherSession::find_clock_estimate(Instant now) const {
  return (clock_estimator_.get_offset() ? clock_estimator_ : previous_clock_estimator_).get_estimate(now);
}

Instant PublisherSession::poll(Instant now, Duration delay, bool is_paired) {
  const bool is_accepted = reply_ && reply_->verdict.decision == Decision::kAccepted;
  const bool is_refused = reply_ && reply_->verdict.decision == Decision::kRefused;
  const Instant keepalive_deadline = last_heard_time_ + 2 * get_keepalive_interval(delay);
  failure_time_ = is_accepted ? keepalive_deadline : last_heard_time_ + 2 * kRefusedRequestInterval;
  // A standby has to reach a restarted ingest before a publisher that has restarted with it takes over.
  const Instant deadline =
      dialer_.poll(now, request_.is_standby && !is_refused ? keepalive_deadline : failure_time_, delay);
  response_time_ = std::min(response_time_, now);
  if (const std::optional<PublishReply> reply = get_reply(); reply && reply->verdict.decision == Decision::kRefused) {
    refusal_time_ = std::min(refusal_time_, now);
    response_time_ = kLongAgo;
  }
  if (!sender_) return deadline;
  // An ingest that has gone silent must not keep the publisher waiting for its decision.
  if (!is_accepted && now - last_heard_time_ > (is_refused ? kReplyTimeout : kQueuedReplyTimeout)) reply_.reset();
  if (now >= next_request_time_) {
    change_time_ = std::min(change_time_, now);
    request_.send_time = now;
    request_.clock_estimate = is_accepted || request_.is_standby ? std::nullopt : find_clock_estimate(now);
    write_digests_(request_, is_accepted ? std::optional(reply_->anchor_end) : std::nullopt);
    const bool has_backlog = request_.anchors && request_.anchors->entries.size() == DigestList::kMaxEntryCount;
    const bool is_confirmed = is_accepted && is_reply_current() && !has_backlog;
    dialer_.get_connection()->send_on_all_paths(encode_message(request_));
    next_request_time_ = now + (is_refused     ? kRefusedRequestInterval
                                : is_confirmed ? kAcceptedRequestInterval
                                               : kRequestInterval);
    // The input waits for the answers to its probes.
    if (is_accepted && request_.probes) next_request_time_ = now + kPendingRequestInterval;
    if (is_paired && !is_refused)
      next_request_time_ = std::min(next_request_time_, now + get_standby_timeout(delay) / 8);
  }
  return std::min(deadline, next_request_time_);
}

LinkStatus PublisherSession::get_status(Instant now) const {
  LinkStatus status = sender_ ? sender_->get_status() : LinkStatus{.peer = dialer_.get_options().peer_name};
  status.is_healthy = status.is_healthy && now < failure_time_;
  // A path that has never worked is listed as down.
  if (!sender_) return status;
  status.paths.resize(dialer_.get_options().routes.size());
  // An ingest that has not accepted the publisher sends no link reports, so only its replies test the paths.
  if (reply_ && reply_->verdict.decision != Decision::kAccepted) {
    status.is_healthy = now < failure_time_;
    for (size_t index = 0; index < status.paths.size(); ++index)
      status.paths[index].state =
          now - path_reply_times_[index] < kReplyTimeout ? PathState::kHealthy : PathState::kDown;
  }
  return status;
}

}  // namespace feedrelay
