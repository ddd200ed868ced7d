#include "transport/bulk/bulk_channel.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kDiallerSilenceTimeout = 2s;
constexpr Duration kAcceptorSilenceTimeout = 6s;
constexpr Duration kKeepAliveInterval = 1s;
constexpr int kSilentRoundTrips = 4;
constexpr size_t kMaxRetainedBytes = size_t{192} << 20;

}  // namespace

BulkChannel::BulkChannel(Instant now, Endpoint& endpoint, const DialOptions& options)
    : connection_(&endpoint.dial(now, options, *this)), silence_timeout_(kDiallerSilenceTimeout), ack_time_(now) {
  add_paths(options.routes.size());
}

BulkChannel::BulkChannel(Instant now, Connection& connection)
    : connection_(&connection), silence_timeout_(kAcceptorSilenceTimeout), ack_time_(now) {}

void BulkChannel::add_paths(size_t count) {
  while (paths_.size() < count) paths_.push_back({BulkPathSender(outgoing_), {}});
}

void BulkChannel::close(CloseReason reason) {
  if (connection_ == nullptr) return;
  std::exchange(connection_, nullptr)->close(reason);
  close_reason_ = reason;
}

void BulkChannel::on_closed(Instant /*now*/, CloseReason reason) {
  connection_ = nullptr;
  close_reason_ = reason;
}

void BulkChannel::send_bytes(Buffer message, BulkPriority priority) {
  if (message.size() > kMaxBulkMessageBytes || outgoing_.get_retained_bytes() > kMaxRetainedBytes) return close();
  outgoing_.add_message(std::move(message), priority);
  deadline_ = kLongAgo;
}

void BulkChannel::on_message(Instant now, size_t path_index, Bytes message) {
  add_paths(path_index + 1);
  Path& path = paths_[path_index];
  receive_time_ = now;
  deadline_ = kLongAgo;
  if (const std::optional<BulkFrame> frame = BulkFrame::decode(message)) {
    received_bytes_ += frame->fragment.size();
    if (frame->fragment.empty() || incoming_.add_fragment(*frame)) path.receiver.add_frame(now, *frame);
  } else if (const std::optional<BulkAck> ack = decode_message<BulkAck>(message)) {
    path.sender.process_ack(now, *ack);
    ack_time_ = now;
  }
}

void BulkChannel::set_initial_rate(DataRate rate) {
  for (Path& path : paths_)
    path.sender.get_rate_controller().set_initial_rate(rate * (1.0 / static_cast<double>(paths_.size())));
}

void BulkChannel::set_required_rate(DataRate rate) {
  for (Path& path : paths_)
    path.sender.get_rate_controller().set_required_rate(rate * (1.0 / static_cast<double>(paths_.size())));
}

void BulkChannel::set_rate_limit(BulkRateLimit limit) {
  const auto up_count = std::ranges::count_if(paths_, [](const Path& path) { return path.sender.is_up(); });
  limit.rate = limit.rate * (1.0 / static_cast<double>(std::max<ptrdiff_t>(up_count, 1)));
  for (Path& path : paths_) path.sender.set_rate_limit(limit);
  deadline_ = kLongAgo;
}

DataRate BulkChannel::get_delivery_rate() {
  DataRate rate;
  for (Path& path : paths_) rate += path.sender.get_rate_controller().get_delivery_rate();
  return rate;
}

Instant BulkChannel::get_congestion_time() {
  Instant time = kLongAgo;
  for (Path& path : paths_) time = std::max(time, path.sender.get_rate_controller().get_reduction_time());
  return time;
}

std::vector<Duration> BulkChannel::get_base_delays() {
  std::vector<Duration> delays;
  delays.reserve(paths_.size());
  for (Path& path : paths_) delays.push_back(path.sender.get_rate_controller().get_base_delay());
  return delays;
}

void BulkChannel::set_base_delays(const std::vector<Duration>& delays) {
  for (size_t index = 0; index < std::min(paths_.size(), delays.size()); ++index)
    paths_[index].sender.get_rate_controller().set_base_delay(delays[index]);
}

Duration BulkChannel::get_round_trip() const {
  Duration round_trip{};
  for (const Path& path : paths_) round_trip = std::max(round_trip, path.sender.get_round_trip());
  return round_trip;
}

// Every path is probed, so the fastest one would answer first.
Duration BulkChannel::get_silence_timeout() const {
  Duration round_trip = std::min<Duration>(get_round_trip(), 1s);
  for (const Path& path : paths_) {
    if (path.sender.get_round_trip() > 0s) round_trip = std::min(round_trip, path.sender.get_round_trip());
  }
  return silence_timeout_ + kSilentRoundTrips * round_trip;
}

Instant BulkChannel::poll(Instant now) {
  if (!is_open()) return kNever;
  if (now < deadline_) return deadline_;

  const Instant silence_time = ack_time_ + get_silence_timeout();
  if (now >= silence_time) {
    close(CloseReason::kIdleTimeout);
    return now;
  }
  deadline_ = std::min(silence_time, send_on_paths(now));
  return deadline_;
}

// The best path sends first, so the others carry only what exceeds its rate.
Instant BulkChannel::send_on_paths(Instant now) {
  bool is_any_path_up = false;
  std::array<size_t, kMaxPaths> order{};
  for (size_t index = 0; index < paths_.size(); ++index) {
    BulkPathSender& sender = paths_[index].sender;
    sender.detect_losses(now);
    is_any_path_up |= sender.is_up();
    size_t rank = index;
    for (; rank > 0 && paths_[order[rank - 1]].sender.get_cost() > sender.get_cost(); --rank)
      order[rank] = order[rank - 1];
    order[rank] = index;
  }
  const bool needs_answer = !is_any_path_up || now >= ack_time_ + kKeepAliveInterval;
  Instant deadline = needs_answer ? kNever : ack_time_ + kKeepAliveInterval;
  for (const size_t index : std::span(order).first(paths_.size())) {
    Path& path = paths_[index];
    deadline = std::min(deadline, path.sender.send_frames(now, *connection_, index, needs_answer));
    deadline = std::min(deadline, path.receiver.send_ack(now, *connection_, index, path.sender.get_send_time() == now));
  }
  return deadline;
}

}  // namespace feedrelay
