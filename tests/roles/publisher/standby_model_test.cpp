// Random outages of the ingests or the gateway, in or near which the active publisher dies.
#include "core/base/random.h"
#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

constexpr uint64_t kBackupBase = 1'000'000;
constexpr uint64_t kKeyframePeriod = 200;

// The parameter is the seed.
class StandbyModelTest : public StandbyTest, public testing::WithParamInterface<uint64_t> {
 protected:
  uint64_t draw_below(uint64_t end) { return random_.draw_bits() % end; }

  Random random_{GetParam()};
  uint64_t packet_count_ = 0;

  void encode_packets(uint64_t count) {
    packet_count_ += count;
    encode_for(static_cast<int64_t>(count) * kPacketInterval);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, StandbyModelTest, testing::Range<uint64_t>(0, 20));
INSTANTIATE_TEST_SUITE_P(Regressions, StandbyModelTest, testing::Values(34, 90, 223));

TEST_P(StandbyModelTest, OneOfThePublishersRecordsEachMoment) {
  const bool is_backup = draw_below(2) == 0;
  if (is_backup) standby_.encoder = {[](uint64_t number) { return kBackupBase + number; }, draw_below(kKeyframePeriod)};
  const uint64_t outage_kind = draw_below(4);
  const uint64_t outage_count = draw_below(1600);
  const uint64_t kill_offset = draw_below(outage_count + 1);
  const bool is_restarted = draw_below(2) == 0;
  const uint64_t downtime_count = is_restarted ? draw_below(outage_count - kill_offset + 1) : 0;
  SCOPED_TRACE(testing::Message() << "is_backup " << is_backup << ", outage_kind " << outage_kind << ", outage_count "
                                  << outage_count << ", kill_offset " << kill_offset << ", downtime_count "
                                  << downtime_count);

  encode_packets(600 + draw_below(kKeyframePeriod));
  const std::array<std::vector<std::pair<HostId, HostId>>, 4> outages{{
      {{kMain, kIngest0}, {kMain, kIngest1}, {kStandby, kIngest0}, {kStandby, kIngest1}},
      {{kStandby, kIngest0}, {kStandby, kIngest1}},
      {{kGateway, kIngest0}, {kGateway, kIngest1}},
      {{kStandby, kIngest0}, {kMain, kIngest1}, {kGateway, kIngest1}},
  }};
  cut_links_ = outages.at(outage_kind);
  encode_packets(kill_offset);
  kill_publisher(main_);
  encode_packets(downtime_count);
  if (is_restarted) start_publisher(main_);
  encode_packets(outage_count - kill_offset - downtime_count);
  cut_links_.clear();
  encode_packets(1200);
  network_.run_for(kDelay + 1s);

  uint64_t missing_count = 0;
  for (uint64_t number = 0; number < packet_count_; ++number) {
    const bool is_saved = main_.saved_payloads.contains(number) ||
                          standby_.saved_payloads.contains(number + (is_backup ? kBackupBase : 0));
    missing_count += is_saved ? 0 : 1;
  }
  // A backup encoder that takes over at once starts at its next keyframe.
  EXPECT_LE(missing_count, is_backup ? kKeyframePeriod : 0);
  EXPECT_EQ(releases_.back().payload % kBackupBase, packet_count_ - 1);
  const bool has_estimated_join = std::ranges::count(joins_, EpochJoin::kEstimated, &JoinFlags::get_join) > 0;
  // Both publishers take over if one restarts in a partition.
  const bool may_repeat = outage_kind == 3 && is_restarted && has_estimated_join;
  EXPECT_TRUE(is_backup || may_repeat || are_payloads_ascending());
}

}  // namespace
}  // namespace feedrelay
