#include "core/wire/packet_memory.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <new>

#include "core/base/bytes.h"
#include "core/base/prefetch.h"
#include "core/wire/chunk_pool.h"

namespace feedrelay {
namespace {

constexpr size_t kChunkBytes = kPacketChunkBytes;
// Memory per payload byte, with the Packet, its header and the padding of packets and chunks.
constexpr double kMemoryPerPayloadByte = 1.1;
// Packets expire in sweeps, and keyframes come in bursts.
constexpr Duration kRetentionMargin = 300ms;

struct alignas(kCacheLineBytes) ChunkHeader {
  std::atomic<uint32_t> reference_count{1};
};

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

size_t estimate_packet_memory_bytes(DataRate bitrate, Duration delay) {
  return static_cast<size_t>(kMemoryPerPayloadByte * bitrate.get_bytes(delay + kRetentionMargin));
}

size_t get_max_reserved_bytes() { return static_cast<size_t>(sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE)) / 8; }

void reserve_packet_memory(DataRate bitrate, Duration delay) {
  const size_t bytes = std::min(estimate_packet_memory_bytes(bitrate, delay), get_max_reserved_bytes());
  ChunkPool& pool = get_packet_chunk_pool();
  pool.set_max_bytes(bytes);
  while (pool.get_usage().total_bytes + ChunkPool::kSlabBytes <= bytes) pool.add_touched_slab();
}

void prevent_packet_page_reuse() { get_packet_chunk_pool().prevent_page_reuse(); }

PacketMemory allocate_packet_memory(size_t descriptor_size, size_t datagram_size) {
  thread_local ThreadArena arena;
  MutableBytes& free_bytes = arena.free_bytes;
  if (descriptor_size + datagram_size > free_bytes.size()) {
    if (arena.chunk != nullptr) release_packet_memory(arena.chunk);
    arena.chunk = new (get_packet_chunk_pool().take_chunk()) ChunkHeader;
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
  if (chunk->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) get_packet_chunk_pool().return_chunk(chunk);
}

}  // namespace feedrelay
