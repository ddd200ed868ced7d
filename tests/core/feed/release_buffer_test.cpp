#include "core/feed/release_buffer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

#include "core/base/error.h"
#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

using Log = std::vector<std::string>;

constexpr EpochId kFirstEpoch{1};
constexpr EpochId kSecondEpoch{2};

// The delay is 1 s. Times in the log are in milliseconds.
class ReleaseBufferTest : public testing::Test, public ReleaseListener {
 protected:
  ReleaseBufferTest() {
    feed.demand.first_slot = Instant{};
    merge_test_heartbeat(feed, kFirstEpoch, 1ns, 0);
  }

  void receive(Sequence sequence, Duration timestamp, bool is_keyframe = false, EpochId epoch = kFirstEpoch) {
    feed.insert(now, *make_test_packet(epoch, sequence, timestamp, is_keyframe));
  }
  void run_until(Duration end) {
    for (Instant deadline = buffer.poll(now); deadline <= Instant{end}; deadline = buffer.poll(now)) {
      ASSERT_GT(deadline, now);
      now = deadline;
    }
    now = Instant{end};
  }

  void on_release(Instant time, Instant deadline, std::span<const Packet* const> packets,
                  const MediaKey& /*key*/) override {
    last_deadline = deadline;
    write_end = std::max(write_end, time) + std::ssize(packets) * 4us;
    max_write_lateness = std::max(max_write_lateness, write_end - (deadline - kMaxReleaseLateness));
    max_earliness = std::max(max_earliness, deadline - kMaxReleaseLateness - time);
    for (const Packet* packet : packets) record(time, fmt::format("packet {}", packet->get_header().sequence));
  }
  void on_gap(Instant time, EpochId /*epoch*/, SequenceRange range) override {
    record(time, fmt::format("gap {}-{}", range.begin, range.end - 1));
  }
  void on_late_packet(Duration lateness) override { latenesses.push_back(lateness); }
  void on_epoch_changed(Instant time, EpochId /*epoch*/) override { record(time, "epoch"); }
  void on_signal_changed(Instant time, bool has_signal) override { record(time, has_signal ? "restored" : "lost"); }
  void on_source_changed(Instant time, bool is_silent) override {
    source_log.push_back(
        fmt::format("{:.0f} {}", to_milliseconds(time.time_since_epoch()), is_silent ? "silent" : "restored"));
  }
  void run_heartbeats(Duration begin, Duration end, Sequence published_end) {
    for (Duration time = begin; time <= end; time += 100ms) {
      run_until(time);
      merge_test_heartbeat(feed, kFirstEpoch, time, published_end);
    }
  }
  void record(Instant time, const std::string& event) {
    log.push_back(fmt::format("{:.0f} {}", to_milliseconds(time.time_since_epoch()), event));
  }

  Instant now;
  Instant last_deadline;
  // Of a listener that takes 4 us for each packet.
  Instant write_end;
  Duration max_write_lateness{};
  Duration max_earliness{};
  Feed feed{"feed", kTestFeedParameters};
  ReleaseBuffer buffer{feed, *this, 0s, 0s};
  Log log;
  Log source_log;
  std::vector<Duration> latenesses;
};

TEST_F(ReleaseBufferTest, ReportsAGapForThePacketsThatACorrectionOfTheClockMakesLate) {
  for (Sequence sequence = 0; sequence < 5; ++sequence) receive(sequence, 20ms + sequence * 50ms, sequence == 0);
  run_until(1030ms);
  EpochInfo info = feed.find_epoch(kFirstEpoch)->get_info();
  info.clock_offset += 150ms;
  feed.merge_epoch(now, info, true);
  run_until(1100ms);
  EXPECT_EQ(log, (Log{"1020 packet 0", "1038 gap 1-2", "1038 packet 3", "1080 packet 4"}));
  EXPECT_TRUE(latenesses.empty());
}

TEST_F(ReleaseBufferTest, ReportsTheEndOfAnEpochThatOnlyTheHistoryHas) {
  receive(0, 10ms, true);
  run_until(5s);
  feed.history.add_summary({kFirstEpoch, {0, 50}, Instant{3s}});
  run_until(6s);
  EXPECT_EQ(log, (Log{"1010 packet 0", "1410 lost", "5000 gap 1-49"}));
}

