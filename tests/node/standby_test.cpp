// Two publishers of one feed, with two ingests, a gateway, an edge and a subscriber.
#include <gtest/gtest.h>

#include <set>

#include "base/rtp_sequence.h"
#include "node/publish_messages.h"
#include "node/publisher.h"
#include "node/relay.h"
#include "node/subscriber.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

constexpr Duration kPacketInterval = 5ms;
constexpr Duration kDelay = 2500ms;
constexpr uint64_t kNullPayload = ~uint64_t{0};
// The last byte of each host's address.
enum HostId : uint8_t { kIngest0 = 1, kIngest1, kGateway, kEdge, kMain, kStandby, kSubscriber };

struct Release {
  Instant time;
  PacketHeader header;
  uint64_t payload = 0;
};

// What one publisher gets for each packet number.
struct Encoder {
  std::function<std::optional<uint64_t>(uint64_t number)> get_payload = [](uint64_t number) { return number; };
  uint64_t keyframe_phase = 0;
  uint64_t latency_packets = 0;
  bool is_content = true;
};

class StandbyTest : public testing::Test, private SubscriberListener {
 protected:
  struct PublisherHost {
    TestNetwork::Host* host = nullptr;
    std::optional<Publisher> publisher;
    Encoder encoder;
    Verdict verdict{Decision::kQueued};
    size_t acceptance_count = 0;
  };

  StandbyTest() {
    network_.one_way_delay = 2ms;
    network_.filter = [this](const SentDatagram& datagram) {
      return std::ranges::none_of(cut_links_, [&](const auto& link) {
        return std::set{datagram.source, datagram.destination} ==
               std::set{make_test_address(link.first), make_test_address(link.second)};
      });
    };
    const auto config = std::make_shared<const NetworkConfig>(
        NetworkConfig{.nodes = {{"ingest-0", Role::kIngest, "region", "venue", {make_test_address(kIngest0)}},
                                {"ingest-1", Role::kIngest, "region", "venue", {make_test_address(kIngest1)}},
                                {"gateway", Role::kGateway, "region", "", {make_test_address(kGateway)}},
                                {"edge", Role::kEdge, "region", "", {make_test_address(kEdge)}}},
                      .feeds = {{"feed", "venue", DataRate::from_mbps(1)}}});
    std::vector<NodeContact> contacts;
    for (const NodeConfig& node : config->nodes) {
      TestNetwork::Host& host = network_.add_host(node.addresses);
      host.node =
          &relays_.emplace_back(std::vector{create_environment(host, make_node_identity(node.name))}, config, nullptr)
               .get_worker(0);
      contacts.push_back({node.name, node.addresses});
    }
    ingests_ = {contacts[0], contacts[1]};
    main_.host = &network_.add_host({make_test_address(kMain)});
    standby_.host = &network_.add_host({make_test_address(kStandby)});
    start_publisher(main_);
    start_publisher(standby_);
    TestNetwork::Host& host = network_.add_host({make_test_address(kSubscriber)});
    host.node = &subscriber_.emplace(create_environment(host, make_client()), SubscriberOptions{"feed", {contacts[2]}},
                                     static_cast<SubscriberListener&>(*this));
    network_.run_for(4s);
    start_time_ = network_.get_time();
  }

  void start_publisher(PublisherHost& state) {
    const auto on_verdict = [&state](Instant, const Verdict& verdict) {
      state.verdict = verdict;
      state.acceptance_count += verdict.decision == Decision::kAccepted ? 1 : 0;
    };
    state.host->node = &state.publisher.emplace(create_environment(*state.host, make_client()),
                                                PublisherOptions{.feed = "feed",
                                                                 .ingests = ingests_,
                                                                 .on_verdict = on_verdict,
                                                                 .is_standby = &state == &standby_,
                                                                 .continues_rtp_sequence = true});
  }

