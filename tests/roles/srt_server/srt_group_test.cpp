// What a caller's group depends on: each member gives a payload the same sequence number and timestamp.
#include <gtest/gtest.h>

#include <set>

#include "core/base/random.h"
#include "roles/srt_server/srt_group_member.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

constexpr Duration kLatency = 600ms;
constexpr uint32_t kInitialSequence = kSrtSequenceMask - 50;
constexpr uint32_t kFlowWindow = 1 << 12;
const SocketAddress kCallerAddress = make_test_address(9);

// An edge with one member, whose caller acknowledges everything.
class EdgeWithMember final : public Node {
 public:
  EdgeWithMember(Instant now, TestNetwork::Host& host, const SocketAddress& other_edge, uint64_t member_id,
                 uint8_t secret, Duration latency)
      : host_(host),
        latency_(latency),
        request_{{host.addresses[0], kCallerAddress},
                 {.initial_sequence = kInitialSequence, .flow_window = kFlowWindow, .group = SrtGroup{7}}},
        member(now, request_, {"feed", {secret}, {other_edge}, latency, member_id}, board_, host) {}

  void receive(Instant now, const Route& /*route*/, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) board_.receive_state(now, SrtPacket::parse(datagram).value().body);
  }
  Instant poll(Instant now) override {
    const Instant deadline = member.poll(now);
    if (!sender_ && member.is_ready()) {
      SrtConnectionTerms terms = request_.create_terms(latency_, member.get_time_origin(), std::nullopt);
      terms.round_trip = 0ms;
      member.attach_sender(sender_.emplace(now, terms, host_));
      return now;
    }
    if (!sender_) return deadline;
    std::array<uint8_t, 4> ack{};
    store_big_endian(ack.data(), kInitialSequence + 1'000'000);
    sender_->receive(now, 0s, {.type_word = static_cast<uint32_t>(SrtControl::kAck), .body = ack});
    sender_->poll(now);
    return std::min(deadline, sender_->get_deadline());
  }

  bool has_feed = false;
  Duration clock_error{};
  Duration added_delay{};

 private:
  TestNetwork::Host& host_;
  const Duration latency_;
  SrtRequest request_;
  SrtGroupBoard board_;
  std::optional<SrtSender> sender_;

 public:
  SrtGroupMember member;
};

class SrtGroupTest : public testing::Test {
 protected:
  SrtGroupTest() { network_.one_way_delay = 1ms; }

  EdgeWithMember& start_edge(size_t index, uint8_t secret = 1, Duration latency = kLatency) {
    hosts_[index]->node = &edges_[index].emplace(network_.get_time(), *hosts_[index], hosts_[1 - index]->addresses[0],
                                                 random_.draw_bits(), secret, latency);
    edges_[index]->clock_error = random_.draw_duration(0ms, 3ms);
    return *edges_[index];
  }
  void kill_edge(size_t index) {
    hosts_[index]->node = nullptr;
    edges_[index].reset();
  }
  void start_both_edges(Duration interval = 0s) {
    start_edge(0);
    network_.run_for(interval);
    start_edge(1);
    network_.run_for(400ms);
    edges_[0]->has_feed = edges_[1]->has_feed = true;
  }
  // One packet per millisecond.
  void publish_packets(int count) {
    for (; count > 0; --count, ++header_.sequence) {
      header_.timestamp = WallTime(network_.get_time().time_since_epoch() + 1000h);
      auto payload = std::make_shared<Buffer>(4);
      store_integer(payload->data(), payload_count_++);
      for (std::optional<EdgeWithMember>& edge : edges_) {
        if (edge && edge->has_feed)
          edge->member.add_packet(header_, network_.get_time() + kLatency + edge->clock_error + edge->added_delay,
                                  payload, edge->added_delay);
      }
      network_.run_for(1ms);
    }
  }

