#include "lab/check/excuses.h"

#include <algorithm>
#include <limits>

#include "core/wire/packet.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kRestartGrace = 2s;
constexpr double kUnusable = std::numeric_limits<double>::infinity();
constexpr double kMaxLossPercent = 5;
constexpr double kCapacityFactor = 1.25;
constexpr double kRequiredRoundTrips = 6;

using EventList = std::vector<const PlannedEvent*>;

// The worst that a link or node gets under a set of events.
struct Condition {
  double round_trip_ms = 0;  // kUnusable if it is down, too lossy or drops full-size packets.
  double rate_mbps = kUnusable;
};

// Finds the shortest round trip of a chain from one feed's publisher to a region's subscribers.
class ChainFinder {
 public:
  ChainFinder(const Plan& plan, size_t feed_index, const EventList& events)
      : plan_(plan), feed_index_(feed_index), feed_(plan.feeds[feed_index]), events_(events) {}

  double find_round_trip_ms(size_t destination) const {
    const size_t region_count = plan_.scenario.topology.regions;
    std::vector<double> gateway_ms;
    gateway_ms.reserve(region_count);
    for (size_t region = 0; region < region_count; ++region)
      gateway_ms.push_back(find_best_node(Role::kGateway, region));
    std::vector<double> total_ms(region_count, kUnusable);
    total_ms[feed_.region] = find_venue_round_trip() + gateway_ms[feed_.region];
    for (size_t round = 1; round < region_count; ++round) {
      for (size_t from = 0; from < region_count; ++from) {
        for (size_t to = 0; to < region_count; ++to) {
          if (from != to)
            total_ms[to] = std::min(total_ms[to], total_ms[from] + find_best_path(from, to) + gateway_ms[to]);
        }
      }
    }
    const double access_ms = plan_.scenario.access_links[kRttMs].value_or(0).maximum;
    return has_edge_capacity(destination) ? total_ms[destination] + find_best_node(Role::kEdge, destination) + access_ms
                                          : kUnusable;
  }

  bool is_access_link_usable() const {
    return get_round_trip(evaluate_settings(plan_.scenario.access_links), kCapacityFactor * feed_.bitrate.to_mbps()) !=
           kUnusable;
  }

 private:
  template <class Predicate>
  Condition get_condition(const LinkSettings& base, const Predicate& is_targeted) const {
    Condition worst = evaluate_settings(base);
    for (const PlannedEvent* event : events_) {
      if (!is_targeted(*event)) continue;
      LinkSettings settings = base;
      for (size_t key = 0; key < kLinkKeyCount; ++key) {
        if (event->link[key]) settings[key] = event->link[key];
      }
      const Condition condition = event->action == Action::kImpair ? evaluate_settings(settings) : Condition{kUnusable};
      worst = {std::max(worst.round_trip_ms, condition.round_trip_ms), std::min(worst.rate_mbps, condition.rate_mbps)};
      if (event->host_rate_mbps) worst.rate_mbps = std::min(worst.rate_mbps, event->host_rate_mbps->minimum);
    }
    return worst;
  }

  Condition evaluate_settings(const LinkSettings& settings) const {
    const double packet_bytes = plan_.scenario.feeds.payload_bytes.maximum + kMediaOverheadBytes;
    if (settings[kLossPercent].value_or(0).maximum > kMaxLossPercent ||
        settings[kMtuBytes].value_or(kUnusable).minimum < packet_bytes) {
      return {kUnusable};
    }
    return {settings[kRttMs].value_or(0).maximum + 2 * settings[kJitterMs].value_or(0).maximum, get_min_mbps(settings)};
  }

  template <class Predicate>
  double get_required_mbps(const Predicate& is_carried) const {
    DataRate rate;
    for (const PlannedFeed& feed : plan_.feeds) {
      if (is_carried(feed)) rate += feed.bitrate;
    }
    return kCapacityFactor * rate.to_mbps();
  }

  static double get_round_trip(const Condition& condition, double required_mbps) {
    return condition.rate_mbps >= required_mbps ? condition.round_trip_ms : kUnusable;
  }

  double get_node_round_trip(size_t node_index) const {
    const PlannedNode& node = plan_.nodes[node_index];
    return get_round_trip(
        get_condition({}, [&](const auto& event) { return event.targets_node(node_index); }),
        get_required_mbps([&](const auto& feed) { return node.role != Role::kIngest || feed.venue == node.venue; }));
  }