  // Each encoder has a keyframe every 200 packets.
  void encode_for(Duration duration) {
    for (const uint64_t end = next_number_ + duration / kPacketInterval; next_number_ < end; ++next_number_) {
      for (PublisherHost* host : {&main_, &standby_}) {
        const Encoder& encoder = host->encoder;
        const uint64_t number = next_number_ - encoder.latency_packets;
        const std::optional<uint64_t> payload = number <= next_number_ ? encoder.get_payload(number) : std::nullopt;
        if (!payload) continue;
        std::array<uint8_t, sizeof *payload> bytes{};
        store_integer(bytes.data(), *payload);
        const Instant now = network_.get_time();
        ASSERT_TRUE(
            host->publisher->add_input(now, {now, bytes, number % 200 == encoder.keyframe_phase, encoder.is_content}));
      }
      network_.run_for(kPacketInterval);
      network_.history.clear();
    }
  }
  void cut_off(HostId publisher) { cut_links_ = {{publisher, kIngest0}, {publisher, kIngest1}}; }

  // Every payload of the standby's encoder has been released once, in order, and in its slot.
  void expect_whole_stream(Duration tolerance = 20ms) {
    network_.run_for(kDelay + 1s);
    EXPECT_EQ(gap_count_, 0);
    ASSERT_EQ(releases_.size(), next_number_ - standby_.encoder.latency_packets);
    for (uint64_t number = 0; number < releases_.size(); ++number) {
      ASSERT_EQ(releases_[number].payload, standby_.encoder.get_payload(number).value_or(number));
      const Instant slot = start_time_ + static_cast<int64_t>(number) * kPacketInterval + kDelay;
      ASSERT_LE(std::chrono::abs(releases_[number].time - slot), tolerance) << number;
    }
  }
  // The index of the first release of the last epoch.
  size_t find_takeover() const {
    return std::ranges::find(releases_, releases_.back().header.epoch,
                             [](const Release& release) { return release.header.epoch; }) -
           releases_.begin();
  }

  uint16_t get_rtp_step(size_t index) const {
    const PacketHeader& header = releases_.at(index).header;
    const PacketHeader& previous = releases_.at(index - 1).header;
    return get_rtp_sequence(header.epoch, header.sequence) - get_rtp_sequence(previous.epoch, previous.sequence);
  }

  TestNetwork network_;
  std::vector<std::pair<HostId, HostId>> cut_links_;
  PublisherHost main_;
  PublisherHost standby_;
  std::vector<Release> releases_;
  size_t gap_count_ = 0;

 private:
  static Identity make_client() {
    Identity client = make_client_identity("client");
    client.grant.publish_feeds = client.grant.subscribe_feeds = {"*"};
    return client;
  }
  Environment create_environment(TestNetwork::Host& host, const Identity& identity) {
    Environment environment = make_environment(host, issue_credentials(identity), ++host_count_);
    environment.start_wall_time += network_.get_time() - environment.start_time;
    environment.start_time = network_.get_time();
    return environment;
  }
  void on_release(Instant now, Instant /*deadline*/, std::span<const Packet* const> packets,
                  const MediaKey& key) override {
    std::array<uint8_t, kMaxPayloadBytes> buffer{};
    for (const Packet* packet : packets)
      releases_.push_back({now, packet->get_header(), load_integer<uint64_t>(packet->decrypt(key, buffer).data())});
  }
  void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange /*range*/) override { ++gap_count_; }
  void on_epoch_changed(Instant /*now*/, EpochId /*epoch*/) override {}
  void on_signal_changed(Instant /*now*/, bool /*has_signal*/) override {}
  void on_verdict(Instant /*now*/, const Verdict& /*verdict*/) override {}

  uint64_t host_count_ = 0;
  std::vector<NodeContact> ingests_;
  std::deque<Relay> relays_;
  std::optional<Subscriber> subscriber_;
  Instant start_time_;
  uint64_t next_number_ = 0;
};

