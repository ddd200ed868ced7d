#include "core/feed/packet_ring.h"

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

// Packets of one chunk share a reference. Too few references would let later packets overwrite the held ones.
RC_GTEST_PROP(PacketRing, KeepsItsPacketsThroughRunsHolesAndExpiry,
              (const std::vector<std::pair<uint8_t, uint8_t>>& steps)) {
  const auto make_packet = [](Sequence sequence) {
    return make_test_packet(EpochId{1}, sequence, get_timestamp(sequence), false, 1316);
  };
  PacketRing ring;
  std::set<Sequence> held{kBase};
  ring.insert(*make_packet(kBase));
  for (const auto& [kind, size] : steps) {
    const SequenceRange span = ring.get_span();
    if (kind % 3 == 0) {
      std::vector<PacketRef> references;
      std::vector<const Packet*> run;
      for (Sequence sequence = span.end; sequence <= span.end + size; ++sequence) {
        run.push_back(references.emplace_back(make_packet(sequence)).get());
        held.insert(sequence);
      }
      RC_ASSERT(ring.append_run(run));
    } else if (kind % 3 == 1) {
      const Sequence sequence = std::max(span.begin, span.end + 2 - size % 6);
      RC_ASSERT(ring.insert(*make_packet(sequence)) == held.insert(sequence).second);
    } else {
      const Duration time = get_timestamp(span.begin + size);
      ring.expire(WallTime{time});
      while (held.size() > 1 && get_timestamp(*std::next(held.begin())) < time) held.erase(held.begin());
    }
  }
  for (int count = 0; count < 200; ++count) make_packet(kBase);
  RC_ASSERT(ring.get_packet_count() == held.size());
  RC_ASSERT(ring.get_payload_bytes() == held.size() * 1316);
  for (const Sequence sequence : held) RC_ASSERT(ring.find(sequence)->get_header().sequence == sequence);
}

// find_missing remembers how far the ring is complete.
RC_GTEST_PROP(PacketRing, FindsItsFirstHoleAfterEveryChange, (const std::vector<std::pair<uint8_t, uint8_t>>& steps)) {
  PacketRing ring;
  for (const auto& [kind, offset] : steps) {
    const Sequence sequence = kBase + offset % 12;
    if (kind % 8 == 0) {
      ring.remove_from(sequence);
    } else if (kind % 8 == 1) {
      ring.remove_before(ring.find_held(sequence));
    } else {
      ring.insert(*make_test_packet(EpochId{1}, sequence, get_timestamp(sequence)));
    }
    Sequence expected = ring.get_span().begin;
    while (ring.find(expected) != nullptr) ++expected;
    RC_ASSERT(ring.find_missing(ring.get_span().begin) == expected);
  }
}

TEST(PacketRing, ReturnsTheMemoryOfExpiredPackets) {
  PacketRing ring;
  std::set<const Packet*> addresses;
  for (Sequence sequence = kBase; sequence < kBase + 30'000; sequence += 3) {
    // The middle packet joins two runs.
    for (const Sequence member : {sequence, sequence + 2, sequence + 1}) {
      ring.insert(*make_test_packet(EpochId{1}, member, get_timestamp(member), false, 1316));
      addresses.insert(ring.find(member));
    }
    ring.expire(WallTime{get_timestamp(sequence) - 50ms});
  }
  EXPECT_LT(addresses.size(), 1000);
}

TEST(PacketRing, RefusesASequenceNumberBeyondItsSpan) {
  PacketRing ring;
  ASSERT_TRUE(ring.insert(*make_test_packet(EpochId{1}, 5, 0s)));
  EXPECT_FALSE(ring.insert(*make_test_packet(EpochId{1}, 5 + PacketRing::kMaxSpan, 1s)));
  EXPECT_EQ(ring.get_span(), (SequenceRange{5, 6}));
}

}  // namespace
}  // namespace feedrelay
