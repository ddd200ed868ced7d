#include "media/udp/udp_input.h"

#include <linux/filter.h>
#include <netinet/udp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <map>
#include <thread>

#include "media/common/multicast.h"
#include "media/udp/arrival_clock.h"
#include "media/udp/udp_options.h"
#include "platform/native_address.h"

namespace feedrelay {
namespace {

// Kernel memory for two unpaced keyframes of 2 MB: a datagram of 1,316 bytes is charged about 2,300.
constexpr size_t kMinQueueBytes = size_t{8} << 20;
// What the kernel drops while the publisher does not run is lost for good. The default buffer holds this much of a feed
// of 270 Mbit/s.
constexpr Duration kQueueDuration = 500ms;
constexpr Duration kMinQueueDuration = 100ms;
constexpr double kMaxBufferBytes = 1 << 29;
constexpr size_t kMaxSocketCount = 32;
constexpr size_t kBatchSize = 32;
// Above the largest payload with any RTP header, so that a datagram that is cut to this size is still refused.
constexpr size_t kSlotBytes = 9216;
constexpr size_t kMaxDatagramsPerPass = 512;

struct StampedDatagram {
  WallTime timestamp;
  Buffer payload;
  SocketAddress source;
  bool follows_overflow = false;
};

// Returns a zero value if the kernel has omitted the control message.
template <class Value>
Value read_control_value(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) return load_integer<Value>(CMSG_DATA(control));
  }
  return {};
}

// ip(7): the two addresses differ unless the destination is an address of this host.
bool is_broadcast(msghdr& header) {
  const auto info = read_control_value<in_pktinfo>(header, SOL_IP, IP_PKTINFO);
  return info.ipi_addr.s_addr != info.ipi_spec_dst.s_addr;
}

// Returns how many sockets together queue kMinQueueBytes, under the host's limit for one.
size_t get_socket_count(const UdpSocket& socket) {
  int buffer_bytes = 0;
  socklen_t size = sizeof buffer_bytes;
  getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size);
  return std::min(kMaxSocketCount, (kMinQueueBytes - 1) / static_cast<size_t>(buffer_bytes) + 1);
}

