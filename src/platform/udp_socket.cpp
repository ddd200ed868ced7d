#include "platform/udp_socket.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <atomic>
#include <memory>

#include "platform/clock.h"
#include "platform/input_timestamps.h"
#include "platform/native_address.h"

namespace feedrelay {
namespace {

constexpr size_t kReceiveBatchSize = 16;
constexpr size_t kMaxReceiveBytes = 65536;
// Sixteen GRO batches would displace each other from the L2 cache before they are processed.
constexpr size_t kLargeReceiveBatchSize = 3;
// Datagrams that have arrived further apart are passed on separately, each with its own wait.
constexpr Duration kMaxRunSpread = 5ms;

// In this order, a preemption between the two only makes the waits too short.
ClockPair read_clocks() {
  const WallTime wall_time = read_wall_clock();
  return {read_monotonic_clock(), wall_time};
}

bool set_option(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof value) == 0;
}

int read_option(int descriptor, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  getsockopt(descriptor, level, name, &value, &size);
  return value;
}

// socket(7): the kernel doubles the value, to allow for its own overhead.
int read_buffer_size(int descriptor, int name) { return read_option(descriptor, SOL_SOCKET, name) / 2; }

// Returns the size that the host has granted.
int set_buffer_size(int descriptor, int privileged_name, int name, int bytes) {
  if (set_option(descriptor, SOL_SOCKET, privileged_name, bytes)) return bytes;
  set_option(descriptor, SOL_SOCKET, name, bytes);
  return read_buffer_size(descriptor, name);
}

void set_buffer_sizes(int descriptor, const UdpSocketOptions& options) {
  const int bytes = options.buffer_bytes;
  const bool has_receive_buffer =
      set_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, bytes + options.extra_receive_bytes) >= bytes;
  const bool has_send_buffer = set_buffer_size(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, bytes) >= bytes;
  static std::atomic_flag has_warned;
  if ((has_receive_buffer && has_send_buffer) || has_warned.test_and_set()) return;
  spdlog::warn(
      "the host limits UDP socket buffers to less than {0} bytes, so bursts may be dropped and need repair; "
      "run: sysctl -w net.core.rmem_max={0} net.core.wmem_max={0}",
      bytes);
}

