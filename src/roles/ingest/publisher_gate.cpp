#include "roles/ingest/publisher_gate.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/limited_log.h"
#include "core/security/revocation_list.h"
#include "roles/protocol/epoch_limiter.h"
#include "roles/protocol/handover.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

// What the incumbent sent before it died may still be on its way when the successor asks.
constexpr Duration kInFlightAllowance = 200ms;
// The same for what another ingest has heard, and reports through a gateway.
constexpr Duration kReportAllowance = 1s;

// An accepted publisher answers a pull within this time.
constexpr Duration kSignalTimeout = 2s;

// Gateways redial an ingest that has restarted within this time.
constexpr Duration kGatewayRedialTimeout = 1s;
// The same for publishers, whose paths may be slower.
constexpr Duration kPublisherRedialTimeout = 1500ms;
// For the answers of all gateways.
constexpr Duration kQueryTimeout = 500ms;

// Of one feed. It bounds the epochs that its publishers can send at a time.
constexpr ptrdiff_t kMaxDrainingCount = 3;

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

  std::optional<FirstPacket> successor_start;  // As in PublishReply.

  bool is_standby = false;   // By the last verdict.
  bool is_draining = false;  // It has a successor, and `link` only repairs its last packets.
  Instant drain_end_time;

  bool is_finished() const { return request.final_packet || link->get_condition() == LinkCondition::kDraining; }
  // The local time of the request's final packet.
  Instant get_final_time() const { return to_local_time(request.final_packet->time, request.send_time, receive_time_); }
  void permit_epochs() { link->set_permitted_epoch(request.epoch, request.previous_epoch, request.earlier_epochs); }

 private:
  void update_request(Instant now, PublishRequest new_request) {
    if (new_request.feed != request.feed) return;
    if (new_request.epoch != request.epoch && epoch_limiter_.permits_change(now)) {
      epoch_limiter_.add_change(now);
    } else {
      std::tie(new_request.epoch, new_request.previous_epoch) = std::tie(request.epoch, request.previous_epoch);
      new_request.earlier_epochs = request.earlier_epochs;
    }
    request = std::move(new_request);
    receive_time_ = now;
    permit_epochs();
    if (const std::optional<ClockEstimate> estimate = link->get_clock_estimate(now))
      gate_.clocks_.record_estimate(now, *connection, request, *estimate);
  }

  void describe_other_publishers(Instant now, PublishReply& reply) {
    if (request.needs_numbering && !std::exchange(has_queried_, true)) gate_.queries_.erase(request.feed);
    reply.successor_start = successor_start;
    reply.is_predecessor_pending =
        request.needs_numbering && (gate_.query_last_packet(now, *this) || gate_.is_awaiting_redial(now, *this));
    if (!reply.is_predecessor_pending || gate_.is_near_predecessor_end(request))
      reply.predecessor = gate_.find_predecessor(request);
    if (request.needs_numbering || !request.first_packet)
      gate_.views_.get_succession(request.feed).describe_predecessor(request, reply);
    if (reply.predecessor)
      reply.predecessor_loop_period =
          gate_.views_.get_succession(request.feed).find_loop_period(reply.predecessor->position.epoch);
  }

  void record_final_packet() {
    const PredecessorEnd& end = request.final_packet->position;
    gate_.last_packets_[request.feed] = {end, get_final_time()};
    const auto first = std::ranges::find(request.activity.segments, end.epoch, &AirSegment::epoch);
    if (first != request.activity.segments.end()) gate_.epoch_starts_[request.feed] = {end.epoch, first->range.begin};
  }

  // `received` differs from `request` if that has not taken its feed or its epoch.
  void handle_accepted_request(Instant now, PublishRequest& received, PublishReply& reply) {
    // Another ingest may yet make a new publisher the standby, and its epoch must not hide the one to be cut.
    if (request.term.number > 0 && received.feed == request.feed && !is_draining) {
      gate_.views_.record_active(now, received, acceptance_time);
      if (request.final_packet) record_final_packet();
    }
    // A replaced publisher that goes on running is no longer the feed's source, and has not ended it either.
    if (request.term.number > 0 && received.feed == request.feed &&
        (!request.is_replaced || request.activity.end_time)) {
      received.activity.convert_times(received.send_time, now);
      if (is_draining) {
        gate_.activities_.record_predecessor(now, request.feed, received.activity);
      } else {
        gate_.activities_.record_activity(now, request.feed, received.activity, reply.view.has_standby);
      }
    }
    if (is_draining && request.final_packet) {
      const PredecessorEnd& end = request.final_packet->position;
      gate_.drained_ends_[request.feed] = {end.epoch, end.end, end.timestamp};
    }
    if (const auto drained = gate_.drained_ends_.find(request.feed); drained != gate_.drained_ends_.end())
      reply.drained_end = drained->second;
    reply.view = {.has_standby = reply.view.has_standby, .standby_run = reply.view.standby_run};
    SuccessionLog& succession = gate_.views_.get_succession(request.feed);
    if (received.feed == request.feed) {
      if (request.term.number > 0) reply.anchor_end = succession.record_anchors(now, request);
      if (request.probes) reply.probe_result = succession.search_probes(now, request, *request.probes);
    }
    if (predecessor_end) reply.predecessor_age = now - *predecessor_end;
  }

  void handle_standby_request(Instant now, PublishReply& reply) {
    const SuccessionLog& succession = gate_.views_.get_succession(request.feed);
    if (request.probes && request.is_standby) {
      reply.probe_result = succession.search_standby_probes(now, request, *request.probes);
      // The view of a publisher expires before a much later copy has reached its last packet.
      if (reply.probe_result->match && !reply.view.active) reply.view.active = *succession.find_predecessor(request);
    }
    reply.is_feed_shed = gate_.views_.is_feed_shed(request.feed);
    if (reply.view.active) reply.coverage = gate_.views_.find_coverage(request.feed, *reply.view.active);
  }

  void on_message(Instant now, size_t path_index, Bytes message) override {
    if (link && link->receive_message(now, path_index, message)) return;
    auto new_request = decode_message<PublishRequest>(message);
    if (!new_request || new_request->checkpoints.size() > PublishRequest::kMaxCheckpointCount ||
        new_request->earlier_epochs.size() > PublishRequest::kMaxEarlierEpochCount ||
        (new_request->probes && new_request->probes->entries.size() > DigestList::kMaxEntryCount)) {
      ++gate_.invalid_message_count_;
      return;
    }
    // A request that was overtaken must not undo a takeover, or repeat one that was given up.
    if (new_request->send_time < request_time_) return;
    request_time_ = new_request->send_time;
    const bool has_left_term = request.term.number > 0 && new_request->term.publisher_id != request.term.publisher_id;
    // An amendment may have ended its rights. It then dials again, and is told why.
    const bool has_lost_rights = connection->get_peer().amendment && check_rights(now, *this, request.feed);
    if (link && (new_request->is_standby || has_left_term || has_lost_rights)) return close();
    if (link) {
      update_request(now, *new_request);
    } else {
      request = *new_request;
      receive_time_ = now;
    }
    const bool was_accepted = link.has_value();
    PublishReply reply{.verdict = link ? Verdict{} : gate_.decide(now, *this, request),
                       .request_time = new_request->send_time,
                       .wall_time = connection->get_environment().get_wall_time(now),
                       .send_time = now};
    // A publisher without a term has not aired, and the gateways may have restored the view since its acceptance.
    if (was_accepted && request.term.number == 0 && gate_.must_stand_by(now, *this))
      reply.verdict = {Decision::kQueued, kStandbyReason};
    is_standby = feedrelay::is_standby(reply.verdict);
    if (reply.verdict.decision != Decision::kRefused) {
      // The gateways' answers to an earlier publisher are out of date, and so are those from before a rival's end.
      if (link && !was_accepted && !request.is_claim) has_queried_ = false;
      describe_other_publishers(now, reply);
    }
    if (is_standby && new_request->feed == request.feed) {
      PublisherActivity activity = new_request->activity;
      activity.convert_times(new_request->send_time, now);
      gate_.activities_.record_standby(now, request.feed, activity);
    }
    if (link || is_standby) {
      reply.parameters = {gate_.config_->delay, gate_.config_->find_feed(request.feed)->bitrate};
      reply.view = gate_.views_.get_view(now, request.feed);
      reply.highest_term = gate_.views_.get_highest_term(request.feed);
      reply.has_gateway = gate_.views_.has_gateway(now, request.feed);
    } else if (reply.verdict.decision == Decision::kQueued) {
      reply.view.active = gate_.views_.get_view(now, request.feed).active;
    }
    if (link) {
      handle_accepted_request(now, *new_request, reply);
    } else if (is_standby) {
      handle_standby_request(now, reply);
    }
    connection->send_message(path_index, encode_message(reply));
  }
  void on_media(Instant now, size_t path_index, std::span<const Packet* const> packets) override {
    if (link) gate_.receive_media(now, *this, path_index, packets);
  }
  void on_closed(Instant now, CloseReason reason) override {
    if (link && !is_draining) gate_.departures_[request.feed] = {reason == CloseReason::kClosedByPeer, now};
    connection = nullptr;
    if (is_standby && reason == CloseReason::kClosedByPeer) gate_.remove_standby(*this);
    close();
  }

  PublisherGate& gate_;
  bool has_queried_ = false;
  EpochLimiter epoch_limiter_;
  Instant request_time_ = kLongAgo;
  Instant receive_time_;  // Of `request`.
};

