#include "transport/connection/datagram_parts.h"

#include <gtest/gtest.h>

#include "tests/support/test_endpoint.h"
#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

class DatagramPartsTest : public testing::Test, protected EndpointPair {
 protected:
  DatagramPartsTest() { receiver_.connection->enable_media_input(); }

  void send_packet(Sequence sequence, size_t payload_bytes) {
    const PacketRef packet = make_test_packet(EpochId{1}, sequence, 1s, false, payload_bytes);
    server.accepted.back().connection->send_media(0, std::array{packet.get()}, {});
    network.run_for(100ms);
  }

  void set_mtu(size_t mtu) {
    network.filter = [mtu](const SentDatagram& datagram) { return datagram.bytes.size() + 28 <= mtu; };
  }
  // Returns how many of 20 packets arrive, after some that give the sender time to adapt.
  size_t count_delivered_packets(size_t payload_bytes) {
    for (Sequence sequence = 0; sequence < 30; ++sequence) send_packet(sequence, payload_bytes);
    receiver_.sequences.clear();
    network.history.clear();
    for (Sequence sequence = 0; sequence < 20; ++sequence) send_packet(sequence, payload_bytes);
    return receiver_.sequences.size();
  }
  auto count_parts() const {
    return std::ranges::count(network.history, DatagramType::kMediaPart, &SentDatagram::get_type);
  }

  RecordingHandler& receiver_ = connect();
};

TEST_F(DatagramPartsTest, EverySizePassesAnMtuOf1500) {
  network.filter = [](const SentDatagram& datagram) { return datagram.bytes.size() <= 1472; };
  for (size_t size = 1425; size <= kMaxPayloadBytes; ++size) send_packet(size, size);
  EXPECT_EQ(receiver_.sequences.size(), kMaxPayloadBytes - 1424);
}

TEST_F(DatagramPartsTest, MediaFollowsTheMtuDownAndUpAgain) {
  for (const auto& [mtu, part_count] : {std::pair{1280, 40}, {900, 40}, {576, 60}, {1280, 40}, {1500, 0}}) {
    SCOPED_TRACE(mtu);
    set_mtu(mtu);
    server.accepted.back().connection->probe_mtu(0);
    EXPECT_EQ(count_delivered_packets(1316), 20);
    EXPECT_EQ(count_parts(), part_count);
  }
}

TEST_F(DatagramPartsTest, ATunnelSplitsOnlyThePacketsThatExceedItsMtu) {
  set_mtu(1420);
  EXPECT_EQ(count_delivered_packets(1400), 20);
  EXPECT_EQ(count_delivered_packets(1316), 20);
  EXPECT_EQ(count_parts(), 0);
}

TEST_F(DatagramPartsTest, RandomLossSplitsNothing) {
  Random random(1);
  network.filter = [&](const SentDatagram& /*datagram*/) { return random.draw_fraction() > 0.1; };
  for (int index = 0; index < 2000; ++index) {
    receiver_.send_text(std::string(kMaxMessageBytes, 'm'));
    network.run_for(100ms);
  }
  EXPECT_EQ(count_parts(), 0);
}

// A link with heavy loss probes its MTU every second. No media arrives, as on a path that it has left.
TEST_F(DatagramPartsTest, HeavyRandomLossSplitsNothing) {
  Random random(1);
  network.filter = [&](const SentDatagram& datagram) {
    return datagram.get_type() != DatagramType::kMedia && random.draw_fraction() > 0.4;
  };
  for (Sequence sequence = 0; sequence < 10'000; ++sequence) {
    server.accepted.back().connection->probe_mtu(0);
    send_packet(sequence, 1316);
  }
  EXPECT_EQ(count_parts(), 0);
}

TEST_F(DatagramPartsTest, ASmallMtuIsFoundDespiteRandomLoss) {
  Random random(1);
  network.filter = [&](const SentDatagram& datagram) {
    return datagram.bytes.size() <= 1252 && random.draw_fraction() > 0.3;
  };
  server.accepted.back().connection->probe_mtu(0);
  count_delivered_packets(1316);
  EXPECT_EQ(count_parts(), 40);
}

