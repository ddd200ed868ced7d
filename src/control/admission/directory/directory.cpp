// The directory of a gateway: directs subscribers to edges, queues those that do not fit, and answers the edges'
// requests for a share of the region's budget.
#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <tuple>

#include "control/admission/directory/active_edges.h"
#include "control/admission/directory/admission_pacer.h"
#include "control/admission/directory/claim_ledger.h"
#include "control/admission/directory/feed_budget.h"
#include "control/admission/directory/feed_popularity.h"
#include "control/admission/directory/placement.h"
#include "control/admission/directory/report_schedule.h"
#include "control/admission/directory/void_ticket_replicas.h"
#include "control/admission/protocol/admission_service.h"
#include "control/admission/protocol/region_clock.h"
#include "control/admission/protocol/waiting_list.h"
#include "core/security/revocation_list.h"

namespace feedrelay {
namespace {

// A request arrives once on each path, and the reply leaves on all of them. A retransmission comes later than this.
constexpr Duration kCopyWindow = 10ms;
constexpr size_t kPlacedEdgeCount = 5;
constexpr size_t kAlternativeEdgeCount = 4;
// A placed subscriber appears in its edge's report within this time: a handshake, a claim and the report.
constexpr Duration kPlacementLifetime = 400ms;
constexpr size_t kMaxQueueLength = 4096;
constexpr Duration kQueueTimeout = 20s;
constexpr Duration kQueueScanInterval = 100ms;
// About 50 times what the check of one request against one edge takes.
constexpr Duration kScanPausePerCheck = 2us;
constexpr Duration kMaxScanPause = 500ms;
// A queued subscriber repeats its request every second.
constexpr Duration kQueuedSilenceTimeout = 3500ms;
// After leaving the queue, a request keeps lower priorities waiting until it has reached its edge.
constexpr Duration kPriorityHoldTime = 1s;
// The gateways of a region notice the same failure or start of an edge within this time of each other.
constexpr Duration kMaxViewSkew = 2s;

class Directory final : public RelayAdmissionService {
 public:
  Directory(const Environment& environment, std::shared_ptr<const NetworkConfig> config, RelayAdmissionHost& host)
      : environment_(environment),
        name_(environment.credentials.get_identity().name),
        host_(host),
        clock_(environment),
        random_(environment.seed ^ hash_text("directory")) {
    Directory::set_config(environment.start_time, std::move(config));
  }

  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config) override {
    config_ = std::move(config);
    bitrates_.clear();
    for (const FeedConfig& feed : config_->feeds) bitrates_[get_feed_key(feed.name)] = feed.bitrate;
    if (const NodeConfig* own = config_->find_node(name_)) {
      region_.set_config(now, *config_, own->region);
      feed_budget_.set_config(*config_, own->region);
    }
  }

  void add_peer(Instant now, PeerId peer, const Identity& identity) override {
    if (identity.is_node) {
      // If a sibling has restarted, its edges notice that from their unanswered reports.
      if (region_.find_edge(identity.name) == nullptr &&
          find_regional_node(*config_, name_, identity, Role::kGateway) != nullptr)
        schedule_.raise_alert(now);
      node_names_[peer] = identity.name;
    } else {
      clients_[peer] = {peer, identity};
    }
  }

  void remove_peer(Instant now, PeerId peer, CloseReason /*reason*/) override {
    if (EdgeView* edge = find_edge(peer); edge != nullptr && edge->peer == peer)
      RegionView::remove_connection(now, *edge);
    if (node_names_.erase(peer) > 0) ledger_.mark_edge_down(peer, now);
    if (const auto client = clients_.find(peer); client != clients_.end()) {
      leave_queue(client->second);
      waiting_list_.close_connection(now, peer);
      clients_.erase(client);
    }
  }

  void receive_message(Instant now, PeerId peer, Bytes message) override {
    if (!dispatch_message(now, peer, message)) ++status_.invalid_messages;
  }

