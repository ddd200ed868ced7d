// Keeps the small heap blocks of one subscriber together, so that they can be loaded into the CPU cache at once.
// A load thread finds a subscriber's few dozen blocks in main memory, and each miss reveals only the next pointer.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace feedrelay::lab {

// While a heap is active on a thread, operator new allocates from it as far as it has room. Its blocks may outlive it,
// and any thread may delete them, but only a block that is deleted while its heap is active is used again.
class SubscriptionHeap {
 public:
  static constexpr size_t kBytes = 32 << 10;

  // Makes `heap`, or none if that is null, the active one of this thread for as long as it exists.
  class Scope {
   public:
    explicit Scope(SubscriptionHeap* heap);
    Scope(const Scope&) = delete;
    ~Scope();

   private:
    SubscriptionHeap* previous_;
  };

  // Provides the memory of this thread's next `count` heaps, and touches it. A heap beyond those has no room.
  static void reserve_heaps(size_t count);

  SubscriptionHeap();
  SubscriptionHeap(const SubscriptionHeap&) = delete;

  // Null if it has no room.
  void* allocate_block(size_t size);
  // Does nothing unless `block` is in this heap.
  void free_block(const void* block);
  // Starts to load all blocks into the CPU cache.
  void prefetch_blocks() const;

 private:
  static constexpr size_t kUnitBytes = 32;
  static constexpr size_t kUnitCount = kBytes / kUnitBytes;
  static constexpr size_t kWordBits = 64;
  using Bitmap = std::array<uint64_t, kUnitCount / kWordBits>;

  uint8_t* memory_ = nullptr;
  Bitmap used_units_{};
  Bitmap last_units_{};  // Of each block.
};

}  // namespace feedrelay::lab
