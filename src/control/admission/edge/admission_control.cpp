// The admission control of an edge: grants subscribers' claims within its uplink, its CPU and the region's budget.
#include <algorithm>
#include <map>

#include "control/admission/edge/claim_fences.h"
#include "control/admission/edge/client_tickets.h"
#include "control/admission/edge/displacement_order.h"
#include "control/admission/edge/edge_reporter.h"
#include "control/admission/edge/load_shedder.h"
#include "control/admission/protocol/admission_service.h"
#include "control/admission/protocol/region_clock.h"
#include "control/admission/protocol/upstream_limits.h"
#include "core/config/edge_activation.h"
#include "core/security/revocation_list.h"

namespace feedrelay {
namespace {

// A subscriber renews its claim every two seconds.
constexpr Duration kClaimLease = 8s;
constexpr Duration kLeaseScanInterval = 1s;
// A request that no gateway decides within this time is denied.
constexpr Duration kBudgetRequestTimeout = 1s;
constexpr Duration kRequestBatchTime = 5ms;
constexpr Duration kLoadChangeReportDelay = 50ms;
constexpr Duration kRenewalTimeout = 2500ms;
constexpr Duration kLoadSampleInterval = 100ms;
// An unasked reply is not acknowledged. Its copies are a sample apart, which is longer than a burst of loss.
constexpr int kNoticeCount = 3;
// For this long after a denied move, a standby claim is told whether a move would succeed.
constexpr Duration kMoveDenialMemory = 2s;

template <class Key>
void add_to_count(std::map<Key, uint32_t>& counts, const Key& key, int change) {
  if ((counts[key] += static_cast<uint32_t>(change)) == 0) counts.erase(key);
}

class AdmissionControl final : public RelayAdmissionService {
 public:
  AdmissionControl(const Environment& environment, std::shared_ptr<const NetworkConfig> config,
                   RelayAdmissionHost& host)
      : environment_(environment),
        host_(host),
        random_(environment.seed ^ hash_text("admission control")),
        clock_(environment),
        tickets_(environment.credentials, clock_),
        reporter_(host, environment.seed ^ hash_text("edge reporter")) {
    node_.name = environment.credentials.get_identity().name;
    AdmissionControl::set_config(environment.start_time, std::move(config));
    if (get_first_dial_delay(*config_, node_) > 0s)
      reporter_.start_dormant(feedrelay::get_dormant_interval(count_edges(*config_, node_.region)));
  }

  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config) override {
    const bool was_draining = node_.is_draining;
    config_ = std::move(config);
    const NodeConfig* own = config_->find_node(node_.name);
    if (own != nullptr) node_ = *own;
    node_.is_draining |= own == nullptr;
    max_bitrate_ = DataRate{1};
    for (const FeedConfig& feed : config_->feeds) max_bitrate_ = std::max(max_bitrate_, feed.bitrate);
    shedder_.set_typical_bitrate(max_bitrate_);
    reports_request_feeds_ = !compute_upstream_limits(*config_, node_.region).is_unlimited();
    for (const auto& [peer, identity] : nodes_) update_gateway(peer, identity);
    for (auto& [peer, client] : clients_) {
      if (!client.claim.feed.empty() && config_->find_feed(client.claim.feed) == nullptr) release_claim(client);
      if (client.service_key) set_silent(client, client.is_silent);  // Its bitrate may have changed.
    }
    update_load();
    if (!node_.is_draining || was_draining) return;
    for (auto& [peer, client] : clients_) {
      if (client.held_kind == ClaimKind::kPrimary) send_reply(now, client, Denial::kNone);
    }
  }

  void add_peer(Instant /*now*/, PeerId peer, const Identity& identity) override {
    if (identity.is_node) {
      update_gateway(peer, nodes_[peer] = identity);
    } else {
      if (get_dormant_interval() > 0s) reporter_.schedule_report(0s);
      clients_[peer] = {peer, identity};
    }
  }

  void remove_peer(Instant now, PeerId peer, CloseReason reason) override {
    nodes_.erase(peer);
    reporter_.remove_gateway(peer);
    const auto entry = clients_.find(peer);
    if (entry == clients_.end()) return;
    Client& client = entry->second;
    if (reason == CloseReason::kIssuerRevoked && is_subscribed(client)) {
      // The subscriber has not left, and is connecting again. Its share must not go to the queue.
      hold_claim(client, ClaimKind::kWaiting);
      client.is_connected = false;
      client.claim_time = now;
    } else {
      release_claim(client);
      clients_.erase(entry);
    }
  }

