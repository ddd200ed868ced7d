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

// Longer than any pause between the frames of a running encoder.
constexpr Duration kEncoderTimeout = 1s;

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
  Instant acceptance_time;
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
    if (!new_request || new_request->checkpoints.size() > PublishRequest::kMaxCheckpointCount) {
      ++gate_.invalid_message_count_;
      return;
    }
    // A request that was overtaken must not undo a takeover, or repeat one that was given up.
    if (new_request->send_time < request_time_) return;
    request_time_ = new_request->send_time;
    if (link && (new_request->is_standby || new_request->term != request.term)) return close();
    if (link) {
      change_epoch(now, *new_request);
    } else {
      request = *new_request;
    }
    PublishReply reply{.verdict = link ? Verdict{} : gate_.decide(now, *this, request),
                       .request_time = new_request->send_time,
                       .wall_time = connection->get_environment().get_wall_time(now),
                       .send_time = now};
    const auto last = gate_.last_packets_.find(request.feed);
    if (reply.verdict.decision != Decision::kRefused && last != gate_.last_packets_.end() &&
        !request.has_epoch(last->second.position.epoch))
      reply.predecessor = last->second.position;
    if (link || is_standby(reply.verdict)) {
      reply.parameters = {gate_.config_->delay, gate_.config_->find_feed(request.feed)->bitrate};
      reply.view = gate_.views_.get_view(now, request.feed);
    }
    if (link) {
      // Another ingest may yet make a new publisher the standby, and its epoch must not hide the one to be cut.
      const bool is_on_air = new_request->term > 0 || new_request->acceptance_time != kLongAgo;
      if (is_on_air && new_request->feed == request.feed)
        gate_.views_.record_active(now, *new_request, acceptance_time);
      reply.view = {.has_standby = reply.view.has_standby};
      if (predecessor_end) reply.predecessor_age = now - *predecessor_end;
    } else if (reply.view.active) {
      reply.coverage = gate_.views_.find_coverage(request.feed, *reply.view.active);
    }
    connection->send_message(path_index, encode_message(reply));
  }
  void on_media(Instant now, size_t path_index, std::span<const Packet* const> packets) override {
    if (link) gate_.receive_media(now, *this, path_index, packets);
  }
  void on_closed(Instant now, CloseReason reason) override {
    if (link) gate_.departures_[request.feed] = {reason == CloseReason::kClosedByPeer, now};
    connection = nullptr;
    close();
  }

  PublisherGate& gate_;
  Instant epoch_change_time_ = kLongAgo;
  Instant request_time_ = kLongAgo;
};

PublisherGate::PublisherGate(std::string venue, std::function<void(const LinkReceiver*)> on_change,
                             PublisherViews::Host host)
    : venue_(std::move(venue)), on_change_(std::move(on_change)), views_(std::move(host)) {}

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
  views_.set_delay(config_->delay);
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

// A publisher that reaches only this ingest may have been replaced at another one.
void PublisherGate::receive_report(Instant now, const std::string& gateway, const IngestReport& report) {
  if (config_->find_feed(report.feed) == nullptr) return;
  views_.record_report(now, gateway, report);
  if (report.ingest_name == views_.get_ingest_name()) return;
  Session* const incumbent = find_publisher(report.feed);
  const std::optional<ActivePublisher>& active = report.view.active;
  if (incumbent != nullptr && active && !incumbent->request.has_epoch(active->epoch) &&
      active->outranks(incumbent->request.term, incumbent->request.epoch)) {
    incumbent->close();
  }
}

bool PublisherGate::must_stand_by(Instant now, const PublishRequest& request) const {
  if (request.is_standby) return true;
  const PublisherView view = views_.get_view(now, request.feed);
  const std::optional<ActivePublisher>& active = view.active;
  if (!active || request.has_epoch(active->epoch)) return false;
  // Of two claims, the first one counts. Ranks decide only between publishers that are on the air.
  const bool has_aired =
      !request.checkpoints.empty() && request.checkpoints.back().epoch == request.epoch && request.replaced_epoch;
  if (request.term > 0 && request.term == active->term && !has_aired) return true;
  if (active->outranks(request.term, request.epoch)) return true;
  // Only a standby can continue where a failed publisher ended, so a restarted one must not take the feed from it.
  if (request.term == 0) return view.has_standby;
  // An ingest that has just started accepts anyone. That does not displace a publisher that is on the air at another.
  const Duration timeout = get_standby_timeout(config_->delay);
  if (has_aired && request.acceptance_time > request.send_time - timeout) return false;
  // The takeover was from an earlier publisher, and this one has started since.
  return active->term == 0 && request.replaced_epoch != active->epoch && now - active->heard_time < timeout;
}