  Instant poll(Instant now) override {
    if (!queue_.empty() && now >= scan_time_) {
      scan_queue(now);
      // A scan looks at every edge for every request.
      earliest_scan_time_ =
          now + std::min(kScanPausePerCheck * std::ssize(queue_) * std::ssize(region_.get_edges()), kMaxScanPause);
      scan_time_ = std::max(earliest_scan_time_, now + kQueueScanInterval);
    }
    return std::min(queue_.empty() ? kNever : scan_time_, schedule_.poll(now));
  }

  AdmissionStatus get_status(Instant now) const override {
    AdmissionStatus status = status_;
    const RegionTotals totals = region_.compute_totals(now);
    status.region_budget = region_.get_budget(now, totals, {});
    status.region_load = totals.load;
    status.region_headroom = measure_headroom(now, totals);
    status.queue_length = queue_.size();
    status.waiting_requests = waiting_list_.list_requests(now);
    for (const EdgeView& edge : region_.get_edges()) {
      const bool is_live = edge.is_live(now);
      const EdgeReport report = is_live ? edge.report : EdgeReport{};
      status.edges.push_back({edge.contact.name, is_live, edge.is_draining(), report.is_saturated,
                              edge.report.uplink_rate, report.load, report.subscription_count, report.feeds.size()});
    }
    return status;
  }

 private:
  // Negated priority, then arrival.
  using QueueKey = std::tuple<int64_t, Instant, PeerId>;

  struct Client {
    PeerId peer{};
    Identity identity;
    PlacementRequest request;
    Instant request_time;
    Instant placement_time = kLongAgo;
    DataRate bitrate;
    PlacementReply reply;  // The answer to `request`, for retransmissions.
    std::optional<QueueKey> queue_key;
    // Of a request that has left the queue for an edge. Another gateway's request may have taken the room there.
    std::optional<Instant> placed_arrival_time;
  };

  // The declared bitrate that the region would admit now, within its budget and its edges' measured capacity.
  DataRate measure_headroom(Instant now, const RegionTotals& totals) const {
    if (config_->feeds.empty() || pacer_.has_shortage()) return {};
    const DataRate bitrate = std::ranges::min(config_->feeds, {}, &FeedConfig::bitrate).bitrate;
    if (region_.check_budget(now, totals, {.bitrate = bitrate, .priority = totals.waiting_priority}, false) !=
        Denial::kNone)
      return {};
    const DataRate budget_room = region_.get_budget(now, totals, bitrate) - totals.load - totals.unaccounted_load;
    return std::min(budget_room, sum_edge_room(region_, {.now = now, .bitrate = bitrate}));
  }

  EdgeView* find_edge(PeerId peer) {
    const auto name = node_names_.find(peer);
    return name != node_names_.end() ? region_.find_edge(name->second) : nullptr;
  }

  bool dispatch_message(Instant now, PeerId peer, Bytes message) {
    if (const auto client = clients_.find(peer); client != clients_.end()) {
      std::optional<PlacementRequest> request = decode_message<PlacementRequest>(message);
      if (!request || request->sequence == 0) return false;
      handle_request(now, client->second, std::move(*request));
      return true;
    }
    EdgeView* edge = find_edge(peer);
    if (edge == nullptr) return false;
    if (const std::optional<EdgeReport> report = decode_message<EdgeReport>(message)) {
      handle_report(now, *edge, peer, *report);
      return true;
    }
    const std::optional<ClaimReport> report = decode_message<ClaimReport>(message);
    if (!report || report->notices.size() > ClaimReport::kMaxNotices) return false;
    // An older report could undo a newer one. Its notices are repeated.
    if (edge->peer == peer && report->sequence >= edge->report.sequence) audit_claims(now, *edge, peer, *report);
    return true;
  }