PublisherGate::PublisherGate(std::string venue, std::function<void(const LinkReceiver*)> on_change,
                             PublisherViews::Host host)
    : venue_(std::move(venue)), on_change_(std::move(on_change)), views_(std::move(host)) {}

PublisherGate::~PublisherGate() = default;

void PublisherGate::set_config(std::shared_ptr<const NetworkConfig> config) {
  for (const auto& session : sessions_) {
    if (!session->link) continue;
    const FeedConfig* feed = config->find_feed(session->request.feed);
    if (feed == nullptr || feed->venue != venue_) {
      session->close();
    } else {
      // The publisher learns new parameters from the next reply.
      session->link->set_timing(config->delay, get_idle_interval(config->delay));
    }
  }
  config_ = std::move(config);
  views_.set_delay(config_->delay);
}

ConnectionHandler* PublisherGate::accept(Connection& connection) {
  return sessions_.emplace_back(std::make_unique<Session>(*this, connection)).get();
}

PublisherGate::Session* PublisherGate::find_publisher(const std::string& feed) const {
  const auto session = std::find_if(sessions_.begin(), sessions_.end(), [&](const auto& held) {
    return held->link && !held->is_draining && held->request.feed == feed;
  });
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
  if (report.ingest_name == views_.get_ingest_name()) {
    const auto query = queries_.find(report.feed);
    if (!report.needs_last_packet || query == queries_.end()) return;
    query->second.answered_gateways.insert(gateway);
    if (report.last_packet)
      merge_last_packet(report.feed, {report.last_packet->position, to_local_time(report.last_packet->time, now, now)});
    return;
  }
  const std::optional<ActivePublisher>& active = report.view.active;
  // A successor here may have no ingest in common with that publisher.
  if (active && active->final_packet) {
    const LastPacket& last = *active->final_packet;
    merge_last_packet(report.feed, {last.position, to_local_time(last.time, report.send_time, now)});
  }
  // A query is on behalf of a successor, and its view may still have the predecessor.
  if (report.needs_last_packet) return;
  Session* const incumbent = find_publisher(report.feed);
  if (incumbent == nullptr || !active || active->is_finished() ||
      incumbent->request.is_from(active->term, active->epoch) || !active->term.outranks(incumbent->request.term)) {
    return;
  }
  if (incumbent->request.final_packet && !active->is_takeover) return start_draining(now, *incumbent);
  incumbent->close();
}

