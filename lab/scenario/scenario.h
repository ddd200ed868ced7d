// A scenario file as plain values, before anything is drawn from the seed. docs/lab.md describes the keys.
// Throughout the lab, a Duration called a time is true time since scenario time zero.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/error.h"
#include "core/base/ids.h"
#include "core/base/random.h"
#include "core/config/network_config.h"

namespace feedrelay::lab {

// The end of an event that is never undone.
inline constexpr Duration kForever = kNever.time_since_epoch();

inline constexpr Duration kFrameInterval = 20ms;
inline constexpr Duration kThrottlePeriod = 10ms;
inline constexpr size_t kSimulatedSocketBufferBytes = size_t{4} << 20;

// A number, or a [min, max] pair from which each item draws its own value.
struct NumberRange {
  double minimum = 0;
  double maximum = 0;

  NumberRange(double value = 0) : minimum(value), maximum(value) {}
  NumberRange(double low, double high) : minimum(low), maximum(high) {}
  double get_mean() const { return (minimum + maximum) / 2; }
  double draw_value(Random& random) const { return minimum + (maximum - minimum) * random.draw_fraction(); }
};

enum LinkKey : uint8_t {
  kRttMs,
  kJitterMs,
  kLossPercent,
  kLossBurstPackets,
  kReorderPercent,
  kDuplicatePercent,
  kRateMbps,
  kQueueMs,
  kMtuBytes,
  kPolicerMbps,
  kPolicerBurstMs,
  kLinkKeyCount,
};

// The link keys that a table sets, indexed by LinkKey.
using LinkSettings = std::array<std::optional<NumberRange>, kLinkKeyCount>;

// The lowest rate that the rate limit and the policer of `settings` can have, or that of kUnlimitedRate.
inline double get_min_mbps(const LinkSettings& settings) {
  const NumberRange unlimited = kUnlimitedRate.to_mbps();
  return std::min(settings[kRateMbps].value_or(unlimited).minimum, settings[kPolicerMbps].value_or(unlimited).minimum);
}

struct Topology {
  size_t venues = 1;
  size_t ingests_per_venue = 2;
  size_t regions = 1;
  size_t gateways_per_region = 2;
  size_t edges_per_region = 2;
  size_t archives = 0;
  std::optional<double> edge_uplink_mbps;
  double edge_queue_ms = 50;
  std::optional<double> gateway_uplink_mbps;
  std::optional<double> ingest_uplink_mbps;
  size_t relay_workers = 0;  // 0: the host chooses.
  // The rest is for the simulator only.
  double media_cost_factor = 1;   // Multiplies a node's CPU time for each media datagram.
  double client_cost_factor = 1;  // The same for publishers and subscribers.
  // Unset: each thread has a core of its own.
  std::optional<double> shared_cores;  // For all nodes together.
  bool has_preempted_edges = false;    // Only edges wait for the shared cores. Subscribers use them too.
  std::optional<double> site_cores;    // For each site.
  std::optional<double> venue_cores;   // For the publishers of each venue, and as many for its standbys.
  size_t socket_buffer_bytes = kSimulatedSocketBufferBytes;

  // The configured `uplink_mbps` of the nodes with `role`.
  std::optional<double> find_uplink_mbps(Role role) const {
    if (role == Role::kEdge) return edge_uplink_mbps;
    if (role == Role::kGateway) return gateway_uplink_mbps;
    return role == Role::kIngest ? ingest_uplink_mbps : std::nullopt;
  }
};

struct FeedSettings {
  size_t count = 0;
  NumberRange bitrate_mbps = 1;
  NumberRange gop_ms = 1000;
  NumberRange keyframe_ratio = 1;
  NumberRange payload_bytes = 1316;
  bool keyframes_aligned = false;
  Sequence min_start_sequence = 0;
  Sequence max_start_sequence = 0;
  size_t publishers_per_feed = 1;
};

struct ExternalFeed {
  std::string name;
  size_t venue = 0;
  NumberRange bitrate_mbps;
};

enum class Action : uint8_t {
  kCut,
  kImpair,
  kFlap,
  kKill,
  kPause,
  kWipeDisk,
  kClockStep,
  kBitrate,
  kStall,
  kJoin,
  kLeave,
  kReplay,
  kDrain,       // A relay drains and exits, as on SIGTERM; it restarts when the event is undone.
  kChangePort,  // A subscriber's source port changes, as after a NAT rebinding.
  kMute,        // A publisher's encoder sends nothing.
  kDamageDisk,  // Bytes of an archive's files are inverted, and until it is undone some syncs and reads fail.
  kThrottleCpu,
  kSteal,  // A hypervisor takes all cores of a host, for a part of each period.
};

enum class Direction : uint8_t { kBoth, kForward, kReverse };

enum class TargetKind : uint8_t {
  kNone,
  kPath,
  kVenueLink,
  kIngest,
  kGateway,
  kEdge,
  kArchive,
  kPublisher,
  kAccess,
  kSubscribers,
  kUplink,
};

// An empty position is `*`.
struct Target {
  TargetKind kind = TargetKind::kNone;
  std::optional<size_t> group;  // The venue or region, in targets with two positions.
  std::optional<size_t> index;
  std::optional<double> percent;          // In place of `index`.
  std::optional<size_t> publisher_index;  // Among the publishers of feed `index`.