  void handle_report(Instant now, EdgeView& edge, PeerId peer, const EdgeReport& report) {
    const bool was_live = edge.is_live(now);
    const std::optional<PeerId> previous_peer = edge.peer;
    const Instant failure_time = std::min(now, edge.due_time);
    if (!region_.apply_report(now, edge, peer, report)) return;
    if (previous_peer && previous_peer != peer) ledger_.mark_edge_down(*previous_peer, failure_time);
    ledger_.mark_edge_up(peer);
    // A report without requests takes constant time, so that the gateway's work per edge does not grow with the region.
    if (!report.requests.empty() || !was_live || (report.has_clients && !edge.is_active(now)) ||
        now - totals_time_ >= kQueueScanInterval)
      update_totals(now);
    EdgeReportReply reply{report.sequence, totals_.live_edge_count, get_waiting_priority(now)};
    reply.report_interval = schedule_.get_report_interval(now, edge);
    reply.is_dormant = !edge.is_active(now);
    schedule_.expect_report(edge, now + reply.report_interval);
    reply.is_from_coordinator = report.is_for_coordinator;
    for (size_t index = 0; const BudgetRequest& request : report.requests) {
      const auto feed =
          index < report.request_feeds.size() ? std::optional(report.request_feeds[index++]) : std::nullopt;
      reply.decisions.push_back(report.is_for_coordinator ? decide_request(now, edge, request, feed)
                                                          : vote_on_request(now, edge, request, feed));
    }
    const PlacementQuery query{.now = now, .excluded_edges = {&edge.contact.name, 1}};
    // A dormant edge has nobody to pass them on to.
    if (!reply.is_dormant) reply.edges = sample_roomy_edges(region_, query, kAlternativeEdgeCount, random_);
    reply.has_room = std::ranges::any_of(reply.edges, [&](const NodeContact& contact) {
      const EdgeView& alternative = *region_.find_edge(contact.name);
      return !alternative.report.is_saturated && !alternative.is_draining();
    });
    clock_.merge_time(now, report.region_time);
    reply.region_time = clock_.get_time(now);
    host_.send_message(peer, encode_reply(std::move(reply)));
    if (report.waiting_load > DataRate{}) {
      schedule_.raise_alert(now);
      host_.send_message(peer, encode_reply(VacancyReport{report.sequence, list_vacancies(region_, query)}));
    }
    send_revocations(ledger_.audit_subscriptions(now), {});
    send_void_tickets(now, edge);
  }

  // Returns false if the tiers before `edge` cannot carry `feed`. The feeds of an edge of release 0.3.0 are checked
  // only at placement.
  bool reserve_feed(Instant now, const EdgeView& edge, std::optional<FeedKey> feed) {
    if (!feed || !edge.peer) return true;
    if (!feed_budget_.has_room(*feed, *edge.peer)) return false;
    feed_budget_.add_grant(now, *feed, *edge.peer);
    return true;
  }

  BudgetDecision decide_request(Instant now, EdgeView& edge, const BudgetRequest& request,
                                std::optional<FeedKey> feed) {
    if (request.subscription) ledger_.transfer_admission(now, *request.subscription);
    const bool is_ticket_void = request.subscription && ledger_.is_ticket_void(*request.subscription);
    if (std::ranges::count(edge.report.requests, request.id, &BudgetRequest::id) > 0)
      return {request.id, Denial::kNone, {}, is_ticket_void};
    if (request.subscription) {
      if (const auto admission_time =
              ledger_.find_admission_time(now, *request.subscription, request.max_subscriptions))
        return {request.id, Denial::kNone, admission_time};
    }
    Denial denial = check_budget(now, request, true);
    if (denial == Denial::kNone && request.is_lookup_only) denial = Denial::kCapacityUnconfirmed;
    if (denial == Denial::kNone && !reserve_feed(now, edge, feed)) denial = Denial::kUplinkSaturated;
    if (denial == Denial::kNone) {
      edge.report.requests.push_back(request);
      totals_.load += request.bitrate;
      totals_.bitrates.add_bitrate(request.bitrate);
      ledger_.add_grant(now, edge.peer.value_or(PeerId{}), request);
    } else {
      schedule_.raise_alert(now);
    }
    return {request.id, denial, {}, is_ticket_void};
  }

