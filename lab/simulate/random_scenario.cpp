#include "lab/simulate/random_scenario.h"

#include <algorithm>
#include <numeric>

#include "lab/simulate/random_topology.h"

namespace feedrelay::lab {
namespace {

constexpr double kRestartGraceS = 2;
// A restarted gateway may queue a request for 3 s. One that is still queued at the end counts as not admitted.
constexpr double kJoinDurationS = 4;

// A set of interchangeable members, of which a healthy chain needs one.
enum class Tier : uint8_t { kIngest, kGateway, kEdge, kPath, kInterruption, kPublisher, kUplink };

// A member that is unhealthy for the packets stamped from `begin_s` to `end_s`.
struct Outage {
  Tier tier;
  std::optional<size_t> group;  // The venue, the region, or for a path the region that the pair lacks. Empty: all.
  size_t index;
  double begin_s;
  double end_s;
};

struct Draft {
  double time_s = 0;
  double duration_s = 0;
  std::string keys;
};

std::string format_position(std::optional<size_t> position) { return position ? std::to_string(*position) : "*"; }

// Returns the action and the target.
std::pair<std::string_view, std::string_view> draw_blackout_target(Chooser& chooser) {
  return chooser.draw_item<std::pair<std::string_view, std::string_view>>({{"kill", "publisher:0"},
                                                                           {"pause", "publisher:0"},
                                                                           {"cut", "venue_link:0:*"},
                                                                           {"kill", "ingest:0:*"},
                                                                           {"kill", "gateway:0:*"},
                                                                           {"kill", "edge:0:*"},
                                                                           {"cut", "access:50%"},
                                                                           {"stall", "subscribers:50%"}});
}

class FaultGenerator {
 public:
  FaultGenerator(const RandomTopology& network, Chooser& chooser)
      : network_(network),
        topology_(network.topology),
        chooser_(chooser),
        joins_left_(network.max_joins),
        duration_s_(network.duration_s) {}

  std::vector<std::string> generate_events() {
    const bool allows_blackouts = chooser_.draw_chance(0.25);
    for (size_t attempt = chooser_.draw_count(4, 30); attempt > 0; --attempt) {
      Draft draft{.time_s = chooser_.draw_number(0.5, network_.duration_s - 1)};
      draft.duration_s = chooser_.draw_number(0.05, chooser_.draw_item({1.0, 4.0, 10.0}));
      if (draw_event(draft, allows_blackouts)) add_event(draft);
    }
    has_standbys_ = chooser_.draw_chance(0.25);
    for (size_t attempt = has_standbys_ ? chooser_.draw_count(1, 8) : 0; attempt > 0; --attempt) {
      Draft draft{.time_s = chooser_.draw_number(0.5, network_.duration_s - 1)};
      draft.duration_s = chooser_.draw_number(0.05, chooser_.draw_item({1.0, 4.0}));
      if (draw_publisher_fault(draft)) add_event(draft);
    }
    const size_t uplink_count = chooser_.draw_chance(0.3) ? append_uplinks(uplink_tables_, network_, chooser_) : 0;
    for (size_t attempt = uplink_count > 0 ? chooser_.draw_count(1, 8) : 0; attempt > 0; --attempt) {
      Draft draft{.time_s = chooser_.draw_number(0.5, network_.duration_s - 1)};
      draft.duration_s = chooser_.draw_number(0.05, chooser_.draw_item({1.0, 4.0, 10.0}));
      if (draw_uplink_fault(draft, uplink_count)) add_event(draft);
    }
    std::sort(events_.begin(), events_.end());
    std::vector<std::string> texts;
    texts.reserve(events_.size());
    for (const auto& event : events_) texts.push_back(event.second);
    return texts;
  }

  bool has_blackout() const { return has_blackout_; }
  bool has_standbys() const { return has_standbys_; }
  const std::string& get_uplink_tables() const { return uplink_tables_; }
  double get_duration_s() const { return duration_s_; }

 private:
  void add_event(const Draft& draft) {
    std::string text = fmt::format("\n[[events]]\nat_s = {}\n{}", draft.time_s, draft.keys);
    if (draft.duration_s > 0) append_key(text, "duration_s", draft.duration_s);
    events_.emplace_back(draft.time_s, std::move(text));
  }

