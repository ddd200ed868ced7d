#include "platform/packet_splicer.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/wire/media_key.h"
#include "core/wire/packet_memory.h"
#include "platform/udp_network.h"
#include "tests/platform/loopback.h"

namespace feedrelay {
namespace {

class PacketSplicerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!can_splice_packets()) GTEST_SKIP() << "the kernel cannot splice to a UDP socket";
  }

  // As a connection sends it. A packet is not adjacent to the previous one in memory with `gap_probability`.
  void create_batch(size_t packet_count, double gap_probability, bool has_trailer) {
    datagrams_.clear();
    packets_.clear();
    for (size_t index = 0; index < packet_count; ++index) {
      if (index % 47 == 0) datagrams_.push_back(Datagram::from_bytes(list_));
      const Buffer payload(1316, static_cast<uint8_t>(index));
      if (random_.draw_fraction() < gap_probability) Packet::seal({}, payload, key_);
      const Packet& packet = *packets_.emplace_back(Packet::seal({.sequence = ++sequence_}, payload, key_));
      datagrams_.push_back({packet.get_body(), packet.get_empty_tag(), &packet});
    }
    if (has_trailer) datagrams_.push_back(Datagram::from_bytes(Bytes(list_).first(120)));
  }

  bool transfer_batch(UdpNetwork& network, const UdpSocket& receiver) const {
    network.send({.remote = receiver.get_address()}, datagrams_);
    return std::ranges::equal(receive_datagrams(receiver, datagrams_.size()).payloads, datagrams_, {}, {},
                              copy_datagram);
  }

  Random random_{1};
  const MediaKey key_ = MediaKey::generate();
  const Buffer list_ = Buffer(1359, 0x11);
  Sequence sequence_ = 0;
  std::vector<PacketRef> packets_;
  std::vector<Datagram> datagrams_;
  const std::unique_ptr<UdpNetwork> network_ = UdpNetwork::open({parse_address("127.0.0.1:0")}).value();
};

TEST_F(PacketSplicerTest, AdjacentPacketsAreSplicedToBothAddressFamilies) {
  create_batch(220, 0, true);
  EXPECT_TRUE(transfer_batch(*network_, open_socket()));
  const UdpSendCounters sent = network_->read_counters().sent;
  EXPECT_EQ(sent.zero_copy_messages, 5);
  EXPECT_EQ(sent.messages, 5);
  EXPECT_EQ(sent.datagrams, 226);
  EXPECT_EQ(sent.bytes, 225 * 1359 + 120);
  if (!has_ipv6()) GTEST_SKIP() << "the host has no IPv6 loopback address";
  const auto dual_stack = UdpNetwork::open_client().value();
  EXPECT_TRUE(transfer_batch(*dual_stack, open_socket()));
  EXPECT_TRUE(transfer_batch(*dual_stack, open_socket("[::1]:0")));
  EXPECT_EQ(dual_stack->read_counters().sent.zero_copy_messages, 10);
}

TEST_F(PacketSplicerTest, AnyLayoutInMemoryArrivesUnchangedAndInOrder) {
  const UdpSocket receiver = open_socket();
  for (int call = 0; call < 300; ++call) {
    create_batch(1 + random_.draw_index(376), call % 3 * 0.15, call % 2 == 0);
    ASSERT_TRUE(transfer_batch(*network_, receiver)) << "call " << call;
  }
}

TEST_F(PacketSplicerTest, AnUnreadSocketDoesNotSeeThePacketsThatReplaceItsOwn) {
  prevent_packet_page_reuse();
  const UdpSocket receiver = open_socket();
  create_batch(47, 0, false);
  std::vector<Buffer> expected_payloads(datagrams_.size());
  std::ranges::transform(datagrams_, expected_payloads.begin(), copy_datagram);
  const uint8_t* const first_address = packets_.front()->get_body().data();
  network_->send({.remote = receiver.get_address()}, datagrams_);
  ASSERT_EQ(network_->read_counters().sent.zero_copy_messages, 1);

  // The addresses are reused, so the pool does not grow, but the pages behind them are new.
  size_t reuse_count = 0;
  for (int call = 0; call < 500; ++call) {
    create_batch(94, 0, false);
    reuse_count += is_in_same_chunk(packets_.front()->get_body().data(), first_address) ? 1 : 0;
  }
  EXPECT_GT(reuse_count, 4U);
  EXPECT_TRUE(receive_datagrams(receiver, expected_payloads.size()).payloads == expected_payloads);
}

TEST_F(PacketSplicerTest, AFailedBatchDoesNotReachTheNextPeer) {
  create_batch(94, 0, false);
  // The kernel rejects port 0.
  network_->send({.remote = parse_address("127.0.0.1:0")}, datagrams_);
  EXPECT_EQ(network_->read_counters().sent.failed_datagrams, 96);
  create_batch(94, 0, false);
  EXPECT_TRUE(transfer_batch(*network_, open_socket()));
  EXPECT_EQ(network_->read_counters().sent.zero_copy_messages, 2);
}

TEST_F(PacketSplicerTest, ARouteWithoutGsoGetsCopies) {
  const int is_enabled = 1;
  setsockopt(network_->get_sockets()[0].get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled, sizeof is_enabled);
  create_batch(94, 0, true);
  EXPECT_TRUE(transfer_batch(*network_, open_socket()));
  EXPECT_EQ(network_->read_counters().sent.refused_gso_batches, 2);
}

}  // namespace
}  // namespace feedrelay
