// Several encoders and decoders at one endpoint, and peers that fail.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <srt/access_control.h>
#include <srt/srt.h>

#include <algorithm>
#include <latch>
#include <list>

#include "media/common/fan_out_output.h"
#include "media/endpoints/factory.h"
#include "platform/native_address.h"
#include "tests/media/input_recorder.h"
#include "tests/media/lossy_forwarder.h"
#include "tests/media/process_stall.h"

namespace feedrelay {
namespace {

using testing::Each;

// Each payload is filled with one byte value.
const Buffer kFirstPayload(188, 1);
const Buffer kSecondPayload(188, 2);

class WarningRecorder {
 public:
  WarningRecorder() {
    sink_->set_level(spdlog::level::warn);
    spdlog::default_logger()->sinks().push_back(sink_);
  }
  WarningRecorder(const WarningRecorder&) = delete;
  ~WarningRecorder() { spdlog::default_logger()->sinks().pop_back(); }

  bool contains(std::string_view text) const {
    const std::vector<std::string> lines = sink_->last_formatted();
    return std::any_of(lines.begin(), lines.end(),
                       [&](const std::string& line) { return line.find(text) != std::string::npos; });
  }

 private:
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> sink_ = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
};

// In the URLs, "{0}" stands for the host and "{1}" for the port.
struct Protocol {
  const char* name;
  const char* listener_url;
  const char* caller_url;
};
constexpr Protocol kUdp{"Udp", "udp://{0}:{1}", "udp://{0}:{1}"};
constexpr Protocol kRtp{"Rtp", "rtp://{0}:{1}", "rtp://{0}:{1}"};
constexpr Protocol kSrt{"Srt", "srt://{0}:{1}?mode=listener", "srt://{0}:{1}?mode=caller"};
constexpr Protocol kRist{"Rist", "rist://@{0}:{1}?buffer=200", "rist://{0}:{1}?buffer=200"};

class ProtocolTest : public testing::TestWithParam<Protocol> {
 protected:
  std::string get_listener_url(const char* host = "127.0.0.1") const {
    return fmt::format(fmt::runtime(GetParam().listener_url), host, port_);
  }
  static std::string get_caller_url(uint16_t port, const char* host = "127.0.0.1") {
    return fmt::format(fmt::runtime(GetParam().caller_url), host, port);
  }