  bool draw_event(Draft& draft, bool allows_blackouts) {
    const size_t choice = chooser_.draw_count(0, 99);
    if (choice < 15) return draw_relay_fault(draft, Tier::kIngest, topology_.venues, topology_.ingests_per_venue);
    if (choice < 30) return draw_relay_fault(draft, Tier::kGateway, topology_.regions, topology_.gateways_per_region);
    if (choice < 45) return draw_relay_fault(draft, Tier::kEdge, topology_.regions, topology_.edges_per_region);
    if (choice < 63) return draw_path_fault(draft);
    if (choice < 69) return draw_interruption(draft);
    if (choice < 77) return draw_harmless_event(draft);
    if (choice < 85) return draw_join_or_leave(draft);
    if (choice < 94) return draw_archive_event(draft);
    return allows_blackouts && draw_blackout(draft);
  }

  static void set_action(Draft& draft, std::string_view action, std::string_view target) {
    draft.keys += fmt::format("action = \"{}\"\ntarget = \"{}\"\n", action, target);
  }

  void draw_link_fault(Draft& draft, std::string_view target) {
    const std::string_view action = chooser_.draw_item({"cut", "cut", "flap", "impair", "impair"});
    set_action(draft, action, target);
    if (chooser_.draw_chance(0.3))
      append_key(draft.keys, "direction", chooser_.draw_item({"\"forward\"", "\"reverse\""}));
    if (action == "flap") append_key(draft.keys, "period_ms", chooser_.draw_item({60, 300, 1100, 3000}));
    if (action != "impair") return;
    draft.keys += chooser_.draw_item({"loss_percent = 15\n", "loss_percent = 40\nloss_burst_packets = 8\n",
                                      "loss_percent = 90\n", "mtu_bytes = 576\n", "jitter_ms = 200\n", "rtt_ms = 400\n",
                                      "rtt_ms = 6000\n", "rate_mbps = 0.5\nqueue_ms = 800\n", "rate_mbps = 0.2\n",
                                      "duplicate_percent = 50\nreorder_percent = 30\n"});
  }

  // The node counts as unhealthy, however much capacity it keeps.
  void draw_capacity_fault(Draft& draft, std::string_view target) {
    if (chooser_.draw_chance(0.5)) {
      set_action(draft, "throttle_cpu", target);
      return append_key(draft.keys, "percent", chooser_.draw_item({3, 10, 30, 60, 90}));
    }
    set_action(draft, "impair", target);
    append_key(draft.keys, "host_rate_mbps", chooser_.draw_number(0.1, chooser_.draw_item({1.0, 4.0, 16.0})));
    append_key(draft.keys, "queue_ms", chooser_.draw_item({5, 50, 500}));
  }

  bool draw_relay_fault(Draft& draft, Tier tier, size_t group_count, size_t member_count) {
    Outage outage = make_outage(draft, tier, member_count);
    if (chooser_.draw_chance(0.6)) outage.group = chooser_.draw_count(0, group_count - 1);
    const std::string positions = fmt::format(":{}:{}", format_position(outage.group), outage.index);
    const std::string target = (tier == Tier::kIngest    ? "ingest"
                                : tier == Tier::kGateway ? "gateway"
                                                         : "edge") +
                               positions;
    if (chooser_.draw_chance(0.25)) {
      draw_capacity_fault(draft, target);
    } else if (chooser_.draw_chance(0.6)) {
      set_action(draft, chooser_.draw_item({"kill", "kill", "pause", "pause", "drain"}), target);
      outage.end_s += kRestartGraceS;
    } else {
      draw_link_fault(draft, tier == Tier::kIngest && chooser_.draw_chance(0.6) ? "venue_link" + positions : target);
    }
    // Edges with a limited uplink have room for the subscribers of one.
    const size_t min_healthy_count = tier == Tier::kEdge && topology_.edge_uplink_mbps ? member_count - 1 : 1;
    return add_outage(outage, [&](double time_s) {
      for (size_t group = 0; group < group_count; ++group) {
        if (count_healthy(tier, group, member_count, time_s) < min_healthy_count) return false;
      }
      return true;
    });
  }

  bool draw_publisher_fault(Draft& draft) {
    Outage outage = make_outage(draft, Tier::kPublisher, 2);
    const std::string target = fmt::format("publisher:*:{}", outage.index);
    if (chooser_.draw_chance(0.4)) {
      draw_link_fault(draft, target);
    } else {
      const std::string_view action = chooser_.draw_item({"kill", "kill", "pause", "mute"});
      set_action(draft, action, target);
      if (action == "kill") append_key(draft.keys, "power_loss", chooser_.draw_chance(0.5));
    }
    outage.end_s += kRestartGraceS;
    return add_outage(outage, [&](double time_s) { return count_healthy(Tier::kPublisher, 0, 2, time_s) > 0; });
  }

  bool draw_uplink_fault(Draft& draft, size_t uplink_count) {
    const Outage outage = make_outage(draft, Tier::kUplink, uplink_count);
    draw_link_fault(draft, fmt::format("uplink:{}", outage.index));
    return add_outage(outage, [&](double time_s) { return count_healthy(Tier::kUplink, 0, uplink_count, time_s) > 0; });
  }