void PublisherGate::merge_last_packet(const std::string& feed, const LastPacket& reported) {
  LastPacket& last = last_packets_.try_emplace(feed, reported).first->second;
  if (reported.position.epoch != last.position.epoch ? reported.time > last.time
                                                     : reported.position.end > last.position.end) {
    last = reported;
  } else if (reported.position.is_final && !last.position.is_after(reported.position) &&
             reported.position.epoch == last.position.epoch) {
    last.position = reported.position;
  }
}

bool PublisherGate::is_near_predecessor_end(const PublishRequest& request) {
  const auto last = last_packets_.find(request.feed);
  return last != last_packets_.end() && find_predecessor_end(request) <= last->second.time + kInFlightAllowance;
}

bool PublisherGate::query_last_packet(Instant now, const Session& session) {
  const PublishRequest& request = session.request;
  const std::string& feed = request.feed;
  const bool is_near_end = is_near_predecessor_end(request);
  // A few more packets may have aired, unless their publisher has named its last one. A standby has the coverage.
  const std::optional<ActivePublisher> active = views_.get_view(now, feed).active;
  if (is_near_end && (request.is_standby || request.is_claim || (active && active->is_finished()))) return false;
  const PacketQuery& query = queries_.try_emplace(feed, PacketQuery{now}).first->second;
  const NodeConfig* const self = config_->find_node(views_.get_ingest_name());
  const auto is_unanswered = [&](const NodeConfig& node) {
    return node.role == Role::kGateway && node.region == self->region && !query.answered_gateways.contains(node.name);
  };
  if (self == nullptr || std::ranges::none_of(config_->nodes, is_unanswered)) return false;
  views_.request_last_packet(now, feed);
  // Only a gateway knows whether the feed has another publisher. No packet can leave before one has redialled.
  if (query.answered_gateways.empty() && !active &&
      now < session.connection->get_environment().start_time + kGatewayRedialTimeout)
    return true;
  return now < query.start_time + std::min(kQueryTimeout, config_->delay / 5) / (is_near_end ? 5 : 1);
}

