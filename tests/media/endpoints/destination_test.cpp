#include "media/endpoints/destination.h"

#include <gmock/gmock.h>

#include "core/feed/release_buffer.h"
#include "media/endpoints/switch_points.h"
#include "tests/media/ts_builder.h"
#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

constexpr Duration kPacketInterval = 2ms;
constexpr Sequence kPicturePacketCount = 10;
constexpr Sequence kKeyframePacketCount = 500;

Buffer build_picture_start() { return build_ts_packet({kVideoPid, true}, Buffer{0, 0, 1, 0xe0}); }
Buffer build_picture_part() { return build_ts_packet({kVideoPid}, Buffer{1}); }

struct RecordingOutput final : Output {
  struct Write {
    Instant time;
    PacketHeader header;
  };
  std::vector<Write> writes;
  std::span<const PacketHeader> headers;
  uint64_t dropped_count = 0;
  int switch_count = 0;

  void describe_payloads(std::span<const PacketHeader> new_headers) override { headers = new_headers; }
  void describe_switch() override { ++switch_count; }
  uint64_t get_dropped_count() const override { return dropped_count; }
  Result<size_t> write(Instant now, Instant /*deadline*/, std::span<const Bytes> payloads) override {
    for (const PacketHeader& header : headers) writes.push_back({now, header});
    return payloads.size();
  }
};

// A feed with a delay of 1 s, whose pictures follow each other without a pause.
struct Source final : ReleaseListener {
  Source(EpochId source_epoch, Duration start) : epoch(source_epoch), start_time(start) {
    feed.demand.first_slot = Instant{};
  }

  void poll(Instant now) {
    for (; !is_off_air && start_time + kPacketInterval * next_sequence <= now.time_since_epoch(); ++next_sequence) {
      const Duration timestamp = start_time + kPacketInterval * next_sequence;
      const bool starts_picture = has_boundaries && next_sequence % kPicturePacketCount == 0;
      merge_test_heartbeat(feed, epoch, timestamp, next_sequence + 1);
      feed.insert(now,
                  *Packet::seal({epoch, next_sequence, WallTime{timestamp}, next_sequence % kKeyframePacketCount == 0},
                                starts_picture ? build_picture_start() : build_picture_part(), MediaKey{}));
    }
    if (now >= stall_start && now < stall_end) return;
    buffer.poll(now);
    if (destination) destination->poll(now, feed);
  }

  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override {
    if (destination) destination->release_packets(now, deadline, packets, key);
  }
  void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange /*range*/) override {}
  void on_epoch_changed(Instant /*now*/, EpochId /*epoch*/) override {}
  void on_signal_changed(Instant /*now*/, bool /*has_signal*/) override {}

  EpochId epoch;
  Duration start_time;
  Feed feed{"feed", kTestFeedParameters};
  ReleaseBuffer buffer{feed, *this, 1500us, 2ms};
  std::optional<Destination> destination;
  Sequence next_sequence = 0;
  bool has_boundaries = true;
  bool is_off_air = false;
  Instant stall_start = kNever;
  Instant stall_end = kNever;
};

class DestinationTest : public testing::Test {
 protected:
  DestinationTest() {
    first_.destination.emplace(output_, DestinationLabel{}, Destination::Origin{}, [this] { return now_; });
  }

  void run_until(Duration end) {
    for (; now_ < Instant{end}; now_ += 1ms) {
      second_.poll(now_);
      first_.poll(now_);
    }
  }

  void start_switch() {
    run_until(2500ms);
    first_.destination->hand_over(handover_);
    second_.destination.emplace(output_, DestinationLabel{}, Destination::Origin{handover_, "first"},
                                [this] { return now_; });
  }

  // Returns the index of the second feed's first write. Each feed's packets are consecutive and on time.
  size_t find_switch_index() const {
    size_t switch_index = 0;
    for (size_t index = 1; index < output_->writes.size(); ++index) {
      const auto& [time, header] = output_->writes[index];
      const PacketHeader& previous = output_->writes[index - 1].header;
      EXPECT_LE(std::chrono::abs(time.time_since_epoch() - header.timestamp.time_since_epoch() - 1s), 20ms);
      if (header.epoch == previous.epoch) {
        EXPECT_EQ(header.sequence, previous.sequence + 1);
      } else {
        EXPECT_EQ(std::exchange(switch_index, index), 0);
        EXPECT_TRUE(header.is_keyframe);
      }
    }
    return switch_index;
  }

