#include "core/wire/packet_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <map>
#include <mutex>
#include <new>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/base/prefetch.h"

namespace feedrelay {
namespace {

constexpr size_t kChunkBytes = kPacketChunkBytes;
constexpr size_t kSlabBytes = size_t{2} << 20;

// A node that reserves no more slabs than this stays on small pages. Any other has only huge pages, because renewing a
// slab of small pages costs ten times as much.
constexpr size_t kSmallPageSlabCount = 4;
// The first touch of a huge page can stall a virtual machine's thread beyond the tolerance of a release. So a process
// of a subscriber's size gets huge pages only from reserve_packet_memory.
constexpr size_t kOnDemandSmallPageSlabCount = 64;
// Memory per payload byte, with the Packet, its header and the padding of packets and chunks.
constexpr double kMemoryPerPayloadByte = 1.1;
// Packets expire in sweeps, and keyframes come in bursts.
constexpr Duration kRetentionMargin = 300ms;

struct alignas(kCacheLineBytes) ChunkHeader {
  std::atomic<uint32_t> reference_count{1};
};

// Holds the peak number of chunks for the life of the process. The mutex is taken once per chunk.
class ChunkPool {
 public:
  ChunkHeader* take_chunk() {
    const std::lock_guard lock(mutex_);
    if (free_chunks_.empty()) add_chunks(released_slabs_.empty() ? allocate_slab() : renew_released_slab());
    void* chunk = free_chunks_.back();
    free_chunks_.pop_back();
    return new (chunk) ChunkHeader;
  }

  void return_chunk(ChunkHeader* chunk) {
    const std::lock_guard lock(mutex_);
    if (reuses_pages_) return free_chunks_.push_back(chunk);
    uint8_t* slab = reinterpret_cast<uint8_t*>(chunk) - reinterpret_cast<uintptr_t>(chunk) % kSlabBytes;
    if (++released_chunk_counts_.at(slab) == kSlabBytes / kChunkBytes) released_slabs_.push_back(slab);
  }

  void prevent_page_reuse() {
    const std::lock_guard lock(mutex_);
    reuses_pages_ = false;
  }

  size_t get_slab_count() const { return slab_count_; }

  void enable_huge_pages() { small_page_slab_count_ = 0; }

  // Other threads can take chunks while the slab is touched.
  void add_touched_slab() {
    uint8_t* slab = allocate_slab();
    // It needs Linux 5.14.
    if (madvise(slab, kSlabBytes, MADV_POPULATE_WRITE) != 0) std::fill_n(slab, kSlabBytes, 0);
    const std::lock_guard lock(mutex_);
    add_chunks(slab);
  }

 private:
  uint8_t* allocate_slab() {
    auto* slab = static_cast<uint8_t*>(std::aligned_alloc(kSlabBytes, kSlabBytes));
    FEEDRELAY_CHECK(slab != nullptr);
    madvise(slab, kSlabBytes, ++slab_count_ > small_page_slab_count_ ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    return slab;
  }

  // Sockets keep the old pages, and the next access maps new ones. Whole slabs keep their huge pages, and the kernel
  // normally hands back the one that was just freed.
  uint8_t* renew_released_slab() {
    uint8_t* slab = released_slabs_.back();
    released_slabs_.pop_back();
    FEEDRELAY_CHECK(madvise(slab, kSlabBytes, MADV_DONTNEED) == 0);
    return slab;
  }

  void add_chunks(uint8_t* slab) {
    released_chunk_counts_[slab] = 0;
    for (size_t offset = kSlabBytes; offset > 0; offset -= kChunkBytes)
      free_chunks_.push_back(slab + offset - kChunkBytes);
  }

  std::atomic<size_t> slab_count_ = 0;
  std::atomic<size_t> small_page_slab_count_ = kOnDemandSmallPageSlabCount;
  std::mutex mutex_;
  bool reuses_pages_ = true;
  std::map<uint8_t*, size_t> released_chunk_counts_;  // Of every slab. Zero while pages are reused.
  std::vector<uint8_t*> released_slabs_;
  std::vector<void*> free_chunks_;
};

// Never destroyed, because packets may be released during static destruction.
ChunkPool& get_pool() {
  static auto* const pool = new ChunkPool;
  return *pool;
}

ChunkHeader* find_chunk(const void* memory) {
  const auto* bytes = static_cast<const uint8_t*>(memory);
  return reinterpret_cast<ChunkHeader*>(
      const_cast<uint8_t*>(bytes - reinterpret_cast<uintptr_t>(memory) % kChunkBytes));
}

// Holds one reference to the chunk that its thread allocates from.
struct ThreadArena {
  ChunkHeader* chunk = nullptr;
  MutableBytes free_bytes;

  ~ThreadArena() {
    if (chunk != nullptr) release_packet_memory(chunk);
  }
};

}  // namespace

void reserve_packet_memory(DataRate bitrate, Duration delay, const std::stop_token& stop) {
  const double bytes = kMemoryPerPayloadByte * bitrate.get_bytes(delay + kRetentionMargin);
  // A host that is too small for all declared feeds may still carry some of them.
  const double max_bytes = static_cast<double>(sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE)) / 8;
  const size_t slab_count = static_cast<size_t>(std::min(bytes, max_bytes)) / kSlabBytes;
  if (slab_count > kSmallPageSlabCount) get_pool().enable_huge_pages();
  while (get_pool().get_slab_count() < slab_count && !stop.stop_requested()) get_pool().add_touched_slab();
}

void prevent_packet_page_reuse() { get_pool().prevent_page_reuse(); }

PacketMemory allocate_packet_memory(size_t descriptor_size, size_t datagram_size) {
  thread_local ThreadArena arena;
  MutableBytes& free_bytes = arena.free_bytes;
  if (descriptor_size + datagram_size > free_bytes.size()) {
    if (arena.chunk != nullptr) release_packet_memory(arena.chunk);
    arena.chunk = get_pool().take_chunk();
    free_bytes = {reinterpret_cast<uint8_t*>(arena.chunk + 1), kChunkBytes - sizeof(ChunkHeader)};
  }
  const PacketMemory memory{free_bytes.last(descriptor_size).data(), free_bytes.data()};
  free_bytes = free_bytes.subspan(datagram_size, free_bytes.size() - datagram_size - descriptor_size);
  // The next packet is probably as large.
  if (free_bytes.size() >= datagram_size + 2 * descriptor_size) {
    prefetch_bytes(free_bytes.data(), datagram_size);
    __builtin_prefetch(free_bytes.last(2 * descriptor_size).data());
  }
  return memory;
}

void retain_packet_memory(const void* memory) {
  find_chunk(memory)->reference_count.fetch_add(1, std::memory_order_relaxed);
}

void release_packet_memory(const void* memory) {
  ChunkHeader* chunk = find_chunk(memory);
  if (chunk->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) get_pool().return_chunk(chunk);
}

}  // namespace feedrelay
