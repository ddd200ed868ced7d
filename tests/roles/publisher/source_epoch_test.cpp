// The heartbeat of a publisher whose process has been stopped, while its input waited in the receive buffer.
#include "roles/publisher/source_epoch.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

TEST(SourceEpoch, TheHeartbeatDoesNotPassUnreadInputAfterAStall) {
  Feed feed("feed", {2500ms, DataRate::from_mbps(1)});
  SourceEpoch epoch(make_epoch_id("feed", 1), 0, 0s);
  const auto advance_heartbeat = [&](Duration elapsed) {
    epoch.update_feed(Instant{elapsed}, feed, {}, false);
    return feed.find_epoch(epoch.get_id())->get_info().heartbeat.time_since_epoch();
  };
  EXPECT_EQ(advance_heartbeat(10s), 10s);
  EXPECT_EQ(advance_heartbeat(10200ms), 10200ms);
  EXPECT_EQ(advance_heartbeat(13s), 10200ms);
  epoch.make_header(Instant{11s}, false);
  EXPECT_EQ(advance_heartbeat(13010ms), 11s);
  // The encoder has fallen silent during the stall.
  EXPECT_EQ(advance_heartbeat(13200ms), 13200ms);
}

TEST(SourceEpoch, TheHeartbeatOfASlowProcessDoesNotPassUnreadInput) {
  Feed feed("feed", {2500ms, DataRate::from_mbps(1)});
  SourceEpoch epoch(make_epoch_id("feed", 1), 0, 0s);
  const auto advance_heartbeat = [&](Duration elapsed, Instant unread_time) {
    epoch.update_feed(Instant{elapsed}, feed, {}, false, {.get_unread_time = [=] { return unread_time; }});
    return feed.find_epoch(epoch.get_id())->get_info().heartbeat.time_since_epoch();
  };
  epoch.make_header(Instant{10s}, false);
  EXPECT_EQ(advance_heartbeat(10s, kNever), 10s);
  EXPECT_EQ(advance_heartbeat(10400ms, Instant{10010ms}), 10010ms);
  EXPECT_EQ(advance_heartbeat(10800ms, Instant{10010ms}), 10010ms);
  epoch.make_header(Instant{10200ms}, false);
  EXPECT_EQ(advance_heartbeat(11200ms, Instant{10010ms}), 10200ms);
  EXPECT_EQ(advance_heartbeat(11600ms, kNever), 11600ms);
}

TEST(SourceEpoch, TheHeartbeatWaitsForAnInputThatBuffersAgainAfterAStall) {
  Feed feed("feed", {2500ms, DataRate::from_mbps(1)});
  SourceEpoch epoch(make_epoch_id("feed", 1), 0, 0s);
  const auto advance_heartbeat = [&](Duration elapsed) {
    epoch.update_feed(Instant{elapsed}, feed, {}, false, {.get_delay = [] { return 1s; }});
    return feed.find_epoch(epoch.get_id())->get_info().heartbeat.time_since_epoch();
  };
  advance_heartbeat(10s);
  for (Duration time = 13s; time <= 15s; time += 200ms) EXPECT_EQ(advance_heartbeat(time), 10s);
  EXPECT_EQ(advance_heartbeat(15200ms), 15200ms);
  // The input's buffer outlasts this stall.
  advance_heartbeat(16s);
  EXPECT_EQ(advance_heartbeat(16200ms), 16200ms);
}

}  // namespace
}  // namespace feedrelay