  // Two edges with different coordinators cannot both get the last capacity if one gateway hears both requests: it
  // counts the first, whoever decides it, and denies the second or objects to it.
  BudgetDecision vote_on_request(Instant now, EdgeView& edge, const BudgetRequest& request,
                                 std::optional<FeedKey> feed) {
    // The coordinator may have restarted since the subscription last had an edge.
    const std::optional<WallTime> admission_time =
        request.subscription ? ledger_.find_admission_time(now, *request.subscription, request.max_subscriptions)
                             : std::nullopt;
    if (request.is_lookup_only || std::ranges::count(edge.report.requests, request.id, &BudgetRequest::id) > 0)
      return {request.id, Denial::kNone, admission_time};
    if (totals_.is_coordinator) {
      // The coordinator may not hear the edges of the holder's other subscriptions.
      if (!admission_time &&
          ledger_.check_limit(now, request.holder, request.max_subscriptions) == Denial::kSubscriptionLimit)
        return {request.id, Denial::kSubscriptionLimit};
      const BudgetRequest share{.bitrate = request.bitrate,
                                .priority = totals_.waiting_priority,
                                .has_unmeasured_feed = request.has_unmeasured_feed};
      if (const Denial denial = region_.check_budget(now, totals_, share, true); denial != Denial::kNone)
        return {request.id, denial, admission_time};
      if (!reserve_feed(now, edge, feed)) return {request.id, Denial::kUplinkSaturated, admission_time};
      totals_.unaccounted_load += request.bitrate;
    }
    edge.endorsed_load += request.bitrate;
    return {request.id, Denial::kNone, admission_time};
  }

  void audit_claims(Instant now, const EdgeView& edge, PeerId peer, const ClaimReport& report) {
    std::vector<ClaimLedger::Revocation> revocations;
    ClaimReportReply reply;
    std::set<HolderKey> limited_holders;
    for (const ClaimNotice& notice : report.notices) {
      std::ranges::copy(ledger_.apply_notice(now, peer, notice), std::back_inserter(revocations));
      if (notice.max_subscriptions > 0) limited_holders.insert(notice.subscription.holder);
      if (notice.is_ticket_void)
        void_tickets_.add_ticket(now, edge.contact.name, {notice.subscription, notice.admission_time}, true);
      reply.acknowledged_sequences.push_back(notice.sequence);
    }
    for (const HolderKey holder : limited_holders)
      std::ranges::copy(ledger_.audit_limit(now, holder), std::back_inserter(revocations));
    send_revocations(revocations, {{peer, std::move(reply)}});
    replicate_void_tickets(now, edge, ledger_.take_void_tickets());
  }

  // To `first_edge` and the live ones that follow it.
  void replicate_void_tickets(Instant now, const EdgeView& first_edge, const std::vector<VoidTicket>& tickets) {
    const std::vector<EdgeView>& edges = region_.get_edges();
    size_t replica_count = 0;
    for (size_t step = 0; !tickets.empty() && step < edges.size(); ++step) {
      const EdgeView& edge = edges[(static_cast<size_t>(&first_edge - edges.data()) + step) % edges.size()];
      if (step > 0 && !edge.is_live(now)) continue;
      for (const VoidTicket& ticket : tickets) void_tickets_.add_ticket(now, edge.contact.name, ticket, false);
      send_void_tickets(now, edge);
      if (++replica_count == VoidTicketReplicas::kEdgeCount) return;
    }
  }

  // An edge obeys only its coordinator.
  void send_void_tickets(Instant now, const EdgeView& edge) {
    while (edge.peer && edge.report.is_for_coordinator) {
      const ClaimReportReply reply{.void_tickets =
                                       void_tickets_.take_unsent_tickets(now, edge.contact.name, *edge.peer)};
      if (reply.void_tickets.empty()) return;
      host_.send_message(*edge.peer, encode_message(reply));
    }
  }

