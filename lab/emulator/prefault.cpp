#include "lab/emulator/prefault.h"

#include <malloc.h>
#include <sys/mman.h>

#include <vector>

#include "base/bytes.h"

namespace feedrelay::lab {
namespace {

constexpr int kMaxMmapThresholdBytes = 32 << 20;
constexpr size_t kBlockBytes = size_t{64} << 10;

}  // namespace

void keep_heap_memory() {
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_THRESHOLD, kMaxMmapThresholdBytes);
}

void prefault_heap(size_t size) {
  std::vector<Buffer> blocks(1 + size / kBlockBytes);
  for (Buffer& block : blocks) block.resize(kBlockBytes);
  // glibc unmaps a thread's heaps from the last one backwards, for as long as they are empty.
  thread_local Buffer last_block;
  last_block = std::move(blocks.back());
}

PageReserve::PageReserve(size_t size)
    : memory_(mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)), size_(size) {
  madvise(memory_, size_, MADV_HUGEPAGE);
  madvise(memory_, size_, MADV_POPULATE_WRITE);
}

PageReserve::~PageReserve() { munmap(memory_, size_); }

}  // namespace feedrelay::lab
