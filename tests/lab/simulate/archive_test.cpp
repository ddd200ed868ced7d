// Saving and replay in the simulator.
#include "lab/simulate/persistent_disk.h"
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

SmallNetwork make_archived_network(std::string events) {
  SmallNetwork network{.subscription_count = 2, .events = std::move(events)};
  network.topology += ", archives = 3";
  return network;
}

void expect_complete_recording(const Report& report) {
  expect_pass(report);
  EXPECT_GT(report["archive"]["saved_packets"], 3700);
  EXPECT_EQ(report["archive"]["unsaved_packets"], 0);
}

TEST(SimulatedArchiveTest, RecordsAndReplaysAcrossACounterWrapAndAVenueBlackout) {
  SmallNetwork network = make_archived_network(
      R"({at_s = 4, action = "cut", target = "venue_link:0:*", duration_s = 6, gaps_allowed = true},
                                                  {at_s = 12, action = "replay", count = 2})");
  network.feed += fmt::format(", start_sequence = {}", (uint64_t{1} << 32) - 1000);
  expect_complete_recording(network.simulate());
}

TEST(SimulatedArchiveTest, LosesNothingWhenEachDiskIsLostInTurn) {
  expect_complete_recording(
      make_archived_network(R"({at_s = 4, action = "wipe_disk", target = "archive:0", duration_s = 1},
                                                     {at_s = 10, action = "damage_disk", target = "archive:1", duration_s = 1},
                                                     {at_s = 17, action = "wipe_disk", target = "archive:2", duration_s = 1})")
          .simulate());
}

TEST(SimulatedArchiveTest, SurvivesPowerLossOnAllArchivesOnlyIfTheirDisksSync) {
  const Plan plan =
      make_archived_network(R"({at_s = 10, action = "kill", target = "archive:*", duration_s = 2, power_loss = true})")
          .make_plan();
  expect_complete_recording(Simulation(plan).finish());

  Simulation simulation(plan);
  for (const size_t node : plan.events[0].nodes)
    simulation.get_archive_disk(node).get_conditions().ignores_syncs = true;
  const Report report = simulation.finish();
  expect_failure(report, "saved, but not returned");
  EXPECT_GT(report["archive"]["lost_packets"], 0);
}

}  // namespace
}  // namespace feedrelay::lab
