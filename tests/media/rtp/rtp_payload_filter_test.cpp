#include "media/rtp/rtp_payload_filter.h"

#include <gmock/gmock.h>

#include "tests/media/input_recorder.h"
#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

using testing::ElementsAre;

const Buffer kOpaquePayload(200, 0xa5);
const Buffer kSmpteParity = concatenate({{0, 0, 0, 0, 0xa1, 0, 0, 0, 0, 0, 0, 0, 0x40, 1, 5, 0}, Buffer(188)});

Buffer build_rtp_packet(uint8_t type, uint8_t sequence, const Buffer& payload) {
  return concatenate({{0x80, type, 0, sequence, 0, 0, 0, 0, 0, 0, 0, 7}, payload});
}

class RtpPayloadFilterTest : public testing::Test {
 protected:
  void add_packet(Duration time, uint8_t type, const Buffer& payload = kOpaquePayload) {
    if (filter_.get_deadline() <= Instant(time)) filter_.select_payload_type(filter_.get_deadline(), output_);
    filter_.add_datagram({Instant(time), build_rtp_packet(type, 0, payload)}, output_);
  }

  std::vector<int> list_passed_types() {
    if (filter_.get_deadline() != kNever) filter_.select_payload_type(filter_.get_deadline(), output_);
    std::vector<int> types;
    for (const InputPacket& packet : output_) types.push_back(packet.payload[1]);
    return types;
  }

  RtpPayloadFilter filter_;
  InputPackets output_;
};

TEST_F(RtpPayloadFilterTest, DiscardsAnotherTypeBeforeBetweenAndBehindTheMedia) {
  for (const Duration start_time : {0s, 10s}) {
    add_packet(start_time, 96);
    add_packet(start_time + 1ms, 33);
    add_packet(start_time + 2ms, 96);
  }
  EXPECT_THAT(list_passed_types(), ElementsAre(33, 33));
  EXPECT_EQ(filter_.take_discard_count(), 3);
}

TEST_F(RtpPayloadFilterTest, PassesATransportStreamOfADynamicTypeAtOnce) {
  add_packet(0ms, 97);
  add_packet(1ms, 96, build_pat());
  EXPECT_EQ(output_.size(), 1);
  EXPECT_THAT(list_passed_types(), ElementsAre(96));
}

TEST_F(RtpPayloadFilterTest, SelectsTheMostFrequentTypeOfAnotherFormat) {
  for (const uint8_t type : {97, 96, 96}) add_packet(0ms, type);
  for (const uint8_t type : {97, 96}) add_packet(600ms, type);
  EXPECT_THAT(list_passed_types(), ElementsAre(96, 96, 96));
  EXPECT_EQ(output_[0].arrival_time, Instant(0ms));
}

TEST_F(RtpPayloadFilterTest, FollowsAChangeOfTheTypeWithoutLoss) {
  add_packet(0ms, 33);
  for (const Duration time : {10ms, 300ms, 600ms}) add_packet(time, 96);
  EXPECT_THAT(list_passed_types(), ElementsAre(33, 96, 96, 96));
}

TEST_F(RtpPayloadFilterTest, NeverSelectsSmpteParity) {
  for (const Duration time : {0ms, 300ms, 600ms}) add_packet(time, 96, kSmpteParity);
  EXPECT_THAT(list_passed_types(), ElementsAre());
}

TEST_F(RtpPayloadFilterTest, KeepsALiveTypeBesideASecondSendersTransportStream) {
  for (const Duration time : {0ms, 600ms}) add_packet(time, 96);
  add_packet(601ms, 33);
  add_packet(602ms, 96);
  EXPECT_THAT(list_passed_types(), ElementsAre(96, 96, 33, 96));
}

TEST(RtpInput, PassesTheMediaIfParityWithItsSsrcArrivesFirst) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(fmt::format("rtp://127.0.0.1:{}", port));
  const std::unique_ptr<Output> sender = open_test_output(fmt::format("udp://127.0.0.1:{}", port));
  const Buffer media = build_pat();
  for (uint8_t sequence = 0; sequence < 5; ++sequence)
    write_payloads(*sender, {build_rtp_packet(96, sequence, kSmpteParity), build_rtp_packet(33, sequence, media)});
  ASSERT_TRUE(recorder.wait_for_packets(5));
  EXPECT_THAT(recorder.payloads, testing::Each(media));
  EXPECT_EQ(recorder.discard_count, 5);
}

TEST(RtpInput, CountsOnlyMediaAsLostWhetherOrNotParitySharesItsSequenceNumbers) {
  for (const bool shares_numbers : {true, false}) {
    const uint16_t port = find_free_port();
    InputRecorder recorder(fmt::format("rtp://127.0.0.1:{}", port));
    const std::unique_ptr<Output> sender = open_test_output(fmt::format("udp://127.0.0.1:{}", port));
    uint8_t sequence = 0;
    for (uint8_t index = 0; index < 10; ++index) {
      const Buffer media = build_rtp_packet(33, sequence++, build_pat());
      if (index != 6) write_payloads(*sender, {media});
      write_payloads(*sender, {build_rtp_packet(96, shares_numbers ? sequence++ : index, kSmpteParity)});
    }
    ASSERT_TRUE(recorder.wait_for_packets(9));
    EXPECT_EQ(recorder.lost_count, 1) << shares_numbers;
  }
}

}  // namespace
}  // namespace feedrelay
