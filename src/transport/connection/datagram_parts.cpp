#include "transport/connection/datagram_parts.h"

#include <algorithm>

#include "core/base/error.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxWholeBytes = kMediaHeaderBytes + kMaxPayloadBytes + kTagBytes;

// Type (1), worker index (1), connection ID (8), part index (1), part count (1), size of the whole (2), the start of
// its tag (4).
constexpr size_t kIndexOffset = 10;
constexpr size_t kCountOffset = 11;
constexpr size_t kWholeSizeOffset = 12;
constexpr size_t kTagOffset = 14;
constexpr size_t kHeaderBytes = 18;
constexpr size_t kMaxPartCount = 4;
// Only a datagram with a lost or reordered part waits.
constexpr size_t kMaxIncompleteDatagrams = 64;

static_assert(kMaxPartCount * (kMinPathDatagramBytes - kHeaderBytes) >= kMaxWholeBytes);

size_t divide_rounding_up(size_t dividend, size_t divisor) { return (dividend + divisor - 1) / divisor; }

// The last part overlaps the one before it, because a GSO batch needs datagrams of one size.
size_t get_part_offset(size_t whole_size, size_t part_size, size_t index) {
  return std::min(index * part_size, whole_size - part_size);
}

Datagram write_part(Bytes whole, PartDestination destination, size_t index, size_t count, uint8_t* output) {
  output[0] = static_cast<uint8_t>(DatagramType::kMediaPart);
  output[kWorkerByteOffset] = destination.worker_index;
  store_integer(output + kConnectionIdOffset, destination.connection_id);
  output[kIndexOffset] = static_cast<uint8_t>(index);
  output[kCountOffset] = static_cast<uint8_t>(count);
  store_integer(output + kWholeSizeOffset, static_cast<uint16_t>(whole.size()));
  std::memcpy(output + kTagOffset, whole.last(kTagBytes).data(), kHeaderBytes - kTagOffset);
  const size_t size = divide_rounding_up(whole.size(), count);
  std::memcpy(output + kHeaderBytes, &whole[get_part_offset(whole.size(), size, index)], size);
  return Datagram::from_bytes({output, kHeaderBytes + size});
}

}  // namespace

std::span<const Datagram> split_datagrams(std::span<const Datagram> datagrams, size_t max_bytes,
                                          PartDestination destination) {
  thread_local std::vector<Datagram> result;
  thread_local Buffer storage;
  result.clear();
  storage.resize(std::max(storage.size(), datagrams.size() * (kMaxWholeBytes + kMaxPartCount * (kHeaderBytes + 1))));
  uint8_t* output = storage.data();
  for (const Datagram& datagram : datagrams) {
    const size_t size = datagram.get_size();
    if (size <= max_bytes) {
      result.push_back(datagram);
      continue;
    }
    std::array<uint8_t, kMaxWholeBytes> whole;
    FEEDRELAY_CHECK(size <= whole.size() && max_bytes >= kMinPathDatagramBytes);
    datagram.copy_bytes(whole.data());
    const size_t count = divide_rounding_up(size, max_bytes - kHeaderBytes);
    for (size_t index = 0; index < count; ++index)
      output += result.emplace_back(write_part({whole.data(), size}, destination, index, count, output)).get_size();
  }
  return result;
}

std::optional<ConnectionId> read_part_connection(const Datagram& part) {
  if (part.tag == nullptr || part.body.size() < kHeaderBytes) return std::nullopt;
  const size_t count = part.body[kCountOffset];
  const size_t whole_size = load_integer<uint16_t>(&part.body[kWholeSizeOffset]);
  if (part.body[kIndexOffset] >= count || count > kMaxPartCount || whole_size > kMaxWholeBytes ||
      part.get_size() != kHeaderBytes + divide_rounding_up(whole_size, count))
    return std::nullopt;
  return load_integer<ConnectionId>(&part.body[kConnectionIdOffset]);
}

std::optional<Buffer> PartJoiner::add_part(const Datagram& part) {
  const size_t index = part.body[kIndexOffset];
  // The count, the size and the tag.
  const uint64_t key = load_integer<uint64_t>(&part.body[kIndexOffset]) >> 8;
  auto match = std::find_if(incomplete_datagrams_.rbegin(), incomplete_datagrams_.rend(),
                            [&](const IncompleteDatagram& datagram) { return datagram.key == key; });
  if (match == incomplete_datagrams_.rend()) {
    if (incomplete_datagrams_.size() == kMaxIncompleteDatagrams) incomplete_datagrams_.pop_front();
    incomplete_datagrams_.push_back(
        {key, (1U << part.body[kCountOffset]) - 1, Buffer(load_integer<uint16_t>(&part.body[kWholeSizeOffset]))});
    match = incomplete_datagrams_.rbegin();
  }
  const Datagram content{part.body.subspan(kHeaderBytes), part.tag};
  content.copy_bytes(&match->bytes[get_part_offset(match->bytes.size(), content.get_size(), index)]);
  match->missing_parts &= ~(1U << index);
  if (match->missing_parts != 0) return std::nullopt;
  Buffer whole = std::move(match->bytes);
  incomplete_datagrams_.erase(std::prev(match.base()));
  return whole;
}

}  // namespace feedrelay