  // Adds `revocations` to `replies`, and sends those. The revocations of a ClaimReport's own notices come first, so
  // they share a message with their acknowledgements.
  void send_revocations(const std::vector<ClaimLedger::Revocation>& revocations,
                        std::map<PeerId, ClaimReportReply> replies) {
    const auto send_audit = [this](PeerId edge, const ClaimReportReply& reply) {
      if (node_names_.contains(edge)) host_.send_message(edge, encode_message(reply));
    };
    for (const ClaimLedger::Revocation& revocation : revocations) {
      ClaimReportReply& reply = replies[revocation.edge];
      if (reply.revoked_tickets.size() + reply.replaced_claims.size() + reply.excess_subscriptions.size() ==
          ClaimReport::kMaxNotices)
        send_audit(revocation.edge, std::exchange(reply, {}));
      if (revocation.max_kind) {
        reply.replaced_claims.push_back({revocation.subscription, revocation.generation, *revocation.max_kind});
      } else if (revocation.exceeds_limit && totals_.is_coordinator) {
        reply.excess_subscriptions.push_back(revocation.subscription);
      } else {
        reply.revoked_tickets.push_back(revocation.subscription);
      }
    }
    for (const auto& [edge, reply] : replies) send_audit(edge, reply);
  }

  Denial check_budget(Instant now, const BudgetRequest& request, bool counts_departures) const {
    const Denial limit_denial = ledger_.check_limit(now, request.holder, request.max_subscriptions);
    if (limit_denial == Denial::kSubscriptionLimit) return limit_denial;
    const Denial denial = region_.check_budget(now, totals_, request, counts_departures);
    return denial != Denial::kNone ? denial : limit_denial;
  }

  void update_totals(Instant now) {
    totals_ = region_.compute_totals(now);
    totals_time_ = now;
    for (EdgeView* edge : activate_edges(now, region_, totals_.load + totals_.unaccounted_load + totals_.placed_load))
      schedule_.check_edge(now, *edge);
    pacer_.update(now, {!queue_.empty() && 2 * totals_.cpu_saturated_edge_count > totals_.live_edge_count,
                        totals_.subscription_count, region_.get_gateway_count()});
    for (const FeedKey feed : ledger_.list_moving_feeds(now)) {
      if (const auto bitrate = bitrates_.find(feed); bitrate != bitrates_.end())
        totals_.unaccounted_load += bitrate->second;
    }
    totals_.waiting_priority = std::max(totals_.waiting_priority, get_waiting_priority(now));
    partial_view_since_ =
        totals_.live_edge_count < totals_.known_edge_count ? std::min(partial_view_since_, now) : kNever;
    for (const EdgeView& edge : region_.get_edges()) {
      if (edge.peer && !edge.is_live(now)) ledger_.mark_edge_down(*edge.peer, edge.due_time);
    }
    feed_budget_.update_copies(now, region_, ledger_);
  }

  // A gateway that hears fewer edges than another cannot judge the region's capacity. kNoEdgeAvailable makes the
  // subscriber ask the other gateways.
  bool defers_to_other_gateways(Instant now, Denial denial) const {
    return now - partial_view_since_ >= kMaxViewSkew &&
           (denial == Denial::kRegionFull || denial == Denial::kEdgeFull || is_overload(denial));
  }

  uint32_t get_waiting_priority(Instant now) const {
    const uint32_t held = now < held_priority_expiry_ ? held_priority_ : 0;
    return queue_.empty() ? held : std::max(held, queue_.begin()->second->identity.grant.priority);
  }

