// A small network for simulation tests.
#pragma once

#include <gtest/gtest.h>

#include "lab/simulate/log_context.h"
#include "lab/simulate/simulation.h"
#include "tests/support/test_plan.h"
#include "tests/support/test_report.h"

namespace feedrelay::lab {

// One feed from region 0. Subscription i is in region i % 2. The members are TOML keys; tables are inline.
struct SmallNetwork {
  double duration_s = 20;
  std::string top_level;
  std::string topology = "ingests_per_venue = 2, gateways_per_region = 2, edges_per_region = 2";
  std::string feed = "bitrate_mbps = 2, gop_ms = 1000, keyframe_ratio = 8";
  std::string paths = "{rtt_ms = 150, loss_percent = 1}, {rtt_ms = 170, loss_percent = 3, loss_burst_packets = 5}";
  std::string access_links = "rtt_ms = 30, loss_percent = 1";
  size_t subscription_count = 4;
  std::string events;
  std::string expect = "min_admitted_percent = 100";

  Plan make_plan() const {
    return make_test_plan(fmt::format(
        "name = \"test\"\nduration_s = {}\n{}\ntopology = {{venues = 1, regions = 2, {}}}\nfeeds = {{count = 1, {}}}\n"
        "paths = [{}]\nvenue_links = {{rtt_ms = 10, loss_percent = 0.3}}\naccess_links = {{{}}}\n"
        "subscribers = {{subscriptions = {}}}\nevents = [{}]\nexpect = {{{}}}\n",
        duration_s, top_level, topology, feed, paths, access_links, subscription_count, events, expect));
  }
  Report simulate(const SimulationOptions& options = {}) const { return Simulation(make_plan(), options).finish(); }
};

inline const bool kIsLoggingConfigured = (configure_simulation_logging(), true);

inline Host find_node(const Plan& plan, std::string_view target_name) {
  return {Host::Kind::kNode, find_node_index(plan, target_name)};
}

inline double get_max_release_error_ms(const Report& report) { return report["release_error_ms"]["max"].get<double>(); }

}  // namespace feedrelay::lab
