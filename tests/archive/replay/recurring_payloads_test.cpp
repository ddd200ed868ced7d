// Replay of streams whose payloads recur: stuffing, tables and loops.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <ctime>

#include "core/base/random.h"
#include "tests/archive/test_assembly.h"

namespace feedrelay {
namespace {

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
      time = std::max(
          time, kAssemblyStartTime + latency + arrival_index * kInterval + random.draw_duration(0s, max_jitter + 1ns));
      timestamps.push_back(time);
    }
    return timestamps;
  }
};

// `replaced` has aired below `cut_end`, and `successor` wholly.
Stream replay_takeover(Random& random, const Recording& replaced, size_t cut_end, const Recording& successor,
                       bool is_seamless) {
  const std::array recordings{&replaced, &successor};
  const std::array timestamps{replaced.draw_timestamps(random), successor.draw_timestamps(random)};
  std::vector<TestRecording> epochs(2);
  for (size_t index = 0; index < 2; ++index) {
    for (const SequenceRange& range : recordings[index]->indexes.get_ranges()) {
      for (Sequence sequence = range.begin; sequence < range.end; ++sequence) {
        epochs[index].packets.push_back(
            {sequence, timestamps[index][sequence], make_number_payload(recordings[index]->stream[sequence])});
      }
    }
  }
  epochs[0].link_as_root();
  epochs[1].link_to_parent(0, cut_end, is_seamless ? EpochJoin::kExact : EpochJoin::kNewStream,
                           is_seamless ? timestamps[1][cut_end - 1] - timestamps[0][cut_end - 1] : 0s);
  return assemble_recordings(epochs).list_numbers();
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
      expect_same_stream(replay_takeover(random_, {stream, indexes, 0s, max_jitter}, cut_end_,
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
      replay_takeover(random_, {stream, {{0, cut_end}}}, cut_end, {stream, {{start, kStreamSize}}}, false), expected);
}

// The successor's first payload has not aired, and the replaced epoch has it too, with an earlier timestamp.
TEST_P(RecurringPayloads, ALateTakeoverWithALaterInputReturnsAConstantRateStreamOnce) {
  const Stream stream = make_constant_rate_stream(random_, 0);
  const size_t start = (cut_end_ - random_.draw_index(kPacketsPerSecond)) / 40 * 40;
  const Recording successor{stream, {{start, kStreamSize}}, random_.draw_duration(1s, 5s), 2ms};
  expect_same_stream(
      replay_takeover(random_, {stream, {{0, cut_end_ + 200}}, 0s, 2ms}, start - start / 10, successor, false), stream);
}

// The socket buffer may hold only the start of the burst.
TEST_P(RecurringPayloads, TheBurstOfAPausedPublisherIsReturnedOnce) {
  const Stream stream = make_constant_rate_stream(random_, 0);
  const size_t pause_begin = cut_end_ + random_.draw_index(2) * random_.draw_index(100);
  const SequenceRange burst{pause_begin, pause_begin + 500 + random_.draw_index(8 * kPacketsPerSecond)};
  for (const size_t end : {burst.begin + 400, burst.end + 200}) {
    expect_same_stream(replay_takeover(random_, {stream, {{0, end}}, 0s, 0s, burst}, cut_end_,
                                       {stream, {{cut_end_, kStreamSize}}}, true),
                       stream);
  }
}

TEST_P(RecurringPayloads, AnEpochThatBeginsWithABurstIsReturnedOnce) {
  const Stream stream = make_constant_rate_stream(random_, 0);
  const SequenceRange burst{cut_end_, cut_end_ + 500 + random_.draw_index(4 * kPacketsPerSecond)};
  expect_same_stream(replay_takeover(random_, {stream, {{0, kStreamSize}}}, cut_end_,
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
      replay_takeover(random_, {first, {{0, end}}}, cut_end_, {second, {{start, kStreamSize}}, -kInterval / 2}, false),
      expected);
}

// Both inputs lose 2% of a stream that is longer than several windows.
TEST_P(RecurringPayloads, RtpNumbersMergeTwoLossyInputs) {
  const Stream stream = make_constant_rate_stream(random_, 0);
  std::vector<TestRecording> recordings(2);
  std::array<size_t, 2> last_indexes{};
  const std::array latencies{Duration{}, random_.draw_duration(-5s, 5s)};
  Stream expected;
  for (size_t index = 0; index < kStreamSize; ++index) {
    const std::array is_received{index == 0 || random_.draw_index(50) > 0, index == 0 || random_.draw_index(50) > 0};
    if (is_received[0] || is_received[1]) expected.push_back(stream[index]);
    for (const size_t input : {0U, 1U}) {
      if (!is_received[input]) continue;
      recordings[input].add_packet(kAssemblyStartTime + latencies[input] + static_cast<int64_t>(index) * 4 * kInterval,
                                   make_number_payload(stream[index]), false,
                                   static_cast<uint8_t>(index - std::exchange(last_indexes[input], index)));
    }
  }
  recordings[0].link_as_root();
  const Assembly assembly = assemble_recordings(recordings);
  EXPECT_TRUE(assembly.alternates.empty());
  expect_same_stream(assembly.list_numbers(), expected);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecurringPayloads, testing::Range<uint64_t>(0, 20));

// With a period of 6.1 s, only the middle of a window is unique. With one of 21.1 s, all of it is.
TEST(AlignmentCost, DoesNotDependOnThePeriodOfALoop) {
  const auto measure_cpu_time = [](size_t period_size) {
    Random random(1);
    const Stream stream = make_looped_stream(period_size);
    const std::clock_t start_time = std::clock();
    replay_takeover(random, {stream, {{0, 14'000}}}, 14'000, {stream, {{14'500, kStreamSize}}}, false);
    return std::clock() - start_time;
  };
  EXPECT_LT(measure_cpu_time(6100), 15 * measure_cpu_time(21'100));
}

TEST(AlignmentCost, TheWindowDoesNotGrowWithAnOverlap) {
  std::vector<TestRecording> recordings(2);
  for (int64_t index = 0; index < 150'000; ++index) {
    for (TestRecording& recording : recordings)
      recording.add_packet(kAssemblyStartTime + index * 10us, make_number_payload(index));
  }
  recordings[0].link_as_root();
  const Assembly assembly = assemble_recordings(recordings);
  EXPECT_EQ(assembly.payloads.size(), 150'000U);
  EXPECT_LT(assembly.max_buffered_count, 140'000U);
}

}  // namespace
}  // namespace feedrelay
