// Each network output, connected over loopback to the input of the same protocol.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <thread>

#include "media/endpoints/factory.h"
#include "platform/native_address.h"
#include "tests/media/input_recorder.h"

namespace feedrelay {
namespace {

// "{}" stands for the port.
struct UrlPair {
  const char* name;
  const char* input;
  const char* output;
};

class EndpointTest : public testing::TestWithParam<UrlPair> {
 protected:
  void open_input() { recorder_.emplace(fmt::format(fmt::runtime(GetParam().input), port_)); }
  void open_output() { output_ = open_test_output(fmt::format(fmt::runtime(GetParam().output), port_)); }

  // Sends probes until one arrives, because a session may take time to notice that its peer is new.
  void expect_transfer() {
    const std::vector<Buffer> probes{Buffer(188, 0xff)};
    ASSERT_TRUE(recorder_->run_until([&] {
      if (output_->is_connected(read_monotonic_clock())) write_payloads(*output_, probes);
      return std::count(recorder_->payloads.begin(), recorder_->payloads.end(), probes[0]) > 0;
    }));
    std::vector<Buffer> payloads = create_numbered_payloads(100);
    payloads[50].resize(376);
    ASSERT_EQ(write_payloads(*output_, payloads), payloads.size());
    ASSERT_TRUE(recorder_->run_until([&] { return recorder_->payloads.back() == payloads.back(); }));
    std::erase(recorder_->payloads, probes[0]);
    EXPECT_EQ(std::exchange(recorder_->payloads, {}), payloads);
    EXPECT_TRUE(std::is_sorted(recorder_->arrival_times.begin(), recorder_->arrival_times.end()));
  }

