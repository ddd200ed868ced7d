#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>

#include "tests/archive/test_assembly.h"
#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

using Reason = AlternateReason;

// One packet per character and `interval`. A space is a datagram that the input lacks.
// "a&b" is one packet of two bytes, at the time of the second.
struct TestInput {
  std::string payloads;
  Duration start{};
  Duration interval = 20ms;
  Duration batch_interval = 1ns;  // Timestamps are rounded down to a multiple of it.
  bool has_rtp_numbers = false;
  std::string keyframes{};
};

using PayloadEncoder = Buffer (*)(char);

Buffer encode_byte(char character) { return {static_cast<uint8_t>(character)}; }

// '_' is a null packet, and a letter has a PCR.
Buffer encode_ts_packet(char character) {
  const bool has_pcr = std::isalpha(character) != 0;
  return build_ts_packet({.pid = character == '_' ? kNullPid : kVideoPid,
                          .pcr = has_pcr ? std::optional<uint64_t>(character * 300) : std::nullopt},
                         encode_byte(character));
}

std::string decode_ts_packets(const Assembly& assembly) {
  const std::string bytes = assembly.join_payloads();
  std::string text;
  for (size_t end = kTsPacketBytes; end <= bytes.size(); end += kTsPacketBytes) text += bytes[end - 1];
  return text;
}

TestRecording record_input(const TestInput& input, PayloadEncoder encode = encode_byte) {
  TestRecording recording;
  WallTime time = kAssemblyStartTime + input.start;
  Buffer payload;
  uint8_t rtp_step = 0;
  for (size_t index = 0; index < input.payloads.size(); ++index) {
    const char character = input.payloads[index];
    if (character == '&') continue;
    if (character != ' ') payload = concatenate({payload, encode(character)});
    ++rtp_step;
    if (!payload.empty() && input.payloads[index + 1] != '&') {
      recording.add_packet(time - (time - kAssemblyStartTime) % input.batch_interval, std::exchange(payload, {}),
                           input.keyframes.find(character) != std::string::npos,
                           input.has_rtp_numbers ? std::exchange(rtp_step, 0) : 0);
    }
    time += input.interval;
  }
  return recording;
}

// The first recording is the chain, and the others have `role`.
Assembly assemble_unlinked(const std::vector<TestInput>& inputs, EpochRole role = EpochRole::kStandby,
                           PayloadEncoder encode = encode_byte) {
  std::vector<TestRecording> recordings;
  for (const TestInput& input : inputs) recordings.emplace_back(record_input(input, encode)).marks.role = role;
  recordings.front().link_as_root();
  return assemble_recordings(recordings);
}

Assembly assemble_takeover(const TestInput& replaced, Sequence cut_end, const TestInput& successor, EpochJoin join,
                           Duration clock_offset = {}, PayloadEncoder encode = encode_byte) {
  std::vector recordings{record_input(replaced, encode), record_input(successor, encode)};
  recordings[0].link_as_root();
  recordings[1].link_to_parent(0, cut_end, join, clock_offset);
  return assemble_recordings(recordings);
}

// The successor takes over at the first packet, and its timestamps are 30 ms later.
Assembly splice_epochs(const std::string& successor, const std::string& replaced, Duration offset_error = 0ms,
                       bool has_rtp_numbers = false) {
  return assemble_takeover({.payloads = replaced, .has_rtp_numbers = has_rtp_numbers}, 0,
                           {.payloads = successor, .start = 30ms, .has_rtp_numbers = has_rtp_numbers},
                           EpochJoin::kExact, 30ms + offset_error);
}

// As in "abc unordered:de".
std::string format_assembly(const Assembly& assembly) {
  std::string text = assembly.join_payloads();
  for (const auto& [reason, payloads] : assembly.alternates)
    text += fmt::format(" {}:{}", get_reason_name(reason), Assembly{payloads}.join_payloads());
  return text;
}

#define EXPECT_ASSEMBLY(assembly, expected) EXPECT_EQ(format_assembly(assembly), expected)

