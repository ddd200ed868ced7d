#include "platform/staging_buffer.h"

#include <algorithm>

#include "core/base/prefetch.h"

namespace feedrelay {
namespace {

constexpr size_t kNoEntry = SIZE_MAX;
// Each discontinuity costs every later peer an iovec. Beyond this many, and one per eight packets, a contiguous copy is
// cheaper.
constexpr size_t kMaxFragmentCount = 8;
// Fewer new packets are usually repairs, which must not displace the run.
constexpr size_t kMinRunPackets = 16;

}  // namespace

StagingBuffer::StagingBuffer() { entries_.reserve(kMaxEntryCount); }

size_t StagingBuffer::count_stageable(std::span<const Datagram> datagrams) {
  const size_t max_count = std::min(datagrams.size(), kMaxDatagramCount);
  size_t count = 0;
  for (size_t total_bytes = 0; count < max_count; ++count) {
    total_bytes += datagrams[count].get_size();
    if (total_bytes > kMaxBytes) break;
  }
  return count;
}

std::span<uint8_t* const> StagingBuffer::stage(std::span<const Datagram> datagrams) {
  ++call_count_;
  const bool has_room =
      used_bytes_ + kMaxBytes <= kCapacityBytes && entries_.size() + kMaxDatagramCount <= kMaxEntryCount;
  const std::optional<size_t> found_count = has_room ? find_staged_packets(datagrams) : std::nullopt;
  const bool is_new_run = found_count == 0 && datagrams.size() >= kMinRunPackets;
  if (!found_count || (is_new_run && used_bytes_ > kMinRetainedBytes)) {
    used_bytes_ = 0;
    entries_.clear();
    std::fill_n(addresses_.begin(), datagrams.size(), nullptr);
  }

  size_t retained_bytes = used_bytes_;
  for (size_t index = 0; index < datagrams.size(); ++index) {
    const Datagram& datagram = datagrams[index];
    // The last datagram is a short message, whose copy spares it an iovec.
    if (is_contiguous(datagram) && index + 1 < datagrams.size()) {
      addresses_[index] = const_cast<uint8_t*>(datagram.body.data());
      continue;
    }
    if (addresses_[index] == nullptr) {
      if (index + 2 < datagrams.size())
        prefetch_bytes(datagrams[index + 2].body.data(), datagrams[index + 2].body.size());
      addresses_[index] = append_body(datagram);
      if (datagram.packet != nullptr) retained_bytes = used_bytes_;
    }
    if (datagram.tag != nullptr) std::memcpy(addresses_[index] + datagram.body.size(), datagram.tag, kTagBytes);
  }
  used_bytes_ = retained_bytes;  // Trailing control datagrams are overwritten by the next call.
  return std::span(addresses_).first(datagrams.size());
}

// Sets the address of every staged packet, and null for the rest. Returns how many there are, or nullopt if they are
// too fragmented.
std::optional<size_t> StagingBuffer::find_staged_packets(std::span<const Datagram> datagrams) {
  size_t found_count = 0;
  size_t fragment_count = 0;
  size_t expected_index = kNoEntry;
  for (size_t index = 0; index < datagrams.size(); ++index) {
    const size_t entry_index = find_entry(datagrams[index], expected_index);
    addresses_[index] = nullptr;
    if (entry_index == kNoEntry) continue;
    if (entry_index != expected_index && ++fragment_count > kMaxFragmentCount + datagrams.size() / 8)
      return std::nullopt;
    ++found_count;
    entries_[entry_index].last_call = call_count_;
    addresses_[index] = storage_->data() + entries_[entry_index].offset;
    expected_index = entry_index + 1;
  }
  return found_count;
}

size_t StagingBuffer::find_entry(const Datagram& datagram, size_t expected_index) const {
  if (datagram.packet == nullptr) return kNoEntry;
  const uint64_t serial = datagram.packet->get_serial();
  const auto is_match = [&](size_t index) {
    return index < entries_.size() && entries_[index].packet_serial == serial &&
           entries_[index].last_call != call_count_;
  };
  if (is_match(expected_index)) return expected_index;
  const size_t index = entry_index_[serial % kIndexSize];
  return is_match(index) ? index : kNoEntry;
}

uint8_t* StagingBuffer::append_body(const Datagram& datagram) {
  uint8_t* address = storage_->data() + used_bytes_;
  std::copy(datagram.body.begin(), datagram.body.end(), address);
  if (datagram.packet != nullptr && datagram.tag != nullptr) {
    const uint64_t serial = datagram.packet->get_serial();
    entry_index_[serial % kIndexSize] = static_cast<uint16_t>(entries_.size());
    entries_.push_back({serial, used_bytes_, call_count_});
    ++copied_packet_count_;
  }
  used_bytes_ += datagram.get_size();
  return address;
}

}  // namespace feedrelay