  uint16_t port_ = find_free_port();
};
using AnyProtocolTest = ProtocolTest;
class SessionProtocolTest : public ProtocolTest {};

std::string get_protocol_name(const testing::TestParamInfo<Protocol>& protocol) { return protocol.param.name; }
INSTANTIATE_TEST_SUITE_P(Protocols, AnyProtocolTest, testing::Values(kUdp, kRtp, kSrt, kRist), get_protocol_name);
INSTANTIATE_TEST_SUITE_P(Protocols, SessionProtocolTest, testing::Values(kSrt, kRist), get_protocol_name);

TEST_P(AnyProtocolTest, ASecondEncoderTakesOverOnlyWhenTheFirstIsSilent) {
  InputRecorder recorder(get_listener_url());
  const std::unique_ptr<Output> first = open_test_output(get_caller_url(port_));
  ASSERT_TRUE(send_until_received(*first, kFirstPayload, recorder));
  const std::unique_ptr<Output> second = open_test_output(get_caller_url(port_));
  recorder.run_until(
      [&] {
        write_if_connected(*first, kFirstPayload);
        write_if_connected(*second, kSecondPayload);
        return false;
      },
      1s);
  EXPECT_THAT(recorder.payloads, Each(kFirstPayload));
  ASSERT_TRUE(send_until_received(*second, kSecondPayload, recorder));
  EXPECT_TRUE(std::is_sorted(recorder.payloads.begin(), recorder.payloads.end()));
}

TEST_P(SessionProtocolTest, AWildcardListenerRepliesFromTheDialledAddress) {
  for (const char* wildcard : {"0.0.0.0", "[::]"}) {
    {
      InputRecorder recorder(get_listener_url(wildcard));
      EXPECT_FALSE(open_output(Url::parse(get_listener_url(wildcard)).value())) << "the port is in use";
      EXPECT_TRUE(send_until_received(*open_test_output(get_caller_url(port_, "127.0.0.2")), kFirstPayload, recorder));
      EXPECT_TRUE(send_until_received(*open_test_output(get_caller_url(port_, "127.0.0.1")), kSecondPayload, recorder));
    }
    const std::unique_ptr<Output> output = open_test_output(get_listener_url(wildcard));
    InputRecorder recorder(get_caller_url(port_, "127.0.0.2"));
    EXPECT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  }
}

// The two induction requests differ in their flow window, and in the socket ID that a response repeats.
TEST(SrtInput, IgnoresAHandshakeWithAnExcessiveFlowWindow) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(fmt::format("srt://127.0.0.1:{}?mode=listener", port));
  const UdpSocket socket = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0)).value();
  for (const uint32_t flow_window : {1U << 30, 8192U}) {
    std::array<uint32_t, 16> words{0x8000'0000, 0, 0, 0, 4, 2, 1, 1500, flow_window, 1, flow_window};
    for (uint32_t& word : words) word = htonl(word);
    const Datagram datagram{Bytes(reinterpret_cast<const uint8_t*>(words.data()), sizeof words)};
    send_until_error(socket, {.remote = SocketAddress::from_ipv4(INADDR_LOOPBACK, port)}, {&datagram, 1});
  }
  std::vector<uint32_t> socket_ids;
  ASSERT_TRUE(recorder.run_until([&] {
    return socket.receive([&](Instant, const Route&, std::span<const Datagram> responses) {
      for (const Datagram& response : responses)
        socket_ids.push_back(ntohl(load_integer<uint32_t>(&response.body[12])));
    }) > 0;
  }));
  EXPECT_THAT(socket_ids, testing::ElementsAre(8192));
}

TEST(SrtInput, KeepsItsConnectionOverAPauseOfTheEncoder) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(fmt::format("srt://127.0.0.1:{}?mode=listener", port));
  const std::unique_ptr<Output> output = open_test_output(fmt::format("srt://127.0.0.1:{}", port));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  recorder.run_until([] { return false; }, 1400ms);
  ASSERT_TRUE(send_until_received(*output, kSecondPayload, recorder));
  EXPECT_EQ(recorder.unknown_loss_count, 0);
}

// The timestamp is 537 s ahead.
TEST(SrtInput, ReconnectsAfterOneWrongTimestampAndReportsTheStall) {
  for (const bool is_listener : {true, false}) {
    const uint16_t port = find_free_port();
    LossyForwarder forwarder(port);
    const std::string listener_url = fmt::format("srt://127.0.0.1:{}?mode=listener", port);
    const std::string caller_url = fmt::format("srt://127.0.0.1:{}", forwarder.get_port());
    InputRecorder recorder(is_listener ? listener_url : caller_url);
    const std::unique_ptr<Output> output = open_test_output(is_listener ? caller_url : listener_url);
    ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
    forwarder.damaged_offset = 8;
    ASSERT_EQ(write_payloads(*output, {Buffer(1316, 3)}), 1);
    ASSERT_TRUE(send_until_received(*output, kSecondPayload, recorder));
    EXPECT_GT(recorder.stall_count, 0);
    EXPECT_FALSE(recorder.overflow_indexes.empty());
    EXPECT_GT(recorder.lost_count, 0);
    EXPECT_GT(recorder.unknown_loss_count, 0);
  }
}

TEST_P(SessionProtocolTest, ALaterDecoderStartsAtAKeyframe) {
  const std::unique_ptr<Output> output = open_test_output(get_listener_url());
  InputRecorder first(get_caller_url(port_));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, first));
  InputRecorder second(get_caller_url(port_));
  const Bytes continuation = kSecondPayload;
  size_t count = 0;
  ASSERT_TRUE(second.run_until([&] {
    if (++count % 200 == 0) {
      write_payloads(*output, {kFirstPayload});
    } else {
      EXPECT_EQ(output->write_continuation(read_monotonic_clock(), kNever, {&continuation, 1}).value(), 1);
    }
    return second.payloads.size() >= 2;
  }));
  EXPECT_EQ(second.payloads[0], kFirstPayload);
  EXPECT_EQ(second.payloads[1], kSecondPayload);
}