  void receive_message(Instant now, PeerId peer, Bytes message) override {
    if (const auto client = clients_.find(peer); client != clients_.end()) {
      std::optional<Claim> claim = decode_message<Claim>(message);
      if (claim && is_valid_claim(client->second, *claim)) return handle_claim(now, client->second, std::move(*claim));
    } else if (std::optional<EdgeReportReply> reply = decode_message<EdgeReportReply>(message);
               reply && reporter_.is_gateway(peer)) {
      const auto decisions = reply->is_from_coordinator ? reply->decisions : std::vector<BudgetDecision>{};
      clock_.merge_time(now, reply->region_time);
      reporter_.receive_reply(now, peer, std::move(*reply));
      for (const BudgetDecision& decision : decisions) receive_decision(now, decision);
      return resolve_granted_requests(now);
    } else if (const std::optional<ReportRequest> request = decode_message<ReportRequest>(message);
               request && reporter_.is_gateway(peer)) {
      return reporter_.receive_request(now, *request);
    } else if (std::optional<VacancyReport> vacancies = decode_message<VacancyReport>(message);
               vacancies && reporter_.is_gateway(peer)) {
      if (reporter_.is_coordinator(now, peer)) reporter_.receive_vacancies(now, std::move(*vacancies));
      return;
    } else if (const std::optional<ClaimReportReply> audit = decode_message<ClaimReportReply>(message);
               audit && reporter_.is_gateway(peer)) {
      reporter_.remove_notices(peer, audit->acknowledged_sequences);
      for (const SubscriptionKey& key : audit->excess_subscriptions) revoke_ticket(now, key);
      if (!reporter_.is_coordinator(now, peer)) return;
      for (const SubscriptionKey& key : audit->revoked_tickets) revoke_ticket(now, key);
      for (const ReplacedClaim& claim : audit->replaced_claims) limit_replaced_claim(now, claim);
      for (const VoidTicket& ticket : audit->void_tickets) reporter_.add_void_ticket(now, ticket);
      return;
    }
    ++status_.invalid_messages;
  }

  void review_gateways() override { reporter_.schedule_report(kEdgeReportInterval); }

  Duration get_dormant_interval() const override { return clients_.empty() ? reporter_.get_dormant_interval() : 0s; }

  Instant poll(Instant now) override {
    review_rights(now);
    if (now >= get_deadline() || (now - sample_time_ >= kLoadSampleInterval && !clients_.empty())) {
      sample_load(now);
      expire_claims(now);
    }
    reporter_.expire_void_tickets(now);
    if (now >= reporter_.get_report_time()) reporter_.send_report(now, build_report(now));
    return get_deadline();
  }

  AdmissionStatus get_status(Instant now) const override {
    AdmissionStatus status = status_;
    status.edges.push_back({node_.name, reporter_.has_gateway(now), node_.is_draining, shedder_.is_saturated(),
                            node_.uplink_rate, load_, subscription_count_, feed_counts_.size()});
    status.queue_length = requests_.size();
    if (reporter_.has_gateway(now)) status.dormant_interval = get_dormant_interval();
    if (shedder_.is_saturated()) status.shortage_time = now;
    for (const auto& [key, client] : subscriptions_) {
      if (is_shed(*client)) ++status.suspensions[std::string(get_reason_name(shedder_.get_bottleneck()))];
    }
    return status;
  }

 private:
  using Client = EdgeClient;

  struct OpenRequest {
    Client* client = nullptr;
    BudgetRequest request;
    Instant deadline;
    std::optional<BudgetDecision> grant;  // The coordinator's, while other gateways may still overrule it.
    Instant grant_time = kNever;
  };

  // True if it has the subscription's primary claim, whether or not that fits in the uplink.
  static bool is_subscribed(const Client& client) {
    return client.held_kind == ClaimKind::kPrimary || client.held_kind == ClaimKind::kWaiting;
  }

  // A connection serves one subscription.
  static bool is_valid_claim(const Client& client, const Claim& claim) {
    const bool is_same = claim.feed == client.claim.feed && claim.subscription_id == client.claim.subscription_id;
    return claim.kind <= ClaimKind::kPrimary && !claim.feed.empty() && (is_same || client.claim.feed.empty());
  }

  void update_gateway(PeerId peer, const Identity& identity) {
    if (find_regional_node(*config_, node_.name, identity, Role::kGateway) == nullptr) {
      // An edge that has been removed from the configuration keeps its gateways until its subscribers have moved.
      if (config_->find_node(node_.name) != nullptr) reporter_.remove_gateway(peer);
    } else if (!reporter_.is_gateway(peer)) {
      reporter_.add_gateway(peer, identity.name);
    }
  }

  // An idle edge wakes up only for its reports. One that sends media is polled often enough for its samples.
  Instant get_deadline() const {
    const bool is_active = was_saturated_ || !notice_counts_.empty();
    const Instant next_sample_time = sample_time_ + (is_active ? kLoadSampleInterval : kEdgeReportInterval);
    return std::min(reporter_.get_report_time(), clients_.empty() && !is_active ? kNever : next_sample_time);
  }

