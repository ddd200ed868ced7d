// The simulator itself.
#include "lab/simulate/world.h"
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

const SmallNetwork kFaultyNetwork{.duration_s = 10,
                                  .top_level = "clocks = {offset_ms = [-2000, 2000], drift_ppm = [-80, 80]}",
                                  .events = R"({at_s = 2, action = "kill", target = "gateway:*:0", duration_s = 2},
                 {at_s = 3, action = "join", count = 6, over_s = 1},
                 {at_s = 4, action = "pause", target = "edge:*:0", duration_s = 2},
                 {at_s = 5, action = "impair", target = "access:50%", duration_s = 2, loss_percent = 5},
                 {at_s = 8, action = "leave", count = 2})"};

// Everything but what the simulator itself consumed.
Report remove_resource_usage(Report report) {
  for (const char* key : {"cpu_seconds", "peak_rss_mb"}) report.erase(key);
  report["simulation"].erase("heap_mb");
  return report;
}

TEST(SimulationTest, RepeatsExactlyFromTheSeed) {
  const Report report = remove_resource_usage(kFaultyNetwork.simulate());
  expect_pass(report);
  EXPECT_EQ(remove_resource_usage(kFaultyNetwork.simulate()), report);
  SmallNetwork other = kFaultyNetwork;
  other.top_level += "\nseed = 1";
  EXPECT_NE(other.simulate()["simulation"]["trace_digest"], report["simulation"]["trace_digest"]);
}

TEST(SimulationTest, GivesTheSameResultOnAnyNumberOfThreads) {
  const Report report =
      remove_resource_usage(kFaultyNetwork.simulate({.thread_count = 1, .min_sharded_deliveries = 0}));
  expect_pass(report);
  EXPECT_EQ(remove_resource_usage(kFaultyNetwork.simulate({.thread_count = 3, .min_sharded_deliveries = 0})), report);
}

TEST(SimulationTest, DeliversThroughRelaysWithSeveralWorkers) {
  SmallNetwork network = kFaultyNetwork;
  network.topology += ", relay_workers = 3";
  expect_pass(network.simulate());
}

TEST(SimulationTest, FailsWhenAFaultRemovesEveryPathWithoutAnExcuse) {
  for (const char* fault :
       {R"("cut", target = "path:*")", R"("kill", target = "ingest:0:*")", R"("pause", target = "edge:1:*")",
        R"("stall", target = "subscribers:25%")", R"("cut", target = "access:25%")"}) {
    SCOPED_TRACE(fault);
    const std::string event = fmt::format("at_s = 4, duration_s = 4, action = {}", fault);
    expect_failure(SmallNetwork{.duration_s = 12, .events = "{" + event + "}"}.simulate(), "packets were missed");
    const Report report = SmallNetwork{.duration_s = 12, .events = "{" + event + ", gaps_allowed = true}"}.simulate();
    expect_pass(report);
    EXPECT_GT(report["packets"]["excused"], 0);
  }
}

TEST(SimulationTest, FailsWhenAPacketIsSentOrRequestedAfterItsSlot) {
  const Plan plan = SmallNetwork{.duration_s = 3}.make_plan();
  Simulation simulation(plan);
  simulation.run_until(3s);
  World& world = simulation.get_world();
  const FeedRecord& record = world.record.get_feed(0);
  const PacketHeader header{.epoch = record.get_epochs()[0].id, .timestamp = record.get_packets()[0].timestamp};
  const PacketRef packet = Packet::seal(header, Buffer(100), MediaKey::generate());
  const Block tag{};

  Machine& machine = *world.node_machines[0];
  const Environment environment = world.make_environment(machine, machine.open_socket(), plan.make_node_identity(0));
  environment.network->send({.remote = world.config->nodes[1].addresses[0]},
                            std::array{Datagram{packet->get_body(), tag.data(), packet.get()}});
  environment.on_packets_requested(header.epoch, {0, 1});
  const Report report = simulation.finish();
  expect_failure(report, "sent_after_slot at 3.000 s: ingest-0-0: feed-0 sequence 0");
  expect_failure(report, "requested_after_slot");
}

}  // namespace
}  // namespace feedrelay::lab
