#include "roles/ingest/publisher_gate.h"

#include <gtest/gtest.h>

#include "tests/support/test_endpoint.h"
#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

// An ingest's gate with an accepted publisher, whose packets the test supplies.
class PublisherGateTest : public testing::Test, protected EndpointPair {
 protected:
  static constexpr size_t kPayloadBytes = 1250 - kMediaOverheadBytes;  // 1,000 packets a second are 10 Mbit/s.

  explicit PublisherGateTest(const Grant& grant = {{"*"}}) {
    client.credentials = issue_credentials(make_client_identity("client", grant));
    client.restart();
    gate_.set_config(std::make_shared<const NetworkConfig>(
        NetworkConfig{.delay = kTestFeedParameters.delay, .feeds = {{"feed", "venue", kTestFeedParameters.bitrate}}}));
    connect();
    handler_ = gate_.accept(*server.accepted.back().connection);
    handler_->on_message(now_, 0, encode_message(PublishRequest{"feed", epoch_}));
    feed_.demand.first_slot = now_;
    gate_.find_link("feed")->set_pull(now_, feed_, {PullMode::kLive});
  }

  // Returns how many packets the feed took.
  uint64_t send_for(Duration duration, size_t bitrate_factor, size_t copy_count) {
    const uint64_t previous_count = feed_.get_counters().received_packets;
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      const WallTime wall_time{now_.time_since_epoch()};
      const EpochInfo info{epoch_, 0, next_sequence_, wall_time};
      const FeedProgress progress{.feed = "feed", .mode = PullMode::kLive, .epochs = {{info}}};
      handler_->on_message(
          now_, 0, encode_message(LinkProgress{.send_time = now_, .echo = Echo{now_, now_}, .entries = {progress}}));
      for (size_t index = 0; index < 10 * bitrate_factor; ++index) {
        const PacketRef packet =
            make_test_packet(epoch_, next_sequence_++, now_.time_since_epoch(), false, kPayloadBytes);
        handler_->on_media(now_, 0, std::vector(copy_count, packet.get()));
      }
      feed_.expire(now_);
    }
    return feed_.get_counters().received_packets - previous_count;
  }

  Instant now_{1000s};
  const EpochId epoch_ = make_epoch_id("feed", uint64_t{1} << 32);
  Sequence next_sequence_ = 0;
  Feed feed_{"feed", kTestFeedParameters};
  PublisherGate gate_{"venue",
                      [](const LinkReceiver*) {},
                      {.find_feed = [this](const std::string&) { return &feed_; }, .send_to_gateways = [](Bytes) {}}};
  ConnectionHandler* handler_ = nullptr;
};

TEST_F(PublisherGateTest, TakesFourTimesTheDeclaredBitrateAndDoesNotChargeCopies) {
  EXPECT_EQ(send_for(10s, 4, 3), 40'000U);
}

TEST_F(PublisherGateTest, DropsWhatExceedsThatRateAfterTheBurst) {
  send_for(12s, 6, 1);
  EXPECT_NEAR(static_cast<double>(send_for(2s, 6, 1)), 8000, 10);
  NodeStatus status;
  gate_.append_status(now_, status);
  EXPECT_GT(status.invalid_messages, 4000U);
}

TEST_F(PublisherGateTest, AnEpochThatEndsWhileNoGatewayPullsIncludesItsFinalPacket) {
  send_for(1s, 1, 1);
  feed_.demand = {};
  now_ += 5s;
  PublishRequest request{"feed", epoch_};
  request.term.number = 1;
  request.send_time = now_;
  request.final_packet = LastPacket{{epoch_, 6000, WallTime{now_.time_since_epoch()}, {}, true}, now_};
  handler_->on_message(now_, 0, encode_message(request));
  gate_.poll(now_);
  const Epoch* const epoch = feed_.find_epoch(epoch_);
  ASSERT_NE(epoch, nullptr);
  EXPECT_EQ(epoch->get_info().published_end, 6000U);
  EXPECT_EQ(epoch->get_info().heartbeat, request.final_packet->position.timestamp);
}

TEST_F(PublisherGateTest, AnEpochThatNoGatewayHasPulledIsInTheHistory) {
  feed_.demand = {};
  PublishRequest request{"feed", epoch_};
  request.term.number = 1;
  request.send_time = now_;
  request.activity.segments = {{epoch_, {100, 6000}}};
  request.final_packet = LastPacket{{epoch_, 6000, WallTime{now_.time_since_epoch()}, {}, true}, now_};
  handler_->on_message(now_, 0, encode_message(request));
  gate_.poll(now_);
  EXPECT_EQ(feed_.find_summary(epoch_).value_or(EpochSummary{}).published, (SequenceRange{100, 6000}));
}

// The grant has started by the ingest's clock. The packets' timestamps reach its start after 1 s.
class PublisherGateGrantTest : public PublisherGateTest {
 protected:
  PublisherGateGrantTest() : PublisherGateTest({.publish_feeds = {"*"}, .not_before = WallTime{1001s}}) {}
};

TEST_F(PublisherGateGrantTest, DropsPacketsThatAreStampedBeforeTheGrant) {
  EXPECT_EQ(send_for(1s, 1, 1), 0U);
  EXPECT_EQ(send_for(1s, 1, 1), 1000U);
}

}  // namespace
}  // namespace feedrelay