  size_t get_max_request_count() const {
    return reports_request_feeds_ ? EdgeReport::kMaxRequestsWithFeeds : EdgeReport::kMaxRequests;
  }

  DataRate get_bitrate(const Client& client) const { return config_->find_feed(client.claim.feed)->bitrate; }
  bool has_room(DataRate added_load, double fill) const { return load_ + added_load <= node_.uplink_rate * fill; }
  // Saturation does not count: sending subscribers to look for other edges would add their handshakes to the load.
  bool is_attractive(DataRate added_load) const { return !node_.is_draining && has_room(added_load, kTargetFill); }

  // The claims that must yield before `client` fits in the uplink. nullopt if its rank is too low.
  std::optional<std::vector<PeerId>> select_displaced(const Client& client) const {
    const DataRate excess = get_excess_load(node_.uplink_rate, load_, get_bitrate(client));
    return displacement_order_.select_displaced(client.get_rank(), excess);
  }
  // A move leaves the reserve alone, unless the subscription is not being served.
  bool has_uplink_for_move(const Client& client) const {
    return is_attractive(get_bitrate(client)) ||
           (client.claim.is_suspended && !node_.is_draining && select_displaced(client));
  }

  bool is_shed(const Client& client) const { return client.service_key && !shedder_.is_served(*client.service_key); }
  DataRate get_cost(const Client& client) const {
    return shedder_.get_cost(get_feed_key(client.claim.feed), get_bitrate(client));
  }
  bool opens_feed(const Client& client) const { return get_cost(client) > get_bitrate(client); }
  // The region suspends its newest subscriptions, not those of one edge, so a suspended one may displace a newer one.
  // It does not open another feed for that, which would displace several.
  bool has_capacity_for_move(const Client& client) const {
    return (!shedder_.is_busy() && get_cost(client) <= shedder_.get_room_for_moves()) ||
           (!opens_feed(client) && client.claim.is_suspended && client.admission_time &&
            shedder_.can_displace(client.get_rank()));
  }

  // Applies an amendment to what `client` holds. Returns false, after a denial, if its rights do not cover its claim.
  bool enforce_rights(Instant now, Client& client) {
    const WallTime time = environment_.get_wall_time(now);
    const bool is_amended = environment_.credentials.get_revocations().apply_amendment(client.identity);
    if (const Denial denial = check_grant(*config_, client.identity, client.claim.feed, node_.region, time);
        denial != Denial::kNone) {
      release_claim(client);
      if (client.is_connected) send_reply(now, client, denial);
      return false;
    }
    if (client.identity.amendment) {
      const std::optional<Period> period = find_period(client.identity, client.claim.feed, FeedUse::kLive, time);
      rights_end_ = std::min(rights_end_, period.value_or(Period{}).end);
    }
    if (is_amended && client.held_kind != ClaimKind::kStandby) {
      send_notice(client);
      update_rank(client);
    }
    return true;
  }

  void review_rights(Instant now) {
    const RevocationList& list = environment_.credentials.get_revocations();
    const bool has_window_ended = rights_end_ != WallTime::max() && environment_.get_wall_time(now) >= rights_end_;
    if (!has_window_ended && list.get_size() == list_size_) return;
    const RevocationList::Changes changes = list.get_changes(list_size_);
    list_size_ = changes.size;
    if (has_window_ended) rights_end_ = WallTime::max();
    for (auto& [peer, client] : clients_) {
      const bool is_affected =
          (has_window_ended && client.identity.amendment) || changes.amended_serials.contains(client.identity.serial);
      if (is_affected && (client.held_kind != ClaimKind::kStandby || client.request_id != 0))
        enforce_rights(now, client);
    }
  }

  void handle_claim(Instant now, Client& client, Claim claim) {
    if (claim.sequence < client.claim.sequence) return;
    const Buffer ticket = std::move(claim.ticket);
    client.claim = std::move(claim);
    client.claim_time = now;
    if (client.is_silent) set_silent(client, false);
    if (!enforce_rights(now, client)) return;
    if (!tickets_.verify_ticket(now, client, ticket, node_.region, *config_)) ++status_.invalid_tickets;
    if (is_subscribed(client) || tickets_.is_admitted(now, client)) {
      send_reply(now, client, apply_admitted_claim(now, client));
    } else if (client.claim.kind >= ClaimKind::kMove ||
               (client.claim.kind == ClaimKind::kRepair && was_admitted(client))) {
      request_budget(now, client);
    } else {
      release_claim(client);
      send_reply(now, client, client.claim.kind == ClaimKind::kStandby ? Denial::kNone : Denial::kCapacityUnconfirmed);
    }
  }

