// What RIST inputs and outputs add to librist.
#include <gmock/gmock.h>

#include "media/rist_context.h"
#include "tests/media/input_recorder.h"
#include "tests/media/lossy_forwarder.h"
#include "tests/media/process_stall.h"

namespace feedrelay {
namespace {

const Buffer kFirstPayload(188, 1);
const Buffer kSecondPayload(188, 2);

class RistTest : public testing::Test {
 protected:
  std::string get_listener_url(std::string_view query) const {
    return fmt::format("rist://@127.0.0.1:{}?{}", port_, query);
  }
  std::string get_caller_url(std::string_view query) const {
    return fmt::format("rist://127.0.0.1:{}?{}", port_, query);
  }

  // It is librist alone, which sends no packet twice.
  std::unique_ptr<RistSender> start_simple_sender(uint32_t flow_id) const {
    Url url = Url::parse(get_caller_url("profile=simple")).value();
    RistOptions options = RistOptions::read(url, RistRole::kOutput).value();
    options.address = SocketAddress::from_ipv4(INADDR_LOOPBACK, port_);
    return RistSender::start(options, flow_id).value();
  }

  const uint16_t port_ = find_free_port();
};

TEST_F(RistTest, ASimpleInputDiscardsASecondSender) {
  InputRecorder recorder(get_listener_url("profile=simple&buffer=200"));
  const std::unique_ptr<Output> first = open_test_output(get_caller_url("profile=simple"));
  ASSERT_TRUE(send_until_received(*first, kFirstPayload, recorder));
  const std::unique_ptr<Output> second = open_test_output(get_caller_url("profile=simple"));
  ASSERT_TRUE(recorder.run_until([&] {
    write_payloads(*first, {kFirstPayload});
    write_payloads(*second, {kSecondPayload});
    return recorder.discard_count > 10;
  }));
  EXPECT_THAT(recorder.payloads, testing::Each(kFirstPayload));
}

TEST_F(RistTest, ASimpleInputLosesNothingOfASenderThatRestarts) {
  InputRecorder recorder(get_listener_url("profile=simple&buffer=2000"));
  const std::vector<Buffer> payloads = create_numbered_payloads(20);
  for (const uint32_t run : {0, 1}) {
    const std::unique_ptr<RistSender> sender = start_simple_sender(2 + 2 * run);
    for (size_t index = 0; index < 10; ++index)
      ASSERT_TRUE(sender->send_payload(index, read_monotonic_clock(), payloads[10 * run + index]));
    recorder.run_until([] { return false; }, 700ms);
  }
  ASSERT_TRUE(recorder.wait_for_packets(payloads.size()));
  EXPECT_EQ(recorder.payloads, payloads);
}

// The timestamps are 100 us apart. The last two packets are overdue, as after a stall, so librist releases them at
// once.
TEST_F(RistTest, AnInputCountsALongLossBetweenOverduePackets) {
  InputRecorder recorder(get_listener_url("profile=simple&buffer=1000"));
  const std::unique_ptr<RistSender> sender = start_simple_sender(2);
  const Instant start_time = read_monotonic_clock();
  const auto send_packet = [&](int sequence) {
    ASSERT_TRUE(sender->send_payload(sequence, start_time + sequence * 100us, kFirstPayload));
  };
  for (int sequence = 0; sequence < 100; ++sequence) send_packet(sequence);
  ASSERT_TRUE(recorder.wait_for_packets(100));
  recorder.run_until([] { return false; }, 500ms);
  send_packet(100);
  send_packet(4101);
  ASSERT_TRUE(recorder.wait_for_packets(102));
  EXPECT_EQ(recorder.lost_count, 4000);
}

TEST_F(RistTest, ASimpleInputAsksForARetransmission) {
  InputRecorder recorder(get_listener_url("profile=simple&buffer=2000"));
  const uint16_t forwarder_port = find_free_port();
  LossyForwarder rtp_forwarder(port_, forwarder_port);
  const LossyForwarder rtcp_forwarder(port_ + 1, forwarder_port + 1);
  const std::unique_ptr<Output> output =
      open_test_output(fmt::format("rist://127.0.0.1:{}?profile=simple&buffer=2000", forwarder_port));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  rtp_forwarder.max_datagram_bytes = 1000;
  const Buffer large_payload(1316, 3);
  ASSERT_EQ(write_payloads(*output, {large_payload}), 1);
  ASSERT_TRUE(recorder.run_until([&] { return rtp_forwarder.drop_count > 0; }));
  rtp_forwarder.max_datagram_bytes = SIZE_MAX;
  ASSERT_TRUE(send_until_received(*output, kSecondPayload, recorder));
  EXPECT_EQ(count_payloads(recorder, large_payload), 1);
}

TEST_F(RistTest, ASimpleOutputSendsItsFirstPacketTwice) {
  InputRecorder recorder(fmt::format("udp://127.0.0.1:{}", port_));
  const std::unique_ptr<Output> output = open_test_output(get_caller_url("profile=simple"));
  ASSERT_EQ(write_payloads(*output, {kFirstPayload, kSecondPayload}), 2);
  ASSERT_TRUE(recorder.run_until([&] { return !recorder.payloads.empty() && recorder.payloads.back().back() == 2; }));
  ASSERT_EQ(recorder.payloads.size(), 3);
  EXPECT_EQ(recorder.payloads[0], recorder.payloads[1]);
}

TEST_F(RistTest, AnInputTakesOnlyTheStreamOfItsVirtualPort) {
  InputRecorder recorder(get_listener_url("buffer=200&virt-dst-port=1000"));
  const std::unique_ptr<Output> other = open_test_output(get_caller_url("virt-dst-port=2000"));
  ASSERT_TRUE(recorder.run_until([&] {
    write_if_connected(*other, kFirstPayload);
    return recorder.discard_count > 0 || !recorder.payloads.empty();
  }));
  ASSERT_TRUE(send_until_received(*open_test_output(get_caller_url("virt-dst-port=1000")), kSecondPayload, recorder));
  EXPECT_THAT(recorder.payloads, testing::Each(kSecondPayload));
}

void expect_connection_after_stall(const std::string& output_url, const std::string& input_url) {
  const std::unique_ptr<Output> output = open_test_output(output_url);
  InputRecorder recorder(input_url);
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  stall_process(1200ms);
  EXPECT_FALSE(recorder.run_until([&] { return !output->is_connected(read_monotonic_clock()); }, 300ms));
}

TEST_F(RistTest, ACallingOutputKeepsItsDecoderOverItsOwnStall) {
  expect_connection_after_stall(get_caller_url(""), get_listener_url("buffer=100"));
}

TEST_F(RistTest, AListeningOutputKeepsItsDecoderOverItsOwnStall) {
  expect_connection_after_stall(get_listener_url(""), get_caller_url("buffer=100"));
}

TEST_F(RistTest, AnOutputNoticesAtItsEndWhetherItsDecoderIsAlive) {
  for (const bool is_alive : {true, false}) {
    InputRecorder recorder(get_listener_url("buffer=100"));
    LossyForwarder forwarder(port_);
    const std::unique_ptr<Output> output = open_test_output(fmt::format("rist://127.0.0.1:{}", forwarder.get_port()));
    ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
    forwarder.is_cut = !is_alive;
    write_payloads(*output, {kSecondPayload});
    ASSERT_TRUE(output->finish());
    EXPECT_EQ(output->has_continuous_receiver(), is_alive);
  }
}

}  // namespace
}  // namespace feedrelay
