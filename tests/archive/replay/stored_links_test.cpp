// The link, the role and the encoder switches of an epoch reach the archives' disks no later than its packets are
// saved.
#include "archive/server/manifest.h"
#include "tests/archive/test_publisher.h"

namespace feedrelay {
namespace {

class StoredLinks : public testing::Test {
 protected:
  void publish(uint64_t count) {
    for (; count > 0; --count) {
      publisher_.publish({0, next_index_++});
      cluster_.run_for(10ms);
    }
  }
  EpochLink link_epoch(uint64_t term_number) {
    const EpochLink link{.epoch = publisher_.epoch,
                         .term = {term_number, publisher_.get_time(), 7},
                         .parent = StreamPosition{EpochId{5}, 42},
                         .join = EpochJoin::kExact};
    publisher_.get_record().link = link;
    publisher_.get_record().role = EpochRole::kActive;
    return link;
  }
  EpochMarks read_stored_marks(size_t archive_index, EpochId epoch) {
    const Manifest manifest = load_manifest(*cluster_.archives[archive_index].file_system)->manifest.value();
    for (const auto& [stream, marks] : manifest.marks) {
      if (stream.epoch == epoch) return marks;
    }
    return {};
  }
  SpoolHistory restart_publisher() {
    cluster_.run_for(30ms);
    publisher_.kill();
    publisher_.start();
    cluster_.run_for(1s);
    return publisher_.get_spool_history().value();
  }

  TestCluster cluster_{2};
  TestPublisher publisher_{cluster_, 110};
  uint64_t next_index_ = 0;
};

TEST_F(StoredLinks, NoPacketIsSavedBeforeTheLineageIsSynced) {
  publisher_.start();
  publish(200);
  const EpochLink link = link_epoch(3);
  publisher_.get_record().encoder_switch_sequences.add(SequenceRange{200, 201});
  publish(1);
  ASSERT_TRUE(cluster_.run_until([&] { return publisher_.saved.contains({0, 200}); }, 5s));
  for (const size_t index : {0U, 1U}) {
    cluster_.kill_archive(index, true);
    const EpochMarks marks = read_stored_marks(index, link.epoch);
    EXPECT_EQ(marks.link.value().parent, link.parent);
    EXPECT_EQ(marks.link->spool_id, publisher_.get_spool_history().value().spool_id);
    EXPECT_EQ(marks.encoder_switch_sequences, (RangeSet{{200, 201}}));
  }
}

TEST_F(StoredLinks, TheNextPublisherSavesTheLineageOfALeftoverEpoch) {
  publisher_.has_live_path = publisher_.has_bulk_path = false;
  publisher_.start();
  const EpochLink link = link_epoch(3);
  publish(100);
  publisher_.stand_by();
  const EpochId standby_epoch = publisher_.epoch;
  publisher_.get_record().role = EpochRole::kStandby;
  publish(100);
  publisher_.has_bulk_path = true;
  restart_publisher();
  publisher_.stop();
  EXPECT_EQ(read_stored_marks(0, link.epoch).link.value().term, link.term);
  EXPECT_EQ(read_stored_marks(0, standby_epoch).role, EpochRole::kStandby);
}

TEST_F(StoredLinks, AReplacedDiskGetsTheLineageFromItsPeer) {
  publisher_.start();
  const EpochLink link = link_epoch(3);
  publish(100);
  publisher_.stop();
  cluster_.wipe_archive(0);
  cluster_.start_archive(0);
  cluster_.run_for(5s);
  EXPECT_EQ(read_stored_marks(0, link.epoch).link.value().parent, link.parent);
}

TEST_F(StoredLinks, ARestartEndsTheEarlierEpochOnlyOnceItHasOfferedItsFirstInputOrHasNone) {
  publisher_.start();
  for (const bool has_input : {true, false}) {
    const EpochId epoch = link_epoch(3).epoch;
    publish(100);
    restart_publisher();
    EXPECT_FALSE(read_stored_marks(0, epoch).has_ended);
    if (has_input) publisher_.publish({1, 0}, 900ms);
    cluster_.run_for(has_input ? 500ms : 1500ms);
    EXPECT_TRUE(read_stored_marks(0, epoch).has_ended);
    EXPECT_EQ(read_stored_marks(0, publisher_.epoch).is_offered, has_input);
  }
}

TEST_F(StoredLinks, ARestartKnowsTheSpoolsIdAndPosition) {
  publisher_.start();
  const EpochLink link = link_epoch(3);
  publish(300);
  const SpoolHistory first = publisher_.get_spool_history().value();
  EXPECT_FALSE(first.last_position);
  const SpoolHistory second = restart_publisher();
  EXPECT_EQ(second.spool_id, first.spool_id);
  EXPECT_EQ(second.last_position, (StreamPosition{link.epoch, 300}));

  // Its log is empty at the kill.
  const EpochId second_epoch = link_epoch(4).epoch;
  publish(50);
  cluster_.run_for(3s);
  EXPECT_EQ(restart_publisher().last_position, (StreamPosition{second_epoch, 50}));

  // No archive ever knows an epoch without packets.
  link_epoch(5);
  cluster_.run_for(3s);
  EXPECT_EQ(restart_publisher().last_position, (StreamPosition{second_epoch, 50}));
}

}  // namespace
}  // namespace feedrelay
