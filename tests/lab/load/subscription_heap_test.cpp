#include "lab/load/subscription_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <span>
#include <thread>

#include "core/base/random.h"

namespace feedrelay::lab {
namespace {

TEST(SubscriptionHeapTest, BlocksNeverOverlapAndFreedOnesAreUsedAgain) {
  SubscriptionHeap::reserve_heaps(1);
  SubscriptionHeap heap;
  Random random(1);
  std::vector<std::span<uint8_t>> blocks(40);
  size_t allocated_bytes = 0;
  for (int round = 0; round < 20'000; ++round) {
    const auto index = static_cast<uint8_t>(random.draw_bits() % blocks.size());
    std::span<uint8_t>& block = blocks[index];
    ASSERT_EQ(std::ranges::count(block, index), std::ssize(block));
    if (!block.empty()) heap.free_block(block.data());
    const size_t size = 1 + random.draw_bits() % (size_t{2} << random.draw_bits() % 12);
    auto* const memory = static_cast<uint8_t*>(heap.allocate_block(size));
    ASSERT_EQ(reinterpret_cast<uintptr_t>(memory) % alignof(std::max_align_t), 0);
    block = {memory, memory != nullptr ? size : 0};
    std::ranges::fill(block, index);
    allocated_bytes += block.size();
  }
  EXPECT_GT(allocated_bytes, 100 * SubscriptionHeap::kBytes);
}

TEST(SubscriptionHeapTest, AFullHeapAndOneWithoutMemoryRefuseABlock) {
  SubscriptionHeap::reserve_heaps(1);
  SubscriptionHeap heap;
  for (size_t count = 0; count < SubscriptionHeap::kBytes / 1024; ++count)
    ASSERT_NE(heap.allocate_block(1024), nullptr);
  EXPECT_EQ(heap.allocate_block(1), nullptr);
  EXPECT_EQ(SubscriptionHeap().allocate_block(1), nullptr);
}

TEST(SubscriptionHeapTest, ObjectsOfAnyNumberOutliveTheirHeapAndItsThread) {
  std::vector<std::unique_ptr<size_t>> objects;
  std::thread([&] {
    SubscriptionHeap::reserve_heaps(1);
    SubscriptionHeap heap;
    const SubscriptionHeap::Scope scope(&heap);
    while (objects.size() < 5000) objects.push_back(std::make_unique<size_t>(objects.size()));
  }).join();
  for (size_t index = 0; index < objects.size(); ++index) ASSERT_EQ(*objects[index], index);
}

}  // namespace
}  // namespace feedrelay::lab