// The program computes select_worker.
// For UDP, a reuseport program sees the payload and returns an index into the group, which is in order of binding.
bool attach_steering_program(int descriptor, size_t socket_count) {
  std::array<sock_filter, 5> instructions{{
      {BPF_LD | BPF_B | BPF_ABS, 0, 0, kWorkerByteOffset},
      {BPF_ALU | BPF_MOD | BPF_K, 0, 0, static_cast<uint32_t>(count_worker_shares(socket_count))},
      {BPF_ALU | BPF_ADD, 0, 0, 1},
      {BPF_ALU | BPF_DIV, 0, 0, 2},
      {BPF_RET | BPF_A, 0, 0, 0},
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0;
}

// The storage of one recvmmsg call. Payload pages are touched only when the kernel writes to them.
class ReceiveBatch {
 public:
  ReceiveBatch() {
    for (size_t index = 0; index < kReceiveBatchSize; ++index) {
      slots_[index].vector = {&(*payloads_)[index * kMaxReceiveBytes], kMaxReceiveBytes};
      reset_header(index);
    }
  }

  // Returns true if more messages may be waiting.
  bool read_messages(int descriptor) {
    for (size_t index = 0; index < message_count_; ++index) reset_header(index);
    const size_t max_count = expects_large_messages_ ? kLargeReceiveBatchSize : kReceiveBatchSize;
    const int count = recvmmsg(descriptor, headers_.data(), static_cast<unsigned>(max_count), MSG_DONTWAIT, nullptr);
    message_count_ = static_cast<size_t>(std::max(count, 0));
    if (count > 0) {
      expects_large_messages_ = std::any_of(headers_.begin(), headers_.begin() + count, [](const mmsghdr& header) {
        return header.msg_len > kMaxReceiveBytes / 4;
      });
    }
    return message_count_ == max_count;
  }

  size_t get_message_count() const { return message_count_; }

  // `clocks` were read after read_messages. Returns the datagram count.
  size_t deliver_messages(const ClockPair& clocks, const SocketAddress& local,
                          const UdpSocket::ReceiveCallback& on_receive, ReceiveState& state) {
    const Instant now = clocks.monotonic_time;
    Duration run_wait{};
    size_t datagram_count = 0;
    Route run_route;
    const auto deliver_run = [&] {
      if (!run_.empty()) on_receive(now, run_route, run_);
      datagram_count += run_.size();
      run_.clear();
    };
    for (size_t index = 0; index < message_count_; ++index) {
      Route route{local, slots_[index].source.to_address()};
      const MessageInfo info = read_control_messages(headers_[index].msg_hdr, route.local);
      const Duration wait = info.arrival_time ? compute_input_wait(*info.arrival_time, state.empty_time, clocks) : 0s;
      if (route != run_route || run_wait - wait > kMaxRunSpread) deliver_run();
      if (run_.empty()) run_wait = wait;
      run_route = route;
      state.wait = wait;
      if (std::exchange(state.drop_count, info.drop_count) != info.drop_count) state.drop_time = now - wait;
      append_segments({&(*payloads_)[index * kMaxReceiveBytes], headers_[index].msg_len}, info.segment_bytes);
    }
    deliver_run();
    return datagram_count;
  }

 private:
  struct Slot {
    NativeAddress source;
    iovec vector{};
    alignas(cmsghdr) std::array<uint8_t, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec)) +
                                             CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  };
  struct MessageInfo {
    size_t segment_bytes = kMaxReceiveBytes;  // With GRO.
    std::optional<WallTime> arrival_time;
    uint32_t drop_count = 0;  // Of the socket, when the message arrived.
  };
  using Payloads = std::array<uint8_t, kReceiveBatchSize * kMaxReceiveBytes>;

  void reset_header(size_t index) {
    Slot& slot = slots_[index];
    headers_[index].msg_hdr = {&slot.source,        sizeof slot.source, &slot.vector, 1,
                               slot.control.data(), slot.control.size()};
  }

  // Sets the IP address of `local` if the kernel reports one.
  static MessageInfo read_control_messages(msghdr& header, SocketAddress& local) {
    MessageInfo info;
    for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
      const uint8_t* data = CMSG_DATA(control);
      if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
        info.segment_bytes = load_integer<uint32_t>(data);
      } else if (const std::optional<WallTime> time = parse_input_timestamp(*control)) {
        info.arrival_time = time;
      } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SO_RXQ_OVFL) {
        info.drop_count = load_integer<uint32_t>(data);
      } else if (control->cmsg_level == SOL_IP && control->cmsg_type == IP_PKTINFO) {
        local = SocketAddress::from_ipv4(ntohl(load_integer<in_pktinfo>(data).ipi_addr.s_addr), local.port);
      } else if (control->cmsg_level == SOL_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
        std::memcpy(local.ip.data(), data + offsetof(in6_pktinfo, ipi6_addr), local.ip.size());
      }
    }
    return info;
  }

  void append_segments(Bytes payload, size_t segment_bytes) {
    do {
      const Bytes segment = payload.first(std::min(segment_bytes, payload.size()));
      run_.push_back(Datagram::from_bytes(segment));
      payload = payload.subspan(segment.size());
    } while (!payload.empty());
  }

  std::unique_ptr<Payloads> payloads_ = std::make_unique_for_overwrite<Payloads>();
  std::array<Slot, kReceiveBatchSize> slots_;
  std::array<mmsghdr, kReceiveBatchSize> headers_{};
  size_t message_count_ = 0;
  bool expects_large_messages_ = false;
  std::vector<Datagram> run_;
};

}  // namespace

