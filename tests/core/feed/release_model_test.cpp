// Runs a subscriber's release buffer against a model of a feed with restarts, pauses, blackouts and stalls.
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/feed/release_buffer.h"
#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

constexpr Duration kStep = 10ms;
constexpr Instant kStartTime{100s};
constexpr Instant kFaultEnd = kStartTime + 40s;

struct Faults {
  bool has_blackouts = false;
  bool has_stalls = false;
};

// The publisher feeds a relay without loss. The subscriber copies the relay's state in each step outside a blackout,
// and gets no repairs. Every epoch's clock equals the local one.
class ReleaseModel final : public ReleaseListener {
 public:
  ReleaseModel(uint64_t seed, Faults faults)
      : random_(seed),
        faults_(faults),
        delay_(std::array<Duration, 3>{1s, 2500ms, 10s}[seed % 3]),
        relay_("feed", {delay_, kTestFeedParameters.bitrate}),
        feed_("feed", {delay_, kTestFeedParameters.bitrate}) {
    feed_.demand.first_slot = Instant{};
  }

  void run() {
    for (now_ = kStartTime; now_ < kFaultEnd + 2 * delay_ + 2s; now_ += kStep) {
      const bool has_faults = now_ > kStartTime + delay_ + 1s && now_ < kFaultEnd - 1s;
      if (has_faults && faults_.has_blackouts && draw_event(8s)) blackout_end_ = now_ + random_.draw_duration(0s, 12s);
      if (has_faults && faults_.has_stalls && draw_event(2s)) stall_end_ = now_ + random_.draw_duration(50ms, 900ms);
      if (now_ >= kFaultEnd) blackout_end_ = kLongAgo;
      publish_step(has_faults);
      if (testing::Test::HasFailure()) return;
      if (now_ < stall_end_) continue;
      buffer_.poll(now_);
      feed_.expire(now_ - kLateRepairTimeout);
      if (!faults_.has_blackouts && !faults_.has_stalls) check_signal();
    }
    EXPECT_EQ(settled_count_, packets_.size());
  }

  uint64_t gap_count = 0;
  uint64_t late_count = 0;
  size_t epoch_change_count = 0;
  size_t epoch_count = 1;

 private:
  struct PublishedPacket {
    EpochId epoch{};
    Sequence sequence = 0;
    Instant slot;
    bool has_arrived = false;
  };

  bool draw_event(Duration mean_interval) { return random_.draw_duration(0s, mean_interval) < kStep; }

  void publish_step(bool has_faults) {
    if (has_faults && now_ >= restart_time_ + 300ms && draw_event(1s)) {
      restart_time_ = now_ + random_.draw_duration(0s, 1s);
      ++epoch_count;
      published_end_ = 0;
    }
    if (has_faults && draw_event(2s)) pause_end_ = now_ + random_.draw_duration(0s, 3s);
    PacketRef packet;
    if (now_ >= restart_time_) {
      const EpochId epoch{epoch_count};
      if (now_ >= pause_end_ && now_ < kFaultEnd + delay_) {
        packets_.push_back({epoch, published_end_, now_ + delay_, now_ >= blackout_end_});
        packet = make_test_packet(epoch, published_end_++, now_.time_since_epoch(), true);
      }
      merge_test_heartbeat(relay_, epoch, now_.time_since_epoch(), published_end_);
      heartbeat_slots_.push_back(now_ + delay_);
    }
    relay_.expire(now_);
    if (now_ < blackout_end_) return;
    feed_.history.add_changes(relay_.history);
    for (const auto& epoch : relay_.get_epochs()) feed_.merge_epoch(now_, epoch->get_info(), true);
    if (packet) feed_.insert(now_, *packet);
  }

  // The signal is lost if the publisher ran at none of the recent slots, and present if it ran at all of them.
  void check_signal() const {
    if (settled_count_ == 0) return;
    const auto count_heartbeats = [&](Duration window) {
      return std::ranges::upper_bound(heartbeat_slots_, now_) -
             std::ranges::upper_bound(heartbeat_slots_, now_ - window);
    };
    SCOPED_TRACE(to_seconds(now_.time_since_epoch()));
    EXPECT_FALSE(has_signal_ && count_heartbeats(420ms) == 0);
    EXPECT_TRUE(has_signal_ || count_heartbeats(120ms) < 120ms / kStep);
    const auto next = std::ranges::upper_bound(packets_, now_, {}, &PublishedPacket::slot);
    const Duration pause = now_ - (next - 1)->slot;
    EXPECT_FALSE(is_source_silent_ && pause < 490ms);
    EXPECT_TRUE(is_source_silent_ || pause < 600ms || count_heartbeats(600ms) < 600ms / kStep ||
                now_ - epoch_change_time_ < 600ms);
  }