  bool draw_path_fault(Draft& draft) {
    if (network_.path_count == 0) return false;
    Outage outage = make_outage(draft, Tier::kPath, network_.path_count);
    const bool is_limited = topology_.regions == 3 && chooser_.draw_chance(0.5);
    const bool covers_all_paths = is_limited && chooser_.draw_chance(0.5);
    draw_link_fault(draft, covers_all_paths ? "path:*" : fmt::format("path:{}", outage.index));
    if (is_limited) {
      outage.group = chooser_.draw_count(0, 2);
      append_key(draft.keys, "regions", fmt::format("[{}, {}]", (*outage.group + 1) % 3, (*outage.group + 2) % 3));
    }
    if (covers_all_paths) outage.index = kAllMembers;
    return add_outage(outage, [&](double time_s) {
      size_t cut_pair_count = 0;
      for (size_t pair = 0; pair < 3; ++pair)
        cut_pair_count += count_healthy(Tier::kPath, pair, network_.path_count, time_s) == 0;
      return cut_pair_count <= (network_.allows_detour ? 1 : 0);
    });
  }

  // Stops a whole tier for at most a fifth of the delay. No packet meets two of these.
  bool draw_interruption(Draft& draft) {
    draft.duration_s = std::floor(network_.delay_s * chooser_.draw_number(50, 200)) / 1000;
    const std::string_view target =
        chooser_.draw_item({"path:*", "venue_link:*:*", "access:*", "gateway:*:*", "edge:*:*"});
    if (target == "path:*" && network_.path_count == 0) return false;
    set_action(draft, "cut", target);
    const Outage outage = make_outage(draft, Tier::kInterruption, 1);
    const bool overlaps = std::any_of(outages_.begin(), outages_.end(), [&](const Outage& other) {
      return other.tier == Tier::kInterruption && other.begin_s <= outage.end_s && outage.begin_s <= other.end_s;
    });
    return !overlaps && add_outage(outage, [](double) { return true; });
  }

  bool draw_harmless_event(Draft& draft) {
    switch (chooser_.draw_count(0, 4)) {
      case 0:
        set_action(draft, "clock_step",
                   chooser_.draw_item({"subscribers:50%", "gateway:*:0", "edge:*:*", "ingest:*:0"}));
        append_key(draft.keys, "offset_ms", "[-60000, 60000]");
        break;
      case 1:
        set_action(draft, "bitrate", "publisher:*");
        append_key(draft.keys, "percent", chooser_.draw_item({1, 10, 50}));
        break;
      case 2:
        set_action(draft, "impair", chooser_.draw_item({"access:50%", "venue_link:*:*"}));
        draft.keys += "loss_percent = 5\nloss_burst_packets = [1, 12]\n";
        break;
      case 3:
        // Short enough that a joiner still starts within 10 s.
        set_action(draft, "mute", "publisher:0");
        draft.duration_s = std::min(draft.duration_s, 1.5);
        return !std::exchange(has_muted_, true);
      default:
        set_action(draft, "change_port", "subscribers:50%");
        draft.duration_s = 0;
    }
    return true;
  }

  bool draw_join_or_leave(Draft& draft) {
    const bool is_join = joins_left_ > 0 && chooser_.draw_chance(0.7);
    const size_t count = is_join ? chooser_.draw_count(1, joins_left_) : 1;
    if (is_join) {
      joins_left_ -= count;
      duration_s_ = std::max(duration_s_, std::ceil(draft.time_s + kJoinDurationS));
    }
    draft.keys = fmt::format("action = \"{}\"\ncount = {}\nover_s = {}\n", is_join ? "join" : "leave", count,
                             chooser_.draw_number(0, 0.9));
    draft.duration_s = 0;
    return true;
  }

  // Saved packets survive the loss of one disk.
  bool draw_archive_event(Draft& draft) {
    if (topology_.archives == 0) return false;
    const std::string target = fmt::format("archive:{}", chooser_.draw_count(0, topology_.archives - 1));
    const size_t choice = chooser_.draw_count(0, 6);
    if (choice == 0) {
      draft.keys = "action = \"replay\"\ncount = 2\n";
      draft.duration_s = 0;
    } else if (choice == 1 && !std::exchange(has_lost_disk_, true)) {
      set_action(draft, chooser_.draw_item({"wipe_disk", "damage_disk"}), target);
    } else if (choice == 2) {
      draw_link_fault(draft, target);
    } else if (choice == 3) {
      set_action(draft, "pause", target);
    } else if (choice == 6) {
      draw_capacity_fault(draft, target);
    } else {
      set_action(draft, "kill", choice == 4 ? "archive:*" : target);
      append_key(draft.keys, "power_loss", chooser_.draw_chance(0.8));
    }
    return true;
  }