TEST_F(DatagramPartsTest, AQueueThatDropsEveryProbeButPassesMediaSplitsNothing) {
  network.filter = [](const SentDatagram& datagram) {
    return datagram.get_type() == DatagramType::kMedia || datagram.bytes.size() < 1300;
  };
  const PacketRef packet = make_test_packet(EpochId{1}, 0, 1s, false, 1316);
  for (int index = 0; index < 500; ++index) {
    server.accepted.back().connection->probe_mtu(0);
    server.accepted.back().connection->send_media(0, std::array{packet.get()}, {});
    network.run_for(20ms);
  }
  EXPECT_EQ(count_parts(), 0);
}

TEST_F(DatagramPartsTest, APolicerWithTooFewTokensForAFullDatagramSplitsNothing) {
  size_t token_bytes = 0;
  network.filter = [&](const SentDatagram& datagram) {
    if (datagram.bytes.size() > token_bytes) return false;
    token_bytes -= datagram.bytes.size();
    return true;
  };
  const PacketRef packet = make_test_packet(EpochId{1}, 0, 1s, false, 1316);
  for (int index = 0; index < 200; ++index) {
    token_bytes = 1000;
    server.accepted.back().connection->probe_mtu(0);
    server.accepted.back().connection->send_media(0, std::array{packet.get()}, {});
    network.run_for(20ms);
  }
  EXPECT_EQ(count_parts(), 0);
}

// The link has three times the policer's rate, and other traffic takes most tokens between two rounds.
TEST_F(DatagramPartsTest, APolicerBehindANarrowLinkSplitsNothing) {
  size_t token_bytes = 0;
  network.filter = [&](const SentDatagram& datagram) {
    token_bytes += datagram.bytes.size() / 3;
    if (datagram.bytes.size() > token_bytes) return false;
    token_bytes -= datagram.bytes.size();
    return true;
  };
  for (int index = 0; index < 400; ++index) {
    token_bytes = 600;
    server.accepted.back().connection->probe_mtu(0);
    network.run_for(20ms);
    ASSERT_FALSE(server.accepted.back().connection->has_small_mtu(0));
  }
}

TEST(SmallMtuTest, HandshakesAndLargeMessagesPassInBothDirections) {
  for (const size_t mtu : {1280, 900, 576}) {
    EndpointPair pair;
    pair.network.filter = [&](const SentDatagram& datagram) { return datagram.bytes.size() + 28 <= mtu; };
    DialOptions options = TestEndpoint::make_dial_options(pair.server);
    options.routes.resize(1);
    // The second dial has a ticket.
    for (size_t dial_count = 1; dial_count <= 2; ++dial_count) {
      SCOPED_TRACE(fmt::format("MTU {}, dial {}", mtu, dial_count));
      const RecordingHandler& dialler = pair.client.dial(options);
      ASSERT_TRUE(pair.network.run_until([&] { return pair.server.accepted.size() == dial_count; }, 1s));
      const std::string text(kMaxMessageBytes, 'm');
      for (int attempt = 0; attempt < 2; ++attempt) {
        dialler.send_text(text);
        pair.server.accepted.back().send_text(text);
        pair.network.run_for(500ms);
      }
      EXPECT_EQ(dialler.messages, std::vector{text});
      EXPECT_EQ(pair.server.accepted.back().messages, std::vector{text});
    }
  }
}

TEST_F(DatagramPartsTest, PartsMayBeReorderedAndMustBeIntact) {
  send_packet(0, kMaxPayloadBytes);
  std::function<void(SentDatagram&)> change_first_part;
  network.filter = [&](SentDatagram& datagram) {
    if (const auto change = std::exchange(change_first_part, {})) change(datagram);
    return true;
  };
  change_first_part = [](SentDatagram& part) { part.delay += 10ms; };
  send_packet(1, kMaxPayloadBytes);
  change_first_part = [](SentDatagram& part) { part.bytes[100] ^= 1; };
  send_packet(2, kMaxPayloadBytes);
  change_first_part = [](SentDatagram& part) { part.bytes.pop_back(); };
  send_packet(3, kMaxPayloadBytes);
  EXPECT_EQ(receiver_.sequences, (std::vector<Sequence>{0, 1}));
  EXPECT_EQ(client.get_counters().unauthenticated_datagrams, 1U);
  EXPECT_EQ(client.get_counters().malformed_datagrams, 1U);
}

}  // namespace
}  // namespace feedrelay
