// What a UdpNetwork learns from the kernel: full queues, ICMP errors, the MTU, arrival times and drops.
#include <netinet/in.h>
#include <sched.h>
#include <sys/socket.h>

#include <thread>

#include "platform/clock.h"
#include "platform/udp_network.h"
#include "tests/media/network_namespace.h"
#include "tests/platform/loopback.h"

namespace feedrelay {
namespace {

class CallbackNode final : public Node {
 public:
  void receive(Instant /*now*/, const Route& /*route*/, std::span<const Datagram> datagrams) override {
    received_count += datagrams.size();
    on_receive();
  }
  Instant poll(Instant /*now*/) override {
    on_poll();
    return kNever;
  }

  std::function<void()> on_receive = [] {};
  std::function<void()> on_poll = [] {};
  size_t received_count = 0;
};

class KernelFeedbackTest : public testing::Test {
 protected:
  void open_network(int buffer_bytes = kDefaultSocketBufferBytes) {
    std::vector<UdpSocket> sockets;
    sockets.push_back(UdpSocket::open(parse_address("0.0.0.0:0"), {.buffer_bytes = buffer_bytes}).value());
    network_ = std::make_unique<UdpNetwork>(std::move(sockets));
    hosted_ = std::make_unique<HostedNode>(loop_, *network_, node_);
  }

  // Connects net0 to a second namespace, in which `receiver_` listens at `route_`.
  void connect_receiver() {
    std::jthread([this] {
      ASSERT_EQ(unshare(CLONE_NEWNET), 0);
      ASSERT_TRUE(
          run_shell(fmt::format("ip link add peer0 address 02:00:00:00:00:02 type veth peer name net0 netns {} && "
                                "ip address add 10.0.0.2/24 dev peer0 && ip link set peer0 up",
                                getpid())));
      receiver_ = open_socket("10.0.0.2:7000");
    }).join();
    ASSERT_TRUE(
        run_shell("ip address add 10.0.0.1/24 dev net0 && ip link set net0 up && "
                  "ip neighbour add 10.0.0.2 lladdr 02:00:00:00:00:02 dev net0"));
  }

  void send_payloads(const Route& route, const std::vector<size_t>& sizes) {
    network_->send(route, to_datagrams(create_payloads(sizes)));
  }

  bool run_until(const std::function<bool()>& is_done) {
    const Instant deadline = read_monotonic_clock() + 10s;
    while (!is_done() && read_monotonic_clock() < deadline) loop_.run_once(deadline);
    return is_done();
  }

  // A sender that respects is_send_blocked loses only what it is told of, which on an idle host is nothing.
  void expect_complete_transfer() {
    constexpr size_t kBatchCount = 50;
    constexpr size_t kBatchSize = 40;
    size_t batch_count = 0;
    size_t blocked_count = 0;
    size_t received_count = 0;
    const Watcher watcher(loop_, receiver_.get_descriptor(), [&](Instant) {
      received_count += receiver_.receive([](Instant, const Route&, std::span<const Datagram>) {});
    });
    node_.on_poll = [&] {
      for (; batch_count < kBatchCount && !network_->is_send_blocked(route_); ++batch_count)
        send_payloads(route_, std::vector<size_t>(kBatchSize, 1359));
      blocked_count += network_->is_send_blocked(route_) ? 1 : 0;
    };
    EXPECT_TRUE(run_until([&] { return received_count + get_counters().failed_datagrams == kBatchCount * kBatchSize; }))
        << received_count;
    EXPECT_EQ(received_count, get_counters().datagrams);
    EXPECT_GT(received_count, kBatchCount * kBatchSize / 2);
    EXPECT_GT(blocked_count, 0);
  }

  UdpSendCounters get_counters() const { return network_->read_counters().sent; }
  SocketAddress get_loopback_address() const {
    return SocketAddress::from_ipv4(INADDR_LOOPBACK, network_->get_sockets().front().get_address().port);
  }