bool PublisherGate::is_view_unconfirmed(Instant now, const Session& session) const {
  if (session.request.term.number > 0 || session.connection == nullptr) return false;
  const PublisherView view = views_.get_view(now, session.request.feed);
  return view.active && view.active->heard_time < session.connection->get_environment().start_time && !view.is_reserved;
}

bool PublisherGate::is_awaiting_redial(Instant now, const Session& session) const {
  const Duration timeout = std::clamp(config_->delay / 2, kGatewayRedialTimeout, kPublisherRedialTimeout);
  return is_view_unconfirmed(now, session) && now < session.connection->get_environment().start_time + timeout;
}

bool PublisherGate::has_starting_publisher(Instant now, const std::string& feed) const {
  const Session* const incumbent = find_publisher(feed);
  return incumbent != nullptr && incumbent->request.term.number == 0 && !incumbent->is_finished() &&
         !is_view_unconfirmed(now, *incumbent) && now < incumbent->acceptance_time + kPublisherTimeout;
}

bool PublisherGate::must_stand_by(Instant now, const Session& session) const {
  const PublishRequest& request = session.request;
  if (request.is_standby) return true;
  if (request.is_claim && !request.replaced_epoch && has_starting_publisher(now, request.feed)) return true;
  // Both publishers of that view may have died, and a standby would discard its input up to a keyframe.
  if (is_view_unconfirmed(now, session)) return false;
  const PublisherView view = views_.get_view(now, request.feed);
  const std::optional<ActivePublisher>& active = view.active;
  if (!active || request.is_from(active->term, active->epoch)) return false;
  const Duration silence = now - active->heard_time;
  if (request.is_claim) {
    // Of two claims, the first one counts. Ranks decide only between publishers that are on the air.
    if (active->term.number >= request.term.number) return true;
    // The takeover was from an earlier publisher, and this one has started since.
    return !active->is_takeover && request.replaced_epoch != active->epoch &&
           silence < get_standby_timeout(config_->delay);
  }
  const bool is_paired = view.has_standby || request.is_takeover || (active->is_takeover && !active->is_finished());
  if (!is_paired) return false;
  // Only a standby can continue where a failed publisher ended, so a restarted one must not take the feed from it.
  if (active->term.outranks(request.term)) return true;
  return silence < kPublisherTimeout && !request.displaces(active->term, active->epoch, config_->delay);
}

