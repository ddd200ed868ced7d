#include "core/wire/chunk_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <thread>

namespace feedrelay {
namespace {

constexpr size_t kSlabBytes = ChunkPool::kSlabBytes;
constexpr size_t kChunksPerSlab = kSlabBytes / kPacketChunkBytes;

bool is_resident(void* chunk) {
  unsigned char state = 0;
  return mincore(chunk, 1, &state) == 0 && (state & 1) != 0;
}

bool is_filled_with(const void* chunk, uint8_t value) {
  const auto* bytes = static_cast<const uint8_t*>(chunk);
  return bytes[0] == value && std::memcmp(bytes, bytes + 1, kPacketChunkBytes - 1) == 0;
}

// The parameter says whether the pool reuses pages.
class ChunkPoolTest : public testing::TestWithParam<bool> {
 protected:
  ChunkPoolTest() {
    if (!GetParam()) pool_.prevent_page_reuse();
  }

  std::vector<void*> take_slabs(size_t slab_count) {
    std::vector<void*> chunks(slab_count * kChunksPerSlab);
    for (void*& chunk : chunks) chunk = std::memset(pool_.take_chunk(), 7, kPacketChunkBytes);
    return chunks;
  }

  void return_chunks(const std::vector<void*>& chunks) {
    for (void* chunk : chunks) pool_.return_chunk(chunk);
  }

  ChunkPool pool_;
};

INSTANTIATE_TEST_SUITE_P(PageReuse, ChunkPoolTest, testing::Bool());

TEST_P(ChunkPoolTest, TrimsOnlyWhatWasSpareForAWholeInterval) {
  return_chunks(take_slabs(10));
  pool_.trim(2 * kSlabBytes);
  EXPECT_EQ(pool_.get_usage().total_bytes, 10 * kSlabBytes);
  return_chunks(take_slabs(3));
  pool_.trim(2 * kSlabBytes);
  EXPECT_EQ(pool_.get_usage().total_bytes, 5 * kSlabBytes);
  pool_.trim(2 * kSlabBytes);
  EXPECT_EQ(pool_.get_usage().total_bytes, 2 * kSlabBytes);
  EXPECT_EQ(pool_.get_usage().spare_bytes, 2 * kSlabBytes);
}

TEST_P(ChunkPoolTest, AnOldChunkKeepsItsContentAndNotTheRestOfItsSlab) {
  std::vector<void*> chunks = take_slabs(1);
  void* old_chunk = chunks[3];
  std::erase(chunks, old_chunk);
  return_chunks(chunks);
  // Less than a slab of spare memory is never trimmed.
  pool_.add_touched_slab();
  pool_.add_touched_slab();
  for (int interval = 0; interval < 4; ++interval) pool_.trim(0);
  const ChunkPool::Usage usage = pool_.get_usage();
  EXPECT_LT(usage.spare_bytes, kSlabBytes);
  EXPECT_EQ(usage.total_bytes, kPacketChunkBytes + usage.spare_bytes);
  EXPECT_EQ(std::ranges::count_if(chunks, is_resident) * kPacketChunkBytes, usage.spare_bytes);
  EXPECT_TRUE(is_filled_with(old_chunk, 7));
  pool_.return_chunk(old_chunk);
  EXPECT_EQ(pool_.get_usage().total_bytes, pool_.get_usage().spare_bytes);
}

TEST_P(ChunkPoolTest, ShrinksAroundOldChunksInEverySlab) {
  const std::vector<void*> chunks = take_slabs(16);
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (index % kChunksPerSlab != 0) pool_.return_chunk(chunks[index]);
  }
  for (int interval = 0; interval < 4; ++interval) pool_.trim(0);
  EXPECT_LT(pool_.get_usage().total_bytes, 16 * kPacketChunkBytes + kSlabBytes);
  EXPECT_LT(std::ranges::count_if(chunks, is_resident), 16 + kChunksPerSlab);
}

TEST_P(ChunkPoolTest, WritesOldPagesAgainOnlyIfItMay) {
  return_chunks(take_slabs(1));
  EXPECT_TRUE(is_filled_with(pool_.take_chunk(), GetParam() ? 7 : 0));
  EXPECT_EQ(pool_.get_usage().total_bytes, kSlabBytes);
}

TEST_P(ChunkPoolTest, AShortageEndsTheWait) {
  pool_.add_touched_slab();
  std::jthread waiter([&] { pool_.wait_for_shortage(kSlabBytes, 24h, {}); });
  EXPECT_TRUE(is_resident(pool_.take_chunk()));
}

TEST_P(ChunkPoolTest, TrimmingDamagesNoChunkOfOtherThreads) {
  const std::jthread trimmer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      pool_.trim(0);
      std::this_thread::sleep_for(100us);
    }
  });
  std::vector<std::jthread> workers;
  for (uint8_t value = 1; value <= 3; ++value) {
    workers.emplace_back([this, value] {
      std::deque<void*> chunks;
      for (size_t step = 0; step < 400; ++step) {
        chunks.push_back(std::memset(pool_.take_chunk(), value, kPacketChunkBytes));
        for (; chunks.size() > 39 - step % 40; chunks.pop_front()) {
          EXPECT_TRUE(is_filled_with(chunks.front(), value));
          pool_.return_chunk(chunks.front());
        }
      }
    });
  }
}

}  // namespace
}  // namespace feedrelay
