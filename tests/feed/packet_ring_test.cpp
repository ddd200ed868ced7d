#include "feed/packet_ring.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "tests/support/test_feed.h"

namespace feedrelay {
namespace {

// The ring's sequence numbers cross 2^32. Three consecutive packets share a timestamp.
constexpr Sequence kBase = (Sequence{1} << 32) - 300;

Duration get_timestamp(Sequence sequence) { return 1ms * static_cast<int64_t>((sequence - kBase) / 3); }

RC_GTEST_PROP(PacketRing, AnswersLikeAnOrderedSet, (const std::vector<uint16_t>& offsets, uint16_t query_offset)) {
  PacketRing ring;
  std::set<Sequence> held;
  for (const uint16_t offset : offsets) {
    const Sequence sequence = kBase + offset % 700;
    RC_ASSERT(ring.insert(*make_test_packet(EpochId{1}, sequence, get_timestamp(sequence))) ==
              held.insert(sequence).second);
  }
  const Sequence query = kBase + query_offset % 700;

  std::vector<SequenceRange> missing;
  ring.collect_missing({query, query + 200}, 1000, missing);
  std::set<Sequence> reported;
  for (const SequenceRange range : missing) {
    for (Sequence sequence = range.begin; sequence < range.end; ++sequence) reported.insert(sequence);
  }
  for (Sequence sequence = query; sequence < query + 200; ++sequence)
    RC_ASSERT(reported.contains(sequence) != held.contains(sequence));

  std::optional<Sequence> expected_last;
  for (const Sequence sequence : held) {
    if (get_timestamp(sequence) < get_timestamp(query)) expected_last = sequence;
  }
  const Packet* last = ring.find_last_before(WallTime{get_timestamp(query)});
  RC_ASSERT((last != nullptr ? std::optional(last->get_header().sequence) : std::nullopt) == expected_last);

  ring.expire(WallTime{get_timestamp(query)});
  for (const Sequence sequence : held)
    RC_ASSERT((ring.find(sequence) != nullptr) == (sequence >= expected_last.value_or(0)));
}

TEST(PacketRing, RefusesASequenceNumberBeyondItsSpan) {
  PacketRing ring;
  ASSERT_TRUE(ring.insert(*make_test_packet(EpochId{1}, 5, 0s)));
  EXPECT_FALSE(ring.insert(*make_test_packet(EpochId{1}, 5 + PacketRing::kMaxSpan, 1s)));
  EXPECT_EQ(ring.get_span(), (SequenceRange{5, 6}));
}

}  // namespace
}  // namespace feedrelay
