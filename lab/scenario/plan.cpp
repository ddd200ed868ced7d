#include "lab/scenario/plan.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "transport/connection/connection.h"

namespace feedrelay::lab {
namespace {

// 2100-01-01.
constexpr WallTime kCertificateExpiry{4'102'444'800s};

ClockError draw_clock(const Plan& plan, std::string_view purpose, size_t index) {
  Random random = plan.make_random(purpose, index);
  return {.offset = from_milliseconds(plan.scenario.clock_offset_ms.draw_value(random)),
          .drift = plan.scenario.clock_drift_ppm.draw_value(random) * 1e-6};
}

void add_node(Plan& plan, Role role, std::optional<size_t> group, size_t index) {
  PlannedNode node{.role = role, .index = index, .clock = draw_clock(plan, "node clock", plan.nodes.size())};
  node.region = group.value_or(index) % plan.scenario.topology.regions;
  if (role == Role::kIngest) node.venue = *group;
  node.target_name = group ? fmt::format("{}:{}:{}", get_role_name(role), *group, index)
                           : fmt::format("{}:{}", get_role_name(role), index);
  node.name = node.target_name;
  std::replace(node.name.begin(), node.name.end(), ':', '-');
  plan.nodes.push_back(std::move(node));
}

void add_nodes(Plan& plan) {
  const Topology& topology = plan.scenario.topology;
  const auto add_tier = [&](Role role, size_t group_count, size_t group_size) {
    for (size_t group = 0; group < group_count; ++group) {
      for (size_t index = 0; index < group_size; ++index) add_node(plan, role, group, index);
    }
  };
  add_tier(Role::kIngest, topology.venues, topology.ingests_per_venue);
  add_tier(Role::kGateway, topology.regions, topology.gateways_per_region);
  add_tier(Role::kEdge, topology.regions, topology.edges_per_region);
  for (size_t index = 0; index < topology.archives; ++index) add_node(plan, Role::kArchive, std::nullopt, index);
}

void add_feeds(Plan& plan) {
  const FeedSettings& settings = plan.scenario.feeds;
  for (size_t index = 0; index < settings.count; ++index) {
    Random random = plan.make_random("feed", index);
    PlannedFeed feed{.name = get_feed_name(index), .venue = index % plan.scenario.topology.venues};
    feed.bitrate = DataRate::from_mbps(settings.bitrate_mbps.draw_value(random));
    feed.gop_frames = std::llround(settings.gop_ms.draw_value(random) / to_milliseconds(kFrameInterval));
    feed.first_gop_frames = settings.keyframes_aligned ? feed.gop_frames : 1 + random.draw_index(feed.gop_frames);
    // The other frames of a keyframe interval cannot have a negative size.
    feed.keyframe_ratio = std::min(settings.keyframe_ratio.draw_value(random), static_cast<double>(feed.gop_frames));
    feed.start_sequence =
        settings.min_start_sequence + random.draw_index(settings.max_start_sequence - settings.min_start_sequence + 1);
    plan.feeds.push_back(std::move(feed));
  }
  for (const ExternalFeed& feed : plan.scenario.external_feeds) {
    Random random = plan.make_random("feed", plan.feeds.size());
    plan.feeds.push_back(
        {.name = feed.name, .venue = feed.venue, .bitrate = DataRate::from_mbps(feed.bitrate_mbps.draw_value(random))});
  }
  for (PlannedFeed& feed : plan.feeds) feed.region = feed.venue % plan.scenario.topology.regions;
}

// The time of item `index` of a join or leave event.
Duration get_item_time(const Event& event, size_t index) {
  return event.time + scale_duration(event.over, static_cast<double>(index) / static_cast<double>(event.count));
}

void add_subscriptions(Plan& plan, const Event& join) {
  const Scenario& scenario = plan.scenario;
  std::vector<double> cumulative_weights;
  double total_weight = 0;
  for (size_t rank = 1; rank <= scenario.feeds.count; ++rank) {
    cumulative_weights.push_back(total_weight += std::pow(static_cast<double>(rank), -scenario.zipf_exponent));
  }
  for (size_t item = 0; item < join.count; ++item) {
    const size_t index = plan.subscriptions.size();
    Random random = plan.make_random("subscription", index);
    PlannedSubscription subscription{.rights_holder = index % scenario.rights_holders,
                                     .request_time = get_item_time(join, item),
                                     .clock = draw_clock(plan, "subscriber clock", index)};
    subscription.region = join.regions.empty() ? subscription.rights_holder % scenario.topology.regions
                                               : join.regions[item % join.regions.size()];
    if (join.feeds.empty()) {
      const double weight = random.draw_fraction() * total_weight;
      subscription.feed =
          std::lower_bound(cumulative_weights.begin(), cumulative_weights.end(), weight) - cumulative_weights.begin();
    } else {
      subscription.feed = join.feeds[random.draw_index(join.feeds.size())];
    }
    plan.subscriptions.push_back(subscription);
  }
}

void assign_sites(Plan& plan) {
  std::map<std::pair<size_t, size_t>, size_t> sites;    // By rights-holder and region.
  std::map<std::pair<size_t, size_t>, size_t> streams;  // By site and feed.
  for (size_t index = 0; index < plan.subscriptions.size(); ++index) {
    PlannedSubscription& subscription = plan.subscriptions[index];
    subscription.site = subscription.stream = index;
    if (!plan.scenario.shared_sites) continue;
    subscription.site = sites.try_emplace({subscription.rights_holder, subscription.region}, index).first->second;
    subscription.stream = streams.try_emplace({subscription.site, subscription.feed}, index).first->second;
    subscription.clock = plan.subscriptions[subscription.site].clock;
  }
}

void add_replays(Plan& plan, const Event& event) {
  for (size_t item = 0; item < event.count; ++item) {
    const size_t index = plan.replays.size();
    const size_t feed =
        event.feeds.empty() ? index % plan.scenario.feeds.count : event.feeds[item % event.feeds.size()];
    const size_t region = plan.make_random("replay", index).draw_index(plan.scenario.topology.regions);
    plan.replays.push_back({.feed = feed, .region = region, .time = event.time});
  }
}

// Keeps `count` of `members`, in their order.
void keep_random_members(std::vector<size_t>& members, size_t count, Random& random) {
  count = std::min(count, members.size());
  for (size_t index = 0; index < count; ++index) {
    std::swap(members[index], members[index + random.draw_index(members.size() - index)]);
  }
  members.resize(count);
  std::sort(members.begin(), members.end());
}

void assign_transports(Plan& plan) {
  std::vector<size_t> members(plan.subscriptions.size());
  std::iota(members.begin(), members.end(), 0);
  Random random = plan.make_random("transports");
  keep_random_members(members, plan.scenario.srt_sockets + plan.scenario.srt_groups, random);
  for (const size_t index : members) plan.subscriptions[index].transport = Transport::kSrtSocket;
  keep_random_members(members, plan.scenario.srt_groups, random);
  for (const size_t index : members) plan.subscriptions[index].transport = Transport::kSrtGroup;
}

size_t get_share(size_t count, double percent) {
  return std::max<size_t>(1, std::llround(static_cast<double>(count) * percent / 100));
}

bool is_targeted(const Target& target, const PlannedNode& node) {
  switch (node.role) {
    case Role::kIngest:
      return target.matches(TargetKind::kIngest, node.venue, node.index);
    case Role::kGateway:
      return target.matches(TargetKind::kGateway, node.region, node.index);
    case Role::kEdge:
      return target.matches(TargetKind::kEdge, node.region, node.index);
    case Role::kArchive:
      return target.matches(TargetKind::kArchive, 0, node.index);
  }
  return false;
}

// Events before `event` are already resolved.
bool is_running(const Plan& plan, size_t node_index, const PlannedEvent& event) {
  return std::none_of(plan.events.begin(), plan.events.begin() + static_cast<ptrdiff_t>(event.id),
                      [&](const auto& other) {
                        return (other.stops_process() || other.pauses_process()) && other.get_end_time() > event.time &&
                               other.targets_node(node_index);
                      });
}

void resolve_target(const Plan& plan, PlannedEvent& event) {
  if (event.target.kind == TargetKind::kNone) return;
  Random random = plan.make_random("members", event.id);
  for (size_t region = 0; region < plan.scenario.topology.regions; ++region) {
    std::vector<size_t> members;
    for (size_t index = 0; index < plan.nodes.size(); ++index) {
      if (plan.nodes[index].region != region || !is_targeted(event.target, plan.nodes[index])) continue;
      if (!event.target.percent || is_running(plan, index, event)) members.push_back(index);
    }
    if (event.target.percent) keep_random_members(members, get_share(members.size(), *event.target.percent), random);
    event.nodes.insert(event.nodes.end(), members.begin(), members.end());
  }
  std::sort(event.nodes.begin(), event.nodes.end());
  for (size_t index = 0; index < plan.get_publisher_count(); ++index) {
    const size_t position = index / plan.scenario.feeds.count;
    if (event.target.matches(TargetKind::kPublisher, 0, plan.get_publisher_feed(index)) &&
        event.target.publisher_index.value_or(position) == position) {
      event.publishers.push_back(index);
    }
  }
}

void add_events(Plan& plan) {
  for (const Event& event : plan.scenario.events) {
    if (event.action == Action::kJoin) {
      add_subscriptions(plan, event);
    } else if (event.action == Action::kReplay) {
      add_replays(plan, event);
    } else if (event.action == Action::kLeave) {
      for (size_t item = 0; item < event.count; ++item) {
        plan.events.push_back({{.time = get_item_time(event, item), .action = Action::kLeave, .count = 1}});
      }
    } else {
      plan.events.push_back({event});
    }
  }
  std::stable_sort(plan.events.begin(), plan.events.end(),
                   [](const Event& first, const Event& second) { return first.time < second.time; });
  for (size_t id = 0; id < plan.events.size(); ++id) {
    plan.events[id].id = id;
    resolve_target(plan, plan.events[id]);
  }
}

std::string get_venue_name(size_t venue) { return fmt::format("venue-{}", venue); }

}  // namespace

bool PlannedEvent::targets_node(size_t node_index) const {
  return std::binary_search(nodes.begin(), nodes.end(), node_index);
}

bool PlannedEvent::targets_publisher(size_t publisher_index) const {
  return std::binary_search(publishers.begin(), publishers.end(), publisher_index);
}

size_t Plan::get_publisher_index(size_t feed_index, size_t position) const {
  const size_t count = scenario.feeds.count;
  return feed_index < count ? feed_index + position * count : feed_index - count + get_publisher_count();
}

size_t Plan::get_publisher_feed(size_t publisher_index) const {
  const size_t count = scenario.feeds.count;
  return publisher_index < get_publisher_count() ? publisher_index % count
                                                 : publisher_index - get_publisher_count() + count;
}

size_t Plan::count_targeted_publishers(const PlannedEvent& event, size_t feed_index) const {
  size_t count = 0;
  for (size_t position = 0; position < scenario.feeds.publishers_per_feed; ++position)
    count += event.targets_publisher(get_publisher_index(feed_index, position)) ? 1 : 0;
  return count;
}

size_t Plan::get_bulk_address_count() const {
  return std::min(kMaxPaths, get_path_count() * scenario.topology.ingests_per_venue);
}

Random Plan::make_random(std::string_view purpose, uint64_t index) const {
  return Random(hash_text(purpose, mix_bits(scenario.seed)) + index);
}

std::vector<size_t> Plan::select_subscriptions(const PlannedEvent& event,
                                               const std::function<bool(size_t)>& is_admitted) const {
  const bool is_leave = event.action == Action::kLeave;
  std::set<size_t> candidates;
  for (size_t index = 0; index < subscriptions.size(); ++index) {
    if (is_admitted(index)) candidates.insert(is_leave ? index : subscriptions[index].site);
  }
  std::vector<size_t> members(candidates.begin(), candidates.end());
  Random random = make_random("members", event.id);
  keep_random_members(members, is_leave ? event.count : get_share(members.size(), event.target.percent.value_or(100)),
                      random);
  return members;
}

Duration Plan::draw_clock_step(const PlannedEvent& event, size_t member_index) const {
  Random random = make_random("clock step", (event.id << 32) + member_index);
  return from_milliseconds(event.offset_ms.draw_value(random));
}

std::array<double, kLinkKeyCount> Plan::draw_link_values(const LinkSettings& settings, std::string_view purpose,
                                                         uint64_t index) const {
  std::array<double, kLinkKeyCount> values{};
  values[kLossBurstPackets] = 1;
  values[kRateMbps] = kUnlimitedRate.to_mbps();
  values[kQueueMs] = 50;
  values[kMtuBytes] = 1500;
  values[kPolicerMbps] = kUnlimitedRate.to_mbps();
  values[kPolicerBurstMs] = 50;
  Random random = make_random(purpose, index);
  for (size_t key = 0; key < kLinkKeyCount; ++key) {
    if (settings[key]) values[key] = settings[key]->draw_value(random);
  }
  return values;
}

std::array<double, kLinkKeyCount> Plan::draw_path_values(size_t path_index) const {
  return draw_link_values(scenario.paths[path_index], "path", path_index);
}

NetworkConfig Plan::make_network_config() const {
  NetworkConfig config{.delay = scenario.delay,
                       .bonding = scenario.bonding,
                       .damps_paths = scenario.damps_paths,
                       .suppresses_reports = scenario.suppresses_reports};
  for (size_t index = 0; index < scenario.paths.size(); ++index) {
    config.path_rates.push_back(DataRate::from_mbps(draw_path_values(index)[kRateMbps]));
  }
  for (const PlannedNode& node : nodes) {
    NodeConfig& entry = config.nodes.emplace_back();
    entry.name = node.name;
    entry.role = node.role;
    if (node.role != Role::kArchive) entry.worker_count = scenario.topology.relay_workers;
    entry.region = fmt::format("region-{}", node.region);
    if (node.role == Role::kIngest) entry.venue = get_venue_name(node.venue);
    if (const auto mbps = scenario.topology.find_uplink_mbps(node.role)) entry.uplink_rate = DataRate::from_mbps(*mbps);
  }
  for (const PlannedFeed& feed : feeds) config.feeds.push_back({feed.name, get_venue_name(feed.venue), feed.bitrate});
  return config;
}

Identity Plan::make_node_identity(size_t node_index) const {
  return {.name = nodes[node_index].name, .is_node = true, .expiry = kCertificateExpiry};
}

Identity Plan::make_venue_identity(size_t venue) const {
  Identity identity{.name = get_venue_name(venue), .expiry = kCertificateExpiry};
  for (const PlannedFeed& feed : feeds) {
    if (feed.venue == venue) identity.grant.publish_feeds.push_back(feed.name);
  }
  return identity;
}

Identity Plan::make_viewer_identity(std::string name) {
  return {.name = std::move(name),
          .grant = {.subscribe_feeds = {"*"}, .replay_feeds = {"*"}},
          .expiry = kCertificateExpiry};
}

Plan make_plan(const Scenario& scenario) {
  Plan plan{.scenario = scenario};
  add_nodes(plan);
  add_feeds(plan);
  add_subscriptions(plan, {.action = Action::kJoin, .count = scenario.subscriptions});
  add_events(plan);
  assign_sites(plan);
  assign_transports(plan);
  return plan;
}

Profile make_profile(const Plan& plan, const NetworkConfig& config, size_t region, std::optional<size_t> venue) {
  Profile profile;
  ptrdiff_t local_archive_count = 0;
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    const PlannedNode& node = plan.nodes[index];
    const NodeConfig& entry = config.nodes[index];
    if (node.role == Role::kIngest && node.venue == venue) profile.ingests.push_back({entry.name, entry.addresses});
    if (node.role == Role::kGateway && node.region == region) profile.gateways.push_back({entry.name, entry.addresses});
    if (node.role == Role::kArchive) {
      const auto position =
          node.region == region ? profile.archives.begin() + local_archive_count++ : profile.archives.end();
      profile.archives.insert(position, {entry.name, entry.bulk_addresses});
    }
  }
  return profile;
}

}  // namespace feedrelay::lab
