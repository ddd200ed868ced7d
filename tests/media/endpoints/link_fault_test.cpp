// Inputs and outputs on interfaces that are slow, several, or created again.
#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netpacket/packet.h>

#include "media/endpoints/factory.h"
#include "tests/media/input_recorder.h"
#include "tests/media/network_namespace.h"

namespace feedrelay {
namespace {

const Buffer kFirstPayload(188, 1);
const Buffer kSecondPayload(188, 2);

// The decoder at 10.0.0.2 is first on this host, and then behind a link that queues everything and sends nothing.
void block_decoder_link() {
  ASSERT_TRUE(
      run_shell("tc qdisc add dev net0 root tbf rate 8bit burst 2k limit 200m && "
                "ip address del 10.0.0.2/32 dev lo"));
}

// More than the largest send buffer holds.
void write_backlog(Output& output, InputRecorder& recorder) {
  for (int round = 0; round < 200; ++round) {
    write_payloads(output, create_numbered_payloads(100));
    recorder.run_until([] { return false; }, 1ms);
  }
}

void expect_independent_decoders(const std::string& scheme, const std::string& listener_url) {
  create_interface(0);
  ASSERT_TRUE(run_shell("ip address add 10.0.0.2/32 dev lo"));
  const std::unique_ptr<Output> output = open_test_output(listener_url);
  InputRecorder healthy_decoder(scheme + (scheme == "srt" ? "://10.0.0.1:7000?adapter=10.0.0.1" : "://127.0.0.1:7000"));
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, healthy_decoder));
  ASSERT_TRUE(run_shell("ip route replace table local local 10.0.0.1 dev net0 src 10.0.0.2"));
  InputRecorder blocked_decoder(scheme + "://10.0.0.1:7000");
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, blocked_decoder));
  block_decoder_link();
  write_backlog(*output, healthy_decoder);
  EXPECT_TRUE(send_until_received(*output, kSecondPayload, healthy_decoder));
}

TEST(BlockedLink, DoesNotAffectAnotherDecoderOfAnSrtListener) {
  if (enter_network_namespace()) expect_independent_decoders("srt", "srt://:7000");
}

TEST(BlockedLink, DoesNotAffectAnotherDecoderOfARistListener) {
  if (enter_network_namespace()) expect_independent_decoders("rist", "rist://@:7000");
}

TEST(BlockedLink, DoesNotAffectAnotherSrtOutput) {
  if (!enter_network_namespace()) return;
  create_interface(0);
  ASSERT_TRUE(run_shell("ip address add 10.0.0.2/32 dev lo"));
  InputRecorder blocked_decoder("srt://10.0.0.2:7000?mode=listener");
  InputRecorder healthy_decoder("srt://127.0.0.1:7002?mode=listener");
  std::unique_ptr<Output> blocked_output = open_test_output("srt://10.0.0.2:7000?adapter=10.0.0.1");
  const std::unique_ptr<Output> output = open_test_output("srt://127.0.0.1:7002");
  ASSERT_TRUE(send_until_received(*blocked_output, kFirstPayload, blocked_decoder));
  block_decoder_link();
  write_backlog(*blocked_output, healthy_decoder);
  blocked_output.reset();
  EXPECT_TRUE(send_until_received(*output, kSecondPayload, healthy_decoder));
}

void expect_separate_interfaces(const std::string& group) {
  create_interface(0);
  create_interface(1);
  const auto format_url = [&](int index) { return fmt::format("udp://{}:5000?localaddr=net{}", group, index); };
  InputRecorder first(format_url(0));
  InputRecorder second(format_url(1));
  InputRecorder unicast("udp://[::]:5000?reuse=1");
  ASSERT_TRUE(send_until_received(*open_test_output(format_url(0)), kFirstPayload, first));
  ASSERT_TRUE(send_until_received(*open_test_output(format_url(1)), kSecondPayload, second));
  EXPECT_THAT(second.payloads, testing::Each(kSecondPayload));
  EXPECT_FALSE(unicast.run_until([&] { return !unicast.payloads.empty(); }, 50ms));
}

TEST(MulticastInput, TakesAnIpv4GroupOnlyFromItsInterface) {
  if (enter_network_namespace()) expect_separate_interfaces("239.1.1.1");
}

