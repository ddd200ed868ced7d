#include "node/publisher_gate.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "link/timing.h"

namespace feedrelay {
namespace {

// Longer than the interruption that a healthy path may have at the default delay, and short enough that a successor's
// first packets still meet their slots.
constexpr Duration kTakeoverTimeout = 700ms;
// What the incumbent sent before it died may still be on its way when the successor asks.
constexpr Duration kInFlightAllowance = 200ms;

// Each epoch costs every node memory. A publisher's own epochs last at least this long.
constexpr Duration kMinEpochDuration = 1s;
// Far above any oscillator's drift.
constexpr double kMaxClockRate = 1.001;

Duration get_idle_interval(Duration delay) { return get_failure_timeout(delay) / 2; }

}  // namespace

class PublisherGate::Session final : public ConnectionHandler {
 public:
  Session(PublisherGate& gate, Connection& accepted) : connection(&accepted), gate_(gate) {}

  void close() {
    if (link) gate_.on_change_(&*link);
    link.reset();
    if (connection != nullptr) std::exchange(connection, nullptr)->close();
  }

  Connection* connection;
  PublishRequest request;
  std::optional<LinkReceiver> link;  // While the publisher is accepted.
  Instant first_request_time = kNever;
  std::optional<Instant> predecessor_end;  // The time of the last packet of the publisher that this one replaced.

  void permit_epochs() { link->set_permitted_epoch(request.epoch, request.previous_epoch); }

 private:
  void change_epoch(Instant now, const PublishRequest& new_request) {
    if (new_request.epoch == request.epoch || new_request.feed != request.feed ||
        new_request.send_time < request.send_time || now < epoch_change_time_ + kMinEpochDuration) {
      return;
    }
    epoch_change_time_ = now;
    request = new_request;
    permit_epochs();
  }

  void on_message(Instant now, size_t path_index, Bytes message) override {
    if (link && link->receive_message(now, path_index, message)) return;
    const auto new_request = decode_message<PublishRequest>(message);
    if (!new_request) {
      ++gate_.invalid_message_count_;
      return;
    }
    if (link) {
      change_epoch(now, *new_request);
    } else {
      request = *new_request;
    }
    PublishReply reply{.verdict = link ? Verdict{} : gate_.decide(now, *this, request),
                       .request_time = new_request->send_time,
                       .wall_time = connection->get_environment().get_wall_time(now)};
    if (reply.verdict.decision == Decision::kAccepted) {
      reply.parameters = {gate_.config_->delay, gate_.config_->find_feed(request.feed)->bitrate};
      if (predecessor_end) reply.predecessor_age = now - *predecessor_end;
    }
    connection->send_message(path_index, encode_message(reply));
  }
  void on_media(Instant now, size_t path_index, std::span<const Packet* const> packets) override {
    if (link) gate_.receive_media(now, *this, path_index, packets);
  }
  void on_closed(Instant /*now*/, CloseReason /*reason*/) override {
    connection = nullptr;
    close();
  }