  bool matches(TargetKind item_kind, size_t item_group, size_t item_index) const {
    return kind == item_kind && group.value_or(item_group) == item_group && index.value_or(item_index) == item_index;
  }
};

enum class HostRateKind : uint8_t {
  kLink,       // A queue beyond the host drops the excess.
  kShaper,     // The host's kernel refuses the sends, as behind tbf.
  kEgressCap,  // As kLink, but only for what the host sends to clients.
};

struct Event {
  Duration time{};
  std::optional<Duration> duration;
  Action action = Action::kCut;
  Target target;
  bool gaps_allowed = false;
  Direction direction = Direction::kBoth;     // cut, impair, flap.
  LinkSettings link;                          // impair.
  std::optional<NumberRange> host_rate_mbps;  // impair.
  HostRateKind host_rate_kind = HostRateKind::kLink;
  Duration period{};            // flap, steal.
  bool power_loss = false;      // kill.
  NumberRange offset_ms;        // clock_step.
  double percent = 100;         // bitrate, throttle_cpu, steal.
  size_t count = 0;             // join, leave, replay.
  Duration over{};              // join, leave.
  std::vector<size_t> feeds;    // join, replay. Empty: all.
  std::vector<size_t> regions;  // join, and path targets. Empty: all.

  Duration get_end_time() const { return duration ? time + *duration : kForever; }
  bool is_link_fault() const { return action == Action::kCut || action == Action::kImpair || action == Action::kFlap; }
  bool stops_process() const {
    return action == Action::kKill || action == Action::kWipeDisk || action == Action::kDrain;
  }
  bool has_link_keys() const {
    return std::any_of(link.begin(), link.end(), [](const auto& value) { return value.has_value(); });
  }
  bool limits_cpu() const { return action == Action::kThrottleCpu || action == Action::kSteal; }
  bool reduces_cpu() const { return action == Action::kSteal || (action == Action::kThrottleCpu && percent < 100); }
  bool pauses_process() const { return action == Action::kPause || action == Action::kStall; }
  // Whether a path target covers the paths between two regions.
  bool covers_regions(size_t first, size_t second) const {
    return regions.empty() || (regions[0] == first && regions[1] == second) ||
           (regions[0] == second && regions[1] == first);
  }
};

struct Expectations {
  uint64_t max_missed_packets = 0;
  std::optional<double> min_admitted_percent;
  std::optional<double> max_backbone_overhead;
  std::optional<double> max_backbone_overhead_2s;
  std::optional<double> max_access_overhead;
  std::optional<double> max_relay_amplification;
  double max_suspended_percent = 0;
};

struct Scenario {
  std::string text;  // What it was parsed from.
  std::string name;
  uint64_t seed = 0;
  Duration duration{};
  Duration delay = 2500ms;
  BondingMode bonding = BondingMode::kAuto;
  bool damps_paths = true;
  bool suppresses_reports = true;
  Topology topology;
  FeedSettings feeds;
  std::vector<ExternalFeed> external_feeds;
  std::vector<LinkSettings> paths;
  std::vector<LinkSettings> uplinks;  // Each publisher and each subscriber has its own instance of each.
  LinkSettings venue_links;
  LinkSettings access_links;
  NumberRange clock_offset_ms;
  NumberRange clock_drift_ppm;
  size_t rights_holders = 1;
  size_t subscriptions = 0;
  double zipf_exponent = 0;
  bool shared_sites = false;
  bool process_per_feed = false;  // The feeds of a shared site have no common SiteBudget.
  // Among all subscriptions, those of joins too.
  size_t srt_sockets = 0;
  size_t srt_groups = 0;
  std::vector<Event> events;
  Expectations expect;
};

std::string get_feed_name(size_t feed_index);
// Describes the first key or action of `scenario` that only the simulator supports.
std::optional<std::string_view> find_simulation_only_feature(const Scenario& scenario);

// Errors name `file_name` and the line.
Result<Scenario> parse_scenario(const std::string& text, const std::string& file_name);
Result<Scenario> load_scenario(const std::string& path);

}  // namespace feedrelay::lab