  double find_best_node(Role role, size_t region) const {
    double best_ms = kUnusable;
    for (size_t index = 0; index < plan_.nodes.size() && best_ms > 0; ++index) {
      const PlannedNode& node = plan_.nodes[index];
      if (node.role == role && node.region == region) best_ms = std::min(best_ms, get_node_round_trip(index));
    }
    return best_ms;
  }

  double find_venue_round_trip() const {
    const double required_mbps = get_required_mbps([&](const auto& feed) { return feed.venue == feed_.venue; });
    double best_ms = kUnusable;
    for (size_t index = 0; index < plan_.nodes.size(); ++index) {
      const PlannedNode& node = plan_.nodes[index];
      if (node.role != Role::kIngest || node.venue != feed_.venue) continue;
      const Condition link = get_condition(plan_.scenario.venue_links, [&](const auto& event) {
        return event.target.matches(TargetKind::kVenueLink, node.venue, node.index);
      });
      best_ms = std::min(best_ms, get_node_round_trip(index) + get_round_trip(link, required_mbps));
    }
    double publisher_ms = kUnusable;
    for (size_t position = 0; position < plan_.scenario.feeds.publishers_per_feed; ++position) {
      const size_t index = plan_.get_publisher_index(feed_index_, position);
      const Condition publisher = get_condition({}, [&](const auto& event) { return event.targets_publisher(index); });
      publisher_ms = std::min(publisher_ms, get_round_trip(publisher, kCapacityFactor * feed_.bitrate.to_mbps()));
    }
    return best_ms + publisher_ms;
  }

  // The paths of a pair of regions share the load.
  double find_best_path(size_t from, size_t to) const {
    Condition bundle{kUnusable, 0};
    for (size_t index = 0; index < plan_.scenario.paths.size(); ++index) {
      const Condition path = get_condition(plan_.scenario.paths[index], [&](const auto& event) {
        return event.target.matches(TargetKind::kPath, 0, index) && event.covers_regions(from, to);
      });
      if (path.round_trip_ms == kUnusable) continue;
      bundle = {std::min(bundle.round_trip_ms, path.round_trip_ms), bundle.rate_mbps + path.rate_mbps};
    }
    return get_round_trip(bundle, get_required_mbps([&](const auto& feed) {
                            return feed.region == from || feed.region == feed_.region;
                          }));
  }

  // Admission keeps room for the subscribers of one edge, and no more.
  bool has_edge_capacity(size_t region) const {
    const Topology& topology = plan_.scenario.topology;
    if (!topology.edge_uplink_mbps) return true;
    size_t usable_count = 0;
    for (size_t index = 0; index < plan_.nodes.size(); ++index) {
      const PlannedNode& node = plan_.nodes[index];
      if (node.role == Role::kEdge && node.region == region && get_node_round_trip(index) != kUnusable) ++usable_count;
    }
    DataRate load;
    for (size_t index = 0; index < plan_.subscriptions.size(); ++index) {
      const PlannedSubscription& subscription = plan_.subscriptions[index];
      if (subscription.region == region && plan_.has_own_stream(index)) load += plan_.feeds[subscription.feed].bitrate;
    }
    return usable_count + 1 >= topology.edges_per_region ||
           static_cast<double>(usable_count) * *topology.edge_uplink_mbps >= kCapacityFactor * load.to_mbps();
  }

  const Plan& plan_;
  size_t feed_index_;
  const PlannedFeed& feed_;
  const EventList& events_;
};

// An interruption of up to a fifth of the delay leaves a path healthy, unless the scenario says otherwise.
bool is_network_fault(const Plan& plan, const PlannedEvent& event) {
  if (event.targets_subscriptions()) return false;
  if (event.stops_process() || event.limits_cpu()) return true;
  // The encoder goes on, and one of its two publishers does not get its output.
  if (event.action == Action::kMute) return plan.has_standbys() && event.target.publisher_index.has_value();
  const bool is_brief = event.get_end_time() - event.time <= plan.scenario.delay / 5;
  return (event.is_link_fault() || event.pauses_process()) && (event.gaps_allowed || !is_brief);
}

