#include "media/switching/input_switcher.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

constexpr Instant kStartTime{1h};
constexpr Duration kFrameInterval = 20ms;
constexpr Duration kKeyframeInterval = 1s;

enum class Fault { kNone, kSilence, kNullPackets, kTablesAndPcr, kErrorIndicator, kRandomBytes, kRandomPackets };

// One datagram per frame. A keyframe's has the tables too.
Buffer build_datagram(bool is_keyframe, Fault fault, Random& random) {
  const Buffer tables = concatenate({build_pat(), build_pmt(PMT_STREAMTYPE_VIDEO_AVC)});
  Buffer datagram = is_keyframe ? concatenate({tables, build_ts_unit(kVideoPid, build_pes({kH264Sps, kH264IdrSlice}))})
                                : build_ts_unit(kVideoPid, build_pes({kH264PredictedSlice}));
  if (fault == Fault::kNullPackets) datagram.clear();
  if (fault == Fault::kTablesAndPcr) datagram = concatenate({tables, build_ts_packet({.pid = kVideoPid, .pcr = 1})});
  while (datagram.size() < kTsDatagramBytes) datagram = concatenate({datagram, build_ts_packet({})});
  for (size_t index = 0; index < datagram.size(); ++index) {
    const size_t offset = index % kTsPacketBytes;
    if (fault == Fault::kErrorIndicator && offset == 1) datagram[index] |= 0x80;
    if (fault == Fault::kRandomBytes || (fault == Fault::kRandomPackets && offset > 0))
      datagram[index] = static_cast<uint8_t>(random.draw_bits());
  }
  return datagram;
}

class InputSwitcherTest : public testing::Test {
 protected:
  struct AiredPacket {
    size_t input_index = 0;
    Duration arrival_time;
    Duration air_time;
    bool is_keyframe = false;
  };

  // The main encoder's keyframes are at whole seconds, and the backup's `backup_phase_` later.
  void run_until(Duration end_time) {
    for (; time_ < end_time; time_ += 1ms) {
      const Instant now = kStartTime + time_;
      for (size_t index = 0; index < 2; ++index) {
        const Duration encoder_time = time_ - (index == 0 ? 0ms : backup_phase_);
        if (encoder_time % kFrameInterval == 0ms && faults_[index] != Fault::kSilence) {
          InputPacket packet{now, build_datagram(encoder_time % kKeyframeInterval == 0ms, faults_[index], random_)};
          if (has_frequent_tables_) move_tables(encoder_time, packet.payload);
          // Clears payload_unit_start_indicator in every second datagram.
          if (has_long_pictures_ && encoder_time % (2 * kFrameInterval) != 0ms) packet.payload[1] &= 0xbf;
          packet.source.stream_id = static_cast<uint32_t>(index);
          healths_[index].add_packet(packet);
          switcher_.add_packet(now, index, std::move(packet));
        }
        healths_[index].poll(now, get_input_timeout(delay_));
      }
      InputPackets packets;
      switcher_.take_packets(now, delay_, false, packets);
      for (const InputPacket& packet : packets) {
        aired_.push_back({packet.source.stream_id, packet.arrival_time - kStartTime, time_, packet.is_keyframe});
        if (reserved_payloads_.empty()) continue;
        ASSERT_EQ(packet.payload, reserved_payloads_.front());
        reserved_payloads_.pop_front();
      }
      if (reserves_packets_) reserve_packets();
      for (const auto& [packet, time] : switcher_.list_undecided_packets(now))
        undecided_.push_back({packet->source.stream_id, time - kStartTime, time_, packet->is_keyframe});
      if (const std::optional<InputSwitch> change = switcher_.take_switch()) switches_.push_back(*change);
    }
  }

