#include "media/switching/rtp_merger.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <numeric>

#include "core/base/random.h"
#include "core/base/rtp_sequence.h"
#include "media/rtp/rtp_numbering.h"

namespace feedrelay {
namespace {

constexpr Instant kStartTime{1h};
constexpr Duration kDelay = 2500ms;
constexpr int kPacketCount = 12'000;  // One per millisecond.

// Leg 1 is `skew` later than leg 0, which may be negative.
class RtpMergerTest : public testing::TestWithParam<int> {
 protected:
  void run_stream() {
    const std::array<int, 2> lags{std::max(-GetParam(), 0), std::max(GetParam(), 0)};
    Instant deadline = kNever;
    for (int time = first_time_; time < kPacketCount + 2000; ++time) {
      const Instant now = kStartTime + time * 1ms;
      for (const size_t leg : {1, 0}) {
        const int index = time - lags[leg];
        if (index < 0 || index >= kPacketCount || is_lost_(leg == get_early_leg(), index)) continue;
        InputPacket packet{now, Buffer(8)};
        std::memcpy(packet.payload.data(), &index, sizeof index);
        packet.rtp = make_header_(leg == get_early_leg(), index);
        merger_.add_packet(now, leg, std::move(packet));
        deadline = now;
      }
      if (now < deadline) continue;
      const size_t previous_count = output_.size();
      deadline = merger_.take_packets(now, kDelay, false, output_);
      for (const InputPacket& packet : std::span(output_).subspan(previous_count)) {
        ASSERT_LE(packet.arrival_time, now);
        const int index = load_integer<int>(packet.payload.data());
        const bool is_in_outage = index >= early_outage_.first && index < early_outage_.second;
        const Duration skew = is_in_outage ? std::abs(GetParam()) * 1ms : 0ms;
        ASSERT_LE(now - packet.arrival_time, get_merge_timeout(kDelay) + skew + 1ms);
      }
    }
  }

  size_t get_early_leg() const { return GetParam() < 0 ? 1 : 0; }

  // Every packet that either leg delivered is in the output once, in order, `lag` after the early leg's time for it.
  void expect_merged_stream(Duration lag = 0ms) {
    size_t output_index = 0;
    uint32_t lost_count = 0;
    for (int index = first_time_; index < kPacketCount; ++index) {
      if (is_lost_(true, index) && is_lost_(false, index)) {
        ++lost_count;
        continue;
      }
      ASSERT_LT(output_index, output_.size());
      const InputPacket& packet = output_[output_index++];
      ASSERT_EQ(load_integer<int>(packet.payload.data()), index);
      ASSERT_EQ(packet.lost_count, std::exchange(lost_count, 0));
      ASSERT_EQ((packet.arrival_time - kStartTime - lag) / 1ms, index);
    }
    EXPECT_EQ(output_index, output_.size());
  }

  static bool draw_loss(bool is_early, int index, double probability) {
    return index > 0 && Random(hash_text(std::to_string(index), is_early ? 1 : 2)).draw_fraction() < probability;
  }

