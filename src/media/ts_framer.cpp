#include "media/ts_framer.h"

#include <bitstream/mpeg/ts.h>

#include <algorithm>

namespace feedrelay {
namespace {

bool has_sync_bytes(Bytes datagram, size_t offset) {
  for (; offset < datagram.size(); offset += kTsPacketBytes) {
    if (datagram[offset] != kTsSyncByte) return false;
  }
  return true;
}

// Random bytes must rarely pass: a datagram has either whole packets only, or at least four sync bytes.
std::optional<size_t> find_first_packet(Bytes datagram) {
  if (datagram.size() % kTsPacketBytes == 0 && has_sync_bytes(datagram, 0)) return 0;
  for (size_t offset = 0; offset < kTsPacketBytes && offset + 3 * kTsPacketBytes < datagram.size(); ++offset) {
    if (has_sync_bytes(datagram, offset)) return offset;
  }
  return std::nullopt;
}

}  // namespace

std::span<const FramedPacket> TsFramer::add_datagram(Bytes datagram) {
  const uint64_t datagram_index = datagram_count_++;
  packets_.clear();
  if (datagram.empty()) return {};

  const size_t missing_size = (kTsPacketBytes - partial_packet_.size()) % kTsPacketBytes;
  if (is_synchronized_ && has_sync_bytes(datagram, missing_size)) {
    datagram = datagram.subspan(complete_partial_packet(datagram));
  } else {
    partial_packet_.clear();
    const std::optional<size_t> offset = find_first_packet(datagram);
    is_synchronized_ = offset.has_value();
    if (!offset) return {};
    datagram = datagram.subspan(*offset);
  }

  for (; datagram.size() >= kTsPacketBytes; datagram = datagram.subspan(kTsPacketBytes)) {
    add_packet(datagram.first(kTsPacketBytes), datagram_index);
  }
  if (!datagram.empty()) {
    partial_packet_.assign(datagram.begin(), datagram.end());
    partial_datagram_index_ = datagram_index;
  }
  return packets_;
}

bool TsFramer::has_partial_pat() const {
  if (partial_packet_.empty()) return false;
  return partial_packet_.size() < TS_HEADER_SIZE || ts_get_pid(partial_packet_.data()) == 0;
}

// Returns how many bytes of `datagram` belong to the partial packet.
size_t TsFramer::complete_partial_packet(Bytes datagram) {
  if (partial_packet_.empty()) return 0;
  const Bytes part = datagram.first(std::min(datagram.size(), kTsPacketBytes - partial_packet_.size()));
  partial_packet_.insert(partial_packet_.end(), part.begin(), part.end());
  if (partial_packet_.size() == kTsPacketBytes) {
    completed_packet_.swap(partial_packet_);
    partial_packet_.clear();
    add_packet(completed_packet_, partial_datagram_index_);
  }
  return part.size();
}

void TsFramer::add_packet(Bytes bytes, uint64_t datagram_index) {
  if (const std::optional<TsPacket> packet = TsPacket::parse(bytes)) packets_.push_back({*packet, datagram_index});
}

}  // namespace feedrelay
