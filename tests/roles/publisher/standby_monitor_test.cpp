#include "roles/publisher/standby_monitor.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr Duration kNetworkDelay = 2500ms;
constexpr Duration kInterval = 50ms;
constexpr EpochId kActiveEpoch{1};

// Both publishers get one packet per interval. The active one has a checkpoint after each, until it fails.
class StandbyMonitorTest : public testing::Test {
 protected:
  std::optional<Takeover> run_until_takeover(Sequence failure_end, const std::function<bool(Sequence)>& has_input) {
    StreamFingerprint active_fingerprint;
    StreamFingerprint own_fingerprint;
    ActivePublisher active{.term = {1}, .epoch = kActiveEpoch};
    for (Sequence sequence = 0; sequence < 2 * failure_end; ++sequence) {
      const Instant now{static_cast<int64_t>(sequence) * kInterval};
      const Buffer payload{static_cast<uint8_t>(sequence)};
      if (sequence < encoder_end_ && has_input(sequence))
        history_.add_packet(now, {now, payload, true}, own_fingerprint.add_payload(payload));
      if (sequence < failure_end) active.request_time = active.heard_time = now;
      if (sequence < std::min(failure_end, encoder_end_)) {
        active.checkpoints = {{kActiveEpoch, sequence + 1, WallTime{now.time_since_epoch()}, now,
                               active_fingerprint.add_payload(payload)}};
      }
      StandbyReply reply{now, usual_queue_delay_, {}, {.active = active}, coverage_, 1};
      if (stall_report_delay_ > 0s && now <= stall_time_) reply.view.missing_time = now;
      if (now > stall_time_ && now < stall_end_) {
        if (now > stall_time_ + stall_report_delay_) reply.view.missing_time = stall_time_;
        reply.round_trip = stall_queue_delay_;
      }
      std::array replies{reply, reply};
      replies[0].is_feed_shed = is_shed_at_stall_ && now > stall_time_ && now < stall_time_ + 200ms;
      if (now > stall_time_) replies[0].round_trip += ingest_queue_delay_;
      monitor_.add_replies(replies, kNetworkDelay);
      if (auto takeover = monitor_.find_takeover(now, history_, kNetworkDelay)) return takeover;
    }
    return {};
  }

  // The active publisher's packets stall long before it fails.
  std::string find_reason_after_stall() {
    stall_time_ = Instant{5s};
    return run_until_takeover(200, [](Sequence) { return true; }).value_or(Takeover{}).reason;
  }

  Instant stall_time_ = kNever;
  Instant stall_end_ = kNever;
  Sequence encoder_end_ = UINT64_MAX;
  Duration usual_queue_delay_{};  // On the standby's uplink, before `stall_time_` and after it.
  Duration stall_queue_delay_{};
  Duration stall_report_delay_{};
  Duration ingest_queue_delay_{};  // At one of two ingests, after `stall_time_`.
  bool is_shed_at_stall_ = false;
  std::optional<Coverage> coverage_;
  InputHistory history_;
  StandbyMonitor monitor_;
};

TEST_F(StandbyMonitorTest, WithoutCoverageCutsWhereItsOwnInputResumed) {
  const auto takeover = run_until_takeover(100, [](Sequence sequence) { return sequence < 30 || sequence >= 86; });
  const EpochCut cut = takeover.value_or(Takeover{}).cut.value_or(EpochCut{});
  EXPECT_TRUE(cut.is_seamless);
  EXPECT_EQ(cut.end, 90);  // A fingerprint covers four payloads.
}

TEST_F(StandbyMonitorTest, CutsBeforeHeldPacketsThatTheHeartbeatHasPassed) {
  coverage_ = {.epoch = kActiveEpoch, .end = WallTime{100 * kInterval}, .sequence_end = 95};
  const auto takeover = run_until_takeover(100, [](Sequence) { return true; });
  EXPECT_EQ(takeover.value_or(Takeover{}).cut.value_or(EpochCut{}).end, 95);
}

TEST_F(StandbyMonitorTest, IgnoresAStallThatCongestsItsOwnUplinkButNotAFailure) {
  stall_queue_delay_ = 40ms;
  const std::string reason = find_reason_after_stall();
  EXPECT_TRUE(reason == "publisher_silent" || reason == "input_lost") << reason;
}

TEST_F(StandbyMonitorTest, AnswersAStallIfItsOwnQueueHasNotGrown) {
  usual_queue_delay_ = stall_queue_delay_ = 40ms;
  EXPECT_EQ(find_reason_after_stall(), "delivery_stalled");
}

TEST_F(StandbyMonitorTest, AnswersAStallOfOneSecond) {
  stall_end_ = Instant{6s};
  EXPECT_EQ(find_reason_after_stall(), "delivery_stalled");
}

TEST_F(StandbyMonitorTest, LeavesAStallOfOneSecondAtAChokedIngestToTheGateways) {
  stall_end_ = Instant{6s};
  ingest_queue_delay_ = 40ms;
  EXPECT_NE(find_reason_after_stall(), "delivery_stalled");
}

TEST_F(StandbyMonitorTest, IgnoresAStallThatFollowsTheSheddingOfTheFeed) {
  stall_end_ = Instant{7s};
  is_shed_at_stall_ = true;
  EXPECT_NE(find_reason_after_stall(), "delivery_stalled");
}

TEST_F(StandbyMonitorTest, AnswersALastingStallBesideAChokedIngest) {
  ingest_queue_delay_ = 40ms;
  EXPECT_EQ(find_reason_after_stall(), "delivery_stalled");
}

TEST_F(StandbyMonitorTest, AnswersAStallWhoseFirstReportsWereLost) {
  stall_end_ = Instant{6s};
  stall_report_delay_ = 600ms;
  EXPECT_EQ(find_reason_after_stall(), "delivery_stalled");
}

TEST_F(StandbyMonitorTest, IgnoresAStallWhileTheEncoderIsSilent) {
  encoder_end_ = 85;
  EXPECT_NE(find_reason_after_stall(), "delivery_stalled");
}

}  // namespace
}  // namespace feedrelay
