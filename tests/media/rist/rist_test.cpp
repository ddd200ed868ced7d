// What RIST inputs and outputs add to librist.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "media/rist/rist_context.h"
#include "media/rist/rist_tunnel.h"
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
  static std::unique_ptr<RistSender> start_sender(uint16_t port, std::string_view query, uint32_t flow_id) {
    Url url = Url::parse(fmt::format("rist://127.0.0.1:{}?{}", port, query)).value();
    RistOptions options = RistOptions::read(url, RistRole::kOutput).value();
    options.address = SocketAddress::from_ipv4(INADDR_LOOPBACK, port);
    return RistSender::start(options, flow_id).value();
  }

  // Two runs of a sender have one SSRC and ten packets each. The timestamps of the second have `clock_step`.
  void expect_lossless_restart_with_one_ssrc(const std::string& query, Duration clock_step,
                                             int buffer_ms = 3000) const {
    InputRecorder recorder(get_listener_url(fmt::format("{}&buffer={}", query, buffer_ms)));
    const std::vector<Buffer> payloads = create_numbered_payloads(20);
    for (const size_t run : {0, 1}) {
      const std::unique_ptr<RistSender> sender = start_sender(port_, query, 2);
      recorder.run_until([] { return false; }, 500ms);
      for (size_t index = 0; index < 10; ++index) {
        const Instant timestamp = read_monotonic_clock() + 1h + (run == 0 ? Duration{} : clock_step);
        ASSERT_TRUE(sender->send_payload(index, timestamp, payloads[10 * run + index]));
      }
      recorder.run_until([] { return false; }, 300ms);
    }
    recorder.run_until([&] { return recorder.payloads.size() >= payloads.size(); }, 10s);
    EXPECT_TRUE(recorder.payloads == payloads && recorder.lost_count == 0)
        << recorder.payloads.size() << " packets arrived, and " << recorder.lost_count << " count as lost";
  }

  // Sends 20 packets, whose timestamps differ from the time of transmission by `get_offset(index)`.
  static void expect_no_loss(InputRecorder& recorder, RistSender& sender,
                             const std::function<Duration(size_t index)>& get_offset) {
    ASSERT_TRUE(recorder.run_until([&] { return sender.get_response_time() != kLongAgo; }));
    const std::vector<Buffer> payloads = create_numbered_payloads(20);
    for (size_t index = 0; index < payloads.size(); ++index)
      sender.send_payload(index, read_monotonic_clock() + 1h + get_offset(index), payloads[index]);
    recorder.run_until([&] { return recorder.payloads.size() >= payloads.size(); }, 10s);
    EXPECT_TRUE(recorder.payloads == payloads && recorder.lost_count == 0)
        << recorder.payloads.size() << " packets arrived, and " << recorder.lost_count << " count as lost";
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
    const std::unique_ptr<RistSender> sender = start_sender(port_, "profile=simple", 2 + 2 * run);
    for (size_t index = 0; index < 10; ++index)
      ASSERT_TRUE(sender->send_payload(index, read_monotonic_clock(), payloads[10 * run + index]));
    recorder.run_until([] { return false; }, 700ms);
  }
  ASSERT_TRUE(recorder.wait_for_packets(payloads.size()));
  EXPECT_EQ(recorder.payloads, payloads);
}

TEST_F(RistTest, ASimpleInputLosesNothingOfASenderThatRestartsWithItsSsrcAndEarlierTimestamps) {
  expect_lossless_restart_with_one_ssrc("profile=simple", -1min);
}

TEST_F(RistTest, ASimpleInputLosesNothingOfASenderThatRestartsWithItsSsrcAndLaterTimestamps) {
  expect_lossless_restart_with_one_ssrc("profile=simple", 1h);
}

TEST_F(RistTest, ASimpleInputLosesNothingOfASenderThatRestartsWithItsSsrcAndSlightlyEarlierTimestamps) {
  expect_lossless_restart_with_one_ssrc("profile=simple", -4500ms);
}

TEST_F(RistTest, AMainInputLosesNothingOfASenderThatRestartsWithItsSsrc) {
  expect_lossless_restart_with_one_ssrc("profile=main", -1min);
}

TEST_F(RistTest, AnEncryptedInputLosesNothingOfASenderThatRestartsWithItsSsrcAndItsClock) {
  expect_lossless_restart_with_one_ssrc("secret=abc", 0s, 1200);
}

