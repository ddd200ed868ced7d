// The admission control of an edge: grants subscribers' claims within its uplink, its CPU and the region's budget.
#include <algorithm>
#include <map>

#include "admission/admission_service.h"
#include "admission/admission_ticket.h"
#include "admission/edge_reporter.h"
#include "admission/load_shedder.h"
#include "admission/region_clock.h"

namespace feedrelay {
namespace {

// A subscriber renews its claim every two seconds.
constexpr Duration kClaimLease = 8s;
constexpr Duration kLeaseScanInterval = 1s;
// A request that no gateway decides within this time is denied.
constexpr Duration kBudgetRequestTimeout = 1s;
constexpr Duration kRequestBatchTime = 5ms;
constexpr Duration kLoadChangeReportDelay = 50ms;
constexpr Duration kInvalidTicketPause = 1s;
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
        tickets_(environment.credentials),
        reporter_(host, environment.seed ^ hash_text("edge reporter")) {
    node_.name = environment.credentials.get_identity().name;
    AdmissionControl::set_config(environment.start_time, std::move(config));
  }

  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config) override {
    const bool was_draining = node_.is_draining;
    config_ = std::move(config);
    const NodeConfig* own = config_->find_node(node_.name);
    if (own != nullptr) node_ = *own;
    node_.is_draining |= own == nullptr;
    DataRate max_bitrate{1};
    for (const FeedConfig& feed : config_->feeds) max_bitrate = std::max(max_bitrate, feed.bitrate);
    shedder_.set_typical_bitrate(max_bitrate);
    for (const auto& [peer, identity] : nodes_) update_gateway(peer, identity);
    for (auto& [peer, client] : clients_) {
      if (!client.claim.feed.empty() && config_->find_feed(client.claim.feed) == nullptr) release_claim(client);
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
      clients_[peer] = {peer, identity};
    }
  }

  void remove_peer(Instant /*now*/, PeerId peer, CloseReason /*reason*/) override {
    nodes_.erase(peer);
    reporter_.remove_gateway(peer);
    if (const auto client = clients_.find(peer); client != clients_.end()) {
      release_claim(client->second);
      clients_.erase(client);
    }
  }

  void receive_message(Instant now, PeerId peer, Bytes message) override {
    if (const auto client = clients_.find(peer); client != clients_.end()) {
      std::optional<Claim> claim = decode_message<Claim>(message);
      if (claim && is_valid_claim(client->second, *claim)) return handle_claim(now, client->second, std::move(*claim));
    } else if (std::optional<EdgeReportReply> reply = decode_message<EdgeReportReply>(message);
               reply && reporter_.is_gateway(peer)) {
      const std::vector<BudgetDecision> decisions = std::move(reply->decisions);
      clock_.merge_time(now, reply->region_time);
      reporter_.receive_reply(now, peer, std::move(*reply));
      for (const BudgetDecision& decision : decisions) resolve_request(now, decision);
      return;
    } else if (const std::optional<ReportRequest> request = decode_message<ReportRequest>(message);
               request && reporter_.is_gateway(peer)) {
      return reporter_.receive_request(now, *request);
    } else if (const std::optional<ClaimReportReply> audit = decode_message<ClaimReportReply>(message);
               audit && reporter_.is_gateway(peer)) {
      reporter_.remove_notices(audit->acknowledged_sequences);
      for (const SubscriptionKey& key : audit->revoked_tickets) {
        // An unasked reply only ends a claim that newer ones have replaced.
        audit->acknowledged_sequences.empty() ? end_excess_claim(now, key) : revoke_ticket(now, key);
      }
      return;
    }
    ++status_.invalid_messages;
  }

  void review_gateways() override { reporter_.schedule_report(kEdgeReportInterval); }

  Instant poll(Instant now) override {
    if (now >= get_deadline() || (now - sample_time_ >= kLoadSampleInterval && !clients_.empty())) {
      sample_load(now);
      expire_claims(now);
    }
    if (now >= reporter_.get_report_time()) reporter_.send_report(now, build_report(now), holder_counts_);
    return get_deadline();
  }

  AdmissionStatus get_status(Instant now) const override {
    AdmissionStatus status = status_;
    status.edges.push_back({node_.name, reporter_.has_gateway(now), node_.is_draining, shedder_.is_saturated(),
                            node_.uplink_rate, load_, subscription_count_, feed_counts_.size()});
    status.queue_length = requests_.size();
    return status;
  }