TEST(MulticastInput, TakesAnIpv6GroupOnlyFromItsInterface) {
  if (enter_network_namespace()) expect_separate_interfaces("[ff15::1234]");
}

TEST(MulticastInput, TakesALinkLocalGroup) {
  if (enter_network_namespace()) expect_separate_interfaces("[ff02::1234]");
}

TEST(Multicast, InputAndOutputFollowAnInterfaceThatIsCreatedAgain) {
  if (!enter_network_namespace()) return;
  create_interface(0);
  InputRecorder recorder("udp://239.1.1.1:5000?localaddr=10.0.0.1");
  const std::unique_ptr<Output> output = open_test_output("udp://239.1.1.1:5000?localaddr=net0");
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, recorder));
  ASSERT_TRUE(run_shell("ip link delete net0"));
  create_interface(0);
  EXPECT_TRUE(send_until_received(*output, kSecondPayload, recorder));
}

// Only net0 has the route to the group at first, and then only net1.
void expect_separate_rist_interfaces(const std::string& profile) {
  create_interface(0);
  create_interface(1);
  const std::string address = "239.1.1.1:5000?buffer=100&profile=" + profile;
  InputRecorder first("rist://@" + address + "&miface=net0");
  InputRecorder second("rist://@" + address + "&miface=net1");
  ASSERT_TRUE(run_shell("ip route add 239.0.0.0/8 dev net0"));
  EXPECT_FALSE(open_output(Url::parse("rist://" + address + "&miface=net1").value()));
  ASSERT_TRUE(send_until_received(*open_test_output("rist://" + address + "&miface=net0"), kFirstPayload, first));
  ASSERT_TRUE(run_shell("ip link delete net1"));
  create_interface(1);
  ASSERT_TRUE(run_shell("ip route replace 239.0.0.0/8 dev net1"));
  ASSERT_TRUE(send_until_received(*open_test_output("rist://" + address), kSecondPayload, second));
  EXPECT_THAT(second.payloads, testing::Each(kSecondPayload));
}

TEST(RistInput, TakesAGroupOnlyFromItsInterface) {
  if (enter_network_namespace()) expect_separate_rist_interfaces("main");
}

TEST(RistInput, TakesAGroupOfTheSimpleProfileOnlyFromItsInterface) {
  if (enter_network_namespace()) expect_separate_rist_interfaces("simple");
}

// The host has no source address for a group on the loopback interface.
TEST(RistOutput, AcceptsTheLoopbackInterfaceForAGroup) {
  if (!enter_network_namespace()) return;
  ASSERT_TRUE(run_shell("ip route add 239.0.0.0/8 dev lo"));
  EXPECT_TRUE(open_output(Url::parse("rist://239.1.1.1:5000?miface=lo").value()));
}

TEST(UdpInput, DeliversABroadcastDatagramOnceFromSeveralSockets) {
  if (!enter_network_namespace()) return;
  create_interface(0);
  for (const char* host : {"", "[::]", "10.0.0.255"}) {
    InputRecorder recorder(fmt::format("udp://{}:5000?buffer_size=212992", host));
    const std::vector<Buffer> payloads = create_numbered_payloads(20);
    ASSERT_EQ(write_payloads(*open_test_output("udp://10.0.0.255:5000?broadcast=1"), payloads), payloads.size());
    ASSERT_TRUE(recorder.run_until([&] { return std::ranges::count(recorder.payloads, payloads.back()) > 0; }));
    EXPECT_EQ(recorder.payloads, payloads) << host;
  }
}

// Reads the indexes of the numbered payloads that leave net0.
class WireCapture {
 public:
  WireCapture() {
    const sockaddr_ll address{AF_PACKET, htons(ETH_P_IP), static_cast<int>(if_nametoindex("peer0"))};
    EXPECT_EQ(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    const int buffer_bytes = 1 << 20;
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
  }

  // The first fragment has the index, after the IP and UDP headers.
  void read_frames() {
    for (std::array<uint8_t, 64> bytes{}; recv(socket_.get(), bytes.data(), bytes.size(), 0) > 0;) {
      if ((bytes[6] & 0x1f) == 0 && bytes[7] == 0) indexes.push_back(load_integer<size_t>(&bytes[28]));
    }
  }

  std::vector<size_t> indexes;

 private:
  FileDescriptor socket_{socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK, 0)};
};