TEST_F(RistTest, AnInputWithRotatingLongKeysLosesNothingOfASenderThatRestartsWithItsSsrc) {
  expect_lossless_restart_with_one_ssrc("secret=abc&aes-type=256&key-rotation=3", -1min, 1200);
}

TEST_F(RistTest, ACallerLosesNothingOfASenderThatRestartsWithItsSsrc) {
  InputRecorder recorder(get_caller_url("buffer=1200"));
  const std::vector<Buffer> payloads = create_numbered_payloads(20);
  for (const size_t run : {0, 1}) {
    Url url = Url::parse(get_listener_url("")).value();
    const auto sender = RistSender::start(RistOptions::read(url, RistRole::kOutput).value(), 2).value();
    ASSERT_TRUE(recorder.run_until([&] { return sender->get_response_time() != kLongAgo; }));
    recorder.run_until([] { return false; }, 200ms);
    for (size_t index = 0; index < 10; ++index)
      sender->send_payload(index, read_monotonic_clock() + (run == 0 ? 1min : 0min), payloads[10 * run + index]);
    recorder.run_until([] { return false; }, 200ms);
  }
  recorder.run_until([&] { return recorder.payloads.size() >= payloads.size(); }, 10s);
  EXPECT_TRUE(recorder.payloads == payloads) << recorder.payloads.size() << " packets arrived";
}

// The second sender is a bonded route that is later than the buffer.
TEST_F(RistTest, AnInputIgnoresTheCopiesOfReleasedPackets) {
  InputRecorder recorder(get_listener_url("buffer=600"));
  const std::array routes{start_sender(port_, "", 2), start_sender(port_, "", 2)};
  for (const auto& route : routes)
    ASSERT_TRUE(recorder.run_until([&] { return route->get_response_time() != kLongAgo; }));
  const std::vector<Buffer> payloads = create_numbered_payloads(20);
  const auto send_packets = [&](RistSender& route, size_t first_index, Instant timestamp) {
    for (size_t index = first_index; index < first_index + 10; ++index)
      route.send_payload(index, timestamp, payloads[index]);
  };
  const Instant start_time = read_monotonic_clock();
  send_packets(*routes[0], 0, start_time);
  ASSERT_TRUE(recorder.wait_for_packets(10));
  send_packets(*routes[1], 0, start_time);
  recorder.run_until([] { return false; }, 50ms);
  send_packets(*routes[0], 10, read_monotonic_clock());
  ASSERT_TRUE(recorder.wait_for_packets(20));
  EXPECT_TRUE(recorder.payloads == payloads);
}

Duration get_step_back_offset(size_t index) { return index < 10 ? 30s : 0s; }

TEST_F(RistTest, AnInputLosesNothingAtAStepBackOfTheTimestampsAlone) {
  InputRecorder recorder(get_listener_url("buffer=600"));
  expect_no_loss(recorder, *start_sender(port_, "", 2), get_step_back_offset);
}

TEST_F(RistTest, AnEncryptedCallerLosesNothingAtAStepBackOfTheTimestampsAlone) {
  InputRecorder recorder(get_caller_url("secret=abc&buffer=600"));
  Url url = Url::parse(get_listener_url("secret=abc")).value();
  expect_no_loss(recorder, *RistSender::start(RistOptions::read(url, RistRole::kOutput).value(), 2).value(),
                 get_step_back_offset);
}

TEST_F(RistTest, ASimpleInputLosesNothingWithTheTimestampsOfReorderedPictures) {
  InputRecorder recorder(get_listener_url("profile=simple&buffer=600"));
  expect_no_loss(recorder, *start_sender(port_, "profile=simple", 2),
                 [](size_t index) { return index % 3 == 0 ? 2s : 0s; });
}