std::optional<Verdict> PublisherGate::check_rivals(Instant now, const Session& session) const {
  const PublishRequest& request = session.request;
  const auto check_rival = [&](const Term& term, EpochId epoch, Instant heard_time, Duration allowance,
                               bool is_stopping) -> std::optional<Verdict> {
    if (request.is_from(term, epoch) || request.displaces(term, epoch, config_->delay) ||
        now - heard_time >= kPublisherTimeout)
      return {};
    const bool is_alive = heard_time > session.first_request_time + allowance;
    return Verdict{is_alive && !is_stopping ? Decision::kRefused : Decision::kQueued, "feed_in_use"};
  };
  if (const Session* incumbent = find_publisher(request.feed)) {
    if (incumbent->is_finished() || (request.term.number > 0 && is_awaiting_redial(now, *incumbent))) return {};
    if (auto verdict =
            check_rival(incumbent->request.term, incumbent->request.epoch, incumbent->link->get_last_heard_time(),
                        kInFlightAllowance, incumbent->request.is_stopping))
      return verdict;
  }
  const std::optional<ActivePublisher> active = views_.get_view(now, request.feed).active;
  if (!active || active->is_finished()) return {};
  const auto departure = departures_.find(request.feed);
  if (departure != departures_.end() && departure->second.is_orderly &&
      active->heard_time < departure->second.time + kInFlightAllowance)
    return {};
  return check_rival(active->term, active->epoch, active->heard_time, kReportAllowance, active->is_stopping);
}

void PublisherGate::remove_standby(const Session& session) {
  const auto is_other_standby = [&](const auto& other) {
    return other->connection != nullptr && other->is_standby && other->request.feed == session.request.feed;
  };
  if (std::ranges::none_of(sessions_, is_other_standby)) views_.remove_standby(session.request.feed);
}

// True for a publisher that reconnects to repair packets which precede those of its successor.
bool PublisherGate::may_drain(Instant now, const Session& session) const {
  const PublishRequest& request = session.request;
  if (!request.final_packet || request.is_standby || request.term.number == 0 ||
      now >= session.get_final_time() + config_->delay)
    return false;
  if (request.is_replaced || session.successor_start) return request.is_replaced;
  const Session* successor = find_publisher(request.feed);
  return successor != nullptr && !successor->request.is_takeover &&
         !request.is_from(successor->request.term, successor->request.epoch) &&
         session.get_final_time() < successor->acceptance_time + kInFlightAllowance;
}

// The feed's scheduler has only the successor's link.
void PublisherGate::pull_from_predecessor(Instant now, Session& session) const {
  Feed* const feed = views_.find_feed(session.request.feed);
  if (feed != nullptr && feed->demand.first_slot != kNever) session.link->set_pull(now, *feed, {PullMode::kLive});
}

void PublisherGate::start_draining(Instant now, Session& session) {
  const auto is_draining = [&](const auto& other) {
    return other->link && other->is_draining && other->request.feed == session.request.feed;
  };
  if (std::ranges::count_if(sessions_, is_draining) >= kMaxDrainingCount)
    (*std::ranges::find_if(sessions_, is_draining))->close();
  session.is_draining = true;
  session.drain_end_time = now + config_->delay + kPublisherTimeout;
  on_change_(&*session.link);
}

void PublisherGate::open_link(Instant now, Session& session) {
  session.link.emplace(session.connection->get_peer().name, session.connection->get_path_count(), config_->delay,
                       get_idle_interval(config_->delay));
  session.permit_epochs();
  session.acceptance_time = now;
  session.link->attach(now, session.connection);
  std::vector<ClockEstimate> estimates = clocks_.list_estimates(now, *session.connection, session.request);
  if (const std::optional<ClockEstimate>& reported = session.request.clock_estimate)
    estimates.push_back({-std::max(reported->offset, kLongAgo.time_since_epoch()), reported->round_trip});
  session.link->set_prior_clock_estimates(std::move(estimates));
  session.connection->extend_idle_timeout();
}

