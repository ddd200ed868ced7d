#include "core/security/rights.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

WallTime at_hour(int hour) { return WallTime{1'800'000'000s} + hour * 1h; }

Identity make_amended_identity(Rights rights) {
  Identity identity{.grant = {.subscribe_feeds = {"*"}, .replay_feeds = {"*"}, .region = "west"}};
  amend_identity(identity, std::make_shared<const Rights>(std::move(rights)));
  return identity;
}

TEST(RightsTest, WindowsOfAFeedThatTouchOrOverlapAreOnePeriod) {
  const Identity identity = make_amended_identity({{{{"a"}, at_hour(2), at_hour(4), true},
                                                    {{"a", "b"}, at_hour(0), at_hour(2), false},
                                                    {{"*"}, at_hour(6), at_hour(7), true},
                                                    {{"b"}, at_hour(5), at_hour(9), true}}});
  using Periods = std::vector<Period>;
  EXPECT_EQ(list_periods(identity, "a", FeedUse::kLive), (Periods{{at_hour(0), at_hour(4)}, {at_hour(6), at_hour(7)}}));
  EXPECT_EQ(list_periods(identity, "a", FeedUse::kReplay),
            (Periods{{at_hour(2), at_hour(4)}, {at_hour(6), at_hour(7)}}));
  EXPECT_EQ(list_periods(identity, "b", FeedUse::kReplay), (Periods{{at_hour(5)}}));
  EXPECT_EQ(find_period(identity, "a", FeedUse::kLive, at_hour(4)), (Period{at_hour(6), at_hour(7)}));
  EXPECT_FALSE(find_period(identity, "a", FeedUse::kLive, at_hour(7)));
  EXPECT_EQ(identity.expiry, at_hour(9));
}

TEST(RightsTest, AnAmendmentReplacesAllOfTheCertificateButItsLocation) {
  const Identity identity = make_amended_identity({{{{"a"}, at_hour(0), at_hour(1)}}, false, 7, 3});
  EXPECT_TRUE(list_periods(identity, "b", FeedUse::kLive).empty());
  EXPECT_TRUE(list_periods(identity, "a", FeedUse::kReplay).empty());
  EXPECT_EQ(std::tuple(identity.grant.priority, identity.grant.max_subscriptions, identity.grant.region),
            std::tuple(7U, 3U, "west"));
}

TEST(RightsTest, AnImplicitStartLimitsOnlyReplay) {
  const Identity identity = make_amended_identity({{{{"a"}, at_hour(1), at_hour(2), true, true}}});
  EXPECT_EQ(list_periods(identity, "a", FeedUse::kLive)[0].start, WallTime{});
  EXPECT_EQ(list_periods(identity, "a", FeedUse::kReplay)[0].start, at_hour(1));
}

TEST(RightsTest, TheEncodingKeepsEverythingAndRejectsWhatIsInvalid) {
  const Rights rights{{{{"a", "b*"}, at_hour(1) + 5ms, at_hour(2), true, true}}, false, 7, 3};
  const Buffer bytes = encode_rights(rights).value();
  EXPECT_EQ(decode_rights(bytes), rights);
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode_rights(Bytes(bytes).first(size)));
  EXPECT_FALSE(encode_rights({}));
  EXPECT_FALSE(encode_rights({{{{"a"}, at_hour(2), at_hour(1)}}}));
  EXPECT_FALSE(encode_rights({{{{"a b"}, at_hour(1), at_hour(2)}}}));
  EXPECT_FALSE(encode_rights({std::vector(2, rights.windows[0]), true}));
  EXPECT_FALSE(encode_rights({std::vector(1000, rights.windows[0])}));
}

}  // namespace
}  // namespace feedrelay
