#include "platform/udp_sender.h"

#include <netinet/udp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>

#include "platform/clock.h"
#include "platform/native_address.h"
#include "platform/packet_splicer.h"
#include "platform/socket_errors.h"
#include "platform/staging_buffer.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxUdpPayloadBytes = 65507;
// Of one message, while ICMP errors about other peers keep arriving.
constexpr int kMaxSendAttempts = 8;

// Which error ends a call. The datagrams of other errors are dropped.
enum class StopCondition : uint8_t { kNever, kAnyError, kQueueFull };

struct SendCall {
  const UdpSocket& socket;
  const Route& route;
  UdpSendCounters& counters;
  StopCondition stop_condition = StopCondition::kNever;
  int error = 0;  // That has ended it.
};

// EIO: the route has no checksum offload, or uses IPsec. EINVAL and EMSGSIZE: a segment exceeds the path MTU.
bool may_be_gso_refusal(int error) { return error == EIO || error == EINVAL || error == EMSGSIZE; }

void warn_of_gso_refusal(const Route& route, int error) {
  static std::atomic_flag has_warned;
  if (has_warned.test_and_set()) return;
  spdlog::warn(
      "the kernel refuses UDP GSO to {} ({}), so datagrams are sent one by one at several times the CPU cost; "
      "enable checksum offload (ethtool -K INTERFACE tx on) and check that packets fit the interface's MTU",
      route.remote.to_string(), describe_errno(error));
}

template <class Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(header.msg_control) + header.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof value);
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

void append_source_address(msghdr& header, const SocketAddress& source) {
  const NativeAddress native = NativeAddress::from_address(source);
  if (source.is_ipv4()) {
    append_control_message(header, SOL_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = native.ipv4.sin_addr});
  } else {
    append_control_message(header, SOL_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = native.ipv6.sin6_addr});
  }
}

// The length of the GSO batch that starts `datagrams`: equal sizes, of which the last may be shorter.
size_t count_gso_segments(std::span<const Datagram> datagrams) {
  const size_t segment_bytes = datagrams[0].get_size();
  size_t total_bytes = segment_bytes;
  size_t count = 1;
  while (count < std::min(datagrams.size(), kMaxGsoSegments)) {
    const size_t size = datagrams[count].get_size();
    total_bytes += size;
    if (size == 0 || size > segment_bytes || total_bytes > kMaxUdpPayloadBytes) break;
    ++count;
    if (size < segment_bytes) break;
  }
  return count;
}

// The messages of one sendmmsg call. Its arrays are deliberately left uninitialized.
class SendBatch {
 public:
  explicit SendBatch(SendCall& call) : call_(call), destination_(NativeAddress::from_address(call.route.remote)) {}

  // addresses[i] holds the staged bytes of datagrams[i].
  void send(std::span<const Datagram> datagrams, uint8_t* const* addresses, bool uses_gso) {
    for (size_t index = 0; index < datagrams.size();) {
      const size_t count = uses_gso ? count_gso_segments(datagrams.subspan(index)) : 1;
      add_message(datagrams.subspan(index, count), addresses + index);
      index += count;
    }
    int attempt_count = 0;
    for (size_t index = 0; index < message_count_ && call_.error == 0;) {
      const int sent_count =
          sendmmsg(call_.socket.get_descriptor(), &headers_[index], static_cast<unsigned>(message_count_ - index), 0);
      if (sent_count < 0) {
        const int error = errno;
        if (may_concern_other_peer(error, ++attempt_count)) continue;
        handle_error(messages_[index++], error);
      }
      attempt_count = 0;
      for (int remaining = sent_count; remaining > 0; --remaining, ++index)
        count_message(messages_[index].datagram_count, headers_[index].msg_len);
    }
  }

  // Returns false if the GSO batch `segments` has to be copied after all.
  bool splice_message(std::span<const Datagram> segments) {
    if (!splice_segments(call_.socket.get_descriptor(), add_header(segments, nullptr), segments)) return false;
    count_message(segments.size(), (segments.size() - 1) * segments.front().get_size() + segments.back().get_size());
    ++call_.counters.zero_copy_messages;
    return true;
  }

