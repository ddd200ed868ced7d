#include "lab/simulate/cpu_model.h"

#include "lab/simulate/world.h"
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// Sends without a pause from `begin` to `end`, and returns the CPU time used.
Duration keep_busy(ProcessCpu& node, std::span<WorkerCpu> workers, Duration begin, Duration end) {
  const Duration start_cpu_time = node.get_cpu_time();
  for (Duration now = begin; now < end; now += 100us) {
    for (WorkerCpu& worker : workers) {
      while (worker.get_ready_time(now) <= now) worker.charge_send(now, {});
    }
  }
  return node.get_cpu_time() - start_cpu_time;
}

TEST(CpuModelTest, GivesEachWorkerOneCore) {
  ProcessCpu node(get_relay_costs(Role::kEdge, 1));
  std::array workers{WorkerCpu(&node, 0s), WorkerCpu(&node, 0s)};
  EXPECT_NEAR(to_seconds(keep_busy(node, workers, 0s, 1s)), 2, 0.01);
  EXPECT_NEAR(workers[0].measure_busy_fraction(2s), 0.5, 0.01);
  EXPECT_EQ(workers[0].measure_busy_fraction(3s), 0);
}

TEST(CpuModelTest, SharesALimitAmongWorkersAndCountsThrottledTimeAsBusy) {
  ProcessCpu node(get_relay_costs(Role::kEdge, 1));
  std::array workers{WorkerCpu(&node, 0s), WorkerCpu(&node, 0s)};
  node.set_limit(0.1);
  EXPECT_NEAR(to_seconds(keep_busy(node, workers, 0s, 1s)), 0.1, 0.002);
  for (WorkerCpu& worker : workers) EXPECT_GT(worker.measure_busy_fraction(1s), 0.99);
  // An idle second leaves no credit.
  EXPECT_NEAR(to_seconds(keep_busy(node, workers, 2s, 3s)), 0.1, 0.002);
  node.set_limit(std::nullopt);
  EXPECT_NEAR(to_seconds(keep_busy(node, workers, 4s, 5s)), 2, 0.01);
}

TEST(CpuModelTest, FinishesThrottledWorkAtFullSpeedAfterTheLimit) {
  ProcessCpu node(get_relay_costs(Role::kEdge, 1));
  node.set_limit(0.0001, 1s);
  const Duration end = node.run_operations(0s, kWakeUp, 1000);
  EXPECT_GT(end, 1s);
  EXPECT_LE(end, 1s + node.get_cpu_time());
}

TEST(CpuModelTest, SharesCoresEquallyAmongRunnableWorkers) {
  const auto cores = std::make_shared<CorePool>(1.5);
  ProcessCpu node(get_relay_costs(Role::kEdge, 1), cores);
  std::array workers{WorkerCpu(&node, 0s), WorkerCpu(&node, 0s), WorkerCpu(&node, 0s)};
  EXPECT_NEAR(to_seconds(keep_busy(node, workers, 0s, 1s)), 1.5, 0.01);
  for (WorkerCpu& worker : workers) {
    EXPECT_NEAR(to_seconds(worker.get_cpu_time()), 0.5, 0.01);
    EXPECT_NEAR(to_seconds(worker.read_run_queue_time(1s)), 0.5, 0.01);
    EXPECT_GT(worker.measure_busy_fraction(1s), 0.99);
  }
  EXPECT_NEAR(to_seconds(cores->read_busy_time(1s)), 1.5, 0.01);
  // One worker cannot use more than one core.
  EXPECT_NEAR(to_seconds(keep_busy(node, std::span(workers).first(1), 2s, 3s)), 1, 0.01);
}

TEST(CpuModelTest, RunsNoWorkerWhileItsCoresAreStolen) {
  const auto cores = std::make_shared<CorePool>(2);
  ProcessCpu node(get_relay_costs(Role::kEdge, 1), cores);
  std::array workers{WorkerCpu(&node, 0s)};
  cores->steal_cores(0s, 300ms);
  EXPECT_NEAR(to_seconds(keep_busy(node, workers, 0s, 1s)), 0.7, 0.01);
  EXPECT_NEAR(to_seconds(cores->read_busy_time(1s)), 2 * 0.3 + 0.7, 0.01);
}

TEST(CpuModelTest, AClientWithoutCpuTimeMissesPacketsAndRecovers) {
  for (const std::string keys : {R"(action = "throttle_cpu", target = "subscribers:*", percent = 10)",
                                 R"(action = "steal", target = "subscribers:*", percent = 50, period_ms = 400)",
                                 R"(action = "throttle_cpu", target = "publisher:*", percent = 1)",
                                 R"(action = "steal", target = "publisher:*", percent = 100, period_ms = 4000)"}) {
    const Report report =
        SmallNetwork{.events = "{at_s = 6, duration_s = 4, gaps_allowed = true, " + keys + "}"}.simulate();
    expect_pass(report);
    EXPECT_GT(report["packets"]["excused"], 100) << keys;
  }
}

TEST(CpuModelTest, AFullSocketBufferDropsDatagrams) {
  const auto count_drops = [](int buffer_kib) {
    SmallNetwork network{.duration_s = 8,
                         .events = R"({at_s = 4, action = "pause", target = "edge:*:*", duration_s = 0.2})"};
    network.topology += fmt::format(", socket_buffer_kib = {}", buffer_kib);
    return network.simulate()["simulation"]["socket_drops"]["edge"].get<int>();
  };
  EXPECT_EQ(count_drops(4096), 0);
  EXPECT_GT(count_drops(8), 0);
}

TEST(CpuModelTest, HoldsAThrottledRelayToItsShareSoThatItCannotDeliverEverything) {
  const Plan plan =
      SmallNetwork{
          .topology = "ingests_per_venue = 1, gateways_per_region = 1, edges_per_region = 1, media_cost_factor = 100",
          .subscription_count = 20,
          .events = R"({at_s = 6, action = "throttle_cpu", target = "edge:1:0", percent = 30, duration_s = 8})"}
          .make_plan();
  Simulation simulation(plan);
  const auto read_cpu_seconds = [&](Duration time) {
    simulation.run_until(time);
    return to_seconds(
        simulation.get_world().node_machines[find_node_index(plan, "edge:1:0")]->get_cpu()->get_cpu_time());
  };
  const double reference_start = read_cpu_seconds(4s);
  const double throttle_start = read_cpu_seconds(6s);
  const double limit_cores = 0.3 * (throttle_start - reference_start) / 2;
  const double used_cores = (read_cpu_seconds(14s) - throttle_start) / 8;
  // The last call before 14 s is charged in full.
  EXPECT_LT(used_cores, 1.25 * limit_cores);
  EXPECT_GT(used_cores, 0.5 * limit_cores);
  const Report report = simulation.finish();
  EXPECT_LT(report["packets"]["on_time"].get<double>(), 0.95 * report["packets"]["owed"].get<double>());
  EXPECT_GT(report["cpu_seconds"]["edge"], 0);
}

}  // namespace
}  // namespace feedrelay::lab