std::optional<Instant> PublisherGate::find_predecessor_end(const PublishRequest& request) {
  // An ingest that no gateway has pulled from knows the predecessor only by its requests.
  std::optional<Instant> end_time = views_.get_succession(request.feed).find_predecessor_end(request);
  const auto last = last_packets_.find(request.feed);
  if (last != last_packets_.end() && !request.has_epoch(last->second.position.epoch))
    end_time = std::max(end_time.value_or(kLongAgo), last->second.time);
  return end_time;
}

std::optional<LastPacket> PublisherGate::find_predecessor(const PublishRequest& request) {
  const auto last = last_packets_.find(request.feed);
  if (last == last_packets_.end() || request.has_epoch(last->second.position.epoch)) return {};
  read_missing_tail(request.feed, last->second.position);
  return last->second;
}

void PublisherGate::read_missing_tail(const std::string& feed_name, PredecessorEnd& end) const {
  const Feed* const feed = end.tail.runs.empty() ? views_.find_feed(feed_name) : nullptr;
  if (const Epoch* epoch = feed != nullptr ? feed->find_epoch(end.epoch) : nullptr)
    end.tail = read_stream_tail(*epoch, end.end);
}

// A feed learns of packets only while it pulls them. Subscribers need the end of the others to report them as a gap.
void PublisherGate::record_epoch_end(Instant now, const std::string& feed_name, const LastPacket& last) const {
  Feed* const feed = views_.find_feed(feed_name);
  if (feed == nullptr) return;
  const PredecessorEnd& end = last.position;
  const std::optional<EpochSummary> known = feed->find_summary(end.epoch);
  if (known && (known->is_truncated || known->published.end >= end.end)) return;
  const Instant last_slot = last.time + config_->delay;
  const bool may_be_pulled = feed->demand.first_slot != kNever && now < last_slot;
  if (may_be_pulled || end.end > kEndOfSequences) return;
  if (Epoch* const epoch = feed->find_epoch(end.epoch)) {
    EpochInfo info = epoch->get_info();
    info.published_end = end.end;
    info.heartbeat = std::max(info.heartbeat, end.timestamp);
    epoch->merge_info(now, info);
  } else if (known) {
    feed->history.add_summary({end.epoch, {known->published.begin, end.end}, last_slot, false, known->cut});
  } else if (const auto start = epoch_starts_.find(feed_name);
             start != epoch_starts_.end() && start->second.epoch == end.epoch && start->second.end < end.end) {
    feed->history.add_summary({end.epoch, {start->second.end, end.end}, last_slot});
  }
}

std::optional<Verdict> PublisherGate::check_rights(Instant now, const Session& session, const std::string& feed) {
  const Identity& identity = session.connection->get_peer();
  if (!matches_feed(identity.grant.publish_feeds, feed)) {
    // An amendment that this node has missed may cover the feed.
    const Credentials& credentials = session.connection->get_environment().credentials;
    const bool is_final = credentials.get_revocations().get_confirmation().is_confirmed(now);
    return Verdict{Decision::kRefused, "forbidden", is_final ? std::nullopt : std::optional<Duration>(1s)};
  }
  const Duration time_to_start = identity.grant.not_before - session.connection->get_environment().get_wall_time(now);
  if (time_to_start > 0s) return Verdict{Decision::kRefused, "grant_not_started", time_to_start};
  return std::nullopt;
}

