// Keeps page faults out of a run. A virtual machine's host may take back free pages within seconds, and then supplies
// them again at about 250 MB/s for all processes together.
#pragma once

#include <cstddef>
#include <stop_token>

namespace feedrelay::lab {

// Stops malloc from returning memory to the kernel.
void keep_heap_memory();
// Touches `size` bytes of the calling thread's heap, for its later allocations.
void prefault_heap(size_t size);

// Touches `size` bytes and holds them until `stop`. The kernel hands recently freed pages out first, so a process that
// starts right afterwards gets these.
void hold_pages(size_t size, const std::stop_token& stop);

}  // namespace feedrelay::lab
