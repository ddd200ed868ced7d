#include "platform/worker_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>

#include "tests/platform/loopback.h"

namespace feedrelay {
namespace {

class RecordingNode final : public Node {
 public:
  explicit RecordingNode(std::latch& arrivals) : arrivals_(arrivals) {}

  void receive(Instant /*now*/, const Route& /*route*/, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) payloads.push_back(copy_datagram(datagram));
    arrivals_.count_down(static_cast<ptrdiff_t>(datagrams.size()));
  }
  Instant poll(Instant /*now*/) override { return kNever; }

  std::vector<Buffer> payloads;

 private:
  std::latch& arrivals_;
};

TEST(UdpSocketGroup, SteersByTheWorkerByte) {
  const std::vector<UdpSocket> group = UdpSocket::open_group(parse_address("127.0.0.1:0"), 3).value();
  const auto client = UdpNetwork::open_client().value();
  for (const Buffer& payload : create_payloads(std::vector<size_t>(256, 40))) {
    client->send({.remote = group[0].get_address()}, to_datagrams({payload}));
    ASSERT_EQ(receive_datagrams(group[select_worker(payload[1], 3)], 1).payloads, std::vector<Buffer>{payload});
  }
}

TEST(UdpSocketGroup, ASecondGroupCannotJoinThePort) {
  for (const size_t first_count : {1U, 2U}) {
    const auto first = UdpSocket::open_group(parse_address("127.0.0.1:0"), first_count).value();
    const auto second = UdpSocket::open_group(first[0].get_address(), 2);
    ASSERT_FALSE(second);
    EXPECT_EQ(second.error().message,
              "cannot bind UDP address " + first[0].get_address().to_string() + ": Address already in use");
  }
}

TEST(WorkerPool, DistributesABatchThatMixesWorkers) {
  constexpr size_t kWorkerCount = 3;
  const std::vector<Buffer> payloads = create_payloads(std::vector<size_t>(30, 100));
  std::latch arrivals(30);
  std::array nodes{RecordingNode(arrivals), RecordingNode(arrivals), RecordingNode(arrivals)};
  const auto pool = WorkerPool::open({parse_address("127.0.0.1:0")}, kWorkerCount).value();
  const SocketAddress address = pool->get_network(0).get_sockets()[0].get_address();
  pool->start({nodes.data(), &nodes[1], &nodes[2]});
  UdpNetwork::open_client().value()->send({.remote = address}, to_datagrams(payloads));
  arrivals.wait();
  pool->stop();
  for (const Buffer& payload : payloads)
    EXPECT_EQ(std::ranges::count(nodes[select_worker(payload[1], kWorkerCount)].payloads, payload), 1);
}

TEST(WorkerPool, AWorkerReceivesEverythingOnItsDialAddress) {
  const std::vector<Buffer> payloads = create_payloads(std::vector<size_t>(30, 100));
  std::latch arrivals(30);
  std::array nodes{RecordingNode(arrivals), RecordingNode(arrivals), RecordingNode(arrivals)};
  const SocketAddress listen_address = parse_address("127.0.0.1:0");
  const auto pool = WorkerPool::open({listen_address}, nodes.size()).value();
  pool->start({nodes.data(), &nodes[1], &nodes[2]});
  UdpNetwork::open_client().value()->send({.remote = pool->get_dial_addresses().at(1).at(listen_address)},
                                          to_datagrams(payloads));
  arrivals.wait();
  pool->stop();
  EXPECT_EQ(nodes[2].payloads, payloads);
}

TEST(WorkerPool, GivesWorkerZeroHalfAShareOfThePeers) {
  std::array<int, 3> peer_counts{};
  for (uint8_t worker_byte = 0; worker_byte < 250; ++worker_byte) ++peer_counts.at(select_worker(worker_byte, 3));
  EXPECT_EQ(peer_counts, (std::array{50, 100, 100}));
  EXPECT_EQ(select_worker(0, 3), 0);
}

TEST(WorkerPool, ChoosesTheWorkerCountFromRoleAndCores) {
  EXPECT_EQ(choose_worker_count(Role::kEdge, 1), 1);
  EXPECT_EQ(choose_worker_count(Role::kEdge, 64), 8);
  EXPECT_EQ(choose_worker_count(Role::kGateway, 2), 1);
  EXPECT_EQ(choose_worker_count(Role::kGateway, 64), 2);
  EXPECT_EQ(choose_worker_count(Role::kIngest, 64), 1);
  EXPECT_EQ(choose_worker_count(Role::kGateway, 64, 8), 8);
  EXPECT_EQ(choose_worker_count(Role::kArchive, 2, 7), 2);
}

}  // namespace
}  // namespace feedrelay
