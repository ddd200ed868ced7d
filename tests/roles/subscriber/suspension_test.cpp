#include "roles/subscriber/suspension.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

using testing::ElementsAre;
constexpr EpochId kEpoch{7};

class SuspensionTest : public testing::Test, public SuspensionListener {
 protected:
  void on_release(Instant, Instant, std::span<const Packet* const> packets, const MediaKey&) override {
    for (const Packet* packet : packets) events_.push_back(fmt::format("release {}", packet->get_header().sequence));
  }
  void on_gap(Instant, EpochId, SequenceRange range) override {
    events_.push_back(fmt::format("gap {}-{}", range.begin, range.end));
  }
  void on_epoch_changed(Instant, EpochId) override { events_.emplace_back("epoch"); }
  void on_signal_changed(Instant, bool has_signal) override { events_.emplace_back(has_signal ? "restored" : "lost"); }
  void on_suspended(Instant, const std::string& reason) override { events_.push_back("suspended " + reason); }
  void on_resumed(Instant) override { events_.emplace_back("resumed"); }

  // Releases the packets `first` and `first + 1`.
  void release_pair(Duration time, Sequence first, bool is_second_keyframe = false) {
    const PacketRef packets[] = {make_test_packet(kEpoch, first, time),
                                 make_test_packet(kEpoch, first + 1, time, is_second_keyframe)};
    const Packet* pointers[] = {&*packets[0], &*packets[1]};
    suspension_.on_release(Instant{time}, Instant{time + 18ms}, pointers, {});
  }

  Suspension suspension_{*this};
  std::vector<std::string> events_;
};

TEST_F(SuspensionTest, HasNoEffectIfItEndsBeforeTheHeldPacketsRunOut) {
  suspension_.begin("cpu_saturated");
  EXPECT_EQ(suspension_.poll(Instant{1s}, Instant{3s}), Instant{3s});
  release_pair(1s, 0);
  suspension_.end(Instant{3s}, true);
  EXPECT_EQ(suspension_.get_first_slot(), kLongAgo);
  release_pair(4s, 2);
  suspension_.on_gap(Instant{5s}, kEpoch, {4, 6});
  EXPECT_THAT(events_, ElementsAre("release 0", "release 1", "release 2", "release 3", "gap 4-6"));
}

TEST_F(SuspensionTest, ReportsAChangeOfTheReasonOnceItHasLasted) {
  for (const auto& [time, reason] : {std::pair{1000ms, "subscription_limit"},
                                     {2000ms, "edge_full"},
                                     {2500ms, "region_full"},
                                     {3500ms, "region_full"},
                                     {9000ms, "region_full"}}) {
    suspension_.begin(reason);
    suspension_.poll(Instant{time}, Instant{time});
  }
  EXPECT_THAT(events_, ElementsAre("suspended subscription_limit", "lost", "suspended region_full"));
}

TEST_F(SuspensionTest, CoversAGapUntilTheMarginIsRegained) {
  release_pair(1s, 0);
  suspension_.begin("cpu_saturated");
  suspension_.end(Instant{3s}, false);
  suspension_.end(Instant{5s}, false);
  suspension_.on_gap(Instant{4s}, kEpoch, {2, 4});
  suspension_.end(Instant{6s}, false);
  EXPECT_EQ(suspension_.get_first_slot(), Instant{5s});
  EXPECT_THAT(events_, ElementsAre("release 0", "release 1", "suspended cpu_saturated", "lost"));
}

TEST_F(SuspensionTest, ReportsOneGapAndResumesAtAKeyframeThatIsOwed) {
  release_pair(1s, 0);
  suspension_.begin("cpu_saturated");
  suspension_.on_gap(Instant{2s}, kEpoch, {2, 4});
  release_pair(2s, 4, true);
  suspension_.end(Instant{9s}, true);
  EXPECT_EQ(suspension_.get_first_slot(), Instant{9s});
  suspension_.on_gap(Instant{8s}, kEpoch, {6, 90});
  release_pair(8s, 90, true);
  release_pair(10s, 92);
  release_pair(11s, 94, true);
  EXPECT_THAT(events_, ElementsAre("release 0", "release 1", "suspended cpu_saturated", "lost", "gap 2-95", "resumed",
                                   "restored", "release 95"));
}

TEST_F(SuspensionTest, IsReportedAtTheFirstEmptySlotAndOwesNothingBeforeTheFirstRelease) {
  suspension_.begin("uplink_saturated");
  EXPECT_EQ(suspension_.poll(Instant{3s}, Instant{3s}), kNever);
  EXPECT_THAT(events_, ElementsAre("suspended uplink_saturated", "lost"));
  release_pair(4s, 0, true);
  suspension_.end(Instant{5s}, true);
  release_pair(6s, 2, true);
  EXPECT_THAT(events_, ElementsAre("suspended uplink_saturated", "lost", "resumed", "restored", "release 3"));
}

TEST_F(SuspensionTest, ReportsItsGapAfterAStreamThatBeganWithAGap) {
  suspension_.on_gap(Instant{1s}, kEpoch, {0, 2});
  suspension_.begin("cpu_saturated");
  suspension_.on_gap(Instant{2s}, kEpoch, {2, 10});
  suspension_.end(Instant{3s}, true);
  release_pair(4s, 10, true);
  EXPECT_THAT(events_, ElementsAre("gap 0-2", "suspended cpu_saturated", "lost", "gap 2-11", "resumed", "restored",
                                   "release 11"));
}

TEST_F(SuspensionTest, ReportsItsGapWhenTheFeedHasEndedMeanwhile) {
  release_pair(1s, 0);
  suspension_.begin("cpu_saturated");
  suspension_.on_gap(Instant{2s}, kEpoch, {2, 10});
  suspension_.end(Instant{3s}, true);
  suspension_.on_gap(Instant{3500ms}, kEpoch, {10, 20});
  EXPECT_EQ(suspension_.poll(Instant{4s}, kNever), Instant{4500ms});
  EXPECT_EQ(suspension_.poll(Instant{4500ms}, kNever), kNever);
  EXPECT_THAT(events_, ElementsAre("release 0", "release 1", "suspended cpu_saturated", "lost", "gap 2-20"));
}

}  // namespace
}  // namespace feedrelay
