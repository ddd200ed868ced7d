// Whether a successor's first null packets may be its predecessor's last ones.
#include <gtest/gtest.h>

#include "roles/protocol/handover.h"
#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

constexpr uint64_t kTicksPerMillisecond = 27'000;

Buffer build_pcr_packet(uint64_t milliseconds) {
  return build_ts_packet({.pid = kVideoPid, .pcr = milliseconds * kTicksPerMillisecond});
}

// The predecessor has ended with null packets, after a PCR of 10 s.
bool may_repeat_padding(const std::vector<Buffer>& payloads) {
  StreamTail tail{.clock_reference = StreamTail::find_clock_reference(build_pcr_packet(10'000))};
  for (const Buffer& payload : {build_pcr_packet(10'000), build_ts_packet({}), build_ts_packet({})})
    tail.append_payload(hash_payload(payload));
  InputHistory history;
  for (const Buffer& payload : payloads) history.add_packet(Instant{1s}, {Instant{1s}, payload}, 0);
  return may_repeat_tail(history, history.begin(), tail);
}

TEST(PaddedRestart, AnotherClockReferenceRulesOutACopy) {
  EXPECT_FALSE(may_repeat_padding({build_ts_packet({}), build_pcr_packet(11'000)}));
  EXPECT_FALSE(may_repeat_padding({build_ts_packet({}), build_pcr_packet(700)}));
  EXPECT_FALSE(may_repeat_padding({build_pcr_packet(10'040)}));
}

TEST(PaddedRestart, PaddingBeforeTheNextClockReferenceMayBeACopy) {
  EXPECT_TRUE(may_repeat_padding({build_ts_packet({}), build_pcr_packet(10'040)}));
  EXPECT_TRUE(may_repeat_padding({build_ts_packet({}), build_ts_packet({})}));
}

}  // namespace
}  // namespace feedrelay