// Writes more than net0 carries, and compares the payloads that the output took with those on the wire.
void expect_exact_counts(const std::string& link_setup, size_t first_batch_size) {
  create_interface(0);
  ASSERT_TRUE(run_shell(link_setup));
  WireCapture capture;
  const std::unique_ptr<Output> output = open_test_output("udp://10.0.0.2:5000?buffer_size=32768");
  const std::vector<Buffer> payloads = create_numbered_payloads(20'000);
  std::vector<size_t> expected_indexes;
  for (size_t index = 0, size = first_batch_size; index + size < payloads.size(); index += std::exchange(size, 40)) {
    const std::vector<Bytes> batch(&payloads[index], &payloads[index + size]);
    const size_t count = output->write(read_monotonic_clock(), kNever, batch).value();
    for (size_t offset = 0; offset < count; ++offset) expected_indexes.push_back(index + offset);
    capture.read_frames();
  }
  ASSERT_TRUE(run_shell("until tc -s qdisc show dev net0 | grep -q 'backlog 0b'; do sleep 0.05; done"));
  capture.read_frames();
  std::ranges::sort(capture.indexes);  // A veth pair delivers on whichever core sends.
  EXPECT_EQ(capture.indexes, expected_indexes);
}

// The first batch fits the queue, which takes 4 s to send it.
TEST(UdpOutput, DoesNotTakeWhatTheInterfacesQueueDrops) {
  if (enter_network_namespace())
    expect_exact_counts("tc qdisc add dev net0 root tbf rate 16kbit burst 2k limit 10k", 7);
}

// The socket's buffer has room again whenever the link sends a datagram, also in the middle of a batch.
TEST(UdpOutput, TakesOnlyAPrefixWhenTheKernelRefusesGso) {
  if (enter_network_namespace())
    expect_exact_counts("ip link set net0 mtu 1300 && tc qdisc add dev net0 root tbf rate 200mbit burst 2k limit 10m",
                        40);
}

TEST(UdpOutput, IsNotBlockedByAClosedPort) {
  const std::unique_ptr<Output> output = open_test_output(fmt::format("udp://127.0.0.1:{}", find_free_port()));
  std::vector<Buffer> payloads;
  for (size_t size = 1; size <= 200; ++size) payloads.emplace_back(size);
  EXPECT_EQ(write_payloads(*output, payloads), payloads.size());
}

TEST(Multicast, AnIpv6OutputReturnsToTheInterfaceOfItsRoute) {
  if (!enter_network_namespace()) return;
  const std::string add_route = "ip -6 route add multicast ff15::/16 dev net1 table local";
  create_interface(0);
  create_interface(1);
  ASSERT_TRUE(run_shell(add_route + " && ip -6 route add multicast ff10::/12 dev net0 table local"));
  const std::unique_ptr<Output> output = open_test_output("udp://[ff15::1]:5000");
  ASSERT_TRUE(run_shell("ip link set net1 down"));
  write_payloads(*output, {kFirstPayload});
  ASSERT_TRUE(run_shell("ip link set net1 up && ip address replace fd00:1::1/64 dev net1 nodad && " + add_route));
  InputRecorder recorder("udp://[ff15::1]:5000?localaddr=net1");
  EXPECT_TRUE(send_until_received(*output, kSecondPayload, recorder));
}

TEST(RistInput, DoesNotShareThePortsOfTheSimpleProfile) {
  if (!enter_network_namespace()) return;
  for (const char* host : {"127.0.0.1", "[::1]"}) {
    const std::string url = fmt::format("rist://@{}:7000?profile=simple&buffer=100", host);
    InputRecorder recorder(url);
    EventLoop loop;
    EXPECT_FALSE(open_input(Url::parse(url).value(), loop, recorder).has_value()) << host;
    for (const int port : {7000, 7001}) {
      const SocketAddress address = SocketAddress::parse(fmt::format("{}:{}", host, port)).value();
      EXPECT_FALSE(UdpSocket::open(address, {.reuses_address = true}).has_value()) << address.to_string();
    }
  }
}

}  // namespace
}  // namespace feedrelay