TEST_P(SessionProtocolTest, ANinthDecoderWaitsUntilAnotherHasDied) {
  const WarningRecorder warnings;
  const std::unique_ptr<Output> output = open_test_output(get_listener_url());
  LossyForwarder forwarder(port_);
  std::list<InputRecorder> decoders;
  decoders.emplace_back(get_caller_url(forwarder.get_port()));
  while (decoders.size() < kMaxDecoderCount) decoders.emplace_back(get_caller_url(port_));
  for (InputRecorder& decoder : decoders) ASSERT_TRUE(send_until_received(*output, kFirstPayload, decoder));

  InputRecorder ninth(get_caller_url(port_));
  ASSERT_TRUE(ninth.run_until([&] { return warnings.contains("8 decoders are connected"); }));
  for (InputRecorder& decoder : decoders) ASSERT_TRUE(send_until_received(*output, kSecondPayload, decoder));
  EXPECT_TRUE(ninth.payloads.empty());

  forwarder.is_cut = true;
  EXPECT_TRUE(send_until_received(*output, kFirstPayload, ninth));
}

TEST_P(SessionProtocolTest, AnInputCountsThePacketsThatTheLibraryGivesUp) {
  InputRecorder recorder(get_listener_url());
  LossyForwarder forwarder(port_);
  forwarder.max_datagram_bytes = 1000;
  const std::unique_ptr<Output> output = open_test_output(get_caller_url(forwarder.get_port()));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  ASSERT_EQ(write_payloads(*output, create_numbered_payloads(7)), 7);
  ASSERT_TRUE(send_until_received(*output, kSecondPayload, recorder));
  EXPECT_EQ(recorder.lost_count, 7);
}

TEST_P(SessionProtocolTest, AListeningOutputRepairsALoss) {
  const std::string latency =
      GetParam().name == std::string_view(kSrt.name) ? "&latency=1500" : "&buffer-min=1500&buffer-max=1500";
  const std::unique_ptr<Output> output = open_test_output(get_listener_url() + latency);
  LossyForwarder forwarder(port_);
  InputRecorder recorder(get_caller_url(forwarder.get_port()) + latency);
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  forwarder.max_datagram_bytes = 1000;
  const std::vector<Buffer> payloads = create_numbered_payloads(7);
  ASSERT_EQ(write_payloads(*output, payloads), payloads.size());
  ASSERT_TRUE(recorder.run_until([&] { return forwarder.drop_count >= payloads.size(); }));
  forwarder.max_datagram_bytes = SIZE_MAX;
  ASSERT_TRUE(send_until_received(*output, kSecondPayload, recorder));
  std::erase_if(recorder.payloads, [](const Buffer& payload) { return payload.size() == kFirstPayload.size(); });
  EXPECT_EQ(recorder.payloads, payloads);
}

TEST_P(SessionProtocolTest, ACallingOutputNoticesThatItsDecoderIsGoneAndReturns) {
  InputRecorder recorder(get_listener_url());
  LossyForwarder forwarder(port_);
  const std::unique_ptr<Output> output = open_test_output(get_caller_url(forwarder.get_port()));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  forwarder.is_cut = true;
  ASSERT_TRUE(recorder.run_until([&] { return !output->is_connected(read_monotonic_clock()); }));
  forwarder.is_cut = false;
  EXPECT_TRUE(send_until_received(*output, kSecondPayload, recorder));
}