  // Puts tables at the end every 300 ms, and not before keyframes. Makes each datagram unique.
  void move_tables(Duration encoder_time, Buffer& datagram) {
    if (encoder_time % kKeyframeInterval == 0ms)
      std::ranges::copy(concatenate({build_ts_packet({}), build_ts_packet({})}), datagram.begin());
    store_integer(&datagram[datagram.size() - 2 * kTsPacketBytes - sizeof(uint64_t)], random_.draw_bits());
    if (encoder_time % 300ms != 0ms) return;
    datagram.resize(datagram.size() - 2 * kTsPacketBytes);
    datagram = concatenate({datagram, build_pat(), build_pmt(PMT_STREAMTYPE_VIDEO_AVC)});
  }
  void reserve_packets() {
    for (; const auto held = switcher_.reserve_held_packet(reserved_payloads_.size()); ++reservation_count_)
      reserved_payloads_.push_back(held->packet->payload);
  }

  // Returns the last packet before each change of the input, and the first after it.
  std::vector<std::pair<AiredPacket, AiredPacket>> list_cuts() const {
    std::vector<std::pair<AiredPacket, AiredPacket>> cuts;
    for (size_t index = 1; index < aired_.size(); ++index) {
      EXPECT_LE(aired_[index - 1].arrival_time, aired_[index].arrival_time);
      if (aired_[index - 1].input_index == aired_[index].input_index) continue;
      EXPECT_TRUE(aired_[index].is_keyframe);
      cuts.emplace_back(aired_[index - 1], aired_[index]);
    }
    return cuts;
  }

  Random random_{1};
  Duration time_{};
  Duration delay_ = 2500ms;
  Duration backup_phase_ = 307ms;
  std::array<Fault, 2> faults_{};
  std::array<InputHealth, 2> healths_;
  InputSwitcher switcher_{healths_, ReturnMode::kAuto};
  std::vector<AiredPacket> aired_;
  std::vector<AiredPacket> undecided_;
  std::vector<InputSwitch> switches_;
  bool has_frequent_tables_ = false;
  bool has_long_pictures_ = false;  // Of two datagrams each.
  bool reserves_packets_ = false;
  std::deque<Buffer> reserved_payloads_;
  size_t reservation_count_ = 0;
};

// The main encoder's picture has its datagrams at 4280 and 4300 ms.
TEST_F(InputSwitcherTest, ACommandedSwitchAirsTheRestOfThePicture) {
  has_long_pictures_ = true;
  backup_phase_ = 287ms;
  run_until(3500ms);
  switcher_.select_input(1);
  run_until(6s);
  EXPECT_EQ(std::ranges::count(aired_, 0, &AiredPacket::input_index), 4320ms / kFrameInterval);
  EXPECT_EQ(list_cuts().at(0).second.arrival_time, 4287ms);
  EXPECT_EQ(list_cuts().at(0).second.air_time, 4320ms);
}

TEST_F(InputSwitcherTest, ACommandedSwitchOmitsThePictureThatStartsInTheLastDatagram) {
  run_until(3500ms);
  switcher_.select_input(1);
  run_until(4310ms);
  const Buffer tail = build_ts_packet({.pid = kVideoPid}, Buffer(100));
  const Instant now = kStartTime + time_;
  switcher_.add_packet(now, 0, {now, concatenate({tail, build_ts_unit(kVideoPid, build_pes({kH264PredictedSlice}))})});
  InputPackets packets;
  switcher_.take_packets(now, delay_, false, packets);
  ASSERT_EQ(packets.size(), 2);
  EXPECT_EQ(packets[0].payload, tail);
  EXPECT_TRUE(packets[1].is_keyframe);
}

TEST_F(InputSwitcherTest, ACommandedSwitchDoesNotWaitForVideoThatHasStopped) {
  run_until(4200ms);
  switcher_.select_input(1);
  faults_[0] = Fault::kNullPackets;
  run_until(6s);
  EXPECT_EQ(list_cuts().at(0).second.air_time, 4307ms);
}

