#include "media/source_selector.h"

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

TEST(SourceSelector, StaysWithTheSecondSenderWhenTheFirstReturns) {
  EXPECT_EQ(select_packets("ababbbbbabab"), "a.abbbbb.b.b");
}

TEST(SourceSelector, SelectsOneOfTwoWaitingSenders) { EXPECT_EQ(select_packets("abcbcbcbcb"), "ab.b.b.b.b"); }

}  // namespace
}  // namespace feedrelay