class PassphraseTest : public ProtocolTest {
 protected:
  void expect_warnings_at_both_ends(bool is_input_listener) const {
    const WarningRecorder warnings;
    const bool is_srt = GetParam().name == std::string_view(kSrt.name);
    const std::string option = is_srt ? "&passphrase=" : "&secret=";
    const std::string listener_url = get_listener_url() + option + "0123456789";
    const std::string caller_url = get_caller_url(port_) + option + "9876543210";
    InputRecorder recorder(is_input_listener ? listener_url : caller_url);
    const std::unique_ptr<Output> output = open_test_output(is_input_listener ? caller_url : listener_url);
    EXPECT_TRUE(recorder.run_until([&] {
      return warnings.contains(is_srt ? "its passphrase differs" : "cannot be decrypted") &&
             warnings.contains(is_srt ? "Incorrect passphrase" : "its secret or profile differs");
    }));
  }
};
INSTANTIATE_TEST_SUITE_P(Protocols, PassphraseTest, testing::Values(kSrt, kRist), get_protocol_name);

TEST_P(PassphraseTest, BothEndsWarnOfADifferenceWhenTheInputListens) { expect_warnings_at_both_ends(true); }

TEST_P(PassphraseTest, BothEndsWarnOfADifferenceWhenTheOutputListens) { expect_warnings_at_both_ends(false); }

std::string format_srt_url(uint16_t port, std::string_view query) {
  return fmt::format("srt://127.0.0.1:{}?{}", port, query);
}

TEST(SrtOutput, TwoCallersShareALocalPort) {
  const std::string query = fmt::format("port={}", find_free_port());
  std::list<InputRecorder> recorders;
  std::vector<std::unique_ptr<Output>> outputs;
  for (int count = 0; count < 2; ++count) {
    const uint16_t port = find_free_port();
    recorders.emplace_back(format_srt_url(port, "mode=listener"));
    outputs.push_back(open_test_output(format_srt_url(port, query)));
  }
  EXPECT_TRUE(send_until_received(*outputs[0], kFirstPayload, recorders.front()));
  EXPECT_TRUE(send_until_received(*outputs[1], kSecondPayload, recorders.back()));
}

TEST(SrtInput, ReleasesWhatItHoldsWhenTheEncoderDisconnects) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener&latency=1500"));
  std::unique_ptr<Output> output = open_test_output(format_srt_url(port, ""));
  ASSERT_TRUE(recorder.run_until([&] { return output->is_connected(read_monotonic_clock()); }));
  const std::vector<Buffer> payloads = create_numbered_payloads(20);
  ASSERT_EQ(write_payloads(*output, payloads), payloads.size());
  recorder.run_until([] { return false; }, 500ms);
  output.reset();
  ASSERT_TRUE(recorder.wait_for_packets(payloads.size()));
  EXPECT_EQ(recorder.payloads, payloads);
}

TEST(SrtInput, CountsWhatItHoldsBehindAMissingPacketWhenTheEncoderDisconnects) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener&latency=9000"));
  LossyForwarder forwarder(port);
  forwarder.dropped_last_byte = 0;
  std::unique_ptr<Output> output = open_test_output(format_srt_url(forwarder.get_port(), ""));
  ASSERT_TRUE(recorder.run_until([&] { return output->is_connected(read_monotonic_clock()); }));
  std::vector<Buffer> payloads = create_numbered_payloads(20);
  payloads[5].back() = 0;
  ASSERT_EQ(write_payloads(*output, payloads), payloads.size());
  // The packet is sent again once the input has reported the hole.
  ASSERT_TRUE(recorder.run_until([&] { return forwarder.drop_count >= 3; }));
  recorder.run_until([] { return false; }, 500ms);
  output.reset();
  ASSERT_TRUE(recorder.run_until([&] { return recorder.lost_count > 0; }));
  EXPECT_EQ(recorder.payloads.size(), 5);
  EXPECT_EQ(recorder.lost_count, 14);
}

