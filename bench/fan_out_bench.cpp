// Measures what one core can fan out through UdpNetwork over loopback, without the protocol. Receivers compare every
// datagram with what was sent. journal/udp-fan-out.md has results.

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "core/base/random.h"
#include "core/wire/media_key.h"
#include "platform/clock.h"
#include "platform/udp_network.h"

namespace feedrelay {
namespace {

constexpr size_t kPayloadBytes = 1316;
constexpr size_t kPacketCount = 4096;
constexpr size_t kReceiverThreadCount = 6;
constexpr DataRate kSubscriptionRate = DataRate::from_mbps(27.5);

struct Options {
  size_t peer_count = 1000;
  size_t run_length = 47;
  size_t repair_count = 0;
  bool copies_bodies = false;
  double duration_s = 3;
};

struct Totals {
  std::atomic<uint64_t> intact_packets = 0;
  std::atomic<uint64_t> corrupt_packets = 0;
};

// Stands in for the cipher: the receiver finds the packet and checks the peer from it.
Block create_tag(size_t peer_index, size_t packet_index) {
  Block tag{};
  store_integer<uint64_t>(tag.data(), peer_index);
  store_integer<uint64_t>(tag.data() + 8, packet_index);
  return tag;
}

// Polls instead of blocking, because over loopback the sender would pay for each wake-up.
void receive_packets(const std::stop_token& stop, size_t thread_index, const std::vector<UdpSocket>& peers,
                     const std::vector<PacketRef>& packets, Totals& totals) {
  for (bool is_last_pass = false; !is_last_pass; std::this_thread::sleep_for(1ms)) {
    is_last_pass = stop.stop_requested();
    for (size_t index = thread_index; index < peers.size(); index += kReceiverThreadCount) {
      const auto check_datagrams = [&](Instant, const Route&, std::span<const Datagram> datagrams) {
        const auto intact_count = std::count_if(datagrams.begin(), datagrams.end(), [&](const Datagram& datagram) {
          const Bytes body = packets[load_integer<uint64_t>(datagram.tag + 8) % kPacketCount]->get_body();
          return load_integer<uint64_t>(datagram.tag) == index &&
                 std::equal(body.begin(), body.end(), datagram.body.begin(), datagram.body.end());
        });
        totals.intact_packets += intact_count;
        totals.corrupt_packets += datagrams.size() - intact_count;
      };
      peers[index].receive(check_datagrams);
    }
  }
}

void send_packets(const Options& options, Network& network, const std::vector<UdpSocket>& peers,
                  const std::vector<PacketRef>& packets) {
  Random random(1);
  std::vector<Block> tags(options.run_length);
  std::vector<Datagram> datagrams(options.run_length);
  const Instant end = read_monotonic_clock() + from_seconds(options.duration_s);
  for (size_t first = 0; read_monotonic_clock() < end; first += options.run_length) {
    for (size_t peer_index = 0; peer_index < peers.size(); ++peer_index) {
      for (size_t index = 0; index < datagrams.size(); ++index) {
        const size_t packet_index =
            (index < options.repair_count ? first - random.draw_index(200) : first + index) % kPacketCount;
        const Packet* packet = packets[packet_index].get();
        tags[index] = create_tag(peer_index, packet_index);
        datagrams[index] = {packet->get_body(), tags[index].data(), options.copies_bodies ? nullptr : packet};
      }
      network.send({.remote = peers[peer_index].get_address()}, datagrams);
    }
  }
}

int run_benchmark(const Options& options) {
  const MediaKey key = MediaKey::generate();
  std::vector<PacketRef> packets;
  while (packets.size() < kPacketCount)
    packets.push_back(Packet::seal({EpochId{1}, packets.size()}, Buffer(kPayloadBytes), key));
  const SocketAddress loopback = SocketAddress::parse("127.0.0.1:0").value();
  const std::unique_ptr<UdpNetwork> network = UdpNetwork::open({loopback}).value();
  std::vector<UdpSocket> peers;
  while (peers.size() < options.peer_count)
    peers.push_back(UdpSocket::open(loopback, {.buffer_bytes = 1 << 20}).value());

  Totals totals;
  std::vector<std::jthread> receivers;
  while (receivers.size() < kReceiverThreadCount) {
    receivers.emplace_back(receive_packets, receivers.size(), std::cref(peers), std::cref(packets), std::ref(totals));
  }
  const double start_cpu_seconds = to_seconds(read_thread_cpu_time());
  send_packets(options, *network, peers, packets);
  const double cpu_seconds = to_seconds(read_thread_cpu_time()) - start_cpu_seconds;
  std::this_thread::sleep_for(200ms);
  receivers.clear();

  const DataRate rate{static_cast<double>(totals.intact_packets * kPayloadBytes) / cpu_seconds};
  fmt::print("sent={} intact={} corrupt={} subscriptions_per_core={:.0f}\n", network->read_counters().sent.datagrams,
             totals.intact_packets.load(), totals.corrupt_packets.load(), rate / kSubscriptionRate);
  return totals.corrupt_packets == 0 ? 0 : 1;
}

}  // namespace
}  // namespace feedrelay

int main(int argument_count, char** arguments) {
  feedrelay::Options options;
  CLI::App program("Measures the UDP fan-out of one core.");
  program.add_option("--peers", options.peer_count, "Receiving sockets")->capture_default_str();
  program.add_option("--run-length", options.run_length, "Packets per peer and call")->capture_default_str();
  program.add_option("--repairs", options.repair_count, "How many of them are older packets, drawn per peer");
  program.add_flag("--copy", options.copies_bodies, "Copy the packets for every peer instead of staging them once");
  program.add_option("--seconds", options.duration_s, "Duration")->capture_default_str();
  CLI11_PARSE(program, argument_count, arguments);
  return feedrelay::run_benchmark(options);
}
