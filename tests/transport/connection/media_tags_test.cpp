#include "transport/connection/media_tags.h"

#include <gtest/gtest.h>

#include <set>

#include "core/wire/media_key.h"

namespace feedrelay {
namespace {

TEST(MediaTags, PacketsWithOneDigestHaveDifferentTagsInAnotherEpochOrPosition) {
  const MediaKey key = MediaKey::generate();
  // Unfinished packets all have a digest of zeros, which stands for a collision.
  PacketBuilder builder;
  const std::array packets{builder.add_sealed({EpochId{1}, 1}, {}, key), builder.add_sealed({EpochId{2}, 1}, {}, key),
                           builder.add_sealed({EpochId{1}, 2}, {}, key)};
  ASSERT_EQ(packets[0]->get_digest(), packets[1]->get_digest());
  std::array<Block, packets.size()> tags{};
  std::array<Datagram, packets.size()> datagrams{};
  BlockCipher cipher(Block{1});
  tag_packets(cipher, packets, tags.data(), datagrams.data());
  EXPECT_EQ(std::set(tags.begin(), tags.end()).size(), packets.size());
}

}  // namespace
}  // namespace feedrelay
