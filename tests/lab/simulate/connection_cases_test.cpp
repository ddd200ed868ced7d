// Faults of reconnection and surges that users of comparable systems have reported.
#include "lab/simulate/world.h"
#include "roles/publisher/publisher.h"
#include "roles/subscriber/subscriber.h"
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

// Requests feed-0 in region 0 over and over, ignoring retry_after.
class RetryingClient final : private SubscriberListener {
 public:
  explicit RetryingClient(World& world)
      : world_(world), machine_(world.cluster.add_machine({Host::Kind::kViewer, 0}, "retrying")) {
    start_request();
  }

  size_t rejection_count = 0;

 private:
  void start_request() {
    machine_.close_sockets();
    Socket& socket = machine_.open_socket();
    const SubscriberOptions options{.feed = "feed-0",
                                    .gateways = make_profile(world_.plan, *world_.config, 0, {}).gateways};
    subscriber_ =
        std::make_unique<Subscriber>(world_.make_environment(machine_, socket, Plan::make_viewer_identity("retrying")),
                                     options, static_cast<SubscriberListener&>(*this));
    socket.attach_node(*subscriber_);
  }
  void on_verdict(Instant, const Verdict& verdict) override {
    EXPECT_NE(verdict.decision, Decision::kAccepted);
    ++rejection_count;
    // The client's own round trip.
    machine_.get_shard().get_time().schedule_task(machine_.get_now() + 100ms, [this] { start_request(); });
  }
  void on_release(Instant, Instant, std::span<const Packet* const>, const MediaKey&) override {}
  void on_gap(Instant, EpochId, SequenceRange) override {}
  void on_epoch_changed(Instant, EpochId) override {}
  void on_signal_changed(Instant, bool) override {}

  World& world_;
  Machine& machine_;
  std::unique_ptr<Subscriber> subscriber_;
};

TEST(ConnectionCaseTest, AdmitsOnceWhenSlowHandshakesAreLostRepeatedAndReordered) {
  const Plan plan =
      SmallNetwork{
          .duration_s = 30,
          .top_level = "delay_ms = 6000",
          .subscription_count = 10,
          .events =
              R"({at_s = 0, action = "impair", target = "access:*", rtt_ms = 600, duplicate_percent = 30, reorder_percent = 30},
                                              {at_s = 0, action = "impair", target = "access:*", duration_s = 5, loss_percent = 25, gaps_allowed = true})"}
          .make_plan();
  Simulation simulation(plan);
  simulation.run_until(29s);
  size_t admitted_count = 0;
  for (const char* edge : {"edge:0:0", "edge:0:1", "edge:1:0", "edge:1:1"}) {
    admitted_count += simulation.get_status(find_node(plan, edge)).admission.value().edges.at(0).subscription_count;
  }
  EXPECT_EQ(admitted_count, 10);
  // The deadlines for answers assume shorter round trips.
  const Report report = simulation.finish();
  EXPECT_EQ(report["subscriptions"]["unanswered"], 0);
  EXPECT_GT(report["packets"]["on_time"], 10 * 3000);
  EXPECT_EQ(report["packets"]["missed"], 0) << format_verdict(report);
}

// Only packets stamped within 2 s of the return are excused.
TEST(ConnectionCaseTest, LetsAPublisherThatDiedSilentlyTakeOverFromANewPort) {
  for (const double downtime_s : {0.01, 1.0, 6.0}) {
    expect_pass(SmallNetwork{
        .events = fmt::format(
            R"({{at_s = 5, action = "kill", target = "publisher:0", duration_s = {}, gaps_allowed = true}})",
            downtime_s)}
                    .simulate());
  }
}

TEST(ConnectionCaseTest, RefusesTheRivalOfALivePublisherWithAReason) {
  const Plan plan = SmallNetwork{.duration_s = 12}.make_plan();
  Simulation simulation(plan);
  simulation.run_until(4s);
  World& world = simulation.get_world();
  Machine& machine = world.cluster.add_machine({Host::Kind::kPublisher, 0}, "rival");
  Socket& socket = machine.open_socket();
  Verdict last_verdict;
  Publisher rival(world.make_environment(machine, socket, plan.make_venue_identity(0)),
                  {.feed = "feed-0",
                   .ingests = make_profile(plan, *world.config, 0, 0).ingests,
                   .on_verdict = [&](Instant, const Verdict& verdict) {
                     EXPECT_NE(verdict.decision, Decision::kAccepted);
                     last_verdict = verdict;
                   }});
  socket.attach_node(rival);
  expect_pass(simulation.finish());
  EXPECT_EQ(last_verdict.decision, Decision::kRefused);
  EXPECT_FALSE(last_verdict.reason.empty());
}

TEST(ConnectionCaseTest, StaysOnTimeWhileRejectedClientsRetryAtOnce) {
  // Each region has room for its two subscriptions and no more.
  SmallNetwork network{.duration_s = 8};
  network.topology += ", edge_uplink_mbps = 6";
  const Plan plan = network.make_plan();
  Simulation simulation(plan);
  simulation.run_until(3s);
  std::deque<RetryingClient> clients;
  for (int index = 0; index < 10; ++index) clients.emplace_back(simulation.get_world());
  expect_pass(simulation.finish());
  for (const RetryingClient& client : clients) EXPECT_GT(client.rejection_count, 10);
}

// Its edges probe idle links only every 2 s.
TEST(ConnectionCaseTest, LargeRegionUsesAGatewayTwoSecondsAfterItsRestart) {
  const Report report =
      SmallNetwork{.duration_s = 14,
                   .topology = "ingests_per_venue = 1, gateways_per_region = 2, edges_per_region = 128",
                   .feed = "bitrate_mbps = 0.5, gop_ms = 1000, keyframe_ratio = 8",
                   .subscription_count = 60,
                   .events = R"({at_s = 4, action = "kill", target = "gateway:*:0", duration_s = 0.1},
{at_s = 6.1, action = "kill", target = "gateway:*:1", duration_s = 1},
{at_s = 9.1, action = "kill", target = "gateway:*:0"})"}
          .simulate();
  EXPECT_TRUE(report["passed"].get<bool>()) << report["failures"];
}

}  // namespace
}  // namespace feedrelay::lab
