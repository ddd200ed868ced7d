#include "roles/subscriber/subscriber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/admission/client/pinned_edge_selector.h"
#include "control/admission/protocol/admission_messages.h"
#include "control/admission/protocol/admission_service.h"
#include "control/routing/range_scheduler.h"
#include "core/base/prefetch.h"
#include "core/base/random.h"
#include "core/feed/release_buffer.h"
#include "core/security/rights.h"
#include "roles/subscriber/demand_meter.h"
#include "transport/connection/dial_options.h"
#include "transport/link/link_receiver.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

// Until an edge has told the real ones.
constexpr FeedParameters kDefaultParameters{2500ms, DataRate::from_mbps(20)};
// The first keyframe is at least this far from its slot. That leaves time to fetch a feed across an ocean and to repair
// it, and still starts within one keyframe interval plus 1.5 s.
constexpr Duration kJoinMargin = 1400ms;
// With a short delay, the first keyframe is one that is stamped at least this long after the acceptance.
constexpr Duration kRouteSetupTime = 500ms;
constexpr Duration kStandbyProbeInterval = 1s;
// A join that takes longer waits for room or for a node, together with many others.
constexpr Duration kPromptJoinTime = 2s;
// A host wakes late and never early, so aiming slightly early centres the releases on their slots.
constexpr Duration kReleaseLead = 1500us;
constexpr Duration kMaxReviewLateness = 10ms;
// For another edge to accept a subscription that its edge has shed.
constexpr Duration kMoveTimeout = 250ms;
constexpr int kRestartCount = 3;
constexpr int kFinalReportCount = 3;
// The repetitions of a final report outlast a burst of loss, and any interruption of a healthy path.
constexpr Duration kFinalReportInterval = 100ms;
constexpr Duration kFinalReportTimeout = 1s;
// A subscription ends this long before its grant, so that its final report arrives before the edges close.
constexpr Duration kExpiryLead = 250ms;

constexpr Denial to_denial(Shortage shortage) {
  return shortage == Shortage::kNone     ? Denial::kNone
         : shortage == Shortage::kUplink ? Denial::kUplinkSaturated
                                         : Denial::kCpuSaturated;
}

// From `now` to the slot of the newest packet, less the playing time of the holes before it.
Duration measure_held_time(Instant now, const Feed& feed) {
  const Instant first_slot = std::max(now, feed.demand.first_slot);
  const Epoch* epoch = feed.find_newest_epoch();
  if (epoch == nullptr || epoch->get_ring().is_empty()) return first_slot - now;
  const PacketRing& ring = epoch->get_ring();
  const Packet* before = ring.find_last_before(epoch->get_timestamp(first_slot));
  const SequenceRange range{ring.find_held(before != nullptr ? before->get_header().sequence + 1 : 0),
                            ring.get_span().end};
  if (range.is_empty()) return first_slot - now;
  std::vector<SequenceRange> holes;
  ring.collect_missing(range, SIZE_MAX, holes);
  uint64_t held_count = range.get_size();
  for (const SequenceRange hole : holes) held_count -= hole.get_size();
  return first_slot - now +
         scale_duration(epoch->get_slot(*ring.find(range.end - 1)) - first_slot,
                        static_cast<double>(held_count) / static_cast<double>(range.get_size()));
}

}  // namespace

class Subscriber::State final : public SubscriberHost {
 public:
  State(const Environment& environment, SubscriberOptions options, SubscriberListener& listener)
      : listener_(listener),
        environment_(environment),
        random_(environment.seed),
        feed_(options.feed, kDefaultParameters),
        reporter_(feed_, mix_bits(environment.seed), listener),
        suspension_(reporter_),
        release_buffer_(std::in_place, feed_, suspension_, kReleaseLead, options.release_granularity,
                        options.early_release, options.aligns_releases),
        scheduler_(feed_, {.has_common_last_mile = true}),
        endpoint_(std::in_place, environment),
        options_(options),
        identity_(environment.credentials),
        selector_(options.pinned_edge
                      ? create_pinned_edge_selector(environment, options.pinned_edge->contact, options.feed,
                                                    options.pinned_edge->receiver_id, *this)
                      : create_edge_selector(environment, std::move(options.gateways), options.feed, *this)) {
    if (options.pinned_edge && options.pinned_edge->ticket) endpoint_->add_ticket(*options.pinned_edge->ticket);
    if (options.site) site_.emplace(std::move(options.site), options.rank);
  }

  // A subscription ends with its window. Its successor waits for the next one, and has its own delivery record.
  bool has_window_ended() const { return has_window_ended_ && !is_closed_; }

  std::unique_ptr<State> create_successor(Instant now) {
    for (const auto& peer : peers_) disconnect(peer->id);
    site_.reset();
    environment_.seed = random_.draw_bits();
    auto successor = std::make_unique<State>(environment_, options_, listener_);
    successor->resender_ = std::move(resender_);
    successor->reporter_.skip_output_losses();
    successor->review_time_ = now;
    // Until the expiry, the gateways would accept it again.
    if (now >= stop_time_) successor->start_time_ = stop_time_ + kExpiryLead;
    return successor;
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
    endpoint_->receive(now, route, datagrams);
    endpoint_deadline_ = now;
  }

