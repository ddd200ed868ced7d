#include "lab/scenario/scenario.h"

#include <limits>
#include <set>

#include "lab/scenario/event_parser.h"
#include "lab/scenario/value_parser.h"
#include "operations/admin/config_file.h"
#include "operations/admin/config_values.h"
#include "operations/admin/text_file.h"
#include "roles/protocol/publish_messages.h"
#include "transport/connection/connection.h"

namespace feedrelay::lab {
namespace {

constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();
constexpr double kMaxBitrateMbps = 10'000;
constexpr double kMinCores = 0.001;
constexpr double kMaxCores = 10'000;

Topology parse_topology(TomlValue table) {
  Topology topology;
  topology.venues = parse_count(table["venues"], 1, 1000);
  topology.ingests_per_venue = parse_count(table["ingests_per_venue"], 1, 16);
  topology.regions = parse_count(table["regions"], 1, 16);
  topology.gateways_per_region = parse_count(table["gateways_per_region"], 1, 64);
  topology.edges_per_region = parse_count(table["edges_per_region"], 1, 10'000);
  if (const auto value = table["archives"]) {
    topology.archives = parse_count(value, 0, 64);
    if (topology.archives == 1) value.reject("must be 0, or at least 2: saving a packet takes two archives");
  }
  if (const auto value = table["edge_uplink_mbps"]) topology.edge_uplink_mbps = value.get_number(0.001, kMaxRateMbps);
  if (const auto value = table["gateway_uplink_mbps"])
    topology.gateway_uplink_mbps = value.get_number(0.001, kMaxRateMbps);
  if (const auto value = table["ingest_uplink_mbps"])
    topology.ingest_uplink_mbps = value.get_number(0.001, kMaxRateMbps);
  if (const auto value = table["edge_queue_ms"]) topology.edge_queue_ms = value.get_number(0, kMaxMilliseconds);
  if (const auto value = table["relay_workers"]) topology.relay_workers = parse_count(value, 1, 64);
  if (const auto value = table["media_cost_factor"]) topology.media_cost_factor = value.get_number(1, 10'000);
  if (const auto value = table["client_cost_factor"]) topology.client_cost_factor = value.get_number(1, 10'000);
  if (const auto value = table["shared_cores"]) topology.shared_cores = value.get_number(kMinCores, kMaxCores);
  if (const auto value = table["preempted_edges"]) {
    topology.has_preempted_edges = value.get_bool();
    if (!topology.shared_cores) value.reject("needs shared_cores");
  }
  if (const auto value = table["site_cores"]) topology.site_cores = value.get_number(kMinCores, kMaxCores);
  if (const auto value = table["venue_cores"]) topology.venue_cores = value.get_number(kMinCores, kMaxCores);
  if (const auto value = table["socket_buffer_kib"])
    topology.socket_buffer_bytes = parse_count(value, 2, 1 << 20) << 10;
  return topology;
}

FeedSettings parse_feeds(TomlValue table) {
  FeedSettings feeds;
  if (!table) return feeds;
  feeds.count = parse_count(table["count"], 0, 10'000);
  if (const auto value = table["bitrate_mbps"]; value || feeds.count > 0) {
    feeds.bitrate_mbps = parse_range(value, 0.001, kMaxBitrateMbps);
  }
  if (const auto value = table["gop_ms"]) feeds.gop_ms = parse_range(value, 20, kMaxMilliseconds);
  if (const auto value = table["keyframe_ratio"]) feeds.keyframe_ratio = parse_range(value, 1, 1000);
  if (const auto value = table["payload_bytes"]) feeds.payload_bytes = parse_range(value, 1, kMaxPayloadBytes);
  if (const auto value = table["keyframes_aligned"]) feeds.keyframes_aligned = value.get_bool();
  if (const auto value = table["publishers_per_feed"]) feeds.publishers_per_feed = parse_count(value, 1, 2);
  if (const auto value = table["start_sequence"]) {
    const auto [minimum, maximum] = split_pair(value);
    feeds.min_start_sequence = parse_count(minimum, 0, kMaxInteger);
    feeds.max_start_sequence = parse_count(maximum, static_cast<int64_t>(feeds.min_start_sequence), kMaxInteger);
  }
  return feeds;
}

// Rejects feeds that a publisher would not take, at the least favorable end of each range.
void check_publisher_limits(TomlValue table, const Scenario& scenario) {
  const FeedSettings& feeds = scenario.feeds;
  if (feeds.count == 0) return;
  const DataRate bitrate = DataRate::from_mbps(feeds.bitrate_mbps.maximum);
  const double payload_bytes = (feeds.payload_bytes.minimum + feeds.payload_bytes.maximum) / 2;
  const DataRate wire_rate = bitrate * (1 + kMediaOverheadBytes / payload_bytes);
  const double keyframe_bytes =
      wire_rate.get_bytes(kFrameInterval) *
      std::min(feeds.keyframe_ratio.maximum, feeds.gop_ms.maximum / to_milliseconds(kFrameInterval));
  const double excess_bytes = std::max(0.0, (wire_rate - bitrate * kMaxBitrateFactor).get_bytes(scenario.duration));
  if (keyframe_bytes + excess_bytes > kMaxInputBurstBytes) {
    table["bitrate_mbps"].reject(fmt::format(
        "with {} bytes of headers per packet, a publisher takes {} times this rate after a burst of {:.1f} MB, but "
        "this payload_bytes, keyframe_ratio and duration_s need {:.1f} MB",
        kMediaOverheadBytes, kMaxBitrateFactor, kMaxInputBurstBytes / 1e6, (keyframe_bytes + excess_bytes) / 1e6));
  }
  if (const double packet_count = bitrate.get_bytes(scenario.delay) / payload_bytes;
      packet_count > kMaxPacketsPerDelay) {
    table["bitrate_mbps"].reject(fmt::format("a feed would have {:.0f} packets within delay_ms; the limit is {}",
                                             packet_count, kMaxPacketsPerDelay));
  }
}

void parse_external_feeds(TomlValue array, Scenario& scenario) {
  std::set<std::string> names;
  for (size_t index = 0; index < scenario.feeds.count; ++index) names.insert(get_feed_name(index));
  for (const TomlValue table : array.get_elements()) {
    ExternalFeed& feed = scenario.external_feeds.emplace_back();
    feed.name = read_name(table["name"]);
    if (!names.insert(feed.name).second) table["name"].reject("another feed has this name");
    feed.venue = parse_index(table["venue"], scenario.topology.venues);
    feed.bitrate_mbps = parse_range(table["bitrate_mbps"], 0.001, kMaxBitrateMbps);
  }
}

void parse_links(TomlValue root, Scenario& scenario) {
  for (const TomlValue table : root["paths"].get_elements()) scenario.paths.push_back(parse_link_settings(table));
  if (scenario.paths.size() > kMaxPaths) root["paths"].reject(fmt::format("at most {} paths are supported", kMaxPaths));
  for (const TomlValue table : root["uplinks"].get_elements()) scenario.uplinks.push_back(parse_link_settings(table));
  if (scenario.uplinks.size() > kMaxPaths)
    root["uplinks"].reject(fmt::format("at most {} uplinks are supported", kMaxPaths));
  if (scenario.paths.empty() && scenario.topology.regions > 1) root["paths"].reject("several regions need a path");
  scenario.venue_links = parse_link_settings(root["venue_links"]);
  scenario.access_links = parse_link_settings(root["access_links"]);
}

void parse_subscribers(TomlValue table, Scenario& scenario) {
  scenario.rights_holders = scenario.topology.regions;
  if (const auto value = table["rights_holders"]) scenario.rights_holders = parse_count(value, 1, kMaxSubscriptions);
  if (const auto value = table["zipf_exponent"]) scenario.zipf_exponent = value.get_number(0, 100);
  if (const auto value = table["shared_sites"]) scenario.shared_sites = value.get_bool();
  if (const auto value = table["process_per_feed"]) {
    scenario.process_per_feed = value.get_bool();
    if (scenario.process_per_feed && !scenario.shared_sites) value.reject("it requires shared_sites = true");
  }
  if (const auto value = table["subscriptions"]) {
    scenario.subscriptions = parse_count(value, 0, kMaxSubscriptions);
    if (scenario.subscriptions > 0 && scenario.feeds.count == 0) value.reject("there is no synthetic feed");
  }
}

void parse_srt_callers(TomlValue table, Scenario& scenario) {
  size_t remaining_count = scenario.subscriptions;
  for (const Event& event : scenario.events) remaining_count += event.action == Action::kJoin ? event.count : 0;
  for (const auto& [key, count] :
       {std::pair("srt_sockets", &scenario.srt_sockets), std::pair("srt_groups", &scenario.srt_groups)}) {
    const TomlValue value = table[key];
    if (!value) continue;
    *count = parse_count(value, 0, remaining_count);
    remaining_count -= std::min(*count, remaining_count);
    if (scenario.shared_sites || scenario.feeds.publishers_per_feed > 1)
      value.reject("SRT callers cannot be combined with shared_sites or with standby publishers");
  }
}

Expectations parse_expectations(TomlValue table) {
  Expectations expect;
  if (const auto value = table["max_missed_packets"]) expect.max_missed_packets = parse_count(value, 0, kMaxInteger);
  if (const auto value = table["min_admitted_percent"]) expect.min_admitted_percent = value.get_number(0, 100);
  if (const auto value = table["max_backbone_overhead"]) expect.max_backbone_overhead = value.get_number(0, 1e6);
  if (const auto value = table["max_backbone_overhead_2s"]) expect.max_backbone_overhead_2s = value.get_number(0, 1e6);
  if (const auto value = table["max_access_overhead"]) expect.max_access_overhead = value.get_number(0, 1e6);
  if (const auto value = table["max_relay_amplification"]) expect.max_relay_amplification = value.get_number(0, 1e6);
  if (const auto value = table["max_suspended_percent"]) expect.max_suspended_percent = value.get_number(0, 100);
  return expect;
}

void parse_top_level(TomlValue root, Scenario& scenario) {
  scenario.name = root["name"].get_string();
  if (const auto value = root["seed"]) scenario.seed = parse_count(value, 0, kMaxInteger);
  scenario.duration = parse_seconds(root["duration_s"], 0.02);
  if (const auto value = root["delay_ms"]) scenario.delay = read_delay(value);
  if (const auto value = root["bonding"]) scenario.bonding = read_bonding_mode(value);
  if (const auto value = root["damps_paths"]) scenario.damps_paths = value.get_bool();
  if (const auto value = root["suppresses_reports"]) scenario.suppresses_reports = value.get_bool();
}

}  // namespace

std::string get_feed_name(size_t feed_index) { return fmt::format("feed-{}", feed_index); }

std::optional<std::string_view> find_simulation_only_feature(const Scenario& scenario) {
  for (const Event& event : scenario.events) {
    if (event.action == Action::kDamageDisk) return "the action damage_disk";
    if (event.action == Action::kSteal) return "the action steal";
    if (event.host_rate_kind == HostRateKind::kShaper) return "host_rate_kind = \"shaper\"";
    if (event.action == Action::kThrottleCpu && event.target.kind == TargetKind::kSubscribers)
      return "the action throttle_cpu on subscribers";
  }
  const Topology& topology = scenario.topology;
  if (!scenario.uplinks.empty()) return "[[uplinks]]";
  if (topology.media_cost_factor != 1) return "media_cost_factor";
  if (topology.client_cost_factor != 1) return "client_cost_factor";
  if (topology.shared_cores) return "shared_cores";
  if (topology.site_cores) return "site_cores";
  if (topology.venue_cores) return "venue_cores";
  if (topology.socket_buffer_bytes != kSimulatedSocketBufferBytes) return "socket_buffer_kib";
  return std::nullopt;
}

Result<Scenario> parse_scenario(const std::string& text, const std::string& file_name) {
  const auto document = TomlDocument::parse(text, file_name);
  if (!document) return tl::unexpected(document.error());
  const TomlValue root = document->get_root();

  Scenario scenario{.text = text};
  parse_top_level(root, scenario);
  scenario.topology = parse_topology(root["topology"]);
  scenario.feeds = parse_feeds(root["feeds"]);
  check_publisher_limits(root["feeds"], scenario);
  parse_external_feeds(root["external_feeds"], scenario);
  parse_links(root, scenario);
  if (const auto value = root["clocks"]["offset_ms"]) scenario.clock_offset_ms = parse_clock_offset(value);
  if (const auto value = root["clocks"]["drift_ppm"]) scenario.clock_drift_ppm = parse_range(value, -10'000, 10'000);
  parse_subscribers(root["subscribers"], scenario);
  for (const TomlValue table : root["events"].get_elements()) scenario.events.push_back(parse_event(table, scenario));
  parse_srt_callers(root["subscribers"], scenario);
  scenario.expect = parse_expectations(root["expect"]);
  return document->finish().map([&] { return std::move(scenario); });
}

Result<Scenario> load_scenario(const std::string& path) {
  return read_text_file(path).and_then([&](const std::string& text) { return parse_scenario(text, path); });
}

}  // namespace feedrelay::lab
