// The chunks of packet memory, which come from the kernel in slabs of one huge page.
#pragma once

#include <atomic>
#include <bitset>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <stop_token>
#include <vector>

#include "core/base/units.h"
#include "core/wire/packet_memory.h"

namespace feedrelay {

// Callable from any thread. No thread maps or renews a slab while it holds the mutex.
class ChunkPool {
 public:
  static constexpr size_t kSlabBytes = size_t{2} << 20;

  struct Usage {
    size_t total_bytes = 0;
    size_t spare_bytes = 0;  // The part of total_bytes that take_chunk can return without a new slab.
  };

  ChunkPool() = default;
  ChunkPool(const ChunkPool&) = delete;
  ChunkPool& operator=(const ChunkPool&) = delete;
  ~ChunkPool();

  // kPacketChunkBytes, aligned to that size.
  void* take_chunk();
  void return_chunk(void* chunk);
  // See prevent_packet_page_reuse.
  void prevent_page_reuse();
  // Selects the page size for a pool that may grow to `max_bytes`.
  void set_max_bytes(size_t max_bytes);
  // Adds kSlabBytes of spare memory, whose page faults the calling thread takes.
  void add_touched_slab();
  // Returns to the kernel the memory beyond `spare_bytes` that has been spare ever since the previous call, and the
  // released chunks of slabs that an old packet has retained for as long.
  void trim(size_t spare_bytes);
  // Returns once less than `spare_bytes` are spare, at `stop`, or after `timeout`. For one thread at a time.
  void wait_for_shortage(size_t spare_bytes, Duration timeout, const std::stop_token& stop);
  Usage get_usage() const;

 private:
  static constexpr size_t kChunksPerSlab = kSlabBytes / kPacketChunkBytes;
  // The first touch of a huge page can stall a virtual machine's thread beyond the tolerance of a release. So a process
  // of a subscriber's size gets huge pages only after set_max_bytes.
  static constexpr size_t kOnDemandSmallPageSlabCount = 64;
  using ChunkSet = std::bitset<kChunksPerSlab>;

  // A retired chunk is not used again until all chunks of its slab are retired, and the slab is renewed.
  struct Slab {
    ChunkSet retired;
    ChunkSet retired_at_trim;
    ChunkSet discarded;  // Retired chunks whose pages the kernel has back.
  };

  uint8_t* map_slab();
  void unmap_slab(uint8_t* slab);
  void discard_retired_chunks();
  // The callers of these hold the mutex.
  void add_chunks(uint8_t* slab);
  uint8_t* retire_chunk(uint8_t* chunk);
  uint8_t* take_retired_slab();
  size_t count_spare_chunks() const { return free_chunks_.size() + retired_slabs_.size() * kChunksPerSlab; }

  std::atomic<size_t> slab_count_ = 0;
  std::atomic<size_t> small_page_slab_count_ = kOnDemandSmallPageSlabCount;
  mutable std::mutex mutex_;
  std::condition_variable_any shortage_;
  bool reuses_pages_ = true;
  std::map<uint8_t*, Slab> slabs_;
  std::set<uint8_t*> free_chunks_;  // The lowest is taken first, so that the highest slabs become unused.
  std::vector<uint8_t*> retired_slabs_;
  size_t discarded_chunk_count_ = 0;
  size_t min_spare_chunk_count_ = 0;  // Since the last trim.
  size_t shortage_chunk_count_ = 0;   // Zero unless a thread is in wait_for_shortage.
};

// The pool behind allocate_packet_memory.
ChunkPool& get_packet_chunk_pool();

}  // namespace feedrelay