TEST_F(StandbyTest, AReplacedPublisherBecomesTheStandby) {
  encode_for(2s);
  EXPECT_TRUE(is_standby(standby_.verdict));
  cut_off(kMain);
  encode_for(2s);
  cut_links_.clear();
  encode_for(3s);
  EXPECT_TRUE(is_standby(main_.verdict));
  EXPECT_EQ(standby_.verdict.decision, Decision::kAccepted);
  expect_whole_stream();
}

TEST_F(StandbyTest, RtpSequenceNumbersContinueThroughATakeover) {
  encode_for(2s);
  cut_off(kMain);
  encode_for(2s);
  expect_whole_stream();
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

TEST_F(StandbyTest, RtpSequenceNumbersContinueThroughARestartWithoutAStandby) {
  cut_off(kStandby);
  encode_for(8s);
  for (const size_t acceptance_count : {2U, 3U}) {
    start_publisher(main_);
    encode_for(4s);
    EXPECT_EQ(main_.acceptance_count, acceptance_count);
    EXPECT_EQ(get_rtp_step(find_takeover()), 1);
  }
}

TEST_F(StandbyTest, RtpSequenceNumbersContinueWhenAStandbyFindsNoPublisher) {
  encode_for(2s);
  cut_links_ = {{kMain, kIngest0}, {kMain, kIngest1}, {kStandby, kIngest0}, {kStandby, kIngest1}};
  encode_for(8s);
  cut_off(kMain);
  start_publisher(standby_);
  encode_for(6s);
  EXPECT_EQ(standby_.acceptance_count, 1);
  EXPECT_EQ(get_rtp_step(find_takeover()), 1);
}

class PartitionTest : public StandbyTest, public testing::WithParamInterface<std::pair<HostId, HostId>> {};
INSTANTIATE_TEST_SUITE_P(Ingests, PartitionTest,
                         testing::Values(std::pair{kIngest0, kIngest1}, std::pair{kIngest1, kIngest0}));

TEST_P(PartitionTest, PublishersAtDifferentIngestsNeverBothAir) {
  encode_for(2s);
  cut_links_ = {{kMain, GetParam().first}, {kStandby, GetParam().second}};
  encode_for(8s);
  EXPECT_NE(is_standby(main_.verdict), is_standby(standby_.verdict));
  expect_whole_stream();
}

TEST_P(PartitionTest, APublisherThatReturnsToOneIngestLearnsOfItsReplacementAtTheOther) {
  encode_for(2s);
  cut_off(kMain);
  cut_links_.emplace_back(kStandby, GetParam().first);
  encode_for(2s);
  cut_links_ = {{kMain, GetParam().second}, {kStandby, GetParam().first}};
  encode_for(4s);
  EXPECT_TRUE(is_standby(main_.verdict));
  EXPECT_EQ(standby_.acceptance_count, 1);
  expect_whole_stream();
}

TEST_F(StandbyTest, AStandbyThatWasCutOffDoesNotTakeOver) {
  encode_for(2s);
  cut_off(kStandby);
  encode_for(3s);
  cut_links_.clear();
  encode_for(4s);
  EXPECT_EQ(standby_.acceptance_count, 0);
  expect_whole_stream();
}

TEST_F(StandbyTest, FindsTheCutWithinARunOfIdenticalPayloads) {
  main_.encoder.get_payload =
      standby_.encoder.get_payload = [](uint64_t number) { return number % 200 == 0 ? number : kNullPayload; };
  standby_.encoder.latency_packets = 1;
  encode_for(2500ms);
  cut_off(kMain);
  encode_for(2s);
  expect_whole_stream();
}

TEST_F(StandbyTest, LosesNothingIfTheStandbyGetsTheStreamMuchLater) {
  standby_.encoder.latency_packets = 40;
  encode_for(2s);
  cut_off(kMain);
  encode_for(2s);
  expect_whole_stream(220ms);
}

TEST_F(StandbyTest, LosesNothingIfTheStandbyGetsTheStreamMuchEarlier) {
  main_.encoder.latency_packets = 40;
  encode_for(2s);
  cut_off(kMain);
  encode_for(2s);
  expect_whole_stream(220ms);
}

TEST_F(StandbyTest, SuppliesADatagramThatOnlyTheActivePublisherHasLost) {
  main_.encoder.get_payload = [](uint64_t number) { return number == 500 ? std::nullopt : std::optional(number); };
  encode_for(4s);
  expect_whole_stream();
}

TEST_F(StandbyTest, PublishersWithEquallyLossyInputsAlternateEverMoreRarely) {
  main_.encoder.get_payload = [](uint64_t number) {
    return number % 1000 == 500 ? std::nullopt : std::optional(number);
  };
  standby_.encoder.get_payload = [](uint64_t number) {
    return number % 1000 == 999 ? std::nullopt : std::optional(number);
  };
  encode_for(120s);
  // Without damping there would be 24.
  EXPECT_LE(standby_.acceptance_count, 10);
  EXPECT_EQ(gap_count_, 0);
  EXPECT_EQ(std::ranges::adjacent_find(releases_, std::greater_equal{}, &Release::payload), releases_.end());
}

TEST_F(StandbyTest, DoesNotTakeOverWhileTheSharedEncoderPauses) {
  main_.encoder.get_payload = standby_.encoder.get_payload = [](uint64_t number) {
    return number >= 400 && number < 1400 ? std::nullopt : std::optional(number);
  };
  standby_.encoder.latency_packets = 4;
  encode_for(9s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

TEST_F(StandbyTest, AStandbyWithoutInputLeavesTheFeedToAnInterruptedPublisher) {
  encode_for(2s);
  standby_.encoder.get_payload = [](uint64_t) { return std::nullopt; };
  encode_for(200ms);
  cut_off(kMain);
  encode_for(900ms);
  cut_links_.clear();
  encode_for(2s);
  EXPECT_EQ(standby_.acceptance_count, 0);
  expect_whole_stream();
}

class BackupEncoderTest : public StandbyTest {
 protected:
  static constexpr uint64_t kBackupBase = 1'000'000;

  BackupEncoderTest() {
    standby_.encoder = {[](uint64_t number) { return kBackupBase + number; }, 70};
    encode_for(2s);
  }
  void expect_switch_at_next_keyframe() {
    encode_for(3s);
    network_.run_for(kDelay + 1s);
    const size_t index = find_takeover();
    EXPECT_EQ(releases_.at(index).payload, kBackupBase + 470);
    EXPECT_TRUE(releases_.at(index).header.is_keyframe);
    EXPECT_EQ(releases_.size() - index, 1000 - 470);
    // The last checkpoint is at most 100 ms old.
    EXPECT_GE(releases_.at(index - 1).payload, 380);
    EXPECT_EQ(gap_count_, 0);
  }
};

TEST_F(BackupEncoderTest, TakesOverAtAKeyframeWhenThePublisherFails) {
  cut_off(kMain);
  expect_switch_at_next_keyframe();
}

TEST_F(BackupEncoderTest, TakesOverAtAKeyframeWhenTheMainEncoderIsSilent) {
  main_.encoder.get_payload = [](uint64_t) { return std::nullopt; };
  expect_switch_at_next_keyframe();
  EXPECT_TRUE(is_standby(main_.verdict));
}

TEST_F(BackupEncoderTest, TakesOverAtAKeyframeWhenTheMainEncoderSendsStuffing) {
  main_.encoder = {.get_payload = [](uint64_t) { return kNullPayload; }, .is_content = false};
  expect_switch_at_next_keyframe();
  EXPECT_EQ(std::ranges::count(releases_, kNullPayload, &Release::payload), 0);
}

TEST_F(BackupEncoderTest, WaitsOutAnInterruptionOfAFifthOfTheDelay) {
  cut_off(kMain);
  encode_for(kDelay / 5);
  cut_links_.clear();
  encode_for(3s);
  EXPECT_EQ(standby_.acceptance_count, 0);
}

}  // namespace
}  // namespace feedrelay
