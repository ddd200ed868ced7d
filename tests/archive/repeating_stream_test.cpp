// Merging of two recordings of one stream whose payloads repeat: null packets, tables, and a looped clip.
#include <gtest/gtest.h>

#include "archive/stream_merger.h"
#include "base/random.h"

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

PacketRun record_stream(const Payloads& stream, const RangeSet& indexes, Duration lag, Random& random) {
  PacketRun run;
  WallTime time;
  for (const SequenceRange& range : indexes.get_ranges()) {
    for (size_t index = range.begin; index < range.end; ++index) {
      time =
          std::max(time, WallTime{1h} + kInterval * static_cast<int64_t>(index) + lag + random.draw_duration(0s, 5ms));
      Buffer payload(sizeof(uint64_t));
      store_integer(payload.data(), stream[index]);
      run.append({run.get_range().end, time, false, payload});
    }
  }
  return run;
}

Payloads merge_runs(const std::vector<MergeInput>& inputs, const std::vector<PacketRun>& runs) {
  using Kind = StreamMerger::Step::Kind;
  StreamMerger merger(inputs);
  Payloads output;
  std::vector<Sequence> ends(runs.size());
  for (StreamMerger::Step step = merger.take_step(); step.kind != Kind::kDone; step = merger.take_step()) {
    if (step.kind == Kind::kPacket) output.push_back(load_integer<uint64_t>(step.record.payload.data()));
    if (step.kind != Kind::kInputNeeded) continue;
    Sequence& end = ends[step.input_index];
    PacketRun part = runs[step.input_index];
    part.trim({end, end + 1024});
    end += 1024;
    part.get_range().is_empty() ? merger.end_input(step.input_index)
                                : merger.add_run(step.input_index, std::move(part));
  }
  return output;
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
  const std::vector<PacketRun> runs{record_stream(stream, replaced_indexes, 0s, random),
                                    record_stream(stream, successor_indexes, lag, random)};
  const auto get_time = [](size_t index) { return WallTime{1h} + kInterval * static_cast<int64_t>(index); };
  const SequenceRange before_cut = AirTime::make_range({}, get_time(cut_end));
  const std::vector<MergeInput> inputs{
      {.is_clock_measured = true,
       .start_time = get_time(0),
       .end_time = get_time(cut_end + overlap),
       .air_time = {before_cut},
       .rival_air_time = {{before_cut.end, kEndOfSequences}}},
      {.is_clock_measured = true,
       .start_time = get_time(cut_end) + lag,
       .end_time = get_time(kPacketCount) + lag,
       .air_time = {kAllSequences},
       .replaced_index = 0,
       .seamless_cut = is_seamless ? std::optional(MergeInput::SeamlessCut{cut_end, 0, -lag}) : std::nullopt}};
  const Payloads output = merge_runs(inputs, runs);
  EXPECT_TRUE(output == stream) << output.size() << " packets, which differ from index "
                                << std::ranges::mismatch(output, stream).in1 - output.begin() << "; cut " << cut_end
                                << ", overlap " << overlap << ", lag " << to_seconds(lag) << " s, seamless "
                                << is_seamless;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatingStream, testing::Range<uint64_t>(0, 300));

}  // namespace
}  // namespace feedrelay