TEST(ReplayAssembler, ReturnsThePayloadsOfATakeoverOnce) {
  EXPECT_ASSEMBLY(assemble_takeover({"abcde"}, 3, {"defgd", 80ms}, EpochJoin::kExact, 20ms), "abcdefgd");
  EXPECT_ASSEMBLY(assemble_unlinked({{"abcde"}, {"defgh", 80ms}}), "abcdefgh");
  EXPECT_ASSEMBLY(assemble_unlinked({{"a__bc_d"}, {"c_de_", 100ms}}), "a__bc_de_");
}

TEST(ReplayAssembler, ReturnsARewoundInputAsItAired) {
  EXPECT_ASSEMBLY(assemble_takeover({"abcdefgh"}, 8, {"efghij", 200ms}, EpochJoin::kNewStream), "abcdefghefghij");
}

TEST(ReplayAssembler, EqualStuffingDoesNotInterleaveTwoEncoders) {
  EXPECT_ASSEMBLY(assemble_takeover({"ab_cdefg"}, 1, {"A    _BCD", 20ms}, EpochJoin::kNewStream),
                  "aA_BCD other_stream:bcdefg");
}

// The digits are equal audio.
TEST(ReplayAssembler, EqualAudioDoesNotInterleaveTwoEncoders) {
  const std::string first = "0123a4b5c6d78x9+e";
  const std::string second = "0123A4B5C6D78 9+E";
  EXPECT_ASSEMBLY(assemble_takeover({first}, 0, {second}, EpochJoin::kNewStream),
                  "0123A4B5C6D789+E other_stream:" + first);
  EXPECT_EQ(assemble_takeover({first}, first.size(), {second, 1s}, EpochJoin::kNewStream).join_payloads(),
            first + "0123A4B5C6D789+E");
}

TEST(ReplayAssembler, ReturnsTheSameBytesInOtherDatagramsOnce) {
  const std::string split = "abcdefghijklmn";
  const std::string joined = "abcde&fghijk&lmn";
  EXPECT_ASSEMBLY(splice_epochs(split, joined), split);
  EXPECT_ASSEMBLY(splice_epochs(joined, split), split);
  EXPECT_ASSEMBLY(assemble_unlinked({{joined}, {split}}), split);
}

TEST(ReplayAssembler, RepeatsNoDatagramOfAnInputThatArrivesInLongBatches) {
  const std::string stream = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  for (const Duration batch_interval : {200ms, 500ms, 900ms, 2000ms}) {
    for (const size_t lost_index : {8U, 11U, 22U, 31U}) {
      std::string lossy = stream;
      lossy[lost_index] = ' ';
      EXPECT_ASSEMBLY(assemble_unlinked({{lossy, 0s, 50ms, batch_interval}, {stream, 0s, 50ms}}), stream);
      EXPECT_ASSEMBLY(assemble_unlinked({{lossy, 0s, 50ms}, {stream, 0s, 50ms, batch_interval}}), stream);
    }
  }
}

TEST(ReplayAssembler, FillsHolesAfterASplitDatagram) {
  const std::string stream = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMN";
  EXPECT_ASSEMBLY(splice_epochs("abcde&fghijklmn pqrstuvwxyzABC   GHIJKLMN", stream), stream);
  EXPECT_ASSEMBLY(splice_epochs("abcdefghijklmn pqrstuvwxyzABC   GHIJKLMN", "abcde&" + stream.substr(5)), stream);
}

TEST(ReplayAssembler, FillsAHoleShortlyBeforeASplitDatagram) {
  EXPECT_ASSEMBLY(splice_epochs("abcde ghijklmnopq", "abcdefghijk&lmnopq"), "abcdefghijklmnopq");
}

TEST(ReplayAssembler, NamesTheLossesOfTwoInputsThatHaveNoRecordedOrder) {
  const Assembly assembly = splice_epochs("abcd fghij lm op rstu", "abcdefghi kl no qrstu");
  EXPECT_ASSEMBLY(assembly, "abcdefghijlmoprstu unordered:knq");
  EXPECT_FALSE(assembly.is_complete());
}