  // An admitted subscription is outside the region's budget and the queue: only higher ranks on this edge limit it.
  Denial apply_admitted_claim(Instant now, Client& client) {
    const ClaimKind max_kind = get_max_kind(now, client);
    if (client.held_kind == ClaimKind::kPrimary && client.claim.kind >= ClaimKind::kMove) {
      if (client.claim.generation > client.generation && max_kind == ClaimKind::kPrimary) raise_generation(now, client);
      return Denial::kNone;
    }
    const ClaimKind kind = std::min(client.claim.kind, max_kind);
    // A replaced claim still gets spare capacity, which is no reason to move here.
    if (kind != client.claim.kind && (kind == ClaimKind::kStandby || client.claim.kind == ClaimKind::kMove)) {
      release_claim(client);
      return Denial::kEdgeFull;
    }
    if (client.held_kind == ClaimKind::kWaiting && kind != ClaimKind::kPrimary) release_claim(client);
    // Sending has the lowest priority under a repair claim, but receiving the feed would have the highest. A
    // subscriber that is leaving still needs the repairs of what it was sent.
    const bool is_postponed = kind == ClaimKind::kRepair && client.held_kind == ClaimKind::kStandby &&
                              opens_feed(client) && shedder_.get_own_room() == DataRate{};
    if (kind == ClaimKind::kStandby || is_postponed) {
      release_claim(client);
      // A suspended subscriber would otherwise alternate between edges that cannot serve it.
      return client.claim.is_suspended && !select_displaced(client) ? Denial::kEdgeFull : Denial::kNone;
    }
    // The subscriber may have reconnected, or copied its ticket.
    const auto previous = subscriptions_.find(client.get_subscription_key());
    if (previous != subscriptions_.end() && previous->second != &client) release_claim(*previous->second);
    if (client.held_kind == ClaimKind::kStandby) client.start_time = clock_.get_time(now);
    const ClaimOrigin origin =
        client.held_kind == ClaimKind::kStandby ? ClaimOrigin::kTicket : ClaimOrigin::kEarlierNotice;
    if (kind == ClaimKind::kRepair) {
      if (client.held_kind == ClaimKind::kStandby && !select_displaced(client)) return Denial::kEdgeFull;
      hold_claim(client, kind, origin);
      return Denial::kNone;
    }
    if (kind == ClaimKind::kMove && !has_uplink_for_move(client))
      return node_.is_draining ? Denial::kEdgeDraining : Denial::kEdgeFull;
    if (kind == ClaimKind::kMove && !has_capacity_for_move(client)) {
      client.move_denial_time = now;
      return shedder_.get_bottleneck();
    }
    return allocate_uplink(now, client, origin);
  }

  // Gives `client` a primary claim, at the expense of lower ranks if necessary, or lets it wait.
  Denial allocate_uplink(Instant now, Client& client, ClaimOrigin origin) {
    const std::optional<std::vector<PeerId>> displaced_peers = select_displaced(client);
    if (!displaced_peers) {
      hold_claim(client, ClaimKind::kWaiting, origin);
      return Denial::kEdgeFull;
    }
    for (const PeerId peer : *displaced_peers) {
      hold_claim(clients_.at(peer), ClaimKind::kWaiting);
      send_reply(now, clients_.at(peer), Denial::kEdgeFull);
      notice_counts_[peer] = kNoticeCount - 1;
    }
    client.is_overflow = !is_attractive(get_bitrate(client));
    ++status_.failover_requests;
    fences_.record_promotion(now, client.get_subscription_key());
    hold_claim(client, ClaimKind::kPrimary, origin);
    return Denial::kNone;
  }

  Denial get_local_denial(DataRate bitrate) const {
    if (node_.is_draining) return Denial::kEdgeDraining;
    if (!has_room(bitrate, kMaxFill)) return Denial::kEdgeFull;
    return bitrate <= shedder_.get_room() ? Denial::kNone : shedder_.get_bottleneck();
  }

  // Its ticket may be invalid, have expired or be revoked.
  static bool was_admitted(const Client& client) { return client.claim.ticket_expiry != WallTime{}; }

  bool has_unmeasured_subscriptions(const std::string& feed) const {
    const auto has_feed = [&](const auto& entry) { return entry.second.client->claim.feed == feed; };
    return !payload_sizes_.contains(feed) && (feed_counts_.contains(feed) || std::ranges::any_of(requests_, has_feed));
  }

  void request_budget(Instant now, Client& client) {
    if (client.held_kind != ClaimKind::kStandby) release_claim(client);
    if (client.request_id != 0) return;
    const DataRate bitrate = get_bitrate(client);
    const Denial denial = get_local_denial(bitrate);
    // A subscription that was admitted before gets the region's answer, which holds at every edge.
    if (!reporter_.has_gateway(now) || (denial != Denial::kNone && !was_admitted(client)))
      return send_reply(now, client, denial != Denial::kNone ? denial : Denial::kEdgeIsolated);
    client.request_id = ++last_request_id_;
    const Grant& grant = client.identity.grant;
    BudgetRequest request{client.request_id, bitrate, get_holder_key(client.identity), grant.max_subscriptions,
                          grant.priority};
    // A ticket also fails if its issuer is revoked, or if the region's clock has jumped.
    if (was_admitted(client) && !tickets_.is_revoked(client)) request.subscription = client.get_subscription_key();
    request.is_lookup_only = denial != Denial::kNone || client.claim.kind == ClaimKind::kRepair;
    request.has_unmeasured_feed = has_unmeasured_subscriptions(client.claim.feed);
    requests_[client.request_id] = {&client, request, now + kBudgetRequestTimeout};
    reporter_.schedule_report(kRequestBatchTime);
  }

