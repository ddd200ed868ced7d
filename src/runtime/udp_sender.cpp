#include "runtime/udp_sender.h"

#include <netinet/udp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>

#include "runtime/clock.h"
#include "runtime/native_address.h"
#include "runtime/packet_splicer.h"
#include "runtime/staging_buffer.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxUdpPayloadBytes = 65507;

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

// Whether `datagram` has no shared body, and its tag already follows its body.
bool is_contiguous(const Datagram& datagram) {
  return datagram.packet == nullptr &&
         (datagram.tag == nullptr || datagram.tag == datagram.body.data() + datagram.body.size());
}

// The messages of one sendmmsg call. Its arrays are deliberately left uninitialized.
class SendBatch {
 public:
  // With `first_error`, the first failure is stored there and ends the sending.
  SendBatch(const UdpSocket& socket, const Route& route, UdpSendCounters& counters, int* first_error = nullptr)
      : socket_(socket),
        route_(route),
        counters_(counters),
        first_error_(first_error),
        destination_(NativeAddress::from_address(route.remote)) {}

  // addresses[i] holds the staged bytes of datagrams[i].
  void send(std::span<const Datagram> datagrams, uint8_t* const* addresses, bool uses_gso) {
    for (size_t index = 0; index < datagrams.size();) {
      const size_t count = uses_gso ? count_gso_segments(datagrams.subspan(index)) : 1;
      add_message(datagrams.subspan(index, count), addresses + index);
      index += count;
    }
    for (size_t index = 0; index < message_count_ && (first_error_ == nullptr || *first_error_ == 0);) {
      const int sent_count =
          sendmmsg(socket_.get_descriptor(), &headers_[index], static_cast<unsigned>(message_count_ - index), 0);
      if (sent_count < 0) handle_error(messages_[index++], errno);
      for (int remaining = sent_count; remaining > 0; --remaining, ++index)
        count_message(messages_[index].datagram_count, headers_[index].msg_len);
    }
  }

  // Returns false if the GSO batch `segments` has to be copied after all.
  bool splice_message(std::span<const Datagram> segments) {
    if (!splice_segments(socket_.get_descriptor(), add_header(segments, nullptr), segments)) return false;
    count_message(segments.size(), (segments.size() - 1) * segments.front().get_size() + segments.back().get_size());
    ++counters_.zero_copy_messages;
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
    counters_.datagrams += datagram_count;
    counters_.bytes += byte_count;
    ++counters_.messages;
  }

  msghdr& add_header(std::span<const Datagram> segments, uint8_t* const* addresses) {
    Message& message = messages_[message_count_] = {segments.data(), addresses, segments.size(), {}};
    msghdr& header = headers_[message_count_++].msg_hdr;
    header = {&destination_, destination_.get_size(), &vectors_[vector_count_], 0, message.control.data(), 0};
    if (segments.size() > 1) {
      append_control_message(header, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(segments[0].get_size()));
    }
    if (socket_.is_wildcard() && !is_wildcard(route_.local)) append_source_address(header, route_.local);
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

  // A refusal depends on the route, so it is not remembered: one peer must not turn GSO off for the others.
  void handle_error(const Message& message, int error) {
    if (message.datagram_count == 1 || !may_be_gso_refusal(error)) {
      counters_.failed_datagrams += message.datagram_count;
      if (first_error_ == nullptr) return warn_of_send_error(route_, error);
      *first_error_ = error;
      return;
    }
    const uint64_t previous_count = counters_.datagrams;
    SendBatch(socket_, route_, counters_, first_error_)
        .send({message.datagrams, message.datagram_count}, message.addresses, false);
    if (counters_.datagrams == previous_count) return;
    ++counters_.refused_gso_batches;
    warn_of_gso_refusal(route_, error);
  }

  const UdpSocket& socket_;
  const Route& route_;
  UdpSendCounters& counters_;
  int* first_error_;
  NativeAddress destination_;
  size_t message_count_ = 0;
  size_t vector_count_ = 0;
  std::array<mmsghdr, StagingBuffer::kMaxDatagramCount> headers_;
  std::array<Message, StagingBuffer::kMaxDatagramCount> messages_;
  std::array<iovec, StagingBuffer::kMaxDatagramCount> vectors_;
};

void copy_datagrams(const UdpSocket& socket, const Route& route, std::span<const Datagram> datagrams,
                    UdpSendCounters& counters, bool uses_gso = true, int* first_error = nullptr) {
  thread_local StagingBuffer staging;
  while (!datagrams.empty() && (first_error == nullptr || *first_error == 0)) {
    const std::span<const Datagram> prefix = datagrams.first(StagingBuffer::count_stageable(datagrams));
    FEEDRELAY_CHECK(!prefix.empty());
    std::array<uint8_t*, StagingBuffer::kMaxDatagramCount> addresses;
    const bool needs_staging = !std::all_of(prefix.begin(), prefix.end(), is_contiguous);
    for (size_t index = 0; !needs_staging && index < prefix.size(); ++index)
      addresses[index] = const_cast<uint8_t*>(prefix[index].body.data());
    SendBatch(socket, route, counters, first_error)
        .send(prefix, needs_staging ? staging.stage(prefix).data() : addresses.data(), uses_gso);
    datagrams = datagrams.subspan(prefix.size());
  }
}

}  // namespace

void send_datagrams(const UdpSocket& socket, const Route& route, std::span<const Datagram> datagrams,
                    UdpSendCounters& counters) {
  while (std::ranges::any_of(datagrams, &Datagram::is_in_packet_memory)) {
    const std::span<const Datagram> segments = datagrams.first(count_gso_segments(datagrams));
    if (!SendBatch(socket, route, counters).splice_message(segments)) copy_datagrams(socket, route, segments, counters);
    datagrams = datagrams.subspan(segments.size());
  }
  copy_datagrams(socket, route, datagrams, counters);
}

UdpSendResult send_until_error(const UdpSocket& socket, const Route& route, std::span<const Datagram> datagrams,
                               bool uses_gso) {
  UdpSendCounters counters;
  int error = 0;
  copy_datagrams(socket, route, datagrams, counters, uses_gso, &error);
  return {counters.datagrams, error};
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
