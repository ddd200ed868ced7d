#include "connection/media_parts.h"

#include <gtest/gtest.h>

#include "tests/support/test_endpoint.h"
#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

class MediaPartsTest : public testing::Test, protected EndpointPair {
 protected:
  MediaPartsTest() { receiver_.connection->enable_media_input(); }

  void send_packet(Sequence sequence, size_t payload_bytes) {
    const PacketRef packet = make_test_packet(EpochId{1}, sequence, 1s, false, payload_bytes);
    server.accepted.back().connection->send_media(0, std::array{packet.get()}, {});
    network.run_for(100ms);
  }

  RecordingHandler& receiver_ = connect();
};

TEST_F(MediaPartsTest, EverySizePassesAnMtuOf1500OnceThePeerHasAnswered) {
  network.filter = [](const SentDatagram& datagram) { return datagram.bytes.size() <= 1472; };
  send_packet(0, kMaxPayloadBytes);
  EXPECT_TRUE(receiver_.sequences.empty());
  for (size_t size = 1425; size <= kMaxPayloadBytes; ++size) send_packet(size, size);
  EXPECT_EQ(receiver_.sequences.size(), kMaxPayloadBytes - 1424);
}

TEST_F(MediaPartsTest, APeerThatDoesNotAnswerGetsWholeDatagrams) {
  network.filter = [](const SentDatagram& datagram) { return datagram.get_type() == DatagramType::kMedia; };
  for (const Sequence sequence : {0, 1}) send_packet(sequence, kMaxPayloadBytes);
  EXPECT_EQ(receiver_.sequences, (std::vector<Sequence>{0, 1}));
}

TEST_F(MediaPartsTest, PartsMayBeReorderedAndMustBeIntact) {
  send_packet(0, kMaxPayloadBytes);
  std::function<void(SentDatagram&)> change_first_part;
  network.filter = [&](SentDatagram& datagram) {
    if (const auto change = std::exchange(change_first_part, {})) change(datagram);
    return true;
  };
  change_first_part = [](SentDatagram& part) { part.delay += 10ms; };
  send_packet(1, kMaxPayloadBytes);
  change_first_part = [](SentDatagram& part) { part.bytes.back() ^= 1; };
  send_packet(2, kMaxPayloadBytes);
  change_first_part = [](SentDatagram& part) { part.bytes.pop_back(); };
  send_packet(3, kMaxPayloadBytes);
  EXPECT_EQ(receiver_.sequences, (std::vector<Sequence>{0, 1}));
  EXPECT_EQ(client.get_counters().unauthenticated_datagrams, 1U);
  EXPECT_EQ(client.get_counters().malformed_datagrams, 1U);
}

}  // namespace
}  // namespace feedrelay
