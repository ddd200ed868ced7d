// Replay of two recordings of one stream whose payloads repeat: null packets, tables, and a looped clip.
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "tests/archive/test_assembly.h"

namespace feedrelay {
namespace {

constexpr Duration kInterval = 2ms;
constexpr size_t kPacketsPerSecond = 1s / kInterval;
constexpr size_t kPacketCount = 36 * kPacketsPerSecond;
using Payloads = std::vector<uint64_t>;

// A frame each 40 ms and a table each 100 ms, with 16 continuity counters. The rest is null packets.
Payloads make_stream(Random& random) {
  const size_t period = random.draw_index(2) == 0 ? kPacketCount : (3 + random.draw_index(10)) * kPacketsPerSecond;
  const size_t frame_size = 1 + random.draw_index(20);
  Payloads stream;
  for (size_t index = 0; index < kPacketCount; ++index)
    stream.push_back(index % 50 == 49 ? 1 + index / 50 % 16 : index % 20 < frame_size ? 100 + index % period : 0);
  return stream;
}

TestRecording record_stream(const Payloads& stream, const RangeSet& indexes, Duration lag, Random& random) {
  TestRecording recording;
  WallTime time;
  for (const SequenceRange& range : indexes.get_ranges()) {
    for (size_t index = range.begin; index < range.end; ++index) {
      time =
          std::max(time, WallTime{1h} + kInterval * static_cast<int64_t>(index) + lag + random.draw_duration(0s, 5ms));
      recording.add_packet(time, make_number_payload(stream[index]));
    }
  }
  return recording;
}

class RepeatingStream : public testing::TestWithParam<uint64_t> {};

TEST_P(RepeatingStream, IsReturnedUnchangedAcrossATakeover) {
  Random random(GetParam());
  const Payloads stream = make_stream(random);
  const bool is_seamless = random.draw_index(3) > 0;
  const size_t cut_end = 12 * kPacketsPerSecond + random.draw_index(1000);
  // A killed publisher ends near the cut, and one that is cut off records on.
  const size_t overlap = random.draw_index(2) == 0 ? 12 * kPacketsPerSecond
                         : is_seamless             ? random.draw_index(200)
                                                   : 600;
  RangeSet replaced_indexes{{0, cut_end + overlap}};
  RangeSet successor_indexes{{cut_end, kPacketCount}};
  if (overlap > 1000) {
    const size_t hole = cut_end + 1000 + random.draw_index(1000);
    (random.draw_index(2) == 0 ? replaced_indexes : successor_indexes)
        .remove(SequenceRange{hole, hole + random.draw_index(2000)});
  }
  const Duration lag = random.draw_duration(-1s, 1s);
  std::vector recordings{record_stream(stream, replaced_indexes, 0s, random),
                         record_stream(stream, successor_indexes, lag, random)};
  recordings[0].link_as_root();
  recordings[1].link_to_parent(0, cut_end, is_seamless ? EpochJoin::kExact : EpochJoin::kEstimated,
                               is_seamless ? lag : 0s);
  const Payloads output = assemble_recordings(recordings).list_numbers();
  EXPECT_TRUE(output == stream) << output.size() << " packets, which differ from index "
                                << std::ranges::mismatch(output, stream).in1 - output.begin() << "; cut " << cut_end
                                << ", overlap " << overlap << ", lag " << to_seconds(lag) << " s, seamless "
                                << is_seamless;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatingStream, testing::Range<uint64_t>(0, 300));

}  // namespace
}  // namespace feedrelay