// The chain resumes with a batch whose first packet the side range lacks. The packet that the chain lacks follows it.
TEST(ReplayAssembler, AFillEndsBeforeThePacketsThatJitterLeavesUnordered) {
  const std::string dropout(12, ' ');
  const Assembly assembly =
      assemble_unlinked({{.payloads = "abcd" + dropout + "q stuvwxyz01", .interval = 100ms, .batch_interval = 400ms},
                         {.payloads = "abcdefghijklmnop rstuvwxyz01", .interval = 100ms}});
  EXPECT_ASSEMBLY(assembly, "abcdefghijklmnopqstuvwxyz01 unordered:r");
}

// A window may end next to the packet that the fill's input lacks. The third recording is far from that packet.
TEST(ReplayAssembler, ADistantSideRangeDoesNotSeparateAFillFromItsAnchors) {
  constexpr uint64_t kPacketCount = 2500;
  const auto get_time = [](uint64_t number) { return kAssemblyStartTime + static_cast<int64_t>(number) * 20ms; };
  std::vector<uint64_t> expected(kPacketCount);
  std::iota(expected.begin(), expected.end(), 0);
  for (uint64_t last = 490; last < 540; ++last) {
    std::vector<TestRecording> recordings(3);
    recordings[0].link_as_root();
    recordings[1].marks.role = recordings[2].marks.role = EpochRole::kStandby;
    for (const uint64_t number : expected) {
      const Buffer payload = make_number_payload(number);
      if (number <= last || number > last + 150) recordings[0].add_packet(get_time(number), payload);
      const bool is_in_batch = number + 2 >= last && number <= last + 2;
      if (number >= 400 && number <= last + 150 && number != last - 1)
        recordings[1].add_packet(get_time(is_in_batch ? last - 2 : number), payload);
      if (number >= 100 && number < 200) recordings[2].add_packet(get_time(number), payload);
    }
    EXPECT_TRUE(assemble_recordings(recordings).list_numbers() == expected) << "the break follows packet " << last;
  }
}

TEST(ReplayAssembler, FillsHolesIfBothInputsLoseManyDatagramsOfRtp) {
  EXPECT_ASSEMBLY(splice_epochs("abcd fghij lm op rstu", "abcdefghi kl no qrstu", 0ms, true), "abcdefghijklmnopqrstu");
  EXPECT_ASSEMBLY(splice_epochs("ab_ _cd", "ab __cd", 0ms, true), "ab___cd");
}

TEST(ReplayAssembler, IgnoresRtpNumbersThatContradictThePayloads) {
  std::vector recordings{record_input({.payloads = "ab _cd", .has_rtp_numbers = true}),
                         record_input({.payloads = "ab_cd", .has_rtp_numbers = true})};
  recordings[0].link_as_root();
  EXPECT_ASSEMBLY(assemble_recordings(recordings), "ab_cd");
}

TEST(ReplayAssembler, RepeatsNoDatagramIfBothInputsReorder) {
  EXPECT_ASSEMBLY(assemble_unlinked({{"abcdfeghijklmnop"}, {"abcdefghijlkmnop", 35ms}}), "abcdfeghijklmnop");
  EXPECT_ASSEMBLY(assemble_unlinked({{"ab_cd_ef_gh"}, {"abc_de_f_gh", 35ms}}), "ab_cd_ef_gh");
}

TEST(ReplayAssembler, RepeatsNoDatagramThatAnInputGotTwice) {
  EXPECT_ASSEMBLY(assemble_unlinked({{"abcdefgh"}, {"abccdefefgh"}}), "abcdefgh");
}

TEST(ReplayAssembler, RepeatsNoPayloadOfAShortLoop) {
  const std::string pass = "abcdefghij";
  const std::string recording = pass + pass + pass + pass;
  for (const Duration period : {200ms, 500ms, 1000ms, 2000ms}) {
    const Duration interval = period / 10;
    const Assembly assembly = assemble_takeover({recording, 0s, interval}, 10, {recording, period + 200ms, interval},
                                                EpochJoin::kExact, 200ms);
    EXPECT_ASSEMBLY(assembly, recording + pass);
  }
}