  // True if the coordinator has decided about an earlier subscription as about a new one, without evidence of its end.
  static bool may_be_forgotten(const BudgetRequest& request, const BudgetDecision& decision) {
    return request.subscription && !decision.is_ticket_void && decision.denial != Denial::kSubscriptionLimit;
  }

  void receive_decision(Instant now, const BudgetDecision& decision) {
    const auto entry = requests_.find(decision.id);
    if (entry == requests_.end()) return;
    // Another gateway may know that the limit is reached.
    const bool is_limit_unconfirmed =
        decision.denial == Denial::kCapacityUnconfirmed && entry->second.request.max_subscriptions > 0;
    const bool needs_votes =
        decision.denial == Denial::kNone || is_limit_unconfirmed || may_be_forgotten(entry->second.request, decision);
    if (!needs_votes || decision.admission_time) return resolve_request(now, decision);
    entry->second.grant = decision;
    entry->second.grant_time = std::min(entry->second.grant_time, now);
  }

  void resolve_granted_requests(Instant now) {
    std::vector<BudgetDecision> decisions;
    for (const auto& [id, entry] : requests_) {
      if (!entry.grant) continue;
      const std::optional<WallTime> admission_time =
          may_be_forgotten(entry.request, *entry.grant) ? reporter_.find_admission_time(now, id) : std::nullopt;
      if (admission_time) {
        decisions.push_back({id, Denial::kNone, admission_time});
      } else if (const std::optional<Denial> objection = reporter_.count_votes(now, id, entry.grant_time)) {
        Denial& denial = decisions.emplace_back(*entry.grant).denial;
        const bool is_definite = denial != Denial::kNone && denial != Denial::kCapacityUnconfirmed;
        if (!is_definite && *objection != Denial::kNone) denial = *objection;
      }
    }
    for (const BudgetDecision& decision : decisions) resolve_request(now, decision);
  }

  void resolve_request(Instant now, BudgetDecision decision) {
    const auto entry = requests_.find(decision.id);
    if (entry == requests_.end()) return;
    Client& client = *entry->second.client;
    const Denial local_denial =
        entry->second.request.is_lookup_only ? get_local_denial(get_bitrate(client)) : Denial::kNone;
    release_claim(client);
    if (decision.admission_time) {
      tickets_.confirm_admission(now, client, *decision.admission_time);
      decision.denial = apply_admitted_claim(now, client);
    } else if (decision.denial != Denial::kNone) {
      if (local_denial != Denial::kNone && decision.denial == Denial::kCapacityUnconfirmed)
        decision.denial = local_denial;
    } else if (!has_room(get_bitrate(client), kMaxFill)) {
      decision.denial = Denial::kEdgeFull;  // Failovers that arrived in the meantime go first.
    } else {
      client.is_overflow = false;
      client.start_time = clock_.get_time(now);
      if (decision.is_ticket_void) client.admission_time.reset();
      tickets_.admit_client(now, client);
      hold_claim(client, ClaimKind::kPrimary, ClaimOrigin::kBudget, decision.id);
      ++status_.accepted_requests;
    }
    if (requests_.size() >= get_max_request_count() / (decision.admission_time ? 2 : 1)) reporter_.schedule_report(0s);
    send_reply(now, client, decision.denial);
  }

  // The subscription is then admitted like a new one, which gives it the true reason of a refusal.
  void revoke_ticket(Instant now, const SubscriptionKey& key) {
    tickets_.revoke_ticket(now, key);
    const auto entry = subscriptions_.find(key);
    if (entry == subscriptions_.end()) return;
    Client& client = *entry->second;
    const bool awaits_reply = client.claim.kind >= ClaimKind::kMove && client.is_connected && !client.is_silent;
    release_claim(client);
    ++status_.invalid_tickets;
    if (awaits_reply) request_budget(now, client);
  }

  ClaimKind get_max_kind(Instant now, const Client& client) const {
    return fences_.get_max_kind(now, client.get_subscription_key(), client.claim.generation);
  }

  void raise_generation(Instant now, Client& client) {
    fences_.record_promotion(now, client.get_subscription_key());
    client.generation = client.claim.generation;
    send_notice(client);
    reporter_.schedule_report(kLoadChangeReportDelay);
  }

