#include "transport/link/redundancy.h"

#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

// A repair with time for one more round, on one path.
class RepairCopyTest : public testing::Test {
 protected:
  RepairCopyTest() {
    paths_.receive_report(now_, 0, {.send_time = now_, .echo = Echo{now_, now_}}, load_);
    paths_.update(now_, load_, policy_);
  }

  void protect_repair(bool saves_sends) {
    const Packet* pointer = packet_.get();
    sender_.protect_packets(
        now_, {.packets = {&pointer, 1}, .is_repair = true, .time_left = kTimeLeft, .saves_sends = saves_sends});
  }

  static constexpr Duration kTimeLeft = 300ms;
  Instant now_{1h};
  LinkLoad load_{.demand = DataRate::from_mbps(30), .slack = 2s, .interval = 100ms, .margin = 2s};
  LinkPolicy policy_;
  PathSet paths_{1};
  PacketRef packet_ = make_test_packet(EpochId{}, 0, 0s, false, 8);
  size_t send_count_ = 0;
  RedundancySender sender_{paths_, load_, policy_, [this](Instant, uint8_t, auto) { ++send_count_; }};
};

TEST_F(RepairCopyTest, CopiesLeaveByThemselvesWhileThereIsCpuTime) {
  protect_repair(false);
  EXPECT_TRUE(sender_.take_copies(now_, 0, 10).empty());
  sender_.handle_timers(now_ + kTimeLeft / 2);
  EXPECT_GT(send_count_, 0);
}

TEST_F(RepairCopyTest, ALateWorkersCopiesCostNoSend) {
  protect_repair(true);
  sender_.handle_timers(now_ + kTimeLeft / 2);
  EXPECT_TRUE(sender_.take_copies(now_ + kTimeLeft / 2, 0, 0).empty());
  EXPECT_FALSE(sender_.take_copies(now_ + kTimeLeft / 2, 0, 10).empty());
  sender_.handle_timers(now_ + kTimeLeft);
  EXPECT_EQ(send_count_, 0);
}

TEST_F(RepairCopyTest, ALateWorkersCopiesLeaveIfNoBatchFollows) {
  protect_repair(true);
  sender_.handle_timers(now_ + kTimeLeft);
  EXPECT_GT(send_count_, 0);
}

}  // namespace
}  // namespace feedrelay
