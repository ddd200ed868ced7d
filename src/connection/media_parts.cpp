#include "connection/media_parts.h"

#include <algorithm>

#include "base/error.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxWholeBytes = kMediaHeaderBytes + kMaxPayloadBytes + kTagBytes;

// Type (1), worker index (1, always 0), part index (1), size of the whole (2), the start of its tag (4).
constexpr size_t kIndexOffset = 2;
constexpr size_t kWholeSizeOffset = 3;
constexpr size_t kIdOffset = 5;
constexpr size_t kHeaderBytes = 9;
// Only a part whose counterpart is lost or reordered waits.
constexpr size_t kMaxUnmatchedParts = 64;

// The halves of an odd size share a byte, because a GSO batch needs datagrams of one size.
size_t get_half_size(size_t whole_size) { return (whole_size + 1) / 2; }
size_t get_half_offset(size_t whole_size, size_t index) { return index * (whole_size - get_half_size(whole_size)); }

Datagram write_part(Bytes whole, uint8_t index, uint8_t* output) {
  output[0] = static_cast<uint8_t>(DatagramType::kMediaPart);
  output[kWorkerByteOffset] = 0;
  output[kIndexOffset] = index;
  store_integer(output + kWholeSizeOffset, static_cast<uint16_t>(whole.size()));
  std::memcpy(output + kIdOffset, whole.last(kTagBytes).data(), kHeaderBytes - kIdOffset);
  const size_t size = get_half_size(whole.size());
  std::memcpy(output + kHeaderBytes, &whole[get_half_offset(whole.size(), index)], size);
  return Datagram::from_bytes({output, kHeaderBytes + size});
}

bool is_well_formed(const Datagram& part) {
  if (part.tag == nullptr || part.body.size() < kHeaderBytes || part.body[kIndexOffset] > 1) return false;
  const size_t whole_size = load_integer<uint16_t>(&part.body[kWholeSizeOffset]);
  return whole_size <= kMaxWholeBytes && part.get_size() == kHeaderBytes + get_half_size(whole_size);
}

bool are_counterparts(const Buffer& left, const Buffer& right) {
  return left[kIndexOffset] != right[kIndexOffset] &&
         std::equal(&left[kWholeSizeOffset], &left[kHeaderBytes], &right[kWholeSizeOffset]);
}

Buffer join_parts(const Buffer& left, const Buffer& right) {
  Buffer whole(load_integer<uint16_t>(&left[kWholeSizeOffset]));
  for (const Buffer* part : {&left, &right}) {
    std::memcpy(&whole[get_half_offset(whole.size(), (*part)[kIndexOffset])], &(*part)[kHeaderBytes],
                get_half_size(whole.size()));
  }
  return whole;
}

}  // namespace

std::span<const Datagram> split_datagrams(const Route& route, std::span<const Datagram> datagrams) {
  thread_local std::vector<Datagram> result;
  thread_local Buffer storage;
  result.clear();
  storage.resize(std::max(storage.size(), 2 * datagrams.size() * (kHeaderBytes + get_half_size(kMaxWholeBytes))));
  uint8_t* output = storage.data();
  for (const Datagram& datagram : datagrams) {
    if (!exceeds_mtu(route, datagram)) {
      result.push_back(datagram);
      continue;
    }
    std::array<uint8_t, kMaxWholeBytes> whole;
    FEEDRELAY_CHECK(datagram.get_size() <= whole.size());
    datagram.copy_bytes(whole.data());
    for (const uint8_t index : {0, 1}) {
      output += result.emplace_back(write_part({whole.data(), datagram.get_size()}, index, output)).get_size();
    }
  }
  return result;
}

std::vector<Buffer> MediaPartJoiner::add_parts(std::span<const Datagram> parts, uint64_t& malformed_count) {
  std::vector<Buffer> wholes;
  for (const Datagram& part : parts) {
    if (!is_well_formed(part)) {
      ++malformed_count;
      continue;
    }
    Buffer bytes(part.get_size());
    part.copy_bytes(bytes.data());
    const auto match = std::find_if(unmatched_parts_.rbegin(), unmatched_parts_.rend(),
                                    [&](const Buffer& other) { return are_counterparts(bytes, other); });
    if (match != unmatched_parts_.rend()) {
      wholes.push_back(join_parts(bytes, *match));
      unmatched_parts_.erase(std::prev(match.base()));
      continue;
    }
    if (unmatched_parts_.size() == kMaxUnmatchedParts) unmatched_parts_.pop_front();
    unmatched_parts_.push_back(std::move(bytes));
  }
  return wholes;
}

}  // namespace feedrelay