  // Returns the payload numbers in the order of their sequence numbers, which must have no hole.
  std::vector<uint32_t> merge_members() {
    network_.run_for(1s);
    std::map<int32_t, std::pair<uint32_t, uint32_t>> merged;
    for (const SentDatagram& datagram : network_.history) {
      const SrtPacket packet = SrtPacket::parse(datagram.bytes).value();
      if (packet.type_word > kSrtSequenceMask) continue;
      const std::pair content(load_integer<uint32_t>(packet.body.data()), packet.timestamp);
      const auto known = merged.try_emplace(get_srt_distance(kInitialSequence, packet.type_word), content).first;
      if (known->second != content) ++mismatch_count_;
    }
    std::vector<uint32_t> numbers;
    numbers.reserve(merged.size());
    for (const auto& [index, content] : merged) numbers.push_back(content.first);
    EXPECT_EQ(merged.begin()->first, 0);
    EXPECT_EQ(merged.rbegin()->first + 1, std::ssize(merged));
    return numbers;
  }
  void expect_merged_count(size_t expected_count) {
    const std::vector<uint32_t> numbers = merge_members();
    EXPECT_EQ(mismatch_count_, 0U);
    EXPECT_EQ(numbers.size(), expected_count);
    EXPECT_TRUE(std::ranges::adjacent_find(numbers, std::greater_equal()) == numbers.end());
  }

  TestNetwork network_;
  std::array<TestNetwork::Host*, 2> hosts_{&network_.add_host({make_test_address(1)}),
                                           &network_.add_host({make_test_address(2)})};
  std::array<std::optional<EdgeWithMember>, 2> edges_;
  Random random_{1};
  PacketHeader header_{EpochId{1}, 5000};
  uint32_t payload_count_ = 0;
  size_t mismatch_count_ = 0;
};

TEST_F(SrtGroupTest, MembersAgreeOnTheGroupIdAndTheClockWheneverTheyStart) {
  for (Duration interval = 0ms; interval < 400ms; interval += 7ms) {
    start_both_edges(interval);
    EXPECT_EQ(edges_[0]->member.get_group_id(), edges_[1]->member.get_group_id());
    EXPECT_LE(std::chrono::abs(edges_[0]->member.get_time_origin() - edges_[1]->member.get_time_origin()), 2ms);
  }
}

TEST_F(SrtGroupTest, EachEdgeDiesAndReturnsWithoutALoss) {
  start_both_edges();
  for (const size_t index : {0, 1, 0}) {
    publish_packets(500);
    kill_edge(index);
    publish_packets(1500);
    EdgeWithMember& edge = start_edge(index);
    publish_packets(500);
    edge.has_feed = true;
  }
  publish_packets(500);
  expect_merged_count(payload_count_);
}

TEST_F(SrtGroupTest, NumbersContinueAfterBothEdgesHaveRestartedOffAir) {
  start_both_edges();
  for (uint64_t epoch = 2; epoch < 10; ++epoch) {
    publish_packets(300);
    network_.run_for(1s);
    for (const size_t index : {0, 1}) {
      kill_edge(index);
      network_.run_for(1s);
      start_edge(index).has_feed = true;
      network_.run_for(1s);
    }
    header_.epoch = EpochId{epoch / 2};
  }
  publish_packets(300);
  expect_merged_count(payload_count_);
}