// librist discards what it has held for twice its buffer.
TEST_F(RistTest, AnInputCountsTheFirstPacketsOfAFlowThatAreLostInAStall) {
  InputRecorder recorder(get_listener_url("buffer=400"));
  const std::unique_ptr<RistSender> sender = start_sender(port_, "", 2);
  ASSERT_TRUE(recorder.run_until([&] { return sender->get_response_time() != kLongAgo; }));
  uint64_t sequence = 0;
  const auto send_packet = [&] {
    Buffer payload(188);
    store_integer(payload.data(), sequence);
    sender->send_payload(sequence++, read_monotonic_clock(), payload);
    return !recorder.payloads.empty();
  };
  for (int count = 0; count < 10; ++count) send_packet();
  recorder.run_until([] { return false; }, 100ms);
  stall_process(900ms);
  ASSERT_TRUE(recorder.run_until(send_packet));
  EXPECT_EQ(recorder.payloads.size() + recorder.lost_count,
            load_integer<uint64_t>(recorder.payloads.back().data()) + 1);
}

// Known issue: librist discards what it has held for twice its buffer, also if the cause is a stall of its process. An
// attempt whose stall begins only after the release shows nothing, and is repeated.
TEST_F(RistTest, AnInputLosesNothingInAStallOfItsWorker) {
  InputRecorder recorder(get_listener_url("buffer=400"));
  const std::unique_ptr<RistSender> sender = start_sender(port_, "", 2);
  ASSERT_TRUE(recorder.run_until([&] { return sender->get_response_time() != kLongAgo; }));
  uint64_t sequence = 0;
  const bool has_loss = recorder.run_until([&] {
    sender->send_payload(sequence++, read_monotonic_clock(), kFirstPayload);
    recorder.run_until([] { return false; }, 100ms);
    stall_process(900ms);
    sender->send_payload(sequence++, read_monotonic_clock(), kFirstPayload);
    return recorder.run_until([&] { return recorder.lost_count > 0; }, 1s);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_loss), "has_loss");
}

// A new session has a new nonce, like a restart. The first one's packets arrive at once, as after a stall of the input.
// Every second packet is missing, so librist holds the others until their timestamps.
TEST_F(RistTest, AnEncryptedCallerKeepsTheOrderWhenItsSenderRenewsTheSession) {
  InputRecorder recorder(get_caller_url("secret=abc&buffer=1000"));
  const std::vector<Buffer> payloads = create_numbered_payloads(200);
  const Instant start_time = read_monotonic_clock();
  for (const size_t first_index : {0, 100}) {
    Url url = Url::parse(get_listener_url("secret=abc")).value();
    const auto sender = RistSender::start(RistOptions::read(url, RistRole::kOutput).value(), 2).value();
    ASSERT_TRUE(recorder.run_until([&] { return sender->get_response_time() != kLongAgo; }));
    for (size_t index = first_index; index < first_index + 90; index += 2)
      sender->send_payload(index, start_time + static_cast<int64_t>(index) * 10ms, payloads[index]);
    recorder.run_until([] { return false; }, 50ms);
  }
  ASSERT_TRUE(recorder.run_until([&] { return count_payloads(recorder, payloads[170]) > 0; }));
  const auto get_index = [&](const Buffer& payload) { return std::ranges::find(payloads, payload) - payloads.begin(); };
  EXPECT_TRUE(std::ranges::is_sorted(recorder.payloads, {}, get_index));
  EXPECT_EQ(recorder.payloads.size() + recorder.lost_count,
            get_index(recorder.payloads.back()) + 1 - get_index(recorder.payloads.front()));
}

TEST_F(RistTest, ACallerReportsAnUnknownLossAfterACutThatEndsTheSession) {
  const std::unique_ptr<Output> output = open_test_output(get_listener_url(""));
  LossyForwarder forwarder(port_);
  InputRecorder recorder(fmt::format("rist://127.0.0.1:{}?buffer=200", forwarder.get_port()));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  forwarder.is_cut = true;
  recorder.run_until([] { return false; }, 2500ms);
  forwarder.is_cut = false;
  ASSERT_TRUE(send_until_received(*output, kSecondPayload, recorder));
  EXPECT_GE(recorder.unknown_loss_count, 1);
}