TEST(SrtInput, MarksAnOverflowIfItsConnectionBreaksAroundAStall) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener&latency=2000"));
  std::unique_ptr<Output> output = open_test_output(format_srt_url(port, ""));
  ASSERT_TRUE(recorder.run_until([&] { return write_if_connected(*output, kFirstPayload) == 1; }));
  recorder.run_until([] { return false; }, 500ms);
  output.reset();
  stall_process(2s);
  ASSERT_TRUE(send_until_received(*open_test_output(format_srt_url(port, "")), kSecondPayload, recorder));
  EXPECT_EQ(recorder.payloads[0], kFirstPayload);
  EXPECT_THAT(recorder.overflow_indexes, testing::Contains(1));
}

// Each connection numbers its packets from a random start.
TEST(SrtInput, ReportsALossOfUnknownSizeBetweenTwoConnections) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener"));
  LossyForwarder forwarder(port);
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(forwarder.get_port(), ""));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  EXPECT_EQ(recorder.unknown_loss_count, 0);
  forwarder.is_cut = true;
  ASSERT_EQ(write_payloads(*output, std::vector(1000, kFirstPayload)), 1000);
  ASSERT_TRUE(send_until_received(*open_test_output(format_srt_url(port, "")), kSecondPayload, recorder));
  EXPECT_EQ(recorder.unknown_loss_count, 1);
}

TEST(SrtInput, CountsTheLostFirstMessagesOfAConnection) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener"));
  LossyForwarder forwarder(port);
  forwarder.dropped_last_byte = 1;
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(forwarder.get_port(), ""));
  ASSERT_TRUE(recorder.run_until([&] { return output->is_connected(read_monotonic_clock()); }));
  ASSERT_EQ(write_payloads(*output, {Buffer(1316, 1), Buffer(1316, 1), Buffer(1316, 2)}), 3);
  ASSERT_TRUE(recorder.wait_for_packets(1));
  EXPECT_EQ(recorder.lost_count, 2);
}

// A message of 1,316 bytes has two packets with an MSS of 1,100, and three with 600. Every transmission of the packet
// that ends at `lost_offset` of message 9 is dropped.
void expect_fragment_loss(bool is_input_listener, std::string_view query, size_t lost_offset, bool is_repaired) {
  SCOPED_TRACE(fmt::format("{}, lost_offset={}", query, lost_offset));
  const uint16_t port = find_free_port();
  LossyForwarder forwarder(port);
  forwarder.dropped_last_byte = 1;
  forwarder.min_dropped_bytes = 200;
  const std::string listener_url = format_srt_url(port, fmt::format("mode=listener&latency=500&{}", query));
  const std::string caller_url = format_srt_url(forwarder.get_port(), "");
  InputRecorder recorder(is_input_listener ? listener_url : caller_url);
  const std::unique_ptr<Output> output = open_test_output(is_input_listener ? caller_url : listener_url);
  ASSERT_TRUE(recorder.run_until([&] { return output->is_connected(read_monotonic_clock()); }));
  std::vector<Buffer> payloads;
  payloads.reserve(20);
  for (uint8_t index = 0; index < 20; ++index) payloads.emplace_back(1316, 2 * index + 2);
  payloads[9][lost_offset] = 1;
  ASSERT_EQ(write_payloads(*output, payloads), payloads.size());
  if (!is_repaired) payloads.erase(payloads.begin() + 9);
  ASSERT_TRUE(recorder.wait_for_packets(payloads.size()));
  EXPECT_GT(forwarder.drop_count, 0);
  EXPECT_EQ(recorder.payloads, payloads);
  EXPECT_EQ(recorder.lost_count, is_repaired ? 0 : 1);
  EXPECT_EQ(recorder.unknown_loss_count, 0);
}

TEST(SrtInput, AListenerContinuesAfterTheLossOfAPartOfAMessage) {
  for (const size_t lost_offset : {555, 1111, 1315}) expect_fragment_loss(true, "mss=600", lost_offset, false);
}

TEST(SrtInput, ACallerContinuesAfterTheLossOfAPartOfAMessage) { expect_fragment_loss(false, "mss=1100", 1055, false); }