  // Returns the next packet in stream order, which has to be the given one.
  const PublishedPacket& settle_packet(EpochId epoch, Sequence sequence) {
    const PublishedPacket& packet = packets_.at(settled_count_++);
    EXPECT_EQ(std::pair(epoch, sequence), std::pair(packet.epoch, packet.sequence));
    EXPECT_EQ(epoch, epoch_);
    return packet;
  }

  void on_release(Instant now, Instant /*deadline*/, std::span<const Packet* const> packets,
                  const MediaKey& /*key*/) override {
    EXPECT_TRUE(has_signal_);
    for (const Packet* packet : packets) {
      const Instant slot = settle_packet(packet->get_header().epoch, packet->get_header().sequence).slot;
      EXPECT_LE(std::chrono::abs(now - slot), 20ms);
    }
  }
  void on_gap(Instant /*now*/, EpochId epoch, SequenceRange range) override {
    const uint64_t unreported_late_count = late_count - std::exchange(reported_late_count_, late_count);
    EXPECT_TRUE(unreported_late_count == 0 || unreported_late_count == range.get_size());
    for (Sequence sequence = range.begin; sequence < range.end && !testing::Test::HasFailure(); ++sequence)
      EXPECT_EQ(settle_packet(epoch, sequence).has_arrived, unreported_late_count > 0);
    gap_count += range.get_size();
  }
  void on_late_packet(Duration /*lateness*/) override { ++late_count; }
  void on_epoch_changed(Instant now, EpochId epoch) override {
    EXPECT_GT(epoch, std::exchange(epoch_, epoch));
    epoch_change_time_ = now;
    ++epoch_change_count;
  }
  void on_signal_changed(Instant /*now*/, bool has_signal) override { has_signal_ = has_signal; }
  void on_source_changed(Instant /*now*/, bool is_silent) override { is_source_silent_ = is_silent; }

  Random random_;
  Faults faults_;
  Duration delay_;
  Feed relay_;
  Feed feed_;
  ReleaseBuffer buffer_{feed_, *this, 0s, 0s};
  Instant now_;
  Instant restart_time_ = kLongAgo;
  Instant pause_end_ = kLongAgo;
  Instant blackout_end_ = kLongAgo;
  Instant stall_end_ = kLongAgo;
  Sequence published_end_ = 0;
  std::vector<PublishedPacket> packets_;
  std::vector<Instant> heartbeat_slots_;

  size_t settled_count_ = 0;
  uint64_t reported_late_count_ = 0;
  EpochId epoch_{1};
  Instant epoch_change_time_ = kLongAgo;
  bool has_signal_ = true;
  bool is_source_silent_ = false;
};

class ReleaseModelTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ReleaseModelTest, ReleasesEveryPacketAndFollowsTheHeartbeatsAcrossRestarts) {
  ReleaseModel model(GetParam(), {});
  model.run();
  EXPECT_EQ(model.gap_count, 0);
  EXPECT_EQ(model.epoch_change_count + 1, model.epoch_count);
}

TEST_P(ReleaseModelTest, ReleasesOrReportsEveryPacketOnceAcrossBlackouts) {
  ReleaseModel model(GetParam(), {.has_blackouts = true});
  model.run();
  EXPECT_EQ(model.late_count, 0);
}

TEST_P(ReleaseModelTest, AttributesEveryPacketThatAStallMakesLateToTheHost) {
  ReleaseModel model(GetParam(), {.has_stalls = true});
  model.run();
  EXPECT_GT(model.gap_count, 0);
  EXPECT_EQ(model.gap_count, model.late_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReleaseModelTest, testing::Range<uint64_t>(0, 12));
// A stall spans the ends of two epochs.
INSTANTIATE_TEST_SUITE_P(Regressions, ReleaseModelTest, testing::Values(167, 258));

}  // namespace
}  // namespace feedrelay