  void handle_request(Instant now, Client& client, PlacementRequest request) {
    if (request.sequence < client.request.sequence) return;
    const bool is_repeated = request.sequence == client.request.sequence;
    if (is_repeated && now - client.request_time < kCopyWindow) return;
    client.request_time = now;
    // A queued request is repeated once a second, and an amendment makes it a new one.
    const bool is_amended = environment_.credentials.get_revocations().apply_amendment(client.identity);
    if (is_repeated && !is_amended) return send_reply(client);
    leave_queue(client);
    if (is_amended || request.feed != client.request.feed) client.placed_arrival_time.reset();
    client.request = std::move(request);
    if (client.request.is_failover) waiting_list_.remove_request(client.peer);
    if (const Denial denial = check_grant(*config_, client.identity, client.request.feed,
                                          config_->find_node(name_)->region, environment_.get_wall_time(now));
        denial != Denial::kNone) {
      return refuse_request(now, client, denial);
    }
    client.bitrate = config_->find_feed(client.request.feed)->bitrate;
    if (client.request.is_failover) return direct_failover(now, client);

    update_totals(now);
    // Room that has just become free goes to the queue first.
    const bool may_fit = totals_.load + client.bitrate <= totals_.budget;
    if (!queue_.empty() && may_fit) scan_time_ = std::max(now, earliest_scan_time_);
    const bool is_behind_queue = !queue_.empty() && (may_fit || scan_time_ <= now);
    const Denial denial = is_behind_queue ? check_request(now, client) : place_request(now, client);
    // The subscribers of an edge whose failure has gone unnoticed are counted twice.
    if (denial != Denial::kNone && !pacer_.has_shortage()) schedule_.raise_alert(now);
    if (defers_to_other_gateways(now, denial)) return refuse_request(now, client, Denial::kNoEdgeAvailable);
    if (!may_wait(client, denial)) return refuse_request(now, client, denial);
    if (is_behind_queue || denial != Denial::kNone) enqueue_request(now, client, denial);
  }

  void direct_failover(Instant now, Client& client) {
    schedule_.raise_alert(now);
    ++status_.failover_requests;
    client.reply = {};
    client.reply.edges = draw_failover_edges(region_, {now, 0, client.bitrate, client.request.excluded_edges},
                                             kPlacedEdgeCount, random_);
    if (client.reply.edges.empty())
      return refuse_request(now, client, explain_missing_edge(region_, {now, 0, client.bitrate}));
    send_reply(client);
  }

  bool has_upstream_room(const Client& client) const {
    return feed_budget_.has_room(get_feed_key(client.request.feed));
  }

  bool fits_empty_region(DataRate bitrate) const {
    const auto has_room = [bitrate](const EdgeView& edge) { return bitrate <= edge.report.uplink_rate * kMaxFill; };
    return bitrate <= totals_.budget + DataRate{1} && std::ranges::any_of(region_.get_edges(), has_room);
  }

  // A queued request keeps lower priorities waiting, which gains it nothing unless they would take the room it needs.
  bool may_wait(const Client& client, Denial denial) const {
    if (denial == Denial::kRegionFull || denial == Denial::kEdgeFull) return fits_empty_region(client.bitrate);
    if (denial != Denial::kUplinkSaturated) return denial != Denial::kSubscriptionLimit;
    return has_upstream_room(client) && feed_budget_.find_eligible_edges(get_feed_key(client.request.feed)) == nullptr;
  }

  Denial check_request(Instant now, const Client& client) const {
    const Grant& grant = client.identity.grant;
    BudgetRequest request{0, client.bitrate, get_holder_key(client.identity), grant.max_subscriptions, grant.priority};
    request.has_unmeasured_feed =
        totals_.unmeasured_load > DataRate{} && region_.is_feed_unmeasured(now, get_feed_key(client.request.feed));
    // A request waits for the departures to be reported, but is not refused because of them.
    const bool is_last_attempt = has_timed_out(now, client);
    const Denial denial = check_budget(now, request, is_last_attempt);
    if (denial != Denial::kSubscriptionLimit && !has_upstream_room(client)) return Denial::kUplinkSaturated;
    const DataRate possible_load = totals_.load + totals_.unaccounted_load + totals_.placed_load + client.bitrate;
    const DataRate budget =
        region_.get_budget(now, totals_, client.bitrate) + (is_last_attempt ? totals_.departing_load : DataRate{});
    const bool is_contested = totals_.placed_load > DataRate{} && possible_load > budget;
    return denial == Denial::kNone && is_contested ? Denial::kCapacityUnconfirmed : denial;
  }

