// The anchors that a publisher lists, and what an ingest finds in them.
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "roles/ingest/anchor_index.h"
#include "roles/protocol/publish_messages.h"
#include "roles/publisher/anchor_sampler.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

class AnchorTest : public testing::Test {
 protected:
  // `get_payload` maps the packet number to a payload.
  void add_input(Duration duration, const std::function<uint64_t(uint64_t)>& get_payload, Duration interval = 5ms) {
    for (const Instant end = now_ + duration; now_ < end; now_ += interval) {
      sampler_.add_payload(now_, mix_bits(get_payload(number_++)));
      if (now_ < request_time_ || !is_connected_) continue;
      request_time_ = now_ + 50ms;
      index_.add_list(now_, sampler_.get_log().list_entries(now_, index_.get_end_index()));
    }
  }
  void add_unique_input(Duration duration, Duration interval = 5ms) { add_input(duration, std::identity{}, interval); }
  // A full list of probes, from `first_payload` on.
  ProbeResult search_probes(uint64_t first_payload) const {
    DigestList probes;
    while (probes.entries.size() < DigestList::kMaxEntryCount) probes.entries.push_back({mix_bits(first_payload++)});
    return index_.search_probes(now_, probes, true);
  }

  AnchorSampler sampler_;
  AnchorIndex index_;
  Instant now_{1h};
  Instant request_time_;
  uint64_t number_ = 0;
  bool is_connected_ = true;
};

TEST_F(AnchorTest, EachListOfProbesFindsACopyOfAFastFeed) {
  add_unique_input(40s, 300us);
  for (uint64_t age = 1000; age < 95'000; age += 997) {
    const ProbeResult result = search_probes(number_ - age);
    ASSERT_TRUE(result.match) << age;
    EXPECT_NEAR(to_seconds(result.match->lag), static_cast<double>(age) * 0.0003, 0.012);
  }
  EXPECT_FALSE(search_probes(number_).match);
  EXPECT_FALSE(search_probes(0).match);
}

TEST_F(AnchorTest, TheListKeepsUpWithSmallPayloadsAtAHighRate) {
  add_unique_input(5s, 40us);
  EXPECT_GT(search_probes(0).max_lag, 4s);
}

TEST_F(AnchorTest, APayloadThatRecursIsNoAnchor) {
  add_input(5s, [](uint64_t number) { return number % 320 == 0 ? 1'000'000 : number; });
  add_unique_input(5s);
  EXPECT_FALSE(search_probes(1'000'000).match);
  EXPECT_FALSE(sampler_.get_loop_period());
}

TEST_F(AnchorTest, MissingEntriesInvalidateTheEarlierOnes) {
  add_unique_input(1s);
  is_connected_ = false;
  add_unique_input(25s);
  is_connected_ = true;
  add_unique_input(2s);
  EXPECT_FALSE(search_probes(150).match);
  EXPECT_TRUE(search_probes(number_ - 2000).match);
}

TEST_F(AnchorTest, TheNextPassOfALoopIsNoMatchBeforeTheLoopIsRecognized) {
  add_input(2050ms, [](uint64_t number) { return number % 400; });
  EXPECT_FALSE(sampler_.get_loop_period());
  EXPECT_FALSE(search_probes(10).match);
}

TEST_F(AnchorTest, ReportsALoopForAsLongAsItLasts) {
  for (const Duration period : {300ms, 515ms, 12'000ms}) {
    const auto get_payload = [&, first = number_](uint64_t number) { return first + number % (period / 5ms); };
    add_input(period + 250ms, get_payload);
    for (int step = 0; step < 700; ++step) {
      add_input(100ms, get_payload);
      ASSERT_EQ(sampler_.get_loop_period(), period);
    }
    add_unique_input(2s);
    EXPECT_FALSE(sampler_.get_loop_period());
  }
}

TEST_F(AnchorTest, AStillPictureWithClockReferencesIsNoLoop) {
  for (int step = 0; step < 400; ++step) {
    add_input(100ms, [](uint64_t number) { return number % 4 == 0 ? 1'000'000 + number : number % 320; });
    ASSERT_FALSE(sampler_.get_loop_period()) << step;
  }
}

}  // namespace
}  // namespace feedrelay