  void limit_replaced_claim(Instant now, const ReplacedClaim& claim) {
    const auto entry = subscriptions_.find(claim.subscription);
    if (entry == subscriptions_.end() || claim.max_kind > ClaimKind::kRepair) return;
    Client& client = *entry->second;
    const bool is_primary = client.held_kind == ClaimKind::kPrimary;
    // The subscriber may have returned, or have told this edge itself.
    if (is_primary ? client.generation > claim.generation : claim.max_kind == ClaimKind::kRepair) return;
    fences_.add_fence(now, claim);
    hold_claim(client, claim.max_kind);
    if (is_primary && !client.is_silent && client.claim.kind == ClaimKind::kPrimary)
      send_reply(now, client, claim.max_kind == ClaimKind::kRepair ? Denial::kNone : Denial::kEdgeFull);
  }

  void send_notice(const Client& client, ClaimOrigin origin = ClaimOrigin::kEarlierNotice, uint64_t request_id = 0) {
    const uint32_t limit = client.identity.grant.max_subscriptions;
    reporter_.add_notice({.subscription = client.get_subscription_key(),
                          .kind = client.held_kind,
                          .origin = origin,
                          .max_subscriptions = limit,
                          .request_id = request_id,
                          .admission_time = client.get_rank().admission_time,
                          .start_time = client.start_time,
                          .is_silent = client.is_silent,
                          .generation = client.generation,
                          .is_moving = client.claim.kind < ClaimKind::kMove});
    if (origin == ClaimOrigin::kTicket || limit > 0) reporter_.schedule_report(kLoadChangeReportDelay);
  }

  // `client` holds a claim.
  void set_silent(Client& client, bool is_silent) {
    if (std::exchange(client.is_silent, is_silent) != is_silent) {
      send_notice(client);
      reporter_.schedule_report(kEdgeReportInterval);
    }
    if (!client.service_key) return;
    displacement_order_.remove_claim(*client.service_key);
    displacement_order_.add_claim(*client.service_key, is_silent, get_bitrate(client));
  }

  void release_claim(Client& client) { hold_claim(client, ClaimKind::kStandby); }

  // The only function that changes what a client holds.
  void hold_claim(Client& client, ClaimKind kind, ClaimOrigin origin = ClaimOrigin::kEarlierNotice,
                  uint64_t request_id = 0) {
    requests_.erase(std::exchange(client.request_id, 0));
    const ClaimKind previous_kind = std::exchange(client.held_kind, kind);
    if (kind == previous_kind) return;
    client.generation = client.claim.generation;
    send_notice(client, origin, request_id);
    if (kind == ClaimKind::kStandby) {
      client.is_silent = false;
      const auto entry = subscriptions_.find(client.get_subscription_key());
      if (entry != subscriptions_.end() && entry->second == &client) subscriptions_.erase(entry);
    } else if (previous_kind == ClaimKind::kStandby) {
      subscriptions_[client.get_subscription_key()] = &client;
    }
    update_rank(client);
    for (const auto& [counted_kind, counts] :
         {std::pair(ClaimKind::kPrimary, &feed_counts_), std::pair(ClaimKind::kWaiting, &waiting_counts_)}) {
      if (kind != counted_kind && previous_kind != counted_kind) continue;
      add_to_count(*counts, client.claim.feed, kind == counted_kind ? 1 : -1);
      update_load();
    }
  }

  void update_rank(Client& client) {
    if (const std::optional<LoadShedder::Key> key = std::exchange(client.service_key, std::nullopt)) {
      shedder_.remove_subscription(*key);
      displacement_order_.remove_claim(*key);
    }
    if (client.held_kind == ClaimKind::kPrimary) {
      client.service_key = {client.get_rank(), client.peer};
      shedder_.add_subscription(*client.service_key, get_feed_key(client.claim.feed), get_bitrate(client));
      displacement_order_.add_claim(*client.service_key, client.is_silent, get_bitrate(client));
    }
    update_service_terms(client);
  }

  // A repair claim is outside every budget, so it gets only spare capacity.
  void update_service_terms(const Client& client) {
    if (!client.is_connected) return;
    if (client.held_kind == ClaimKind::kStandby || client.held_kind == ClaimKind::kWaiting)
      return host_.set_service_terms(client.peer, {});
    host_.set_service_terms(client.peer, {.feed = client.claim.feed,
                                          .rank = client.get_rank(),
                                          .is_guaranteed = client.service_key && !is_shed(client),
                                          .is_suspended = is_shed(client)});
  }

  void update_load() {
    load_ = feed_load_ = {};
    subscription_count_ = 0;
    for (const FeedConfig& feed : config_->feeds) {
      const auto count = feed_counts_.find(feed.name);
      if (count == feed_counts_.end()) continue;
      load_ += feed.bitrate * count->second;
      feed_load_ += feed.bitrate;
      subscription_count_ += count->second;
    }
    reporter_.schedule_report(kLoadChangeReportDelay);
  }

