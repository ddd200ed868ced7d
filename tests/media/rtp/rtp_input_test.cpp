#include <gmock/gmock.h>

#include "tests/media/input_recorder.h"

namespace feedrelay {
namespace {

// Of payload type 33, with one TS packet that is filled with `sequence`.
Buffer make_rtp_datagram(uint8_t sequence) {
  Buffer datagram{0x80, 33, 0, sequence, 0, 0, 0, 0, 0, 0, 0, 1, 0x47};
  datagram.resize(datagram.size() + 187, sequence);
  return datagram;
}

TEST(RtpInput, ReadsAPacketThatHasFilledAHoleInTimeBeforeItGivesTheHoleUp) {
  const std::string address = "127.0.0.1:" + std::to_string(find_free_port());
  InputRecorder recorder("rtp://" + address + "?max_delay=500000");
  const std::unique_ptr<Output> output = open_test_output("udp://" + address);
  write_payloads(*output, {make_rtp_datagram(0)});
  ASSERT_TRUE(recorder.wait_for_packets(1));

  recorder.read_interval = 700ms;
  write_payloads(*output, {make_rtp_datagram(2)});
  recorder.run_until([] { return false; }, 20ms);
  write_payloads(*output, {make_rtp_datagram(1)});
  ASSERT_TRUE(recorder.run_until([&] { return recorder.payloads.size() + recorder.lost_count >= 3; }));
  std::vector<int> sequences;
  sequences.reserve(recorder.payloads.size());
  for (const Buffer& payload : recorder.payloads) sequences.push_back(payload.back());
  EXPECT_THAT(sequences, testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace feedrelay
