#include "archive/protocol/offered_inputs.h"

#include <gmock/gmock.h>

namespace feedrelay {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

class OfferedInputsTest : public testing::Test {
 protected:
  static constexpr uint64_t kMain = 1;
  static constexpr uint64_t kStandby = 2;

  // Each publisher's clock has its own origin.
  void add_offer(uint64_t run_id, Duration send_time, Duration last_packet_time, bool has_ended = false) {
    const Instant origin{static_cast<int>(run_id) * 1h};
    UnairedInput input{run_id, origin, origin + last_packet_time, {}, run_id == kStandby};
    if (has_ended) input.end_time = origin + send_time;
    inputs_.add_offer({input, origin + send_time, Instant{send_time}});
  }
  std::vector<uint64_t> list_ended_runs(Duration now) const {
    std::vector<uint64_t> run_ids;
    for (const OfferedInput& offer : inputs_.list_offers(Instant{now})) {
      if (offer.input.end_time) run_ids.push_back(offer.input.run_id);
    }
    return run_ids;
  }

  OfferedInputs inputs_;
};

TEST_F(OfferedInputsTest, AStandbyWithLaterInputPostponesTheEndUntilItsOwn) {
  add_offer(kStandby, 9900ms, 9900ms);
  add_offer(kMain, 10s, 10s, true);
  EXPECT_THAT(list_ended_runs(10s), IsEmpty());
  add_offer(kStandby, 11s, 11s);
  EXPECT_THAT(list_ended_runs(30s), IsEmpty());
  add_offer(kStandby, 31s, 11s, true);
  EXPECT_THAT(list_ended_runs(31s), UnorderedElementsAre(kMain, kStandby));
}

TEST_F(OfferedInputsTest, AStandbyWithoutLaterInputDoesNotPreventTheEnd) {
  add_offer(kMain, 10s, 9s, true);
  add_offer(kStandby, 12s, 9s);
  EXPECT_THAT(list_ended_runs(12s), UnorderedElementsAre(kMain));
}

TEST_F(OfferedInputsTest, AStandbyDoesNotEndTheFeedOfAPublisherWithASilentEncoder) {
  add_offer(kStandby, 10s, 5s, true);
  add_offer(kMain, 12s, 5s);
  EXPECT_THAT(list_ended_runs(30s), IsEmpty());
}

TEST_F(OfferedInputsTest, AStandbyDoesNotEndTheFeedOfAnAcceptedPublisher) {
  inputs_.note_aired_offer(Instant{9900ms});
  add_offer(kStandby, 10s, 10s, true);
  EXPECT_THAT(list_ended_runs(10s), IsEmpty());
  EXPECT_THAT(list_ended_runs(12s), UnorderedElementsAre(kStandby));
  inputs_.note_aired_offer(Instant{10200ms});
  EXPECT_THAT(list_ended_runs(12s), IsEmpty());
}

TEST_F(OfferedInputsTest, TheCountAndTheAgeOfTheRunsAreBounded) {
  for (uint64_t run_id = 0; run_id < 100; ++run_id) add_offer(run_id, 10s, 10s);
  EXPECT_EQ(inputs_.list_offers(Instant{10s}).size(), 4);
  EXPECT_TRUE(inputs_.list_offers(Instant{2min}).empty());
}

}  // namespace
}  // namespace feedrelay
