#include "operations/grants/rights_change.h"

#include <gmock/gmock.h>

namespace feedrelay {
namespace {

using testing::HasSubstr;

WallTime at_hour(int hour) { return WallTime{1'800'000'000s} + hour * 1h; }

const Rights kTwoMatches{{{{"a"}, at_hour(0), at_hour(2), true}, {{"b", "c-*"}, at_hour(24), at_hour(26), true}}};

std::string get_error(const Rights& rights, const RightsChange& change, int hour = 25) {
  const Result<Rights> changed = apply_rights_change(rights, change, at_hour(hour));
  return changed ? "" : changed.error().message;
}

TEST(RightsChangeTest, ExtraTimeExtendsOnlyTheWindowInProgress) {
  Rights expected = kTwoMatches;
  expected.windows[0].end = at_hour(3);
  EXPECT_EQ(apply_rights_change(kTwoMatches, {.expiry = at_hour(3)}, at_hour(1)).value(), expected);
  EXPECT_EQ(apply_rights_change(kTwoMatches, {.expiry = at_hour(3), .window_numbers = {1}}, at_hour(2)).value(),
            expected);
}

TEST(RightsChangeTest, NoWindowIsGuessed) {
  EXPECT_THAT(get_error(kTwoMatches, {.expiry = at_hour(3)}, 2), HasSubstr("no window is in progress"));
  Rights rights = kTwoMatches;
  rights.windows.push_back({{"news"}, at_hour(0), at_hour(700)});
  EXPECT_THAT(get_error(rights, {.expiry = at_hour(3)}, 1), HasSubstr("end at different times"));
  EXPECT_EQ(get_error(rights, {.priority = 1}, 1), "");
}

TEST(RightsChangeTest, WindowsAreAddedInOrderAndRemovedByNumber) {
  const RightsChange change{.feeds = {"d"},
                            .not_before = at_hour(10),
                            .expiry = at_hour(12),
                            .adds_window = true,
                            .removed_window_numbers = {1}};
  const Rights expected{{{{"d"}, at_hour(10), at_hour(12), true}, kTwoMatches.windows[1]}};
  EXPECT_EQ(apply_rights_change(kTwoMatches, change, at_hour(1)).value(), expected);
  EXPECT_THAT(get_error(kTwoMatches, {.removed_window_numbers = {3}}), HasSubstr("no window 3"));
  EXPECT_THAT(get_error(kTwoMatches, {.removed_window_numbers = {1, 2}}), HasSubstr("no window would remain"));
}

TEST(RightsChangeTest, ARemovalThatWouldLeaveTheFeedInForceFails) {
  EXPECT_THAT(get_error(kTwoMatches, {.removed_feeds = {"c-1"}}), HasSubstr("leaves it covered by"));
  EXPECT_THAT(get_error(kTwoMatches, {.removed_feeds = {"B"}}), HasSubstr("matches no granted feed"));
  EXPECT_EQ(get_error(kTwoMatches, {.removed_feeds = {"c-*"}}), "");
}

TEST(RightsChangeTest, NewReplayRightsReachNoEarlierRecording) {
  const Rights rights = apply_rights_change({{{{"a"}, {}, at_hour(2)}}}, {.allows_replay = true}, at_hour(1)).value();
  EXPECT_EQ(rights.windows[0], (RightsWindow{{"a"}, at_hour(1), at_hour(2), true, true}));
}

TEST(RightsChangeTest, AStartOfZeroOutlastsAWithdrawalOfReplay) {
  const Rights original{{{{"a"}, {}, at_hour(2), true}}};
  Rights rights = original;
  for (const RightsChange& change : {RightsChange{.allows_replay = false}, {.feeds = {"a"}}, {.allows_replay = true}})
    rights = apply_rights_change(rights, change, at_hour(1)).value();
  EXPECT_EQ(rights, original);
}

}  // namespace
}  // namespace feedrelay
