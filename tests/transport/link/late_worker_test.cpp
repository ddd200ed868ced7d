// An edge's worker that lacks CPU time spends the slack of all links together, at a constant cost per packet.
#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;
constexpr Duration kPacketInterval = 2ms;
constexpr size_t kPayloadBytes = 1316;
constexpr int kLinkCount = 40;
constexpr Duration kReportInterval = 100ms;

class LateWorkerTest : public testing::Test, protected TestRelay {
 protected:
  LateWorkerTest() {
    feed.set_parameters({kDelay, DataRate{kPayloadBytes / to_seconds(kPacketInterval)}});
    upstream.set_timing(kDelay, 1s);
    scheduler.set_policy({.is_last_hop = true});
    for (int index = 0; index < kLinkCount; ++index) {
      peers_.push_back(&add_downstream(false));
      peers_.back()->link.set_service_terms(now, {.feed = "feed", .rank = get_rank(index), .is_guaranteed = true});
    }
    while (now < start_time_ + 1s) run_step(2);
  }

  static ServiceRank get_rank(int index) { return {.admission_time = WallTime{index * 1s}}; }

  // One poll of a worker that can send `capacity_share` of its load.
  void run_step(double capacity_share) {
    receive_progress(make_progress());
    for (; get_publication_time(published_end) <= now; ++published_end)
      receive_packet(published_end, WallTime{get_publication_time(published_end).time_since_epoch()}, kPayloadBytes);
    if (now >= report_time_) {
      report_time_ = now + kReportInterval;
      for (Downstream* peer : peers_) renew_pull(*peer);
    }
    const uint64_t previous_count = scheduler.get_counters().fresh_packets;
    scheduler.poll(now);
    const auto packet_count = static_cast<double>(scheduler.get_counters().fresh_packets - previous_count);
    now += std::max<Duration>(scale_duration(kPacketInterval, packet_count / kLinkCount / capacity_share), 1ms);
  }

  // Of the newest packet that each peer has received, in ascending order.
  std::vector<Duration> list_margins() const {
    std::vector<Duration> margins;
    margins.reserve(peers_.size());
    for (const Downstream* peer : peers_)
      margins.push_back(get_publication_time(get_received_end(*peer)) + kDelay - now);
    std::ranges::sort(margins);
    return margins;
  }

  std::vector<Downstream*> peers_;

 private:
  Instant get_publication_time(Sequence sequence) const {
    return start_time_ + static_cast<int64_t>(sequence) * kPacketInterval;
  }
  static Sequence get_received_end(const Downstream& peer) {
    return peer.connection.packets.empty() ? 0 : peer.connection.packets.back()->get_header().sequence + 1;
  }
  void renew_pull(Downstream& peer) {
    LinkReport report = make_report();
    EpochRequest& request = report.entries.front().epochs.front();
    request.received_end = get_received_end(peer);
    request.missing_timestamp = WallTime{get_publication_time(request.received_end).time_since_epoch()};
    receive_report(peer, report);
  }

  Instant start_time_ = now;
  Instant report_time_ = now;
};

TEST_F(LateWorkerTest, AllLinksReachTheFloorTogether) {
  const Instant end_time = now + 15s;
  while (!scheduler.get_load().is_at_floor && now < end_time) run_step(0.8);
  ASSERT_TRUE(scheduler.get_load().is_at_floor);
  const std::vector<Duration> margins = list_margins();
  EXPECT_GT(margins.front(), get_critical_margin(kDelay / 4));
  EXPECT_LT(margins.back() - margins.front(), 2 * get_edge_tick_period(kDelay));
}

TEST_F(LateWorkerTest, ADeficitIsSharedDownToTheCriticalMargin) {
  const Instant end_time = now + 15s;
  while (list_margins()[kLinkCount / 2] > kDelay / 4 - 80ms && now < end_time) {
    run_step(0.8);
    ASSERT_EQ(scheduler.get_load().starved_rank, std::nullopt);
  }
  EXPECT_TRUE(scheduler.get_load().is_at_floor);
}

TEST_F(LateWorkerTest, OnlyTheLastRanksStarve) {
  const Instant end_time = now + 15s;
  while (!scheduler.get_load().starved_rank && now < end_time) run_step(0.8);
  ASSERT_NE(scheduler.get_load().starved_rank, std::nullopt);
  EXPECT_GE(*scheduler.get_load().starved_rank, get_rank(kLinkCount / 2));
}

}  // namespace
}  // namespace feedrelay
