#include "transport/link/credit.h"

#include <gtest/gtest.h>

#include <deque>

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;
constexpr DataRate kDemand = DataRate::from_mbps(10);

// A sender with an endless backlog, behind a bottleneck with an unlimited queue. Reports arrive at once.
class CreditTest : public testing::Test {
 protected:
  struct Measurement {
    Duration max_queue_delay{};
    DataRate send_rate;
  };

  Measurement run_for(Duration duration) {
    Measurement measurement;
    const uint64_t start_bytes = sent_bytes_;
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      const double bytes = std::clamp(account_.get_balance(now_, sent_bytes_), 0.0, (kDemand * 1.15).get_bytes(1ms));
      sent_bytes_ += static_cast<uint64_t>(bytes);
      idle_time_ = std::max(idle_time_, now_) + capacity.get_duration(bytes);
      measurement.max_queue_delay = std::max(measurement.max_queue_delay, idle_time_ - now_);
      if (now_.time_since_epoch() % 50ms == 0ms)
        messages_.emplace_back(idle_time_ + route_delay,
                               LinkProgress{.send_time = now_, .echo = echo_, .sent_bytes = sent_bytes_});
      for (; !messages_.empty() && messages_.front().first <= now_; messages_.pop_front())
        receive_progress(messages_.front().second);
    }
    measurement.send_rate = {static_cast<double>(sent_bytes_ - start_bytes) / to_seconds(duration)};
    return measurement;
  }

  DataRate capacity = kDemand * 2;
  Duration route_delay{};
  DataRate max_rate = kUnlimitedRate;
  bool are_reports_cut = false;

 private:
  void receive_progress(const LinkProgress& progress) {
    issuer_.receive_progress(now_, progress, {now_ - progress.send_time, kDelay, kDemand, 0s, max_rate});
    if (are_reports_cut) return;
    account_.set_credit(issuer_.get_credit(), now_ + kDelay / 4);
    echo_ = Echo{now_, now_};
  }

  Instant now_{1h};
  Instant idle_time_ = now_;
  uint64_t sent_bytes_ = 0;
  std::optional<Echo> echo_;
  std::deque<std::pair<Instant, LinkProgress>> messages_;
  CreditIssuer issuer_;
  CreditAccount account_;
};

TEST_F(CreditTest, AShortageLeavesNoStandingQueueAndNoIdleCapacity) {
  run_for(2s);
  for (const double share : {0.93, 0.6, 0.3}) {
    capacity = kDemand * share;
    run_for(3s);
    const Measurement measurement = run_for(10s);
    EXPECT_LT(measurement.max_queue_delay, kDelay / 10) << share;
    EXPECT_GT(measurement.send_rate, capacity * 0.97) << share;
  }
}

TEST_F(CreditTest, TheRateReturnsSoonAfterAShortage) {
  capacity = kDemand * 0.3;
  run_for(5s);
  capacity = kDemand * 2;
  run_for(kDelay / 4);
  EXPECT_GT(run_for(1s).send_rate, kDemand * 1.14);
}

TEST_F(CreditTest, ALongerRouteIsNoQueue) {
  run_for(2s);
  route_delay = 400ms;
  EXPECT_GT(run_for(5s).send_rate, kDemand);
  EXPECT_GT(run_for(10s).send_rate, kDemand * 1.14);
}

TEST_F(CreditTest, ARouteThatGrowsDuringAShortageDoesNotOutlastIt) {
  capacity = kDemand * 0.6;
  run_for(4s);
  route_delay = 200ms;
  run_for(1s);
  capacity = kDemand * 2;
  run_for(2 * kDelay);
  EXPECT_GT(run_for(2s).send_rate, kDemand * 1.14);
}

TEST_F(CreditTest, ALimitExpiresIfTheReportsAreCut) {
  max_rate = kDemand * 0.5;
  run_for(1s);
  EXPECT_NEAR(run_for(2s).send_rate / max_rate, 1, 0.02);
  are_reports_cut = true;
  run_for(kDelay / 4);
  EXPECT_GT(run_for(1s).send_rate, kDemand * 1.14);
}

TEST(CreditIssuerTest, ARouteThatGrewWhileThePathWasIdleLimitsNoFailover) {
  CreditIssuer issuer;
  Instant now{1h};
  for (int index = 0; index < 10; ++index, now += 1s)
    issuer.receive_progress(now, {.send_time = now}, {index == 0 ? 0ms : 185ms, kDelay, {}, 0s});
  issuer.receive_progress(now, {.send_time = now, .sent_bytes = 100'000}, {190ms, kDelay, kDemand, kDelay / 2});
  EXPECT_FALSE(issuer.get_credit());
}

TEST(CreditAccountTest, AnyCreditHasAReadyTimeUpToItsExpiry) {
  const Instant now{1h};
  for (const Instant start_time : {kLongAgo, now, kNever}) {
    for (const uint64_t bytes : {uint64_t{0}, uint64_t{5000}, UINT64_MAX}) {
      for (const DataRate rate : {DataRate{}, DataRate{1}, kDemand, kUnlimitedRate}) {
        CreditAccount account;
        account.set_credit(Credit{bytes, start_time, rate}, now + 1s);
        const Instant ready_time = std::max(now, account.get_ready_time(now, 5000));
        EXPECT_LE(ready_time, now + 1s);
        // Otherwise the sender would spin.
        EXPECT_TRUE(ready_time > now || account.get_balance(now, 5000) >= kMaxMediaBytes);
      }
    }
  }
}

}  // namespace
}  // namespace feedrelay