TEST(SrtInput, JoinsAPartOfAMessageThatFecRebuilds) {
  for (const size_t lost_offset : {1055, 1315})
    expect_fragment_loss(true, "mss=1100&packetfilter=fec,cols:4,arq:never", lost_offset, true);
}

TEST(SrtOutput, SendsATransportStreamInMessagesThatFitASmallMss) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener&mss=1280"));
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(port, ""));
  ASSERT_TRUE(recorder.run_until([&] { return output->is_connected(read_monotonic_clock()); }));
  ASSERT_EQ(write_payloads(*output, {Buffer(1316, 0x47)}), 1);
  ASSERT_TRUE(recorder.wait_for_packets(2));
  EXPECT_EQ(recorder.payloads, (std::vector{Buffer(1128, 0x47), Buffer(188, 0x47)}));
}

TEST(SrtInput, CountsNoLossForAPacketThatFecRebuilds) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener&latency=1500&packetfilter=fec,cols:4,arq:never"));
  LossyForwarder forwarder(port);
  forwarder.dropped_last_byte = 1;
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(forwarder.get_port(), ""));
  ASSERT_TRUE(recorder.run_until([&] { return output->is_connected(read_monotonic_clock()); }));
  std::vector<Buffer> payloads = create_numbered_payloads(20);
  payloads[9].back() = 1;
  ASSERT_EQ(write_payloads(*output, payloads), payloads.size());
  ASSERT_TRUE(recorder.wait_for_packets(payloads.size()));
  EXPECT_EQ(forwarder.drop_count, 1);
  EXPECT_EQ(recorder.lost_count, 0);
}

// The forwarder gives both runs of the encoder one address.
void expect_lossless_rist_restart(bool is_input_listener, std::string_view query) {
  const uint16_t port = find_free_port();
  LossyForwarder forwarder(port);
  const std::string listener_url = fmt::format("rist://@127.0.0.1:{}?{}", port, query);
  const std::string caller_url = fmt::format("rist://127.0.0.1:{}?{}", forwarder.get_port(), query);
  InputRecorder recorder((is_input_listener ? listener_url : caller_url) + "&buffer=3000");
  std::unique_ptr<Output> output = open_test_output(is_input_listener ? caller_url : listener_url);
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  const std::vector<Buffer> payloads = create_numbered_payloads(20);
  ASSERT_EQ(write_payloads(*output, payloads), payloads.size());
  ASSERT_TRUE(output->finish());
  output.reset();
  output = open_test_output(is_input_listener ? caller_url : listener_url);
  ASSERT_TRUE(send_until_received(*output, kSecondPayload, recorder));
  std::erase_if(recorder.payloads, [](const Buffer& payload) { return payload.size() == kFirstPayload.size(); });
  EXPECT_EQ(recorder.payloads, payloads);
}

TEST(RistInput, AListenerLosesNothingWhenItsEncoderRestartsAtOneAddress) { expect_lossless_rist_restart(true, ""); }

TEST(RistInput, AListenerLosesNothingWhenAnEncryptingEncoderRestartsAtOneAddress) {
  expect_lossless_rist_restart(true, "secret=abc&key-rotation=50");
}

TEST(RistInput, ACallerLosesNothingWhenItsEncoderRestarts) { expect_lossless_rist_restart(false, ""); }

TEST(SrtOutput, ABurstThatIsLongerThanTheKeyRefreshRateArrivesIntact) {
  for (const std::string options : {"kmrefreshrate=16", "kmrefreshrate=500&kmpreannounce=1"}) {
    const uint16_t port = find_free_port();
    InputRecorder recorder(format_srt_url(port, "mode=listener&latency=1000&passphrase=0123456789"));
    const std::unique_ptr<Output> output = open_test_output(format_srt_url(port, "passphrase=0123456789&" + options));
    ASSERT_TRUE(recorder.run_until([&] { return output->is_connected(read_monotonic_clock()); }));
    const std::vector<Buffer> payloads = create_numbered_payloads(1000);
    for (auto first = payloads.begin(); first != payloads.end(); first += 200) {
      ASSERT_EQ(write_payloads(*output, {first, first + 200}), 200);
      recorder.run_until([] { return false; }, 30ms);
    }
    ASSERT_TRUE(recorder.wait_for_packets(payloads.size())) << options;
    EXPECT_TRUE(recorder.payloads == payloads) << options;
  }
}