  void send_reply(Instant now, Client& client, Denial denial) {
    ClaimReply reply{client.claim.sequence, denial, true, reporter_.has_gateway(now), node_.is_draining};
    const FeedConfig* feed = config_->find_feed(client.claim.feed);
    const DataRate room = shedder_.get_own_room();
    reply.is_saturated = room == DataRate{} || (feed != nullptr && room < feed->bitrate &&
                                                shedder_.get_bottleneck() == Denial::kCpuSaturated);
    reply.is_replaced = client.claim.kind == ClaimKind::kPrimary && !is_subscribed(client) &&
                        get_max_kind(now, client) != ClaimKind::kPrimary;
    const bool seeks_capacity =
        is_shed(client) || client.claim.is_suspended || now - client.move_denial_time < kMoveDenialMemory;
    if (client.held_kind == ClaimKind::kPrimary) {
      client.is_overflow &= !is_attractive({});
      reply.prefers_move = node_.is_draining || client.is_overflow || is_shed(client);
      if (is_shed(client)) reply.suspension = shedder_.get_bottleneck();
    } else if (client.held_kind == ClaimKind::kWaiting) {
      reply.suspension = Denial::kEdgeFull;
    } else if (denial == Denial::kNone) {
      reply.prefers_move = !has_uplink_for_move(client) || (seeks_capacity && !has_capacity_for_move(client));
    } else if (client.claim.kind != ClaimKind::kStandby) {
      ++status_.refusals[std::string(get_reason_name(denial))];
    }
    // The delivery records confirm a suspension by this.
    const bool is_denied = client.claim.is_suspended && denial != Denial::kNone && denial != Denial::kSubscriptionLimit;
    if (reply.suspension != Denial::kNone || is_denied) status_.shortage_time = now;
    if (is_subscribed(client) && tickets_.attach_ticket(now, client, node_.region, *config_, reply))
      send_notice(client);
    // Handshakes with other saturated or full edges would only add to their load.
    const bool has_alternatives = client.held_kind == ClaimKind::kWaiting || !seeks_capacity ||
                                  (denial != Denial::kEdgeFull && reporter_.has_region_room(now));
    std::optional<std::vector<NodeContact>> vacancies;
    if (client.held_kind == ClaimKind::kWaiting)
      vacancies = reporter_.find_vacancies(now, client.get_rank(), get_bitrate(client));
    if (vacancies) {
      if (vacancies->empty()) reply.suspension = Denial::kRegionFull;
      reply.edges = std::move(*vacancies);
    } else if (!is_final(denial) && has_alternatives && (reply.prefers_move || client.claim.needs_alternatives)) {
      reply.edges = reporter_.draw_alternatives(now, random_);
    }
    host_.send_message(client.peer, encode_reply(std::move(reply)));
  }

  void sample_load(Instant now) {
    if (now - sample_time_ < kLoadSampleInterval) return;
    sample_time_ = now;
    for (const auto& [feed, count] : feed_counts_) {
      const std::optional<double> payload_bytes = host_.find_payload_bytes(feed);
      if (payload_bytes && payload_sizes_.insert_or_assign(feed, *payload_bytes).second)
        reporter_.schedule_report(kEdgeReportInterval);
    }
    for (const PeerId peer : shedder_.update(now, host_.get_load())) {
      update_service_terms(clients_.at(peer));
      notice_counts_[peer] = kNoticeCount;
    }
    for (auto notice = notice_counts_.begin(); notice != notice_counts_.end();) {
      const auto client = clients_.find(notice->first);
      const bool is_held = client != clients_.end() && is_subscribed(client->second);
      if (is_held) send_reply(now, client->second, client->second.service_key ? Denial::kNone : Denial::kEdgeFull);
      notice = is_held && --notice->second > 0 ? std::next(notice) : notice_counts_.erase(notice);
    }
    if (std::exchange(was_saturated_, shedder_.is_saturated()) != shedder_.is_saturated())
      reporter_.schedule_report(0s);
  }

  void expire_claims(Instant now) {
    while (!requests_.empty() && requests_.begin()->second.deadline <= now) {
      resolve_request(now, {requests_.begin()->first, Denial::kEdgeIsolated});
    }
    if (now < lease_scan_time_) return;
    lease_scan_time_ = now + kLeaseScanInterval;
    fences_.expire_fences(now);
    tickets_.expire_revocations(now);
    for (auto& [peer, client] : clients_) {
      if (client.held_kind != ClaimKind::kStandby && now - client.claim_time >= kRenewalTimeout)
        set_silent(client, true);
      if (now - client.claim_time >= kClaimLease) release_claim(client);
    }
    std::erase_if(clients_,
                  [](const auto& entry) { return !entry.second.is_connected && !is_subscribed(entry.second); });
  }

