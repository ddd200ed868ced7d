// Input that a spool holds before it is known whether it is to be saved.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "archive/save/spool.h"
#include "archive/storage/simulated_disk.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

constexpr EpochId kTentativeEpoch{1};
constexpr EpochId kStampedEpoch{2};
constexpr Duration kInterval = 1ms;
constexpr uint64_t kMaxSpoolBytes = 1 << 20;
constexpr Duration kHostOffset = kTestStartWallTime.time_since_epoch();

class TentativeEpochsTest : public testing::Test {
 protected:
  void start_spool(WallTime not_before, EpochId stamped_epoch = kStampedEpoch) {
    publication_ = std::make_shared<PublicationState>(PublicationState{.monotonic_clock_id = 1});
    publication_->epochs.try_emplace(stamped_epoch);
    publication_->stamped_epoch = {stamped_epoch, kHostOffset};
    spool_.reset();
    spool_ =
        std::make_unique<Spool>("feed", make_simulated_disk(files_), kMaxSpoolBytes, ++seed_, publication_, not_before);
    run_for(100ms);
  }
  WallTime get_wall_time() const { return kTestStartWallTime + now_.time_since_epoch() - monotonic_step_; }
  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += kInterval) {
      spool_->run_completions(now_, get_wall_time());
      spool_->poll(now_);
    }
  }
  void add_tentative_packets(Sequence count) {
    publication_->epochs.try_emplace(kTentativeEpoch);
    for (Sequence sequence = 0; sequence < count; ++sequence) {
      spool_->add_tentative_packet({kTentativeEpoch, sequence, get_timestamp(sequence)}, Buffer(1000));
      run_for(kInterval);
    }
    run_for(100ms);
  }
  // Two nodes tell the time, which the host's clock is behind by `clock_error`.
  void confirm_clock(Duration clock_error) {
    for (const char* name : {"first", "second"})
      publication_->clock.add_sample(now_, name, now_, kTestStartWallTime + now_.time_since_epoch() + clock_error);
    for (auto& [epoch, record] : publication_->epochs) record.timestamp_correction = clock_error;
    publication_->stamped_epoch = {kStampedEpoch, kHostOffset + clock_error};
    publication_->are_timestamps_final = true;
    run_for(500ms);
  }
  void expect_offer(SequenceRange range) const {
    const std::vector<OfferedEpoch> epochs = spool_->describe_epochs(now_);
    ASSERT_EQ(epochs.size(), 1);
    EXPECT_EQ(epochs[0].overdue, RangeSet{range});
    EXPECT_EQ(epochs[0].epoch_start.value_or(range.begin), range.begin);
    EXPECT_EQ(epochs[0].marks.value_or(EpochMarks{}).first_sequence, range.begin);
  }
  static WallTime get_timestamp(Sequence sequence) {
    return kTestStartWallTime + static_cast<int64_t>(sequence) * kInterval;
  }

  Instant now_;
  Duration monotonic_step_{};
  uint64_t seed_ = 0;
  std::shared_ptr<SimulatedFileSystem> files_ = std::make_shared<SimulatedFileSystem>(1);
  std::shared_ptr<PublicationState> publication_;
  std::unique_ptr<Spool> spool_;
};

TEST_F(TentativeEpochsTest, InputBeforeTheGrantLeavesNothingBehind) {
  start_spool(kTestStartWallTime + 1h);
  add_tentative_packets(200);
  EXPECT_TRUE(spool_->describe_epochs(now_).empty());
  confirm_clock(0s);
  EXPECT_TRUE(spool_->describe_epochs(now_).empty());
  EXPECT_TRUE(spool_->is_drained());
  EXPECT_EQ(spool_->get_log().get_index().get_file_bytes(), 0);
}

TEST_F(TentativeEpochsTest, TheEpochStartsAtTheFirstGrantedPacketAlsoAfterARestart) {
  start_spool(get_timestamp(123) + 1h);
  add_tentative_packets(200);
  confirm_clock(1h);
  expect_offer({123, 200});
  start_spool(get_timestamp(123) + 1h);
  expect_offer({123, 200});
}

TEST_F(TentativeEpochsTest, TheNextPublisherDecidesOnceItKnowsTheTime) {
  start_spool(get_timestamp(123) + 1h);
  add_tentative_packets(200);
  start_spool(get_timestamp(123) + 1h);
  EXPECT_TRUE(spool_->describe_epochs(now_).empty());
  EXPECT_FALSE(spool_->is_drained());
  confirm_clock(1h);
  expect_offer({123, 200});
  EXPECT_EQ(spool_->describe_epochs(now_).at(0).clock_time, kTestStartWallTime + now_.time_since_epoch() + 1h);
}