Verdict PublisherGate::decide(Instant now, Session& session, const PublishRequest& request) {
  const Identity& identity = session.connection->get_peer();
  const std::optional<Verdict> refusal = check_rights(now, session, request.feed);
  if (refusal && refusal->reason == "forbidden") return *refusal;
  const FeedConfig* feed = config_->find_feed(request.feed);
  if (feed == nullptr) return {Decision::kRefused, "unknown_feed"};
  if (feed->venue != venue_ || !identity.grant.covers_venue(feed->venue)) return {Decision::kRefused, "wrong_venue"};
  if (refusal) return *refusal;

  session.successor_start = views_.get_succession(request.feed).find_successor_start(now, request);
  if (may_drain(now, session)) {
    open_link(now, session);
    start_draining(now, session);
    return {};
  }
  // A later heartbeat of a replaced epoch would keep the subscribers from entering the successor's.
  if (session.successor_start || request.is_replaced) return {Decision::kQueued, "feed_in_use"};
  if (must_stand_by(now, session)) {
    views_.record_standby(now, request);
    return {Decision::kQueued, kStandbyReason};
  }
  session.first_request_time = std::min(session.first_request_time, now);
  if (const std::optional<Verdict> verdict = check_rivals(now, session)) return *verdict;
  if (Session* incumbent = find_publisher(request.feed)) {
    // After a cut, the successor supplies what the ingests lack.
    if (incumbent->is_finished() && !request.is_takeover &&
        !request.is_from(incumbent->request.term, incumbent->request.epoch)) {
      start_draining(now, *incumbent);
    } else {
      incumbent->close();
    }
  }
  log_limited(spdlog::level::info, "{} publishes {} in epoch {:016x}", identity.name, request.feed,
              static_cast<uint64_t>(request.epoch));
  open_link(now, session);
  if (!request.is_claim) session.predecessor_end = find_predecessor_end(request);
  on_change_(nullptr);
  return {};
}

// Estimates the local time of the timestamp from the packets with the shortest transit.
void PublisherGate::record_last_packet(Instant now, const Session& session, const PacketHeader& header) {
  if (header.epoch != session.request.epoch || session.is_draining) return;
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
  // The uplink may have reordered them.
  const auto last = std::ranges::max_element(packets, {}, [&](const Packet* packet) {
    return std::pair(packet->get_header().epoch == session.request.epoch, packet->get_header().sequence);
  });
  if (last != packets.end()) record_last_packet(now, session, (*last)->get_header());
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

bool PublisherGate::is_publisher_heard(Instant now, const std::string& feed_name,
                                       const std::vector<FeedStatus>& feeds) const {
  const Session* session = find_publisher(feed_name);
  if (session == nullptr || session->request.term.number == 0 ||
      now - session->link->get_last_heard_time() > kPublisherTimeout) {
    return false;
  }
  // No packet is due. If the last ones have expired before they were pulled, the feed cannot tell that.
  PublisherActivity activity = session->request.activity;
  activity.convert_times(session->request.send_time, now);
  if (activity.last_packet_time && now - *activity.last_packet_time > config_->delay) return true;
  // Its requests also arrive while it hears no pull.
  const auto feed = std::ranges::find(feeds, feed_name, &FeedStatus::name);
  return feed == feeds.end() || feed->has_signal || feed->margin > 0s ||
         now - session->acceptance_time < kSignalTimeout;
}

void PublisherGate::append_status(Instant now, NodeStatus& status) const {
  status.invalid_messages += invalid_message_count_;
  for (const auto& session : sessions_) {
    // A publisher that has ended its feed may exit unheard, and that is no fault.
    if (session->link && (!session->request.activity.end_time || session->link->is_healthy(now)))
      status.links.push_back(session->link->get_status(now));
  }
  const auto is_heard = [&](const std::string& feed) { return is_publisher_heard(now, feed, status.feeds); };
  activities_.append_status(now, is_heard, status.publishers);
}

Instant PublisherGate::poll(Instant now) {
  std::erase_if(sessions_, [](const auto& session) { return session->connection == nullptr; });
  // The packets of a publisher that has died expire before a much later copy reaches them.
  for (auto& [feed, last] : last_packets_) {
    if (now - last.time > config_->delay / 2 && now - last.time < config_->delay)
      read_missing_tail(feed, last.position);
    if (last.position.is_final) record_epoch_end(now, feed, last);
  }
  Instant deadline = views_.poll(now);
  for (const auto& session : sessions_) {
    if (session->link && session->is_draining && now > session->drain_end_time) session->close();
    if (session->link && session->is_draining) pull_from_predecessor(now, *session);
    if (session->link) deadline = std::min(deadline, session->link->poll(now));
  }
  return deadline;
}

}  // namespace feedrelay