  // Of the primary claims that a gateway has found replaced, and that their subscribers have not given up.
  DataRate sum_replaced_load() const {
    DataRate load;
    if (fences_.is_empty()) return load;
    for (const auto& [key, client] : subscriptions_) {
      if (client->held_kind == ClaimKind::kRepair && client->claim.kind == ClaimKind::kPrimary && !client->is_silent)
        load += get_bitrate(*client);
    }
    return load;
  }

  EdgeReport build_report(Instant now) const {
    EdgeReport report{
        0, node_.uplink_rate, load_, feed_load_, subscription_count_, node_.is_draining, shedder_.is_saturated()};
    report.room = shedder_.get_room();
    report.bottleneck = shedder_.get_bottleneck();
    report.silent_load = displacement_order_.get_silent_load();
    // The claim that has replaced one may itself be stale, as at an edge that resumes. Like a silent subscriber's load,
    // this one then admits no newcomer and refuses none.
    const DataRate replaced_load = sum_replaced_load();
    report.load += replaced_load;
    report.silent_load += replaced_load;
    report.displacement_steps = displacement_order_.list_steps(max_bitrate_);
    for (const FeedConfig& feed : config_->feeds) {
      if (const auto count = feed_counts_.find(feed.name); count != feed_counts_.end()) {
        report.bitrates.add_bitrate(feed.bitrate);
        if (const auto size = payload_sizes_.find(feed.name); size != payload_sizes_.end()) {
          report.header_load += get_header_load(feed.bitrate * count->second, size->second);
        } else {
          report.unmeasured_load += feed.bitrate * count->second;
        }
      }
      if (const auto count = waiting_counts_.find(feed.name); count != waiting_counts_.end())
        report.waiting_load += feed.bitrate * count->second;
    }
    report.region_time = clock_.get_time(now);
    for (const auto& [feed, count] : feed_counts_) {
      if (report.feeds.size() < EdgeReport::kMaxFeeds) report.feeds.push_back(get_feed_key(feed));
    }
    std::ranges::sort(report.feeds);
    for (const auto& [feed, count] : feed_counts_) {
      if (payload_sizes_.contains(feed)) continue;
      const auto index =
          static_cast<size_t>(std::ranges::find(report.feeds, get_feed_key(feed)) - report.feeds.begin());
      if (index < report.feeds.size()) report.unmeasured_feed_bits[index / 8] |= static_cast<uint8_t>(1 << index % 8);
    }
    size_t request_count = 0;
    for (const auto& [id, entry] : requests_) {
      request_count += entry.request.subscription ? 2 : 1;
      if (request_count > get_max_request_count()) break;
      report.requests.push_back(entry.request);
      if (reports_request_feeds_) report.request_feeds.push_back(get_feed_key(entry.client->claim.feed));
    }
    report.has_clients = !clients_.empty();
    return report;
  }

  const Environment environment_;
  RelayAdmissionHost& host_;
  Random random_;
  RegionClock clock_;
  ClientTickets tickets_;
  LoadShedder shedder_;
  DisplacementOrder displacement_order_;
  EdgeReporter reporter_;
  std::shared_ptr<const NetworkConfig> config_;
  NodeConfig node_;
  DataRate max_bitrate_;  // Of all feeds.
  bool reports_request_feeds_ = false;
  std::map<PeerId, Identity> nodes_;
  std::map<PeerId, Client> clients_;
  std::map<SubscriptionKey, Client*> subscriptions_;  // The clients that hold a claim.
  std::map<uint64_t, OpenRequest> requests_;
  uint64_t last_request_id_ = 0;
  ClaimFences fences_;
  std::map<std::string, uint32_t> waiting_counts_;  // By feed.
  std::map<std::string, double> payload_sizes_;     // By feed: the last mean, in bytes.
  // These count primary claims.
  std::map<std::string, uint32_t> feed_counts_;
  uint32_t subscription_count_ = 0;
  DataRate load_;
  DataRate feed_load_;
  size_t list_size_ = 0;                   // Of the revocation list, at the last review of rights.
  WallTime rights_end_ = WallTime::max();  // No window of a client that holds a claim ends earlier.
  Instant lease_scan_time_ = kLongAgo;
  Instant sample_time_ = kLongAgo;
  bool was_saturated_ = false;           // At sample_time_.
  std::map<PeerId, int> notice_counts_;  // The unasked replies that are still to be sent.
  AdmissionStatus status_;
};

}  // namespace

std::unique_ptr<RelayAdmissionService> create_admission_control(const Environment& environment,
                                                                std::shared_ptr<const NetworkConfig> config,
                                                                RelayAdmissionHost& host) {
  return std::make_unique<AdmissionControl>(environment, std::move(config), host);
}

}  // namespace feedrelay