TEST(ReplayAssembler, RepeatsNoBytesAtATakeoverWithOtherDatagrams) {
  const Assembly assembly =
      assemble_takeover({"a&bc&de&f"}, 1, {"defg", 85ms}, EpochJoin::kNewStream, 0s, encode_ts_packet);
  EXPECT_EQ(decode_ts_packets(assembly), "abdefg");
  EXPECT_EQ(decode_ts_packets({assembly.alternates.at(Reason::kPartial)}), "cd");
  EXPECT_FALSE(assembly.is_complete());
}

// The successor's input is later, so the tail has its first bytes before its first timestamp.
TEST(ReplayAssembler, AFillEndsAtTheNextSegmentsFirstBytes) {
  const Assembly assembly =
      assemble_takeover({"a&bc&de&fg&hi&j"}, 1, {"efghijk", 500ms}, EpochJoin::kNewStream, 0s, encode_ts_packet);
  EXPECT_EQ(decode_ts_packets(assembly), "abcdefghijk");
  EXPECT_TRUE(assembly.is_complete());
}

Buffer encode_block(char character) { return Buffer(concatenate({Buffer(15, 0xff), encode_byte(character)})); }

std::string decode_blocks(const Assembly& assembly) {
  std::string text = assembly.join_payloads();
  std::erase(text, '\xff');
  return text;
}

TEST(ReplayAssembler, RepeatsNoBytesOfAnotherFormatAtATakeoverWithOtherDatagrams) {
  const auto assemble = [](const std::string& replaced, const std::string& successor) {
    return assemble_takeover({replaced}, 1, {successor, 500ms}, EpochJoin::kNewStream, 0s, encode_block);
  };
  const Assembly whole = assemble("a&bc&de&fg&hi&j", "efghijk");
  EXPECT_EQ(decode_blocks(whole), "abcdefghijk");
  EXPECT_TRUE(whole.is_complete());
  EXPECT_EQ(decode_blocks(assemble("a&bc&de", "e&f&gh&i&j")), "abcdefghij");
  // The successor has aired "b" again, and the replay adds no further repetition.
  EXPECT_EQ(decode_blocks(assemble("a&bc&de&fg&h", "bcdefghij")), "abbcdefghij");
  const Assembly partial = assemble("a&bc&de&f", "defg");
  EXPECT_EQ(decode_blocks(partial), "abdefg");
  EXPECT_EQ(decode_blocks({partial.alternates.at(Reason::kPartial)}), "cd");
}

TEST(ReplayAssembler, AFillOfAnotherFormatStartsAfterTheChainsLastBytes) {
  const auto assemble = [](const std::string& side) {
    return decode_blocks(assemble_unlinked({{"abcdef"}, {side, 500ms}}, EpochRole::kStandby, encode_block));
  };
  EXPECT_EQ(assemble("c&de&fg&hi&j"), "abcdefghij");
  EXPECT_EQ(assemble("W&XY&Z"), "abcdefWXYZ");
}

// The successor's copy is 6 s later, and it ends before the restarted publisher's first payload.
TEST(ReplayAssembler, ReturnsTheLeadOfAReplacedPublisherThatItsSuccessorHasNotReached) {
  std::vector recordings{record_input({"abcd", 0s, 500ms}), record_input({"efg", 8s, 500ms}),
                         record_input({"ijklmnopqrst", 4s, 500ms})};
  recordings[0].link_as_root();
  recordings[1].link_to_parent(0, 4, EpochJoin::kExact, 6s);
  recordings[2].marks.role = EpochRole::kStandby;
  EXPECT_ASSEMBLY(assemble_recordings(recordings), "abcdefgijklmnopqrst");
  recordings.push_back(record_input({"stuv", 9s, 500ms}));
  recordings[3].link_to_parent(1, 3, EpochJoin::kNewStream);
  EXPECT_ASSEMBLY(assemble_recordings(recordings), "abcdefgijklmnopqrstuv");
}