// Each edge approaches the new delay in its own steps.
TEST_F(SrtGroupTest, TimestampsFollowAChangeOfTheDelayAlsoAtALaterMember) {
  start_both_edges();
  publish_packets(400);
  for (size_t step = 0; step < 200; ++step) {
    edges_[step % 2]->added_delay += 5ms;
    publish_packets(7);
  }
  EXPECT_FALSE(edges_[0]->member.has_conflict() || edges_[1]->member.has_conflict());
  start_edge(1).added_delay = 500ms;
  network_.run_for(2s);
  edges_[1]->has_feed = true;
  const uint32_t first_number = payload_count_;
  publish_packets(400);
  network_.run_for(1s);
  std::map<uint32_t, std::set<uint32_t>> timestamps;
  for (const SentDatagram& datagram : network_.history) {
    const SrtPacket packet = SrtPacket::parse(datagram.bytes).value();
    if (packet.type_word <= kSrtSequenceMask)
      timestamps[load_integer<uint32_t>(packet.body.data())].insert(packet.timestamp);
  }
  const uint32_t expected = *timestamps[0].begin() + 1000 * (first_number + 2000 + 500);
  EXPECT_EQ(timestamps[first_number], std::set{expected});
}

// A caller outputs a packet at its timestamp plus the latency of the member that has delivered it.
TEST_F(SrtGroupTest, AMemberWithAnotherLatencyGivesAPayloadTheSameOutputTime) {
  constexpr uint32_t kLatencyDifferenceUs = 200'000;
  start_both_edges();
  publish_packets(400);
  start_edge(1, 1, kLatency - kLatencyDifferenceUs * 1us);
  network_.run_for(2s);
  edges_[1]->has_feed = true;
  for (const uint64_t epoch : {1, 2}) {
    header_.epoch = EpochId{epoch};
    publish_packets(400);
    network_.run_for(1s);
    std::array<std::set<uint32_t>, 2> timestamps;
    for (const SentDatagram& datagram : network_.history) {
      const SrtPacket packet = SrtPacket::parse(datagram.bytes).value();
      if (packet.type_word <= kSrtSequenceMask && load_integer<uint32_t>(packet.body.data()) == payload_count_ - 1)
        timestamps[datagram.source == hosts_[0]->addresses[0] ? 0 : 1].insert(packet.timestamp);
    }
    ASSERT_EQ(timestamps[0].size(), 1U);
    EXPECT_EQ(timestamps[1], std::set{*timestamps[0].begin() + kLatencyDifferenceUs});
  }
}

TEST_F(SrtGroupTest, NumbersContinueAcrossEpochsAndAReturnToAnEarlierOne) {
  start_both_edges();
  for (const uint64_t epoch : {1, 2, 1, 3}) {
    header_ = {EpochId{epoch}, header_.sequence + 77};
    publish_packets(400);
  }
  expect_merged_count(payload_count_);
}

TEST_F(SrtGroupTest, EitherMemberCanStartAloneAndFillsTheLongGapOfTheOther) {
  for (const size_t index : {0, 1}) {
    start_both_edges();
    network_.history.clear();
    payload_count_ = 0;
    for (int round = 0; round < 2; ++round) {
      edges_[index]->has_feed = false;
      publish_packets(kFlowWindow / 2);
      edges_[index]->has_feed = true;
      publish_packets(300);
    }
    expect_merged_count(payload_count_);
  }
}

TEST_F(SrtGroupTest, ALongGapOfBothMembersLeavesNoJumpInTheNumbers) {
  start_both_edges();
  publish_packets(400);
  header_.sequence += 10 * kFlowWindow;
  network_.run_for(3s);
  publish_packets(400);
  expect_merged_count(payload_count_);
}

TEST_F(SrtGroupTest, EdgesThatCannotHearOrAuthenticateEachOtherOfferDifferentGroupIds) {
  start_edge(0, 1);
  start_edge(1, 2);
  network_.run_for(1s);
  EXPECT_NE(edges_[0]->member.get_group_id(), edges_[1]->member.get_group_id());
}

TEST_F(SrtGroupTest, OneMemberLeavesAfterBothHaveChosenAnAnchorInAPartition) {
  start_both_edges();
  network_.filter = [](SentDatagram&) { return false; };
  publish_packets(300);
  network_.filter = {};
  publish_packets(300);
  EXPECT_NE(edges_[0]->member.has_conflict(), edges_[1]->member.has_conflict());
}

}  // namespace
}  // namespace feedrelay
