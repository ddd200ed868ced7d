#include "core/wire/chunk_pool.h"

#include <sys/mman.h>

#include <algorithm>

#include "core/base/error.h"

namespace feedrelay {
namespace {

// A pool that grows no further stays on small pages. Any other has only huge pages, because renewing a slab of small
// pages costs ten times as much.
constexpr size_t kMaxSmallPagePoolBytes = 4 * ChunkPool::kSlabBytes;

size_t get_slab_offset(const uint8_t* memory) { return reinterpret_cast<uintptr_t>(memory) % ChunkPool::kSlabBytes; }

uint8_t* find_slab(uint8_t* memory) { return memory - get_slab_offset(memory); }

void discard_pages(uint8_t* memory, size_t size) { FEEDRELAY_CHECK(madvise(memory, size, MADV_DONTNEED) == 0); }

}  // namespace

ChunkPool::~ChunkPool() {
  for (const auto& [slab, state] : slabs_) unmap_slab(slab);
}

void* ChunkPool::take_chunk() {
  std::unique_lock lock(mutex_);
  if (free_chunks_.empty()) {
    uint8_t* slab = take_retired_slab();
    lock.unlock();
    // Sockets keep the old pages. Whole slabs keep their huge pages, and the kernel normally hands back the one that
    // was just freed.
    if (slab != nullptr) discard_pages(slab, kSlabBytes);
    if (slab == nullptr) slab = map_slab();
    // Every thread that faults on a huge page clears one of its own, so the fault precedes the sharing of the slab.
    *static_cast<volatile uint8_t*>(slab) = 0;
    lock.lock();
    add_chunks(slab);
  }
  uint8_t* chunk = free_chunks_.extract(free_chunks_.begin()).value();
  min_spare_chunk_count_ = std::min(min_spare_chunk_count_, count_spare_chunks());
  const bool is_short = count_spare_chunks() < shortage_chunk_count_;
  lock.unlock();
  if (is_short) shortage_.notify_one();
  return chunk;
}

void ChunkPool::return_chunk(void* chunk) {
  auto* const bytes = static_cast<uint8_t*>(chunk);
  std::unique_lock lock(mutex_);
  if (reuses_pages_ && slabs_.at(find_slab(bytes)).retired.none()) {
    free_chunks_.insert(bytes);
  } else if (uint8_t* removed_slab = retire_chunk(bytes)) {
    lock.unlock();
    unmap_slab(removed_slab);
  }
}

void ChunkPool::prevent_page_reuse() {
  const std::lock_guard lock(mutex_);
  reuses_pages_ = false;
}

void ChunkPool::set_max_bytes(size_t max_bytes) {
  if (max_bytes / kSlabBytes > kMaxSmallPagePoolBytes / kSlabBytes) small_page_slab_count_ = 0;
}

void ChunkPool::add_touched_slab() {
  uint8_t* slab = map_slab();
  // It needs Linux 5.14.
  if (madvise(slab, kSlabBytes, MADV_POPULATE_WRITE) != 0) std::fill_n(slab, kSlabBytes, 0);
  const std::lock_guard lock(mutex_);
  add_chunks(slab);
}

void ChunkPool::trim(size_t spare_bytes) {
  discard_retired_chunks();
  std::unique_lock lock(mutex_);
  const size_t kept_count = spare_bytes / kPacketChunkBytes;
  size_t idle_count = min_spare_chunk_count_;
  while (std::min(idle_count, count_spare_chunks()) >= kept_count + kChunksPerSlab) {
    const size_t previous_count = count_spare_chunks();
    if (retired_slabs_.empty()) {
      auto chunk = free_chunks_.lower_bound(find_slab(*free_chunks_.rbegin()));
      // A slab with free chunks has no discarded ones, so retire_chunk removes none.
      for (; chunk != free_chunks_.end(); chunk = free_chunks_.erase(chunk)) retire_chunk(*chunk);
    }
    uint8_t* slab = take_retired_slab();
    idle_count -= previous_count - count_spare_chunks();
    lock.unlock();
    if (slab != nullptr) unmap_slab(slab);
    lock.lock();
  }
  min_spare_chunk_count_ = count_spare_chunks();
}

void ChunkPool::wait_for_shortage(size_t spare_bytes, Duration timeout, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  shortage_chunk_count_ = spare_bytes / kPacketChunkBytes;
  shortage_.wait_for(lock, stop, timeout, [this] { return count_spare_chunks() < shortage_chunk_count_; });
  shortage_chunk_count_ = 0;
}

ChunkPool::Usage ChunkPool::get_usage() const {
  const std::lock_guard lock(mutex_);
  return {slab_count_ * kSlabBytes - discarded_chunk_count_ * kPacketChunkBytes,
          count_spare_chunks() * kPacketChunkBytes};
}

uint8_t* ChunkPool::map_slab() {
  void* mapping = mmap(nullptr, 2 * kSlabBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  FEEDRELAY_CHECK(mapping != MAP_FAILED);
  // The kernel maps downwards, so the higher aligned half adjoins the previous slab, and the two mappings merge.
  auto* const begin = static_cast<uint8_t*>(mapping);
  uint8_t* slab = find_slab(begin + kSlabBytes);
  munmap(begin, static_cast<size_t>(slab - begin));
  if (const size_t tail_bytes = get_slab_offset(begin); tail_bytes > 0) munmap(slab + kSlabBytes, tail_bytes);
  madvise(slab, kSlabBytes, ++slab_count_ > small_page_slab_count_ ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  return slab;
}

void ChunkPool::unmap_slab(uint8_t* slab) {
  --slab_count_;
  munmap(slab, kSlabBytes);
}

// A feed that has stopped keeps its last packet, which would retain a whole slab. The mutex prevents the slab's
// renewal meanwhile, and is released between slabs.
void ChunkPool::discard_retired_chunks() {
  for (uint8_t* slab = nullptr;;) {
    const std::lock_guard lock(mutex_);
    const auto next = slabs_.upper_bound(slab);
    if (next == slabs_.end()) return;
    slab = next->first;
    Slab& state = next->second;
    // A slab that is still being filled or is about to be renewed stays whole.
    const auto free_chunk = free_chunks_.lower_bound(slab);
    if (state.retired.all() || (free_chunk != free_chunks_.end() && find_slab(*free_chunk) == slab)) continue;
    const ChunkSet chunks = std::exchange(state.retired_at_trim, state.retired) & ~state.discarded;
    if (chunks.none()) continue;
    // Otherwise khugepaged would make it a huge page again.
    madvise(slab, kSlabBytes, MADV_NOHUGEPAGE);
    for (size_t index = 0; index < kChunksPerSlab; ++index) {
      if (chunks[index]) discard_pages(slab + index * kPacketChunkBytes, kPacketChunkBytes);
    }
    state.discarded |= chunks;
    discarded_chunk_count_ += chunks.count();
  }
}

void ChunkPool::add_chunks(uint8_t* slab) {
  slabs_.emplace(slab, Slab{});
  for (size_t offset = 0; offset < kSlabBytes; offset += kPacketChunkBytes) free_chunks_.insert(slab + offset);
}

// Returns the chunk's slab if the caller has to unmap it.
uint8_t* ChunkPool::retire_chunk(uint8_t* chunk) {
  uint8_t* slab = find_slab(chunk);
  Slab& state = slabs_.at(slab);
  if (!state.retired.set(get_slab_offset(chunk) / kPacketChunkBytes).all()) return nullptr;
  if (state.discarded.none()) {
    retired_slabs_.push_back(slab);
    return nullptr;
  }
  discarded_chunk_count_ -= state.discarded.count();
  slabs_.erase(slab);
  return slab;
}

uint8_t* ChunkPool::take_retired_slab() {
  if (retired_slabs_.empty()) return nullptr;
  uint8_t* slab = retired_slabs_.back();
  retired_slabs_.pop_back();
  slabs_.erase(slab);
  return slab;
}

// Never destroyed, because packets may be released during static destruction.
ChunkPool& get_packet_chunk_pool() {
  static auto* const pool = new ChunkPool;
  return *pool;
}

}  // namespace feedrelay
