// Merges of streams whose payloads recur: stuffing, tables and loops.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <ctime>

#include "archive/stream_merger.h"
#include "base/random.h"

namespace feedrelay {
namespace {

constexpr WallTime kStartTime{1h};
constexpr size_t kPacketsPerSecond = 1000;
constexpr Duration kInterval = Duration{1s} / kPacketsPerSecond;
constexpr size_t kStreamSize = 30 * kPacketsPerSecond;

// One number per datagram, which stands for its payload.
using Stream = std::vector<uint64_t>;

// Frames of a constant-rate multiplex, between null datagrams. The tables' continuity counter and their offset in the
// datagram have few values, and are the same for all encoders.
Stream make_constant_rate_stream(Random& random, uint64_t encoder) {
  Stream stream(kStreamSize);
  for (size_t frame = 0; frame < kStreamSize; frame += 40) {
    for (size_t index = frame + random.draw_index(6); index >= frame && index < kStreamSize; --index)
      stream[index] = (encoder + 1) << 32 | index;
  }
  for (size_t table = 0; table < kStreamSize / 100; ++table)
    stream[table * 100 + 10] = 1 + table % 16 + 16 * random.draw_index(7);
  return stream;
}

Stream make_looped_stream(size_t period_size) {
  Stream stream;
  for (size_t index = 0; index < kStreamSize; ++index) stream.push_back(index % period_size);
  return stream;
}

Stream slice_stream(const Stream& stream, size_t begin, size_t end) {
  return {stream.begin() + static_cast<ptrdiff_t>(begin), stream.begin() + static_cast<ptrdiff_t>(end)};
}

// The datagrams that one publisher has saved. Their indexes are their sequence numbers.
struct Recording {
  const Stream& stream;
  RangeSet indexes;
  Duration latency{};
  Duration max_jitter{};
  SequenceRange burst{};  // Its host was paused, and these arrived together with the next one.

  std::vector<WallTime> draw_timestamps(Random& random) const {
    std::vector<WallTime> timestamps;
    WallTime time;
    for (int64_t index = 0; index < std::ssize(stream); ++index) {
      const auto arrival_index = burst.contains(index) ? static_cast<int64_t>(burst.end) : index;
      time =
          std::max(time, kStartTime + latency + arrival_index * kInterval + random.draw_duration(0s, max_jitter + 1ns));
      timestamps.push_back(time);
    }
    return timestamps;
  }
};

// `replaced` has aired below `cut_end`, and `successor` wholly.
Stream merge_takeover(Random& random, const Recording& replaced, size_t cut_end, const Recording& successor,
                      bool is_seamless) {
  const std::array recordings{&replaced, &successor};
  const std::array timestamps{replaced.draw_timestamps(random), successor.draw_timestamps(random)};
  std::vector<MergeInput> inputs;
  for (size_t index = 0; index < 2; ++index) {
    const SequenceRange bounds = recordings[index]->indexes.get_bounds();
    inputs.push_back({.start_time = timestamps[index][bounds.begin], .end_time = timestamps[index][bounds.end - 1]});
  }
  inputs[0].air_time = {AirTime::make_range(inputs[0].start_time, timestamps[0][cut_end - 1])};
  inputs[1].air_time = {AirTime::make_range(inputs[1].start_time, inputs[1].end_time)};
  inputs[0].rival_air_time = inputs[1].air_time.get_difference(inputs[0].air_time);
  inputs[1].replaced_index = 0;
  if (is_seamless) inputs[1].seamless_cut = {cut_end, cut_end, timestamps[0][cut_end - 1] - timestamps[1][cut_end - 1]};

  std::array remaining{replaced.indexes, successor.indexes};
  StreamMerger merger(inputs);
  Stream output;
  using Kind = StreamMerger::Step::Kind;
  for (StreamMerger::Step step = merger.take_step(); step.kind != Kind::kDone; step = merger.take_step()) {
    const size_t index = step.input_index;
    if (step.kind == Kind::kPacket) output.push_back(load_integer<uint64_t>(step.record.payload.data()));
    if (step.kind != Kind::kInputNeeded) continue;
    if (remaining[index].is_empty()) {
      merger.end_input(index);
      continue;
    }
    const SequenceRange first = remaining[index].get_ranges().front();
    PacketRun run;
    for (Sequence sequence = first.begin; sequence < std::min(first.end, first.begin + 100); ++sequence) {
      Buffer payload(sizeof(uint64_t));
      store_integer<uint64_t>(payload.data(), recordings[index]->stream[sequence]);
      run.append({sequence, timestamps[index][sequence], false, payload});
    }
    remaining[index].remove(run.get_range());
    merger.add_run(index, std::move(run));
  }
  return output;
}

void expect_same_stream(const Stream& output, const Stream& expected) {
  EXPECT_EQ(output.size(), expected.size());
  EXPECT_EQ(std::ranges::mismatch(output, expected).in2 - expected.begin(), std::ssize(expected));
}

class RecurringPayloads : public testing::TestWithParam<uint64_t> {
 protected:
  // After the cut, the replaced publisher has saved nothing, a part, or two parts with a declined backlog between them.
  void check_seamless_takeover(const Stream& stream) {
    const size_t tail_begin = cut_end_ + random_.draw_index(14 * kPacketsPerSecond);
    const size_t overlap_end = cut_end_ + 1 + random_.draw_index(kPacketsPerSecond);
    const Duration latency = random_.draw_duration(-2s, 2s);
    const Duration max_jitter = random_.draw_duration(0s, 30ms);
    for (const RangeSet& indexes : {RangeSet{{0, cut_end_}}, RangeSet{{0, overlap_end}},
                                    RangeSet{{0, overlap_end}, {tail_begin, tail_begin + kPacketsPerSecond}}}) {
      SCOPED_TRACE(fmt::format("cut {}, {} ranges up to {}, jitter {} s", cut_end_, indexes.get_ranges().size(),
                               indexes.get_bounds().end, to_seconds(max_jitter)));
      expect_same_stream(merge_takeover(random_, {stream, indexes, 0s, max_jitter}, cut_end_,
                                        {stream, {{cut_end_, kStreamSize}}, latency, max_jitter}, true),
                         stream);
    }
  }

