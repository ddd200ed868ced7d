#include "archive/replay/byte_overlap.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>

namespace feedrelay {
namespace {

const uint8_t* search_bytes(Bytes text, Bytes pattern) {
  if (text.empty()) return nullptr;
  return static_cast<const uint8_t*>(memmem(text.data(), text.size(), pattern.data(), pattern.size()));
}

std::optional<ptrdiff_t> find_only_offset(Bytes text, Bytes pattern) {
  const uint8_t* const first = search_bytes(text, pattern);
  if (first == nullptr || search_bytes(text.subspan(first - text.data() + 1), pattern) != nullptr) return {};
  return first - text.data();
}

// How many of the last bytes of `earlier`, below `limit`, `later` starts with. Empty unless one size fits.
std::optional<ptrdiff_t> measure_short_overlap(Bytes earlier, Bytes later, size_t limit) {
  std::optional<ptrdiff_t> overlap;
  for (size_t size = ByteStream::kMinOverlapBytes; size <= std::min({earlier.size(), later.size(), limit}); ++size) {
    if (!std::ranges::equal(earlier.last(size), later.first(size))) continue;
    if (overlap) return {};
    overlap = static_cast<ptrdiff_t>(size);
  }
  return overlap;
}

}  // namespace

ByteStream::ByteStream(ReplayPackets packets) {
  absl::flat_hash_map<uint64_t, size_t> counts;
  for (const ReplayPacket& packet : packets) {
    bytes_.insert(bytes_.end(), packet.record.payload.begin(), packet.record.payload.end());
    offsets_.push_back(std::ssize(bytes_));
    ++counts[packet.digest];
  }
  const auto is_recurring = [&](const ReplayPacket& packet) { return counts.at(packet.digest) > 1; };
  unique_prefix_size_ = offsets_[std::ranges::find_if(packets, is_recurring) - packets.begin()];
  unique_suffix_size_ =
      bytes_.size() - offsets_[packets.rend() - std::find_if(packets.rbegin(), packets.rend(), is_recurring)];
}

std::optional<ptrdiff_t> ByteStream::find_first_bytes_in(const ByteStream& earlier, size_t compared_bytes) const {
  const size_t size = std::min(compared_bytes, bytes_.size());
  if (size < kMinOverlapBytes || size > unique_prefix_size_) return {};
  if (const auto offset = earlier.find_offset(Bytes(bytes_).first(size))) return offset;
  const std::optional<ptrdiff_t> overlap = measure_short_overlap(earlier.bytes_, bytes_, size);
  return overlap ? std::optional(std::ssize(earlier.bytes_) - *overlap) : std::nullopt;
}

std::optional<ptrdiff_t> ByteStream::find_last_bytes_in(const ByteStream& later, size_t compared_bytes) const {
  const size_t size = std::min(compared_bytes, bytes_.size());
  if (size < kMinOverlapBytes || size > unique_suffix_size_) return {};
  if (const auto offset = later.find_offset(Bytes(bytes_).last(size))) return *offset + static_cast<ptrdiff_t>(size);
  return measure_short_overlap(bytes_, later.bytes_, size);
}

std::optional<ptrdiff_t> ByteStream::find_start_of(const ByteStream& other, size_t compared_bytes) const {
  if (const auto offset = other.find_first_bytes_in(*this, compared_bytes)) return offset;
  const std::optional<ptrdiff_t> own_offset = find_first_bytes_in(other, compared_bytes);
  return own_offset ? std::optional(-*own_offset) : std::nullopt;
}

std::optional<ptrdiff_t> ByteStream::find_end_of(const ByteStream& other, size_t compared_bytes) const {
  if (const auto offset = other.find_last_bytes_in(*this, compared_bytes)) return offset;
  const std::optional<ptrdiff_t> own_offset = find_last_bytes_in(other, compared_bytes);
  return own_offset ? std::optional(std::ssize(bytes_) + std::ssize(other.bytes_) - *own_offset) : std::nullopt;
}

std::optional<ptrdiff_t> ByteStream::find_offset(Bytes payload) const { return find_only_offset(bytes_, payload); }

std::pair<size_t, size_t> ByteStream::find_packets(ptrdiff_t offset) const {
  offset = std::clamp<ptrdiff_t>(offset, 0, offsets_.back());
  const auto next = static_cast<size_t>(std::ranges::lower_bound(offsets_, offset) - offsets_.begin());
  return {offsets_[next] == offset ? next : next - 1, next};
}

}  // namespace feedrelay
