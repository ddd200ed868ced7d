#include "lab/emulator/emulator.h"

#include <gtest/gtest.h>

#include <numeric>

#include "platform/udp_sender.h"
#include "tests/platform/loopback.h"
#include "tests/support/test_plan.h"

namespace feedrelay::lab {
namespace {

constexpr size_t kPayloadBytes = 972;
constexpr size_t kIpBytes = kPayloadBytes + kIpAndUdpHeaderBytes;

// A client and a target that stand for gateways of two regions, joined by a path with `link_keys`.
class EmulatedPath {
 public:
  explicit EmulatedPath(const std::string& link_keys, const std::string& events = "")
      : plan_(make_test_plan(add_events(events, replace_text(kTestScenario, "rtt_ms = 100", link_keys)))),
        links_(plan_, clock_),
        emulator_(links_, 2) {
    address_ = emulator_
                   .add_forwarding({.listen_address = parse_address("127.0.0.1:0"),
                                    .target_address = target.get_address(),
                                    .identify_client = [this](const SocketAddress&) { return get_client_host(); },
                                    .target = {Host::Kind::kNode, find_node_index(plan_, "gateway:1:0")}})
                   .value();
    clock_.set_zero(read_monotonic_clock());
    emulator_.start();
  }

  // One GSO batch. Datagram i is filled with the byte i.
  void send_batch(const UdpSocket& socket, size_t count, size_t size = kPayloadBytes) const {
    UdpSendCounters counters;
    send_datagrams(socket, {.remote = address_}, to_datagrams(create_payloads(std::vector(count, size))), counters);
  }

  // Sends a batch, and returns what arrives of it. Order is kept, so a later datagram shows that the batch is over.
  std::vector<Buffer> transfer_batch(size_t count) const {
    send_batch(client, count);
    std::vector<Buffer> payloads;
    pollfd readiness{target.get_descriptor(), POLLIN};
    while (payloads.empty() || payloads.back().size() == kPayloadBytes) {
      send_batch(client, 1, 1);
      if (poll(&readiness, 1, 5) != 1) continue;
      for (Buffer& payload : receive_datagrams(target, 1).payloads) {
        if (!payloads.empty() || payload.size() == kPayloadBytes) payloads.push_back(std::move(payload));
      }
    }
    std::erase_if(payloads, [](const Buffer& payload) { return payload.size() != kPayloadBytes; });
    return payloads;
  }

  uint64_t count_backbone_bytes() const {
    return std::accumulate(links_.meter.begin(), links_.meter.end(), uint64_t{0},
                           [](uint64_t sum, const MeterInterval& interval) { return sum + interval.live_bytes; });
  }
  void change_ports() { emulator_.change_ports(get_client_host()); }

  const UdpSocket client = open_socket();
  const UdpSocket target = open_socket();

 private:
  Host get_client_host() const { return {Host::Kind::kNode, find_node_index(plan_, "gateway:0:0")}; }