TEST(ReplayAssembler, ALeadFillsNoEarlierPause) {
  std::vector recordings{record_input({"abcd", 0s, 500ms}), record_input({"e   ij", 8s, 500ms}),
                         record_input({"lmnopqrstuvw", 5500ms, 500ms}), record_input({"vwxy", 10500ms, 500ms})};
  recordings[0].link_as_root();
  recordings[1].link_to_parent(0, 4, EpochJoin::kExact, 6s);
  recordings[2].marks.role = EpochRole::kStandby;
  recordings[3].link_to_parent(1, 3, EpochJoin::kNewStream);
  EXPECT_ASSEMBLY(assemble_recordings(recordings), "abcdeijlmnopqrstuvwxy");
}

TEST(ReplayAssembler, ReturnsAStandbysLeadWhosePcrFollowsTheChains) {
  const auto assemble = [](const std::string& side) {
    return decode_ts_packets(
        assemble_unlinked({{"abcdefgh", 0s, 500ms}, {side, 1s, 500ms}}, EpochRole::kStandby, encode_ts_packet));
  };
  EXPECT_EQ(assemble("mnopq"), "abcdefghmnopq");
  EXPECT_EQ(assemble("MNOPQ"), "abcdefgh");
}

TEST(ReplayAssembler, AnOverlapOfAFewBytesIsACut) {
  const Assembly assembly = assemble_takeover({"a&bc&d"}, 1, {"d&ef&g", 500ms}, EpochJoin::kNewStream);
  EXPECT_ASSEMBLY(assembly, "abcddefg");
  EXPECT_EQ(assembly.cut_count, 1U);
}

// A known issue: journal/bugs/replay-repeats-short-overlap.md.
TEST(ReplayAssembler, AnOverlapOfAFewBytesIsReturnedOnce) {
  const std::string output = assemble_takeover({"a&bc&d"}, 1, {"d&ef&g", 500ms}, EpochJoin::kNewStream).join_payloads();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output, "abcdefg"), "output");
}

// One stream of which each input has lost every letter of the other gives the same recordings.
TEST(ReplayAssembler, TwoEncodersThatShareManyDatagramsAreUnorderedWithoutNumbers) {
  const Assembly assembly = assemble_unlinked({{"01a23b45c67d89"}, {"01A23B45C67D89"}});
  EXPECT_ASSEMBLY(assembly, "01a23b45c67d89 unordered:01A23B45C67D89");
}

TEST(ReplayAssembler, RtpNumbersTellTwoEncodersThatShareManyDatagramsFromLosses) {
  const Assembly assembly =
      assemble_unlinked({{.payloads = "01a23b45c67d89", .has_rtp_numbers = true}, {"01A23B45C67D89"}});
  EXPECT_ASSEMBLY(assembly, "01a23b45c67d89 other_stream:01A23B45C67D89");
}

// The lower-case letters are equal audio with a PCR.
TEST(ReplayAssembler, ContinuityCountersTellTwoEncodersThatShareManyDatagramsFromLosses) {
  const auto assemble = [](uint8_t counter_step) {
    std::vector recordings{record_input({"a0b1c2d3e"}, encode_ts_packet),
                           record_input({"a5b6c7d8e"}, encode_ts_packet)};
    for (TestRecording& recording : recordings) {
      for (TestRecording::Packet& packet : recording.packets)
        ts_set_cc(packet.payload.data(), static_cast<uint8_t>(packet.sequence * counter_step));
    }
    recordings[0].link_as_root();
    return assemble_recordings(recordings);
  };
  EXPECT_EQ(decode_ts_packets({assemble(1).alternates.at(Reason::kOtherStream)}), "a5b6c7d8e");
  EXPECT_FALSE(assemble(2).is_complete());
}

