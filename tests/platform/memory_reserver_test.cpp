#include "platform/memory_reserver.h"

#include <gtest/gtest.h>

#include "platform/clock.h"

namespace feedrelay {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;
constexpr DataRate kBitrate = DataRate::from_mbps(8);
// Any host supplies the memory of kBitrate within this delay.
constexpr Duration kDelay = 60s;

bool wait_for_total_bytes(const ChunkPool& pool, size_t total_bytes) {
  const Instant deadline = read_monotonic_clock() + 60s;
  while (pool.get_usage().total_bytes < total_bytes && read_monotonic_clock() < deadline)
    std::this_thread::sleep_for(1ms);
  return pool.get_usage().total_bytes >= total_bytes;
}

TEST(ComputeSpareBytes, CoversWhatHalfOfTheSupplyLeavesMissingAfterOneDelay) {
  const DataRate slow_rate{200.0 * kMebibyte};
  EXPECT_EQ(compute_spare_bytes(4000 * kMebibyte, 2s, DataRate{5000.0 * kMebibyte}), 16 * kMebibyte);
  EXPECT_EQ(compute_spare_bytes(4000 * kMebibyte, 2s, slow_rate), 3816 * kMebibyte);
  EXPECT_EQ(compute_spare_bytes(4000 * kMebibyte, 2s, {}), 4000 * kMebibyte);
  EXPECT_EQ(compute_spare_bytes(3 * kMebibyte, 2s, slow_rate), 3 * kMebibyte);
}

TEST(MemoryReserver, FollowsTheUsedMemoryAndNotTheDeclaredBitrate) {
  ChunkPool pool;
  const MemoryReserver reserver(pool, kBitrate, kDelay, false, 100 * kMebibyte);
  reserver.wait_until_ready(60s);
  EXPECT_EQ(pool.get_usage().total_bytes, 16 * kMebibyte);
  for (size_t bytes = 0; bytes < 9 * kMebibyte; bytes += kPacketChunkBytes) pool.take_chunk();
  EXPECT_TRUE(wait_for_total_bytes(pool, 24 * kMebibyte));
  EXPECT_EQ(pool.get_usage().total_bytes, 24 * kMebibyte);
}

TEST(MemoryReserver, ReservesAllDeclaredFeedsOnRequest) {
  ChunkPool pool;
  const MemoryReserver reserver(pool, kBitrate, kDelay, true, 100 * kMebibyte);
  reserver.wait_until_ready(60s);
  EXPECT_EQ(pool.get_usage().spare_bytes, 62 * kMebibyte);
}

TEST(MemoryReserver, StaysWithinTheLimitOfSpareMemory) {
  ChunkPool pool;
  const MemoryReserver reserver(pool, kBitrate, kDelay, true, 6 * kMebibyte);
  reserver.wait_until_ready(60s);
  EXPECT_EQ(pool.get_usage().total_bytes, 6 * kMebibyte);
}

}  // namespace
}  // namespace feedrelay
