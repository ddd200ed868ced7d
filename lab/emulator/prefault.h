// Keeps page faults out of a run. A virtual machine's host may take back free pages within seconds, and then supplies
// them again at about 250 MB/s for all processes together.
#pragma once

#include <cstddef>

namespace feedrelay::lab {

// Stops malloc from returning memory to the kernel.
void keep_heap_memory();
// Touches `size` bytes of the calling thread's heap, for its later allocations.
void prefault_heap(size_t size);

// Holds touched pages. The kernel hands recently freed pages out first, so a process that starts right after the
// destruction gets these.
class PageReserve {
 public:
  explicit PageReserve(size_t size);
  PageReserve(const PageReserve&) = delete;
  ~PageReserve();

 private:
  void* memory_;
  size_t size_;
};

}  // namespace feedrelay::lab