  // Sends the client its edges, or returns why there are none.
  Denial place_request(Instant now, Client& client) {
    if (const Denial denial = check_request(now, client); denial != Denial::kNone) return denial;
    if (!pacer_.can_place()) return Denial::kCpuSaturated;
    PlacementQuery query{now, get_feed_key(client.request.feed), client.bitrate, client.request.excluded_edges};
    query.eligible_edges = feed_budget_.find_preferred_edges(query.feed);
    EdgeView* edge = query.eligible_edges != nullptr ? select_primary_edge(region_, query) : nullptr;
    query.eligible_edges = feed_budget_.find_eligible_edges(query.feed);
    if (edge == nullptr) edge = select_primary_edge(region_, query);
    if (edge == nullptr && !query.excluded_edges.empty()) {
      query.excluded_edges = {};
      edge = select_primary_edge(region_, query);
    }
    if (edge == nullptr) return explain_missing_edge(region_, query);
    // However often a connection asks, it counts once.
    if (now - client.placement_time >= kPlacementLifetime) {
      edge->placements.push_back({now + kPlacementLifetime, query.feed, client.bitrate});
      schedule_.expect_report(*edge, now + kPlacementLifetime);
      totals_.placed_load += client.bitrate;
      pacer_.record_placement();
      popularity_.record_placement(query.feed);
      client.placement_time = now;
    }
    query.excluded_edges = {};
    client.reply = {};
    client.reply.edges = draw_standby_edges(region_, *edge, popularity_.estimate_load(*edge, query.feed), query,
                                            kPlacedEdgeCount - 1, random_);
    client.reply.edges.insert(client.reply.edges.begin(), edge->contact);
    ++status_.accepted_requests;
    waiting_list_.remove_request(client.peer);
    send_reply(client);
    return Denial::kNone;
  }

  static bool has_timed_out(Instant now, const Client& client) {
    return client.queue_key && now - std::get<Instant>(*client.queue_key) >= kQueueTimeout;
  }

  // With kNone, the scan that is due answers the request.
  void enqueue_request(Instant now, Client& client, Denial denial) {
    client.queue_key = {-int64_t{client.identity.grant.priority}, client.placed_arrival_time.value_or(now),
                        client.peer};
    queue_[*client.queue_key] = &client;
    client.reply = {};
    if (queue_.size() > kMaxQueueLength) {
      Client& last = *queue_.rbegin()->second;
      const Denial last_denial = check_request(now, last);
      refuse_request(now, last, last_denial != Denial::kNone ? last_denial : Denial::kCapacityUnconfirmed);
    }
    if (client.queue_key && denial != Denial::kNone) report_queued(now, client, denial);
  }

  void report_queued(Instant now, Client& client, Denial denial) {
    const bool is_first_answer = client.reply.verdict.decision != Decision::kQueued;
    if (!is_first_answer && client.reply.verdict.reason == get_reason_name(denial)) return;
    client.reply = {.verdict = make_verdict(Decision::kQueued, denial)};
    record_waiting(now, client, denial, RequestOutcome::kQueued);
    if (!is_first_answer) return;  // The client's next repetition fetches the new reason.
    ++status_.queued_requests;
    send_reply(client);
  }