// The digits are the slices of an equal still picture, and have no PCR.
TEST(ReplayAssembler, AnEqualStillPictureDoesNotInterleaveTwoEncoders) {
  const std::string first = "a0123b456c789d+-*e";
  const std::string second = "A01 3B456C7 9D+-*E";
  const Assembly takeover = assemble_takeover({first}, 0, {second}, EpochJoin::kNewStream, 0s, encode_ts_packet);
  EXPECT_EQ(decode_ts_packets(takeover), "A013B456C79D+-*E");
  EXPECT_TRUE(takeover.is_complete());
  const Assembly recording = assemble_unlinked({{second}, {first}}, EpochRole::kStandby, encode_ts_packet);
  EXPECT_EQ(decode_ts_packets(recording), "A013B456C79D+-*E");
  EXPECT_EQ(decode_ts_packets({recording.alternates.at(Reason::kOtherStream)}), first);
  const Assembly succession =
      assemble_takeover({first}, first.size(), {second, 1s}, EpochJoin::kNewStream, 0s, encode_ts_packet);
  EXPECT_EQ(decode_ts_packets(succession), first + "A013B456C79D+-*E");
}

TEST(ReplayAssembler, RepeatsNoBytesIfOtherFramingResumesInStuffing) {
  const std::string common = "ghijklmnopqrstuvwxyz_&_ABC";
  const std::string prefix = "abcdefghijklmnopqrstuvwxyz__ABC";
  const auto splice_suffixes = [&](const std::string& replaced, const std::string& successor) {
    return splice_epochs("abcde&f" + common + successor, "abcdef" + common + replaced);
  };
  EXPECT_ASSEMBLY(splice_suffixes("0&1D&EF&GHIJKL", "01&DE&FGHIJKL"), prefix + "01DEFGHIJKL");
  EXPECT_ASSEMBLY(splice_suffixes("_&_D&EF&GHIJKL", "__&DE&FGHIJKL"), prefix + "__DEFGHIJKL");
}

TEST(ReplayAssembler, InsertsNoUnairedDatagramIfThePublishersSwitchEncodersAtDifferentTimes) {
  const auto assemble_switches = [](const std::string& aired, Sequence aired_switch, const std::string& unaired) {
    std::vector recordings{record_input({aired}), record_input({unaired})};
    recordings[0].link_as_root();
    recordings[0].marks.encoder_switch_sequences = {{aired_switch, aired_switch + 1}};
    recordings[1].marks.encoder_switch_sequences = {{6, 7}};
    return assemble_recordings(recordings);
  };
  EXPECT_ASSEMBLY(assemble_switches("abcdef  ghij012345", 10, "abcdefGHIJKL012345"),
                  "abcdefghij012345 other_stream:GHIJKL");
  EXPECT_ASSEMBLY(assemble_switches("abcdef  012345", 6, "abcdefGH012345"), "abcdef012345 other_stream:GH");
}

TEST(ReplayAssembler, ContinuesAfterTheSuccessorsLastPayloadWhicheverInputLacksDatagrams) {
  for (const Duration offset_error : {0ms, 200ms, -200ms}) {
    EXPECT_ASSEMBLY(splice_epochs("abcde", "abcdefg", offset_error), "abcdefg");
    EXPECT_ASSEMBLY(splice_epochs("abcde", "a   efg", offset_error), "abcdefg");
    EXPECT_ASSEMBLY(splice_epochs("abcde", "ab   fg", offset_error), "abcdefg");
    EXPECT_ASSEMBLY(splice_epochs("a  de", "abcdefg", offset_error), "abcdefg");
    EXPECT_ASSEMBLY(splice_epochs("abcde", "abc", offset_error), "abcde");
    EXPECT_ASSEMBLY(splice_epochs("abc e gh", "ab d fgh", offset_error, true), "abcdefgh");
  }
  EXPECT_ASSEMBLY(splice_epochs("abcde", "     fg"), "abcdefg");
}

