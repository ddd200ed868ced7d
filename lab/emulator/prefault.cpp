#include "lab/emulator/prefault.h"

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <latch>
#include <memory>
#include <vector>

namespace feedrelay::lab {
namespace {

constexpr int kMaxMmapThresholdBytes = 32 << 20;
// The size of the heaps that glibc maps for a thread. It unmaps an empty one unless the top padding is that large.
constexpr int kThreadHeapBytes = 64 << 20;
constexpr size_t kPageBytes = 4096;
constexpr size_t kHugePageBytes = size_t{2} << 20;
// Below the mmap threshold, even with the padding for alignment.
constexpr size_t kBlockBytes = size_t{28} << 20;

// MADV_POPULATE_WRITE would hold the process's mmap lock for up to seconds, and stop any thread whose heap has to grow.
void touch_huge_pages(void* memory, size_t size, const std::stop_token& stop = {}) {
  madvise(memory, size, MADV_HUGEPAGE);
  for (size_t offset = 0; offset < size && !stop.stop_requested(); offset += kPageBytes)
    static_cast<volatile char*>(memory)[offset] = 0;
}

}  // namespace

void keep_heap_memory() {
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_TOP_PAD, kThreadHeapBytes);
  mallopt(M_MMAP_THRESHOLD, kMaxMmapThresholdBytes);
}

// Huge pages, because a load thread touches a few cache lines of each of many subscriptions.
void prefault_heap(size_t size) {
  std::vector<std::unique_ptr<void, decltype(&std::free)>> blocks;
  for (size_t offset = 0; offset + kHugePageBytes <= size; offset += kBlockBytes) {
    const size_t block_bytes = std::min(kBlockBytes, (size - offset) / kHugePageBytes * kHugePageBytes);
    touch_huge_pages(blocks.emplace_back(std::aligned_alloc(kHugePageBytes, block_bytes), std::free).get(),
                     block_bytes);
  }
}

void hold_pages(size_t size, const std::stop_token& stop) {
  void* const memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return;
  touch_huge_pages(memory, size, stop);
  std::latch is_stopped(1);
  const std::stop_callback on_stop(stop, [&] { is_stopped.count_down(); });
  is_stopped.wait();
  munmap(memory, size);
}

}  // namespace feedrelay::lab