 private:
  struct Client {
    PeerId peer{};
    Identity identity;
    Claim claim;
    Instant claim_time;
    ClaimKind held_kind = ClaimKind::kStandby;    // Never kMove.
    bool is_overflow = false;                     // It took the edge above kTargetFill.
    uint64_t request_id = 0;                      // Nonzero while a gateway decides.
    WallTime admitted_until;                      // The expiry of the newest ticket that was verified or issued.
    std::optional<WallTime> admission_time;       // From its first ticket.
    std::optional<LoadShedder::Key> service_key;  // While it holds a primary claim.
    Instant move_denial_time = kLongAgo;
    Instant next_verification_time = kLongAgo;
    Buffer issued_ticket;  // Until the subscriber has it.
  };

  struct OpenRequest {
    Client* client = nullptr;
    DataRate bitrate;
    Instant deadline;
  };

  struct TicketRevocation {
    WallTime time;  // On the region's clock.
    Instant expiry;
  };

  static SubscriptionKey get_subscription_key(const Client& client) {
    return {get_holder_key(client.identity), get_feed_key(client.claim.feed), client.claim.subscription_id};
  }

  static HolderKey get_count_key(const Client& client, ClaimKind kind) {
    const HolderKey holder = get_holder_key(client.identity);
    return kind == ClaimKind::kRepair ? get_repair_key(holder) : holder;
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

  DataRate get_bitrate(const Client& client) const { return config_->find_feed(client.claim.feed)->bitrate; }
  bool is_admitted(Instant now, const Client& client) const {
    return client.admitted_until > clock_.get_time(now) && !is_revoked(client);
  }
  // A later admission, at any edge, supersedes the revocation.
  bool is_revoked(const Client& client) const {
    const auto revocation = revoked_tickets_.find(get_subscription_key(client));
    return revocation != revoked_tickets_.end() && client.admission_time <= revocation->second.time;
  }
  bool has_room(DataRate added_load, double fill) const { return load_ + added_load <= node_.uplink_rate * fill; }
  // Saturation does not count: sending subscribers to look for other edges would add their handshakes to the load.
  bool is_attractive(DataRate added_load) const { return !node_.is_draining && has_room(added_load, kTargetFill); }

  static ServiceRank get_rank(const Client& client) {
    return {-int64_t{client.identity.grant.priority}, *client.admission_time};
  }
  bool is_shed(const Client& client) const { return client.service_key && !shedder_.is_served(*client.service_key); }
  DataRate get_cost(const Client& client) const {
    return shedder_.get_cost(get_feed_key(client.claim.feed), get_bitrate(client));
  }
  bool opens_feed(const Client& client) const { return get_cost(client) > get_bitrate(client); }
  // The region suspends its newest subscriptions, not those of one edge, so a suspended one may displace a newer one.
  // It does not open another feed for that, which would displace several.
  bool has_capacity_for_move(const Client& client) const {
    return (!shedder_.is_busy() && get_cost(client) <= shedder_.get_room()) ||
           (!opens_feed(client) && client.claim.is_suspended && client.admission_time &&
            shedder_.can_displace(get_rank(client)));
  }

  void handle_claim(Instant now, Client& client, Claim claim) {
    if (claim.sequence < client.claim.sequence) return;
    const Buffer ticket = std::move(claim.ticket);
    client.claim = std::move(claim);
    client.claim_time = now;
    silent_bitrates_.erase(client.peer);
    if (const Denial denial =
            check_grant(*config_, client.identity, client.claim.feed, node_.region, environment_.get_wall_time(now));
        denial != Denial::kNone) {
      return send_reply(now, client, denial);
    }
    verify_ticket(now, client, ticket);
    if (client.held_kind == ClaimKind::kPrimary || is_admitted(now, client)) {
      send_reply(now, client, apply_admitted_claim(now, client));
    } else if (client.claim.kind >= ClaimKind::kMove) {
      request_budget(now, client);
    } else {
      release_claim(client);
      send_reply(now, client, client.claim.kind == ClaimKind::kStandby ? Denial::kNone : Denial::kCapacityUnconfirmed);
    }
  }

  TicketTerms get_ticket_terms(const Client& client, WallTime expiry) const {
    return {client.identity.serial, client.claim.feed, node_.region, client.claim.subscription_id, expiry};
  }

  void verify_ticket(Instant now, Client& client, const Buffer& ticket) {
    const WallTime expiry = client.claim.ticket_expiry;
    if (ticket.empty() || expiry <= client.admitted_until || now < client.next_verification_time) return;
    if (const auto admission_time = tickets_.verify_ticket(ticket, get_ticket_terms(client, expiry), *config_)) {
      client.admission_time = admission_time;
      client.admitted_until = expiry;
    } else {
      ++status_.invalid_tickets;
      client.next_verification_time = now + kInvalidTicketPause;
    }
  }

  // An admitted subscription is outside the region's budget and the queue: only this edge's uplink limits it.
  Denial apply_admitted_claim(Instant now, Client& client) {
    const ClaimKind kind = client.claim.kind;
    const bool was_primary = client.held_kind == ClaimKind::kPrimary;
    if (was_primary && kind >= ClaimKind::kMove) return Denial::kNone;
    // Sending has the lowest priority under a repair claim, but receiving the feed would have the highest. A
    // subscriber that is leaving still needs the repairs of what it was sent.
    const bool is_postponed = kind == ClaimKind::kRepair && client.held_kind == ClaimKind::kStandby &&
                              opens_feed(client) && shedder_.is_saturated();
    if (kind == ClaimKind::kStandby || is_postponed) release_claim(client);
    if (is_postponed) return Denial::kNone;
    if (kind != ClaimKind::kStandby && paused_subscriptions_.contains(get_subscription_key(client)))
      return Denial::kEdgeFull;
    // The subscriber may have reconnected, or copied its ticket.
    const auto previous = subscriptions_.find(get_subscription_key(client));
    if (kind != ClaimKind::kStandby && previous != subscriptions_.end() && previous->second != &client) {
      release_claim(*previous->second);
    }
    const DataRate bitrate = get_bitrate(client);
    if (client.held_kind != kind && !was_primary && !has_room(bitrate, kMaxFill)) return Denial::kEdgeFull;
    if (kind == ClaimKind::kMove && !is_attractive(bitrate))
      return node_.is_draining ? Denial::kEdgeDraining : Denial::kEdgeFull;
    if (kind == ClaimKind::kMove && !has_capacity_for_move(client)) {
      client.move_denial_time = now;
      return shedder_.get_bottleneck();
    }
    if (kind >= ClaimKind::kMove) {
      client.is_overflow = !is_attractive(bitrate);
      ++status_.failover_requests;
    }
    if (kind == client.held_kind) return Denial::kNone;
    const ClaimOrigin origin =
        client.held_kind == ClaimKind::kStandby ? ClaimOrigin::kTicket : ClaimOrigin::kEarlierNotice;
    hold_claim(client, kind >= ClaimKind::kMove ? ClaimKind::kPrimary : kind, origin);
    return Denial::kNone;
  }

  Denial get_local_denial(DataRate bitrate) const {
    if (node_.is_draining) return Denial::kEdgeDraining;
    if (!has_room(bitrate, kMaxFill)) return Denial::kEdgeFull;
    return bitrate <= shedder_.get_room() ? Denial::kNone : shedder_.get_bottleneck();
  }

  void request_budget(Instant now, Client& client) {
    if (client.held_kind != ClaimKind::kStandby) release_claim(client);
    if (client.request_id != 0) return;
    Denial denial = get_local_denial(get_bitrate(client));
    if (denial == Denial::kNone && !reporter_.has_gateway(now)) denial = Denial::kEdgeIsolated;
    if (denial != Denial::kNone) return send_reply(now, client, denial);
    client.request_id = ++last_request_id_;
    requests_[client.request_id] = {&client, get_bitrate(client), now + kBudgetRequestTimeout};
    reporter_.schedule_report(kRequestBatchTime);
  }

  void resolve_request(Instant now, BudgetDecision decision) {
    const auto request = requests_.find(decision.id);
    if (request == requests_.end()) return;
    Client& client = *request->second.client;
    release_claim(client);
    // Failovers that arrived in the meantime go first.
    if (decision.denial == Denial::kNone && !has_room(get_bitrate(client), kMaxFill)) {
      decision.denial = Denial::kEdgeFull;
    }
    if (decision.denial == Denial::kNone) {
      client.is_overflow = false;
      if (!client.admission_time || is_revoked(client)) {
        client.admission_time = clock_.get_time(now);
        client.admitted_until = {};  // It needs a ticket with that time.
      }
      revoked_tickets_.erase(get_subscription_key(client));
      hold_claim(client, ClaimKind::kPrimary, ClaimOrigin::kBudget);
      ++status_.accepted_requests;
    }
    if (requests_.size() >= EdgeReport::kMaxRequests) reporter_.schedule_report(0s);
    send_reply(now, client, decision.denial);
  }

  // The subscription is then admitted like a new one, which gives it the true reason of a refusal.
  void revoke_ticket(Instant now, const SubscriptionKey& key) {
    revoked_tickets_[key] = {clock_.get_time(now), now + kTicketLifetime};
    const auto entry = subscriptions_.find(key);
    if (entry == subscriptions_.end()) return;
    Client& client = *entry->second;
    release_claim(client);
    ++status_.invalid_tickets;
    if (client.claim.kind >= ClaimKind::kMove && now - client.claim_time < kBudgetRequestTimeout)
      request_budget(now, client);
  }

  // The pause keeps a copied ticket from taking turns at many edges.
  void end_excess_claim(Instant now, const SubscriptionKey& key) {
    paused_subscriptions_[key] = now + kClaimLease;
    if (const auto entry = subscriptions_.find(key); entry != subscriptions_.end()) release_claim(*entry->second);
  }

  void send_notice(const Client& client, ClaimOrigin origin = ClaimOrigin::kEarlierNotice) {
    reporter_.add_notice(
        {get_subscription_key(client), client.held_kind, origin, client.identity.grant.max_subscriptions});
    if (origin == ClaimOrigin::kTicket) reporter_.schedule_report(kLoadChangeReportDelay);
  }

  void release_claim(Client& client) { hold_claim(client, ClaimKind::kStandby); }

  // The only function that changes what a client holds.
  void hold_claim(Client& client, ClaimKind kind, ClaimOrigin origin = ClaimOrigin::kEarlierNotice) {
    requests_.erase(std::exchange(client.request_id, 0));
    const ClaimKind previous_kind = std::exchange(client.held_kind, kind);
    if (kind == previous_kind) return;
    send_notice(client, origin);
    if (kind == ClaimKind::kStandby) {
      const auto entry = subscriptions_.find(get_subscription_key(client));
      if (entry != subscriptions_.end() && entry->second == &client) subscriptions_.erase(entry);
    } else if (previous_kind == ClaimKind::kStandby) {
      subscriptions_[get_subscription_key(client)] = &client;
    }
    silent_bitrates_.erase(client.peer);
    if (client.service_key) shedder_.remove_subscription(*std::exchange(client.service_key, std::nullopt));
    if (kind == ClaimKind::kPrimary) {
      client.service_key = {get_rank(client), client.peer};
      shedder_.add_subscription(*client.service_key, get_feed_key(client.claim.feed), get_bitrate(client));
    }
    update_service_terms(client);
    if (client.identity.grant.max_subscriptions > 0) {
      if (previous_kind != ClaimKind::kStandby) add_to_count(holder_counts_, get_count_key(client, previous_kind), -1);
      if (kind != ClaimKind::kStandby) add_to_count(holder_counts_, get_count_key(client, kind), 1);
    }
    if (kind != ClaimKind::kPrimary && previous_kind != ClaimKind::kPrimary) return;
    add_to_count(feed_counts_, client.claim.feed, kind == ClaimKind::kPrimary ? 1 : -1);
    update_load();
  }

  // A repair claim is outside every budget, so it gets only spare capacity.
  void update_service_terms(const Client& client) {
    if (client.held_kind == ClaimKind::kStandby) return host_.set_service_terms(client.peer, {});
    host_.set_service_terms(client.peer, {.feed = client.claim.feed,
                                          .rank = get_rank(client),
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
    reply.is_saturated = shedder_.is_saturated();
    const bool seeks_capacity =
        is_shed(client) || client.claim.is_suspended || now - client.move_denial_time < kMoveDenialMemory;
    if (client.held_kind == ClaimKind::kPrimary) {
      client.is_overflow &= !is_attractive({});
      reply.prefers_move = node_.is_draining || client.is_overflow || is_shed(client);
      if (is_shed(client)) reply.suspension = shedder_.get_bottleneck();
      attach_ticket(now, client, reply);
    } else if (denial == Denial::kNone) {
      reply.prefers_move = !is_attractive(get_bitrate(client)) || (seeks_capacity && !has_capacity_for_move(client));
    } else if (client.claim.kind != ClaimKind::kStandby) {
      ++status_.refusals[std::string(get_reason_name(denial))];
    }
    // Handshakes with other saturated edges would only add to their load.
    const bool has_alternatives = !seeks_capacity || reporter_.has_region_room(now);
    if (!is_final(denial) && has_alternatives && (reply.prefers_move || client.claim.needs_alternatives)) {
      reply.edges = reporter_.draw_alternatives(now, random_);
    }
    host_.send_message(client.peer, encode_reply(std::move(reply)));
  }

  void attach_ticket(Instant now, Client& client, ClaimReply& reply) {
    const WallTime expiry = clock_.get_time(now) + kTicketLifetime;
    if (client.admitted_until < expiry - kTicketRenewalAge) {
      client.admitted_until = expiry;
      send_notice(client);
      client.issued_ticket = tickets_.issue_ticket(get_ticket_terms(client, expiry), *client.admission_time);
    }
    if (client.claim.ticket_expiry == client.admitted_until) client.issued_ticket = Buffer{};
    reply.ticket = client.issued_ticket;
    reply.ticket_expiry = client.admitted_until;
  }

  void sample_load(Instant now) {
    if (now - sample_time_ < kLoadSampleInterval) return;
    sample_time_ = now;
    for (const PeerId peer : shedder_.update(now, host_.get_load())) {
      update_service_terms(clients_.at(peer));
      notice_counts_[peer] = kNoticeCount;
    }
    for (auto notice = notice_counts_.begin(); notice != notice_counts_.end();) {
      const auto client = clients_.find(notice->first);
      const bool is_held = client != clients_.end() && client->second.service_key;
      if (is_held) send_reply(now, client->second, Denial::kNone);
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
    std::erase_if(paused_subscriptions_, [now](const auto& entry) { return entry.second <= now; });
    std::erase_if(revoked_tickets_, [now](const auto& entry) { return entry.second.expiry <= now; });
    for (auto& [peer, client] : clients_) {
      if (now - client.claim_time >= kClaimLease) release_claim(client);
      if (client.service_key && now - client.claim_time >= kRenewalTimeout)
        silent_bitrates_[peer] = get_bitrate(client);
    }
  }

  EdgeReport build_report(Instant now) const {
    EdgeReport report{
        0, node_.uplink_rate, load_, feed_load_, subscription_count_, node_.is_draining, shedder_.is_saturated()};
    report.room = shedder_.get_room();
    report.bottleneck = shedder_.get_bottleneck();
    for (const auto& [peer, bitrate] : silent_bitrates_) report.silent_load += bitrate;
    report.region_time = clock_.get_time(now);
    for (const auto& [feed, count] : feed_counts_) {
      if (report.feeds.size() < EdgeReport::kMaxFeeds) report.feeds.push_back(get_feed_key(feed));
    }
    std::ranges::sort(report.feeds);
    for (const auto& [id, request] : requests_) {
      if (report.requests.size() == EdgeReport::kMaxRequests) break;
      const Identity& identity = request.client->identity;
      report.requests.push_back(
          {id, request.bitrate, get_holder_key(identity), identity.grant.max_subscriptions, identity.grant.priority});
    }
    return report;
  }

  const Environment environment_;
  RelayAdmissionHost& host_;
  Random random_;
  RegionClock clock_;
  TicketAuthority tickets_;
  LoadShedder shedder_;
  EdgeReporter reporter_;
  std::shared_ptr<const NetworkConfig> config_;
  NodeConfig node_;
  std::map<PeerId, Identity> nodes_;
  std::map<PeerId, Client> clients_;
  std::map<SubscriptionKey, Client*> subscriptions_;  // The clients that may pull.
  std::map<uint64_t, OpenRequest> requests_;
  uint64_t last_request_id_ = 0;
  std::map<SubscriptionKey, TicketRevocation> revoked_tickets_;
  std::map<SubscriptionKey, Instant> paused_subscriptions_;  // Until when their claims are denied.
  std::map<HolderKey, uint32_t> holder_counts_;              // By get_count_key.
  // These count primary claims.
  std::map<std::string, uint32_t> feed_counts_;
  uint32_t subscription_count_ = 0;
  DataRate load_;
  DataRate feed_load_;
  std::map<PeerId, DataRate> silent_bitrates_;  // Of those that have missed a renewal.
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
