// The allocator behind Packet. Packets expire in nearly the order of their arrival, so they are bump-allocated from
// chunks, and one reference count serves a whole chunk.
#pragma once

#include <cstddef>

namespace feedrelay {

// The memory stays valid until this thread's next allocation, or for as long as it is retained.
void* allocate_packet_memory(size_t size);
// Callable from any thread.
void retain_packet_memory(const void* memory);
void release_packet_memory(const void* memory);

}  // namespace feedrelay
