#include "transport/connection/media_bundles.h"

#include <gtest/gtest.h>

#include <set>

#include "core/base/random.h"
#include "tests/support/test_endpoint.h"
#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

constexpr size_t kPacketCount = 384;

class MediaBundlesTest : public testing::Test, protected EndpointPair {
 protected:
  MediaBundlesTest() {
    receiver_.connection->enable_media_input();
    server.accepted.back().connection->set_bundling(true);
    network.filter = [this](SentDatagram& datagram) {
      if (datagram.get_type() == DatagramType::kControl) return true;
      if (change_next_bundle_ && datagram.get_type() == DatagramType::kMediaBundle)
        std::exchange(change_next_bundle_, {})(datagram.bytes);
      sizes_.insert(datagram.bytes.size());
      sent_bytes_ += datagram.bytes.size() + 28;
      return true;
    };
  }

  // Returns the IP bytes that the packets take without bundles.
  size_t send_batch(size_t min_payload_bytes, size_t max_payload_bytes) {
    receiver_.sequences.clear();
    sizes_.clear();
    sent_bytes_ = 0;
    std::vector<PacketRef> references;
    std::vector<const Packet*> packets;
    size_t wire_bytes = 0;
    for (Sequence sequence = 0; sequence < kPacketCount; ++sequence) {
      const size_t size = min_payload_bytes + random_.draw_index(max_payload_bytes + 1 - min_payload_bytes);
      packets.push_back(references.emplace_back(make_test_packet(EpochId{1}, sequence, 1s, false, size)).get());
      wire_bytes += packets.back()->get_wire_size();
    }
    server.accepted.back().connection->send_media(0, packets, {});
    network.run_for(100ms);
    return wire_bytes;
  }

  size_t count_received() const { return std::set(receiver_.sequences.begin(), receiver_.sequences.end()).size(); }

  RecordingHandler& receiver_ = connect();
  Random random_{1};
  std::function<void(Buffer&)> change_next_bundle_;
  std::set<size_t> sizes_;
  size_t sent_bytes_ = 0;
};

TEST_F(MediaBundlesTest, MixedSizesArriveInDatagramsOfFewSizesThatAreNoLarger) {
  send_batch(188, 1316);
  for (const auto& [minimum, maximum] :
       {std::pair<size_t, size_t>{188, 1316}, {1, 200}, {700, 1000}, {1200, 1316}, {1, 1472}}) {
    SCOPED_TRACE(fmt::format("{} to {} bytes", minimum, maximum));
    const size_t unbundled_bytes = send_batch(minimum, maximum);
    EXPECT_EQ(count_received(), kPacketCount);
    EXPECT_LE(sizes_.size(), kPacketCount / 12);
    EXPECT_LE(*sizes_.rbegin(), std::min<size_t>(maximum + kMediaHeaderBytes + kTagBytes, 1472));
    EXPECT_LE(sent_bytes_, unbundled_bytes * 103 / 100);
  }
}

TEST_F(MediaBundlesTest, SpareCapacityBuysFewerSizesWithBoundedPadding) {
  send_batch(188, 1316);
  for (const auto& [minimum, maximum, max_size_count] :
       {std::array<size_t, 3>{188, 1316, 6}, {1, 200, 6}, {700, 1000, 12}, {1200, 1316, 24}}) {
    SCOPED_TRACE(fmt::format("{} to {} bytes", minimum, maximum));
    server.accepted.back().connection->allow_tag_lists(network.get_time());
    const size_t unbundled_bytes = send_batch(minimum, maximum);
    EXPECT_EQ(count_received(), kPacketCount);
    EXPECT_LE(sizes_.size(), max_size_count);
    EXPECT_LE(*sizes_.rbegin(), maximum + kMediaHeaderBytes + kTagBytes);
    EXPECT_LE(sent_bytes_, unbundled_bytes * 104 / 100);
  }
}

TEST(MediaBundles, MembersComeOutInOrderWhetherTheirSequenceNumbersAreDenseOrSparse) {
  for (const Sequence step : {Sequence{1}, Sequence{1} << 50}) {
    Random random(1);
    std::vector<PacketRef> packets;
    std::vector<Datagram> datagrams;
    std::vector<Sequence> expected;
    for (Sequence index = 0; index < 200; ++index) {
      // Each sequence number occurs twice.
      expected.push_back(index / 2 * step);
      const PacketRef& packet =
          packets.emplace_back(make_test_packet(EpochId{1}, expected.back(), 1s, false, random.draw_index(1317)));
      datagrams.push_back({packet->get_body(), packet->get_empty_tag()});
    }
    datagrams.resize(bundle_datagrams(kMaxDatagramBytes, false, datagrams));
    std::vector<Datagram> storage;
    std::vector<Sequence> sequences;
    for (const Datagram& member : unbundle_datagrams(datagrams, storage))
      sequences.push_back(Packet::read_sequence(member.body));
    EXPECT_EQ(sequences, expected);
  }
}

TEST_F(MediaBundlesTest, DamagedBundlesAreCounted) {
  send_batch(188, 1316);
  change_next_bundle_ = [](Buffer& bytes) { bytes[100] ^= 1; };
  send_batch(188, 1316);
  EXPECT_EQ(count_received(), kPacketCount - 1);
  EXPECT_EQ(client.get_counters().unauthenticated_datagrams, 1U);
  change_next_bundle_ = [](Buffer& bytes) { bytes[3] = 0xff; };
  send_batch(188, 1316);
  EXPECT_EQ(client.get_counters().malformed_datagrams, 1U);
}

TEST_F(MediaBundlesTest, ABundleFromAnUnknownSourceIsNotOpened) {
  send_batch(1, 200);
  Buffer bundle;
  change_next_bundle_ = [&](Buffer& bytes) { bundle = bytes; };
  send_batch(1, 200);
  ASSERT_FALSE(bundle.empty());
  receiver_.sequences.clear();
  network.inject_datagram({.source = make_test_address(9), .destination = client.host.addresses[0], .bytes = bundle});
  network.run_for(100ms);
  EXPECT_TRUE(receiver_.sequences.empty());
  EXPECT_EQ(client.get_counters().malformed_datagrams, 1U);
  // Each member of an opened bundle would be counted here.
  EXPECT_EQ(client.get_counters().unauthenticated_datagrams, 0U);
}

}  // namespace
}  // namespace feedrelay