// The kernel's clock gains a minute on that of the first publisher, and the next one's clock starts at the kernel's.
TEST_F(TentativeEpochsTest, StoredClockOffsetsReferToTheClockOfTheKernel) {
  start_spool(get_timestamp(123));
  add_tentative_packets(200);
  spool_->add_packet(now_, {kStampedEpoch, 0, get_timestamp(200)}, Buffer(1000));
  run_for(100ms);
  publication_->read_clock_lead = [] { return Duration{-1min}; };
  run_for(100ms);
  now_ += 1min;
  monotonic_step_ = 1min;
  start_spool(get_timestamp(123), EpochId{3});
  for (const char* name : {"first", "second"}) publication_->clock.add_sample(now_, name, now_, get_wall_time());
  run_for(500ms);
  const std::vector<OfferedEpoch> epochs = spool_->describe_epochs(now_);
  ASSERT_EQ(epochs.size(), 2);
  for (const OfferedEpoch& epoch : epochs) EXPECT_EQ(epoch.clock_time, get_wall_time());
}

// Clocks that differ by less than ReferenceClock::kTolerance are not corrected: the nodes may be the wrong ones.
TEST_F(TentativeEpochsTest, InputThatOnlyTheNodesTakeForGrantedIsCountedWithAnAlarm) {
  start_spool(get_timestamp(123) + 5s);
  add_tentative_packets(200);
  start_spool(get_timestamp(123) + 5s);
  confirm_clock(5s);
  const uint64_t spooled_count = spool_->get_discarded_granted_count();
  // The count starts at a block, which has up to 20 packets.
  EXPECT_TRUE(spooled_count >= 77 && spooled_count < 97) << spooled_count;
  publication_->discarded_early_count += 30;
  run_for(10ms);
  EXPECT_EQ(spool_->get_discarded_granted_count(), spooled_count + 30);
  EXPECT_NE(spool_->describe_discarded_input(now_), "");
}

// An open bug: the same input is discarded.
TEST_F(TentativeEpochsTest, InputThatOnlyTheNodesTakeForGrantedIsSaved) {
  start_spool(get_timestamp(123) + 5s);
  add_tentative_packets(200);
  start_spool(get_timestamp(123) + 5s);
  confirm_clock(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(spool_->count_unsaved_packets(), 77), "count_unsaved_packets");
}

TEST_F(TentativeEpochsTest, InputBeforeTheGrantByAllClocksRaisesNoAlarm) {
  for (const Duration clock_error : {0s, 5s}) {
    start_spool(get_wall_time() + 2s + clock_error);
    confirm_clock(clock_error);
    publication_->discarded_early_count += 30;
    run_for(10ms);
    EXPECT_EQ(spool_->describe_discarded_input(now_), "");
  }
}

TEST_F(TentativeEpochsTest, OnlyTheNextPublisherSavesInputThatWaits) {
  start_spool({});
  confirm_clock(0s);
  publication_->waiting_epoch = kTentativeEpoch;
  add_tentative_packets(200);
  EXPECT_TRUE(spool_->describe_epochs(now_).empty());
  for (int count = 0; count < 2; ++count) {
    start_spool({});
    expect_offer({0, 200});
  }
}

TEST_F(TentativeEpochsTest, DiscardedInputDoesNotReturnFromASegmentThatIsKept) {
  start_spool({});
  publication_->waiting_epoch = kTentativeEpoch;
  add_tentative_packets(20);
  spool_->add_packet(now_, {kStampedEpoch, 0, get_timestamp(0)}, Buffer(1000));
  publication_->epochs.erase(kTentativeEpoch);
  run_for(100ms);
  start_spool({});
  confirm_clock(0s);
  EXPECT_EQ(spool_->count_unsaved_packets(), 1);
}

TEST_F(TentativeEpochsTest, UndecidedInputTakesHalfOfTheSpoolAtMost) {
  start_spool(kTestStartWallTime + 1h);
  add_tentative_packets(3000);
  EXPECT_LE(spool_->get_log().get_index().get_file_bytes(), kMaxSpoolBytes / 2);
  confirm_clock(1h);
  const OfferedEpoch offered = spool_->describe_epochs(now_).at(0);
  EXPECT_TRUE(offered.overdue.contains(2800) && offered.overdue.contains(2999));
  EXPECT_EQ(offered.marks.value_or(EpochMarks{}).first_sequence, 0);  // A replay reports the others as a gap.
}

TEST_F(TentativeEpochsTest, TheNextPublisherReportsTheInputThatAFullSpoolHasDropped) {
  start_spool(kTestStartWallTime + 1h);
  add_tentative_packets(3000);
  for (int count = 0; count < 2; ++count) {
    start_spool(kTestStartWallTime + 1h);
    confirm_clock(1h);
    EXPECT_EQ(spool_->describe_epochs(now_).at(0).marks.value_or(EpochMarks{}).first_sequence, 0);
  }
}

}  // namespace
}  // namespace feedrelay