  void scan_queue(Instant now) {
    update_totals(now);
    // The reports carry the waiting priority to the other gateways, and the edges' room. A queue that waits for CPU
    // time must not take that time for them.
    const uint32_t priority = get_waiting_priority(now);
    if (std::exchange(scanned_priority_, priority) != priority || !pacer_.has_shortage()) schedule_.raise_alert(now);
    for (auto entry = queue_.begin(); entry != queue_.end();) {
      Client& client = *(entry++)->second;
      const Denial denial = place_request(now, client);
      if (denial == Denial::kNone) {
        hold_priority(now, client.identity.grant.priority);
        client.placed_arrival_time = std::get<Instant>(*client.queue_key);
        leave_queue(client);
      } else if (defers_to_other_gateways(now, denial)) {
        refuse_request(now, client, Denial::kNoEdgeAvailable);
      } else if (!may_wait(client, denial) || has_timed_out(now, client) ||
                 now - client.request_time >= kQueuedSilenceTimeout) {
        refuse_request(now, client, denial);
      } else {
        report_queued(now, client, denial);
      }
    }
  }

  void hold_priority(Instant now, uint32_t priority) {
    if (now < held_priority_expiry_ && priority < held_priority_) return;
    held_priority_ = priority;
    held_priority_expiry_ = now + kPriorityHoldTime;
  }

  void leave_queue(Client& client) {
    if (client.queue_key) queue_.erase(*client.queue_key);
    client.queue_key.reset();
  }

  void refuse_request(Instant now, Client& client, Denial denial) {
    leave_queue(client);
    client.placed_arrival_time.reset();
    client.reply = {.verdict = make_verdict(Decision::kRefused, denial)};
    // An amendment that this node has missed may cover the feed.
    ListConfirmation& confirmation = environment_.credentials.get_revocations().get_confirmation();
    if (denial == Denial::kForbidden &&
        !confirmation.decide_finality(now, environment_.get_wall_time(now), client.identity))
      client.reply.verdict.retry_after = 1s;
    ++status_.refusals[client.reply.verdict.reason];
    record_waiting(now, client, denial, is_final(denial) ? RequestOutcome::kRejected : RequestOutcome::kRefused);
    send_reply(client);
  }

  // The delivery records have the subscriptions that fail over.
  void record_waiting(Instant now, const Client& client, Denial denial, RequestOutcome state) {
    if (!client.request.is_failover)
      waiting_list_.set_request(now, client.peer, client.identity.name, client.request.requester_id, denial, state);
  }

  void send_reply(Client& client) {
    if (client.reply.verdict.decision == Decision::kAccepted && client.reply.edges.empty()) return;  // Undecided.
    client.reply.sequence = client.request.sequence;
    host_.send_message(client.peer, encode_reply(client.reply));
  }

  const Environment environment_;
  const std::string name_;
  RelayAdmissionHost& host_;
  RegionClock clock_;
  Random random_;
  FeedPopularity popularity_;
  std::shared_ptr<const NetworkConfig> config_;
  std::map<FeedKey, DataRate> bitrates_;
  RegionView region_;
  ClaimLedger ledger_;
  FeedBudget feed_budget_;
  ReportSchedule schedule_{region_, host_};
  AdmissionPacer pacer_;
  WaitingList waiting_list_;
  VoidTicketReplicas void_tickets_;
  RegionTotals totals_;
  Instant totals_time_ = kLongAgo;
  Instant partial_view_since_ = kNever;
  std::map<PeerId, std::string> node_names_;
  std::map<PeerId, Client> clients_;
  std::map<QueueKey, Client*> queue_;
  Instant scan_time_ = kLongAgo;
  Instant earliest_scan_time_ = kLongAgo;
  uint32_t scanned_priority_ = 0;  // The waiting priority at the last scan.
  uint32_t held_priority_ = 0;
  Instant held_priority_expiry_ = kLongAgo;
  AdmissionStatus status_;
};

}  // namespace

std::unique_ptr<RelayAdmissionService> create_directory(const Environment& environment,
                                                        std::shared_ptr<const NetworkConfig> config,
                                                        RelayAdmissionHost& host) {
  return std::make_unique<Directory>(environment, std::move(config), host);
}

}  // namespace feedrelay