 private:
  struct Message {
    const Datagram* datagrams;
    uint8_t* const* addresses;
    size_t datagram_count;
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t)) + CMSG_SPACE(sizeof(in6_pktinfo))> control;
  };

  void count_message(size_t datagram_count, size_t byte_count) {
    call_.counters.datagrams += datagram_count;
    call_.counters.bytes += byte_count;
    ++call_.counters.messages;
  }

  msghdr& add_header(std::span<const Datagram> segments, uint8_t* const* addresses) {
    Message& message = messages_[message_count_] = {segments.data(), addresses, segments.size(), {}};
    msghdr& header = headers_[message_count_++].msg_hdr;
    header = {&destination_, destination_.get_size(), &vectors_[vector_count_], 0, message.control.data(), 0};
    if (segments.size() > 1) {
      append_control_message(header, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(segments[0].get_size()));
    }
    if (call_.socket.is_wildcard() && !is_wildcard(call_.route.local)) append_source_address(header, call_.route.local);
    return header;
  }

  void add_message(std::span<const Datagram> segments, uint8_t* const* addresses) {
    msghdr& header = add_header(segments, addresses);
    const uint8_t* vector_end = nullptr;
    for (size_t index = 0; index < segments.size(); ++index) {
      if (index == 0 || addresses[index] != vector_end) header.msg_iov[header.msg_iovlen++] = {addresses[index], 0};
      header.msg_iov[header.msg_iovlen - 1].iov_len += segments[index].get_size();
      vector_end = addresses[index] + segments[index].get_size();
    }
    vector_count_ += header.msg_iovlen;
  }

  // The kernel queues an ICMP error before it makes a call fail, so the queue may have been drained in between.
  bool may_concern_other_peer(int error, int attempt_count) const {
    if (call_.stop_condition != StopCondition::kQueueFull || error == EAGAIN || error == ENOBUFS) return false;
    const bool has_icmp_error = drain_error_queue(call_.socket.get_descriptor());
    return (has_icmp_error || attempt_count == 1) && attempt_count < kMaxSendAttempts;
  }

  // Without earlier datagrams to wait for, ENOBUFS is a drop by a device or a filter, and a retry would fail too.
  bool is_queue_full(int error) const {
    return error == EAGAIN || (error == ENOBUFS && has_unsent_datagrams(call_.socket.get_descriptor()));
  }

  // A refusal depends on the route, so it is not remembered: one peer must not turn GSO off for the others.
  void handle_error(const Message& message, int error) {
    const bool has_send_errors = call_.stop_condition == StopCondition::kQueueFull;
    const bool is_full = has_send_errors && is_queue_full(error);
    // A queue may be shorter than one batch.
    const bool may_be_too_large = has_send_errors && !is_full && error == ENOBUFS;
    if (message.datagram_count > 1 && (may_be_gso_refusal(error) || may_be_too_large)) {
      const uint64_t previous_count = call_.counters.datagrams;
      const uint64_t previous_oversized_count = call_.counters.oversized_datagrams;
      SendBatch(call_).send({message.datagrams, message.datagram_count}, message.addresses, false);
      if (may_be_too_large || call_.counters.datagrams == previous_count ||
          call_.counters.oversized_datagrams != previous_oversized_count)
        return;
      ++call_.counters.refused_gso_batches;
      warn_of_gso_refusal(call_.route, error);
    } else if (is_full || call_.stop_condition == StopCondition::kAnyError) {
      call_.error = error;
    } else if (has_send_errors && error == EMSGSIZE && message.datagrams->get_size() <= kMaxUdpPayloadBytes) {
      ++call_.counters.oversized_datagrams;
    } else {
      call_.counters.failed_datagrams += message.datagram_count;
      warn_of_send_error(call_.route, error);
    }
  }

  SendCall& call_;
  NativeAddress destination_;
  size_t message_count_ = 0;
  size_t vector_count_ = 0;
  std::array<mmsghdr, StagingBuffer::kMaxDatagramCount> headers_;
  std::array<Message, StagingBuffer::kMaxDatagramCount> messages_;
  std::array<iovec, StagingBuffer::kMaxDatagramCount> vectors_;
};

void copy_datagrams(SendCall& call, std::span<const Datagram> datagrams, bool uses_gso = true) {
  thread_local StagingBuffer staging;
  while (!datagrams.empty() && call.error == 0) {
    const std::span<const Datagram> prefix = datagrams.first(StagingBuffer::count_stageable(datagrams));
    FEEDRELAY_CHECK(!prefix.empty());
    std::array<uint8_t*, StagingBuffer::kMaxDatagramCount> addresses;
    const bool needs_staging = !std::all_of(prefix.begin(), prefix.end(), is_contiguous);
    for (size_t index = 0; !needs_staging && index < prefix.size(); ++index)
      addresses[index] = const_cast<uint8_t*>(prefix[index].body.data());
    SendBatch(call).send(prefix, needs_staging ? staging.stage(prefix).data() : addresses.data(), uses_gso);
    datagrams = datagrams.subspan(prefix.size());
  }
}

void splice_or_copy_datagrams(SendCall& call, std::span<const Datagram> datagrams) {
  while (call.error == 0 && std::ranges::any_of(datagrams, &Datagram::is_in_packet_memory)) {
    const std::span<const Datagram> segments = datagrams.first(count_gso_segments(datagrams));
    if (!SendBatch(call).splice_message(segments)) copy_datagrams(call, segments);
    datagrams = datagrams.subspan(segments.size());
  }
  copy_datagrams(call, datagrams);
}

uint64_t count_handled_datagrams(const UdpSendCounters& counters) {
  return counters.datagrams + counters.failed_datagrams + counters.oversized_datagrams;
}

}  // namespace

void send_datagrams(const UdpSocket& socket, const Route& route, std::span<const Datagram> datagrams,
                    UdpSendCounters& counters) {
  SendCall call{socket, route, counters};
  splice_or_copy_datagrams(call, datagrams);
}

UdpSendResult send_until_full(const UdpSocket& socket, const Route& route, std::span<const Datagram> datagrams,
                              UdpSendCounters& counters) {
  const uint64_t previous_count = count_handled_datagrams(counters);
  SendCall call{socket, route, counters, StopCondition::kQueueFull};
  splice_or_copy_datagrams(call, datagrams);
  return {count_handled_datagrams(counters) - previous_count, call.error};
}

UdpSendResult send_until_error(const UdpSocket& socket, const Route& route, std::span<const Datagram> datagrams,
                               bool uses_gso) {
  UdpSendCounters counters;
  SendCall call{socket, route, counters, StopCondition::kAnyError};
  copy_datagrams(call, datagrams, uses_gso);
  return {counters.datagrams, call.error};
}

void warn_of_send_error(const Route& route, int error) {
  if (error == ENOTSOCK) return;  // A WriteDeadline has expired, which its owner reports.
  thread_local Instant next_warning_time = kLongAgo;
  const Instant now = read_monotonic_clock();
  if (now < next_warning_time) return;
  next_warning_time = now + 60s;
  spdlog::warn("cannot send from {} to {}: {}; further send errors are only counted for 60 s", route.local.to_string(),
               route.remote.to_string(), describe_errno(error));
}

}  // namespace feedrelay