TEST_F(RistTest, ASimpleInputAsksForARetransmissionAfterARestartWithTheSameSsrc) {
  InputRecorder recorder(get_listener_url("profile=simple&buffer=2000"));
  const uint16_t forwarder_port = find_free_port();
  LossyForwarder rtp_forwarder(port_, forwarder_port);
  const LossyForwarder rtcp_forwarder(port_ + 1, forwarder_port + 1);
  std::unique_ptr<RistSender> sender;
  uint64_t sequence = 0;
  Duration clock_offset = 1h;
  const auto send_packet = [&](const Buffer& payload) {
    sender->send_payload(sequence++, read_monotonic_clock() + clock_offset, payload);
    return count_payloads(recorder, payload) > 0;
  };
  sender = start_sender(forwarder_port, "profile=simple&buffer=2000", 2);
  ASSERT_TRUE(recorder.run_until([&] { return send_packet(kFirstPayload); }));
  sender.reset();
  sender = start_sender(forwarder_port, "profile=simple&buffer=2000", 2);
  sequence = 0;
  clock_offset = 0s;
  ASSERT_TRUE(recorder.run_until([&] { return send_packet(kSecondPayload); }));
  rtp_forwarder.max_datagram_bytes = 1000;
  const Buffer large_payload(1316, 3);
  send_packet(large_payload);
  ASSERT_TRUE(recorder.run_until([&] { return rtp_forwarder.drop_count > 0; }));
  rtp_forwarder.max_datagram_bytes = SIZE_MAX;
  ASSERT_TRUE(recorder.run_until([&] { return send_packet(Buffer(188, 4)); }));
  EXPECT_EQ(count_payloads(recorder, large_payload), 1);
}

// With librist's default, any 404 packets that are queued at the end of a burst include three pauses of 5 ms. The
// fastest of them show the pause, also on a busy host.
TEST_F(RistTest, ASenderPausesOnlyBrieflyWithinABurst) {
  constexpr size_t kWindowSize = 404;
  InputRecorder recorder(fmt::format("udp://127.0.0.1:{}", port_));
  const std::unique_ptr<RistSender> sender = start_sender(port_, "profile=simple", 2);
  uint64_t sequence = 0;
  ASSERT_TRUE(recorder.run_until([&] {
    for (int count = 0; count < 5000; ++count) sender->send_payload(sequence++, read_monotonic_clock(), kFirstPayload);
    const Instant start_time = read_monotonic_clock() + 5ms;
    recorder.run_until([] { return false; }, 500ms);
    const std::vector<Instant> times = std::exchange(recorder.arrival_times, {});
    for (size_t index = 0; index + kWindowSize < times.size(); ++index) {
      if (times[index] > start_time && times[index + kWindowSize] - times[index] < 12ms) return true;
    }
    return false;
  }));
}

// The timestamps are 100 us apart. The last two packets are overdue, as after a stall, so librist releases them at
// once.
TEST_F(RistTest, AnInputCountsALongLossBetweenOverduePackets) {
  InputRecorder recorder(get_listener_url("profile=simple&buffer=1000"));
  const std::unique_ptr<RistSender> sender = start_sender(port_, "profile=simple", 2);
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

TEST_F(RistTest, AnOutputWithAWeightSendsItsFirstPacket) {
  InputRecorder recorder(get_listener_url("buffer=500"));
  const std::unique_ptr<Output> output = open_test_output(get_caller_url("weight=5"));
  ASSERT_TRUE(recorder.run_until([&] { return write_if_connected(*output, kFirstPayload) == 1; }));
  ASSERT_TRUE(send_until_received(*output, kSecondPayload, recorder));
  EXPECT_EQ(recorder.payloads[0], kFirstPayload);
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

TEST_F(RistTest, AnOutputCountsWhatTheLibraryMayHaveSentLateAfterAStall) {
  const std::unique_ptr<Output> output = open_test_output(get_caller_url("profile=simple&buffer=100"));
  const auto count_drops = [&] { return output->get_drop_bounds().possible_count; };
  std::atomic<uint64_t> written_count = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      const Instant now = read_monotonic_clock();
      written_count += output->write(now, now + 20ms, std::array{Bytes(kFirstPayload)}).value();
    }
  });
  // On a loaded host, a stall may begin while the library has no packet.
  for (int trial = 0; trial < 20 && count_drops() == 0; ++trial) {
    stall_process(200ms);
    std::this_thread::sleep_for(20ms);
  }
  writer = {};
  EXPECT_GE(count_drops(), 1);
  EXPECT_LE(count_drops(), written_count);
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

