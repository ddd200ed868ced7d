#include "archive/stream_merger.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace feedrelay {
namespace {

constexpr WallTime kStartTime{1h};

// One packet per character and `interval`. A space is a datagram that the input lacks.
// "a&b" is one packet of two bytes, at the time of the second.
struct TestInput {
  std::string payloads;
  Duration start{};
  bool has_aired = true;
  std::optional<Duration> seamless_offset;  // Set if it has replaced the first input.
  Sequence cut_end = 0;
  bool has_replaced = seamless_offset.has_value();
  Duration batch_interval = 1ns;  // Timestamps are rounded down to a multiple of it.
};

std::string merge_inputs(const std::vector<TestInput>& test_inputs, Duration interval = 20ms) {
  const RangeSet all_times{kAllSequences};
  std::vector<MergeInput> inputs;
  std::vector<PacketRun> runs(test_inputs.size());
  for (const TestInput& test_input : test_inputs) {
    WallTime time = kStartTime + test_input.start;
    inputs.push_back({.start_time = time,
                      .end_time = time + interval * static_cast<int64_t>(test_input.payloads.size()),
                      .air_time = test_input.has_aired ? all_times : RangeSet{},
                      .rival_air_time = test_input.has_aired ? RangeSet{} : all_times,
                      .replaced_index = test_input.has_replaced ? std::optional<size_t>(0) : std::nullopt,
                      .seamless_cut = test_input.seamless_offset.has_value()
                                          ? std::optional(MergeInput::SeamlessCut{test_input.cut_end, 0,
                                                                                  *test_input.seamless_offset})
                                          : std::nullopt});
    PacketRun& run = runs[inputs.size() - 1];
    Buffer payload;
    for (size_t index = 0; index < test_input.payloads.size(); ++index) {
      const char character = test_input.payloads[index];
      if (character == '&') continue;
      if (character != ' ') payload.push_back(static_cast<uint8_t>(character));
      if (!payload.empty() && test_input.payloads[index + 1] != '&')
        run.append({run.get_range().end, time - (time - kStartTime) % test_input.batch_interval, false,
                    std::exchange(payload, {})});
      time += interval;
    }
  }
  StreamMerger merger(inputs);
  std::string output;
  using Kind = StreamMerger::Step::Kind;
  for (StreamMerger::Step step = merger.take_step(); step.kind != Kind::kDone; step = merger.take_step()) {
    if (step.kind == Kind::kPacket) output.append(step.record.payload.begin(), step.record.payload.end());
    if (step.kind != Kind::kInputNeeded) continue;
    merger.add_run(step.input_index, runs[step.input_index]);
    merger.end_input(step.input_index);
  }
  return output;
}

// The successor's timestamps are 30 ms later.
std::string splice_epochs(const std::string& successor, const std::string& replaced, Duration offset_error = 0ms) {
  return merge_inputs({{replaced, 0ms, false}, {successor, 30ms, true, -30ms - offset_error}});
}

TEST(StreamMerger, ReturnsThePayloadsOfTwoAiredEpochsOnce) {
  EXPECT_EQ(merge_inputs({{"abcde"}, {.payloads = "defgd", .start = 5ms, .has_replaced = true}}, 1ms), "abcdefgd");
  EXPECT_EQ(merge_inputs({{"abcde"}, {"defgd", 4ms}}, 1ms), "abcdefgd");
  EXPECT_EQ(merge_inputs({{"a__b_c"}, {"_cd_", 5ms}}, 1ms), "a__b_cd_");
}

TEST(StreamMerger, EqualStuffingDoesNotInterleaveTwoEncoders) {
  EXPECT_EQ(
      merge_inputs({{"ab_cdefg", 0ms, false}, {.payloads = "A    _BCD", .start = 1ms, .has_replaced = true}}, 1ms),
      "aA_BCD");
}

// The digits are equal audio.
TEST(StreamMerger, EqualAudioDoesNotInterleaveTwoEncoders) {
  const std::string first = "0123a4b5c6d789+e";
  const std::string second = "0123A4B5C6D789+E";
  EXPECT_EQ(merge_inputs({{first, 0ms, false}, {.payloads = second, .has_replaced = true}}), second);
  EXPECT_EQ(merge_inputs({{first}, {.payloads = second, .start = 1s, .has_replaced = true}}), first + second);
}

TEST(StreamMerger, ReturnsTheSameBytesInOtherDatagramsOnce) {
  const std::string split = "abcdefghijklmn";
  const std::string joined = "abcde&fghijk&lmn";
  EXPECT_EQ(splice_epochs(split, joined), split);
  EXPECT_EQ(splice_epochs(joined, split), split);
  EXPECT_EQ(merge_inputs({{split, 0ms, false}, {.payloads = joined, .has_replaced = true}}), split);
}

TEST(StreamMerger, FillsTheHolesOfAnInputThatArrivesInBatches) {
  const std::string stream = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  for (const size_t lost_index : {11U, 22U, 31U}) {
    std::string lossy = stream;
    lossy[lost_index] = ' ';
    const TestInput successor{.payloads = lossy, .has_replaced = true, .batch_interval = 500ms};
    EXPECT_EQ(merge_inputs({{stream, 0ms, false}, successor}, 50ms), stream);
  }
}

TEST(StreamMerger, FillsHolesAfterASplitDatagram) {
  const std::string stream = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMN";
  EXPECT_EQ(splice_epochs("abcde&fghijklmn pqrstuvwxyzABC   GHIJKLMN", stream), stream);
  EXPECT_EQ(splice_epochs("abcdefghijklmn pqrstuvwxyzABC   GHIJKLMN", "abcde&" + stream.substr(5)), stream);
}

// Open bug: other framing within the next 2 s makes "f" count as bytes that the successor has in another datagram.
TEST(StreamMerger, FillsAHoleShortlyBeforeASplitDatagram) {
  const std::string output = splice_epochs("abcde ghijklmnopq", "abcdefghijk&lmnopq");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output, "abcdefghijklmnopq"), "abcdeghijklmnopq");
}