Result<> steer_randomly(const std::vector<UdpSocket>& group) {
  std::array<sock_filter, 3> instructions{{
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
      {BPF_ALU | BPF_MOD | BPF_K, 0, 0, static_cast<uint32_t>(group.size())},
      {BPF_RET | BPF_A, 0, 0, 0},
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (setsockopt(group[0].get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0)
    return {};
  return make_error("cannot spread the input over {} sockets: {}", group.size(), describe_errno());
}

// Where net.core.rmem_max is small, the port gets several sockets, and the kernel spreads the datagrams over them.
Result<std::vector<UdpSocket>> open_unicast_sockets(const UdpOptions& options) {
  SocketAddress address = options.address;
  if (is_wildcard(address) && !options.interface.empty()) {
    const Result<SocketAddress> interface_address = resolve_address(options.interface, address.port);
    if (!interface_address) return tl::unexpected(interface_address.error());
    address = *interface_address;
  }
  const Result<size_t> count = UdpSocket::open(address, options.socket).map(get_socket_count);
  if (!count) return tl::unexpected(count.error());
  Result<std::vector<UdpSocket>> group = UdpSocket::open_group(address, *count, options.socket);
  if (!group || *count == 1) return group;
  return steer_randomly(*group).map([&] { return std::move(*group); });
}

class UdpInput final : public Input {
 public:
  UdpInput(UdpOptions options, std::vector<UdpSocket> sockets, EventLoop& loop, InputListener& listener)
      : options_(std::move(options)),
        sockets_(std::move(sockets)),
        listener_(listener),
        loop_(loop),
        has_large_queue_(sockets_.size() >= get_socket_count(sockets_[0])),
        read_timer_(
            loop, [this](Instant now) { return poll_sockets(now); }, kLongAgo),
        drop_timer_(
            loop, [this](Instant now) { return report_drops(now); }, kLongAgo) {
    for (const UdpSocket& socket : sockets_) {
      const int enabled = 1;
      const int disabled = 0;
      setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled);
      setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_RXQ_OVFL, &enabled, sizeof enabled);
      setsockopt(socket.get_descriptor(), SOL_UDP, UDP_GRO, &disabled, sizeof disabled);
      if (sockets_.size() > 1) setsockopt(socket.get_descriptor(), SOL_IP, IP_PKTINFO, &enabled, sizeof enabled);
      ignore_other_memberships(socket.get_descriptor());
      poll_entries_.push_back({socket.get_descriptor(), POLLIN});
    }
    if (sockets_.size() > 1) discard_unstamped_datagrams();
  }

  uint64_t get_read_count() const { return read_count_; }

  // The kernel doubles the size, which about covers what it charges beside the payload.
  void start(DataRate declared_rate) override {
    const double needed_bytes = std::min(declared_rate.get_bytes(kQueueDuration), kMaxBufferBytes);
    if (options_.socket.buffer_bytes != kDefaultSocketBufferBytes || needed_bytes <= kDefaultSocketBufferBytes) return;
    double granted_bytes = 0;
    for (const UdpSocket& socket : sockets_) {
      socket.grow_receive_buffer(static_cast<int>(needed_bytes));
      granted_bytes += static_cast<double>(socket.read_receive_buffer_bytes());
    }
    if (granted_bytes >= std::min(needed_bytes, declared_rate.get_bytes(kMinQueueDuration))) return;
    spdlog::warn(
        "the kernel queues only {:.0f} ms of the input on {}, so a short stall loses packets; run: sysctl -w "
        "net.core.rmem_max={:.0f}",
        to_milliseconds(declared_rate.get_duration(granted_bytes)), options_.address.to_string(), needed_bytes);
  }

  Instant get_unread_time() const override {
    std::vector<pollfd> entries = poll_entries_;
    return !datagrams_.empty() || poll(entries.data(), entries.size(), 0) > 0 ? drain_time_ : kNever;
  }

 private:
  struct Slot {
    NativeAddress source;
    iovec vector{};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(uint32_t)) +
                                             CMSG_SPACE(sizeof(in_pktinfo))> control{};
    std::array<uint8_t, kSlotBytes> payload{};
  };

  // The kernel turns timestamps on from a work queue. What it receives before that could not be put in order.
  void discard_unstamped_datagrams() {
    std::this_thread::sleep_for(50ms);
    for (const UdpSocket& socket : sockets_) read_socket(socket.get_descriptor());
    datagrams_.clear();
  }

  Instant poll_sockets(Instant now) {
    const uint64_t previous_count = read_count_;
    read_sockets();
    const uint64_t count = read_count_ - previous_count;
    if (!datagrams_.empty() || count >= kMaxDatagramsPerPass) return kLongAgo;
    drain_time_ = now;
    if (has_large_queue_ && read_count_ != std::exchange(polled_count_, read_count_)) {
      watchers_.clear();
      return now + listener_.get_read_interval();
    }
    for (size_t index = watchers_.size(); index < sockets_.size(); ++index) {
      watchers_.emplace_back(loop_, sockets_[index].get_descriptor(),
                             [this](Instant) { read_timer_.set_deadline(kLongAgo); });
    }
    return kNever;
  }

  // With several sockets, the timestamps restore the order. A datagram is passed on after a further pass over all
  // sockets, which finds every datagram that was queued before it.
  void read_sockets() {
    if (sockets_.size() == 1) {
      read_socket(sockets_[0].get_descriptor());
      return deliver_datagrams(datagrams_.size());
    }
    WallTime safe_time = datagrams_.empty() ? WallTime::min() : datagrams_.back().timestamp;
    poll(poll_entries_.data(), poll_entries_.size(), 0);
    for (const pollfd& entry : poll_entries_) {
      if (entry.revents != 0 && !read_socket(entry.fd)) safe_time = std::min(safe_time, datagrams_.back().timestamp);
    }
    std::stable_sort(datagrams_.begin(), datagrams_.end(),
                     [](const auto& left, const auto& right) { return left.timestamp < right.timestamp; });
    const auto is_safe = [&](const StampedDatagram& datagram) { return datagram.timestamp <= safe_time; };
    deliver_datagrams(static_cast<size_t>(std::count_if(datagrams_.begin(), datagrams_.end(), is_safe)));
  }

  // Returns false if it kept datagrams and left more in the socket.
  bool read_socket(int descriptor) {
    const size_t previous_count = datagrams_.size();
    for (size_t read_count = 0; read_count < kMaxDatagramsPerPass; read_count += kBatchSize) {
      if (read_batch(descriptor) < kBatchSize) return true;
    }
    return datagrams_.size() == previous_count;
  }

  size_t read_batch(int descriptor) {
    std::array<mmsghdr, kBatchSize> headers{};
    for (size_t index = 0; index < kBatchSize; ++index) {
      Slot& slot = slots_[index];
      slot.vector = {slot.payload.data(), slot.payload.size()};
      headers[index].msg_hdr = {&slot.source,        sizeof slot.source, &slot.vector, 1,
                                slot.control.data(), slot.control.size()};
    }
    const auto count = static_cast<size_t>(std::max(0, recvmmsg(descriptor, headers.data(), kBatchSize, 0, nullptr)));
    uint32_t& last_overflow_count = overflow_counts_[descriptor];
    for (size_t index = 0; index < count; ++index) {
      const Slot& slot = slots_[index];
      const SocketAddress source = slot.source.to_address();
      if (!is_allowed(source)) continue;
      // The kernel gives a copy of a broadcast datagram to each socket of the group.
      was_broadcast_ = is_broadcast(headers[index].msg_hdr);
      if (was_broadcast_ && descriptor != sockets_[0].get_descriptor()) continue;
      const auto time = read_control_value<timespec>(headers[index].msg_hdr, SOL_SOCKET, SCM_TIMESTAMPNS);
      const auto overflow_count = read_control_value<uint32_t>(headers[index].msg_hdr, SOL_SOCKET, SO_RXQ_OVFL);
      datagrams_.push_back({WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)),
                            Buffer(slot.payload.begin(), slot.payload.begin() + headers[index].msg_len), source,
                            std::exchange(last_overflow_count, overflow_count) != overflow_count});
    }
    read_count_ += count;
    return count;
  }

  bool is_allowed(SocketAddress source) const {
    source.port = 0;
    const auto contains = [&](const auto& list) { return std::find(list.begin(), list.end(), source) != list.end(); };
    return (options_.allowed_sources.empty() || contains(options_.allowed_sources)) &&
           !contains(options_.blocked_sources);
  }

  void deliver_datagrams(size_t count) {
    if (count == 0) return;
    const ClockPair now = read_clock_pair();
    InputPackets packets;
    for (StampedDatagram& datagram : std::span(datagrams_).first(count)) {
      packets.push_back({.arrival_time = clock_.convert(datagram.timestamp, now),
                         .payload = std::move(datagram.payload),
                         .source = {datagram.source},
                         .follows_overflow = datagram.follows_overflow});
    }
    datagrams_.erase(datagrams_.begin(), datagrams_.begin() + static_cast<ptrdiff_t>(count));
    listener_.on_packets(now.monotonic_time, std::move(packets));
  }

  Instant report_drops(Instant now) {
    uint64_t drop_count = 0;
    for (size_t index = 0; index < sockets_.size(); ++index) {
      const uint64_t total = sockets_[index].read_drop_count();
      const uint64_t count = total - std::exchange(drop_counts_[index], total);
      if (index == 0 || !was_broadcast_) drop_count += count;
    }
    if (drop_count > 0) {
      listener_.on_discard(
          now, drop_count,
          fmt::format("the kernel's queue for {} was full; raise net.core.rmem_max", options_.address.to_string()));
    }
    return now + 1s;
  }

  UdpOptions options_;
  std::vector<UdpSocket> sockets_;
  InputListener& listener_;
  EventLoop& loop_;
  bool has_large_queue_;
  uint64_t read_count_ = 0;
  uint64_t polled_count_ = 0;      // read_count_ when the sockets were last found empty.
  Instant drain_time_ = kLongAgo;  // The start of the last pass that left nothing to deliver.
  ArrivalClock clock_{read_clock_pair()};
  std::vector<Slot> slots_{kBatchSize};
  std::vector<StampedDatagram> datagrams_;
  std::vector<pollfd> poll_entries_;
  bool was_broadcast_ = false;  // Of the last datagram.
  std::vector<uint64_t> drop_counts_ = std::vector<uint64_t>(sockets_.size());
  std::map<int, uint32_t> overflow_counts_;  // By descriptor: the socket's drops before its last datagram was queued.
  Timer read_timer_;
  Timer drop_timer_;
  std::list<Watcher> watchers_;
};