TEST(ReplayAssembler, ARangeThatStartsOrEndsInADropoutFillsItOnlyIfItsTimesFit) {
  EXPECT_ASSEMBLY(assemble_unlinked({{"abc   ghi"}, {"abcde", 5ms}}), "abcdeghi");
  EXPECT_ASSEMBLY(assemble_unlinked({{"abc   ghi"}, {"    efghi", 5ms}}), "abcefghi");
  EXPECT_ASSEMBLY(assemble_unlinked({{"abcd fghi"}, {"abc e", 5ms}}), "abcdfghi unordered:e");
}

TEST(ReplayAssembler, KeepsTheNumberOfStuffingPackets) {
  EXPECT_ASSEMBLY(splice_epochs("_a__b__", "_a__b____c"), "_a__b____c");
  EXPECT_ASSEMBLY(splice_epochs("_a_b_  __de", "_a_b__c__de"), "_a_b__c__de");
}

TEST(ReplayAssembler, ContinuesAtTheExactPacketOfACutAmongStuffing) {
  EXPECT_ASSEMBLY(assemble_takeover({"a______"}, 4, {"______b", 80ms}, EpochJoin::kExact), "a_________b");
}

TEST(ReplayAssembler, AnotherStreamFillsABreakFromItsKeyframe) {
  const Assembly assembly = assemble_unlinked(
      {{"WX      YZ", 300ms, 200ms}, {.payloads = "abcdefghijkl", .interval = 200ms, .keyframes = "af"}});
  EXPECT_ASSEMBLY(assembly, "abWXfghijYZ other_stream:cdekl");
  EXPECT_EQ(assembly.cut_count, 3U);
  EXPECT_TRUE(assembly.is_complete());
}

TEST(ReplayAssembler, TheSameStreamFillsABreakWithoutACut) {
  const Assembly assembly = assemble_unlinked({{"abc       klm", 0s, 200ms}, {"bcdefghijkl", 5s, 200ms}});
  EXPECT_ASSEMBLY(assembly, "abcdefghijklm");
  EXPECT_EQ(assembly.cut_count, 0U);
}

// Its input is earlier, so its first packets have the times of the chain's last ones.
TEST(ReplayAssembler, ARecordingOfTheSameStreamThatSharesNoPayloadIsReturnedWhole) {
  std::vector recordings{record_input({"abc", 0s, 200ms}), record_input({"efgh", 100ms, 200ms})};
  recordings[0].link_as_root();
  recordings[1].marks.is_same_stream = true;
  EXPECT_ASSEMBLY(assemble_recordings(recordings), "abcefgh");
}

TEST(ReplayAssembler, SideRangesFillABreakOneAtATime) {
  EXPECT_ASSEMBLY(assemble_unlinked({{"ab"}, {"cdef", 1s}, {"defghi", 1005ms}, {"WXYZ", 1010ms}}),
                  "abcdefghi other_stream:WXYZ");
}

TEST(ReplayAssembler, PendingInputThatNoBreakTakesMakesTheReplayIncomplete) {
  const Assembly pending = assemble_unlinked({{"abcdefgh"}, {"WXY", 30ms}}, EpochRole::kPending);
  EXPECT_ASSEMBLY(pending, "abcdefgh pending:WXY");
  EXPECT_FALSE(pending.is_complete());
  const Assembly refused = assemble_unlinked({{"abcdefgh"}, {"WXY", 30ms}}, EpochRole::kRefused);
  EXPECT_ASSEMBLY(refused, "abcdefgh refused:WXY");
  EXPECT_TRUE(refused.is_complete());
}

TEST(ReplayAssembler, OmitsTheLaterCopyOfASuccessorThatWasKilledDuringItsHandover) {
  for (const Duration lag : {1s, 25s}) {
    EXPECT_ASSEMBLY(assemble_unlinked({{"abcdefghij"}, {"cdefg", lag}}, EpochRole::kPending), "abcdefghij");
    EXPECT_ASSEMBLY(assemble_unlinked({{"abcdefghij"}, {"c", lag}}, EpochRole::kPending), "abcdefghij");
  }
}