Verdict PublisherGate::decide(Instant now, Session& session, const PublishRequest& request) {
  const Identity& identity = session.connection->get_peer();
  if (!matches_feed(identity.grant.publish_feeds, request.feed)) return {Decision::kRefused, "forbidden"};
  const FeedConfig* feed = config_->find_feed(request.feed);
  if (feed == nullptr) return {Decision::kRefused, "unknown_feed"};
  if (feed->venue != venue_ || !identity.grant.covers_venue(feed->venue)) return {Decision::kRefused, "wrong_venue"};
  const Duration time_to_start = identity.grant.not_before - session.connection->get_environment().get_wall_time(now);
  if (time_to_start > 0s) return {Decision::kRefused, "grant_not_started", time_to_start};

  if (must_stand_by(now, request)) {
    views_.record_standby(now, request.feed);
    return {Decision::kQueued, kStandbyReason};
  }
  session.first_request_time = std::min(session.first_request_time, now);
  if (Session* incumbent = find_publisher(request.feed)) {
    const LinkReceiver& link = *incumbent->link;
    const bool is_rival = request.term == 0 && !request.has_epoch(incumbent->request.epoch) &&
                          link.get_condition() != LinkCondition::kDraining;
    if (is_rival && now - link.get_last_heard_time() < kTakeoverTimeout) {
      const bool is_alive = link.get_last_heard_time() > session.first_request_time + kInFlightAllowance;
      return {is_alive ? Decision::kRefused : Decision::kQueued, "feed_in_use"};
    }
    incumbent->close();
  }
  spdlog::info("{} publishes {} in epoch {:016x}", identity.name, request.feed, static_cast<uint64_t>(request.epoch));
  session.link.emplace(identity.name, session.connection->get_path_count(), config_->delay,
                       get_idle_interval(config_->delay));
  session.permit_epochs();
  session.acceptance_time = now;
  const auto last = last_packets_.find(request.feed);
  if (request.term == 0 && last != last_packets_.end() && !request.has_epoch(last->second.position.epoch))
    session.predecessor_end = last->second.time;
  // An ingest that no gateway has pulled from knows the predecessor only by its requests.
  const std::optional<ActivePublisher> active = views_.get_view(now, request.feed).active;
  if (request.term == 0 && active && !request.has_epoch(active->epoch) && !active->checkpoints.empty() &&
      active->checkpoints.back().end > active->checkpoints.front().end) {
    session.predecessor_end = std::max(session.predecessor_end.value_or(kLongAgo), active->checkpoints.back().time);
  }
  session.link->attach(now, session.connection);
  session.connection->extend_idle_timeout();
  on_change_(nullptr);
  return {};
}

// Estimates the local time of the timestamp from the packets with the shortest transit.
void PublisherGate::record_last_packet(Instant now, const Session& session, const PacketHeader& header) {
  if (header.epoch != session.request.epoch) return;
  LastPacket& last = last_packets_[session.request.feed];
  const PredecessorEnd position{header.epoch, header.sequence + 1, header.timestamp};
  if (position.epoch != last.position.epoch) {
    last = {position, now};
  } else if (position.is_after(last.position)) {
    const Duration elapsed = std::clamp<Duration>(position.timestamp - last.position.timestamp, 0s, 24h);
    last = {position, std::min(now, last.time + scale_duration(elapsed, kMaxClockRate))};
  }
}

// Only packets that are new to the feed count, because only they are forwarded. A publisher that keeps to its own limit
// stays within this one, even if an outage compresses a whole delay of its input into an instant.
void PublisherGate::receive_media(Instant now, Session& session, size_t path_index,
                                  std::span<const Packet* const> packets) {
  const WallTime not_before = session.connection->get_peer().grant.not_before;
  const auto is_early = [&](const Packet* packet) { return packet->get_header().timestamp < not_before; };
  std::vector<const Packet*> granted_packets;
  if (std::ranges::any_of(packets, is_early)) {
    std::ranges::remove_copy_if(packets, std::back_inserter(granted_packets), is_early);
    invalid_message_count_ += packets.size() - granted_packets.size();
    packets = granted_packets;
  }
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

PublisherState PublisherGate::get_publisher_state(Instant now, const Session& session,
                                                  const std::vector<FeedStatus>& feeds) const {
  if (now - session.link->get_last_heard_time() > kTakeoverTimeout) return PublisherState::kLost;
  const auto feed = std::ranges::find(feeds, session.request.feed, &FeedStatus::name);
  if (feed == feeds.end()) return PublisherState::kConnected;
  if (!feed->has_signal) return feed->margin > 0s ? PublisherState::kConnected : PublisherState::kLost;
  const auto last = last_packets_.find(feed->name);
  const auto departure = departures_.find(feed->name);
  if (last == last_packets_.end() ||
      (departure != departures_.end() && departure->second.is_orderly && departure->second.time >= last->second.time)) {
    return PublisherState::kWaiting;
  }
  // Packets that are known to be missing show that the encoder runs.
  const bool is_silent = now - last->second.time > kEncoderTimeout && feed->margin > config_->delay / 2;
  return is_silent ? PublisherState::kEncoderSilent : PublisherState::kSending;
}

void PublisherGate::append_status(Instant now, NodeStatus& status) const {
  status.invalid_messages += invalid_message_count_;
  for (const auto& session : sessions_) {
    if (!session->link) continue;
    status.links.push_back(session->link->get_status(now));
    status.publishers.push_back({session->request.feed, get_publisher_state(now, *session, status.feeds)});
  }
  for (const auto& [feed, departure] : departures_) {
    if (find_publisher(feed) == nullptr)
      status.publishers.push_back({feed, departure.is_orderly ? PublisherState::kStopped : PublisherState::kLost});
  }
}

Instant PublisherGate::poll(Instant now) {
  std::erase_if(sessions_, [](const auto& session) { return session->connection == nullptr; });
  Instant deadline = views_.poll(now);
  for (const auto& session : sessions_) {
    if (session->link) deadline = std::min(deadline, session->link->poll(now));
  }
  return deadline;
}

}  // namespace feedrelay
