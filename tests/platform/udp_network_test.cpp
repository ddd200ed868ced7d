#include "platform/udp_network.h"

#include <gtest/gtest.h>
#include <netinet/udp.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <thread>

#include "core/base/random.h"
#include "platform/clock.h"
#include "tests/platform/loopback.h"
#include "transport/connection/input_wait.h"

namespace feedrelay {
namespace {

std::unique_ptr<UdpNetwork> open_network(std::string_view address = "127.0.0.1:0") {
  return UdpNetwork::open({parse_address(address)}).value();
}

// Sends datagrams of `sizes` and returns whether they arrive unchanged and in order.
bool transfer_datagrams(UdpNetwork& network, const UdpSocket& receiver, const std::vector<size_t>& sizes) {
  const std::vector<Buffer> payloads = create_payloads(sizes);
  network.send({.remote = receiver.get_address()}, to_datagrams(payloads));
  return receive_datagrams(receiver, sizes.size()).payloads == payloads;
}

uint64_t count_messages(const std::vector<size_t>& sizes) {
  const auto network = open_network();
  EXPECT_TRUE(transfer_datagrams(*network, open_socket(), sizes));
  EXPECT_EQ(network->read_counters().sent.refused_gso_batches, 0);
  return network->read_counters().sent.messages;
}

TEST(UdpNetwork, SplitsRunsIntoTheFewestGsoBatches) {
  EXPECT_EQ(count_messages(std::vector<size_t>(48, 1359)), 1);
  EXPECT_EQ(count_messages(std::vector<size_t>(49, 1359)), 2);
  EXPECT_EQ(count_messages(std::vector<size_t>(64, 100)), 1);
  EXPECT_EQ(count_messages(std::vector<size_t>(200, 100)), 4);
  EXPECT_EQ(count_messages({1359, 1359, 60}), 1);
  EXPECT_EQ(count_messages({1359, 60, 1359}), 2);
  EXPECT_EQ(count_messages({60, 1359, 1359}), 2);
  EXPECT_EQ(count_messages({5, 5, 0, 0, 65507}), 4);
}

TEST(UdpNetwork, TellsANodeAfterAStallWhenItsInputArrived) {
  struct RecordingNode final : Node {
    void receive(Instant now, const Route& /*route*/, std::span<const Datagram> /*datagrams*/) override {
      wait = get_input_wait(*network, now);
    }
    Instant poll(Instant now) override {
      poll_input_time = network->get_input_time();
      return now + 1ms;
    }
    const Network* network = nullptr;
    Duration wait{};
    Instant poll_input_time;
  } node;
  constexpr Duration kStall = 100ms;
  const auto network = open_network();
  node.network = network.get();
  EventLoop loop;
  const HostedNode hosted(loop, *network, node);
  // The kernel turns timestamps on asynchronously.
  for (int attempt = 0; attempt < 50 && node.wait < kStall / 2; ++attempt) {
    const Instant send_time = read_monotonic_clock();
    network->send({.remote = network->get_sockets().front().get_address()}, to_datagrams(create_payloads({100})));
    std::this_thread::sleep_for(kStall);
    loop.run_once();
    EXPECT_LT(node.wait, read_monotonic_clock() - send_time + 1ms);
  }
  EXPECT_GE(node.wait, kStall / 2);
  EXPECT_EQ(node.poll_input_time, kNever);
}

TEST(UdpNetwork, DeliversAnyMixOfSizesInOrder) {
  const auto network = open_network();
  const UdpSocket receiver = open_socket();
  Random random(1);
  for (int call = 0; call < 200; ++call) {
    std::vector<size_t> sizes;
    while (sizes.size() < 100) sizes.insert(sizes.end(), 1 + random.draw_index(20), random.draw_index(1516));
    ASSERT_TRUE(transfer_datagrams(*network, receiver, sizes)) << "call " << call;
  }
}

TEST(UdpNetwork, AClientReachesBothAddressFamilies) {
  const auto client = UdpNetwork::open_client().value();
  EXPECT_TRUE(transfer_datagrams(*client, open_socket(), {1359, 1359, 40}));
  if (!has_ipv6()) GTEST_SKIP() << "the host has no IPv6 loopback address";
  EXPECT_TRUE(transfer_datagrams(*client, open_socket("[::1]:0"), {1359, 1359, 40}));
}

TEST(UdpNetwork, SendsFromTheSocketThatTheRouteNames) {
  const auto network = UdpNetwork::open({parse_address("127.0.0.2:0"), parse_address("127.0.0.3:0")}).value();
  const UdpSocket receiver = open_socket();
  for (const UdpSocket& socket : network->get_sockets()) {
    network->send({socket.get_address(), receiver.get_address()}, to_datagrams(create_payloads({100})));
    EXPECT_EQ(receive_datagrams(receiver, 1).route.remote, socket.get_address());
  }
}

void expect_replies_from_dialled_address(std::string_view wildcard, const std::vector<std::string>& dialled_hosts) {
  const auto server = open_network(wildcard);
  const UdpSocket& server_socket = server->get_sockets()[0];
  const std::vector<Buffer> payloads = create_payloads({1359, 1359, 40});
  for (const std::string& host : dialled_hosts) {
    const auto client = UdpNetwork::open_client().value();
    const SocketAddress dialled = parse_address(fmt::format("{}:{}", host, server_socket.get_address().port));
    client->send({.remote = dialled}, to_datagrams(payloads));
    const Route route = receive_datagrams(server_socket, payloads.size()).route;
    EXPECT_EQ(route.local, dialled);
    server->send(route, to_datagrams(payloads));
    const Reception reply = receive_datagrams(client->get_sockets()[0], payloads.size());
    EXPECT_EQ(reply.payloads, payloads);
    EXPECT_EQ(reply.route, Route{.remote = dialled});
  }
}

TEST(UdpNetwork, AWildcardSocketRepliesFromTheDialledAddress) {
  expect_replies_from_dialled_address("0.0.0.0:0", {"127.0.0.2", "127.0.0.3"});
  if (!has_ipv6()) GTEST_SKIP() << "the host has no IPv6 loopback address";
  expect_replies_from_dialled_address("[::]:0", {"127.0.0.2", "127.0.0.3", "[::1]"});
}

TEST(UdpNetwork, CountsSendErrorsAndCarriesOn) {
  const auto network = open_network();
  const UdpSocket receiver = open_socket();
  for (uint64_t round = 1; round <= 200; ++round) {
    // The kernel rejects port 0.
    network->send({.remote = parse_address("127.0.0.1:0")}, to_datagrams(create_payloads({1359, 1359, 40, 1359})));
    ASSERT_EQ(network->read_counters().sent.failed_datagrams, 4 * round);
    ASSERT_TRUE(transfer_datagrams(*network, receiver, {1359, 1359}));
  }
  EXPECT_EQ(network->read_counters().sent.refused_gso_batches, 0);
}

TEST(UdpNetwork, AnOversizedDatagramDoesNotAffectTheOthersOfItsCall) {
  const auto network = open_network();
  const UdpSocket receiver = open_socket();
  const std::vector<Buffer> payloads = create_payloads({100, 65508, 100});
  network->send({.remote = receiver.get_address()}, to_datagrams(payloads));
  EXPECT_EQ(receive_datagrams(receiver, 2).payloads, (std::vector{payloads[0], payloads[2]}));
  EXPECT_EQ(network->read_counters().sent.failed_datagrams, 1);
}

// Exits with 0 if datagrams arrive although the process is unprivileged, its buffer request exceeds the host's limit,
// and the kernel refuses GSO, which it does on a socket without checksums.
void transfer_on_untuned_host() {
  constexpr uid_t kNobody = 65534;
  if (geteuid() == 0 && setuid(kNobody) != 0) _exit(2);
  spdlog::set_default_logger(spdlog::stderr_logger_st("test"));
  spdlog::set_pattern("%v");
  const UdpSocketOptions options{.buffer_bytes = 1'000'000'000};
  UdpNetwork network(UdpSocket::open_group(parse_address("127.0.0.1:0"), 1, options).value());
  const UdpSocket receiver = UdpSocket::open(parse_address("127.0.0.1:0"), options).value();
  const int is_enabled = 1;
  setsockopt(network.get_sockets()[0].get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled, sizeof is_enabled);
  for (int call = 0; call < 5; ++call) {
    if (!transfer_datagrams(network, receiver, std::vector<size_t>(40, 1359))) _exit(3);
  }
  _exit(network.read_counters().sent.refused_gso_batches == 5 ? 0 : 4);
}

TEST(UdpNetworkDeathTest, WorksOnAnUntunedHostAndSaysOnceWhatToTune) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(transfer_on_untuned_host(), testing::ExitedWithCode(0),
              "^[^\n]*sysctl -w net.core.rmem_max=[^\n]*\n[^\n]*refuses UDP GSO[^\n]*ethtool[^\n]*\n$");
}

TEST(UdpSocket, ReceivesABoundedNumberOfDatagramsPerCall) {
  const auto network = open_network();
  const UdpSocket receiver = open_socket();
  network->send({.remote = receiver.get_address()}, to_datagrams(create_payloads(std::vector<size_t>(3200, 20))));
  const size_t first_count = receiver.receive([](Instant, const Route&, std::span<const Datagram>) {});
  EXPECT_LE(first_count, 1024);
  EXPECT_EQ(receive_datagrams(receiver, 3200 - first_count).payloads.size(), 3200 - first_count);
}

TEST(UdpSocket, CountsWhatAFullBufferDrops) {
  const auto network = open_network();
  const UdpSocket receiver = UdpSocket::open(parse_address("127.0.0.1:0"), {.buffer_bytes = 4096}).value();
  for (int call = 0; call < 50; ++call)
    network->send({.remote = receiver.get_address()}, to_datagrams(create_payloads({1359})));
  const size_t received_count = receiver.receive([](Instant, const Route&, std::span<const Datagram>) {});
  EXPECT_LT(received_count, 50);
  EXPECT_EQ(receiver.read_drop_count(), 50 - received_count);
}

}  // namespace
}  // namespace feedrelay