  Instant poll(Instant now) {
    if (is_closed_) return kNever;
    if (final_report_) return repeat_final_report(now);
    if (now < start_time_) return start_time_;
    // Before any release, because the final report does not count what an output still queues.
    if (acceptance_time_ && is_grant_expiring(now)) {
      end_at_expiry(now);
      return kNever;
    }
    if (is_account_expiring(now) || (!has_reachable_edge_ && is_window_over(now))) {
      end_window();
      return kNever;
    }
    reporter_.note_lateness(now, now - planned_review_time_);
    // A feed that is still joining loses nothing by a stall, and its handshakes run at a lower priority than releases.
    if (site_ && suspension_.is_delivering()) site_->add_lateness(now, now - std::max(deadline_, poll_time_));
    poll_time_ = now;
    Instant release_deadline = is_refused_ ? kNever : release_buffer_->poll(now);
    // Waking up for packets that are discarded would take CPU time from the site's other feeds.
    if (get_site_service() == SiteBudget::Service::kNone && suspension_.is_stopped()) release_deadline = kNever;
    if (now >= endpoint_deadline_) endpoint_deadline_ = endpoint_->poll(now);
    if (now >= review_time_) {
      review(now);
      endpoint_deadline_ = endpoint_->poll(now);
    }
    return deadline_ = std::min({release_deadline, review_time_, endpoint_deadline_});
  }

  const Feed& get_feed() const { return feed_; }
  Instant get_review_time() const { return review_time_; }
  void prefetch_packets() const { release_buffer_->prefetch_packets(); }

  void start_delivery(Instant now, Duration release_granularity, EarlyRelease early_release) {
    FEEDRELAY_CHECK(options_.defers_delivery);
    options_.defers_delivery = false;
    options_.release_granularity = release_granularity;
    options_.early_release = early_release;
    release_buffer_.emplace(feed_, suspension_, kReleaseLead, release_granularity, early_release,
                            options_.aligns_releases);
    review_time_ = now;
  }

  void set_rank(size_t rank) {
    options_.rank = rank;
    if (site_) site_->set_rank(rank);
  }

  ReportResender& get_resender() { return resender_; }

  void replace_gateways(Instant now, std::vector<NodeContact> gateways) {
    if (is_closed_ || is_refused_) return;
    options_.gateways = gateways;
    selector_->replace_gateways(now, std::move(gateways));
    review_time_ = now;
  }

  // The old connections are not closed, because an edge would end the subscription.
  void replace_credentials(Instant now, Credentials credentials) {
    FEEDRELAY_CHECK(credentials.get_identity().name == environment_.credentials.get_identity().name);
    if (is_closed_ || is_refused_) return;
    std::vector<PeerId> lost_peers;
    for (const auto& peer : peers_) {
      if (peer->connection == nullptr) continue;
      lost_peers.push_back(peer->id);
      detach(*peer);
    }
    environment_.credentials = std::move(credentials);
    identity_ = AmendedIdentity(environment_.credentials);
    environment_.seed = random_.draw_bits();
    endpoint_.emplace(environment_);
    for (const PeerId id : lost_peers) selector_->remove_peer(now, id, CloseReason::kClosedByPeer);
    review_time_ = expiry_check_time_ = start_time_ = now;
  }

  std::optional<UnsentReport> create_interim_report() const {
    if (is_closed_ || is_refused_ || (has_reachable_edge_ && !reporter_.has_overdue_spans())) return std::nullopt;
    return reporter_.create_unsent_report(delivery_time_, environment_.get_wall_time(delivery_time_));
  }

  void stop(Instant now) {
    // Otherwise close stores the report, whether or not it arrives.
    if (is_closed_ || is_refused_ || !acceptance_time_ || create_interim_report()) return;
    report_last_gap(poll_time_);
    unacknowledged_report_ = reporter_.create_unsent_report(delivery_time_, environment_.get_wall_time(delivery_time_));
    is_refused_ = true;
    if (std::optional<Buffer> message = send_final_report())
      final_report_ = {std::move(*message), now + kFinalReportInterval, now + kFinalReportTimeout};
  }

  bool is_stopping() const { return final_report_ && final_report_->repetition_time != kNever; }

  void close() {
    if (!is_closed_ && !is_refused_) report_last_gap(poll_time_);
    if (std::optional<UnsentReport> unsent = std::exchange(unacknowledged_report_, std::nullopt);
        unsent && !reporter_.is_final_report_acknowledged()) {
      resender_.add_report(std::move(*unsent));
    }
    if (std::optional<UnsentReport> unsent = create_interim_report()) resender_.add_report(std::move(*unsent));
    is_closed_ = true;
    send_final_report();
    for (const auto& peer : peers_) disconnect(peer->id);
  }