  Duration measure_pause(size_t index) const {
    return output_->writes.at(index).time - output_->writes.at(index - 1).time;
  }

  Instant now_;
  std::shared_ptr<RecordingOutput> output_ = std::make_shared<RecordingOutput>();
  std::shared_ptr<OutputHandover> handover_ = std::make_shared<OutputHandover>();
  Source first_{EpochId{1}, 100ms};
  Source second_{EpochId{2}, 333ms};  // Its keyframes are due within pictures of the first.
};

TEST_F(DestinationTest, ASwitchEndsAtTheLastPictureBoundaryBeforeTheKeyframe) {
  start_switch();
  output_->dropped_count = 3;
  run_until(4s);
  const size_t index = find_switch_index();
  ASSERT_GT(index, 0);
  EXPECT_EQ(output_->writes[index].header.sequence, 2 * kKeyframePacketCount);
  EXPECT_EQ((output_->writes[index - 1].header.sequence + 1) % kPicturePacketCount, 0);
  EXPECT_LE(measure_pause(index), 30ms);
  EXPECT_EQ(output_->switch_count, 1);
  EXPECT_EQ(first_.destination->get_counters().dropped_packets, 3);
  EXPECT_EQ(second_.destination->get_counters().dropped_packets, 0);
  EXPECT_EQ(first_.destination->get_counters().gap_packets + second_.destination->get_counters().gap_packets, 0);
}

TEST_F(DestinationTest, AFeedWithoutPictureBoundariesRunsUntilTheKeyframe) {
  first_.has_boundaries = false;
  start_switch();
  run_until(4s);
  EXPECT_LE(measure_pause(find_switch_index()), 10ms);
}

TEST_F(DestinationTest, TheKeyframeWaitsForAPredecessorThatRunsLate) {
  first_.has_boundaries = false;
  first_.stall_start = Instant{3325ms};
  first_.stall_end = Instant{3340ms};
  start_switch();
  run_until(4s);
  EXPECT_EQ(output_->writes.at(find_switch_index()).header.sequence, 2 * kKeyframePacketCount);
  EXPECT_EQ(second_.destination->get_counters().gap_packets, 0);
}

TEST_F(DestinationTest, AKeyframeThatAStalledPredecessorBlocksIsAGapUpToTheNextOne) {
  first_.stall_start = Instant{3200ms};
  first_.stall_end = Instant{3500ms};
  start_switch();
  run_until(5s);
  EXPECT_EQ(output_->writes.at(find_switch_index()).header.sequence, 3 * kKeyframePacketCount);
  EXPECT_EQ(second_.destination->get_counters().gap_packets, kKeyframePacketCount);
}

TEST_F(DestinationTest, AnOutputLeavesAFeedThatIsOffAir) {
  run_until(1s);
  first_.is_off_air = true;
  start_switch();
  run_until(4s);
  EXPECT_EQ(output_->writes.at(find_switch_index()).header.sequence, 2 * kKeyframePacketCount);
}

TEST_F(DestinationTest, ASwitchToAFeedThatIsOffAirWaitsAndCanBeCancelled) {
  second_.is_off_air = true;
  start_switch();
  run_until(4s);
  EXPECT_TRUE(handover_->cancel_switch());
  second_.is_off_air = false;
  run_until(7s);
  EXPECT_EQ(find_switch_index(), 0);
  EXPECT_GT(output_->writes.back().time, now_ - 10ms);
}

TEST(PictureBoundary, StartsAPictureAndContinuesNothing) {
  const Buffer audio_part = build_ts_packet({kAudioPid}, Buffer{1});
  const Buffer audio_start = build_ts_packet({kAudioPid, true}, Buffer{0, 0, 1, 0xc0});
  EXPECT_TRUE(is_picture_boundary(concatenate({build_ts_packet({}), build_picture_start(), build_picture_part()})));
  EXPECT_TRUE(is_picture_boundary(concatenate({audio_start, audio_part, build_picture_start()})));
  EXPECT_FALSE(is_picture_boundary(concatenate({build_picture_part(), build_picture_start()})));
  EXPECT_FALSE(is_picture_boundary(concatenate({audio_part, build_picture_start()})));
  EXPECT_FALSE(is_picture_boundary(audio_start));
  EXPECT_FALSE(is_picture_boundary(concatenate({build_picture_start(), Buffer(10)})));
  EXPECT_FALSE(is_picture_boundary(Buffer(kTsPacketBytes)));
  EXPECT_FALSE(is_picture_boundary({}));
}

}  // namespace
}  // namespace feedrelay
