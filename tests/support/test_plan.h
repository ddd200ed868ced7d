// Small plans for the lab's tests.
#pragma once

#include <stdexcept>
#include <string>

#include "lab/scenario/plan.h"

namespace feedrelay::lab {

// Three regions, two paths and one feed per venue. Subscription i is in region i % 3. Its last table is [subscribers].
inline const std::string kTestScenario = R"(name = "test"
duration_s = 20
[topology]
venues = 3
ingests_per_venue = 2
regions = 3
gateways_per_region = 2
edges_per_region = 4
archives = 3
[feeds]
count = 3
bitrate_mbps = 2
gop_ms = 1000
keyframe_ratio = 8
keyframes_aligned = true
[[paths]]
rtt_ms = 100
[[paths]]
rtt_ms = 120
[subscribers]
subscriptions = 30
)";

inline std::string replace_text(std::string text, const std::string& old_text, const std::string& new_text) {
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

// `tables` are inline tables, separated by commas.
inline std::string add_events(const std::string& tables, const std::string& text = kTestScenario) {
  return "events = [" + tables + "]\n" + text;
}

inline Plan make_test_plan(const std::string& text = kTestScenario) {
  const Result<Scenario> scenario = parse_scenario(text, "test.toml");
  if (!scenario) throw std::invalid_argument(scenario.error().message);
  return make_plan(*scenario);
}

inline size_t find_node_index(const Plan& plan, std::string_view target_name) {
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    if (plan.nodes[index].target_name == target_name) return index;
  }
  throw std::invalid_argument("no such node");
}

}  // namespace feedrelay::lab