  NodeStatus get_status(Instant now) const {
    NodeStatus status{.feeds = {describe_feed(now, feed_, &scheduler_)},
                      .endpoint = endpoint_->get_counters(),
                      .invalid_messages = invalid_message_count_};
    for (const auto& peer : peers_) {
      if (peer->link && peer->connection != nullptr) status.links.push_back(peer->link->get_status(now));
    }
    return status;
  }

 private:
  struct FinalReport {
    Buffer message;
    Instant repetition_time;  // kNever once it is acknowledged, or after `end_time`.
    Instant end_time;
  };

  struct Peer final : ConnectionHandler {
    Peer(State& owner, PeerId peer_id) : state(owner), id(peer_id) {}

    void on_reachable(Instant now) override {
      state.review_time_ = now;
      if (link) state.scheduler_.record_contact(now);
      state.selector_->mark_reachable(now, id);
    }
    void on_busy(Instant now) override {
      state.review_time_ = now;
      state.selector_->mark_busy(now, id);
    }
    void on_address_changed(Instant now) override {
      if (!link) return;
      state.review_time_ = now;
      link->restart_timeouts(now);
    }
    void on_connected(Instant now) override {
      if (link) link->attach(now, connection);
      state.review_time_ = now;
      state.selector_->add_peer(now, id, connection->get_peer());
    }
    void on_message(Instant now, size_t path_index, Bytes message) override {
      if (message.front() >= kFirstDeliveryMessageType) {
        if (!state.reporter_.receive_message(message) && !state.resender_.receive_message(message))
          ++state.invalid_message_count_;
      } else if (message.front() >= kFirstAdmissionMessageType) {
        state.review_time_ = now;
        admission_path_index = path_index;
        state.selector_->receive_message(now, id, message);
        if (link) detect_outage_end(now);
        // The message may be the permission that a pull is waiting for.
        if (link && link->has_unanswered_pull()) link->renew_pulls();
      } else if (!link || !link->receive_message(now, path_index, message)) {
        ++state.invalid_message_count_;
      }
      if (link && link->take_news()) state.review_time_ = now;
    }
    void on_media(Instant now, size_t path_index, std::span<const Packet* const> packets) override {
      prefetch_object(*this);
      const size_t new_count = link->receive_media(now, path_index, packets);
      if (state.site_ && new_count > 0)
        state.site_->add_received_bytes(sum_wire_sizes(packets) * new_count / packets.size());
    }
    MediaFilter* find_media_filter() override { return link ? &*link : nullptr; }
    void on_closed(Instant now, CloseReason reason) override {
      if (link && (reason == CloseReason::kRevoked || reason == CloseReason::kExpired))
        state.reporter_.note_rejection(now);
      state.detach(*this);
      state.selector_->remove_peer(now, id, reason);
    }

    // In a long outage the edge ends the pull and stops probing. An answer to a claim is often the first sign of its
    // return.
    void detect_outage_end(Instant now) {
      const Duration answer_gap = now - std::min(now, std::exchange(admission_message_time, now));
      const bool may_have_lost_pull = is_pulling && answer_gap > get_pull_timeout(link->get_delay(), true);
      if (may_have_lost_pull || now - link->get_last_heard_time() > kStandbyProbeInterval)
        restart_count = kRestartCount;
    }
    void restart_link(Instant now) {
      if (restart_count == 0 || now < next_restart_time) return;
      --restart_count;
      next_restart_time = now + get_failure_timeout(link->get_delay()) / 2;
      if (!link->is_healthy(now) || is_pulling) link->renew_pulls();
    }

    State& state;
    PeerId id;
    Connection* connection = nullptr;  // Null once closed. The peer is then removed at the next review.
    std::optional<LinkReceiver> link;  // To edges only.
    Instant admission_message_time = kNever;
    size_t admission_path_index = 0;  // Of that message.
    int restart_count = 0;            // How often restart_link may still renew the pulls.
    Instant next_restart_time = kLongAgo;
    uint64_t lost_bytes = 0;  // As the site was last told.
    bool was_healthy = true;
    bool was_overloaded = false;
    bool is_pulling = false;
  };

  Peer* find_peer(PeerId id) const {
    const auto peer = std::find_if(peers_.begin(), peers_.end(),
                                   [&](const auto& held) { return held->id == id && held->connection != nullptr; });
    return peer != peers_.end() ? peer->get() : nullptr;
  }

  PeerId connect(Instant now, const NodeContact& node, Role role) override { return dial_node(now, node, role, false); }
  PeerId probe_edge(Instant now, const NodeContact& edge) override { return dial_node(now, edge, Role::kEdge, true); }

  void start_handshake(Instant now, PeerId edge) override {
    if (Peer* peer = find_peer(edge)) peer->connection->start_handshake(now);
  }