Result<UdpSocket> UdpSocket::create(const SocketAddress& address, const UdpSocketOptions& options, bool joins_group) {
  NativeAddress native = NativeAddress::from_address(address);
  UdpSocket result;
  result.descriptor_ = FileDescriptor(socket(native.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  result.is_wildcard_ = feedrelay::is_wildcard(address);
  result.reports_local_address_ = options.reports_local_address;
  const int descriptor = result.get_descriptor();
  if (descriptor < 0) return make_system_error(fmt::format("cannot create a UDP socket for {}", address.to_string()));

  set_buffer_sizes(descriptor, options);
  set_option(descriptor, SOL_UDP, UDP_GRO, 1);
  if (!address.is_ipv4()) set_option(descriptor, SOL_IPV6, IPV6_V6ONLY, options.is_ipv6_only ? 1 : 0);
  if (options.interface_index != 0 &&
      !set_option(descriptor, SOL_SOCKET, SO_BINDTOIFINDEX, static_cast<int>(options.interface_index))) {
    return make_system_error(fmt::format("cannot bind UDP address {} to its interface", address.to_string()));
  }
  if (result.is_wildcard_ && options.reports_local_address) {
    set_option(descriptor, address.is_ipv4() ? SOL_IP : SOL_IPV6, address.is_ipv4() ? IP_PKTINFO : IPV6_RECVPKTINFO, 1);
  }
  if (options.allows_absent_address) set_option(descriptor, SOL_IP, IP_FREEBIND, 1);
  if (options.reuses_address) set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  if (joins_group) set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  socklen_t size = native.get_size();
  if (bind(descriptor, &native.generic, size) != 0 || getsockname(descriptor, &native.generic, &size) != 0) {
    return make_system_error(fmt::format("cannot bind UDP address {}", address.to_string()));
  }
  result.address_ = native.to_address();
  return result;
}

Result<UdpSocket> UdpSocket::open(const SocketAddress& address, const UdpSocketOptions& options) {
  return create(address, options, false);
}

Result<std::vector<UdpSocket>> UdpSocket::open_group(const SocketAddress& address, size_t count,
                                                     const UdpSocketOptions& options) {
  std::vector<UdpSocket> group;
  while (group.size() < count) {
    // The first socket binds exclusively and only then allows sharing, so a second group on the port fails to open.
    if (group.size() == 1) set_option(group[0].get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1);
    Result<UdpSocket> member = create(group.empty() ? address : group[0].address_, options, !group.empty());
    if (!member) return tl::unexpected(member.error());
    group.push_back(std::move(*member));
  }
  if (count > 1 && !options.steers_by_address && !attach_steering_program(group[0].get_descriptor(), count)) {
    return make_error("cannot distribute UDP address {} over {} workers: {}", address.to_string(), count,
                      describe_errno());
  }
  return group;
}

// The port is shared only during the call, so that no other process can bind it.
Result<UdpSocket> UdpSocket::open_connected(const Route& route) const {
  set_address_reuse(true);
  Result<UdpSocket> result =
      open(route.local, {.buffer_bytes = read_buffer_size(get_descriptor(), SO_SNDBUF), .reuses_address = true});
  set_address_reuse(false);
  if (!result) return result;
  const int descriptor = result->get_descriptor();
  set_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, read_buffer_size(get_descriptor(), SO_RCVBUF));
  result->set_time_to_live(read_option(get_descriptor(), SOL_IP, IP_TTL));
  result->set_type_of_service(read_option(get_descriptor(), SOL_IP, IP_TOS));
  const NativeAddress remote = NativeAddress::from_address(route.remote);
  if (connect(descriptor, &remote.generic, remote.get_size()) == 0) return result;
  return make_system_error(fmt::format("cannot connect a UDP socket to {}", route.remote.to_string()));
}

void UdpSocket::set_address_reuse(bool is_allowed) const {
  set_option(get_descriptor(), SOL_SOCKET, SO_REUSEADDR, is_allowed ? 1 : 0);
}

void UdpSocket::set_time_to_live(int value) const {
  set_option(get_descriptor(), SOL_IP, IP_TTL, value);
  set_option(get_descriptor(), SOL_IPV6, IPV6_UNICAST_HOPS, value);
}

void UdpSocket::set_type_of_service(int value) const {
  set_option(get_descriptor(), SOL_IP, IP_TOS, value);
  set_option(get_descriptor(), SOL_IPV6, IPV6_TCLASS, value);
}

void UdpSocket::enable_arrival_reports() const {
  enable_input_timestamps(get_descriptor());
  set_option(get_descriptor(), SOL_SOCKET, SO_RXQ_OVFL, 1);
}

size_t UdpSocket::read_receive_buffer_bytes() const {
  return static_cast<size_t>(read_buffer_size(get_descriptor(), SO_RCVBUF));
}

void UdpSocket::grow_receive_buffer(int bytes) const {
  if (read_buffer_size(get_descriptor(), SO_RCVBUF) < bytes)
    set_buffer_size(get_descriptor(), SO_RCVBUFFORCE, SO_RCVBUF, bytes);
}

uint64_t UdpSocket::read_drop_count() const {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  getsockopt(get_descriptor(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[SK_MEMINFO_DROPS];
}

size_t UdpSocket::receive(const ReceiveCallback& on_receive, size_t datagram_limit, ReceiveState* state) const {
  thread_local ReceiveBatch batch;
  ReceiveState unused_state;
  if (state == nullptr) state = &unused_state;
  const SocketAddress local = reports_local_address_ ? address_ : SocketAddress{};
  ClockPair clocks = read_clocks();
  const Instant deadline = clocks.monotonic_time + kMaxReceiveTime;
  size_t datagram_count = 0;
  for (size_t message_count = 0; message_count < kReadsPerCall; message_count += batch.get_message_count()) {
    const bool has_more = batch.read_messages(get_descriptor());
    const ClockPair read_start = std::exchange(clocks, read_clocks());
    datagram_count += batch.deliver_messages(clocks, local, on_receive, *state);
    if (!has_more) {
      state->empty_time = read_start;
      return datagram_count;
    }
    if (datagram_count >= datagram_limit || read_monotonic_clock() >= deadline) break;
  }
  state->has_stopped_early = true;
  return datagram_count;
}

}  // namespace feedrelay
