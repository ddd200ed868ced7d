// What a sender does with a request for a range of slots, and with a query.
#include <gtest/gtest.h>

#include <numeric>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

constexpr Duration kDelay = kTestFeedParameters.delay;

std::vector<Sequence> list_sequences(Sequence begin, Sequence end) {
  std::vector<Sequence> sequences(end - begin);
  std::iota(sequences.begin(), sequences.end(), begin);
  return sequences;
}

// Packet i is stamped i intervals after `start_time`. A stream starts with the last packet before its range, which
// proves that none is missing.
class RangeRequestTest : public testing::Test, protected TestRelay {
 protected:
  static constexpr Duration kInterval = 20ms;

  Instant get_stamp_time(Sequence index) const { return start_time + kInterval * static_cast<int64_t>(index); }
  void publish_until(Sequence end) {
    while (published_end < end) {
      now = std::max(now, get_stamp_time(published_end));
      publish_packets(1);
      run_for(kInterval);
    }
  }
  // From a slot between packets `index` - 1 and `index`.
  LinkReport make_request(Sequence index) const {
    LinkReport report = make_report();
    const Instant time = get_stamp_time(index) - kInterval / 2;
    report.entries[0].margin = time + kDelay - now;
    report.entries[0].epochs[0].missing_timestamp = WallTime{time.time_since_epoch()};
    return report;
  }
  void receive_late_packet(Sequence index) {
    receive_packet(index, WallTime{get_stamp_time(index).time_since_epoch()});
  }
  // In ascending order, with any duplicates.
  std::vector<Sequence> take_sent_sequences() {
    run_for(5 * kInterval);
    std::vector<Sequence> sequences;
    for (const PacketRef& packet : std::exchange(peer.connection.packets, {}))
      sequences.push_back(packet->get_header().sequence);
    std::ranges::sort(sequences);
    return sequences;
  }

  const Instant start_time = now;
  Downstream& peer = add_downstream(true);
};

TEST_F(RangeRequestTest, ABoundedRangeEndsAtItsLastSlot) {
  publish_until(10);
  LinkReport report = make_request(5);
  report.entries[0].span = 10 * kInterval;
  receive_report(peer, report);
  publish_until(25);
  EXPECT_EQ(take_sent_sequences(), list_sequences(4, 15));
}

TEST_F(RangeRequestTest, AFutureRangeSendsNothingUntilItBegins) {
  publish_until(5);
  receive_report(peer, make_request(15));
  publish_until(14);
  EXPECT_TRUE(peer.connection.packets.empty());
  publish_until(20);
  EXPECT_EQ(take_sent_sequences(), list_sequences(14, 20));
}

TEST_F(RangeRequestTest, ARangeThatGrowsBackwardsAddsOnlyTheOlderPackets) {
  publish_until(20);
  receive_report(peer, make_request(15));
  ASSERT_EQ(take_sent_sequences(), list_sequences(14, 20));
  LinkReport report = make_request(8);
  report.entries[0].epochs[0].received_end = 20;
  report.entries[0].epochs[0].next_held = 14;
  receive_report(peer, report);
  EXPECT_EQ(take_sent_sequences(), list_sequences(7, 14));
}

TEST_F(RangeRequestTest, ARequestedHoleIsSentWhenThisNodeReceivesIt) {
  publish_until(10);
  published_end += 3;
  publish_until(20);
  // Another link has delivered everything but packets 9 to 11.
  LinkReport report = make_request(9);
  report.entries[0].epochs[0].received_end = 20;
  report.entries[0].epochs[0].missing = encode_ranges({{9, 12}});
  receive_report(peer, report);
  EXPECT_EQ(take_sent_sequences(), list_sequences(9, 10));
  for (const Sequence index : list_sequences(10, 13)) receive_late_packet(index);
  EXPECT_EQ(take_sent_sequences(), list_sequences(10, 12));
}