  PeerId dial_node(Instant now, const NodeContact& node, Role role, bool is_probe) {
    Peer& peer = *peers_.emplace_back(std::make_unique<Peer>(*this, PeerId{++last_peer_id_}));
    DialOptions options = make_dial_options(node, static_cast<uint8_t>(random_.draw_bits()), environment_.uplinks);
    if (get_delay() < kAmpleDelay) options.max_retransmission_interval = get_failure_timeout(get_delay());
    const bool can_wait = acceptance_time_ || now - environment_.start_time > kPromptJoinTime;
    options.retransmits_slowly = can_wait && get_delay() >= kAmpleDelay;
    options.rotates_paths = role == Role::kGateway && get_delay() >= kAmpleDelay;
    options.is_probe = is_probe;
    options.is_failover = acceptance_time_.has_value();
    options.accepts_delegated_tickets = role == Role::kGateway;
    if (role == Role::kEdge) {
      peer.link.emplace(node.name, options.routes.size(), feed_.get_parameters().delay, kStandbyProbeInterval);
      peer.link->adopt_feed_parameters();
    }
    peer.connection = &endpoint_->dial(now, options, peer);
    return peer.id;
  }

  void disconnect(PeerId id) override {
    Peer* peer = find_peer(id);
    if (peer == nullptr) return;
    peer->connection->close();
    detach(*peer);
  }

  void detach(Peer& peer) {
    peer.connection = nullptr;
    review_time_ = kLongAgo;
    if (!peer.link) return;
    peer.link->attach(kLongAgo, nullptr);
    scheduler_.forget_source(&*peer.link);
  }

  void send_message(PeerId id, Bytes message) override {
    if (Peer* peer = find_peer(id)) peer->connection->send_on_all_paths(message);
  }

  void send_on_last_path(PeerId id, Bytes message) override {
    if (Peer* peer = find_peer(id)) peer->connection->send_message(peer->admission_path_index, message);
  }

  bool is_healthy(Instant now, PeerId edge) const override {
    const Peer* peer = find_peer(edge);
    if (peer == nullptr || !peer->link) return false;
    if (!peer->connection->is_established()) return true;
    const SourceState state = peer->link->get_state(now, feed_);
    return !state.is_down && !state.is_failing && !state.has_failed && state.train != TestResult::kFailed;
  }

  bool is_down(Instant now, PeerId edge) const override {
    const Peer* peer = find_peer(edge);
    return peer == nullptr || !peer->link || !peer->link->is_healthy(now);
  }

  bool is_overloaded(Instant now, PeerId edge) const override {
    return !is_down(now, edge) && find_peer(edge)->link->get_condition() == LinkCondition::kOverloaded;
  }

  bool reports_gateway_shortage(PeerId edge) const override {
    const Peer* peer = find_peer(edge);
    return peer != nullptr && peer->link && peer->link->has_gateway_shortage();
  }

  bool has_double_ticks(PeerId edge) const override {
    const Peer* peer = find_peer(edge);
    return peer != nullptr && peer->link && peer->link->has_double_ticks();
  }

  Instant get_heard_time(PeerId edge) const override {
    const Peer* peer = find_peer(edge);
    return peer != nullptr && peer->link ? peer->link->get_last_heard_time() : kLongAgo;
  }

  Duration get_margin(Instant now) const override { return feed_.get_first_missing_slot(now) - now; }

  Duration get_delay() const override { return feed_.get_parameters().delay; }
  bool needs_candidates() const override { return scheduler_.needs_candidates() && !keeps_source_; }

  void report_verdict(Instant now, const Verdict& verdict) override {
    // The selector then disconnects the edges.
    if (has_window_ended_ || final_report_) return;
    has_window_ended_ = acceptance_time_ && verdict.decision == Decision::kRefused && !verdict.is_final_refusal();
    if (verdict.is_final_refusal() || has_window_ended_) {
      listener_.write_released_packets(now);
      if (!std::exchange(is_refused_, true)) report_last_gap(now);
      reporter_.discard_spans_after_rejection();
      send_final_report();
    }
    // The successor reports the same refusal.
    if (!has_window_ended_) listener_.on_verdict(now, verdict);
  }

  // The wall clock may be stepped, and the expiry amended, at any time.
  bool is_grant_expiring(Instant now) {
    if (now >= std::min(expiry_check_time_, stop_time_)) {
      const WallTime expiry = identity_.get().expiry;
      const WallTime time = environment_.get_wall_time(now);
      first_check_time_ = std::min(first_check_time_, time);
      // An edge that has accepted a later subscription has an amendment, which is on its way.
      const Duration remaining = expiry > first_check_time_ ? expiry - time : 1h;
      stop_time_ = now + std::min<Duration>(remaining, 1h) - kExpiryLead;
      expiry_check_time_ = now + 1s;
    }
    return now >= stop_time_;
  }

  // This process may have missed an amendment, so the successor asks the gateways, and only their refusal is final. A
  // subscriber inside an edge has the entries of that node.
  void end_at_expiry(Instant now) {
    if (options_.pinned_edge || is_refused_) {
      close();
      return listener_.on_verdict(now, {Decision::kRefused, "certificate_expired"});
    }
    end_window();
  }