// A membership ends with its interface, so this joins again when the interface returns.
class MulticastInput final : public Input {
 public:
  MulticastInput(UdpOptions options, MulticastInterface interface, EventLoop& loop, InputListener& listener)
      : options_(std::move(options)),
        interface_(std::move(interface)),
        loop_(loop),
        listener_(listener),
        check_timer_(loop, std::bind_front(&MulticastInput::check_interface, this), kLongAgo) {}

  Result<> join_group() {
    input_.reset();
    return open_multicast_socket(options_.address, interface_.get_index(), options_.socket, options_.allowed_sources)
        .map([this](UdpSocket socket) {
          std::vector<UdpSocket> sockets;
          sockets.push_back(std::move(socket));
          input_.emplace(options_, std::move(sockets), loop_, listener_);
          input_->start(declared_rate_);
        });
  }

  void start(DataRate declared_rate) override {
    declared_rate_ = declared_rate;
    if (input_) input_->start(declared_rate);
  }

  Instant get_unread_time() const override { return input_ ? input_->get_unread_time() : kNever; }

 private:
  Instant check_interface(Instant now) {
    const uint64_t read_count = input_ ? input_->get_read_count() : 0;
    const bool has_changed = read_count == std::exchange(read_count_, read_count) && interface_.refresh();
    if (has_changed || !input_) {
      if (const Result<> joined = join_group(); !joined && has_changed)
        spdlog::warn("{}; still trying", joined.error().message);
    }
    return now + kInterfaceCheckInterval;
  }

