// The allocator behind Packet. Packets expire in nearly the order of their arrival, so they are bump-allocated from
// chunks, and one reference count serves a whole chunk. The datagrams fill a chunk from its start, without gaps, so
// that a run of them can be sent as it is. Their descriptors fill it from its end, so that reading them touches few
// cache lines.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/base/units.h"

namespace feedrelay {

inline constexpr size_t kPacketChunkBytes = size_t{256} << 10;

struct PacketMemory {
  void* descriptor;
  uint8_t* datagram;
};

// If true, retaining one of the two also retains the other.
inline bool is_in_same_chunk(const void* first, const void* second) {
  return (reinterpret_cast<uintptr_t>(first) ^ reinterpret_cast<uintptr_t>(second)) < kPacketChunkBytes;
}

// The memory that holds `bitrate` of full-size packets for `delay`.
size_t estimate_packet_memory_bytes(DataRate bitrate, Duration delay);
// A share of the host's free memory. A host that is too small for all declared feeds may still carry some of them.
size_t get_max_reserved_bytes();
// Grows the pool to the lesser of those two, and touches it, so that no page fault interrupts the process later. On a
// virtual machine, the first touch of a huge page can take 10 ms.
void reserve_packet_memory(DataRate bitrate, Duration delay);
// From now on, no page of a released packet is written again. A zero-copy send leaves references to the pages in the
// socket of a receiver on this host, which could otherwise read the packets that replace its own.
void prevent_packet_page_reuse();
// The memory stays valid until this thread's next allocation, or for as long as it is retained.
PacketMemory allocate_packet_memory(size_t descriptor_size, size_t datagram_size);
// Callable from any thread.
void retain_packet_memory(const void* memory);
void release_packet_memory(const void* memory);

}  // namespace feedrelay