TEST(SrtOutput, CountsNoDropsForADeadConnectionOnceItsDecoderHasReconnected) {
  const uint16_t port = find_free_port();
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(port, "mode=listener"));
  LossyForwarder forwarder(port);
  InputRecorder first(format_srt_url(forwarder.get_port(), ""));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, first));
  forwarder.is_cut = true;
  InputRecorder second(format_srt_url(port, "latency=2000"));
  size_t early_count = first.payloads.size();
  ASSERT_TRUE(second.run_until([&] {
    early_count += write_if_connected(*output, kFirstPayload);
    return !second.payloads.empty();
  }));
  ASSERT_EQ(write_payloads(*output, std::vector(10'000, kSecondPayload)), 10'000);
  // libsrt gives packets up in the first write after 1 s.
  second.run_until([] { return false; }, 1200ms);
  ASSERT_EQ(write_payloads(*output, {kFirstPayload}), 1);
  ASSERT_TRUE(output->finish());
  EXPECT_LT(output->get_dropped_count(), early_count + 5000);
}

TEST(SrtInput, JudgesAnEncoderByArrivalsWhateverTheLatency) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener&latency=4000"));
  LossyForwarder forwarder(port);
  const std::unique_ptr<Output> first = open_test_output(format_srt_url(forwarder.get_port(), ""));
  ASSERT_TRUE(recorder.run_until([&] { return write_if_connected(*first, kFirstPayload) == 1; }));
  const std::unique_ptr<Output> second = open_test_output(format_srt_url(port, ""));
  const auto is_second_connected = [&] {
    write_if_connected(*first, kFirstPayload);
    return second->is_connected(read_monotonic_clock());
  };
  EXPECT_FALSE(recorder.run_until(is_second_connected, 1s));
  forwarder.is_cut = true;
  ASSERT_TRUE(recorder.run_until(is_second_connected));
  EXPECT_TRUE(recorder.payloads.empty()) << "the takeover waited for the first encoder's releases";
  ASSERT_TRUE(send_until_received(*second, kSecondPayload, recorder));
  EXPECT_GT(count_payloads(recorder, kFirstPayload), 0);
  EXPECT_TRUE(std::is_sorted(recorder.payloads.begin(), recorder.payloads.end()));
}

TEST(SrtInput, CallsAgainBeforeLibsrtGivesUpAStalledConnection) {
  const uint16_t port = find_free_port();
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(port, "mode=listener&peeridletimeo=60000"));
  LossyForwarder forwarder(port);
  InputRecorder recorder(format_srt_url(forwarder.get_port(), "peeridletimeo=60000"));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  const uint16_t new_port = find_free_port();
  const std::unique_ptr<Output> new_output = open_test_output(format_srt_url(new_port, "mode=listener"));
  forwarder.target_port = new_port;
  EXPECT_TRUE(send_until_received(*new_output, kSecondPayload, recorder));
}

TEST(SrtOutput, KeepsItsUdpSocketForSuccessiveCalls) {
  const UdpSocket decoder = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0)).value();
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(decoder.get_address().port, "conntimeo=50"));
  std::set<uint32_t> socket_ids;
  std::set<SocketAddress> sources;
  for (const Instant deadline = read_monotonic_clock() + 20s; socket_ids.size() < 3;
       std::this_thread::sleep_for(10ms)) {
    ASSERT_LT(read_monotonic_clock(), deadline);
    decoder.receive([&](Instant, const Route& route, std::span<const Datagram> handshakes) {
      socket_ids.insert(load_integer<uint32_t>(&handshakes[0].body[40]));
      sources.insert(route.remote);
    });
  }
  EXPECT_EQ(sources.size(), 1);
}