TEST(ReplayAssembler, ATableThatTwoEncodersShareDoesNotAlignThem) {
  EXPECT_EQ(assemble_unlinked({{"UVWX_#_YZ", 30ms}, {"ab_#_cdefgh"}}).join_payloads(), "abUVWX_#_YZh");
}

TEST(ReplayAssembler, ThePacketsBeforeALinkAreASideRange) {
  std::vector recordings{record_input({"abcdef"}), record_input({"defghi", 70ms})};
  recordings[0].link_as_root();
  recordings[1].link_to_parent(0, 6, EpochJoin::kExact, 10ms);
  recordings[1].marks.link->first_sequence = 3;
  EXPECT_ASSEMBLY(assemble_recordings(recordings), "abcdefghi");
}

TEST(ReplayAssembler, OfTwoChildrenThatOverlapTheOneWithTheHigherTermIsReturned) {
  for (const uint64_t term : {1U, 3U}) {
    std::vector recordings{record_input({"abc"}), record_input({"1234", 60ms}), record_input({"WXYZ", 60ms})};
    recordings[0].link_as_root();
    for (const size_t index : {1U, 2U}) {
      recordings[index].link_to_parent(0, 3, EpochJoin::kNewStream);
      recordings[index].marks.link->term.number = index == 1 ? term : 2;
    }
    EXPECT_ASSEMBLY(assemble_recordings(recordings),
                    term == 1 ? "abcWXYZ other_stream:1234" : "abc1234 other_stream:WXYZ");
  }
}

TEST(ReplayAssembler, ATailFillsTheBreakBeforeAnEmptySegment) {
  std::vector recordings{record_input({"abcde"}), record_input({"WX", 600ms}), record_input({"WXYZ", 600ms})};
  recordings[0].link_as_root();
  recordings[1].link_to_parent(0, 3, EpochJoin::kNewStream);
  recordings[2].link_to_parent(1, 0, EpochJoin::kExact);
  EXPECT_ASSEMBLY(assemble_recordings(recordings), "abcdeWXYZ");
}

// The digits have no PCR.
TEST(ReplayAssembler, AnOverlapWithoutAPcrCountsOnlyAtTheEndsOfBothRecordings) {
  const auto assemble = [](const std::string& chain, const std::string& side) {
    return assemble_unlinked({{chain}, {side}}, EpochRole::kStandby, encode_ts_packet);
  };
  EXPECT_EQ(decode_ts_packets(assemble("ab12", "   2cd")), "ab12cd");
  EXPECT_EQ(decode_ts_packets({assemble("a1bcd", " 1WX").alternates.at(Reason::kOtherStream)}), "1WX");
}

TEST(ReplayAssembler, TheLoserOfAForkContinuesAfterTheWinnersEnd) {
  std::vector recordings{record_input({"abcd"}), record_input({"VWXYZ", 10ms})};
  for (TestRecording& recording : recordings) recording.marks.link = {.term = {1, recording.packets[0].timestamp}};
  EXPECT_ASSEMBLY(assemble_recordings(recordings), "abcdYZ other_stream:VWX");
}

TEST(ReplayAssembler, TwoChildrenThatDoNotOverlapAreBothReturned) {
  std::vector recordings{record_input({"abc"}), record_input({"1234", 5s}), record_input({"WXYZ", 60ms})};
  recordings[0].link_as_root();
  for (const size_t index : {1U, 2U}) recordings[index].link_to_parent(0, 3, EpochJoin::kNewStream);
  EXPECT_ASSEMBLY(assemble_recordings(recordings), "abcWXYZ1234");
}

TEST(ReplayAssembler, LinksThatFormACycleLoseNoPacket) {
  std::vector recordings{record_input({"abc"}), record_input({"def", 1s})};
  recordings[0].link_to_parent(1, 3, EpochJoin::kExact);
  recordings[1].link_to_parent(0, 3, EpochJoin::kExact);
  EXPECT_EQ(assemble_recordings(recordings).payloads.size(), 6U);
}

}  // namespace
}  // namespace feedrelay
