// A standby whose input pauses just when its ingest loses the active publisher and the gateway.
#include <gtest/gtest-spi.h>

#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

// The parameters are the duration of the isolation, and the lag of the standby's copy.
class IsolatedStandbyTest : public StandbyTest, public testing::WithParamInterface<std::tuple<Duration, Duration>> {
 protected:
  IsolatedStandbyTest() {
    standby_.encoder.latency_packets = lag_ / kPacketInterval;
    encode_for(4s);
    cut_links_ = {{kStandby, kIngest0}, {kMain, kIngest1}, {kGateway, kIngest1}};
  }
  void encode_through_isolation() {
    encode_for(std::get<0>(GetParam()));
    cut_links_.clear();
    encode_for(4s);
    network_.run_for(kDelay + 1s);
  }

  const Duration lag_ = std::get<1>(GetParam());
  const uint64_t payload_count_ = (8s + std::get<0>(GetParam())) / kPacketInterval;
};
INSTANTIATE_TEST_SUITE_P(DurationsAndLags, IsolatedStandbyTest,
                         testing::Combine(testing::Values(1200ms, 1500ms, 3s, 9s), testing::Values(0ms, 300ms)));

TEST_P(IsolatedStandbyTest, RetractsNoPacketIfTheInputReturnsLongBeforeTheNetwork) {
  standby_.encoder.get_payload = [first = 800 - standby_.encoder.latency_packets](uint64_t number) {
    return number >= first && number < first + 100 ? std::nullopt : std::optional(number);
  };
  encode_through_isolation();
  EXPECT_EQ(standby_.acceptance_count, 0);
  EXPECT_EQ(releases_.size(), payload_count_);
  EXPECT_TRUE(are_payloads_ascending());
}

TEST_P(IsolatedStandbyTest, RecordsAllInputAndTakesOverIfTheActivePublisherHasDied) {
  kill_publisher(main_);
  network_.run_for(500ms);
  encode_through_isolation();
  const uint64_t expected_count = payload_count_ - standby_.encoder.latency_packets;
  EXPECT_EQ(releases_.back().payload, expected_count - 1);
  EXPECT_LE(releases_.at(find_takeover()).payload, expected_count - 4s / kPacketInterval);
  EXPECT_TRUE(are_payloads_ascending());
  standby_.saved_payloads.merge(main_.saved_payloads);
  EXPECT_EQ(standby_.saved_payloads.size(), expected_count);
}

TEST_F(StandbyTest, APartitionedStandbyWithAnotherStreamRetractsNoPacket) {
  standby_.encoder.get_payload = [](uint64_t number) {
    return number >= 800 && number < 900 ? std::nullopt : std::optional(1'000'000 + number);
  };
  encode_for(4s);
  cut_links_ = {{kStandby, kIngest0}, {kMain, kIngest1}, {kGateway, kIngest1}};
  encode_for(1500ms);
  cut_links_.clear();
  encode_for(4s);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(releases_.size(), 1900);
}

// The parameters are the duration of the isolation, and the lead of the standby's copy.
class EarlierCopyTest : public StandbyTest, public testing::WithParamInterface<std::tuple<Duration, Duration>> {};
INSTANTIATE_TEST_SUITE_P(DurationsAndLeads, EarlierCopyTest,
                         testing::Combine(testing::Values(1500ms, 6s), testing::Values(0ms, 40ms, 300ms)));

TEST_P(EarlierCopyTest, APartitionOfTheStandbyCostsNoPacket) {
  const auto [duration, lead] = GetParam();
  main_.encoder.latency_packets = lead / kPacketInterval;
  encode_for(4s);
  cut_links_ = {{kStandby, kIngest0}, {kMain, kIngest1}, {kGateway, kIngest1}};
  encode_for(duration);
  cut_links_.clear();
  encode_for(4s);
  network_.run_for(kDelay + 1s);
  EXPECT_EQ(gap_count_, 0);
  EXPECT_TRUE(are_payloads_ascending());
  EXPECT_EQ(releases_.size(), (8s + duration - lead) / kPacketInterval);
}

// The active publisher dies 20 ms before a pause of the encoder, and the gateway reaches no ingest for 2175 ms.
class GatewayWaitTest : public StandbyTest {
 protected:
  void run_takeover(Duration encoder_pause) {
    encode_for(4s);
    kill_publisher(main_);
    cut_links_ = {{kGateway, kIngest0}, {kGateway, kIngest1}};
    encode_for(20ms);
    network_.run_for(encoder_pause);
    encode_for(2155ms - encoder_pause);
    cut_links_.clear();
    encode_for(2s);
    network_.run_for(kDelay + 1s);
    EXPECT_EQ(releases_.size() + gap_packet_count_, (8175ms - encoder_pause) / kPacketInterval);
  }
};

TEST_F(GatewayWaitTest, ATakeoverWithoutAnEncoderPauseLosesNoPacket) {
  run_takeover(0ms);
  EXPECT_EQ(gap_packet_count_, 0);
}

// An open bug: slots pass while the standby waits until the ingests have had a gateway for 0.4 s.
TEST_F(GatewayWaitTest, ATakeoverAtAnEncoderPauseLosesNoPacket) {
  run_takeover(300ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gap_packet_count_, 0), "Which is: 8\n");
}

}  // namespace
}  // namespace feedrelay