  const Route route_{.remote = parse_address("10.0.0.2:7000")};
  EventLoop loop_;
  CallbackNode node_;
  UdpSocket receiver_;
  std::unique_ptr<UdpNetwork> network_;
  std::unique_ptr<HostedNode> hosted_;
};

TEST_F(KernelFeedbackTest, HoldsWhatAFullQueueingDisciplineRefuses) {
  if (!enter_network_namespace()) return;
  connect_receiver();
  ASSERT_TRUE(run_shell("tc qdisc add dev net0 root tbf rate 50mbit burst 64kb limit 128kb"));
  open_network();
  expect_complete_transfer();
}

TEST_F(KernelFeedbackTest, HoldsWhatAFullSendBufferRefuses) {
  if (!enter_network_namespace()) return;
  connect_receiver();
  ASSERT_TRUE(run_shell("tc qdisc add dev net0 root tbf rate 50mbit burst 64kb limit 10mb"));
  open_network(64 << 10);
  expect_complete_transfer();
}

TEST_F(KernelFeedbackTest, ABlockedRouteExpiresAndHoldsUpNoOther) {
  if (!enter_network_namespace()) return;
  connect_receiver();
  ASSERT_TRUE(run_shell("tc qdisc add dev net0 root tbf rate 8kbit burst 64kb limit 64kb"));
  open_network();
  for (int batch = 0; batch < 10; ++batch) send_payloads(route_, std::vector<size_t>(40, 1359));
  ASSERT_TRUE(network_->is_send_blocked(route_));
  const UdpSocket other = open_socket();
  EXPECT_FALSE(network_->is_send_blocked({.remote = other.get_address()}));
  send_payloads({.remote = other.get_address()}, {100});
  EXPECT_EQ(receive_datagrams(other, 1).payloads.size(), 1);
  EXPECT_TRUE(run_until([&] { return !network_->is_send_blocked(route_); }));
  EXPECT_GT(get_counters().failed_datagrams, 200);
  EXPECT_EQ(get_counters().failed_datagrams + get_counters().datagrams, 401);
}

TEST_F(KernelFeedbackTest, NeverFragmentsADatagram) {
  if (!enter_network_namespace()) return;
  connect_receiver();
  ASSERT_TRUE(run_shell("ip link set net0 mtu 1280"));
  open_network();
  send_payloads(route_, {1359, 1359, 1200});
  EXPECT_EQ(receive_datagrams(receiver_, 1).payloads, std::vector<Buffer>{Buffer(1200, 2)});
  EXPECT_EQ(get_counters().oversized_datagrams, 2);
  EXPECT_EQ(get_counters().failed_datagrams + get_counters().refused_gso_batches, 0);
}

TEST_F(KernelFeedbackTest, IcmpErrorsOfOnePeerCostNoOtherADatagram) {
  if (!enter_network_namespace()) return;
  open_network();
  const Route closed_port{.remote = parse_address("127.0.0.1:7001")};
  for (size_t round = 1; round <= 100; ++round) {
    send_payloads(closed_port, {100});
    send_payloads({.remote = get_loopback_address()}, {100});
    send_payloads(closed_port, {100});
    ASSERT_TRUE(run_until([&] { return node_.received_count == round; }));
  }
  EXPECT_EQ(get_counters().failed_datagrams, 0);
  // No error is left that would keep the loop awake.
  loop_.run_once(kLongAgo);
  pollfd readiness{network_->get_sockets().front().get_descriptor(), POLLIN};
  EXPECT_EQ(poll(&readiness, 1, 0), 0);
}

TEST_F(KernelFeedbackTest, ReportsHowLongADatagramHasWaited) {
  open_network();
  constexpr Duration kStall = 30ms;
  Duration wait{};
  node_.on_receive = [&] { wait = network_->get_receive_wait(); };
  // The kernel turns timestamps on asynchronously.
  for (size_t attempt = 1; attempt < 50 && wait < kStall / 2; ++attempt) {
    const Instant send_time = read_monotonic_clock();
    send_payloads({.remote = get_loopback_address()}, {100});
    std::this_thread::sleep_for(kStall);
    ASSERT_TRUE(run_until([&] { return node_.received_count == attempt; }));
    EXPECT_LT(wait, read_monotonic_clock() - send_time + 1ms);
  }
  EXPECT_GE(wait, kStall / 2);
}

TEST_F(KernelFeedbackTest, ReportsADropWithTheFirstDatagramAfterIt) {
  open_network(8 << 10);
  const UdpSocket sender = open_socket();
  UdpSendCounters counters;
  const auto send_one = [&] {
    send_datagrams(sender, {.remote = get_loopback_address()}, to_datagrams(create_payloads({1359})), counters);
  };
  for (int count = 0; count < 100; ++count) send_one();
  const Instant drop_time = read_monotonic_clock();
  ASSERT_TRUE(run_until([&] { return node_.received_count + network_->read_counters().receive_drops == 100; }));
  EXPECT_EQ(network_->get_drop_time(), kLongAgo);
  send_one();
  EXPECT_TRUE(run_until([&] { return network_->get_drop_time() > drop_time - 1ms; }));
}

}  // namespace
}  // namespace feedrelay
