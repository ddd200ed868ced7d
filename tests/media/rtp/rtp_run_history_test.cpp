#include "media/rtp/rtp_run_history.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

// Packet `index` of a run that starts at timestamp 0.
bool add_packet(RtpRunHistory& history, int64_t index, int64_t packets_per_second, uint8_t run = 0,
                uint16_t first_sequence = 0) {
  return history.add_packet(static_cast<uint16_t>(first_sequence + index),
                            static_cast<uint32_t>(index * 90'000 / packets_per_second),
                            Buffer{run, static_cast<uint8_t>(index)});
}

TEST(RtpRunHistory, RecognizesARestartAtTimestampZeroWithAnySequenceNumber) {
  for (const uint16_t first_sequence : {0, 1, 3000, 5000, 30'000, 40'000, 60'000}) {
    RtpRunHistory history;
    for (int64_t index = 0; index < 4000; ++index) ASSERT_TRUE(add_packet(history, index, 1000));
    EXPECT_FALSE(add_packet(history, 0, 1000, 1, first_sequence)) << first_sequence;
  }
}

// The faster route loses every seventh packet, and all of the seventh second.
TEST(RtpRunHistory, ASlowerRouteIsNoRestart) {
  for (const int64_t rate : {100, 2600, 7000}) {
    for (const int64_t skew_ms : {0, 100, 600, 2000, 4500}) {
      RtpRunHistory history;
      for (int64_t index = 0; index < 12 * rate; ++index) {
        const bool is_lost = index % 7 == 6 || index / rate == 6;
        ASSERT_TRUE((is_lost || add_packet(history, index, rate)) &&
                    add_packet(history, index - skew_ms * rate / 1000, rate))
            << "rate " << rate << ", skew_ms " << skew_ms << ", index " << index;
      }
    }
  }
}

TEST(RtpRunHistory, AnOutageOfAnyLengthIsNoRestart) {
  RtpRunHistory history;
  int64_t index = 0;
  for (const int64_t lost_count : {0, 1000, 32'768, 40'000, 65'000, 65'536, 200'000}) {
    index += lost_count;
    for (const int64_t end = index + 3000; index < end; ++index) ASSERT_TRUE(add_packet(history, index, 1000));
  }
}

}  // namespace
}  // namespace feedrelay