TEST_F(InputSwitcherTest, ACommandedSwitchWithholdsNothingOfTheActiveInputWhileItWaits) {
  run_until(4301ms);
  switcher_.select_input(1);
  faults_[0] = Fault::kNullPackets;
  run_until(4341ms);
  EXPECT_EQ(aired_.back().air_time, 4340ms);
  run_until(6s);
  EXPECT_EQ(list_cuts().at(0).second.air_time, 4400ms);
}

TEST_F(InputSwitcherTest, ACommandedSwitchWaitsForTheHoldLimitAtMost) {
  delay_ = 128ms;
  run_until(3500ms);
  switcher_.select_input(1);
  run_until(6s);
  EXPECT_EQ(list_cuts().at(0).second.air_time, 4307ms + get_hold_limit(delay_));
}

// Open bug: the encoder fails within a picture, after which ffmpeg's H.264 decoder can corrupt a keyframe interval.
TEST_F(InputSwitcherTest, ASwitchAirsNoTruncatedPicture) {
  has_long_pictures_ = true;
  run_until(3060ms);
  faults_[0] = Fault::kSilence;
  run_until(6s);
  const auto cuts = list_cuts();
  ASSERT_EQ(cuts.size(), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cuts[0].first.arrival_time, 3020ms), "arrival_time");
}

class InputFailureTest : public InputSwitcherTest,
                         public testing::WithParamInterface<std::tuple<std::pair<Fault, InputState>, int, int>> {};

TEST_P(InputFailureTest, ContinuesAtTheBackupsFirstKeyframeAfterTheLastContent) {
  const auto [failure, failure_ms, delay_ms] = GetParam();
  delay_ = delay_ms * 1ms;
  run_until(failure_ms * 1ms);
  faults_[0] = failure.first;
  run_until(20s);
  EXPECT_EQ(healths_[0].get_state(), failure.second);
  EXPECT_EQ(switches_, (std::vector<InputSwitch>{{1, SwitchReason::kFailure}}));
  const auto cuts = list_cuts();
  ASSERT_EQ(cuts.size(), 1);
  EXPECT_EQ(cuts[0].first.arrival_time, failure_ms * 1ms - kFrameInterval);
  EXPECT_EQ(cuts[0].second.arrival_time, failure_ms <= 5320 ? 5307ms : 6307ms);
  for (const AiredPacket& packet : aired_) ASSERT_LE(packet.air_time - packet.arrival_time, delay_ / 4 + 20ms);
}

INSTANTIATE_TEST_SUITE_P(Faults, InputFailureTest,
                         testing::Combine(testing::Values(std::pair(Fault::kSilence, InputState::kSilent),
                                                          std::pair(Fault::kNullPackets, InputState::kStuffing),
                                                          std::pair(Fault::kTablesAndPcr, InputState::kStuffing),
                                                          std::pair(Fault::kErrorIndicator, InputState::kDamaged),
                                                          std::pair(Fault::kRandomBytes, InputState::kDamaged),
                                                          std::pair(Fault::kRandomPackets, InputState::kDamaged)),
                                          testing::Values(5020, 5320, 5340), testing::Values(400, 2500)));

TEST_F(InputSwitcherTest, AirsEveryReservedPacketThroughFailuresAndCommands) {
  has_frequent_tables_ = reserves_packets_ = true;
  for (int round = 0; round < 200 && !HasFatalFailure(); ++round) {
    const size_t index = random_.draw_bits() % 2;
    faults_ = {};
    faults_[index] = std::array{Fault::kNone, Fault::kSilence, Fault::kNullPackets}[random_.draw_bits() % 3];
    if (faults_[index] == Fault::kNone) switcher_.select_input(index);
    run_until(time_ + random_.draw_duration(100ms, 3s));
  }
  EXPECT_GT(switches_.size(), 50);
  EXPECT_GT(reservation_count_, aired_.size() / 2);
}

