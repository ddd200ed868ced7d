#include "roles/publisher/input_aligner.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

// For 3 s the ingests find every second list of probes among their anchors, with the same lag. No fingerprint matches.
bool is_aligned_by_probes(Duration lag) {
  constexpr Duration kInterval = 50ms;
  const Instant start_time{1h};
  InputAligner aligner;
  for (uint64_t index = 0; index < 60; ++index) {
    const Instant now = start_time + index * kInterval;
    aligner.add_input(now, {now}, index);
    aligner.add_checkpoint({.end = index + 1, .time = now, .fingerprint = index}, 2500ms);
    ProbeResult result{index + 1, now, kMaxInputLag};
    if (index >= 6 && index % 2 == 0) result.match = {index, lag};
    aligner.add_probe_result(now, result);
    if (aligner.has_same_stream()) return true;
  }
  return false;
}

TEST(InputAligner, ProbesAlignACopyThatHasNotReachedTheFirstCheckpoint) { EXPECT_TRUE(is_aligned_by_probes(8s)); }

TEST(InputAligner, AnotherEncoderWithEqualAudioIsNoCopy) {
  for (const Duration lag : {-50ms, 0ms, 100ms}) EXPECT_FALSE(is_aligned_by_probes(lag)) << lag.count();
}

}  // namespace
}  // namespace feedrelay
