// Holds across restarts and upgrades, their authorization, and an operator's end of an epoch.
#include "archive/protocol/payload_digest.h"
#include "archive/server/manifest.h"
#include "tests/archive/test_deletion.h"
#include "tests/archive/test_publisher.h"
#include "tests/support/test_endpoint.h"
#include "transport/bulk/bulk_channel.h"
#include "transport/connection/dial_options.h"

namespace feedrelay {
namespace {

constexpr const char* kFeed = TestCluster::kFeed;

// The archives have payloads 0 to 199, and the spool of the killed publisher also 200 to 599.
class DeletionHoldsTest : public testing::Test {
 protected:
  DeletionHoldsTest() {
    publisher_.start();
    publish(200);
    cluster_.run_for(1s);
    publisher_.is_accepted = publisher_.has_live_path = publisher_.has_bulk_path = false;
    publish(400);
    cluster_.run_for(7s);
    epoch_ = publisher_.epoch;
    publisher_.kill();
  }

  void publish(uint64_t count) {
    for (; count > 0; --count) {
      publisher_.publish({0, times_.size()});
      times_.push_back(publisher_.get_time());
      cluster_.run_for(10ms);
    }
  }
  void save_spool() {
    publisher_.is_accepted = publisher_.has_live_path = publisher_.has_bulk_path = true;
    publisher_.start();
    publisher_.stop();
  }
  void restart_archives() {
    for (const size_t index : {0U, 1U}) cluster_.kill_archive(index, true);
    for (const size_t index : {0U, 1U}) cluster_.start_archive(index);
  }
  std::string replay_runs() { return replay_payloads(cluster_).format_runs(); }
  // As 7e57dec has signed it for the times of payloads 100 to 399.
  DeletionOrder make_scoped_order(std::vector<uint64_t> payload_digests = {}) {
    DeletionOrder order{.feed = kFeed,
                        .from = times_[100],
                        .to = times_[400],
                        .scope = DeletionScope{.clock_readings = {{1, publisher_.get_time()}}},
                        .payload_digests = std::move(payload_digests)};
    order.sign(get_test_authority());
    return order;
  }
  void write_version6_manifests(const DeletionOrder& order) {
    struct Version6Manifest {
      DeletionOrder order;

      void visit_fields(MessageWriter& visit) const {
        const uint32_t empty_list = 0;
        visit(uint32_t{6}, empty_list, uint32_t{1}, order.feed, order.from, order.to, order.ranges, order.signature,
              order.scope, order.payload_digests, empty_list, empty_list, empty_list, empty_list);
      }
    };
    Buffer bytes;
    append_frame(bytes, Version6Manifest{order}, {});
    for (const size_t index : {0U, 1U}) {
      cluster_.kill_archive(index);
      SimulatedFileSystem& disk = *cluster_.archives[index].file_system;
      ASSERT_TRUE(disk.remove("manifest") && disk.write("manifest", 0, bytes, Durability::kSynced));
      cluster_.start_archive(index);
    }
  }

  TestCluster cluster_{2};
  TestPublisher publisher_{cluster_, 110};
  EpochId epoch_{};
  std::vector<WallTime> times_;
};

TEST_F(DeletionHoldsTest, LatePacketsAreSavedAndWithheldAcrossRestartsAndRebuilds) {
  EXPECT_EQ(cluster_.delete_packets({kFeed, times_[100], times_[400]}).open_problems.size(), 1U);
  save_spool();
  EXPECT_EQ(publisher_.saved.size(), 600U);
  restart_archives();
  cluster_.wipe_archive(0);
  cluster_.start_archive(0);
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.count_stored_packets(0), 500U);
  EXPECT_TRUE(has_alarm(cluster_.get_status(0).alarms, "deletion_pending"));
  cluster_.archives_hidden_from_client = {1};
  EXPECT_EQ(replay_runs(), "0-99 400-599");
}

TEST_F(DeletionHoldsTest, AReleaseServesTheWithheldPacketsAndADryRunDoesNot) {
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[100], times_[400]}).error);
  save_spool();
  EXPECT_EQ(count_withheld_packets(cluster_), 200U);
  release_holds(cluster_, EpochId{1});
  EXPECT_EQ(replay_runs(), "0-99 400-599");
  release_holds(cluster_);
  restart_archives();
  EXPECT_EQ(replay_runs(), "0-99 200-599");
}

TEST_F(DeletionHoldsTest, AResumedHoldStaysForFurtherSpools) {
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[100], times_[400]}).error);
  EXPECT_TRUE(resume_deletions(cluster_).epochs.empty());
  save_spool();
  EXPECT_EQ(replay_runs(), "0-99 400-599");
}