TEST_F(InputSwitcherTest, ListsThePacketsThatWaitForAFailover) {
  reserves_packets_ = true;
  backup_phase_ = 200ms;
  run_until(3100ms);
  faults_[0] = Fault::kSilence;
  run_until(3400ms);
  const size_t kept_count = aired_.size() + reserved_payloads_.size() + undecided_.size();
  ASSERT_FALSE(undecided_.empty());
  EXPECT_TRUE(undecided_.front().is_keyframe);
  EXPECT_EQ(undecided_.front().arrival_time, 3200ms);
  run_until(5s);
  const auto received_count = static_cast<size_t>(
      std::ranges::count_if(aired_, [](const AiredPacket& packet) { return packet.arrival_time < 3400ms; }));
  EXPECT_EQ(kept_count, received_count);
}

TEST_F(InputSwitcherTest, ListsThePacketsThatWaitForTheKeyframeFlagsOfTheSelectedInput) {
  has_frequent_tables_ = reserves_packets_ = true;
  run_until(3100ms);
  EXPECT_TRUE(undecided_.empty());
  switcher_.select_input(1);
  while (switches_.empty()) {
    const Duration last_frame_time = time_ / kFrameInterval * kFrameInterval;
    run_until(time_ + 1ms);
    const size_t stored_count = aired_.size() + reserved_payloads_.size();
    const auto waiting_count = std::ranges::count_if(undecided_, [&](const AiredPacket& packet) {
      return packet.arrival_time >= static_cast<int64_t>(stored_count) * kFrameInterval;
    });
    if (!switches_.empty()) break;
    ASSERT_EQ(static_cast<int64_t>(stored_count) + waiting_count, last_frame_time / kFrameInterval + 1);
  }
  EXPECT_FALSE(undecided_.empty());
}

TEST_F(InputSwitcherTest, PassesOnStuffingThatEndsBeforeTheTimeout) {
  run_until(3100ms);
  faults_[0] = Fault::kNullPackets;
  run_until(3500ms);
  faults_[0] = Fault::kNone;
  run_until(5s);
  EXPECT_TRUE(switches_.empty());
  EXPECT_EQ(aired_.size(), 5s / kFrameInterval);
}

TEST_F(InputSwitcherTest, PassesOnStuffingWhileNoInputHasContent) {
  run_until(3100ms);
  faults_ = {Fault::kNullPackets, Fault::kSilence};
  run_until(6s);
  EXPECT_TRUE(switches_.empty());
  EXPECT_EQ(aired_.size(), 6s / kFrameInterval);
}

TEST_F(InputSwitcherTest, AirsNoStalePacketsIfTheBackupFailsBeforeItsKeyframe) {
  run_until(3400ms);
  faults_[0] = Fault::kNullPackets;
  run_until(4200ms);
  faults_[1] = Fault::kSilence;
  run_until(6s);
  EXPECT_EQ(aired_.back().arrival_time, 6s - kFrameInterval);
  for (const AiredPacket& packet : aired_) ASSERT_LE(packet.air_time - packet.arrival_time, get_input_timeout(delay_));
}

TEST_F(InputSwitcherTest, AirsTheMainEncoderIfItStartsJustAfterTheBackup) {
  backup_phase_ = 700ms;
  faults_ = {Fault::kSilence, Fault::kSilence};
  run_until(2700ms);
  faults_[1] = Fault::kNone;
  run_until(3s);
  faults_[0] = Fault::kNone;
  run_until(5s);
  EXPECT_TRUE(switches_.empty());
  EXPECT_EQ(aired_.size(), 2s / kFrameInterval);
}

TEST_F(InputSwitcherTest, AirsAllOfTheBackupIfTheMainEncoderNeverStarts) {
  backup_phase_ = 0ms;
  faults_[0] = Fault::kSilence;
  run_until(5s);
  EXPECT_EQ(switches_, (std::vector<InputSwitch>{{1, SwitchReason::kFailure}}));
  EXPECT_EQ(aired_.size(), 5s / kFrameInterval);
}