// Open bug: adjacent losses of both inputs look like the different video of two encoders with equal audio.
TEST(StreamMerger, FillsHolesIfBothInputsLoseManyDatagrams) {
  const std::string output = splice_epochs("abcd fghij lm op rstu", "abcdefghi kl no qrstu");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output, "abcdefghijklmnopqrstu"), "\"abcdefghijlmoprstu\"");
}

// Open bug: at a swap, each head is later in the other lane, which find_copy takes for a recurring table.
TEST(StreamMerger, RepeatsNoDatagramIfBothInputsReorder) {
  const std::string output =
      merge_inputs({{"abcdfeghijklmnop"}, {.payloads = "abcdefghijlkmnop", .start = 35ms, .has_replaced = true}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output.size(), 16U), "Which is: 18");
}

// Open bug: a short loop has no unique payload that would show that the successor's input is 200 ms later.
TEST(StreamMerger, RepeatsNoPayloadOfAShortLoop) {
  const std::string pass = "abcdefghij";
  const std::string recording = pass + pass + pass;
  const auto merge_loops = [&](Duration period) {
    return merge_inputs({{recording}, {.payloads = recording, .start = period + 200ms, .has_replaced = true}},
                        period / 10);
  };
  EXPECT_EQ(merge_loops(2s), recording + pass);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(merge_loops(500ms).size(), 4 * pass.size()), "actual: 60 vs 40");
}

// Open bug: the replaced epoch's datagram "cd" precedes the successor's first timestamp, and is returned whole.
TEST(StreamMerger, RepeatsNoBytesAtATakeoverWithOtherDatagrams) {
  const std::string output =
      merge_inputs({{"a&bc&d", 0ms, false}, {.payloads = "defg", .start = 65ms, .has_replaced = true}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output, "abcdefg"), "abcddefg");
}

// Open bug: equal keyframe datagrams (the digits) outweigh the conflicts of the pictures' first datagrams.
TEST(StreamMerger, AnEqualStillPictureDoesNotInterleaveTwoEncoders) {
  const std::string first = "a01234b56789c01234d56789e";
  const std::string same_picture = "A01234B56789C01234D56789E";
  const std::string other_picture = "AqrstuBvwxyzCqrstuDvwxyzE";
  const auto merge_successor = [&](const std::string& payloads) {
    return merge_inputs({{first}, {.payloads = payloads, .start = 1s, .has_replaced = true}}, 100ms);
  };
  EXPECT_EQ(merge_successor(other_picture), first + other_picture);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(merge_successor(same_picture), first + same_picture),
                          "\"a01234b56789cA01234Bd56789eC01234D56789E\"");
}

// Open bug: is_split_copy requires unique payloads, so it misses other framing that resumes within stuffing ("__").
TEST(StreamMerger, RepeatsNoBytesIfOtherFramingResumesInStuffing) {
  const auto merge_suffixes = [](const std::string& replaced, const std::string& successor) {
    const std::string common = "ghijklmnopqrstuvwxyz_&_ABC";
    return merge_inputs({{"abcdef" + common + replaced, 0ms, false},
                         {.payloads = "abcde&f" + common + successor, .has_replaced = true}},
                        100ms);
  };
  const std::string prefix = "abcdefghijklmnopqrstuvwxyz__ABC";
  EXPECT_EQ(merge_suffixes("0&1D&EF&GHIJKL", "01&DE&FGHIJKL"), prefix + "01DEFGHIJKL");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(merge_suffixes("_&_D&EF&GHIJKL", "__&DE&FGHIJKL"), prefix + "__DEFGHIJKL"),
                          '"' + prefix + "____DDEEFGFGHIJKL\"");
}

