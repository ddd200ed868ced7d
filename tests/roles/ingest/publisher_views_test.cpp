#include "roles/ingest/publisher_views.h"

#include <gtest/gtest.h>

#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

TEST(PublisherViews, AnIngestThatShedsAFeedReportsNoStallOfItsPublisher) {
  constexpr Instant kNow{1000s};
  Feed feed{"feed", kTestFeedParameters};
  feed.demand.first_slot = kNow;
  PublisherViews views({.find_feed = [&](const std::string&) { return &feed; }});
  views.set_delay(kTestFeedParameters.delay);
  views.record_standby(kNow, {.feed = "feed"});
  EXPECT_TRUE(views.get_view(kNow, "feed").missing_time);
  feed.set_offer({.shortage = Shortage::kUplink, .is_shed_here = true});
  EXPECT_FALSE(views.get_view(kNow, "feed").missing_time);
}

}  // namespace
}  // namespace feedrelay
