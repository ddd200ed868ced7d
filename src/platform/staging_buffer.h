// Lays datagrams out contiguously for sending, and keeps media packets there so that a fan-out rewrites only the tags.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/wire/datagram.h"

namespace feedrelay {

// Whether `datagram` has no shared body, and its tag already follows its body.
inline bool is_contiguous(const Datagram& datagram) {
  return datagram.packet == nullptr &&
         (datagram.tag == nullptr || datagram.tag == datagram.body.data() + datagram.body.size());
}

class StagingBuffer {
 public:
  // The limits of one call of stage.
  static constexpr size_t kMaxDatagramCount = 400;
  static constexpr size_t kMaxBytes = size_t{576} << 10;

  StagingBuffer();

  // The length of the prefix of `datagrams` that is within those limits.
  static size_t count_stageable(std::span<const Datagram> datagrams);
  // Returns the address of each datagram's bytes, tag included. Runs of datagrams are mostly adjacent. The result is
  // valid until the next call, and while `datagrams` are: those that are contiguous need no copy.
  std::span<uint8_t* const> stage(std::span<const Datagram> datagrams);

  // Media packets whose bodies were copied, because they were not staged already.
  uint64_t get_copied_packet_count() const { return copied_packet_count_; }

 private:
  static constexpr size_t kCapacityBytes = 3 * kMaxBytes;
  // Little more than the current run is kept, so that it stays in the L2 cache beside the kernel's copy.
  static constexpr size_t kMinRetainedBytes = size_t{128} << 10;
  static constexpr size_t kMaxEntryCount = 2048;
  static constexpr size_t kIndexSize = 8192;
  using Storage = std::array<uint8_t, kCapacityBytes>;

  struct Entry {
    uint64_t packet_serial;
    size_t offset;
    uint64_t last_call;  // One copy cannot hold two tags, so it serves once per call.
  };

  std::optional<size_t> find_staged_packets(std::span<const Datagram> datagrams);
  size_t find_entry(const Datagram& datagram, size_t expected_index) const;
  uint8_t* append_body(const Datagram& datagram);

  std::unique_ptr<Storage> storage_ = std::make_unique_for_overwrite<Storage>();
  size_t used_bytes_ = 0;
  std::vector<Entry> entries_;                      // In storage order.
  std::array<uint16_t, kIndexSize> entry_index_{};  // Direct-mapped by serial; may be stale.
  std::array<uint8_t*, kMaxDatagramCount> addresses_{};
  uint64_t call_count_ = 0;
  uint64_t copied_packet_count_ = 0;
};

}  // namespace feedrelay