  bool draw_blackout(Draft& draft) {
    const auto [action, target] = draw_blackout_target(chooser_);
    set_action(draft, action, target);
    append_key(draft.keys, "gaps_allowed", true);
    return has_blackout_ = true;
  }

  Outage make_outage(const Draft& draft, Tier tier, size_t member_count) {
    return {tier, std::nullopt, chooser_.draw_count(0, member_count - 1), draft.time_s - network_.delay_s,
            draft.time_s + draft.duration_s};
  }

  size_t count_healthy(Tier tier, size_t group, size_t member_count, double time_s) const {
    size_t count = 0;
    for (size_t index = 0; index < member_count; ++index) {
      count += std::none_of(outages_.begin(), outages_.end(), [&](const Outage& outage) {
        return outage.tier == tier && outage.group.value_or(group) == group &&
               (outage.index == index || outage.index == kAllMembers) && outage.begin_s <= time_s &&
               time_s <= outage.end_s;
      });
    }
    return count;
  }

  // Keeps `outage` if `is_healthy` then holds at all times. Health worsens only where an outage begins.
  template <class Predicate>
  bool add_outage(const Outage& outage, const Predicate& is_healthy) {
    outages_.push_back(outage);
    if (std::all_of(outages_.begin(), outages_.end(), [&](const Outage& other) { return is_healthy(other.begin_s); }))
      return true;
    outages_.pop_back();
    return false;
  }

  static constexpr size_t kAllMembers = ~size_t{0};

  const RandomTopology& network_;
  const Topology& topology_;
  Chooser& chooser_;
  size_t joins_left_;
  double duration_s_;
  bool has_blackout_ = false;
  bool has_standbys_ = false;
  bool has_muted_ = false;
  bool has_lost_disk_ = false;
  std::string uplink_tables_;
  std::vector<Outage> outages_;
  std::vector<std::pair<double, std::string>> events_;
};

}  // namespace

std::string RandomScenario::get_text() const { return std::accumulate(events.begin(), events.end(), tables); }

RandomScenario generate_scenario(uint64_t seed) {
  Chooser chooser(seed);
  const RandomTopology network = generate_topology(chooser);
  FaultGenerator generator(network, chooser);
  RandomScenario scenario{.tables = network.text, .events = generator.generate_events()};
  const std::string_view feeds_header = "[feeds]\n";
  if (generator.has_standbys())
    scenario.tables.insert(scenario.tables.find(feeds_header) + feeds_header.size(), "publishers_per_feed = 2\n");
  scenario.tables.insert(
      0, fmt::format("name = \"random-{0}\"\nseed = {0}\nduration_s = {1}\n", seed, generator.get_duration_s()));
  scenario.tables += generator.get_uplink_tables();
  scenario.tables += "\n[expect]\nmax_missed_packets = 0\n";
  // A region that has lost an edge may refuse for capacity, and a subscription may be unable to start within 10 s.
  if (!generator.has_blackout() && !network.topology.edge_uplink_mbps)
    append_key(scenario.tables, "min_admitted_percent", 100);
  return scenario;
}

RandomScenario generate_billing_scenario(uint64_t seed) {
  RandomScenario scenario = generate_scenario(seed);
  // The records do not depend on the bitrate, and the simulation's CPU time does.
  const size_t bitrate_offset = scenario.tables.find("bitrate_mbps");
  scenario.tables.replace(bitrate_offset, scenario.tables.find('\n', bitrate_offset) - bitrate_offset,
                          "bitrate_mbps = [0.15, 0.3]");
  Chooser chooser(mix_bits(seed));
  for (size_t count = chooser.draw_count(1, 3); count > 0; --count) {
    // Every scenario lasts at least 12 s.
    std::string text = fmt::format("\n[[events]]\nat_s = {}\n", chooser.draw_number(1, 11));
    const auto [action, target] = draw_blackout_target(chooser);
    text += fmt::format("action = \"{}\"\ntarget = \"{}\"\ngaps_allowed = true\n", action, target);
    if (action == "cut" && chooser.draw_chance(0.3))
      append_key(text, "direction", chooser.draw_item({"\"forward\"", "\"reverse\""}));
    append_key(text, "duration_s", chooser.draw_number(0.5, chooser.draw_item({3.0, 8.0, 15.0})));
    scenario.events.push_back(std::move(text));
  }
  return scenario;
}

}  // namespace feedrelay::lab
