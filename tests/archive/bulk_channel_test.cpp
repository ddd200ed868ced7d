#include "transport/bulk/bulk_channel.h"

#include <gtest/gtest.h>

#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

constexpr size_t kMessageBytes = 200'000;

Buffer make_message(uint64_t number) {
  Buffer message(kMessageBytes - number % 2000, static_cast<uint8_t>(number));
  store_integer(message.data(), number);
  store_integer(&message[message.size() - sizeof number], number);
  return message;
}

// The sender always has data. The receiver checks that each message arrives intact and once.
class ChannelEnd final : public Node {
 public:
  ChannelEnd(TestNetwork::Host& host, const std::string& name)
      : endpoint(make_environment(host, issue_credentials(make_node_identity(name))),
                 [this](Instant now, Connection& connection) { return &channel.emplace(now, connection); }) {
    host.node = this;
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
    endpoint.receive(now, route, datagrams);
  }

  Instant poll(Instant now) override {
    const Instant deadline = endpoint.poll(now);
    if (!channel) return deadline;
    for (const Buffer& message : channel->take_messages()) {
      const auto number = load_integer<uint64_t>(message.data());
      EXPECT_TRUE(message == make_message(number) && !received.contains(number));
      received.add(SequenceRange{number, number + 1});
    }
    while (sent_count < message_limit && channel->is_open() && channel->get_unsent_bytes() < 4 * kMessageBytes) {
      channel->send_bytes(make_message(sent_count++), BulkPriority::kData);
    }
    return std::min(deadline, channel->poll(now));
  }

  Endpoint endpoint;
  std::optional<BulkChannel> channel;
  uint64_t sent_count = 0;
  uint64_t message_limit = 0;
  RangeSet received;
};

struct TestPath {
  Duration delay = 75ms;
  Duration jitter{};
  double loss_fraction = 0;
  size_t max_datagram_bytes = 1500;
  DataRate rate = DataRate::from_mbps(80);
  Duration queue_limit = 50ms;

  Instant idle_time;
  std::array<Instant, 2> arrival_times{};
  Duration total_queue_delay{};
  uint64_t packet_count = 0;
  uint64_t queue_drop_count = 0;
};

class BulkChannelTest : public testing::Test {
 protected:
  void connect(uint16_t path_count) {
    DialOptions options{"receiver"};
    for (uint16_t port = 0; port < path_count; ++port)
      options.routes.push_back({make_test_address(1, port), make_test_address(2, port)});
    network_.filter = [this](SentDatagram& datagram) { return transmit(datagram); };
    sender_.channel.emplace(network_.get_time(), sender_.endpoint, options);
    sender_.message_limit = ~uint64_t{0};
  }

  bool transmit(SentDatagram& datagram) {
    network_.history.clear();
    TestPath& path = paths_[datagram.source.port];
    const Instant now = network_.get_time();
    const bool is_forward = datagram.source.ip == make_test_address(1).ip;
    Instant departure_time = now;
    if (is_forward) {
      departure_time = std::max(now, path.idle_time);
      ++path.packet_count;
      path.total_queue_delay += departure_time - now;
      if (departure_time - now > path.queue_limit) return ++path.queue_drop_count == 0;
      path.idle_time = departure_time + path.rate.get_duration(static_cast<double>(datagram.bytes.size() + 28));
    }
    Instant& arrival_time = path.arrival_times[is_forward ? 0 : 1];
    arrival_time = std::max(arrival_time, departure_time + path.delay + random_.draw_duration(0s, path.jitter));
    datagram.delay = arrival_time - now;
    return datagram.bytes.size() <= path.max_datagram_bytes && random_.draw_fraction() >= path.loss_fraction;
  }

  // After `warm_up`, the share of 80 Mbit/s that arrives over four seconds.
  double measure_utilization(Duration warm_up = 4s) {
    network_.run_for(warm_up);
    const uint64_t count = receiver_.received.count_members();
    network_.run_for(4s);
    const double utilization = static_cast<double>((receiver_.received.count_members() - count) * kMessageBytes) / 4e7;
    fmt::print("utilization {:.2f}; path 0: mean queue {:.1f} ms, {} of {} packets dropped by it\n", utilization,
               to_milliseconds(paths_[0].total_queue_delay / paths_[0].packet_count), paths_[0].queue_drop_count,
               paths_[0].packet_count);
    return utilization;
  }

