// Everything that a scenario and its seed determine. Every process that builds a plan from them gets the same one.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "core/security/identity.h"
#include "lab/scenario/scenario.h"

namespace feedrelay::lab {

// The error of every clock of one host.
struct ClockError {
  Duration offset{};
  double drift = 0;  // 1e-6 is one part per million fast.

  Duration to_local(Duration time) const { return time + offset + scale_duration(time, drift); }
  // The earliest time at which the clock reads `local` or more, to within a few nanoseconds.
  Duration to_true(Duration local) const {
    return local - offset - scale_duration(local - offset, drift / (1 + drift)) + 3ns;
  }
};

struct PlannedNode {
  std::string target_name;  // "edge:1:0".
  std::string name;         // "edge-1-0", in the network's configuration.
  Role role = Role::kEdge;
  size_t region = 0;
  size_t venue = 0;  // Ingests only.
  size_t index = 0;  // The last position of `target_name`.
  ClockError clock;
};

struct PlannedFeed {
  std::string name;
  size_t venue = 0;
  size_t region = 0;
  DataRate bitrate;
  size_t gop_frames = 1;
  size_t first_gop_frames = 1;  // Shorter than `gop_frames` unless keyframes are aligned.
  double keyframe_ratio = 1;
  Sequence start_sequence = 0;
};

enum class Transport : uint8_t { kNative, kSrtSocket, kSrtGroup };

struct PlannedSubscription {
  size_t feed = 0;
  size_t region = 0;
  size_t rights_holder = 0;
  Duration request_time{};
  ClockError clock;
  // Each is the lowest index into Plan::subscriptions of those that share it. Without shared_sites, the own index.
  size_t site = 0;    // The access link, uplinks and clock of one rights-holder in one region.
  size_t stream = 0;  // One feed that the site receives.
  Transport transport = Transport::kNative;
};

struct PlannedReplay {
  size_t feed = 0;
  size_t region = 0;
  Duration time{};
};

// A scenario event with its target resolved. The host undoes it at get_end_time(). The plan has already turned join
// events into `subscriptions`, replay events into `replays`, and each leave event into one event per leaver.
// LinkTable applies cut, impair and flap, and SyntheticSource applies bitrate and mute.
struct PlannedEvent : Event {
  size_t id = 0;                   // The index in Plan::events.
  std::vector<size_t> nodes;       // Indexes into Plan::nodes.
  std::vector<size_t> publishers;  // See Plan::get_publisher_index.

  bool targets_node(size_t node_index) const;
  bool targets_publisher(size_t publisher_index) const;
  // If true, the members are known only at `time`: see Plan::select_subscriptions.
  bool targets_subscriptions() const {
    return action == Action::kLeave || target.kind == TargetKind::kAccess || target.kind == TargetKind::kSubscribers;
  }
};

struct Plan {
  Scenario scenario;
  std::vector<PlannedNode> nodes;  // In the order of NetworkConfig::nodes.
  std::vector<PlannedFeed> feeds;  // The scenario.feeds.count synthetic feeds, then the external ones.
  std::vector<PlannedSubscription> subscriptions;
  std::vector<PlannedReplay> replays;
  std::vector<PlannedEvent> events;  // By time.

  // When the last slot has passed and the subscribers have had time to report it.
  Duration get_end_time() const { return scenario.duration + scenario.delay + 500ms; }
  // The number of addresses of a gateway. Other nodes have one address.
  size_t get_path_count() const { return std::max<size_t>(1, scenario.paths.size()); }
  // Of an archive: enough for a publisher to combine different venue links with different paths.
  size_t get_bulk_address_count() const;
  bool has_standbys() const { return scenario.feeds.publishers_per_feed > 1; }
  // Of the synthetic feeds. Their main publishers come first, then their standbys, then those of the external feeds.
  size_t get_publisher_count() const { return scenario.feeds.count * scenario.feeds.publishers_per_feed; }
  size_t get_publisher_index(size_t feed_index, size_t position = 0) const;
  size_t get_publisher_feed(size_t publisher_index) const;
  // How many publishers of a synthetic feed `event` targets.
  size_t count_targeted_publishers(const PlannedEvent& event, size_t feed_index) const;
  // A generator that depends only on the seed and the arguments.
  Random make_random(std::string_view purpose, uint64_t index = 0) const;

  // False for a further output of a feed that its site receives anyway.
  bool has_own_stream(size_t subscription_index) const {
    return subscriptions[subscription_index].stream == subscription_index;
  }
  // The members of `event`. `is_admitted` is true for a subscription that is accepted and has not left. Except for a
  // leave, the draw is among the sites that have such a subscription, and the result holds the sites' indexes.
  std::vector<size_t> select_subscriptions(const PlannedEvent& event,
                                           const std::function<bool(size_t)>& is_admitted) const;
  // The wall-clock step of one node or subscription in a clock_step event.
  Duration draw_clock_step(const PlannedEvent& event, size_t member_index) const;
  // The value of every link key of one link, with defaults. An unlimited rate is that of kUnlimitedRate.
  std::array<double, kLinkKeyCount> draw_link_values(const LinkSettings& settings, std::string_view purpose,
                                                     uint64_t index) const;

  // One draw serves all pairs of regions, since the configuration has one rate per path.
  std::array<double, kLinkKeyCount> draw_path_values(size_t path_index) const;

  // The configuration that an operator would write, without any address.
  NetworkConfig make_network_config() const;
  Identity make_node_identity(size_t node_index) const;
  // "venue-N", which may publish the venue's feeds.
  Identity make_venue_identity(size_t venue) const;
  // A client that may subscribe to and replay any feed.
  static Identity make_viewer_identity(std::string name);
};

Plan make_plan(const Scenario& scenario);

// A profile without credentials, from the addresses in `config`. It lists ingests only if `venue` is given.
Profile make_profile(const Plan& plan, const NetworkConfig& config, size_t region, std::optional<size_t> venue);

}  // namespace feedrelay::lab