TEST_F(DeletionHoldsTest, ARetentionHasNoHoldAndErasesWithheldPackets) {
  const auto prune = [&](size_t end_index) {
    return cluster_.delete_packets({kFeed, {}, times_[end_index]}, get_test_authority(),
                                   make_client_identity("operator"), 1s);
  };
  ASSERT_FALSE(prune(300).error);
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[300], times_[400]}).error);
  save_spool();
  EXPECT_EQ(replay_runs(), "200-299 400-599");
  ASSERT_FALSE(prune(500).error);
  EXPECT_EQ(cluster_.count_stored_packets(0), 100U);
}

TEST_F(DeletionHoldsTest, AClientThatAsksForWithheldPacketsOrForgesTheOperatorsSignatureGetsNone) {
  ASSERT_FALSE(cluster_.delete_packets({kFeed, times_[100], times_[400]}).error);
  save_spool();
  cluster_.run_for(5s);
  const Credentials credentials = issue_credentials(make_client_identity("operator"));
  TestEndpoint client(cluster_.network, {make_test_address(250)}, credentials);
  BulkChannel channel(cluster_.network.get_time(), *client.endpoint, make_dial_options(cluster_.get_contacts()[0], 0));
  const auto ask_archive = [&](const auto& request) {
    channel.send(request);
    for (int step = 0; step < 200; ++step) {
      channel.poll(cluster_.network.get_time());
      cluster_.run_for(10ms);
    }
    return channel.take_messages().at(0);
  };
  const Signature signature = get_test_authority().sign_bytes(encode_operator_statement("another serial"));
  EXPECT_TRUE(decode_message<RequestRefusal>(ask_archive(ListRequest{.feed = kFeed, .operator_signature = signature})));
  const FetchReply reply =
      decode_message<FetchReply>(ask_archive(FetchRequest{1, {kFeed, epoch_}, {200, 410}})).value();
  ASSERT_EQ(reply.runs.size(), 1U);
  EXPECT_EQ(reply.runs[0].get_range(), (SequenceRange{400, 410}));
}

TEST_F(DeletionHoldsTest, AStoredScopeWithholdsOnlyWhatArrivesAfterTheUpgrade) {
  write_version6_manifests(make_scoped_order());
  save_spool();
  cluster_.wipe_archive(0);
  cluster_.start_archive(0);
  cluster_.run_for(10s);
  EXPECT_EQ(replay_runs(), "0-199 400-599");
  resume_deletions(cluster_);
  EXPECT_EQ(cluster_.count_stored_packets(0), 400U);
}

TEST_F(DeletionHoldsTest, AStoredScopeWithDigestsWithholdsOnlyThosePayloads) {
  Buffer payload(16);
  store_integer(&payload[8], uint64_t{300});
  write_version6_manifests(make_scoped_order({compute_short_digest(payload)}));
  save_spool();
  resume_deletions(cluster_);
  EXPECT_EQ(replay_runs(), "0-299 301-599");
  EXPECT_EQ(cluster_.count_stored_packets(0), 599U);
}

TEST_F(DeletionHoldsTest, AnOperatorEndsTheEpochOfADestroyedHost) {
  const Selection whole_time{kFeed, times_[0], times_[599]};
  EXPECT_FALSE(replay_payloads(cluster_, whole_time).is_complete());
  const DeletionResult result = cluster_.delete_packets({.feed = kFeed, .epoch = epoch_, .first_sequence = 200});
  EXPECT_TRUE(!result.error && result.open_problems.empty());
  EXPECT_EQ(result.epoch_end, (StreamPosition{epoch_, 200}));
  restart_archives();
  EXPECT_TRUE(replay_payloads(cluster_, whole_time).is_complete());
  EXPECT_TRUE(cluster_.delete_packets({kFeed, times_[150]}).open_problems.empty());
}

TEST_F(DeletionHoldsTest, AnEndedEpochWhoseSpoolReturnsLosesNoPacket) {
  ASSERT_FALSE(cluster_.delete_packets({.feed = kFeed, .epoch = epoch_, .first_sequence = 200}).error);
  save_spool();
  EXPECT_EQ(replay_runs(), "0-199");
  release_holds(cluster_, epoch_);
  EXPECT_EQ(replay_runs(), "0-599");
}

TEST_F(DeletionHoldsTest, TheEpochOfAConnectedPublisherDoesNotEnd) {
  save_spool();
  publisher_.start();
  publish(200);
  const DeletionResult result = cluster_.delete_packets({.feed = kFeed, .epoch = publisher_.epoch});
  EXPECT_TRUE(!result.error && !result.epoch_end && result.open_problems.empty());
  publish(100);
  publisher_.stop();
  EXPECT_EQ(replay_runs(), "0-599 800-899");
}

}  // namespace
}  // namespace feedrelay