  int first_time_ = 0;
  // A range of indexes. The early leg may return from it as the later one, so a hole's timeout runs from its delivery.
  std::pair<int, int> early_outage_;
  std::function<bool(bool is_early, int index)> is_lost_ = [](bool, int) { return false; };
  std::function<RtpHeader(bool is_early, int index)> make_header_ = [](bool, int index) {
    return RtpHeader{7, static_cast<uint16_t>(60'000 + index), static_cast<uint32_t>(index)};
  };
  RtpMerger merger_;
  InputPackets output_;
};

TEST(RtpMerger, ListsEachPacketThatWaitsForTheLaterLegOnce) {
  constexpr int kSkew = 400;
  RtpMerger merger;
  InputPackets output;
  std::vector<int> listed;
  for (int time = 0; time < 2300; ++time) {
    const Instant now = kStartTime + time * 1ms;
    for (const auto& [leg, index] : {std::pair(0U, time), std::pair(1U, time - kSkew)}) {
      if (index < 0 || (leg == 0 && index == 2000)) continue;
      InputPacket packet{now, Buffer(8)};
      packet.rtp = {7, static_cast<uint16_t>(index), static_cast<uint32_t>(index)};
      merger.add_packet(now, leg, std::move(packet));
    }
    merger.take_packets(now, kDelay, false, output);
    for (const auto& [packet, output_time] : merger.list_undecided_packets(now)) {
      listed.push_back(packet->rtp.value().sequence);
      EXPECT_EQ(output_time, kStartTime + listed.back() * 1ms);
    }
  }
  std::vector<int> expected(299);
  std::iota(expected.begin(), expected.end(), 2001);
  EXPECT_EQ(listed, expected);
}

TEST_P(RtpMergerTest, FillsEachLegsLossesFromTheOther) {
  is_lost_ = [](bool is_early, int index) { return draw_loss(is_early, index, 0.1); };
  run_stream();
  expect_merged_stream();
  EXPECT_EQ(merger_.get_skew(), GetParam() * 1ms);
  EXPECT_EQ(merger_.take_stray_count(), 0);
}

TEST_P(RtpMergerTest, FillsLossesFromALegThatHasDeliveredOneDamagedCopy) {
  if (GetParam() == 0) GTEST_SKIP() << "without a skew, either copy may be the first";
  is_lost_ = [](bool is_early, int index) { return is_early && index % 50 == 25; };
  make_header_ = [](bool is_early, int index) {
    return RtpHeader{7, static_cast<uint16_t>(index), static_cast<uint32_t>(!is_early && index == 2000 ? 0 : index)};
  };
  run_stream();
  expect_merged_stream();
  EXPECT_EQ(merger_.take_stray_count(), 1);
}

TEST_P(RtpMergerTest, KeepsItsTimesWhileTheLegsFailInTurn) {
  early_outage_ = {1000, 5000};
  is_lost_ = [](bool is_early, int index) {
    return (is_early ? index >= 1000 && index < 5000 : index >= 7000 && index < 11'000) || draw_loss(true, index, 0.01);
  };
  run_stream();
  expect_merged_stream();
}

TEST_P(RtpMergerTest, KeepsItsTimesWhenAnEarlierLegJoins) {
  is_lost_ = [](bool is_early, int index) { return is_early ? index < 3000 : index >= 8000; };
  run_stream();
  expect_merged_stream(std::abs(GetParam()) * 1ms);
}

TEST_P(RtpMergerTest, FollowsTheEarlyLegOfAStreamThatIsUnderWay) {
  if (std::abs(GetParam()) > 50) first_time_ = 1000;
  run_stream();
  expect_merged_stream();
  EXPECT_EQ(merger_.take_stray_count(), 0);
}

TEST_P(RtpMergerTest, FollowsRestartsOfTheSender) {
  make_header_ = [](bool, int index) {
    const auto sequence = static_cast<uint16_t>(index < 4000 ? index : index < 8000 ? index - 200 : index + 9000);
    return RtpHeader{index < 8000 ? 7U : 8U, sequence, static_cast<uint32_t>(index)};
  };
  is_lost_ = [](bool is_early, int index) {
    return is_early && (index % 4000 < 3 || index % 4000 > 3996) && index > 3;
  };
  run_stream();
  expect_merged_stream();
}

TEST_P(RtpMergerTest, DiscardsALegThatCarriesAnotherStream) {
  make_header_ = [](bool is_early, int index) { return RtpHeader{is_early ? 7U : 8U, static_cast<uint16_t>(index)}; };
  run_stream();
  for (size_t index = 0; index < kPacketCount; ++index) ASSERT_EQ(output_.at(index).rtp->source_id, 7);
  EXPECT_GT(merger_.take_stray_count(), kPacketCount / 2);
}

INSTANTIATE_TEST_SUITE_P(SkewMs, RtpMergerTest, testing::Values(0, 3, 50, -50, 450, -450));

// `get_delays` returns when a leg's packet arrives and when it is read, after its index in milliseconds, or nothing.
using LegDelays = std::optional<std::pair<Duration, Duration>>;
size_t count_merged_packets(const std::function<LegDelays(size_t leg, int index)>& get_delays,
                            const std::function<uint32_t(int index)>& get_source_id) {
  std::multimap<Instant, std::pair<size_t, InputPacket>> schedule;
  for (int index = 0; index < kPacketCount; ++index) {
    for (const size_t leg : {0, 1}) {
      const LegDelays delays = get_delays(leg, index);
      if (!delays) continue;
      InputPacket packet{kStartTime + index * 1ms + delays->first, Buffer(8)};
      packet.rtp = {get_source_id(index), static_cast<uint16_t>(index), static_cast<uint32_t>(index)};
      schedule.emplace(kStartTime + index * 1ms + delays->second, std::pair(leg, packet));
    }
  }
  RtpMerger merger;
  InputPackets output;
  for (Instant now = kStartTime; now < kStartTime + kPacketCount * 1ms + 2s; now += 1ms) {
    for (auto [entry, end] = schedule.equal_range(now); entry != end; ++entry)
      merger.add_packet(now, entry->second.first, entry->second.second);
    merger.take_packets(now, kDelay, false, output);
  }
  return output.size();
}

TEST(RtpMerger, RepairsFromALegThatReturnsByALongerRoute) {
  const auto get_delays = [](size_t leg, int index) -> LegDelays {
    if (leg == 1) return index >= 6000 && index % 20 == 0 ? LegDelays() : std::pair(300ms, 300ms);
    if (index < 3000) return std::pair(0ms, 0ms);
    return index < 6000 ? LegDelays() : std::pair(700ms, 700ms);
  };
  EXPECT_EQ(count_merged_packets(get_delays, [](int) { return 7; }), kPacketCount);
}

TEST(RtpMerger, RepeatsNothingOfALegsBacklogWhenTheOtherLegFails) {
  const auto get_delays = [](size_t leg, int index) -> LegDelays {
    if (leg == 0) return index < 4600 ? LegDelays(std::pair(0ms, 0ms)) : std::nullopt;
    const Duration delay = std::max(index < 2000 ? 0 : 4500 - index, 20) * 1ms;
    return std::pair(delay, delay);
  };
  EXPECT_EQ(count_merged_packets(get_delays, [](int) { return 7; }), kPacketCount);
}

// Each leg's SourceSelector holds the new source's packets for 500 ms.
TEST(RtpMerger, RepairsFromTheLaterLegAfterAChangeOfSource) {
  const auto get_delays = [](size_t leg, int index) -> LegDelays {
    if (leg == 0 && index >= 4000 && index % 20 == 10) return std::nullopt;
    const Duration skew = leg == 1 ? 300ms : 0ms;
    return std::pair(skew, skew + (index >= 4000 && index < 4500 ? (4500 - index) * 1ms : 0ms));
  };
  EXPECT_EQ(count_merged_packets(get_delays, [](int index) { return index < 4000 ? 7 : 8; }), kPacketCount);
}

// Leg 1 is 205 ms ahead. Each leg's RtpReorderBuffer holds its first packets for 200 ms.
TEST(RtpMerger, FollowsTheEarlyLegWhenTheFirstPacketsWereBuffered) {
  RtpMerger merger;
  for (int index = 0; index < 250; ++index) {
    for (const size_t leg : {0, 1}) {
      InputPacket packet{kStartTime + index * 1ms, Buffer(8)};
      const auto sequence = static_cast<uint16_t>(index + (leg == 1 ? 205 : 0));
      packet.rtp = {7, sequence, sequence};
      merger.add_packet(kStartTime + std::max(index, 200) * 1ms, leg, std::move(packet));
    }
  }
  InputPackets output;
  merger.take_packets(kStartTime + 2s, kDelay, false, output);
  ASSERT_FALSE(output.empty());
  EXPECT_EQ(output.back().arrival_time, kStartTime + 249ms);
}

// Leg 0 lacks packet 1, and the deadline of that hole passes during a stall.
class RtpMergerStallTest : public testing::Test {
 protected:
  RtpMergerStallTest() {
    add_packet(0ms, 0, 0, 0ms);
    add_packet(2ms, 0, 2, 2ms);
    take_packets(300ms);
    merger_.note_stall(kStartTime + 600ms, 300ms);
    take_packets(600ms);
  }
  void add_packet(Duration read_time, size_t leg_index, uint16_t sequence, Duration arrival_time) {
    InputPacket packet{kStartTime + arrival_time, Buffer(8)};
    packet.rtp = {7, sequence, sequence};
    merger_.add_packet(kStartTime + read_time, leg_index, std::move(packet));
  }
  void take_packets(Duration time) { merger_.take_packets(kStartTime + time, kDelay, false, output_); }

  RtpMerger merger_;
  InputPackets output_;
};

TEST_F(RtpMergerStallTest, RepairsFromWhatTheLaterLegHasQueued) {
  for (uint16_t sequence = 0; sequence < 3; ++sequence) add_packet(601ms, 1, sequence, 400ms + sequence * 1ms);
  take_packets(601ms);
  EXPECT_EQ(output_.size(), 3);
}

TEST_F(RtpMergerStallTest, AFurtherStallDoesNotPostponeTheHoleAgain) {
  merger_.note_stall(kStartTime + 700ms, 100ms);
  take_packets(700ms);
  EXPECT_EQ(output_.size(), 2);
}

EpochId make_epoch_with_base(uint16_t base) { return EpochId{uint64_t{base} << 48 | 1}; }

TEST(RtpMerger, CountsNoLossForParityThatEitherLegHasReceived) {
  RtpMerger merger;
  const auto add_packet = [&](size_t leg, uint16_t sequence, std::vector<uint16_t> parity_sequences) {
    merger.add_packet(kStartTime, leg,
                      {.arrival_time = kStartTime,
                       .payload = Buffer(8, static_cast<uint8_t>(sequence)),
                       .rtp = RtpHeader{7, sequence},
                       .parity_sequences = std::move(parity_sequences)});
  };
  // 1, 2 and 6 are parity, and both legs have lost 5.
  add_packet(0, 0, {});
  add_packet(0, 4, {1});
  add_packet(0, 7, {6});
  add_packet(1, 0, {});
  add_packet(1, 3, {2});
  add_packet(1, 7, {6});
  InputPackets output;
  merger.take_packets(kStartTime + 1s, kDelay, true, output);
  std::vector<uint32_t> lost_counts;
  for (const InputPacket& packet : output) lost_counts.push_back(packet.lost_count);
  EXPECT_EQ(lost_counts, (std::vector<uint32_t>{0, 0, 0, 1}));
}

TEST(RtpNumbering, DoesNotDependOnWhereASubscriberStarts) {
  RtpNumbering first;
  EXPECT_EQ(first.assign_sequence({make_epoch_with_base(65'530), 3}), 65'533);
  EXPECT_EQ(first.assign_sequence({make_epoch_with_base(65'530), 10}), 4);
  EXPECT_EQ(first.assign_sequence({make_epoch_with_base(9), 0}), 9);
  EXPECT_EQ(RtpNumbering().assign_sequence({make_epoch_with_base(9), 0}), 9);
  EXPECT_EQ(first.assign_sequence({make_epoch_with_base(20'000), 0}), 20'000);
}

TEST(RtpNumbering, AgreesWithATwinAfterAGapOfAnyLengthAcrossEpochs) {
  for (const uint64_t gap_size : {1, 32'767, 32'768, 40'000, 65'535, 65'536, 1'000'000}) {
    RtpNumbering numbering;
    numbering.assign_sequence({make_epoch_with_base(500), 20});
    numbering.skip_packets(gap_size);
    const auto expected = static_cast<uint16_t>(521 + gap_size);
    EXPECT_EQ(numbering.assign_sequence({make_epoch_with_base(expected - 1), 1}), expected) << gap_size;
  }
}

// The ingests did not get the last packets that the heartbeat announced, so the new epoch reuses their numbers.
TEST(RtpNumbering, KeepsNumbersThatOnlyAGapHasUsed) {
  RtpNumbering numbering;
  numbering.assign_sequence({make_epoch_with_base(500), 20});
  numbering.skip_packets(5);
  EXPECT_EQ(numbering.assign_sequence({make_epoch_with_base(521), 0}), 521);
}

TEST(RtpNumbering, RenumbersAnEpochThatStepsBackWithinOneSource) {
  RtpNumbering numbering;
  EXPECT_EQ(numbering.assign_sequence({make_epoch_with_base(500), 20}), 520);
  EXPECT_EQ(numbering.assign_sequence({make_epoch_with_base(100), 0}), 521);
  EXPECT_EQ(numbering.assign_sequence({make_epoch_with_base(100), 1}), 522);
  EXPECT_EQ(numbering.take_discontinuity(), RtpDiscontinuity::kRenumbered);
  EXPECT_EQ(numbering.assign_sequence({make_epoch_with_base(523), 0}), 523);
  EXPECT_EQ(numbering.assign_sequence({make_epoch_with_base(523), 1, WallTime{1h}}), 524);
  EXPECT_EQ(numbering.take_discontinuity(), std::nullopt);
}

// The publisher has failed before it skipped the numbers, has drawn the same SSRC again, or has an outdated spool.
TEST(RtpNumbering, AgreesWithALaterSubscriberAgainIfNoPublisherSkipsTheRepeatedNumbers) {
  RtpNumbering numbering;
  numbering.assign_sequence({make_epoch_with_base(500), 20, WallTime{1h}});
  EXPECT_EQ(numbering.assign_sequence({make_epoch_with_base(100), 0, WallTime{1h}}), 521);
  EXPECT_EQ(numbering.assign_sequence({make_epoch_with_base(101), 0, WallTime{1h + kMaxRtpRenumberingTime}}), 522);
  EXPECT_EQ(numbering.take_discontinuity(), RtpDiscontinuity::kRenumbered);
  const PacketHeader header{make_epoch_with_base(101), 1, WallTime{1h + kMaxRtpRenumberingTime + 1ms}};
  EXPECT_EQ(numbering.assign_sequence(header), RtpNumbering().assign_sequence(header));
  EXPECT_EQ(numbering.take_discontinuity(), RtpDiscontinuity::kStepBack);
}

TEST(RtpNumbering, AgreesWithALaterSubscriberAfterAStepBack) {
  const PacketHeader previous{EpochId{set_rtp_position(1, 20, {3, 520})}, 20};
  const PacketHeader header{EpochId{set_rtp_position(1, 0, {4, 100})}, 0};
  RtpNumbering numbering;
  EXPECT_EQ(numbering.assign_sequence(previous), 520);
  EXPECT_EQ(numbering.assign_sequence(header), 100);
  EXPECT_EQ(numbering.take_discontinuity(), RtpDiscontinuity::kStepBack);
  EXPECT_EQ(RtpNumbering().assign_sequence(header), 100);
  EXPECT_NE(get_rtp_source_id(7, header.epoch), get_rtp_source_id(7, previous.epoch));
}

}  // namespace
}  // namespace feedrelay