  // An edge ends a window by its own clock and copy of the rights. Without one, this process does so once it has
  // released what it holds.
  bool is_window_over(Instant now) const {
    if (is_refused_ || options_.pinned_edge || get_margin(now) > 0s) return false;
    const std::optional<Period> period =
        find_period(identity_.get(), options_.feed, FeedUse::kLive, environment_.get_wall_time(*acceptance_time_));
    return period && environment_.get_wall_time(now) >= period->end;
  }

  // After a day of silence the totals are final. The successor has no records until a gateway accepts it.
  bool is_account_expiring(Instant now) const {
    return !is_refused_ && !options_.pinned_edge && reporter_.is_account_expiring(now) && get_margin(now) <= 0s;
  }

  // No packet is released after this call.
  void report_last_gap(Instant now) {
    const std::optional<StreamPosition> position = release_buffer_->finish(now);
    suspension_.report_gap(now);
    if (position && suspension_.has_started()) listener_.on_unknown_tail(now, *position);
  }

  Instant repeat_final_report(Instant now) {
    FinalReport& report = *final_report_;
    if (reporter_.is_final_report_acknowledged() || now >= report.end_time) report.repetition_time = kNever;
    if (now >= report.repetition_time) {
      report.repetition_time = now + kFinalReportInterval;
      for (const auto& peer : peers_) {
        if (peer->link) send_message(peer->id, report.message);
      }
    }
    return std::min(report.repetition_time, endpoint_->poll(now));
  }

  void end_window() {
    report_last_gap(poll_time_);
    if (std::optional<UnsentReport> unsent = create_interim_report()) resender_.add_report(std::move(*unsent));
    is_refused_ = has_window_ended_ = true;
    send_final_report();
  }

  // Only stop repeats it, so every edge gets copies. Without a working edge, the gateways get them too.
  std::optional<Buffer> send_final_report() {
    const auto is_recipient = [this](const Peer& peer) { return peer.link || !has_reachable_edge_; };
    for (const Buffer& message : reporter_.take_backlog()) {
      for (const auto& peer : peers_) {
        if (is_recipient(*peer)) send_message(peer->id, message);
      }
    }
    std::optional<Buffer> report = reporter_.finish();
    if (!report) return std::nullopt;
    for (const auto& peer : peers_) {
      for (int copy = 0; copy < kFinalReportCount && is_recipient(*peer); ++copy) send_message(peer->id, *report);
    }
    for (int copy = 0; copy < kFinalReportCount; ++copy) endpoint_->send_last_message(*report);
    return report;
  }

  void review(Instant now) {
    for (const auto& peer : peers_) prefetch_object(*peer);
    // A host that is short of CPU must not add a failover to its load.
    const Duration lateness = now - planned_review_time_;
    if (lateness > kMaxReviewLateness) {
      for (const auto& peer : peers_) {
        if (peer->link) peer->link->excuse_silence(now, lateness);
      }
    }
    feed_.expire(now - kLateRepairTimeout);
    const bool is_paused = selector_->is_paused();
    const SiteBudget::Decision site = update_site(now);
    if (site.is_host_short) reporter_.note_host_shortage(now);
    scheduler_.set_share({.has_room = !site.is_site_narrow,
                          .may_search = !is_paused,
                          .is_on_shared_host = selector_->is_on_shared_host()});
    // A rarely probed standby fails from one burst of loss, and may be the only edge that can still meet the slot.
    const auto is_up = [&](const auto& peer) { return peer->link && peer->link->is_healthy(now); };
    const bool needs_standby = needs_candidates() && get_margin(now) > 0s && std::ranges::none_of(peers_, is_up);
    bool has_health_changed = false;
    bool has_overload_changed = false;
    for (const auto& peer : peers_) {
      if (!peer->link || peer->connection == nullptr) continue;
      peer->link->set_throttled(is_paused);
      peer->link->set_on_shared_host(selector_->is_on_shared_host());
      peer->link->set_receiver_limited(now, site.keeps_source);
      peer->link->set_site_rate(site.rate);
      if (needs_standby) peer->restart_count = std::max(peer->restart_count, 1);
      if (!is_paused) peer->restart_link(now);
      const bool is_peer_healthy = is_healthy(now, peer->id);
      const bool is_peer_overloaded = is_overloaded(now, peer->id) || reports_gateway_shortage(peer->id);
      has_overload_changed |= std::exchange(peer->was_overloaded, is_peer_overloaded) != is_peer_overloaded;
      has_health_changed |= std::exchange(peer->was_healthy, is_peer_healthy) != is_peer_healthy;
    }
    if (has_health_changed) review_edges(now);
    if (has_overload_changed) selector_->review_edges(now);
    selector_->poll(now);
    const Instant suspension_deadline = update_suspension(now);
    const bool needed_candidates = needs_candidates();
    update_pulls(now, lateness > get_failure_timeout(get_delay()));
    if (needs_candidates() != needed_candidates) review_edges(now);

    if (acceptance_time_) report_delivery(now);
    const Instant selector_deadline = selector_->poll(now);
    std::erase_if(peers_, [](const auto& peer) { return peer->connection == nullptr; });
    Duration interval = is_paused ? get_failure_timeout(get_delay()) : scheduler_.get_update_interval();
    if (site.is_site_short) interval = std::min(interval, SiteBudget::Member::kUpdateInterval);
    review_time_ = std::min(selector_deadline, acceptance_time_ ? align_deadline(now + interval, interval) : kNever);
    review_time_ = std::min({review_time_, suspension_deadline, stop_time_});
    for (const auto& peer : peers_) {
      if (!peer->link) continue;
      review_time_ = std::min(review_time_, peer->link->poll(now));
      if (peer->link->is_healthy(now)) review_time_ = std::min(review_time_, peer->link->get_failure_time());
    }
    planned_review_time_ = review_time_;
  }