  uint16_t port_ = find_free_port();
  std::optional<InputRecorder> recorder_;
  std::unique_ptr<Output> output_;
};

TEST_P(EndpointTest, CarriesPacketsAfterEitherSideReturns) {
  open_output();
  open_input();
  ASSERT_NO_FATAL_FAILURE(expect_transfer());
  output_.reset();
  open_output();
  ASSERT_NO_FATAL_FAILURE(expect_transfer());
  open_input();
  expect_transfer();
}

TEST_P(EndpointTest, ADatagramInputTellsWhileItHasUnreadPackets) {
  const std::string_view url = GetParam().input;
  if (!url.starts_with("udp") && !url.starts_with("rtp")) return;
  open_output();
  open_input();
  ASSERT_NO_FATAL_FAILURE(expect_transfer());
  const Input& input = recorder_->get_input();
  ASSERT_TRUE(recorder_->run_until([&] { return input.get_unread_time() == kNever; }));
  const Instant send_time = read_monotonic_clock();
  write_payloads(*output_, create_numbered_payloads(1));
  for (int count = 0; count < 5000 && input.get_unread_time() == kNever; ++count) std::this_thread::sleep_for(1ms);
  EXPECT_LE(input.get_unread_time(), send_time);
  EXPECT_TRUE(recorder_->run_until([&] { return input.get_unread_time() == kNever; }));
}

INSTANTIATE_TEST_SUITE_P(
    Protocols, EndpointTest,
    testing::Values(
        UrlPair{"Udp", "udp://127.0.0.1:{}?fifo_size=1000", "udp://localhost:{}?pkt_size=1316&ttl=4"},
        UrlPair{"UdpIpv6", "udp://[::1]:{}", "udp://[::1]:{}"},
        UrlPair{"Multicast", "udp://@239.255.7.1:{}?localaddr=127.0.0.1", "udp://239.255.7.1:{}?adapter=lo&ttl=0"},
        UrlPair{"SourceMulticast", "udp://232.1.7.1:{}?localaddr=lo&sources=127.0.0.1",
                "udp://232.1.7.1:{}?localaddr=127.0.0.1&ttl=0"},
        UrlPair{"Rtp", "rtp://127.0.0.1:{}", "rtp://127.0.0.1:{}"},
        UrlPair{"SrtToListener", "srt://127.0.0.1:{}?mode=listener&passphrase=0123456789&streamid=a",
                "srt://127.0.0.1:{}?passphrase=0123456789&streamid=a"},
        UrlPair{"SrtToCallerIpv6", "srt://[::1]:{}", "srt://[::1]:{}?mode=listener"},
        UrlPair{"RistToListener", "rist://@127.0.0.1:{}?buffer=100&secret=abc",
                "rist://127.0.0.1:{}?buffer=100&secret=abc"},
        UrlPair{"RistToCallerIpv6", "rist://[::1]:{}?buffer=100", "rist://@[::1]:{}?buffer=100"},
        UrlPair{"RistSimple", "rist://@127.0.0.1:{}?buffer=100&profile=0", "rist://127.0.0.1:{}?buffer=100&profile=0"}),
    [](const testing::TestParamInfo<UrlPair>& pair) { return pair.param.name; });

// Both ends get the options, which are at the limits of what is accepted.
class OptionLimitTest : public testing::TestWithParam<const char*> {};

TEST_P(OptionLimitTest, CarriesPackets) {
  const std::string_view parameter = GetParam();
  const std::string_view scheme = parameter.substr(0, parameter.find('?'));
  const std::string url = fmt::format("127.0.0.1:{}{}", find_free_port(), parameter.substr(scheme.size()));
  InputRecorder recorder(scheme == "srt" ? "srt://" + url + "&mode=listener" : "rist://@" + url);
  const std::unique_ptr<Output> output = open_test_output(fmt::format("{}://{}", scheme, url));
  // Longer than two periods of the key.
  for (uint8_t value = 1; value <= 2; ++value) {
    const Buffer payload(1452, value);
    EXPECT_TRUE(recorder.run_until([&] {
      write_if_connected(*output, payload);
      return count_payloads(recorder, payload) > 20;
    }));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Options, OptionLimitTest,
    testing::Values("srt?payloadsize=1456&mss=400&passphrase=0123456789&pbkeylen=32",
                    "srt?payloadsize=1456&mss=9000&sndbuf=47104&rcvbuf=1&fc=32&send_buffer_size=0&recv_buffer_size=0",
                    "srt?payloadsize=1456&fc=2097152&rcvbuf=2147483647&maxbw=0&inputbw=1099511627776&oheadbw=100",
                    "srt?payloadsize=1456&passphrase=0123456789&kmrefreshrate=16&iptos=255&ipttl=1&peeridletimeo=0",
                    "srt?payloadsize=1456&packetfilter=fec,cols:2,rows:2&lossmaxttl=-1&snddropdelay=-1",
                    "srt?payloadsize=1456&tsbpdmode=0&tlpktdrop=0&nakreport=0&drifttracer=0&retransmitalgo=0",
                    "rist?buffer=20&rtt=0&reorder-buffer=0&bandwidth=1&virt-dst-port=0&session-timeout=0",
                    "rist?buffer-max=100&rtt=60000&bandwidth=4000000&virt-dst-port=65534&weight=2147483647",
                    "rist?buffer=100&secret=a&aes-type=256&key-rotation=1&virt-dst-port=1&keepalive-interval=0"));

// Sends one datagram per system call, as an encoder does.
void send_payloads(const char* source_address, uint16_t port, const std::vector<Buffer>& payloads) {
  const UdpSocket socket = UdpSocket::open(SocketAddress::parse(source_address).value()).value();
  const NativeAddress target = NativeAddress::from_address(SocketAddress::from_ipv4(INADDR_LOOPBACK, port));
  for (const Buffer& payload : payloads) {
    ASSERT_EQ(sendto(socket.get_descriptor(), payload.data(), payload.size(), 0, &target.generic, target.get_size()),
              payload.size());
  }
}

TEST(UdpInput, QueuesATwoMegabyteBurstInOrderUnderTheTraditionalBufferLimit) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(fmt::format("udp://127.0.0.1:{}?buffer_size=212992", port));
  const std::vector<Buffer> payloads = create_numbered_payloads(1600);
  send_payloads("127.0.0.1:0", port, payloads);
  const Instant send_end_time = read_monotonic_clock();
  ASSERT_TRUE(recorder.wait_for_packets(payloads.size()));
  EXPECT_EQ(recorder.payloads, payloads);
  EXPECT_LT(recorder.arrival_times.back(), send_end_time);
}

TEST(UdpInput, QueuesAFastFeedThroughAStallOfAFifthOfASecond) {
  constexpr int kNeededBufferBytes = 64 << 20;
  if (UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0), {.buffer_bytes = kNeededBufferBytes})
          ->read_receive_buffer_bytes() < kNeededBufferBytes)
    GTEST_SKIP() << "net.core.rmem_max is too low";
  const std::vector<Buffer> payloads = create_numbered_payloads(28'500);
  for (const char* scheme : {"udp", "rtp"}) {
    const std::string url = fmt::format("{}://127.0.0.1:{}", scheme, find_free_port());
    InputRecorder recorder(url);
    recorder.get_input().start(DataRate::from_mbps(1500));
    const std::unique_ptr<Output> output = open_test_output(url);
    for (const Buffer& payload : payloads) write_payloads(*output, {payload});
    ASSERT_TRUE(
        recorder.run_until([&] { return recorder.payloads.size() + recorder.discard_count == payloads.size(); }));
    EXPECT_EQ(recorder.discard_count, 0) << scheme;
  }
}

TEST(UdpInput, KeepsTheOrderWhileItReadsSeveralSockets) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(fmt::format("udp://127.0.0.1:{}?buffer_size=212992", port));
  const std::vector<Buffer> payloads = create_numbered_payloads(4000, 8);
  const std::jthread sender([&] { send_payloads("127.0.0.1:0", port, payloads); });
  ASSERT_TRUE(recorder.wait_for_packets(payloads.size()));
  EXPECT_EQ(recorder.payloads, payloads);
}

