// Random handovers without a standby. The lag, the padding, the losses and the round trips vary.
#include <gtest/gtest-spi.h>

#include "core/base/random.h"
#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

constexpr uint64_t kTableBase = 1'000'000;
// An open bug: losses in both inputs hide a short overlap, and the join is `new_stream`.
constexpr uint64_t kRepeatingSeed = 11887;

// The parameter is the seed.
class HandoverModelTest : public StandbyTest, public testing::WithParamInterface<uint64_t> {
 protected:
  HandoverModelTest()
      : StandbyTest({.has_standby = false,
                     .main_transit = GetParam() % 4 == 1 ? 40ms : 2ms,
                     .standby_transit = GetParam() % 3 == 1 ? 40ms : 2ms}) {
    if (GetParam() % 5 > 1) return;
    network_.filter = [filter = network_.filter, random = Random(GetParam())](SentDatagram& datagram) mutable {
      return filter(datagram) && random.draw_bits() % 100 >= 3;
    };
  }

  uint64_t draw_below(uint64_t end) { return random_.draw_bits() % end; }
  // One payload in `anchor_period` is unique. The others are null packets, and tables that recur after 1.6 s.
  static uint64_t get_payload(uint64_t number, uint64_t anchor_period) {
    if (number % anchor_period == 0) return number;
    return number % 20 == 7 ? kTableBase + number % 320 : kNullPayload;
  }
  void set_input(PublisherHost& host, uint64_t anchor_period, uint64_t loss_percent) {
    host.encoder.hold_packets = draw_below(3) == 0 ? 1 + draw_below(40) : 1;
    host.encoder.get_payload = [=, salt = random_.draw_bits()](uint64_t number) {
      const bool is_lost = number > 0 && mix_bits(salt + number) % 100 < loss_percent;
      return is_lost ? std::nullopt : std::optional(get_payload(number, anchor_period));
    };
  }

  Random random_{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Seeds, HandoverModelTest, testing::Range<uint64_t>(0, 30));
INSTANTIATE_TEST_SUITE_P(Regressions, HandoverModelTest, testing::Values(62, 377, 625, 2134, 2425, 2625));
INSTANTIATE_TEST_SUITE_P(ExpectedFailures, HandoverModelTest, testing::Values(kRepeatingSeed));

TEST_P(HandoverModelTest, RepeatsNoAnchorAndSkipsNoneThatTheSuccessorHas) {
  PublisherHost& spare = standby_;
  const uint64_t anchor_period = std::array<uint64_t, 4>{1, 1, 4, 16}[draw_below(4)];
  const uint64_t loss_percent = draw_below(3) == 0 ? 2 : 0;
  set_input(main_, anchor_period, loss_percent);
  set_input(spare, anchor_period, loss_percent);
  const uint64_t lag_packets = draw_below(4) == 0 ? 0 : draw_below(700);
  spare.encoder.latency_packets = lag_packets;
  // Half of the successors start close to the predecessor's last payload.
  const auto start_packets =
      static_cast<int64_t>(draw_below(2) == 0 ? lag_packets - draw_below(60) + 10 : draw_below(lag_packets + 200) - 30);
  const Duration start_offset = std::max<int64_t>(start_packets, -30) * kPacketInterval;
  const bool is_killed = draw_below(2) == 0;
  SCOPED_TRACE(testing::Message() << "anchor_period " << anchor_period << ", loss_percent " << loss_percent
                                  << ", lag_packets " << lag_packets << ", start_packets " << start_packets
                                  << ", is_killed " << is_killed);

  encode_for(5s + static_cast<int64_t>(draw_below(100)) * kPacketInterval);
  if (start_offset < 0s) start_publisher(spare);
  encode_for(std::max(-start_offset, Duration{}));
  is_killed ? kill_publisher(main_) : finish_publisher(main_);
  encode_for(std::max(start_offset, Duration{}));
  if (start_offset >= 0s) start_publisher(spare);
  std::set<uint64_t> received;
  spare.encoder.get_payload = [&received, get_input = spare.encoder.get_payload](uint64_t number) {
    const std::optional<uint64_t> payload = get_input(number);
    if (payload < kTableBase && payload) received.insert(*payload);
    return payload;
  };
  encode_for(5s);
  network_.run_for(kDelay + 1s);

  std::vector<uint64_t> anchors;
  uint64_t last_of_predecessor = 0;
  const size_t takeover_index = find_takeover();
  for (size_t index = 0; index < releases_.size(); ++index) {
    if (releases_[index].payload >= kTableBase) continue;
    anchors.push_back(releases_[index].payload);
    if (index < takeover_index) last_of_predecessor = anchors.back();
  }
  ASSERT_EQ(joins_.size(), 1);
  const auto repeated = std::ranges::adjacent_find(anchors, std::greater_equal{});
  const auto skipped = std::find_if(received.upper_bound(last_of_predecessor), received.end(),
                                    [&](uint64_t anchor) { return std::ranges::count(anchors, anchor) == 0; });
  const char* const join = get_join_name(joins_[0].get_join());
  // Losses in both inputs can leave too few equal anchors in a short overlap.
  const bool may_repeat = loss_percent > 0 && joins_[0].get_join() == EpochJoin::kEstimated;
  if (GetParam() == kRepeatingSeed) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(repeated == anchors.end() || may_repeat), "may_repeat");
    return;
  }
  EXPECT_TRUE(repeated == anchors.end() || may_repeat) << join << " repeated " << *repeated;
  // The predecessor may have lost an anchor among its last payloads, in its input or on its uplink.
  if (loss_percent > 0 || gap_count_ > 0) return;
  EXPECT_TRUE(skipped == received.end()) << join << " skipped " << *skipped;
}

}  // namespace
}  // namespace feedrelay