  void TearDown() override {
    sender_.message_limit = 0;
    EXPECT_TRUE(network_.run_until([this] { return receiver_.received.count_members() == sender_.sent_count; }, 30s));
  }

  TestNetwork network_;
  Random random_{1};
  std::array<TestPath, 2> paths_;
  ChannelEnd sender_{network_.add_host({make_test_address(1, 0), make_test_address(1, 1)}), "sender"};
  ChannelEnd receiver_{network_.add_host({make_test_address(2, 0), make_test_address(2, 1)}), "receiver"};
};

TEST_F(BulkChannelTest, UsesAnOceanPathWithFivePercentLossAndKeepsItsQueueShort) {
  paths_[0].loss_fraction = 0.05;
  connect(1);
  EXPECT_GT(measure_utilization(), 0.55);
  EXPECT_LT(paths_[0].total_queue_delay / paths_[0].packet_count, 12ms);
  // The start overshoots once, because its feedback is a round trip late. Nothing overflows afterwards.
  const uint64_t start_drop_count = paths_[0].queue_drop_count;
  EXPECT_LT(start_drop_count, 1500U);
  network_.run_for(8s);
  EXPECT_EQ(paths_[0].queue_drop_count, start_drop_count);
}

TEST_F(BulkChannelTest, AddsUpTheRatesOfItsPaths) {
  connect(2);
  EXPECT_GT(measure_utilization(), 1.2);
}

TEST_F(BulkChannelTest, BacksOffOnLossWhereTheQueueIsTooShortToDelay) {
  paths_[0].queue_limit = 3ms;
  connect(1);
  EXPECT_GT(measure_utilization(), 0.55);
  EXPECT_LT(paths_[0].queue_drop_count, paths_[0].packet_count / 8);
}

TEST_F(BulkChannelTest, DoesNotTakeJitterOrALongerRouteForAQueue) {
  paths_[0].jitter = 30ms;
  connect(1);
  EXPECT_GT(measure_utilization(8s), 0.4);
  paths_[0].delay += 50ms;
  EXPECT_GT(measure_utilization(8s), 0.4);
}

TEST_F(BulkChannelTest, AvoidsAPathThatIsCutLossyOrPassesOnlySmallPackets) {
  connect(2);
  for (const TestPath& bad_path : {TestPath{.loss_fraction = 1}, TestPath{.delay = 20ms, .loss_fraction = 0.4},
                                   TestPath{.delay = 20ms, .max_datagram_bytes = 600}}) {
    paths_[0] = bad_path;
    EXPECT_GT(measure_utilization(3s), 0.55);
  }
}

TEST(OutgoingMessages, SmallControlMessagesOvertakeUrgentAndLostDataAndAreNotPaced) {
  OutgoingMessages messages;
  messages.add_message(Buffer(kMessageBytes), BulkPriority::kUrgentData);
  messages.add_loss(messages.take_fragment());
  EXPECT_FALSE(messages.has_unpaced_fragment());
  messages.add_message(Buffer(100), BulkPriority::kControl);
  EXPECT_TRUE(messages.has_unpaced_fragment());
  EXPECT_EQ(messages.take_fragment().make_frame().message_size, 100U);
}

TEST_F(BulkChannelTest, ClosesWhenThePeerFallsSilent) {
  connect(2);
  sender_.message_limit = 0;
  network_.run_for(30s);
  EXPECT_TRUE(sender_.channel->is_open());
  paths_[0].loss_fraction = paths_[1].loss_fraction = 1;
  network_.run_for(3s);
  EXPECT_EQ(sender_.channel->get_close_reason(), CloseReason::kIdleTimeout);
}

TEST(IncomingMessages, RefusesFragmentsBeyondItsLimits) {
  const Buffer fragment(BulkFrame::kFragmentBytes);
  IncomingMessages messages;
  EXPECT_FALSE(messages.add_fragment({.message_size = kMaxBulkMessageBytes + 1, .fragment = fragment}));
  EXPECT_FALSE(messages.add_fragment({.message_id = 1'000'000, .message_size = 5000, .fragment = fragment}));
  EXPECT_TRUE(messages.add_fragment({.message_size = 5000, .fragment = fragment}));
  EXPECT_FALSE(messages.add_fragment({.message_size = 50'000, .fragment_index = 20, .fragment = fragment}));
  EXPECT_TRUE(messages.take_messages().empty());
}

}  // namespace
}  // namespace feedrelay
