#include "media/file/stream_pacer.h"

#include <gtest/gtest.h>

#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

constexpr uint64_t kTicksPerMillisecond = 27'000;
constexpr uint64_t kPcrModulus = uint64_t{300} << 33;

class StreamPacerTest : public testing::Test {
 protected:
  // Adds three chunks without a PCR and one with it, and returns the last one's time in milliseconds.
  double add_interval(Duration now, uint64_t pcr) {
    for (int index = 0; index < 3; ++index) pacer_.add_chunk(Instant(now), build_ts_packet({}), packets_);
    pacer_.add_chunk(Instant(now), build_ts_packet({.pid = kVideoPid, .pcr = pcr % kPcrModulus}), packets_);
    return get_time(0);
  }
  double get_time(size_t index_from_end) const {
    return to_milliseconds(packets_[packets_.size() - 1 - index_from_end].arrival_time.time_since_epoch());
  }

  StreamPacer pacer_{DataRate{188'000}};  // One packet per millisecond.
  InputPackets packets_;
};

TEST_F(StreamPacerTest, SpreadsChunksBetweenPcrsAcrossTheWrap) {
  const uint64_t first_pcr = kPcrModulus - 50 * kTicksPerMillisecond;
  const double start = add_interval(0ms, first_pcr);
  EXPECT_NEAR(add_interval(0ms, first_pcr + 40 * kTicksPerMillisecond), start + 40, 0.01);
  EXPECT_NEAR(add_interval(0ms, first_pcr + 120 * kTicksPerMillisecond), start + 120, 0.01);
  EXPECT_NEAR(get_time(1), start + 100, 0.01);
}

TEST_F(StreamPacerTest, KeepsThePreviousRateAcrossASplice) {
  add_interval(0ms, 1000 * kTicksPerMillisecond);
  const double start = add_interval(0ms, 1040 * kTicksPerMillisecond);
  EXPECT_NEAR(add_interval(0ms, 0), start + 40, 0.01);
  EXPECT_NEAR(add_interval(0ms, 3'600'000 * kTicksPerMillisecond), start + 80, 0.01);
}

TEST_F(StreamPacerTest, FollowsPcrsThatAreSecondsApart) {
  const double start = add_interval(0ms, 0);
  EXPECT_NEAR(add_interval(0ms, 4000 * kTicksPerMillisecond), start + 4000, 0.01);
  EXPECT_NEAR(add_interval(0ms, 9000 * kTicksPerMillisecond), start + 9000, 0.01);
}

TEST_F(StreamPacerTest, FollowsPcrsThatAreSecondsApartWhenTheBitrateFalls) {
  const double start = add_interval(0ms, 0);
  for (int index = 0; index < 1000; ++index) pacer_.add_chunk(Instant(), build_ts_packet({}), packets_);
  for (const int time : {3000, 6000, 9000})
    EXPECT_NEAR(add_interval(0ms, time * kTicksPerMillisecond), start + time, 0.01);
}

TEST_F(StreamPacerTest, ReportsHowLongItHoldsTheChunksThatWaitForAPcr) {
  add_interval(0ms, 0);
  add_interval(0ms, 1000 * kTicksPerMillisecond);
  EXPECT_EQ(pacer_.estimate_hold_time(), 0s);
  pacer_.add_chunk(Instant(), build_ts_packet({}), packets_);
  EXPECT_GT(pacer_.estimate_hold_time(), 500ms);
}

TEST_F(StreamPacerTest, FollowsPcrsThatAreMegabytesApart) {
  const double start = add_interval(0ms, 0);
  const Buffer null_packet = build_ts_packet({});
  for (int index = 0; index < 30'000; ++index) pacer_.add_chunk(Instant(), null_packet, packets_);
  EXPECT_NEAR(add_interval(0ms, 1000 * kTicksPerMillisecond), start + 1000, 0.1);
}

TEST_F(StreamPacerTest, KeepsThePreviousRateAcrossAShortForwardSplice) {
  add_interval(0ms, 0);
  const double start = add_interval(0ms, 40 * kTicksPerMillisecond);
  EXPECT_NEAR(add_interval(0ms, 5000 * kTicksPerMillisecond), start + 40, 0.01);
  Buffer packet = build_ts_packet({.pid = kVideoPid, .pcr = 6000 * kTicksPerMillisecond});
  tsaf_set_discontinuity(packet.data());
  pacer_.add_chunk(Instant(), packet, packets_);
  EXPECT_NEAR(get_time(0), start + 50, 0.01);
}

TEST_F(StreamPacerTest, CatchesUpGraduallyAfterAStall) {
  const double start = add_interval(0ms, 0);
  EXPECT_NEAR(add_interval(500ms, 44 * kTicksPerMillisecond), 540, 0.01);
  for (uint64_t index = 2; index < 200; ++index) add_interval(500ms, index * 44 * kTicksPerMillisecond);
  EXPECT_NEAR(get_time(0), start + 199 * 44, 0.01);
}

TEST_F(StreamPacerTest, CatchesUpAcrossRestartsThatContinueThePcr) {
  const double start = add_interval(0ms, 0);
  for (uint64_t index = 1; index < 200; ++index) {
    pacer_.restart_schedule();
    pacer_.add_chunk(Instant(500ms), build_ts_packet({}), packets_);
    pacer_.flush(Instant(500ms), packets_);
    add_interval(500ms, index * 44 * kTicksPerMillisecond);
  }
  EXPECT_NEAR(get_time(0), start + 199 * 44, 0.01);
}

TEST_F(StreamPacerTest, DoesNotCatchUpAfterARestartWithAnotherPcr) {
  add_interval(0ms, 1000 * kTicksPerMillisecond);
  pacer_.restart_schedule();
  const double start = add_interval(5s, 0);
  EXPECT_NEAR(add_interval(5s, 44 * kTicksPerMillisecond), start + 44, 0.01);
}

TEST_F(StreamPacerTest, CatchesUpCompletelyAfterALongStall) {
  const double start = add_interval(0ms, 0);
  for (uint64_t index = 1; index < 2000; ++index) add_interval(4s, index * 44 * kTicksPerMillisecond);
  EXPECT_NEAR(get_time(0), start + 1999 * 44, 0.01);
}

TEST_F(StreamPacerTest, DoesNotRepeatTheOutageOfALiveSource) {
  add_interval(0ms, 0);
  add_interval(40ms, 40 * kTicksPerMillisecond);
  EXPECT_LT(add_interval(1880ms, 1880 * kTicksPerMillisecond), 1880 + 50);
}

TEST_F(StreamPacerTest, FollowsThePcrToAnotherPid) {
  add_interval(0ms, 0);
  const double start = add_interval(0ms, 400 * kTicksPerMillisecond);
  for (uint64_t index = 0; index < 100; ++index)
    pacer_.add_chunk(Instant(), build_ts_packet({.pid = kAudioPid, .pcr = index * 10 * kTicksPerMillisecond}),
                     packets_);
  pacer_.flush(Instant(), packets_);
  EXPECT_NEAR(get_time(0), start + 1000, 0.1);
}

TEST_F(StreamPacerTest, ReturnsToTheDeclaredRateWhenTheDataIsNotMpegTs) {
  add_interval(0ms, 0);
  const double start = add_interval(0ms, 400 * kTicksPerMillisecond);
  pacer_.add_chunk(Instant(), Buffer(376, 1), packets_);
  EXPECT_NEAR(get_time(0), start + 2, 0.01);
}

TEST_F(StreamPacerTest, PacesOtherDataAtTheDeclaredRate) {
  for (int index = 0; index < 10; ++index) pacer_.add_chunk(Instant(), Buffer(376, 1), packets_);
  ASSERT_EQ(packets_.size(), 10);
  EXPECT_NEAR(get_time(0), 20, 0.01);
}

// Each writer supplies one segment.
class SegmentPacerTest : public StreamPacerTest {
 protected:
  // Adds 100 packets whose PCRs are 10 ms apart. Returns the milliseconds from the 50th to the last.
  double add_segment(Duration now, std::optional<uint64_t> first_pcr_ms) {
    for (uint64_t index = 0; index < 100; ++index) {
      TsFields fields{.pid = kVideoPid};
      if (first_pcr_ms) fields.pcr = (*first_pcr_ms + index * 10) * kTicksPerMillisecond;
      Buffer packet = build_ts_packet(fields, Buffer(100));
      ts_set_cc(packet.data(), counter_++);
      pacer_.add_chunk(Instant(now), packet, packets_);
    }
    pacer_.flush(Instant(now), packets_);
    pacer_.restart_schedule();
    return get_time(0) - get_time(50);
  }

  uint8_t counter_ = 0;
};

TEST_F(SegmentPacerTest, PacesAnotherStreamWithoutPcrsAtTheDeclaredRate) {
  add_segment(0s, 0);
  counter_ = 0;
  EXPECT_NEAR(add_segment(5s, std::nullopt), 50, 0.01);
}

TEST_F(SegmentPacerTest, DoesNotCatchUpWithAnotherStreamWhosePcrIsSlightlyAhead) {
  add_segment(0s, 0);
  counter_ = 0;
  EXPECT_NEAR(add_segment(5s, 2000), 500, 0.01);
}

TEST_F(SegmentPacerTest, DoesNotCatchUpIfOnlyTheCountersContinueAndThePcrRestarts) {
  add_segment(0s, 0);
  EXPECT_NEAR(add_segment(5s, 0), 500, 0.01);
}

TEST_F(SegmentPacerTest, CatchesUpWithoutPcrsIfTheCountersContinue) {
  add_segment(0s, std::nullopt);
  EXPECT_NEAR(add_segment(5s, std::nullopt), 50 / 1.1, 0.01);
}

TEST_F(SegmentPacerTest, CatchesUpIfThePcrContinuesAndTheCountersRestart) {
  add_segment(0s, 0);
  counter_ = 0;
  EXPECT_NEAR(add_segment(5s, 1000), 500 / 1.1, 0.01);
}

class VariableRatePacerTest : public StreamPacerTest {
 protected:
  // Frames are 40 ms apart.
  void add_frame(Duration now, uint64_t frame_index, size_t packet_count) {
    Buffer first_packet = build_ts_packet({.pid = kVideoPid, .pcr = frame_index * 40 * kTicksPerMillisecond});
    ts_set_unitstart(first_packet.data());
    pacer_.add_chunk(Instant(now), first_packet, packets_);
    for (size_t index = 1; index < packet_count; ++index)
      pacer_.add_chunk(Instant(now), build_ts_packet({.pid = kVideoPid}), packets_);
  }
  void SetUp() override {
    add_frame(0ms, 0, 3);
    add_frame(40ms, 1, 3);
    add_frame(80ms, 2, 2000);
  }
};

TEST_F(VariableRatePacerTest, CatchesUpAfterAPauseThatFollowsAKeyframe) {
  pacer_.flush(Instant(180ms), packets_);
  EXPECT_LT(get_time(0), 230);
  for (int index = 3; index <= 100; ++index) add_frame(std::max(270ms, index * 40ms), static_cast<uint64_t>(index), 3);
  EXPECT_LT(get_time(0), 4050);
}

TEST_F(VariableRatePacerTest, GivesAKeyframeBeforeASpliceOnePcrInterval) {
  const double start = get_time(0);
  add_frame(80ms, 0, 3);
  EXPECT_LE(get_time(0), start + 40);
}

TEST_F(VariableRatePacerTest, TakesALongStepWithAllItsFramesForNoSplice) {
  add_frame(80ms, 3, 1);
  Buffer frame = build_ts_packet({.pid = kVideoPid});
  ts_set_unitstart(frame.data());
  for (int index = 4; index < 78; ++index) pacer_.add_chunk(Instant(80ms), frame, packets_);
  add_frame(80ms, 78, 1);
  EXPECT_NEAR(get_time(0), 78 * 40, 2);
}

}  // namespace
}  // namespace feedrelay
