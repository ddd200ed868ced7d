// A publisher that has just started, and that reaches no node.
#include <gtest/gtest.h>

#include "roles/publisher/publisher.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

class TentativeInputTest : public testing::Test {
 protected:
  TentativeInputTest() { host_.node = &publisher_; }

  void add_input() { EXPECT_TRUE(publisher_.add_input(network_.get_time(), {network_.get_time(), payload_})); }
  bool hold_input() { return publisher_.write_ahead(network_.get_time(), {network_.get_time(), payload_}, true); }

  const Buffer payload_ = Buffer(100);
  TestNetwork network_;
  TestNetwork::Host& host_ = network_.add_host({make_test_address(1)});
  const std::shared_ptr<PublicationState> publication_ = std::make_shared<PublicationState>();
  std::vector<PacketHeader> published_;
  std::vector<PacketHeader> ahead_;
  std::vector<PacketHeader> tentative_;
  Publisher publisher_{
      make_environment(host_, issue_credentials(make_client_identity("venue"))),
      {.feed = "feed",
       .ingests = {{"ingest", {make_test_address(2)}}},
       .publication = publication_,
       .on_published = [this](Instant, const PacketHeader& header, Bytes) { published_.push_back(header); },
       .continues_rtp_sequence = true,
       .on_write_ahead = [this](const PacketHeader& header, Bytes, bool) { ahead_.push_back(header); },
       .on_tentative_packet = [this](const PacketHeader& header, Bytes) { tentative_.push_back(header); }}};
};

TEST_F(TentativeInputTest, InputIsSpooledOnceWhileItWaitsForItsSequenceNumber) {
  add_input();
  ASSERT_TRUE(hold_input() && hold_input());
  add_input();
  EXPECT_EQ(publisher_.get_written_ahead_count(), 1);
  ASSERT_EQ(tentative_.size(), 3);
  EXPECT_TRUE(published_.empty());
  EXPECT_EQ(publication_->waiting_epoch, tentative_[0].epoch);

  network_.run_for(600ms);
  EXPECT_EQ(published_.size(), 2);
  EXPECT_EQ(publisher_.get_written_ahead_count(), 0);
  EXPECT_FALSE(publication_->epochs.contains(tentative_[0].epoch));
}

TEST_F(TentativeInputTest, HeldInputIsWrittenAheadBeforeTheClockIsConfirmedAndGetsItsCorrection) {
  network_.run_for(600ms);
  ASSERT_TRUE(hold_input());
  const Instant now = network_.get_time();
  for (const char* name : {"first", "second"})
    publication_->clock.add_sample(now, name, now, publisher_.get_timestamp(now) + 1h);
  network_.run_for(100ms);
  EXPECT_FALSE(publication_->are_timestamps_final);
  add_input();
  network_.run_for(100ms);
  EXPECT_TRUE(publication_->are_timestamps_final);
  EXPECT_EQ(published_.at(0).epoch, ahead_.at(0).epoch);
  EXPECT_EQ(publication_->epochs.at(ahead_.at(0).epoch).timestamp_correction, 1h);
}

// Otherwise replay takes the last packets that did not air for a rival of the epoch that did.
TEST_F(TentativeInputTest, TheEpochAfterTheFirstCorrectionSharesNoTimestampWithThePreviousOne) {
  network_.run_for(600ms);
  const Instant arrival_time = network_.get_time();
  add_input();
  for (const char* name : {"first", "second"})
    publication_->clock.add_sample(arrival_time, name, arrival_time, publisher_.get_timestamp(arrival_time) + 1h);
  network_.run_for(100ms);
  ASSERT_TRUE(publisher_.add_input(network_.get_time(), {arrival_time, payload_}));
  EXPECT_GT(published_.at(1).timestamp, published_.at(0).timestamp + 1h);
}

}  // namespace
}  // namespace feedrelay