  void report_delivery(Instant now) {
    LinkReceiver* target = nullptr;
    for (const auto& peer : peers_) {
      if (!peer->link || peer->connection == nullptr || !peer->connection->is_established()) continue;
      const bool is_current = scheduler_.get_current_source() == &*peer->link;
      reporter_.note_link(now, *peer->link, is_current);
      if (peer->link->is_healthy(now) && (target == nullptr || is_current)) target = &*peer->link;
    }
    const std::optional<Buffer> report = reporter_.poll(now);
    delivery_time_ = now;
    has_reachable_edge_ = target != nullptr;
    if (target == nullptr) return;
    if (report) {
      target->send_message(*report);
      // An edge refuses a certificate only after the dial has completed, and reads no report before that.
      if (target->is_confirmed()) reporter_.note_report_sent(now);
    }
    if (resender_.get_reports().empty()) return;
    for (const Buffer& message : resender_.poll(now, environment_.get_wall_time(now))) target->send_message(message);
  }

  // Standbys are probed rarely. One that has failed may be back together with another edge, or be needed now.
  void review_edges(Instant now) {
    for (const auto& peer : peers_) {
      if (peer->link && !peer->link->is_healthy(now) && !selector_->is_paused()) peer->link->renew_pulls();
    }
    selector_->review_edges(now);
  }

  SiteBudget::Decision update_site(Instant now) {
    if (!site_) return {};
    demand_meter_.update(feed_);
    SiteBudget::Usage usage{.is_stopped = suspension_.is_stopped()};
    if (acceptance_time_ && !is_refused_ && selector_->get_suspension_reason().empty() && shortage_ == Shortage::kNone)
      usage.demand = demand_meter_.get_rate(feed_);
    std::optional<Duration> spare_queue_delay;
    for (const auto& peer : peers_) {
      if (!peer->link || !peer->link->is_confirmed()) continue;
      // The count falls when reordered packets arrive.
      const uint64_t lost_bytes = std::max(peer->link->get_lost_bytes(), peer->lost_bytes);
      site_->add_lost_bytes(lost_bytes - std::exchange(peer->lost_bytes, lost_bytes));
      if (scheduler_.get_current_source() != &*peer->link) {
        spare_queue_delay = std::min(spare_queue_delay.value_or(1h), peer->link->get_inbound_queue_delay());
        continue;
      }
      usage.source = hash_text(peer->link->get_peer_name());
      usage.queue_delay = peer->link->get_inbound_queue_delay();
      usage.round_trip = peer->link->get_round_trip() - usage.queue_delay;
      // The backlog of an edge that is overloaded or cut off is not the site's.
      if (peer->link->get_condition() != LinkCondition::kOverloaded &&
          peer->link->get_input_time(now) - peer->link->get_last_heard_time() < get_delay() / 2)
        usage.lag = std::max(peer->link->get_lag(), usage.queue_delay);
    }
    usage.common_queue_delay = std::min(usage.queue_delay, spare_queue_delay.value_or(0s));
    usage.slack = get_margin(now) + get_delay() / 8;
    if (site_->get_decision().is_site_short) usage.slack = std::min(usage.slack, measure_held_time(now, feed_));
    site_->update(now, usage, get_delay());
    return site_->get_decision();
  }

  SiteBudget::Service get_site_service() const {
    return site_ ? site_->get_decision().service : SiteBudget::Service::kFull;
  }

  Duration get_join_margin() const { return std::min(kJoinMargin, get_delay() + kRouteSetupTime); }

  // Why a gateway or an ingest sheds the feed. An edge that has yet to answer does not contradict the previous one.
  Shortage get_upstream_shortage(Instant now) {
    const FeedSource* source = scheduler_.get_current_source();
    const SourceState state = source != nullptr ? source->get_state(now, feed_) : SourceState{.is_down = true};
    if (state.is_down || state.offer != nullptr) shortage_ = state.is_down ? Shortage::kNone : state.offer->shortage;
    return shortage_;
  }

