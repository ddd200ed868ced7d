#include "lab/emulator/prefault.h"

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <vector>

namespace feedrelay::lab {
namespace {

constexpr int kMaxMmapThresholdBytes = 32 << 20;
// The size of the heaps that glibc maps for a thread. It unmaps an empty one unless the top padding is that large.
constexpr int kThreadHeapBytes = 64 << 20;
constexpr size_t kHugePageBytes = size_t{2} << 20;
// Below the mmap threshold, even with the padding for alignment.
constexpr size_t kBlockBytes = size_t{28} << 20;

void touch_huge_pages(void* memory, size_t size) {
  madvise(memory, size, MADV_HUGEPAGE);
  madvise(memory, size, MADV_POPULATE_WRITE);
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

PageReserve::PageReserve(size_t size)
    : memory_(mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)), size_(size) {
  touch_huge_pages(memory_, size_);
}

PageReserve::~PageReserve() { munmap(memory_, size_); }

}  // namespace feedrelay::lab