  Plan plan_;
  ScenarioClock clock_;
  SharedLinks links_;
  Emulator emulator_;
  SocketAddress address_;
};

void send_reply(const UdpSocket& socket, const Reception& request, uint8_t value) {
  UdpSendCounters counters;
  send_datagrams(socket, request.route, to_datagrams({Buffer{value}}), counters);
}

TEST(EmulatorTest, ForwardsBytesUnchangedAndCountsThem) {
  const EmulatedPath path("rtt_ms = 0");
  path.send_batch(path.client, 40);
  EXPECT_EQ(receive_datagrams(path.target, 40).payloads, create_payloads(std::vector(40, kPayloadBytes)));
  EXPECT_EQ(path.count_backbone_bytes(), 40 * kIpBytes);
}

TEST(EmulatorTest, ReturnsRepliesToEachClient) {
  const EmulatedPath path("rtt_ms = 0");
  const UdpSocket other_client = open_socket();
  path.send_batch(path.client, 1);
  const Reception first = receive_datagrams(path.target, 1);
  path.send_batch(other_client, 1);
  const Reception second = receive_datagrams(path.target, 1);
  send_reply(path.target, first, 1);
  send_reply(path.target, second, 2);
  EXPECT_EQ(receive_datagrams(path.client, 1).payloads, std::vector<Buffer>{{1}});
  EXPECT_EQ(receive_datagrams(other_client, 1).payloads, std::vector<Buffer>{{2}});
}

TEST(EmulatorTest, ChangesAClientsSourcePort) {
  EmulatedPath path("rtt_ms = 20");
  path.send_batch(path.client, 1);
  const SocketAddress old_source = receive_datagrams(path.target, 1).route.remote;
  path.change_ports();
  path.send_batch(path.client, 1);
  const Reception request = receive_datagrams(path.target, 1);
  EXPECT_NE(request.route.remote.port, old_source.port);
  send_reply(path.target, request, 7);
  EXPECT_EQ(receive_datagrams(path.client, 1).payloads, std::vector<Buffer>{{7}});
}

// A busy host can only add delay, so the shortest of many round trips measures the emulator.
TEST(EmulatorTest, DelaysByTheRoundTripTime) {
  const EmulatedPath path("rtt_ms = 40");
  Duration shortest = 1h;
  for (int count = 0; count < 200 && (count < 10 || shortest > 45ms); ++count) {
    const Instant start = read_monotonic_clock();
    path.send_batch(path.client, 1);
    send_reply(path.target, receive_datagrams(path.target, 1), 1);
    ASSERT_EQ(receive_datagrams(path.client, 1).payloads.size(), 1);
    shortest = std::min(shortest, read_monotonic_clock() - start);
  }
  RecordProperty("shortest_round_trip_us", static_cast<int>(shortest / 1us));
  EXPECT_GE(shortest, 40ms);
  EXPECT_LE(shortest, 45ms);
}

TEST(EmulatorTest, LosesSinglePacketsOfABatchAtTheConfiguredRate) {
  const EmulatedPath path("loss_percent = 10.0");
  constexpr size_t kBatchSize = 50;
  constexpr size_t kBatchCount = 200;
  size_t received_count = 0;
  size_t partial_batch_count = 0;
  for (size_t index = 0; index < kBatchCount; ++index) {
    const std::vector<Buffer> payloads = path.transfer_batch(kBatchSize);
    ASSERT_TRUE(std::is_sorted(payloads.begin(), payloads.end()));
    received_count += payloads.size();
    partial_batch_count += payloads.size() < kBatchSize ? 1 : 0;
  }
  // Five standard deviations.
  EXPECT_NEAR(static_cast<double>(received_count), 0.9 * kBatchSize * kBatchCount, 150);
  EXPECT_GT(partial_batch_count, 0.9 * kBatchCount);
  EXPECT_GT(path.count_backbone_bytes(), kBatchSize * kBatchCount * kIpBytes) << "dropped bytes count too";
}

// A packet takes 10 ms at 0.8 Mbit/s, so the queue admits 20 behind the first.
TEST(EmulatorTest, PacesAtTheRateAndDropsBeyondTheQueue) {
  const EmulatedPath path("rate_mbps = 0.8\nqueue_ms = 205");
  const Instant start = read_monotonic_clock();
  EXPECT_EQ(path.transfer_batch(60), create_payloads(std::vector(21, kPayloadBytes)));
  EXPECT_GE(read_monotonic_clock() - start, 210ms);
}

TEST(EmulatorTest, DropsOnlyTheCutDirection) {
  const EmulatedPath path("rtt_ms = 0", R"({at_s = 0, action = "cut", target = "path:0", direction = "reverse"})");
  path.send_batch(path.client, 1);
  const Reception request = receive_datagrams(path.target, 1);
  ASSERT_EQ(request.payloads.size(), 1);
  send_reply(path.target, request, 1);
  pollfd readiness{path.client.get_descriptor(), POLLIN};
  EXPECT_EQ(poll(&readiness, 1, 200), 0);
}

}  // namespace
}  // namespace feedrelay::lab