TEST_F(RangeRequestTest, ARequestedHoleIsNotSentAfterItsSlot) {
  publish_until(10);
  ++published_end;
  publish_until(20);
  LinkReport report = make_request(10);
  report.entries[0].epochs[0].received_end = 20;
  report.entries[0].epochs[0].missing = encode_ranges({{10, 11}});
  receive_report(peer, report);
  run_for(kDelay - 9 * kInterval);
  receive_late_packet(10);
  EXPECT_TRUE(take_sent_sequences().empty());
}

// A client that has no admission at this edge.
class ClientQueryTest : public testing::Test, protected TestRelay {
 protected:
  ClientQueryTest() {
    publish_packets(1);
    feed.set_offer({.penalty = 7});
    client.link.set_service_terms(now, {});
  }

  void send_request(PullMode mode, TrainRequest train) {
    LinkReport report = make_report();
    report.entries[0].mode = mode;
    report.entries[0].margin = kDelay;
    report.train = train;
    receive_report(client, report);
    publish_packets(1);
    run_for(1ms);
  }
  size_t count_messages(bool (*predicate)(const LinkProgress&)) const {
    return static_cast<size_t>(std::ranges::count_if(client.connection.messages, [&](const Buffer& message) {
      return predicate(decode_message<LinkProgress>(message).value_or(LinkProgress{}));
    }));
  }
  size_t count_train_messages() const {
    return count_messages([](const LinkProgress& progress) { return progress.is_train; });
  }
  size_t count_offers() const {
    return count_messages([](const LinkProgress& progress) {
      return !progress.entries.empty() && progress.entries[0].offer.penalty == 7;
    });
  }
  void grant_feeds(const std::string& pattern) { client.connection.peer.grant.subscribe_feeds = {pattern}; }

  Downstream& client = add_downstream(false);
};

TEST_F(ClientQueryTest, AGrantSufficesForAnOfferAndATrainButNotForMediaOrKeys) {
  grant_feeds("feed");
  send_request(PullMode::kQuery, {1, 10});
  EXPECT_GT(count_offers(), 0);
  EXPECT_EQ(count_train_messages(), 10);
  send_request(PullMode::kLive, {});
  run_for(kDelay / 2);
  EXPECT_TRUE(client.connection.packets.empty());
  const auto has_epochs = [](const LinkProgress& progress) {
    return !progress.entries.empty() && !progress.entries[0].epochs.empty();
  };
  EXPECT_EQ(count_messages(has_epochs), 0);
}

TEST_F(ClientQueryTest, AQueryOutsideTheGrantGetsNoAnswer) {
  grant_feeds("other-*");
  send_request(PullMode::kQuery, {1, 10});
  run_for(kDelay / 2);
  EXPECT_EQ(count_offers(), 0);
  EXPECT_EQ(count_train_messages(), 0);
}

TEST_F(ClientQueryTest, ARepeatedRequestGetsOneTrain) {
  grant_feeds("feed");
  for (int index = 0; index < 1000; ++index) send_request(PullMode::kQuery, {1, 10});
  EXPECT_EQ(count_train_messages(), 10);
}

TEST_F(ClientQueryTest, AnOfferWithoutSupplyHasNoTrain) {
  grant_feeds("feed");
  feed.set_offer({Offer::kNoSupply});
  send_request(PullMode::kQuery, {1, 10});
  EXPECT_EQ(count_train_messages(), 0);
}

TEST_F(ClientQueryTest, TrainsCostLessThanTwoSubscriptionsWhateverTheClientRequests) {
  grant_feeds("feed");
  for (uint32_t id = 1; id <= 1000; ++id) send_request(PullMode::kQuery, {id, UINT8_MAX});
  EXPECT_GT(count_train_messages(), 0);
  EXPECT_LT(count_train_messages() * kMaxMessageBytes, kTestFeedParameters.bitrate.get_bytes(2s));
}

}  // namespace
}  // namespace feedrelay
