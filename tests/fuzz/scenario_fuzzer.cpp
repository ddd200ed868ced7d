// Scenario files: no input crashes the parser, and an accepted scenario has a plan whose indexes are in range.
#include "lab/scenario/plan.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay::lab;
  const auto scenario = parse_scenario(std::string(reinterpret_cast<const char*>(data), size), "scenario.toml");
  if (!scenario) return 0;
  // Large plans are valid, but slow the fuzzer down.
  size_t item_count = scenario->subscriptions + scenario->topology.regions * scenario->topology.edges_per_region;
  for (const Event& event : scenario->events) item_count += event.count;
  if (item_count > 2000) return 0;

  const Plan plan = make_plan(*scenario);
  for (const PlannedSubscription& subscription : plan.subscriptions) {
    FEEDRELAY_CHECK(subscription.feed < scenario->feeds.count && subscription.region < scenario->topology.regions);
  }
  return 0;
}
