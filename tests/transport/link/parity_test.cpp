#include "transport/link/parity.h"

#include <gtest/gtest.h>

#include <cmath>

#include "core/base/random.h"
#include "core/wire/media_key.h"
#include "transport/link/redundancy.h"

namespace feedrelay {
namespace {

constexpr EpochId kEpoch{7};

class ParityTest : public testing::Test {
 protected:
  PacketRef make_packet(Sequence sequence, size_t payload_size) {
    const PacketHeader header{kEpoch, sequence, WallTime(1s) + 1ms * static_cast<int64_t>(sequence), sequence % 5 == 0};
    return Packet::seal(header, Buffer(payload_size), key_);
  }
  std::vector<PacketRef> restore_packets(WallTime expiry = {}) {
    return decoder_.restore_packets(kEpoch, ring_, expiry);
  }

  MediaKey key_ = MediaKey::generate();
  PacketRing ring_;
  ParityDecoder decoder_;
};

TEST_F(ParityTest, RestoresAnyLossFromAsManyRowsAndNoFewer) {
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    ring_.clear();
    std::vector<PacketRef> block;
    std::vector<PacketRef> lost;
    const double loss = random.draw_fraction();
    for (Sequence sequence = 100; sequence < 100 + kMaxBlockSpan; sequence += 1 + random.draw_index(1 + trial % 3)) {
      block.push_back(make_packet(sequence, random.draw_index(trial % 2 == 0 ? kMaxCodedPayloadBytes + 1 : 3)));
      if (random.draw_fraction() < loss) {
        lost.push_back(block.back());
      } else {
        ring_.insert(*block.back());
      }
    }
    std::vector<PacketRef> rows = encode_parity(block, kMaxParityRows);
    for (size_t count = 0; count < lost.size(); ++count) {
      ASSERT_TRUE(restore_packets().empty());
      std::swap(rows[count], rows[count + random.draw_index(rows.size() - count)]);
      decoder_.add_row(*rows[count], ring_);
      decoder_.add_row(*rows[count], ring_);
    }
    const std::vector<PacketRef> restored = restore_packets();
    ASSERT_EQ(restored.size(), lost.size());
    for (size_t index = 0; index < lost.size(); ++index)
      EXPECT_EQ(restored[index]->get_digest(), lost[index]->get_digest());
    EXPECT_EQ(decoder_.get_block_count(), 0U);
  }
}

TEST_F(ParityTest, UsesPacketsThatArriveAfterTheRows) {
  const std::vector block{make_packet(1, 100), make_packet(2, 100)};
  decoder_.add_row(*encode_parity(block, 1).front(), ring_);
  EXPECT_TRUE(restore_packets().empty());
  ring_.insert(*block[1]);
  EXPECT_EQ(restore_packets().at(0)->get_digest(), block[0]->get_digest());
}

TEST_F(ParityTest, IgnoresARowThatIsShorterThanAHeldPacket) {
  ring_.insert(*make_packet(1, 1000));
  decoder_.add_row(*encode_parity(std::vector{make_packet(1, 10), make_packet(2, 10)}, 1).front(), ring_);
  EXPECT_TRUE(restore_packets().empty());
}

TEST_F(ParityTest, LimitsAndExpiresIncompleteBlocks) {
  for (Sequence sequence = 0; sequence < 2 * ParityDecoder::kMaxBlockCount; ++sequence)
    decoder_.add_row(*encode_parity(std::vector{make_packet(sequence, 1), make_packet(sequence + 1, 1)}, 1)[0], ring_);
  EXPECT_EQ(decoder_.get_block_count(), ParityDecoder::kMaxBlockCount);
  EXPECT_TRUE(restore_packets(WallTime(1h)).empty());
  EXPECT_EQ(decoder_.get_block_count(), 0U);
}

TEST(RedundancyTest, SpareRowsMatchTheBinomialTail) {
  EXPECT_EQ(count_spare_rows(1, 0.03), 6U);
  for (const size_t packet_count : {2, 10, 64}) {
    for (const double loss : {0.02, 0.05, 0.3}) {
      const auto spare_count = static_cast<double>(count_spare_rows(packet_count, loss));
      const double total = static_cast<double>(packet_count) + spare_count;
      double tail = 0;
      for (double lost = spare_count + 1; lost <= total; ++lost) {
        tail += std::exp(std::lgamma(total + 1) - std::lgamma(lost + 1) - std::lgamma(total - lost + 1) +
                         lost * std::log(loss) + (total - lost) * std::log1p(-loss));
      }
      EXPECT_LT(tail, 2e-10);
      EXPECT_GT(tail, 1e-12);
    }
  }
}

TEST(RedundancyTest, BurstsOfLossAddRowsOnlyToLargeBlocks) {
  EXPECT_EQ(count_spare_rows(1, 0.03, 10), count_spare_rows(1, 0.03));
  EXPECT_EQ(count_spare_rows(50, 0.03, 1.2), count_spare_rows(50, 0.03));
  EXPECT_EQ(count_spare_rows(50, 0.03, 10), 10 * count_spare_rows(5, 0.03));
}

TEST(RedundancyTest, EstimatesTheMeanBurstLengthFromCounts) {
  constexpr double kLoss = 0.03;
  constexpr int kPacketsPerSample = 200;
  for (const double burst_length : {1, 3, 10}) {
    Random random(1);
    LossBurstEstimator estimator;
    bool is_lost = false;
    for (int sample = 0; sample < 2000; ++sample) {
      double lost_count = 0;
      for (int index = 0; index < kPacketsPerSample; ++index) {
        is_lost = random.draw_fraction() < (is_lost ? 1 - 1 / burst_length : kLoss / (1 - kLoss) / burst_length);
        lost_count += is_lost ? 1 : 0;
      }
      estimator.add_sample(1, lost_count, kLoss * kPacketsPerSample);
    }
    EXPECT_NEAR(estimator.get_burst_length(), burst_length, 0.2 * burst_length);
    EXPECT_EQ(estimator.is_significant_excess(120, 65), burst_length < 5);
  }
}

TEST(RedundancyTest, RowsCoverTheCutOfAnyOnePath) {
  EXPECT_EQ(distribute_rows({1}, {0, 48}, 60), (PathCounters{0, 12}));
  EXPECT_EQ(distribute_rows({0, 1}, {48}, 60), (PathCounters{12, 60}));
  EXPECT_EQ(distribute_rows({0, 1, 2}, {48}, 60), (PathCounters{0, 30, 30}));
}

}  // namespace
}  // namespace feedrelay