  PublisherGate& gate_;
  Instant epoch_change_time_ = kLongAgo;
};

PublisherGate::PublisherGate(std::string venue, std::function<void(const LinkReceiver*)> on_change)
    : venue_(std::move(venue)), on_change_(std::move(on_change)) {}

PublisherGate::~PublisherGate() = default;

void PublisherGate::set_config(std::shared_ptr<const NetworkConfig> config) {
  for (const auto& session : sessions_) {
    if (!session->link) continue;
    const FeedConfig* feed = config->find_feed(session->request.feed);
    // A publisher learns new parameters when it reconnects.
    const bool is_unchanged = feed != nullptr && feed->venue == venue_ && config->delay == config_->delay &&
                              feed->bitrate == config_->find_feed(feed->name)->bitrate;
    if (!is_unchanged) session->close();
  }
  config_ = std::move(config);
}

ConnectionHandler* PublisherGate::accept(Connection& connection) {
  return sessions_.emplace_back(std::make_unique<Session>(*this, connection)).get();
}

PublisherGate::Session* PublisherGate::find_publisher(const std::string& feed) const {
  const auto session = std::find_if(sessions_.begin(), sessions_.end(),
                                    [&](const auto& held) { return held->link && held->request.feed == feed; });
  return session != sessions_.end() ? session->get() : nullptr;
}

LinkReceiver* PublisherGate::find_link(const std::string& feed) const {
  Session* session = find_publisher(feed);
  return session != nullptr ? &*session->link : nullptr;
}

Verdict PublisherGate::decide(Instant now, Session& session, const PublishRequest& request) {
  const Identity& identity = session.connection->get_peer();
  if (!matches_feed(identity.grant.publish_feeds, request.feed)) return {Decision::kRefused, "forbidden"};
  const FeedConfig* feed = config_->find_feed(request.feed);
  if (feed == nullptr) return {Decision::kRefused, "unknown_feed"};
  if (feed->venue != venue_ || !identity.grant.covers_venue(feed->venue)) return {Decision::kRefused, "wrong_venue"};
  const Duration time_to_start = identity.grant.not_before - session.connection->get_environment().get_wall_time(now);
  if (time_to_start > 0s) return {Decision::kRefused, "grant_not_started", time_to_start};

  session.first_request_time = std::min(session.first_request_time, now);
  if (Session* incumbent = find_publisher(request.feed)) {
    const LinkReceiver& link = *incumbent->link;
    const bool is_rival =
        !request.has_epoch(incumbent->request.epoch) && link.get_condition() != LinkCondition::kDraining;
    if (is_rival && now - link.get_last_heard_time() < kTakeoverTimeout) {
      const bool is_alive = link.get_last_heard_time() > session.first_request_time + kInFlightAllowance;
      return {is_alive ? Decision::kRefused : Decision::kQueued, "feed_in_use"};
    }
    incumbent->close();
  }
  spdlog::info("{} publishes {} in epoch {:016x}", identity.name, request.feed, static_cast<uint64_t>(request.epoch));
  session.link.emplace(identity.name, 1, config_->delay, get_idle_interval(config_->delay));
  session.permit_epochs();
  const auto last = last_packets_.find(request.feed);
  if (last != last_packets_.end() && !request.has_epoch(last->second.epoch))
    session.predecessor_end = last->second.time;
  session.link->attach(now, session.connection);
  session.connection->extend_idle_timeout();
  on_change_(nullptr);
  return {};
}

// Estimates the local time of the timestamp from the packets with the shortest transit.
void PublisherGate::record_last_packet(Instant now, const Session& session, const PacketHeader& header) {
  if (header.epoch != session.request.epoch) return;
  LastPacket& last = last_packets_[session.request.feed];
  if (header.epoch != last.epoch) {
    last = {header.epoch, header.timestamp, now};
  } else if (header.timestamp > last.timestamp) {
    last.time = std::min(now, last.time + scale_duration(header.timestamp - last.timestamp, kMaxClockRate));
    last.timestamp = header.timestamp;
  }
}

// Only packets that are new to the feed count, because only they are forwarded. A publisher that keeps to its own limit
// stays within this one, even if an outage compresses a whole delay of its input into an instant.
void PublisherGate::receive_media(Instant now, Session& session, size_t path_index,
                                  std::span<const Packet* const> packets) {
  const std::string& feed = session.request.feed;
  const DataRate max_rate = config_->find_feed(feed)->bitrate * kMaxBitrateFactor;
  if (!packets.empty()) record_last_packet(now, session, packets.back()->get_header());
  RateLimit& limit = rate_limits_[feed];
  limit.bucket.refill(now, max_rate, kMaxInputBurstBytes + max_rate.get_bytes(config_->delay));
  while (!packets.empty() && limit.bucket.get_balance() >= 0) {
    const size_t size = packets.front()->get_wire_size();
    const auto end =
        std::ranges::find_if(packets, [&](const Packet* packet) { return packet->get_wire_size() != size; });
    const size_t new_count = session.link->receive_media(now, path_index, {packets.begin(), end});
    limit.bucket.consume(static_cast<double>(new_count * size));
    packets = {end, packets.end()};
  }
  invalid_message_count_ += packets.size();
  if (packets.empty() || now < limit.next_warning_time) return;
  limit.next_warning_time = now + 1min;
  spdlog::warn("dropping packets of feed {}: {} sends more than {} times its declared bitrate", feed,
               session.link->get_peer_name(), kMaxBitrateFactor);
}

void PublisherGate::append_status(Instant now, NodeStatus& status) const {
  status.invalid_messages += invalid_message_count_;
  for (const auto& session : sessions_) {
    if (session->link) status.links.push_back(session->link->get_status(now));
  }
}

Instant PublisherGate::poll(Instant now) {
  std::erase_if(sessions_, [](const auto& session) { return session->connection == nullptr; });
  Instant deadline = kNever;
  for (const auto& session : sessions_) {
    if (session->link) deadline = std::min(deadline, session->link->poll(now));
  }
  return deadline;
}

}  // namespace feedrelay
