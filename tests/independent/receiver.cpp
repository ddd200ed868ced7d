// The recorder's per-packet work, which verifier/timestamped_socket.py loads: receives a batch of datagrams, verifies
// their checksums, and merges consecutive packets. verifier/payload.py defines the payload.

#include <endian.h>
#include <isa-l/crc.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <ctime>
#include <vector>

namespace verifier {

// Consecutive intact packets, or with packet_count == 0 one other datagram. Transit times are wall time less send time.
struct ReceivedItem {
  double wall_time;
  double min_transit;
  double max_transit;
  const uint8_t* data;
  uint32_t data_size;
  uint32_t stream;
  uint32_t first_sequence;
  uint32_t packet_count;
  uint32_t drop_count;
};

namespace {

constexpr size_t kBatchSize = 128;
constexpr size_t kPayloadSize = 1316;
constexpr size_t kIdentityOffset = kPayloadSize - 20;
// The CRC-32 of any data followed by its own CRC-32.
constexpr uint32_t kCrcResidue = 0x2144df1c;
constexpr double kMaximumTransitSpread = 0.001;

struct Buffer {
  std::array<uint8_t, 65536> data;
  alignas(cmsghdr) std::array<uint8_t, 128> control;
  iovec vector;
};

template <typename T>
T read_value(const uint8_t* data) {
  T value;
  std::memcpy(&value, data, sizeof value);
  return value;
}

// A message holds several datagrams of `segment_size` bytes if the socket has UDP_GRO. The last one may be shorter.
struct MessageInfo {
  double wall_time = 0;
  uint32_t drop_count = 0;
  uint32_t segment_size = 0;
};

MessageInfo parse_control_messages(mmsghdr& message) {
  MessageInfo info{.segment_size = message.msg_len};
  for (cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr); control; control = CMSG_NXTHDR(&message.msg_hdr, control)) {
    if (control->cmsg_type == SCM_TIMESTAMPNS) {
      const auto time = read_value<timespec>(CMSG_DATA(control));
      info.wall_time = static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
    } else if (control->cmsg_type == SO_RXQ_OVFL) {
      info.drop_count = read_value<uint32_t>(CMSG_DATA(control));
    } else if (control->cmsg_type == UDP_GRO) {
      info.segment_size = read_value<uint32_t>(CMSG_DATA(control));
    }
  }
  return info;
}

ReceivedItem parse_datagram(const MessageInfo& info, const uint8_t* data, uint32_t size, int feed_index) {
  ReceivedItem item{.wall_time = info.wall_time, .data = data, .data_size = size, .drop_count = info.drop_count};
  const uint8_t* identity = data + kIdentityOffset;
  if (item.data_size == kPayloadSize && crc32_gzip_refl(0, data, kPayloadSize) == kCrcResidue &&
      be16toh(read_value<uint16_t>(identity)) == feed_index) {
    item.stream = be16toh(read_value<uint16_t>(identity + 2));
    item.first_sequence = be32toh(read_value<uint32_t>(identity + 4));
    item.packet_count = 1;
    item.min_transit = item.wall_time - std::bit_cast<double>(be64toh(read_value<uint64_t>(identity + 8)));
    item.max_transit = item.min_transit;
  }
  return item;
}

bool merge_item(ReceivedItem& previous, const ReceivedItem& item) {
  const double min_transit = std::min(previous.min_transit, item.min_transit);
  const double max_transit = std::max(previous.max_transit, item.max_transit);
  if (previous.packet_count == 0 || item.packet_count == 0 || item.stream != previous.stream ||
      item.first_sequence != previous.first_sequence + previous.packet_count ||
      max_transit - min_transit > kMaximumTransitSpread) {
    return false;
  }
  previous.min_transit = min_transit;
  previous.max_transit = max_transit;
  previous.drop_count = item.drop_count;
  ++previous.packet_count;
  return true;
}

}  // namespace

// Returns the item count, or -1 with errno set. *items and their data are valid until the next call. Not thread-safe.
extern "C" int receive_items(int socket, int feed_index, const ReceivedItem** items) {
  static std::array<Buffer, kBatchSize> buffers;
  static std::vector<ReceivedItem> results;
  std::array<mmsghdr, kBatchSize> messages{};
  for (size_t index = 0; index < kBatchSize; ++index) {
    Buffer& buffer = buffers[index];
    buffer.vector = {buffer.data.data(), buffer.data.size()};
    messages[index].msg_hdr = {.msg_iov = &buffer.vector,
                               .msg_iovlen = 1,
                               .msg_control = buffer.control.data(),
                               .msg_controllen = buffer.control.size()};
  }
  const int message_count = recvmmsg(socket, messages.data(), kBatchSize, MSG_DONTWAIT, nullptr);
  results.clear();
  for (int index = 0; index < message_count; ++index) {
    const MessageInfo info = parse_control_messages(messages[index]);
    uint32_t offset = 0;
    do {
      const uint32_t size = std::min(info.segment_size, messages[index].msg_len - offset);
      const ReceivedItem item = parse_datagram(info, buffers[index].data.data() + offset, size, feed_index);
      if (results.empty() || !merge_item(results.back(), item)) results.push_back(item);
      offset += size;
    } while (offset < messages[index].msg_len);
  }
  *items = results.data();
  return message_count < 0 ? -1 : static_cast<int>(results.size());
}

}  // namespace verifier