// Whether the packets stamped at `time` lack a healthy path, and `event` is among the causes.
bool removes_last_path(const Plan& plan, const EventList& faults, const PlannedEvent& event, Duration time,
                       size_t feed_index, size_t region) {
  // Where even the undisturbed chain has fewer than six round trips, only a longer one is unhealthy.
  const double baseline_ms = ChainFinder(plan, feed_index, {}).find_round_trip_ms(region);
  const double limit_ms = std::max(to_milliseconds(plan.scenario.delay) / kRequiredRoundTrips, baseline_ms);
  const auto has_path = [&](const auto& is_included) {
    EventList active;
    for (const PlannedEvent* fault : faults) {
      const ExcuseWindow window = get_excuse_window(plan, *fault);
      if (window.begin <= time && time < window.end && is_included(fault)) active.push_back(fault);
    }
    const double round_trip_ms = ChainFinder(plan, feed_index, active).find_round_trip_ms(region);
    return round_trip_ms != kUnusable && round_trip_ms <= limit_ms;
  };
  if (has_path([](const PlannedEvent*) { return true; })) return false;
  return has_path([&](const PlannedEvent* fault) { return fault != &event; }) ||
         !has_path([&](const PlannedEvent* fault) { return fault == &event || !fault->gaps_allowed; });
}

// A packet that is stamped shortly before the end of a cut or a policer has a healthy path if that interruption is at
// most a fifth of the delay, the rest of the delay covers six round trips, and no other fault, however brief, affects
// the chain.
Duration find_healthy_tail(const Plan& plan, const PlannedEvent& event, size_t feed_index, size_t region) {
  if ((event.action != Action::kCut && !event.link[kPolicerMbps]) || !event.duration) return {};
  const Duration delay = plan.scenario.delay;
  EventList faults;
  for (const PlannedEvent& other : plan.events) {
    const bool is_fault = other.is_link_fault() || other.pauses_process() || is_network_fault(plan, other);
    const ExcuseWindow window = get_excuse_window(plan, other);
    if (&other == &event || !is_fault ||
        !overlaps_window({window}, event.get_end_time() - delay / 5, event.get_end_time()))
      continue;
    if (other.targets_subscriptions()) return {};
    faults.push_back(&other);
  }
  const ChainFinder finder(plan, feed_index, faults);
  const double round_trip_ms = finder.find_round_trip_ms(region);
  if (round_trip_ms == kUnusable || !finder.is_access_link_usable()) return {};
  return std::clamp(delay - from_milliseconds(kRequiredRoundTrips * round_trip_ms), Duration{}, delay / 5);
}

}  // namespace

bool overlaps_window(const std::vector<ExcuseWindow>& windows, Duration begin, Duration end) {
  return std::any_of(windows.begin(), windows.end(),
                     [&](const auto& window) { return window.begin <= end && begin <= window.end; });
}

bool is_packet_excused(const std::vector<ExcuseWindow>& windows, Duration publish_time) {
  return std::any_of(windows.begin(), windows.end(), [&](const auto& window) {
    return window.begin <= publish_time && publish_time <= window.end - window.healthy_tail;
  });
}

Duration get_recovery_time(const Event& event) {
  return event.get_end_time() + (event.stops_process() || event.pauses_process() ? kRestartGrace : 0s);
}

ExcuseWindow get_excuse_window(const Plan& plan, const PlannedEvent& event) {
  return {event.time - plan.scenario.delay, get_recovery_time(event)};
}

ExcuseWindow find_subscriber_excuse(const Plan& plan, const PlannedEvent& event, size_t feed_index, size_t region) {
  ExcuseWindow window = get_excuse_window(plan, event);
  window.healthy_tail = find_healthy_tail(plan, event, feed_index, region);
  return window;
}

Duration find_spare_delay(const Plan& plan, size_t feed_index, size_t region) {
  const double required_ms = kRequiredRoundTrips * ChainFinder(plan, feed_index, {}).find_round_trip_ms(region);
  return from_milliseconds(std::max(0.0, to_milliseconds(plan.scenario.delay) - required_ms));
}

std::vector<ExcuseWindow> find_network_excuses(const Plan& plan, size_t feed_index, size_t region) {
  EventList faults;
  for (const PlannedEvent& event : plan.events) {
    if (is_network_fault(plan, event)) faults.push_back(&event);
  }
  std::vector<ExcuseWindow> windows;
  for (const PlannedEvent* event : faults) {
    if (!event->gaps_allowed) continue;
    const ExcuseWindow window = get_excuse_window(plan, *event);
    // Conditions worsen only where a window begins.
    const bool is_excused = std::any_of(faults.begin(), faults.end(), [&](const PlannedEvent* fault) {
      const Duration time = get_excuse_window(plan, *fault).begin;
      return window.begin <= time && time < window.end &&
             removes_last_path(plan, faults, *event, time, feed_index, region);
    });
    if (is_excused) windows.push_back({window.begin, window.end, find_healthy_tail(plan, *event, feed_index, region)});
  }
  return windows;
}

}  // namespace feedrelay::lab
