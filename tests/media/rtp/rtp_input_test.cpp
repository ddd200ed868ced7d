#include <gmock/gmock.h>

#include <thread>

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

// The input reads 512 datagrams at a time, and a hole is open after the first read.
TEST(RtpInput, GivesUpNoHoleWhileItReadsTheBacklogOfAStall) {
  if (UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0))->read_receive_buffer_bytes() < 2 << 20)
    GTEST_SKIP() << "net.core.rmem_max is too low";
  const std::string address = "127.0.0.1:" + std::to_string(find_free_port());
  InputRecorder recorder("rtp://" + address + "?max_delay=500000");
  std::vector<Buffer> datagrams;
  for (int sequence = 0; sequence < 1000; ++sequence) {
    datagrams.push_back(make_rtp_datagram(static_cast<uint8_t>(sequence)));
    datagrams.back()[2] = static_cast<uint8_t>(sequence >> 8);
  }
  std::rotate(&datagrams[500], &datagrams[501], &datagrams[530]);
  ASSERT_EQ(write_payloads(*open_test_output("udp://" + address), datagrams), datagrams.size());
  std::this_thread::sleep_for(600ms);
  ASSERT_TRUE(recorder.run_until([&] { return recorder.payloads.size() + recorder.lost_count >= datagrams.size(); }));
  EXPECT_EQ(recorder.lost_count, 0);
}

}  // namespace
}  // namespace feedrelay