TEST(SrtOutput, RejectsTheSurplusOfDecodersThatCallAtOnce) {
  const uint16_t port = find_free_port();
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(port, "mode=listener"));
  const NativeAddress address = NativeAddress::from_address(SocketAddress::from_ipv4(INADDR_LOOPBACK, port));
  std::vector<SRTSOCKET> sockets(2 * kMaxDecoderCount);
  std::ranges::generate(sockets, srt_create_socket);
  std::latch start_latch(std::ssize(sockets));
  std::atomic<size_t> rejection_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(sockets.size());
  for (const SRTSOCKET socket : sockets) {
    threads.emplace_back([&, socket] {
      const int timeout_ms = 20'000;
      srt_setsockflag(socket, SRTO_CONNTIMEO, &timeout_ms, sizeof timeout_ms);
      start_latch.arrive_and_wait();
      srt_connect(socket, &address.generic, static_cast<int>(address.get_size()));
      if (srt_getrejectreason(socket) == SRT_REJX_OVERLOAD) ++rejection_count;
    });
  }
  threads.clear();
  EXPECT_EQ(rejection_count, kMaxDecoderCount);
  for (const SRTSOCKET socket : sockets) srt_close(socket);
}

TEST(SrtOutput, CountsTheSendBufferOfAConnectionThatBreaks) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener"));
  LossyForwarder forwarder(port);
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(forwarder.get_port(), ""));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  forwarder.is_cut = true;
  ASSERT_EQ(write_payloads(*output, std::vector(500, kFirstPayload)), 500);
  ASSERT_TRUE(recorder.run_until([&] { return !output->is_connected(read_monotonic_clock()); }));
  EXPECT_GE(output->get_dropped_count(), 500);
}

void expect_count_of_decoder_drops(std::string_view query) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener&latency=400"));
  LossyForwarder forwarder(port);
  forwarder.max_datagram_bytes = 1000;
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(forwarder.get_port(), query));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  // A drop counts if its acknowledgement takes the latency plus libsrt's mean round trip, which scheduling delays
  // inflate. More samples remove a slow start from the mean, and the pause before the next payload delays the drop.
  recorder.run_until(
      [&] {
        write_if_connected(*output, kFirstPayload);
        return false;
      },
      500ms);
  EXPECT_EQ(output->get_dropped_count(), 0);
  ASSERT_EQ(write_payloads(*output, create_numbered_payloads(3)), 3);
  std::this_thread::sleep_for(100ms);
  ASSERT_TRUE(send_until_received(*output, kSecondPayload, recorder));
  ASSERT_TRUE(output->finish());
  EXPECT_GE(output->get_dropped_count(), 3);
  EXPECT_GE(output->get_drop_bounds().possible_count, 3);
  EXPECT_EQ(output->get_drop_bounds().certain_count, 0);
}

TEST(SrtOutput, CountsAPacketThatItsDecoderGivesUp) { expect_count_of_decoder_drops("snddropdelay=-1"); }

TEST(SrtOutput, CountsItsDecodersDropsAlthoughItsOwnDroppingIsOff) {
  expect_count_of_decoder_drops("snddropdelay=-1&tlpktdrop=0");
}

TEST(SrtOutput, CountsThePacketsThatLibsrtGivesUp) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(format_srt_url(port, "mode=listener"));
  LossyForwarder forwarder(port);
  const std::unique_ptr<Output> output = open_test_output(format_srt_url(forwarder.get_port(), ""));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  EXPECT_EQ(output->get_dropped_count(), 0);
  forwarder.is_cut = true;
  size_t written_count = write_payloads(*output, std::vector(1000, kFirstPayload));
  ASSERT_TRUE(recorder.run_until([&] {
    written_count += write_if_connected(*output, kFirstPayload);
    return output->get_dropped_count() >= 1000;
  }));
  EXPECT_LE(output->get_dropped_count(), written_count);
  EXPECT_GT(output->get_drop_bounds().certain_count, 0);
}

}  // namespace
}  // namespace feedrelay
