#include "lab/load/subscription_heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <new>
#include <span>
#include <utility>

#include "core/base/error.h"

namespace feedrelay::lab {
namespace {

// Address space for the heaps of the whole process. It is never unmapped.
constexpr size_t kRegionBytes = size_t{16} << 30;
constexpr size_t kMaxBlockBytes = 4096;

std::atomic<uintptr_t> region_address = 0;
thread_local constinit SubscriptionHeap* active_heap = nullptr;
thread_local constinit std::span<uint8_t> reserved_memory;

[[maybe_unused]] bool is_in_region(const void* block) {
  const uintptr_t address = region_address.load(std::memory_order_relaxed);
  return address != 0 && reinterpret_cast<uintptr_t>(block) - address < kRegionBytes;
}

// The first bit from `index` on that is set after an exclusive or with `inversion`, or else the number of bits.
template <size_t kWordCount>
size_t find_bit(const std::array<uint64_t, kWordCount>& words, size_t index, uint64_t inversion) {
  for (; index < kWordCount * 64; index += 64 - index % 64) {
    if (const uint64_t bits = (words[index / 64] ^ inversion) >> (index % 64); bits != 0)
      return index + static_cast<size_t>(std::countr_zero(bits));
  }
  return kWordCount * 64;
}

template <size_t kWordCount>
void flip_bits(std::array<uint64_t, kWordCount>& words, size_t begin, size_t end) {
  for (; begin < end; begin += 64 - begin % 64)
    words[begin / 64] ^= (~uint64_t{0} >> (64 - std::min<size_t>(end - begin, 64))) << (begin % 64);
}

}  // namespace

SubscriptionHeap::Scope::Scope(SubscriptionHeap* heap) : previous_(std::exchange(active_heap, heap)) {}
SubscriptionHeap::Scope::~Scope() { active_heap = previous_; }

void SubscriptionHeap::reserve_heaps(size_t count) {
  static void* const region =
      mmap(nullptr, kRegionBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  static std::atomic<size_t> taken_bytes = 0;
  const size_t offset = taken_bytes.fetch_add(count * kBytes);
  if (region == MAP_FAILED || offset + count * kBytes > kRegionBytes) return;
  region_address = reinterpret_cast<uintptr_t>(region);
  reserved_memory = {static_cast<uint8_t*>(region) + offset, count * kBytes};
  madvise(region, kRegionBytes, MADV_HUGEPAGE);
  std::ranges::fill(reserved_memory, 0);
}

SubscriptionHeap::SubscriptionHeap() {
  if (reserved_memory.empty()) return;
  memory_ = reserved_memory.data();
  reserved_memory = reserved_memory.subspan(kBytes);
}

// First fit, which keeps the blocks that last close together.
void* SubscriptionHeap::allocate_block(size_t size) {
  if (memory_ == nullptr || size > kMaxBlockBytes) return nullptr;
  const size_t unit_count = (std::max<size_t>(size, 1) + kUnitBytes - 1) / kUnitBytes;
  for (size_t end = 0; end < kUnitCount;) {
    const size_t begin = find_bit(used_units_, end, ~uint64_t{0});
    end = find_bit(used_units_, begin, 0);
    if (end - begin < unit_count) continue;
    flip_bits(used_units_, begin, begin + unit_count);
    flip_bits(last_units_, begin + unit_count - 1, begin + unit_count);
    return memory_ + begin * kUnitBytes;
  }
  return nullptr;
}

void SubscriptionHeap::free_block(const void* block) {
  const size_t begin = (reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(memory_)) / kUnitBytes;
  if (memory_ == nullptr || begin >= kUnitCount) return;
  const size_t last = find_bit(last_units_, begin, 0);
  FEEDRELAY_CHECK(last < find_bit(used_units_, begin, ~uint64_t{0}));
  flip_bits(used_units_, begin, last + 1);
  flip_bits(last_units_, last, last + 1);
}

void SubscriptionHeap::prefetch_blocks() const {
  constexpr uint64_t kFirstUnitOfEachLine = 0x5555'5555'5555'5555;
  for (size_t index = 0; index < used_units_.size(); ++index) {
    const uint64_t word = used_units_[index];
    for (uint64_t lines = (word | word >> 1) & kFirstUnitOfEachLine; lines != 0; lines &= lines - 1)
      __builtin_prefetch(memory_ + (index * kWordBits + static_cast<size_t>(std::countr_zero(lines))) * kUnitBytes, 0,
                         2);
  }
}

}  // namespace feedrelay::lab

// A sanitizer has to see every block, and replaces these itself.
#ifndef FEEDRELAY_HAS_SANITIZER

void* operator new(size_t size) {
  feedrelay::lab::SubscriptionHeap* const heap = feedrelay::lab::active_heap;
  void* block = heap != nullptr ? heap->allocate_block(size) : nullptr;
  if (block == nullptr) block = std::malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept {
  if (!feedrelay::lab::is_in_region(block)) {
    std::free(block);
  } else if (feedrelay::lab::active_heap != nullptr) {
    feedrelay::lab::active_heap->free_block(block);
  }
}

void operator delete(void* block, size_t /*size*/) noexcept { operator delete(block); }

#endif