TEST_F(ReleaseBufferTest, FinishReportsAMissedEpochThatNoOtherFollows) {
  receive(0, 10ms, true);
  run_until(5s);
  feed.history.add_summary({kSecondEpoch, {0, 50}, Instant{4s}});
  EXPECT_EQ(buffer.finish(now), (StreamPosition{kSecondEpoch, 50}));
  EXPECT_EQ(log, (Log{"1010 packet 0", "1410 lost", "5000 epoch", "5000 gap 0-49"}));
}

TEST_F(ReleaseBufferTest, FinishNamesTheFirstPacketOfABlackoutOnly) {
  receive(0, 10ms, true);
  receive(1, 500ms);
  merge_test_heartbeat(feed, kFirstEpoch, 900ms, 2);
  run_until(1100ms);
  EXPECT_EQ(buffer.finish(now), std::nullopt);
  run_until(1800ms);
  EXPECT_EQ(buffer.finish(now), std::nullopt);
  run_until(2s);
  EXPECT_EQ(buffer.finish(now), (StreamPosition{kFirstEpoch, 2}));
}

TEST_F(ReleaseBufferTest, StartsAtAKeyframeAndReleasesInOrderAtTheSlots) {
  receive(3, 30ms);
  receive(0, 0ms);
  receive(2, 20ms);
  receive(1, 10ms, true);
  run_until(1100ms);
  EXPECT_EQ(log, (Log{"1010 packet 1", "1020 packet 2", "1030 packet 3"}));
}

TEST_F(ReleaseBufferTest, AlignedReleasesAreAtMultiplesOfTheGranularityAroundTheirSlots) {
  ReleaseBuffer aligned(feed, *this, 0s, 8ms, {}, true);
  for (Sequence sequence = 0; sequence < 7; ++sequence) receive(sequence, 22ms + sequence * 3ms, sequence == 0);
  while (now < Instant{1100ms}) now = aligned.poll(now);
  EXPECT_EQ(log, (Log{"1016 packet 0", "1024 packet 1", "1024 packet 2", "1032 packet 3", "1032 packet 4",
                      "1032 packet 5", "1040 packet 6"}));
}

// The leads are those of an SRT session that began with a delay of 10 s.
TEST_F(ReleaseBufferTest, AnEarlyReleaseLeavesMostOfTheCurrentDelayForRepairs) {
  ReleaseBuffer early(feed, *this, 0s, 0s, EarlyRelease{3150ms, 1050ms});
  const auto poll_until = [&](Duration end) {
    for (; now < Instant{end}; now += 1ms) early.poll(now);
  };
  poll_until(4s);
  merge_test_heartbeat(feed, kFirstEpoch, 4s, 5);
  receive(0, 4000ms, true);
  receive(2, 4000ms);
  receive(4, 4000ms);
  poll_until(4800ms);
  receive(1, 4000ms);
  poll_until(4900ms);
  std::erase_if(log, [](const std::string& line) { return line.ends_with("lost") || line.ends_with("restored"); });
  EXPECT_EQ(log, (Log{"4000 packet 0", "4800 packet 1", "4800 packet 2", "4834 gap 3-3", "4834 packet 4"}));
}

// A keyframe has 5,700 packets at 1 Gbit/s.
TEST_F(ReleaseBufferTest, ReleasesAKeyframeOfAGigabitFeedEarlyEnoughToWriteItWithinItsSlot) {
  constexpr Sequence kFramePackets = 5700;
  feed.set_parameters({1s, DataRate::from_mbps(1000)});
  for (Sequence sequence = 0; sequence < 2 * kFramePackets; ++sequence)
    receive(sequence, sequence < kFramePackets ? 50ms : 150ms, sequence % kFramePackets == 0);
  run_until(1200ms);
  EXPECT_EQ(std::ranges::count_if(log, [](const std::string& line) { return line.find("packet") != line.npos; }),
            2 * kFramePackets);
  EXPECT_LE(max_write_lateness, 14ms);
  EXPECT_LE(max_earliness, 10ms);
}

