#include "transport/link/redundant_media.h"

#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

class RedundantMediaTest : public testing::Test, public TestRelay {
 protected:
  RedundantMediaTest() { publish_packets(3); }

  void add_datagram(Sequence sequence, Duration age = 0s) {
    const PacketRef& packet = packets_.emplace_back(make_test_packet(epoch, sequence, now.time_since_epoch() - age));
    datagrams_.push_back({packet->get_body(), packet->get_empty_tag()});
  }
  std::vector<Sequence> filter_sequences() {
    std::vector<Sequence> sequences;
    for (const Datagram& datagram : upstream.filter_media(now, 0, datagrams_))
      sequences.push_back(Packet::read_sequence(datagram.body));
    return sequences;
  }

 private:
  std::vector<PacketRef> packets_;
  std::vector<Datagram> datagrams_;
};

TEST_F(RedundantMediaTest, DropsDuplicateAndExpiredPacketsAndCountsThemAsReceived) {
  const uint64_t previous_bytes = upstream.get_status(now).paths.at(0).media_bytes;
  add_datagram(5);
  add_datagram(1);
  add_datagram(6, kTestFeedParameters.delay + kLateRepairTimeout + 1ms);
  add_datagram(7, kTestFeedParameters.delay + kLateRepairTimeout - 1ms);
  add_datagram(8);
  EXPECT_EQ(filter_sequences(), (std::vector<Sequence>{5, 7, 8}));
  EXPECT_EQ(upstream.get_status(now).paths.at(0).media_bytes - previous_bytes, 2 * (8 + kMediaOverheadBytes));
  EXPECT_EQ(feed.get_counters().duplicate_packets, 2);
}

TEST_F(RedundantMediaTest, KeepsTheLastOfARunOfDuplicates) {
  for (const Sequence sequence : {0, 1, 2}) add_datagram(sequence);
  EXPECT_EQ(filter_sequences(), std::vector<Sequence>{2});
}

}  // namespace
}  // namespace feedrelay