// Known issue: librist sends what it holds when the process resumes. An attempt whose suspension begins only after the
// queue has drained shows nothing, and is repeated.
TEST_F(RistTest, ASenderSendsNoExpiredPacketAfterASuspension) {
  constexpr Duration kSuspension = 400ms;
  InputRecorder recorder(fmt::format("udp://127.0.0.1:{}", port_));
  const std::unique_ptr<RistSender> sender = start_sender(port_, "profile=simple&buffer=200", 2);
  uint64_t sequence = 0;
  const bool has_expired_packet = recorder.run_until([&] {
    for (int count = 0; count < 5000; ++count) sender->send_payload(sequence++, read_monotonic_clock(), kFirstPayload);
    const Instant expiry = read_monotonic_clock() + kSuspension;
    stall_process(kSuspension);
    return recorder.run_until([&] { return !recorder.arrival_times.empty() && recorder.arrival_times.back() > expiry; },
                              200ms);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_expired_packet), "has_expired_packet");
}

TEST_F(RistTest, ASimpleInputDoesNotReportWithTheSsrcOfItsSender) {
  constexpr uint32_t kFlowId = 0x1234'5678;
  InputRecorder recorder(get_listener_url("profile=simple"));
  const UdpSocket socket = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0)).value();
  const auto description = build_source_description(kFlowId);
  Buffer report;
  ASSERT_TRUE(recorder.run_until([&] {
    const Datagram datagram{description};
    send_until_error(socket, {.remote = SocketAddress::from_ipv4(INADDR_LOOPBACK, port_ + 1)}, {&datagram, 1});
    socket.receive([&](Instant, const Route&, std::span<const Datagram> replies) {
      report.assign(replies[0].body.data(), replies[0].body.data() + replies[0].get_size());
    });
    return !report.empty();
  }));
  const Bytes source_description = Bytes(report).subspan(4 + 4 * size_t{report[3]});
  EXPECT_NE(read_rist_flow_id(report), kFlowId);
  EXPECT_EQ(read_rist_flow_id(source_description), read_rist_flow_id(report));
}

TEST_F(RistTest, ASimpleInputRequestsALostPacketWithABitmaskNack) {
  InputRecorder recorder(get_listener_url("profile=simple"));
  const UdpSocket socket = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0)).value();
  const auto send_packet = [&](int port, Bytes packet) {
    const Datagram datagram{packet};
    send_until_error(socket, {.remote = SocketAddress::from_ipv4(INADDR_LOOPBACK, port)}, {&datagram, 1});
  };
  uint16_t sequence = 0;
  bool has_nack = false;
  EXPECT_TRUE(recorder.run_until([&] {
    Buffer packet{0x80, 33, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2};
    packet.resize(200);
    sequence += sequence % 10 == 8 ? 2 : 1;
    store_integer(&packet[2], htons(sequence));
    store_integer(&packet[4], htonl(static_cast<uint32_t>(read_monotonic_clock().time_since_epoch() / 1ms * 90)));
    send_packet(port_ + 1, build_source_description(2));
    send_packet(port_, packet);
    socket.receive([&](Instant, const Route&, std::span<const Datagram> replies) {
      for (const Datagram& reply : replies) {
        const Bytes bytes(reply.body.data(), reply.get_size());
        for (size_t offset = 0; offset + 4 <= bytes.size(); offset += 4 + 4 * size_t{bytes[offset + 3]})
          has_nack |= bytes[offset + 1] == 205;
      }
    });
    return has_nack;
  }));
}

TEST_F(RistTest, ASimpleInputLosesNothingAtAReportWithTheSsrcOfTheRetransmissions) {
  InputRecorder recorder(get_listener_url("profile=simple&buffer=1000"));
  const std::unique_ptr<RistSender> sender = start_sender(port_, "profile=simple", 2);
  const std::vector<Buffer> payloads = create_numbered_payloads(10);
  for (size_t index = 0; index < payloads.size(); ++index)
    ASSERT_TRUE(sender->send_payload(index, read_monotonic_clock(), payloads[index]));
  recorder.run_until([] { return false; }, 200ms);
  const auto report = build_source_description(3);
  write_payloads(*open_test_output(fmt::format("udp://127.0.0.1:{}", port_ + 1)),
                 {Buffer(report.begin(), report.end())});
  recorder.run_until([&] { return recorder.payloads.size() >= payloads.size(); }, 10s);
  EXPECT_TRUE(recorder.payloads == payloads) << recorder.payloads.size() << " packets arrived";
}

}  // namespace
}  // namespace feedrelay
