#include "lab/simulate/random_topology.h"

#include <algorithm>
#include <limits>

#include "core/wire/packet.h"

namespace feedrelay::lab {
namespace {

// Six round trips must fit in four fifths of the delay.
constexpr double kDelayPerRoundTrip = 6 / 0.8;
// What reordering and the hosts may add to a link's round trip.
constexpr double kRoundTripSlackMs = 2;
constexpr double kMaxJitterMs = 8;
constexpr double kMinRateMbps = 4;

// A rate with at least the headroom of a healthy path.
double draw_rate(Chooser& chooser, double required_mbps) {
  return std::ceil(std::max(kMinRateMbps, required_mbps * chooser.draw_number(1.25, 3)));
}

// Returns the link's longest round trip.
double append_link_keys(std::string& text, Chooser& chooser, double max_rtt_ms, double required_mbps,
                        double rate_chance) {
  const double rtt_ms = chooser.draw_number(1, max_rtt_ms);
  const double jitter_ms = chooser.draw_chance(0.7) ? chooser.draw_number(0, kMaxJitterMs) : 0;
  append_key(text, "rtt_ms", fmt::format("[{:.3f}, {}]", rtt_ms * chooser.draw_number(0.5, 0.99), rtt_ms));
  append_key(text, "jitter_ms", jitter_ms);
  append_key(text, "loss_percent", chooser.draw_item({0.0, 0.2, 1.0, 3.0, 5.0}));
  if (chooser.draw_chance(0.5)) append_key(text, "loss_burst_packets", chooser.draw_count(2, 12));
  if (chooser.draw_chance(0.3)) append_key(text, "reorder_percent", chooser.draw_number(0, 3));
  if (chooser.draw_chance(0.3)) append_key(text, "duplicate_percent", chooser.draw_number(0, 3));
  if (chooser.draw_chance(rate_chance)) {
    append_key(text, "rate_mbps", draw_rate(chooser, required_mbps));
    append_key(text, "queue_ms", chooser.draw_item({20, 50, 100}));
  }
  return rtt_ms + 2 * jitter_ms + kRoundTripSlackMs;
}

// Returns the highest rate of a feed on the wire.
double append_feeds(std::string& text, Chooser& chooser, size_t feed_count) {
  const double bitrate_mbps = chooser.draw_item({0.3, 1.0, 2.0, 3.0, 8.0});
  const auto [min_payload, max_payload] =
      chooser.draw_item<std::pair<int, int>>({{1316, 1316}, {1316, 1316}, {188, 1316}, {564, 564}, {1400, 1400}});
  const int64_t wrap = chooser.draw_item<int64_t>(
      {0, 0, 1 << 16, int64_t{1} << 31, int64_t{1} << 32, std::numeric_limits<int64_t>::max()});
  text += "\n[feeds]\n";
  append_key(text, "count", feed_count);
  append_key(text, "bitrate_mbps", fmt::format("[{}, {}]", bitrate_mbps / 2, bitrate_mbps));
  append_key(text, "gop_ms", chooser.draw_item({"500", "[1000, 2000]", "2000"}));
  append_key(text, "keyframe_ratio", chooser.draw_item({1, 4, 8}));
  append_key(text, "payload_bytes", fmt::format("[{}, {}]", min_payload, max_payload));
  append_key(text, "keyframes_aligned", chooser.draw_chance(0.3));
  if (wrap > 0) append_key(text, "start_sequence", fmt::format("[{}, {}]", wrap - 2000, wrap));
  return bitrate_mbps * (1 + 2.0 * kMediaOverheadBytes / (min_payload + max_payload));
}

void append_topology(RandomTopology& result, Chooser& chooser, double subscribed_mbps, double feed_mbps) {
  Topology& topology = result.topology;
  topology.venues = chooser.draw_count(1, result.feed_count);
  topology.ingests_per_venue = chooser.draw_item({1, 2, 2, 2, 3});
  topology.regions = chooser.draw_item({1, 2, 2, 3, 3});
  topology.gateways_per_region = chooser.draw_item({1, 2, 2, 2, 3});
  topology.edges_per_region = chooser.draw_item({1, 2, 2, 3, 4});
  topology.archives = chooser.draw_item({0, 0, 0, 0, 2, 3});
  result.text += fmt::format(
      "\n[topology]\nvenues = {}\ningests_per_venue = {}\nregions = {}\ngateways_per_region = {}\n"
      "edges_per_region = {}\narchives = {}\n",
      topology.venues, topology.ingests_per_venue, topology.regions, topology.gateways_per_region,
      topology.edges_per_region, topology.archives);
  if (chooser.draw_chance(0.25)) append_key(result.text, "relay_workers", chooser.draw_count(2, 4));
  if (topology.edges_per_region == 1 || !chooser.draw_chance(0.3)) return;
  // Subscriptions are indivisible, so each edge has room for one more than its share.
  topology.edge_uplink_mbps =
      draw_rate(chooser, subscribed_mbps / static_cast<double>(topology.edges_per_region - 1) + feed_mbps);
  append_key(result.text, "edge_uplink_mbps", *topology.edge_uplink_mbps);
}

// Returns the longest round trip of a chain.
double append_links(RandomTopology& result, Chooser& chooser, double feed_mbps) {
  // Saving may carry one more copy to each archive.
  const double total_mbps = feed_mbps * static_cast<double>(result.feed_count * (1 + result.topology.archives));
  const double scale = chooser.draw_item({0.2, 1.0, 1.0});
  result.path_count = result.topology.regions > 1 ? chooser.draw_count(1, 4) : 0;
  result.allows_detour = result.topology.regions > 2 && chooser.draw_chance(0.6);
  double path_ms = 0;
  for (size_t index = 0; index < result.path_count; ++index) {
    result.text += "\n[[paths]]\n";
    path_ms = std::max(path_ms, append_link_keys(result.text, chooser, 200 * scale, total_mbps, 0.3));
  }
  result.text += "\n[venue_links]\n";
  const double venue_ms = append_link_keys(result.text, chooser, 30 * scale, total_mbps, 0.1);
  result.text += "\n[access_links]\n";
  const double access_ms = append_link_keys(result.text, chooser, 80 * scale, feed_mbps, 0.1);
  return venue_ms + path_ms * (result.allows_detour ? 2 : 1) + access_ms;
}

}  // namespace

RandomTopology generate_topology(Chooser& chooser) {
  RandomTopology result;
  result.feed_count = chooser.draw_count(1, 4);
  result.max_joins = chooser.draw_count(0, 8);
  const size_t subscription_count = chooser.draw_count(1, 9);
  const double feed_mbps = append_feeds(result.text, chooser, result.feed_count);
  append_topology(result, chooser, feed_mbps * static_cast<double>(subscription_count + result.max_joins), feed_mbps);
  const double min_delay_ms = std::ceil(kDelayPerRoundTrip * append_links(result, chooser, feed_mbps));
  const double delay_ms = std::max(min_delay_ms, chooser.draw_item({400.0, 1000.0, 2500.0, 2500.0, 4000.0}));
  result.delay_s = delay_ms / 1000;
  result.feed_mbps = feed_mbps;
  result.spare_round_trip_ms = (delay_ms - min_delay_ms) / kDelayPerRoundTrip;
  result.duration_s = static_cast<double>(chooser.draw_count(12, 24));
  if (chooser.draw_chance(0.6)) result.text += "\n[clocks]\noffset_ms = [-5000, 5000]\ndrift_ppm = [-100, 100]\n";
  result.text +=
      fmt::format("\n[subscribers]\nrights_holders = 6\nsubscriptions = {}\nzipf_exponent = 1\n", subscription_count);
  result.text.insert(0, fmt::format("delay_ms = {}\nbonding = \"{}\"\n", delay_ms,
                                    chooser.draw_item({"auto", "auto", "auto", "broadcast", "backup"})));
  return result;
}

size_t append_uplinks(std::string& text, const RandomTopology& network, Chooser& chooser) {
  // A chain has an uplink at each end.
  const double max_rtt_ms = std::min(network.spare_round_trip_ms / 2 - 2 * kMaxJitterMs - kRoundTripSlackMs, 120.0);
  if (max_rtt_ms < 2) return 0;
  const size_t count = chooser.draw_item({2, 2, 3, 4});
  const double required_mbps = network.feed_mbps * static_cast<double>(1 + network.topology.archives);
  for (size_t index = 0; index < count; ++index) {
    text += "\n[[uplinks]]\n";
    append_link_keys(text, chooser, max_rtt_ms, required_mbps, 0.5);
  }
  return count;
}

}  // namespace feedrelay::lab