  // Returns the next deadline.
  Instant update_suspension(Instant now) {
    const Shortage shortage = get_upstream_shortage(now);
    const bool is_shed_by_site = get_site_service() != SiteBudget::Service::kFull;
    std::string_view reason = is_shed_by_site ? kReceiverSaturated : selector_->get_suspension_reason();
    if (!reason.empty() || shortage != Shortage::kNone) {
      is_feed_shed_ = reason.empty();
      was_shed_by_site_ = is_shed_by_site;
    }
    if (reason.empty()) reason = get_reason_name(to_denial(shortage));
    reason_start_ = reason.empty() ? kNever : std::min(reason_start_, now);
    // Without a signal, no held packets cover a move to another edge. But such a move costs no packet.
    const bool is_moving = !is_shed_by_site && !is_feed_shed_ && !reason.empty() && now < reason_start_ + kMoveTimeout;
    if (is_moving && suspension_.awaits_signal()) return reason_start_ + kMoveTimeout;
    if (reason.empty()) {
      // A feed that was shed is pulled throughout, and its packets have arrived when its reason ends.
      const Duration margin = was_shed_by_site_ ? site_->get_decision().resume_slack : get_join_margin();
      suspension_.end(is_feed_shed_ ? now : now + margin,
                      feed_.get_first_missing_slot(now) - now > feed_.get_arrival_margin() * 2 / 3);
      return suspension_.poll(now, kNever);
    }
    suspension_.begin(reason);
    return suspension_.poll(now,
                            get_site_service() == SiteBudget::Service::kNone ? now : feed_.get_first_missing_slot(now));
  }

  // An overloaded edge asks as many subscribers to move as it must, and their next edge accepts only those that fit. A
  // failover would bypass both decisions and spread the overload, so it is the last resort. Without a sibling that has
  // room, the edge may spend the margin down to its floor.
  bool awaits_load_shedding(Instant now) const {
    const auto has_condition = [&](const RangeScheduler::Candidate& candidate, LinkCondition condition) {
      const SourceState state = candidate.source->get_state(now, feed_);
      return !state.is_down && state.condition == condition;
    };
    if (candidates_.empty() || candidates_.front().source != scheduler_.get_current_source() ||
        !has_condition(candidates_.front(), LinkCondition::kOverloaded))
      return false;
    const bool has_alternative =
        std::ranges::any_of(candidates_, [&](const auto& other) { return has_condition(other, LinkCondition::kGood); });
    return get_margin(now) > get_delay() / (has_alternative ? 2 : 10);
  }

  // Once another edge has accepted the subscription, an overloaded one owes it nothing, however the two links compare.
  void remove_left_edge(Instant now) {
    const FeedSource* source = scheduler_.get_current_source();
    if (source == nullptr || candidates_.empty() || candidates_.front().source == source ||
        source->get_state(now, feed_).condition != LinkCondition::kOverloaded ||
        candidates_.front().source->get_state(now, feed_).is_down)
      return;
    std::erase_if(candidates_, [source](const auto& candidate) { return candidate.source == source; });
  }

  // An edge that is down, draining or overloaded is left all the same.
  void keep_source_in_shortage(Instant now) {
    const auto current = std::ranges::find(candidates_, scheduler_.get_current_source(), &SourceCandidate::source);
    keeps_source_ = site_ && site_->get_decision().keeps_source && current != candidates_.end();
    if (!keeps_source_) return;
    const SourceState state = current->source->get_state(now, feed_);
    keeps_source_ = !state.is_down && state.condition <= LinkCondition::kDegraded &&
                    (state.offer == nullptr || state.offer->get_chain_penalty() < kFailedPenalty ||
                     state.offer->get_chain_penalty() == Offer::kUntested);
    if (keeps_source_) candidates_ = {*current};
  }

  void update_pulls(Instant now, bool is_late) {
    candidates_.clear();
    for (const PeerId id : selector_->get_edges()) {
      if (Peer* peer = find_peer(id))
        candidates_.push_back({.source = &*peer->link, .group = static_cast<uint64_t>(id)});
    }
    if (!acceptance_time_ && (candidates_.empty() || options_.defers_delivery)) return;
    remove_left_edge(now);
    keep_source_in_shortage(now);

    if (!acceptance_time_) acceptance_time_ = now;
    feed_.demand.first_slot = std::max(*acceptance_time_ + get_join_margin(), suspension_.get_first_slot());
    if (suspension_.is_active() && !is_feed_shed_) {
      scheduler_.stop(now);
    } else {
      scheduler_.update(now, candidates_, is_late || awaits_load_shedding(now));
    }
    std::optional<PeerId> current;
    absl::InlinedVector<PeerId, 2> pulled_edges;
    for (const auto& peer : peers_) {
      if (!peer->link || peer->connection == nullptr) continue;
      peer->link->set_timing(get_delay(), kStandbyProbeInterval);
      peer->is_pulling = scheduler_.is_assigned(&*peer->link);
      if (peer->is_pulling) pulled_edges.push_back(peer->id);
      if (scheduler_.get_current_source() == &*peer->link) current = peer->id;
    }
    if (sources_ == std::pair(current, pulled_edges)) return;
    sources_ = {current, pulled_edges};
    selector_->set_sources(now, current, pulled_edges);
  }