// Open bug: the unaired epoch switches encoders first. Its "GH" follows a common payload, and counts as a loss of the
// successor's input.
TEST(StreamMerger, InsertsNoUnairedDatagramIfThePublishersSwitchEncodersAtDifferentTimes) {
  const std::string output = merge_inputs({{"abcdefGHIJKLMNOPQRSTUVWXYZ012345", 0ms, false},
                                           {.payloads = "abcdef  ghijklmnopqrstuvwx012345", .has_replaced = true}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output, "abcdefghijklmnopqrstuvwx012345"), "\"abcdefGHghijklmnopqrstuvwx012345\"");
}

// Open bug: after a loss, find_copy searches within 250 ms, which the arrival jitter of batches of 500 ms exceeds.
TEST(StreamMerger, RepeatsNoDatagramOfAnInputThatArrivesInLongBatches) {
  const std::string suffix = "mnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  const std::string stream = "abcdefghijkl" + suffix;
  const auto merge_batches = [&](Duration batch_interval) {
    const TestInput successor{
        .payloads = "abcdefgh jkl" + suffix, .has_replaced = true, .batch_interval = batch_interval};
    return merge_inputs({{stream, 0ms, false}, successor}, 50ms);
  };
  EXPECT_EQ(merge_batches(200ms), stream);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(merge_batches(500ms), stream), "\"abcdefghijklkl" + suffix + '"');
}

TEST(StreamMerger, ReturnsEpochsThatDoNotOverlapInTimeWhole) {
  EXPECT_EQ(merge_inputs({{"abcde"}, {"fgde", 5ms}}, 1ms), "abcdefgde");
}

TEST(StreamMerger, ContinuesAfterTheSuccessorsLastPayloadWhicheverInputLacksDatagrams) {
  for (const Duration offset_error : {0ms, 200ms, -200ms}) {
    EXPECT_EQ(splice_epochs("abcde", "abcdefg", offset_error), "abcdefg");
    EXPECT_EQ(splice_epochs("abcde", "a   efg", offset_error), "abcdefg");
    EXPECT_EQ(splice_epochs("abcde", "ab   fg", offset_error), "abcdefg");
    EXPECT_EQ(splice_epochs("a  de", "abcdefg", offset_error), "abcdefg");
    EXPECT_EQ(splice_epochs("abcde", "abc", offset_error), "abcde");
    EXPECT_EQ(splice_epochs("abc e gh", "ab d fgh", offset_error), "abcdefgh");
  }
  EXPECT_EQ(splice_epochs("abcde", "     fg"), "abcdefg");
}

TEST(StreamMerger, KeepsTheNumberOfStuffingPackets) {
  EXPECT_EQ(splice_epochs("_a__b__", "_a__b____c"), "_a__b____c");
  EXPECT_EQ(splice_epochs("_a__b__", "       __c"), "_a__b____c");
}

TEST(StreamMerger, ContinuesAtTheExactPacketOfACutAmongStuffing) {
  EXPECT_EQ(merge_inputs({{"a______"}, {"______b", 4ms, true, 0ms, 4}}, 1ms), "a_________b");
}

TEST(StreamMerger, LeavesOutAnotherStreamOnlyWhereOneHasAired) {
  EXPECT_EQ(merge_inputs({{"abcdefgh", 0ms, false}, {"WXYZ", 30ms}}), "abWXYZfgh");
}

TEST(StreamMerger, DoesNotInterleaveTwoStreams) {
  EXPECT_EQ(merge_inputs({{"abcdef"}, {"WXYZ", 30ms}}), "abcdefWXYZ");
  EXPECT_EQ(merge_inputs({{"abcdef", 0ms, false}, {"WXYZ", 30ms, false}}), "abcdefWXYZ");
}

// The successor's input is earlier, so no payload links it to the first epoch. Its first epoch has not aired.
TEST(StreamMerger, FinishesAnAiredEpochBeforeASuccessorThatAnUnairedOneLeadsTo) {
  EXPECT_EQ(merge_inputs({{"abcde"}, {"WXYZ", 70ms, false}, {"WXYZ01", 70ms}}), "abcdeWXYZ01");
  EXPECT_EQ(merge_inputs({{"abcde"}, {"UVWXYZ", 30ms, false}, {"WXYZ01", 70ms}}), "abcdeWXYZ01");
}

// An open bug: an epoch without a measured clock is not compared with one that has ended before it.
TEST(StreamMerger, OmitsTheLaterCopyOfASuccessorThatWasKilledDuringItsHandover) {
  const std::string payloads = merge_inputs({{"abcdefghij"}, {"cdefg", 1s, false}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(payloads, "abcdefghij"), "abcdefghijcdefg");
}

TEST(StreamMerger, ATableThatTwoEncodersShareDoesNotAlignThem) {
  EXPECT_EQ(merge_inputs({{"ab_#_cdefgh", 0ms, false}, {"UVWX_#_YZ", 30ms}}), "abUVWX_#_YZh");
}

}  // namespace
}  // namespace feedrelay
