// What the kernel alone allows one core to fan out over loopback: no protocol, and the same bytes for every receiver.
// The sender also pays for the receivers' softirq work, which a network card would not charge it.
#include <netinet/udp.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "platform/clock.h"
#include "platform/native_address.h"
#include "platform/udp_socket.h"

namespace feedrelay {
namespace {

constexpr size_t kPayloadBytes = 1316;
constexpr size_t kReceiverThreadCount = 6;
constexpr size_t kMessagesPerCall = 32;
constexpr DataRate kSubscriptionRate = DataRate::from_mbps(27.5);
const SocketAddress kLoopback = SocketAddress::from_ipv4(INADDR_LOOPBACK, 0);

struct Options {
  size_t receiver_count = 1000;
  size_t segment_count = 47;
  bool disables_gro = false;
  bool is_zero_copy = false;
  bool sends_tags = false;
  bool reads_payloads = false;
  double duration_s = 3;
};

void set_udp_option(const UdpSocket& socket, int name, int value) {
  FEEDRELAY_CHECK(setsockopt(socket.get_descriptor(), SOL_UDP, name, &value, sizeof value) == 0);
}

// Polls, so that the sender pays for no wake-up. MSG_TRUNC returns a datagram's size even if `buffer` is empty.
uint64_t discard_datagrams(const std::stop_token& stop, std::span<const UdpSocket> sockets, Buffer buffer) {
  uint64_t bytes = 0;
  for (bool is_last_pass = false; !is_last_pass; std::this_thread::sleep_for(1ms)) {
    is_last_pass = stop.stop_requested();
    for (const UdpSocket& socket : sockets) {
      for (ssize_t size = 0; (size = recv(socket.get_descriptor(), buffer.data(), buffer.size(), MSG_TRUNC)) > 0;) {
        // A datagram of tags is shorter than one payload, and counts for nothing.
        bytes += static_cast<uint64_t>(size) / kPayloadBytes * kPayloadBytes;
      }
    }
  }
  return bytes;
}

// Repeats `send_round` for the duration of the measurement, and returns the CPU time that it took.
Duration measure_cpu_time(const Options& options, const std::function<void()>& send_round) {
  const Duration start_cpu_time = read_thread_cpu_time();
  for (const Instant end = read_monotonic_clock() + from_seconds(options.duration_s); read_monotonic_clock() < end;)
    send_round();
  return read_thread_cpu_time() - start_cpu_time;
}

// Returns the CPU time that it took.
Duration send_batches(const Options& options, const std::vector<UdpSocket>& receivers) {
  const UdpSocket sender = UdpSocket::open(kLoopback).value();
  set_udp_option(sender, UDP_SEGMENT, kPayloadBytes);
  Buffer batch(options.segment_count * kPayloadBytes, 1);
  iovec vector{batch.data(), batch.size()};
  std::vector<NativeAddress> addresses(receivers.size());
  std::vector<mmsghdr> messages(receivers.size());
  for (size_t index = 0; index < receivers.size(); ++index) {
    addresses[index] = NativeAddress::from_address(receivers[index].get_address());
    messages[index].msg_hdr = {&addresses[index], addresses[index].get_size(), &vector, 1};
  }
  return measure_cpu_time(options, [&] {
    for (size_t index = 0; index < messages.size(); index += kMessagesPerCall) {
      const auto count = static_cast<unsigned>(std::min(kMessagesPerCall, messages.size() - index));
      FEEDRELAY_CHECK(sendmmsg(sender.get_descriptor(), &messages[index], count, 0) > 0);
    }
  });
}

// As send_batches, but from the page cache. sendfile takes no address, so each receiver needs a connected socket.
Duration splice_batches(const Options& options, const std::vector<UdpSocket>& receivers) {
  const Buffer batch(options.segment_count * kPayloadBytes, 1);
  const auto batch_size = static_cast<ssize_t>(batch.size());
  const FileDescriptor file(memfd_create("batch", MFD_CLOEXEC));
  FEEDRELAY_CHECK(write(file.get(), batch.data(), batch.size()) == batch_size);
  std::vector<UdpSocket> senders;
  for (const UdpSocket& receiver : receivers) {
    const UdpSocket& sender = senders.emplace_back(UdpSocket::open(kLoopback).value());
    const NativeAddress address = NativeAddress::from_address(receiver.get_address());
    FEEDRELAY_CHECK(connect(sender.get_descriptor(), &address.generic, address.get_size()) == 0);
    set_udp_option(sender, UDP_SEGMENT, kPayloadBytes);
  }
  const Buffer tags(options.segment_count * kTagBytes);
  return measure_cpu_time(options, [&] {
    for (const UdpSocket& sender : senders) {
      off_t offset = 0;
      FEEDRELAY_CHECK(sendfile(sender.get_descriptor(), file.get(), &offset, batch.size()) == batch_size);
      if (options.sends_tags) FEEDRELAY_CHECK(send(sender.get_descriptor(), tags.data(), tags.size(), 0) > 0);
    }
  });
}

void measure_roofline(const Options& options) {
  std::vector<UdpSocket> receivers;
  while (receivers.size() < options.receiver_count) {
    receivers.push_back(UdpSocket::open(kLoopback, {.buffer_bytes = 1 << 20}).value());
    set_udp_option(receivers.back(), UDP_GRO, options.disables_gro ? 0 : 1);
  }
  std::atomic<uint64_t> received_bytes = 0;
  std::vector<std::jthread> threads;
  threads.reserve(kReceiverThreadCount);
  for (size_t index = 0; index < kReceiverThreadCount; ++index) {
    const std::span sockets(receivers.data() + index * receivers.size() / kReceiverThreadCount,
                            receivers.data() + (index + 1) * receivers.size() / kReceiverThreadCount);
    threads.emplace_back([&, sockets](const std::stop_token& stop) {
      received_bytes += discard_datagrams(stop, sockets, Buffer(options.reads_payloads ? 65536 : 0));
    });
  }
  const Duration cpu_time =
      options.is_zero_copy ? splice_batches(options, receivers) : send_batches(options, receivers);
  threads.clear();
  uint64_t drop_count = 0;
  for (const UdpSocket& receiver : receivers) drop_count += receiver.read_drop_count();
  const DataRate rate{static_cast<double>(received_bytes) / to_seconds(cpu_time)};
  fmt::print("{{\"subscriptions_per_core\": {:.0f}, \"drops\": {}}}\n", rate / kSubscriptionRate, drop_count);
}

}  // namespace
}  // namespace feedrelay

int main(int argument_count, char** arguments) {
  feedrelay::Options options;
  CLI::App program("Measures how many subscriptions of 27.5 Mbit/s the kernel lets one core send.");
  program.add_option("--receivers", options.receiver_count, "Receiving sockets")->capture_default_str();
  program.add_option("--segments", options.segment_count, "Packets per GSO batch")
      ->check(CLI::Range(1, 49))
      ->capture_default_str();
  program.add_flag("--no-gro", options.disables_gro, "Make the kernel split each batch for its receiver");
  CLI::Option* zero_copy = program.add_flag("--zero-copy", options.is_zero_copy, "Send with sendfile from a memfd");
  program.add_flag("--tags", options.sends_tags, "Follow each batch with a datagram of its tags")->needs(zero_copy);
  program.add_flag("--read", options.reads_payloads, "Make the receivers copy the payloads");
  program.add_option("--seconds", options.duration_s, "Duration")->capture_default_str();
  CLI11_PARSE(program, argument_count, arguments);
  feedrelay::measure_roofline(options);
  return 0;
}
