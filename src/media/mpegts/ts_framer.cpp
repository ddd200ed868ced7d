#include "media/mpegts/ts_framer.h"

#include <bitstream/mpeg/ts.h>

#include <algorithm>
#include <cstring>

namespace feedrelay {
namespace {

constexpr size_t kMinSyncByteCount = 4;
constexpr size_t kSearchBytes = kMinSyncByteCount * kTsPacketSizes.back();

size_t get_prefix_size(size_t packet_size) {
  return packet_size == kM2tsPacketBytes ? kM2tsPacketBytes - kTsPacketBytes : 0;
}

bool has_sync_bytes(Bytes bytes, const TsLayout& layout) {
  for (size_t offset = layout.sync_offset; offset < bytes.size(); offset += layout.packet_size) {
    if (bytes[offset] != kTsSyncByte) return false;
  }
  return true;
}

// With a sync offset from `begin` to before `end`.
std::optional<TsLayout> find_layout(Bytes bytes, size_t packet_size, size_t begin, size_t end) {
  const Bytes head =
      bytes.first(std::min(end, bytes.size() - std::min(bytes.size(), (kMinSyncByteCount - 1) * packet_size)));
  for (size_t offset = find_sync_byte(head, begin); offset < head.size(); offset = find_sync_byte(head, offset + 1)) {
    if (has_sync_bytes(bytes, {packet_size, offset})) return TsLayout{packet_size, offset};
  }
  return std::nullopt;
}

}  // namespace

// Every byte of a feed that is not MPEG-TS is searched, so a loop over the bytes would be half of a publisher's work.
size_t find_sync_byte(Bytes bytes, size_t offset) {
  const void* found = offset < bytes.size() ? std::memchr(&bytes[offset], kTsSyncByte, bytes.size() - offset) : nullptr;
  return found != nullptr ? static_cast<size_t>(static_cast<const uint8_t*>(found) - bytes.data()) : bytes.size();
}

// Random bytes must rarely pass: `bytes` has either whole packets only, or kMinSyncByteCount sync bytes.
std::optional<TsLayout> TsLayout::find(Bytes bytes) {
  for (const size_t size : kTsPacketSizes) {
    const TsLayout layout{size, get_prefix_size(size)};
    if (bytes.size() % size == 0 && has_sync_bytes(bytes, layout)) return layout;
  }
  for (const size_t size : kTsPacketSizes) {
    // The search begins behind the prefix, whose upper bytes may equal the sync byte in many successive packets.
    const size_t prefix_size = get_prefix_size(size);
    if (const std::optional<TsLayout> layout = find_layout(bytes, size, prefix_size, size)) return layout;
    if (const std::optional<TsLayout> layout = find_layout(bytes, size, 0, prefix_size)) return layout;
  }
  return std::nullopt;
}

size_t TsLayout::get_last_boundary(size_t max_offset) const {
  return max_offset - (max_offset + get_prefix_size(packet_size) - sync_offset) % packet_size;
}

std::span<const FramedPacket> TsFramer::add_datagram(Bytes datagram) {
  const uint64_t datagram_index = datagram_count_++;
  packets_.clear();
  has_damaged_packet_ = false;
  if (datagram.empty()) return {};

  if (is_synchronized_ && has_sync_bytes(datagram, {packet_size_, sync_offset_})) {
    complete_partial_packet(datagram);
  } else {
    partial_packet_.clear();
    is_synchronized_ = synchronize(datagram);
    if (!is_synchronized_) return {};
  }

  for (; sync_offset_ < datagram.size(); sync_offset_ += packet_size_) {
    const Bytes rest = datagram.subspan(sync_offset_);
    if (rest.size() >= kTsPacketBytes) {
      add_packet(rest.first(kTsPacketBytes), datagram_index, sync_offset_ + kTsPacketBytes);
    } else {
      partial_packet_.assign(rest.begin(), rest.end());
      partial_datagram_index_ = datagram_index;
    }
  }
  sync_offset_ -= datagram.size();
  return packets_;
}

// Sets packet_size_, and sync_offset_ within `datagram`. Returns false if it finds no packets.
bool TsFramer::synchronize(Bytes datagram) {
  std::optional<TsLayout> layout = TsLayout::find(datagram);
  if (!layout && datagram.size() < kSearchBytes) {
    unframed_bytes_.insert(unframed_bytes_.end(), datagram.begin(), datagram.end());
    if (unframed_bytes_.size() < kSearchBytes) return false;
    unframed_bytes_.erase(unframed_bytes_.begin(), unframed_bytes_.end() - kSearchBytes);
    layout = TsLayout::find(unframed_bytes_);
    if (!layout) return false;
    const size_t datagram_offset = kSearchBytes - datagram.size();
    while (layout->sync_offset < datagram_offset) layout->sync_offset += layout->packet_size;
    layout->sync_offset -= datagram_offset;
  }
  unframed_bytes_.clear();
  if (!layout) return false;
  packet_size_ = layout->packet_size;
  sync_offset_ = layout->sync_offset;
  return true;
}

bool TsFramer::has_partial_pat() const {
  if (partial_packet_.empty()) return false;
  return partial_packet_.size() < TS_HEADER_SIZE || ts_get_pid(partial_packet_.data()) == 0;
}

void TsFramer::complete_partial_packet(Bytes datagram) {
  if (partial_packet_.empty()) return;
  const Bytes part = datagram.first(std::min(datagram.size(), kTsPacketBytes - partial_packet_.size()));
  partial_packet_.insert(partial_packet_.end(), part.begin(), part.end());
  if (partial_packet_.size() == kTsPacketBytes) {
    completed_packet_.swap(partial_packet_);
    partial_packet_.clear();
    add_packet(completed_packet_, partial_datagram_index_, part.size());
  }
}

void TsFramer::add_packet(Bytes bytes, uint64_t datagram_index, size_t end_offset) {
  const size_t parity_size = packet_size_ - kTsPacketBytes - get_prefix_size(packet_size_);
  const std::optional<TsPacket> packet = TsPacket::parse(bytes);
  if (packet) packets_.push_back({*packet, datagram_index, end_offset + parity_size});
  has_damaged_packet_ |= !packet;
}

}  // namespace feedrelay