TEST(UdpInput, MarksTheFirstPacketAfterAnOverflowOfTheKernelsQueue) {
  for (const char* scheme : {"udp", "rtp"}) {
    const uint16_t port = find_free_port();
    InputRecorder recorder(fmt::format("{}://127.0.0.1:{}?buffer_size=16384", scheme, port));
    const std::unique_ptr<Output> output = open_test_output(fmt::format("{}://127.0.0.1:{}", scheme, port));
    // At most 32 sockets hold less than half of these.
    for (const Buffer& payload : create_numbered_payloads(2000)) write_payloads(*output, {payload});
    ASSERT_TRUE(recorder.run_until([&] { return recorder.payloads.size() + recorder.discard_count == 2000; }))
        << scheme;
    const size_t queued_count = recorder.payloads.size();
    ASSERT_LT(queued_count, 2000U) << scheme;
    EXPECT_TRUE(recorder.overflow_indexes.empty()) << scheme;

    write_payloads(*output, create_numbered_payloads(1));
    ASSERT_TRUE(recorder.wait_for_packets(queued_count + 1)) << scheme;
    EXPECT_EQ(recorder.overflow_indexes, std::vector{queued_count}) << scheme;
  }
}

TEST(UdpInput, ReportsEmptyAndOversizeDatagramsAndFiltersSources) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(fmt::format("udp://127.0.0.1:{}?block=127.0.0.2", port));
  const std::vector<Buffer> payloads{Buffer(), Buffer(3000, 1)};
  send_payloads("127.0.0.2:0", port, {Buffer(10, 2)});
  send_payloads("127.0.0.1:0", port, payloads);
  ASSERT_TRUE(recorder.wait_for_packets(2));
  EXPECT_EQ(recorder.payloads, payloads);
}

TEST(SrtInput, RejectsAWrongPassphraseOrStreamId) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(fmt::format("srt://127.0.0.1:{}?mode=listener&passphrase=0123456789&streamid=a", port));
  const auto connects = [&](const char* query, Duration timeout) {
    const std::unique_ptr<Output> output = open_test_output(fmt::format("srt://127.0.0.1:{}?{}", port, query));
    return recorder.run_until([&] { return output->is_connected(read_monotonic_clock()); }, timeout);
  };
  EXPECT_FALSE(connects("passphrase=9876543210&streamid=a", 500ms));
  EXPECT_FALSE(connects("passphrase=0123456789&streamid=b", 500ms));
  EXPECT_FALSE(connects("streamid=a", 500ms));
  EXPECT_TRUE(connects("passphrase=0123456789&streamid=a", 20s));
}

}  // namespace
}  // namespace feedrelay