  Random random_{GetParam()};
  const size_t cut_end_ = kPacketsPerSecond + random_.draw_index(13 * kPacketsPerSecond);
};

TEST_P(RecurringPayloads, ASeamlessTakeoverKeepsAConstantRateStream) {
  check_seamless_takeover(make_constant_rate_stream(random_, 0));
}

TEST_P(RecurringPayloads, ASeamlessTakeoverKeepsALoop) {
  check_seamless_takeover(make_looped_stream((GetParam() % 20 + 1) * kPacketsPerSecond + 100));
}

TEST_P(RecurringPayloads, ALateTakeoverKeepsEveryPassOfALoop) {
  const Stream stream = make_looped_stream((GetParam() % 20 + 2) * kPacketsPerSecond + 100);
  const size_t cut_end = 14 * kPacketsPerSecond;
  const size_t start = cut_end + random_.draw_index(kPacketsPerSecond);
  Stream expected = slice_stream(stream, 0, cut_end);
  std::ranges::copy(slice_stream(stream, start, kStreamSize), std::back_inserter(expected));
  expect_same_stream(
      merge_takeover(random_, {stream, {{0, cut_end}}}, cut_end, {stream, {{start, kStreamSize}}}, false), expected);
}

TEST_P(RecurringPayloads, ALateTakeoverWithALaterInputReturnsAConstantRateStreamOnce) {
  const Stream stream = make_constant_rate_stream(random_, 0);
  const size_t start = (cut_end_ - random_.draw_index(kPacketsPerSecond)) / 40 * 40;
  const Recording successor{stream, {{start, kStreamSize}}, random_.draw_duration(1s, 5s), 2ms};
  expect_same_stream(merge_takeover(random_, {stream, {{0, cut_end_}}, 0s, 2ms}, cut_end_, successor, false), stream);
}

// The socket buffer may hold only the start of the burst.
TEST_P(RecurringPayloads, TheBurstOfAPausedPublisherIsReturnedOnce) {
  const Stream stream = make_constant_rate_stream(random_, 0);
  const size_t pause_begin = cut_end_ + random_.draw_index(2) * random_.draw_index(100);
  const SequenceRange burst{pause_begin, pause_begin + 500 + random_.draw_index(8 * kPacketsPerSecond)};
  for (const size_t end : {burst.begin + 400, burst.end + 200}) {
    expect_same_stream(merge_takeover(random_, {stream, {{0, end}}, 0s, 0s, burst}, cut_end_,
                                      {stream, {{cut_end_, kStreamSize}}}, true),
                       stream);
  }
}

TEST_P(RecurringPayloads, AnEpochThatBeginsWithABurstIsReturnedOnce) {
  const Stream stream = make_constant_rate_stream(random_, 0);
  const SequenceRange burst{cut_end_, cut_end_ + 500 + random_.draw_index(4 * kPacketsPerSecond)};
  expect_same_stream(merge_takeover(random_, {stream, {{0, kStreamSize}}}, kStreamSize,
                                    {stream, {{burst.begin, burst.end + 200}}, 0s, 0s, burst}, false),
                     stream);
}

TEST_P(RecurringPayloads, EqualTablesDoNotMixTwoEncoders) {
  const Stream first = make_constant_rate_stream(random_, 0);
  const Stream second = make_constant_rate_stream(random_, 1);
  const size_t start = (cut_end_ + random_.draw_index(kPacketsPerSecond)) / 40 * 40 + 40;
  const size_t end = cut_end_ + random_.draw_index(14 * kPacketsPerSecond);
  Stream expected = slice_stream(first, 0, std::min(start, end));
  std::ranges::copy(slice_stream(second, start, kStreamSize), std::back_inserter(expected));
  expect_same_stream(
      merge_takeover(random_, {first, {{0, end}}}, cut_end_, {second, {{start, kStreamSize}}, -kInterval / 2}, false),
      expected);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecurringPayloads, testing::Range<uint64_t>(0, 20));

// With a period of 6.1 s, only the middle of a window is unique. With one of 21.1 s, all of it is.
TEST(MergeCost, DoesNotDependOnThePeriodOfALoop) {
  const auto measure_cpu_time = [](size_t period_size) {
    Random random(1);
    const Stream stream = make_looped_stream(period_size);
    const std::clock_t start_time = std::clock();
    merge_takeover(random, {stream, {{0, 14'000}}}, 14'000, {stream, {{14'500, kStreamSize}}}, false);
    return std::clock() - start_time;
  };
  EXPECT_LT(measure_cpu_time(6100), 15 * measure_cpu_time(21'100));
}

}  // namespace
}  // namespace feedrelay