TEST_F(ReleaseBufferTest, ReleasesNoPacketOfASmoothFastFeedEarly) {
  feed.set_parameters({1s, DataRate::from_mbps(1500)});
  for (Sequence sequence = 0; sequence < 10'000; ++sequence) receive(sequence, 50ms + sequence * 7us, sequence == 0);
  run_until(1200ms);
  EXPECT_EQ(log.back(), "1120 packet 9999");
  EXPECT_EQ(max_earliness, 0s);
}

TEST_F(ReleaseBufferTest, ReportsAGapBeforeTheNextPacketAndNeverFillsIt) {
  receive(0, 0ms, true);
  receive(3, 30ms);
  receive(4, 40ms);
  run_until(1039ms);
  receive(2, 20ms);
  run_until(1100ms);
  EXPECT_EQ(log, (Log{"1000 packet 0", "1038 gap 1-2", "1038 packet 3", "1040 packet 4"}));
  EXPECT_TRUE(latenesses.empty());
}

TEST_F(ReleaseBufferTest, ReleasesARepairThatArrivesJustAfterItsSlot) {
  receive(0, 0ms, true);
  receive(2, 0ms);
  run_until(1005ms);
  receive(1, 0ms);
  run_until(1100ms);
  EXPECT_EQ(log, (Log{"1000 packet 0", "1005 packet 1", "1005 packet 2"}));
}

TEST_F(ReleaseBufferTest, WaitsForNoHoleAfterAGap) {
  receive(0, 0ms, true);
  receive(2, 20ms);
  receive(4, 40ms);
  run_until(1100ms);
  EXPECT_EQ(log, (Log{"1000 packet 0", "1028 gap 1-1", "1028 packet 2", "1040 gap 3-3", "1040 packet 4"}));
}

TEST_F(ReleaseBufferTest, NeverFillsAGapWithARepairThatArrivesWithinTheRepairTimeout) {
  receive(0, 0ms, true);
  receive(2, 20ms);
  receive(4, 40ms);
  run_until(1042ms);
  receive(3, 40ms);
  run_until(1100ms);
  EXPECT_EQ(log, (Log{"1000 packet 0", "1028 gap 1-1", "1028 packet 2", "1040 gap 3-3", "1040 packet 4"}));
}

TEST_F(ReleaseBufferTest, DoesNotStartWithinTheClockNoiseOfTheFirstSlot) {
  feed.demand.first_slot = Instant{999ms};
  receive(0, 0ms, true);
  receive(2, 0ms);
  receive(3, 50ms, true);
  run_until(1100ms);
  EXPECT_EQ(log, (Log{"1050 packet 3"}));
}

TEST_F(ReleaseBufferTest, ReportsPacketsThatAPauseHasMadeLateAsOneGap) {
  for (int index = 0; index < 5; ++index) receive(index, index * 50ms, index == 0);
  run_until(1010ms);
  now = Instant{1190ms};
  run_until(1300ms);
  EXPECT_EQ(log, (Log{"1000 packet 0", "1190 gap 1-3", "1200 packet 4"}));
  EXPECT_EQ(latenesses, (std::vector<Duration>{140ms, 90ms, 40ms}));
}

TEST_F(ReleaseBufferTest, CountsALateWakeUpAgainstTheDeadline) {
  receive(0, 0ms, true);
  now = Instant{1015ms};
  run_until(1015ms);
  EXPECT_EQ(last_deadline, Instant{1018500us});
}

TEST_F(ReleaseBufferTest, ReportsALostTailThatAHeartbeatAnnounced) {
  receive(0, 0ms, true);
  merge_test_heartbeat(feed, kFirstEpoch, 100ms, 5);
  run_until(3s);
  EXPECT_EQ(log, (Log{"1000 packet 0", "1118 gap 1-4", "1500 lost"}));
}

TEST_F(ReleaseBufferTest, KeepsTheSignalOfASilentEncoderAndReportsItsSilence) {
  receive(0, 0ms, true);
  run_heartbeats(100ms, 5s, 1);
  receive(1, 5s);
  merge_test_heartbeat(feed, kFirstEpoch, 5001ms, 2);
  run_until(6100ms);
  EXPECT_EQ(log, (Log{"1000 packet 0", "6000 packet 1"}));
  EXPECT_EQ(source_log, (Log{"1500 silent", "6000 restored"}));
}

TEST_F(ReleaseBufferTest, ReportsAnEncoderThatIsSilentBeforeTheFirstKeyframe) {
  run_heartbeats(100ms, 3s, 0);
  receive(0, 3s, true);
  run_heartbeats(3100ms, 4200ms, 1);
  EXPECT_EQ(source_log, (Log{"1500 silent", "3100 restored"}));
}

TEST_F(ReleaseBufferTest, DoesNotBlameTheEncoderForMissingPacketsOrHeartbeats) {
  receive(0, 0ms, true);
  for (Sequence end = 2; end < 30; ++end)
    run_heartbeats(static_cast<int>(end) * 100ms, static_cast<int>(end) * 100ms, end);
  run_until(10s);
  EXPECT_EQ(source_log, Log{});
}

TEST_F(ReleaseBufferTest, DrainsAnEpochAndThenSignalsItsSuccessor) {
  receive(0, 0ms, true);
  receive(1, 50ms);
  merge_test_heartbeat(feed, kFirstEpoch, 60ms, 2);
  run_until(900ms);
  merge_test_heartbeat(feed, kSecondEpoch, 900ms, 1);
  receive(0, 900ms, false, kSecondEpoch);
  run_until(2s);
  EXPECT_EQ(log, (Log{"1000 packet 0", "1050 packet 1", "1460 lost", "1900 epoch", "1900 restored", "1900 packet 0"}));
}

TEST_F(ReleaseBufferTest, ReleasesEveryPacketWhileTheDelayChanges) {
  Sequence sequence = 0;
  for (const Duration delay : {1000ms, 300ms, 1500ms}) {
    feed.change_parameters({delay, kTestFeedParameters.bitrate});
    for (int frame = 0; frame < 400; ++frame, ++sequence) {
      merge_test_heartbeat(feed, kFirstEpoch, now.time_since_epoch() + 1ns, sequence + 1);
      receive(sequence, now.time_since_epoch(), sequence == 0);
      run_until(now.time_since_epoch() + 20ms);
      feed.expire(now - kLateRepairTimeout);
    }
    EXPECT_EQ(feed.get_parameters().delay, delay);
  }
  ASSERT_EQ(log.size(), sequence - 1500ms / 20ms + 1);
  for (size_t index = 0; index < log.size(); ++index)
    EXPECT_TRUE(log[index].ends_with(fmt::format(" packet {}", index)));
  EXPECT_TRUE(latenesses.empty());
}

TEST_F(ReleaseBufferTest, RestoresTheSignalWhenARestartedPublisherHasASilentEncoder) {
  receive(0, 0ms, true);
  merge_test_heartbeat(feed, kFirstEpoch, 10ms, 1);
  for (Duration time = 2s; time <= 5s; time += 100ms) {
    run_until(time);
    merge_test_heartbeat(feed, kSecondEpoch, time, 0);
  }
  EXPECT_EQ(log, (Log{"1000 packet 0", "1410 lost", "3000 epoch", "3000 restored"}));
  EXPECT_EQ(source_log, Log{"3500 silent"});
}

TEST_F(ReleaseBufferTest, KeepsTheSignalWhenTheEncoderResumesAfterAGap) {
  receive(0, 0ms, true);
  run_heartbeats(100ms, 1500ms, 1);
  run_heartbeats(1600ms, 4s, 2);
  receive(2, 4s);
  run_heartbeats(4100ms, 6s, 3);
  EXPECT_EQ(log, (Log{"1000 packet 0", "2618 gap 1-1", "5000 packet 2"}));
}

TEST_F(ReleaseBufferTest, KeepsTheSignalThroughAPauseWhoseNextPacketIsLost) {
  receive(0, 0ms, true);
  run_heartbeats(100ms, 2s, 1);
  receive(2, 2050ms);
  run_heartbeats(2100ms, 4s, 3);
  EXPECT_EQ(log, (Log{"1000 packet 0", "3058 gap 1-1", "3058 packet 2"}));
}

TEST_F(ReleaseBufferTest, LosesTheSignalAfterAGapThatPrecedesAPauseAndABlackout) {
  receive(0, 0ms, true);
  run_heartbeats(100ms, 1500ms, 1);
  run_heartbeats(1600ms, 2100ms, 2);
  run_until(4s);
  EXPECT_EQ(log, (Log{"1000 packet 0", "2618 gap 1-1", "3018 lost"}));
}

TEST_F(ReleaseBufferTest, ReportsABlackoutBeforeTheFirstPacket) {
  run_heartbeats(100ms, 2s, 0);
  run_heartbeats(5s, 5100ms, 0);
  EXPECT_EQ(log, (Log{"3400 lost", "5000 restored"}));
}

TEST_F(ReleaseBufferTest, ReportsNoLossForTheOldHeartbeatOfAnIdleEdge) {
  now = Instant{10s};
  feed.demand.first_slot = now;
  run_heartbeats(10500ms, 11s, 0);
  EXPECT_EQ(log, Log{});
}

TEST_F(ReleaseBufferTest, ReportsLatePacketsBeforeItWaitsForTheNextOne) {
  for (int index = 0; index < 5; ++index) receive(index, index * 50ms, index == 0);
  run_until(1010ms);
  now = Instant{1201ms};
  run_until(1300ms);
  EXPECT_EQ(log, (Log{"1000 packet 0", "1201 gap 1-3", "1201 packet 4"}));
  EXPECT_EQ(latenesses.size(), 3);
}

// An expected failure: a process that does not run within the tolerance of a slot can only report the packet.
TEST_F(ReleaseBufferTest, KnownFailureReleasesEveryPacketThroughAHostStall) {
  for (int index = 0; index < 3; ++index) receive(index, index * 50ms, index == 0);
  run_until(1010ms);
  now = Instant{1090ms};
  run_until(1200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(log, (Log{"1000 packet 0", "1050 packet 1", "1100 packet 2"})), "gap 1-1");
}

// The first epoch lacks packet 2 and has packets 3 and 5. A standby replaces it from packet 2 on.
class TakeoverTest : public ReleaseBufferTest {
 protected:
  TakeoverTest() {
    merge_test_heartbeat(feed, kFirstEpoch, 500ms, 6);
    for (const int sequence : {0, 1, 3, 5}) receive(sequence, sequence * 100ms + 50ms, sequence == 0);
  }
  void take_over(Duration time) {
    run_until(time);
    const EpochCut cut{kFirstEpoch, 2, WallTime{150ms}, true, WallTime{150ms}, WallTime{time}};
    feed.merge_epoch(
        now, {.id = kSecondEpoch, .published_end = 5, .heartbeat = WallTime{time}, .keys = {{0}}, .cut = cut}, true);
    for (const int sequence : {0, 1, 2, 3, 4}) receive(sequence, sequence * 100ms + 250ms, false, kSecondEpoch);
  }
};

TEST_F(TakeoverTest, TheSuccessorReplacesThePacketsAfterTheCut) {
  take_over(900ms);
  merge_test_heartbeat(feed, kFirstEpoch, 950ms, 7);
  receive(2, 250ms);
  EXPECT_EQ(feed.find_epoch(kFirstEpoch)->get_ring().get_span(), (SequenceRange{0, 2}));
  EXPECT_EQ(feed.find_newest_epoch()->get_id(), kSecondEpoch);
  run_until(1700ms);
  EXPECT_EQ(log, (Log{"1050 packet 0", "1150 packet 1", "1250 epoch", "1250 packet 0", "1350 packet 1", "1450 packet 2",
                      "1550 packet 3", "1650 packet 4"}));
}

TEST_F(ReleaseBufferTest, ReportsThePacketsThatItLacksBeforeACut) {
  merge_test_heartbeat(feed, kFirstEpoch, 100ms, 3);
  receive(0, 50ms, true);
  const EpochCut cut{kFirstEpoch, 3, WallTime{100ms}, true, WallTime{100ms}, WallTime{500ms}};
  feed.merge_epoch(
      now, {.id = kSecondEpoch, .published_end = 1, .heartbeat = WallTime{500ms}, .keys = {{0}}, .cut = cut}, true);
  receive(0, 110ms, false, kSecondEpoch);
  run_until(1200ms);
  EXPECT_EQ(log, (Log{"1050 packet 0", "1110 gap 1-2", "1110 epoch", "1110 packet 0"}));
}

TEST_F(ReleaseBufferTest, ContinuesOnTimeAfterAFirstKeyframeThatEndsItsEpoch) {
  merge_test_heartbeat(feed, kFirstEpoch, 50ms, 1);
  receive(0, 50ms, true);
  merge_test_heartbeat(feed, kSecondEpoch, 500ms, 1);
  receive(0, 70ms, false, kSecondEpoch);
  run_until(1400ms);
  EXPECT_EQ(log, (Log{"1050 packet 0", "1070 epoch", "1070 packet 0"}));
}

TEST_F(TakeoverTest, ALateSuccessorRepeatsNoPayload) {
  take_over(1360ms);
  run_until(1700ms);
  EXPECT_EQ(log, (Log{"1050 packet 0", "1150 packet 1", "1358 gap 2-2", "1358 packet 3", "1450 epoch", "1450 packet 2",
                      "1550 packet 3", "1650 packet 4"}));
}

// Both publishers air payload N at N * 20 ms. The standby has cut after payload 9, and that arrives 1.4 s later.
class LateTakeoverTest : public ReleaseBufferTest {
 protected:
  static constexpr int kPayloadCount = 99;

  // Each range has the payloads that one input lacks. Returns the released payloads.
  std::vector<int> run_takeover(SequenceRange active_loss, SequenceRange standby_loss, Duration lag = 0s,
                                int gap_count = 0) {
    const EpochCut cut{kFirstEpoch, 10, WallTime{180ms}, true, WallTime{180ms + lag}, WallTime{400ms}};
    for (int index = 0; index < 80; ++index) {
      run_until(index * 20ms);
      if (!active_loss.contains(index)) publish(kFirstEpoch, index, 0s);
      merge_test_heartbeat(feed, kFirstEpoch, index * 20ms, ends_[kFirstEpoch]);
    }
    feed.merge_epoch(now, {.id = kSecondEpoch, .heartbeat = WallTime{1980ms + lag}, .keys = {{0}, {1}}, .cut = cut},
                     true);
    // The packets of the next 200 ms arrive too late.
    for (int index = 10; index < kPayloadCount; ++index) {
      if (!standby_loss.contains(index)) publish(kSecondEpoch, index, lag, index >= 40);
    }
    run_until(2970ms + lag);
    EXPECT_EQ(std::ranges::count_if(log, [](const std::string& line) { return line.find("gap") != std::string::npos; }),
              gap_count);
    return payloads_;
  }
  static std::vector<int> list_payloads(SequenceRange loss = {}) {
    std::vector<int> payloads;
    for (int index = 0; index < kPayloadCount; ++index) {
      if (!loss.contains(index)) payloads.push_back(index);
    }
    return payloads;
  }

 private:
  void publish(EpochId epoch, int index, Duration lag, bool arrives = true) {
    const PacketHeader header{epoch, ends_[epoch]++, WallTime{index * 20ms + lag}, index == 0};
    if (arrives) feed.insert(now, *Packet::seal(header, Buffer(8, static_cast<uint8_t>(index)), MediaKey{}));
  }
  void on_release(Instant /*time*/, Instant /*deadline*/, std::span<const Packet* const> packets,
                  const MediaKey& key) override {
    std::array<uint8_t, kMaxPayloadBytes> payload;
    for (const Packet* packet : packets) payloads_.push_back(packet->decrypt(key, payload)[0]);
  }

  std::map<EpochId, Sequence> ends_;
  std::vector<int> payloads_;
};

TEST_F(LateTakeoverTest, TheHeldPacketsBridgeTheTimeUntilTheSuccessorArrives) {
  EXPECT_EQ(run_takeover({}, {}), list_payloads());
}

TEST_F(LateTakeoverTest, ALossInTheStandbysInputSkipsNoLaterPayload) {
  EXPECT_EQ(run_takeover({}, {10, 50}), list_payloads());
}

TEST_F(LateTakeoverTest, OneLostDatagramOfALaterCopySkipsNoPayload) {
  EXPECT_EQ(run_takeover({}, {20, 21}, 300ms), list_payloads());
}

TEST_F(LateTakeoverTest, TheSlotsDecideIfTheStandbyLacksTheLastReleasedPayload) {
  EXPECT_EQ(run_takeover({}, {10, 80}), list_payloads());
}

TEST_F(LateTakeoverTest, ALossInTheActiveInputRepeatsNoPayload) {
  EXPECT_EQ(run_takeover({20, 25}, {}, 150ms), list_payloads({20, 25}));
}

// Both publishers have aired in a partition. The slots of the earlier copy's next packets have passed.
TEST_F(LateTakeoverTest, TheLeadOfAnEarlierCopyIsReportedAsAGap) {
  const std::vector<int> payloads = run_takeover({}, {}, -150ms, 2);
  EXPECT_TRUE(std::ranges::adjacent_find(payloads, std::greater_equal{}) == payloads.end());
  EXPECT_GE(payloads.size(), kPayloadCount - 150ms / 20ms);
}

}  // namespace
}  // namespace feedrelay