  SubscriberListener& listener_;
  Environment environment_;
  Random random_;
  Feed feed_;
  DeliveryReporter reporter_;
  ReportResender resender_;
  Suspension suspension_;
  std::optional<ReleaseBuffer> release_buffer_;  // Never empty.
  RangeScheduler scheduler_;
  DemandMeter demand_meter_;
  std::optional<SiteBudget::Member> site_;
  std::optional<Endpoint> endpoint_;  // Never empty.
  std::vector<std::unique_ptr<Peer>> peers_;
  uint64_t last_peer_id_ = 0;
  std::vector<RangeScheduler::Candidate> candidates_;
  std::pair<std::optional<PeerId>, absl::InlinedVector<PeerId, 2>> sources_;  // As the selector was last told.
  std::optional<Instant> acceptance_time_;
  // Both are set by stop.
  std::optional<FinalReport> final_report_;
  std::optional<UnsentReport> unacknowledged_report_;
  Instant start_time_ = kLongAgo;  // Of the first request.
  Instant endpoint_deadline_ = kLongAgo;
  Instant review_time_ = kLongAgo;
  Instant poll_time_ = kLongAgo;
  Instant deadline_ = kNever;  // As the last poll has returned it.
  Instant expiry_check_time_ = kLongAgo;
  Instant stop_time_ = kNever;
  Instant delivery_time_;  // Of the last call of report_delivery.
  Instant planned_review_time_ = kNever;
  Instant reason_start_ = kNever;  // Since when there has been a reason for a suspension.
  uint64_t invalid_message_count_ = 0;
  bool has_reachable_edge_ = true;  // At delivery_time_.
  Shortage shortage_ = Shortage::kNone;
  bool is_feed_shed_ = false;      // The last reason for a suspension was shortage_, and not the edge's own.
  bool was_shed_by_site_ = false;  // It was kReceiverSaturated.
  bool keeps_source_ = false;
  bool is_closed_ = false;
  bool is_refused_ = false;  // The final report is sent, so nothing more may be released.
  bool has_window_ended_ = false;
  WallTime first_check_time_ = WallTime::max();  // Of the expiry.
  SubscriberOptions options_;
  AmendedIdentity identity_;
  std::unique_ptr<EdgeSelector> selector_;
};

Subscriber::Subscriber(const Environment& environment, SubscriberOptions options, SubscriberListener& listener)
    : state_(std::make_unique<State>(environment, std::move(options), listener)) {}
Subscriber::~Subscriber() = default;

std::optional<UnsentReport> Subscriber::create_interim_report() const { return state_->create_interim_report(); }
void Subscriber::start_delivery(Instant now, Duration release_granularity, EarlyRelease early_release) {
  state_->start_delivery(now, release_granularity, early_release);
}
void Subscriber::set_rank(size_t rank) { state_->set_rank(rank); }
const Feed& Subscriber::get_feed() const { return state_->get_feed(); }
void Subscriber::stop(Instant now) { state_->stop(now); }
bool Subscriber::is_stopping() const { return state_->is_stopping(); }
void Subscriber::close() { state_->close(); }
void Subscriber::replace_gateways(Instant now, std::vector<NodeContact> gateways) {
  replace_ended_state(now);
  state_->replace_gateways(now, std::move(gateways));
}
void Subscriber::replace_credentials(Instant now, Credentials credentials) {
  replace_ended_state(now);
  state_->replace_credentials(now, std::move(credentials));
}
const std::vector<UnsentReport>& Subscriber::get_unsent_reports() const { return state_->get_resender().get_reports(); }
void Subscriber::add_unsent_report(UnsentReport report) { state_->get_resender().add_report(std::move(report)); }
void Subscriber::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->receive(now, route, datagrams);
}
void Subscriber::replace_ended_state(Instant now) {
  if (state_->has_window_ended()) state_ = state_->create_successor(now);
}
Instant Subscriber::poll(Instant now) {
  replace_ended_state(now);
  const Instant deadline = state_->poll(now);
  return state_->has_window_ended() ? now : deadline;
}
void Subscriber::prefetch_state() const { prefetch_object(*state_); }
void Subscriber::prefetch_epochs() const {
  for (const auto& epoch : state_->get_feed().get_epochs()) prefetch_object(*epoch);
}
void Subscriber::prefetch_packets() const { state_->prefetch_packets(); }
Instant Subscriber::get_review_time() const { return state_->get_review_time(); }
NodeStatus Subscriber::get_status(Instant now) const { return state_->get_status(now); }

}  // namespace feedrelay