  UdpOptions options_;
  MulticastInterface interface_;
  EventLoop& loop_;
  InputListener& listener_;
  std::optional<UdpInput> input_;
  DataRate declared_rate_;
  uint64_t read_count_ = 0;  // At the last check. The interface is looked up only while no datagram arrives.
  Timer check_timer_;
};

Result<std::unique_ptr<Input>> open_multicast_input(const UdpOptions& options, EventLoop& loop,
                                                    InputListener& listener) {
  Result<MulticastInterface> interface = MulticastInterface::find(options.address, options.interface);
  if (!interface) return tl::unexpected(interface.error());
  auto input = std::make_unique<MulticastInput>(options, std::move(*interface), loop, listener);
  if (const Result<> joined = input->join_group(); !joined) return tl::unexpected(joined.error());
  return input;
}

}  // namespace

Result<std::unique_ptr<Input>> open_udp_input(Url& url, EventLoop& loop, InputListener& listener) {
  Result<UdpOptions> options = UdpOptions::read(url);
  if (!options) return tl::unexpected(options.error());
  options->address.port = options->local_port.value_or(options->address.port);
  if (is_multicast(options->address)) return open_multicast_input(*options, loop, listener);
  Result<std::vector<UdpSocket>> sockets = open_unicast_sockets(*options);
  if (!sockets) return tl::unexpected(sockets.error());
  return std::make_unique<UdpInput>(std::move(*options), std::move(*sockets), loop, listener);
}

}  // namespace feedrelay
