#include "node/upstream_router.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/random.h"

namespace feedrelay {
namespace {

constexpr Duration kLinkStateInterval = 500ms;
// A changed link state is sent this many more times, at consecutive reviews, against loss.
constexpr int kLinkStateRepeats = 2;
// An impaired gateway may no longer learn the load of its paths.
constexpr Duration kNarrowMemory = 30s;

bool is_similar(const InboundLink& left, const InboundLink& right) {
  return left.source == right.source && left.penalty == right.penalty && left.demand <= right.demand * 1.05 &&
         right.demand <= left.demand * 1.05;
}

// The edges of a large region share a budget of probes from each gateway, down to one in about 2 s for each.
double compute_probe_slowdown(const NetworkConfig& config, const NodeConfig& self) {
  constexpr double kFullRateEdgeCount = 32;
  constexpr double kMaxSlowdown = 4;
  if (self.role != Role::kEdge || config.delay <= kLongDelay) return 1;
  const auto edge_count = std::ranges::count_if(
      config.nodes, [&](const NodeConfig& node) { return node.role == Role::kEdge && node.region == self.region; });
  return std::clamp(static_cast<double>(edge_count) / kFullRateEdgeCount, 1.0, kMaxSlowdown);
}

}  // namespace

bool UpstreamRouter::is_upstream(const NodeConfig& node) const {
  if (&node == self_ || self_->role == Role::kIngest) return false;
  const bool is_local = node.region == self_->region;
  if (self_->role == Role::kGateway) return node.role == Role::kGateway || (node.role == Role::kIngest && is_local);
  return node.role == Role::kGateway && is_local;
}

void UpstreamRouter::set_config(std::shared_ptr<const NetworkConfig> config,
                                const std::function<void(Upstream&)>& on_remove) {
  const std::shared_ptr<const NetworkConfig> previous = std::exchange(config_, std::move(config));
  self_ = config_->find_node(environment_.credentials.get_identity().name);
  const bool is_gateway = self_->role == Role::kGateway;
  const double probe_slowdown = compute_probe_slowdown(*config_, *self_);
  // Gateways must know at once when a link fails, pulled from or not. Edges are many, and find out when they pull.
  const Duration idle_interval = is_gateway ? get_failure_timeout(config_->delay) / 4
                                            : scale_duration(get_failure_timeout(config_->delay), 2 * probe_slowdown);
  const auto worker_index = static_cast<uint8_t>(is_gateway ? 0 : hash_text(self_->name));

  std::map<std::string, std::unique_ptr<Upstream>> upstreams;
  gateways_.clear();
  for (const NodeConfig& node : config_->nodes) {
    if (!is_upstream(node)) continue;
    if (node.role == Role::kGateway) gateways_.push_back(&node);
    const DialOptions options{node.name, config_->get_routes(*self_, node), worker_index};
    const auto held = upstreams_.find(node.name);
    if (held != upstreams_.end() && held->second->get_options().routes == options.routes) {
      held->second->get_link().set_timing(config_->delay, idle_interval);
      upstreams.insert(upstreams_.extract(held));
    } else {
      upstreams[node.name] = std::make_unique<Upstream>(endpoint_, options, config_->delay, idle_interval, listener_);
      if (is_gateway && node.role == Role::kGateway)
        upstreams[node.name]->get_link().enable_path_vector(make_node_key(self_->name));
    }
  }
  for (const auto& [name, upstream] : upstreams_) {
    on_remove(*upstream);
    upstream->close();
  }
  upstreams_ = std::move(upstreams);
  rankings_.clear();
  if (!is_gateway) return;
  if (!link_states_) link_states_.emplace();
  link_states_->set_nodes(*config_, *self_);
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
  if (link_states_->update(now, *state)) forward_link_state(*state, message, false);
  has_changed = link_states_->get_version() != version;
  return true;
}

// Another gateway's state goes only to those that do not hear it themselves, so that flooding is rare.
void UpstreamRouter::forward_link_state(const LinkState& state, Bytes message, bool is_own) {
  for (const NodeConfig* gateway : gateways_) {
    const NodeKey key = make_node_key(gateway->name);
    if (!is_own && (key == state.origin || link_states_->has_link(state.origin, key))) continue;
    if (LinkSender* link = find_downstream_(gateway->name)) link->send_message(message);
  }
}

void UpstreamRouter::publish_link_state(Instant now) {
  LinkState state{make_node_key(self_->name), environment_.get_wall_time(now)};
  for (const auto& [name, upstream] : upstreams_) {
    LinkReceiver& link = upstream->get_link();
    if (link.is_healthy(now) && link.is_confirmed() && !upstream->is_bypassed())
      state.links.push_back({make_node_key(name), upstream->get_penalty(), link.measure_load(now)});
  }
  state.version = std::max(state.version, own_state_.version + 1ns);
  if (!std::equal(state.links.begin(), state.links.end(), own_state_.links.begin(), own_state_.links.end(),
                  is_similar)) {
    state_repeat_count_ = kLinkStateRepeats;
  } else if (now < next_state_time_) {
    return;
  } else if (state_repeat_count_ > 0) {
    --state_repeat_count_;
  }
  next_state_time_ = now + (state_repeat_count_ > 0 ? get_failure_timeout(config_->delay) / 5 : kLinkStateInterval);
  own_state_ = state;
  link_states_->update(now, state);
  // A gateway with more links than fit a message leaves some out; its peers then know fewer routes through it.
  Buffer message = encode_message(state);
  for (; message.size() > kMaxMessageBytes; message = encode_message(state)) state.links.pop_back();
  forward_link_state(state, message, true);
}

// Short enough for a feed to survive it, should the substitute fail in a way that nobody detects.
Duration UpstreamRouter::get_withdrawal_duration() const { return 4 * get_failure_timeout(config_->delay); }

bool UpstreamRouter::review_impairment(Instant now) {
  if (!link_states_ || config_->path_rates.empty()) return false;
  std::vector<ImpairmentDetector::Sample> samples;
  samples.reserve(upstreams_.size());
  for (const auto& [name, upstream] : upstreams_) {
    const LinkReceiver& link = upstream->get_link();
    const bool is_ingest = std::ranges::count(gateways_, name, &NodeConfig::name) == 0;
    samples.push_back({link.is_flawless(now), link.has_live_pulls(),
                       is_ingest && now - link.get_last_heard_time() < get_withdrawal_duration()});
    const LinkSender* sender = find_downstream_(name);
    if ((link.is_healthy(now) && link.is_narrow()) || (sender != nullptr && sender->is_narrow())) narrow_time_ = now;
  }
  const Duration timeout = get_failure_timeout(config_->delay);
  if (!impairment_.update(now, samples, timeout * 2 / 5) || now - narrow_time_ > kNarrowMemory ||
      now - withdrawal_time_ < timeout / 6)
    return false;
  if (!is_withdrawn(now))
    spdlog::warn("this gateway's inbound links are impaired; it asks its peers to prefer its siblings");
  withdrawal_time_ = now;
  return true;
}

// True if another gateway of the region can take over the feeds of `gateway`, which has withdrawn.
bool UpstreamRouter::has_substitute(Instant now, const NodeConfig& gateway) const {
  if (link_states_ && gateway.region == self_->region && !is_withdrawn(now) && !self_->is_draining) return true;
  return std::ranges::any_of(gateways_, [&](const NodeConfig* other) {
    const Upstream& upstream = *find_upstream(other->name);
    const LinkReceiver& link = upstream.get_link();
    if (other->region != gateway.region || upstream.is_withdrawn(now) ||
        link.get_condition() == LinkCondition::kDraining)
      return false;
    return link.is_healthy(now) &&
           (link.get_condition() == LinkCondition::kGood || (link.is_narrow() && !link.has_small_mtu()));
  });
}

void UpstreamRouter::review_bypasses(Instant now) {
  for (const NodeConfig* gateway : gateways_) {
    Upstream& upstream = *find_upstream(gateway->name);
    const bool is_bypassed = upstream.is_withdrawn(now) && has_substitute(now, *gateway);
    if (upstream.set_bypassed(is_bypassed)) ++penalty_version_;
  }
}

Instant UpstreamRouter::review(Instant now, bool& has_health_changed) {
  review_bypasses(now);
  for (const auto& [name, upstream] : upstreams_) {
    const uint32_t penalty = upstream->get_penalty();
    has_health_changed |= upstream->review_health(now, config_->damps_paths);
    if (upstream->get_penalty() != penalty && !link_states_) ++penalty_version_;
  }
  if (!link_states_) return kNever;
  link_states_->expire(now);
  publish_link_state(now);
  for (const NodeConfig* gateway : gateways_) {
    LinkSender* link =
        gateway->region != self_->region && !config_->path_rates.empty() ? find_downstream_(gateway->name) : nullptr;
    // During an outage the last shares stay, or every link would resume at the paths' whole rate.
    if (link != nullptr &&
        (!link->has_shared_rates() || link_states_->has_link(make_node_key(self_->name), make_node_key(gateway->name))))
      link->set_shared_rates(config_->path_rates, link_states_->get_other_demand(*gateway));
  }
  const Duration interval = get_failure_timeout(config_->delay) / 4;
  return align_deadline(now + interval, interval);
}

std::vector<FeedPuller::Candidate> UpstreamRouter::rank_upstreams(const FeedConfig& feed) const {
  std::vector<FeedPuller::Candidate> candidates;
  if (link_states_) {
    const bool has_venue = std::ranges::any_of(config_->nodes, [&](const NodeConfig& node) {
      return node.role == Role::kIngest && node.venue == feed.venue && node.region == self_->region;
    });
    for (const LinkStateTable::Option& option : link_states_->rank_upstreams(feed)) {
      const bool is_near_venue = has_venue && option.node->region == self_->region;
      if (Upstream* upstream = find_upstream(option.node->name))
        candidates.push_back({&upstream->get_link(), option.cost.has_value(), is_near_venue,
                              hash_text(option.node->region), upstream->is_bypassed()});
    }
    return candidates;
  }
  const std::vector<uint32_t> ranks = rank_nodes(gateways_, feed.name);
  std::multimap<uint32_t, Upstream*> by_cost;
  for (size_t index = 0; index < gateways_.size(); ++index) {
    Upstream* upstream = find_upstream(gateways_[index]->name);
    by_cost.emplace(ranks[index] + upstream->get_penalty(), upstream);
  }
  for (const auto& [cost, upstream] : by_cost)
    candidates.push_back({.link = &upstream->get_link(), .is_bypassed = upstream->is_bypassed()});
  return candidates;
}

std::span<const FeedPuller::Candidate> UpstreamRouter::find_candidates(const std::string& feed) {
  Ranking& ranking = rankings_[feed];
  const uint64_t version = penalty_version_ + (link_states_ ? link_states_->get_version() : 0);
  if (ranking.version != version) {
    const FeedConfig* config = config_->find_feed(feed);
    ranking = {version, config != nullptr ? rank_upstreams(*config) : std::vector<FeedPuller::Candidate>{}};
  }
  return ranking.candidates;
}

Instant UpstreamRouter::poll(Instant now) {
  Instant deadline = kNever;
  for (const auto& [name, upstream] : upstreams_) deadline = std::min(deadline, upstream->poll(now));
  return deadline;
}

void UpstreamRouter::append_status(Instant now, std::vector<LinkStatus>& links) const {
  for (const auto& [name, upstream] : upstreams_) links.push_back(upstream->get_link().get_status(now));
}

}  // namespace feedrelay