TEST_F(InputSwitcherTest, ReturnsAtAKeyframeAfterAHoldDownThatGrowsWithEachFailure) {
  for (const Duration start_time : {3s, 15s}) {
    run_until(start_time + 100ms);
    faults_[0] = Fault::kSilence;
    run_until(start_time + 1500ms);
    faults_[0] = Fault::kNone;
  }
  run_until(40s);
  const auto cuts = list_cuts();
  ASSERT_EQ(cuts.size(), 4);
  EXPECT_EQ(cuts[1].second.arrival_time, 10s);
  EXPECT_EQ(cuts[3].second.arrival_time, 26s);
  EXPECT_LT(cuts[1].second.arrival_time - cuts[1].first.arrival_time, kFrameInterval);
  EXPECT_EQ(switches_[1], (InputSwitch{0, SwitchReason::kReturn}));
}

TEST_F(InputSwitcherTest, StaysOnTheBackupWhileTheMainEncoderFlaps) {
  for (int second = 2; second < 60; second += 2) {
    run_until(second * 1s);
    faults_[0] = faults_[0] == Fault::kNone ? Fault::kSilence : Fault::kNone;
  }
  EXPECT_EQ(switches_.size(), 1);
}

TEST_F(InputSwitcherTest, FailsOverToAMainEncoderThatIsHeldDown) {
  run_until(3100ms);
  faults_[0] = Fault::kSilence;
  run_until(4500ms);
  faults_[0] = Fault::kNone;
  run_until(5900ms);
  faults_[1] = Fault::kSilence;
  run_until(8s);
  ASSERT_EQ(list_cuts().size(), 2);
  EXPECT_EQ(list_cuts()[1].second.arrival_time, 6s);
}

TEST_F(InputSwitcherTest, InManualModeReturnsOnlyOnCommand) {
  switcher_ = InputSwitcher(healths_, ReturnMode::kManual);
  run_until(3100ms);
  faults_[0] = Fault::kSilence;
  run_until(4500ms);
  faults_[0] = Fault::kNone;
  run_until(30500ms);
  switcher_.select_input(0);
  run_until(32s);
  EXPECT_EQ(switches_, (std::vector<InputSwitch>{{1, SwitchReason::kFailure}, {0, SwitchReason::kCommand}}));
  EXPECT_EQ(list_cuts().at(1).second.arrival_time, 31s);
}

TEST_F(InputSwitcherTest, KeepsTheBackupThatACommandSelected) {
  run_until(3500ms);
  switcher_.select_input(1);
  run_until(30s);
  EXPECT_EQ(switches_, (std::vector<InputSwitch>{{1, SwitchReason::kCommand}}));
  EXPECT_EQ(list_cuts().at(0).first.arrival_time, 4300ms);
  EXPECT_EQ(list_cuts().at(0).second.arrival_time, 4307ms);
}

TEST(InputHealth, CountsEveryPacketOfAStreamThatIsNotMpegTs) {
  InputHealth health;
  health.add_packet({kStartTime, Buffer(1000, 1)});
  EXPECT_TRUE(health.is_healthy());
}

TEST(InputHealth, LetsTheInputCatchUpAfterAStallOfTheProcess) {
  InputHealth health;
  health.add_packet({kStartTime, Buffer(1000, 1)});
  const Instant deadline = health.poll(kStartTime + 2s, 500ms);
  health.add_packet({kStartTime + 1s, Buffer(1000, 1)});
  const Instant second_deadline = health.poll(deadline, 500ms);
  EXPECT_TRUE(health.is_healthy());
  health.poll(second_deadline, 500ms);
  EXPECT_EQ(health.get_state(), InputState::kSilent);
}

}  // namespace
}  // namespace feedrelay
