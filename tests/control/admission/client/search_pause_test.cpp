#include "control/admission/client/search_pause.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr Duration kDelay = 2500ms;
constexpr Duration kStep = 100ms;

class SearchPauseTest : public testing::Test {
 protected:
  // `edges` report an overload at every step. Returns the share of the time in which the subscriber may search.
  double run_for(Duration duration, std::initializer_list<std::string> edges) {
    Duration search_time{};
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) {
      for (const std::string& edge : edges) pause_.record_overload(now_, edge);
      if (!pause_.update(now_, status_, random_)) search_time += kStep;
    }
    return to_seconds(search_time) / to_seconds(duration);
  }

  SearchPause pause_;
  SearchPause::Status status_{.delay = kDelay};
  Random random_{1};
  Instant now_{1h};
};

TEST_F(SearchPauseTest, TheSearchDecaysWhileSeveralEdgesAreOverloaded) {
  const double early_share = run_for(8 * kDelay, {"a", "b"});
  const double late_share = run_for(80 * kDelay, {"a", "b"});
  EXPECT_LT(early_share, 0.1);
  EXPECT_LT(late_share, 0.05);
  EXPECT_GT(late_share, 0);
}

TEST_F(SearchPauseTest, SilenceOneSlowEdgeOrAnAmpleMarginPausesNothing) {
  EXPECT_EQ(run_for(4 * kDelay, {}), 1);
  EXPECT_EQ(run_for(4 * kDelay, {"a"}), 1);
  status_.margin = kDelay / 2;
  EXPECT_EQ(run_for(4 * kDelay, {"a", "b"}), 1);
}

TEST_F(SearchPauseTest, ASubscriptionThatALateEdgeKeepsPausesWhileItHasMargin) {
  status_ = {.delay = kDelay, .margin = kDelay * 3 / 4, .is_kept = true};
  EXPECT_EQ(run_for(kDelay, {"a"}), 1);
  EXPECT_EQ(run_for(kDelay, {"a", "b"}), 0);
  status_.margin = kDelay / 3;
  EXPECT_EQ(run_for(kDelay, {"a", "b"}), 1);
}

TEST_F(SearchPauseTest, AShedSubscriptionPausesUntilItsEdgeKnowsOneWithRoom) {
  status_ = {.delay = kDelay, .margin = kDelay * 3 / 4, .lacks_room = true};
  EXPECT_EQ(run_for(kDelay, {"a"}), 1);
  EXPECT_EQ(run_for(4 * kDelay, {"a", "b"}), 0);
  status_.lacks_room = false;
  EXPECT_EQ(run_for(kDelay, {"a", "b"}), 1);
}

TEST_F(SearchPauseTest, TheSearchPausesWhileAllEdgesReportAShortageOfTheirGateways) {
  status_.has_starved_edge = true;
  EXPECT_EQ(run_for(kDelay, {}), 0);
  const double late_share = run_for(80 * kDelay, {});
  EXPECT_LT(late_share, 0.06);
  EXPECT_GT(late_share, 0);
  status_.margin = kDelay / 3;
  EXPECT_EQ(run_for(20 * kDelay, {}), 0);
  status_.has_supplied_edge = true;
  EXPECT_NEAR(run_for(kDelay, {}), 0.5, 0.05);
  status_ = {.delay = kDelay, .margin = kDelay * 3 / 4, .has_supplied_edge = true};
  EXPECT_LT(run_for(2 * kDelay, {}), 0.95);
  EXPECT_EQ(run_for(kDelay, {}), 1);
}

TEST_F(SearchPauseTest, APauseEndsOnceAnEdgeWithoutOverloadHasRestoredTheMargin) {
  status_.is_served = true;
  // The last report of the idle standby "b" stays in force.
  run_for(kStep, {"a", "b"});
  EXPECT_EQ(run_for(kDelay / 5, {"b"}), 0);
  status_.margin = kDelay / 3;
  EXPECT_EQ(run_for(kStep, {"b"}), 1);
  status_ = {.delay = kDelay, .margin = kDelay / 3};
  EXPECT_EQ(run_for(kDelay, {"b"}), 1);
}

TEST_F(SearchPauseTest, AnOldReportStartsNoPauseInAnyOrder) {
  for (const char* edge : {"a", "b", "a"}) pause_.record_overload(*edge == 'a' ? now_ : now_ - 1s, edge);
  EXPECT_FALSE(pause_.update(now_, status_, random_));
  pause_.record_overload(now_ - kStep, "b");
  EXPECT_TRUE(pause_.update(now_, status_, random_));
}

TEST_F(SearchPauseTest, APauseEndsWhenTheEdgesFail) {
  run_for(20 * kDelay, {"a", "b"});
  status_.has_edge = false;
  run_for(500ms, {});
  EXPECT_EQ(run_for(kDelay, {}), 1);
}

}  // namespace
}  // namespace feedrelay
