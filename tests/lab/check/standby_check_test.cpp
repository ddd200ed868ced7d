// What the checkers excuse in a feed whose two publishers share an encoder.
#include "lab/check/checker.h"
#include "lab/check/encoder_tap.h"
#include "tests/lab/check/test_feed.h"

namespace feedrelay::lab {
namespace {

constexpr const char* kBlackout =
    R"({at_s = 3, action = "kill", target = "publisher:0", duration_s = 2, gaps_allowed = true})";

class StandbyFeed {
 public:
  explicit StandbyFeed(const std::string& events)
      : plan_(
            make_test_plan(add_events(kJoinEvent + "," + events, replace_text(kCheckerScenario, "count = 1",
                                                                              "count = 1\npublishers_per_feed = 2")))),
        memory_(PublicationRecord::get_required_bytes(plan_) / sizeof(CacheLine) + 1),
        record_(record_shared_encoders(plan_, {plan_, memory_.data()})),
        checker_(plan_, record_),
        subscription(checker_, 0, 0s),
        archive(plan_, record_) {
    subscription.on_verdict(100ms, {});
  }

  // Publisher `position` stamps the encoder's output from `begin` to `end` as `epoch`.
  void publish_epoch(size_t position, EpochId epoch, Duration begin, Duration end) {
    Sequence& sequence = next_sequences_.try_emplace(epoch, plan_.feeds[0].start_sequence).first->second;
    for (PacketIndex index = find_index(begin); index < find_index(end); ++index) {
      const PublishedPacket& packet = record_.get_feed(0).get_packets()[index];
      headers_[index] = {epoch, sequence++, WallTime{1000s + packet.time}, packet.is_keyframe};
      record_.get_feed(0).add_stamp(position, headers_[index], index);
    }
  }
  void accept_epoch(size_t position, EpochId epoch) { record_.get_feed(0).add_acceptance(position, epoch); }
  void release_packets(Duration begin, Duration end) {
    for (PacketIndex index = find_index(begin); index < find_index(end); ++index) {
      const PublishedPacket& published = record_.get_feed(0).get_packets()[index];
      Buffer payload(published.payload_bytes);
      fill_payload(plan_.scenario.seed, 0, index, payload);
      const PacketRef packet = Packet::seal(headers_.at(index), payload, key_);
      subscription.on_release(published.time + plan_.scenario.delay, std::array{packet.get()}, key_);
    }
  }
  void save_packets(Duration begin, Duration end) {
    for (PacketIndex index = find_index(begin); index < find_index(end); ++index) {
      const PacketHeader& header = headers_.at(index);
      archive.on_saved(header.timestamp - WallTime{999s}, 0, header.epoch, {header.sequence, header.sequence + 1});
    }
  }
  // Both publishers are dead from 3 to 5 s, and the subscription resumes with the packets of `resume_time`.
  void play_blackout(Duration resume_time, bool reports_signal_loss) {
    publish_epoch(0, kFirstEpoch, 0s, 3s);
    publish_epoch(1, kSecondEpoch, 5s, kForever);
    release_packets(0s, 3s);
    if (reports_signal_loss) subscription.on_signal_changed(3500ms + plan_.scenario.delay, false);
    subscription.on_epoch_changed(resume_time + plan_.scenario.delay);
    subscription.on_signal_changed(resume_time + plan_.scenario.delay, true);
    release_packets(resume_time, kForever);
  }
  Report finish() {
    subscription.finish(plan_.get_end_time());
    std::vector<MeterInterval> meter(count_meter_intervals(plan_));
    return make_report(plan_, record_, meter, {.totals = checker_.get_totals()});
  }

 private:
  struct alignas(64) CacheLine {
    uint8_t bytes[64];
  };

  PacketIndex find_index(Duration time) const { return record_.get_feed(0).find_first_index(time); }

  Plan plan_;
  std::vector<CacheLine> memory_;
  PublicationRecord record_;
  Checker checker_;
  MediaKey key_ = MediaKey::generate();
  std::map<PacketIndex, PacketHeader> headers_;
  std::map<EpochId, Sequence> next_sequences_;

 public:
  SubscriptionChecker subscription;
  ArchiveChecker archive;
};

TEST(StandbyCheckTest, ExcusesInputThatNoPublisherHasStampedInABlackout) {
  StandbyFeed feed(kBlackout);
  feed.play_blackout(5s, true);
  expect_pass(feed.finish());
}

TEST(StandbyCheckTest, RequiresSignalLostWhenBothPublishersAreDead) {
  StandbyFeed feed(kBlackout);
  feed.play_blackout(5s, false);
  expect_failure(feed.finish(), "no signal_lost");
}

TEST(StandbyCheckTest, AnEpochChangeDoesNotReportPacketsOfTheNewEpoch) {
  StandbyFeed feed(kBlackout);
  feed.play_blackout(5500ms, true);
  expect_failure(feed.finish(), "neither released nor reported");
}

// The standby's recording has numbers for the dropout, but no gap of the epoch that airs can name them.
TEST(StandbyCheckTest, ADropoutThatOnlyAnotherEpochHasIsMissedUnlessItIsExcused) {
  for (const bool is_excused : {true, false}) {
    StandbyFeed feed(
        is_excused ? R"({at_s = 3, action = "kill", target = "ingest:*:*", duration_s = 2, gaps_allowed = true})" : "");
    feed.publish_epoch(1, kSecondEpoch, 3s, 5s);
    feed.publish_epoch(0, kFirstEpoch, 0s, 4s);
    feed.publish_epoch(0, kFirstEpoch, 4100ms, kForever);
    feed.release_packets(0s, 4s);
    feed.release_packets(4100ms, kForever);
    is_excused ? expect_pass(feed.finish()) : expect_failure(feed.finish(), "neither released nor reported");
  }
}

TEST(StandbyCheckTest, FailsOnAnEpochChangeWithinOneEpoch) {
  StandbyFeed feed("");
  feed.publish_epoch(1, kSecondEpoch, 0s, 1s);
  feed.publish_epoch(0, kFirstEpoch, 0s, kForever);
  feed.release_packets(0s, 3s);
  feed.subscription.on_epoch_changed(5s);
  feed.release_packets(3s, kForever);
  expect_failure(feed.finish(), "epoch_changed without a new epoch");
}

TEST(StandbyCheckTest, ARepeatedAcceptanceExcusesNoEpochChange) {
  StandbyFeed feed("");
  for (int count = 0; count < 3; ++count) feed.accept_epoch(0, kFirstEpoch);
  feed.publish_epoch(0, kFirstEpoch, 0s, kForever);
  feed.release_packets(0s, 3s);
  feed.subscription.on_epoch_changed(5s);
  feed.subscription.on_epoch_changed(5s);
  feed.release_packets(3s, kForever);
  expect_failure(feed.finish(), "epoch_changed without a publisher restart");
}

TEST(StandbyCheckTest, TheSuccessorOfAPublisherThatNeverReturnsMustSave) {
  for (const char* action : {"kill", "pause", "cut"}) {
    StandbyFeed feed(fmt::format(R"({{at_s = 3, action = "{}", target = "publisher:0:0"}})", action));
    feed.publish_epoch(0, kFirstEpoch, 0s, 3s);
    feed.publish_epoch(1, kSecondEpoch, 3s, kForever);
    feed.save_packets(0s, 2s);
    EXPECT_FALSE(feed.archive.is_saving_complete()) << action;
    feed.save_packets(3s, kForever);
    EXPECT_TRUE(feed.archive.is_saving_complete()) << action;
  }
}

}  // namespace
}  // namespace feedrelay::lab
