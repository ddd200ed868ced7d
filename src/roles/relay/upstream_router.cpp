#include "roles/relay/upstream_router.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "core/base/random.h"
#include "core/config/edge_activation.h"

namespace feedrelay {
namespace {

constexpr Duration kLinkStateInterval = 500ms;
// A changed link state is sent this many more times, at consecutive reviews, against loss.
constexpr int kLinkStateRepeats = 2;
// In tokens of a RetryBudget: one per failure timeout. A new version invalidates the route of every feed.
constexpr int kLinkStateCost = 2;
constexpr int kRouteComputationCost = 2;
// In changes of a ChurnLimiter. Every other gateway reads the link state, and computes its routes again.
constexpr size_t kLinkFailureCost = 24;
constexpr size_t kMinLargeMeshFeedCount = 8;
// More than jitter explains.
constexpr Duration kMinQueueDelay = 30ms;
// In failure timeouts. What has queued during a brief stall is gone sooner.
constexpr int kMinCongestionTime = 3;
constexpr Duration kMaxShortageMemory = 2500ms;

bool is_similar(const InboundLink& left, const InboundLink& right) {
  return left.source == right.source && left.demand <= right.demand * 1.05 && right.demand <= left.demand * 1.05;
}

// How often an upstream probes a link that carries nothing. Gateways use such links for link state. Edges are many,
// and test a link when they query it. In a large network the links share a budget of probes.
Duration get_idle_interval(const NetworkConfig& config, const NodeConfig& self) {
  constexpr double kFullRateEdgeCount = 32;
  constexpr double kMaxEdgeSlowdown = 4;
  const Duration timeout = get_failure_timeout(config.delay);
  const auto peer_count = static_cast<double>(std::ranges::count_if(config.nodes, [&](const NodeConfig& node) {
    return node.role == self.role && (self.role == Role::kGateway || node.region == self.region);
  }));
  if (self.role == Role::kGateway)
    return std::min<Duration>(
        scale_duration(timeout / 4, std::max(1.0, std::pow(peer_count / double{kFullRateGatewayCount}, 2))),
        4 * timeout);
  const double max_slowdown = config.delay > kLongDelay ? kMaxEdgeSlowdown : 1;
  return scale_duration(2 * timeout, std::clamp(peer_count / kFullRateEdgeCount, 1.0, max_slowdown));
}

}  // namespace

bool UpstreamRouter::is_upstream(const NodeConfig& node) const {
  if (&node == self_ || self_->role == Role::kIngest) return false;
  const bool is_local = node.region == self_->region;
  if (self_->role == Role::kGateway) return node.role == Role::kGateway || (node.role == Role::kIngest && is_local);
  return node.role == Role::kGateway && is_local;
}

std::set<std::string> UpstreamRouter::list_own_venues() const {
  std::set<std::string> venues;
  for (const FeedConfig& feed : config_->feeds) {
    if (context_.shard_map.find_shard(feed.name) == context_.shard_index) venues.insert(feed.venue);
  }
  return venues;
}

DialOptions UpstreamRouter::make_dial_options(const NodeConfig& node) const {
  DialOptions options{node.name, config_->get_routes(*self_, node),
                      get_shard_worker_byte(self_->name, self_->role == Role::kGateway, context_.shard_index)};
  if (context_.shard_index == 0) return options;
  for (Route& route : options.routes) route.local = context_.dial_addresses.at(route.local);
  return options;
}

void UpstreamRouter::set_config(std::shared_ptr<const NetworkConfig> config,
                                const std::function<void(Upstream&)>& on_remove) {
  const std::shared_ptr<const NetworkConfig> previous = std::exchange(config_, std::move(config));
  self_ = config_->find_node(environment_.credentials.get_identity().name);
  const bool is_gateway = self_->role == Role::kGateway;
  const Duration idle_interval = get_idle_interval(*config_, *self_);
  const std::set<std::string> venues = context_.shard_index > 0 ? list_own_venues() : std::set<std::string>{};
  const Duration dial_delay = !previous && context_.shard_index == 0 ? get_first_dial_delay(*config_, *self_) : 0s;

  std::map<std::string, std::unique_ptr<Upstream>> upstreams;
  gateways_.clear();
  for (const NodeConfig& node : config_->nodes) {
    if (!is_upstream(node)) continue;
    if (node.role == Role::kIngest && context_.shard_index > 0 && !venues.contains(node.venue)) continue;
    if (node.role == Role::kGateway) gateways_.push_back(&node);
    const DialOptions options = make_dial_options(node);
    const auto held = upstreams_.find(node.name);
    if (held != upstreams_.end() && held->second->get_options().routes == options.routes) {
      held->second->get_link().set_timing(config_->delay, idle_interval);
      upstreams.insert(upstreams_.extract(held));
    } else {
      upstreams[node.name] = std::make_unique<Upstream>(endpoint_, options, config_->delay, idle_interval, listener_);
      if (dial_delay > 0s) upstreams[node.name]->postpone_dial(environment_.start_time + dial_delay);
    }
  }
  for (const auto& [name, upstream] : upstreams_) {
    on_remove(*upstream);
    upstream->close();
  }
  upstreams_ = std::move(upstreams);
  for (const auto& [name, upstream] : upstreams_) {
    upstream->get_link().set_damping(config_->damps_paths);
    upstream->get_link().set_in_large_mesh(is_in_large_mesh());
  }
  is_in_large_region_ = self_->role == Role::kEdge && config_->is_large_region(self_->region);
  rankings_.clear();
  node_ranking_ = NodeRanking(*config_);
  if (!is_gateway) return;
  if (!link_states_) link_states_.emplace();
  link_states_->set_nodes(*config_, *self_);
}

void UpstreamRouter::set_dormant_interval(Instant now, Duration interval) {
  for (const auto& [name, upstream] : upstreams_) upstream->set_dormant_interval(now, interval);
}

Upstream* UpstreamRouter::find_upstream(const std::string& name) const {
  const auto entry = upstreams_.find(name);
  return entry != upstreams_.end() ? entry->second.get() : nullptr;
}

Upstream* UpstreamRouter::find_upstream(PeerId peer) const {
  const auto entry = std::find_if(upstreams_.begin(), upstreams_.end(),
                                  [&](const auto& held) { return held.second->peer_id == peer; });
  return entry != upstreams_.end() ? entry->second.get() : nullptr;
}

bool UpstreamRouter::receive_link_state(Instant now, const Upstream& sender, Bytes message, bool& has_changed) {
  const auto state = decode_message<LinkState>(message);
  const bool is_from_gateway = std::any_of(gateways_.begin(), gateways_.end(), [&](const NodeConfig* node) {
    return node->name == sender.get_options().peer_name;
  });
  if (!state || !link_states_ || !is_from_gateway) return false;
  if (state->origin == make_node_key(self_->name)) return true;
  const uint64_t version = link_states_->get_version();
  if (link_states_->update(now, *state)) {
    if (!is_damped_) send_link_state(*state, message);
    context_.on_link_state(*state);
  }
  has_changed = link_states_->get_version() != version;
  return true;
}

bool UpstreamRouter::apply_link_state(Instant now, const LinkState& state) {
  if (!link_states_) return false;
  const uint64_t version = link_states_->get_version();
  link_states_->update(now, state);
  return link_states_->get_version() != version;
}

void UpstreamRouter::send_link_state(const LinkState& state, Bytes message) {
  for (const NodeConfig* gateway : link_states_->list_recipients(state)) {
    if (LinkSender* link = find_downstream_(gateway->name)) link->send_message(message);
  }
}

void UpstreamRouter::publish_link_state(Instant now) {
  own_parts_.resize((upstreams_.size() + LinkState::kMaxLinks - 1) / LinkState::kMaxLinks);
  auto upstream = upstreams_.begin();
  for (size_t part_index = 0; part_index < own_parts_.size(); ++part_index) {
    LinkState state{make_node_key(self_->name), static_cast<uint16_t>(part_index), environment_.get_wall_time(now)};
    for (size_t count = 0; count < LinkState::kMaxLinks && upstream != upstreams_.end(); ++count, ++upstream) {
      LinkReceiver& link = upstream->second->get_link();
      if (!link.is_healthy(now) || !link.is_confirmed()) continue;
      const DataRate other_shards_demand =
          config_->path_rates.empty() ? DataRate{} : context_.board.sum_inbound_demand(upstream->first);
      state.links.push_back({make_node_key(upstream->first), link.measure_load(now) + other_shards_demand});
    }
    publish_part(now, own_parts_[part_index], std::move(state));
  }
}

void UpstreamRouter::publish_part(Instant now, OwnPart& part, LinkState state) {
  // Each version is input for every gateway. If that makes them late, their links flap too.
  if (now < part.budget.get_ready_time() || (is_damped_ && now < part.send_time)) return;
  state.version = std::max(state.version, part.state.version + 1ns);
  if (!std::ranges::equal(state.links, part.state.links, is_similar)) {
    part.repeat_count = kLinkStateRepeats;
  } else if (now < part.send_time) {
    return;
  } else if (part.repeat_count > 0) {
    --part.repeat_count;
  }
  part.send_time =
      now + (part.repeat_count > 0 && !is_damped_ ? get_failure_timeout(config_->delay) / 5 : kLinkStateInterval);
  if (is_short_of_cpu_ || is_in_large_mesh()) part.budget.spend(now, config_->delay, kLinkStateCost);
  part.state = std::move(state);
  link_states_->update(now, part.state);
  context_.on_link_state(part.state);
  send_link_state(part.state, encode_message(part.state));
}

bool UpstreamRouter::is_in_large_mesh() const {
  return self_->role == Role::kGateway && gateways_.size() >= kFullRateGatewayCount &&
         config_->feeds.size() >= kMinLargeMeshFeedCount;
}

bool UpstreamRouter::has_majority(Instant now, bool (*predicate)(const LinkReceiver&)) const {
  int balance = 0;
  for (const auto& [name, upstream] : upstreams_) {
    const LinkReceiver& link = upstream->get_link();
    if (link.is_healthy(now)) balance += predicate(link) ? 1 : -1;
  }
  return balance > 0;
}

void UpstreamRouter::review_churn(Instant now, size_t live_feed_count, bool is_late) {
  size_t change_count = std::exchange(failure_count_, 0) * kLinkFailureCost;
  for (const auto& [name, upstream] : upstreams_) change_count += upstream->get_link().take_pull_change_count();
  if (is_in_large_mesh()) {
    const auto queued_count = static_cast<size_t>(std::ranges::count_if(
        upstreams_, [&](const auto& named) { return named.second->get_link().get_queue_delay() > kMinQueueDelay; }));
    congestion_start_ = is_late || 2 * queued_count > upstreams_.size() ? std::min(congestion_start_, now) : kNever;
    const bool is_congested = congestion_start_ <= now - kMinCongestionTime * get_failure_timeout(config_->delay);
    churn_limiter_.update(now, {change_count, live_feed_count, config_->delay, is_congested});
  }
  if (is_in_large_region_) {
    if (has_majority(now, [](const LinkReceiver& link) { return link.get_condition() == LinkCondition::kOverloaded; }))
      upstream_overload_time_ = now;
    if (has_majority(now, [](const LinkReceiver& link) { return link.has_gateway_shortage(); }))
      gateway_shortage_time_ = now;
  }
  // An edge whose gateways fall silent may be cut off from them, and its subscribers then have to leave it in time.
  const auto is_heard = [&](const auto& named) {
    return now - named.second->get_link().get_last_heard_time() < 3 * get_failure_timeout(config_->delay);
  };
  // Late gateways lose no packets. That is a fault of this edge's own line.
  const auto is_lossy = [&](const auto& named) {
    return now - named.second->get_link().get_lossy_time() < config_->delay;
  };
  has_gateway_shortage_ = now - gateway_shortage_time_ < std::min(config_->delay, kMaxShortageMemory) &&
                          (live_feed_count == 0 || std::ranges::any_of(upstreams_, is_heard)) &&
                          std::ranges::none_of(upstreams_, is_lossy);
  is_damped_ = churn_limiter_.is_damped(now) || now - upstream_overload_time_ < config_->delay;
  for (const auto& [name, upstream] : upstreams_) upstream->set_throttled(is_damped_);
}

Instant UpstreamRouter::review(Instant now, bool& has_health_changed) {
  // Hosts that stall do so again, and each failover would open their feeds on other gateways. An idle link is probed
  // too rarely to measure a stall, so all links share the measurement.
  Duration longest_stall{};
  for (const auto& [name, upstream] : upstreams_)
    longest_stall = std::max(longest_stall, upstream->get_link().get_longest_stall(now));
  for (const auto& [name, upstream] : upstreams_) {
    upstream->get_link().set_stall_timeout(now, longest_stall * 5 / 4);
    upstream->get_link().set_competing(is_competing_);
    if (!upstream->review_health(now)) continue;
    has_health_changed = true;
    failure_count_ += upstream->get_link().is_healthy(now) ? 0 : 1;
  }
  if (!link_states_) return kNever;
  link_states_->expire(now);
  if (context_.shard_index == 0) publish_link_state(now);
  if (route_version_ != link_states_->get_version() && now >= route_budget_.get_ready_time()) {
    route_version_ = link_states_->get_version();
    if (is_short_of_cpu_ || is_in_large_mesh())
      route_budget_.spend(now, config_->delay, kRouteComputationCost * (is_damped_ ? 2 : 1));
  }
  share_path_rates(now);
  const Duration interval = get_failure_timeout(config_->delay) / 4;
  return align_deadline(now + interval, interval);
}

// RelayWorker does the same for the links to the peers' other shards.
void UpstreamRouter::share_path_rates(Instant now) {
  if (!link_states_) return;
  for (const NodeConfig* gateway : gateways_) {
    if (gateway->region == self_->region) continue;
    if (context_.shard_index > 0) {
      if (config_->path_rates.empty()) return;
      LinkReceiver& inbound = find_upstream(gateway->name)->get_link();
      context_.board.set_inbound_demand(gateway->name, context_.shard_index,
                                        inbound.is_healthy(now) ? inbound.measure_load(now) : DataRate{});
      continue;
    }
    LinkSender* link = find_downstream_(gateway->name);
    if (link == nullptr) continue;
    if (config_->path_rates.empty()) {
      link->set_shared_rates({}, {});
    } else if (!link->has_shared_rates() ||
               link_states_->has_link(make_node_key(self_->name), make_node_key(gateway->name))) {
      // During an outage the last shares stay, or every link would resume at the paths' whole rate.
      context_.board.set_other_demand(gateway->name, link_states_->get_other_demand(*gateway));
      link->set_shared_rates(config_->path_rates,
                             context_.board.exchange_outbound_demand(gateway->name, 0, link->get_demand()));
    }
  }
}

std::vector<RangeScheduler::Candidate> UpstreamRouter::rank_upstreams(const FeedConfig& feed) const {
  std::vector<RangeScheduler::Candidate> candidates;
  if (link_states_) {
    // Every gateway has about as many links as this one.
    environment_.record_computation(Computation::kRouteLink, (gateways_.size() + 1) * upstreams_.size());
    for (const auto& [node, cost] : link_states_->rank_upstreams(feed, node_ranking_)) {
      if (Upstream* upstream = find_upstream(node->name))
        candidates.push_back({&upstream->get_link(), cost.has_value(),
                              hash_text(node->region, node->role == Role::kIngest ? 1 : 0),
                              node->role == Role::kIngest});
    }
    return candidates;
  }
  for (const NodeConfig* gateway : node_ranking_.order_gateways(*config_, *self_, feed.name))
    candidates.push_back({&find_upstream(gateway->name)->get_link()});
  return candidates;
}

std::span<const RangeScheduler::Candidate> UpstreamRouter::find_candidates(const std::string& feed) {
  environment_.record_computation(Computation::kFeedReview);
  Ranking& ranking = rankings_[feed];
  const uint64_t version = 1 + route_version_;
  if (ranking.version != version) {
    const FeedConfig* config = config_->find_feed(feed);
    ranking = {version, config != nullptr ? rank_upstreams(*config) : std::vector<RangeScheduler::Candidate>{}};
  }
  return ranking.candidates;
}

Instant UpstreamRouter::poll(Instant now) {
  Instant deadline = kNever;
  for (const auto& [name, upstream] : upstreams_) deadline = std::min(deadline, upstream->poll(now));
  return deadline;
}

void UpstreamRouter::append_status(Instant now, std::vector<LinkStatus>& links) const {
  for (const auto& [name, upstream] : upstreams_) links.push_back(upstream->get_status(now));
}

}  // namespace feedrelay
