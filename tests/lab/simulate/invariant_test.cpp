#include "lab/simulate/world.h"
#include "tests/lab/simulate/test_simulation.h"

namespace feedrelay::lab {
namespace {

class FailingNode final : public Node {
 public:
  void receive(Instant /*now*/, const Route& /*route*/, std::span<const Datagram> /*datagrams*/) override {}
  Instant poll(Instant now) override {
    ++poll_count_;
    return now + 1s;
  }
  void check_invariants(Instant /*now*/) const override { FEEDRELAY_CHECK(poll_count_ < 3); }

 private:
  int poll_count_ = 0;
};

TEST(InvariantDeathTest, AViolationAfterAPollNamesTheSeedTheTimeAndTheMachine) {
  const Plan plan = SmallNetwork{.top_level = "seed = 17"}.make_plan();
  World world(plan, 0s, {});
  FailingNode node;
  world.node_machines[0]->open_socket().attach_node(node);
  world.cluster.run_until(1500ms);
  EXPECT_DEATH(world.cluster.run_until(3s), "poll_count_ < 3\nFAILED: test .seed 17.: aborted at 2.0* s on ingest-0-0");
}

}  // namespace
}  // namespace feedrelay::lab
