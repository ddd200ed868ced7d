#include <gtest/gtest.h>

#include <set>

#include "core/wire/media_key.h"
#include "lab/load/packet_cache.h"
#include "lab/load/thread_assignment.h"
#include "tests/support/test_plan.h"

namespace feedrelay::lab {
namespace {

Buffer make_media_datagram(Sequence sequence) {
  static const MediaKey key = MediaKey::generate();
  const PacketRef packet = Packet::seal({.epoch = EpochId{1}, .sequence = sequence}, Buffer(100, 1), key);
  Buffer bytes(packet->get_body().begin(), packet->get_body().end());
  bytes.resize(bytes.size() + kTagBytes);
  return bytes;
}

PacketRef attach_packet(PacketCache& cache, const Buffer& bytes) {
  const Datagram datagram = Datagram::from_bytes(bytes);
  return PacketRef(cache.attach_packets(0, {&datagram, 1}).front().packet);
}

TEST(PacketCacheTest, SharesAPacketBetweenDatagramsThatDifferOnlyInTheTag) {
  const Plan plan = make_test_plan();
  PacketCache cache(plan);
  Buffer bytes = make_media_datagram(5);
  const PacketRef first = attach_packet(cache, bytes);
  ASSERT_TRUE(first);
  ++bytes.back();
  EXPECT_EQ(attach_packet(cache, bytes).get(), first.get());
}

TEST(PacketCacheTest, NeverHidesAChangedByteOfTheBody) {
  const Plan plan = make_test_plan();
  PacketCache cache(plan);
  const Buffer bytes = make_media_datagram(5);
  for (size_t index = 0; index < bytes.size() - kTagBytes; ++index) {
    const PacketRef original = attach_packet(cache, bytes);
    Buffer changed = bytes;
    changed[index] ^= 2;
    const PacketRef packet = attach_packet(cache, changed);
    EXPECT_TRUE(!packet || packet->get_digest() != original->get_digest()) << "byte " << index;
  }
}

TEST(PacketCacheTest, SharesThePacketsOfABundleAndNeverHidesAChangeOfOne) {
  const Plan plan = make_test_plan();
  PacketCache cache(plan);
  const Buffer first = make_media_datagram(5);
  const Buffer second = make_media_datagram(6);
  const PacketRef first_packet = attach_packet(cache, first);
  const PacketRef second_packet = attach_packet(cache, second);
  Buffer bundle{static_cast<uint8_t>(DatagramType::kMediaBundle), 0};
  for (const Buffer* member : {&second, &first}) {
    bundle.resize(bundle.size() + sizeof(uint16_t));
    store_integer(&bundle[bundle.size() - sizeof(uint16_t)], static_cast<uint16_t>(member->size()));
    bundle.insert(bundle.end(), member->begin(), member->end());
  }
  ++bundle[bundle.size() - kTagBytes - 1];

  const Datagram datagram = Datagram::from_bytes(bundle);
  const std::span<const Datagram> contents = cache.attach_packets(0, {&datagram, 1});
  ASSERT_EQ(contents.size(), 2);
  EXPECT_NE(contents[0].packet->get_digest(), first_packet->get_digest());
  EXPECT_EQ(contents[1].packet, second_packet.get());
}

TEST(PacketCacheTest, LeavesOtherDatagramsAsBytes) {
  const Plan plan = make_test_plan();
  PacketCache cache(plan);
  EXPECT_FALSE(attach_packet(cache, {}));
  EXPECT_FALSE(attach_packet(cache, Buffer(100, static_cast<uint8_t>(DatagramType::kControl))));
}

TEST(ThreadAssignmentTest, BalancesThreadsThroughoutASurgeAndKeepsFeedsOnFewThreads) {
  const Plan plan = make_plan(load_scenario("scenarios/full-surge.toml").value());
  constexpr size_t kThreadCount = 16;
  const std::vector<size_t> thread_indexes = assign_threads(plan, kThreadCount);
  std::vector<size_t> counts(kThreadCount);
  std::set<std::pair<size_t, size_t>> thread_feeds;
  for (size_t index = 0; index < thread_indexes.size(); ++index) {
    ++counts.at(thread_indexes[index]);
    thread_feeds.emplace(thread_indexes[index], plan.subscriptions[index].feed);
    if (index > 0 && index % 3000 == 0) {
      EXPECT_LT(*std::max_element(counts.begin(), counts.end()), 1.35 * index / kThreadCount) << index;
    }
  }
  EXPECT_LT(thread_feeds.size(), plan.feeds.size() + kThreadCount);
}

}  // namespace
}  // namespace feedrelay::lab
