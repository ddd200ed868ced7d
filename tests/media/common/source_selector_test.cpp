#include "media/common/source_selector.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

// Each letter of `sources` is a packet of that source, and each dot is silence, 100 ms apart. Returns the same for the
// selected packets, by their arrival times.
std::string select_packets(std::string_view sources) {
  SourceSelector selector;
  InputPackets output;
  for (size_t index = 0; index < sources.size(); ++index) {
    const Instant now(index * 100ms);
    selector.expire_source(now, output);
    if (sources[index] != '.')
      selector.add_packet({.arrival_time = now, .source = {.stream_id = static_cast<uint32_t>(sources[index])}},
                          output);
  }
  selector.expire_source(kNever, output);
  std::string result(sources.size(), '.');
  for (const InputPacket& packet : output)
    result[packet.arrival_time.time_since_epoch() / 100ms] = static_cast<char>(packet.source.stream_id);
  EXPECT_EQ(selector.take_discard_count() + output.size() + std::count(sources.begin(), sources.end(), '.'),
            sources.size());
  return result;
}

TEST(SourceSelector, DiscardsASecondSenderWhileTheFirstIsLive) {
  EXPECT_EQ(select_packets("aababbbaba"), "aa.a...a.a");
}

TEST(SourceSelector, LosesNothingOfSendersThatFollowEachOther) { EXPECT_EQ(select_packets("aabbcd.e"), "aabbcd.e"); }

TEST(SourceSelector, HoldsARestartForItsTimeoutAndAnOverlappingSenderForTheFullOne) {
  SourceSelector selector;
  selector.set_timeout(150ms);
  InputPackets output;
  const auto add_packet = [&](Duration time, uint32_t stream_id) {
    selector.add_packet({.arrival_time = Instant(time), .source = {.stream_id = stream_id}}, output);
  };
  add_packet(0ms, 1);
  add_packet(10ms, 2);
  EXPECT_EQ(selector.get_deadline(), Instant(150ms));
  EXPECT_EQ(selector.get_hold_time(), 150ms);
  add_packet(20ms, 1);
  add_packet(30ms, 2);
  EXPECT_EQ(selector.get_deadline(), Instant(520ms));
  EXPECT_EQ(selector.get_hold_time(), 0ms);
}

TEST(SourceSelector, StaysWithTheSecondSenderWhenTheFirstReturns) {
  EXPECT_EQ(select_packets("ababbbbbabab"), "a.abbbbb.b.b");
}

TEST(SourceSelector, SelectsOneOfTwoWaitingSenders) { EXPECT_EQ(select_packets("abcbcbcbcb"), "ab.b.b.b.b"); }

// Source 7 has sent `last_sequence` on this leg, and 100 on the other. Returns whether source 8 is selected at once.
bool follows_other_leg(uint16_t last_sequence, bool has_overlap) {
  SourceSelector selector;
  InputPackets output;
  const auto add_packet = [&](Duration time, uint32_t source_id, uint16_t sequence) {
    selector.add_packet(
        {.arrival_time = Instant(time), .source = {.stream_id = source_id}, .rtp = {{source_id, sequence}}}, output);
  };
  add_packet(0ms, 7, 0);
  if (has_overlap) add_packet(10ms, 8, 0);
  add_packet(20ms, 7, last_sequence);
  selector.note_source_end({7, 100});
  add_packet(30ms, 8, 1);
  return output.back().source.stream_id == 8;
}

TEST(SourceSelector, FollowsTheOtherLegOnlyIfItsSourceHasEndedOnBoth) {
  EXPECT_TRUE(follows_other_leg(100, false));
  EXPECT_TRUE(follows_other_leg(102, false));
  EXPECT_FALSE(follows_other_leg(200, false));
  EXPECT_FALSE(follows_other_leg(100, true));
}

}  // namespace
}  // namespace feedrelay
