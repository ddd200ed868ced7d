// A packet's RTP sequence number is its own plus the top 16 bits of its epoch's ID, and the next 8 bits select its
// SSRC. A publisher chooses those bits so that the numbers continue from one epoch to the next. One that cannot know
// the last number draws them, which starts another RTP source.
#pragma once

#include "core/base/ids.h"

namespace feedrelay {

inline constexpr int kRtpSequenceShift = 48;
inline constexpr int kRtpSourceShift = 40;

struct RtpPosition {
  uint8_t source_index = 0;
  uint16_t sequence = 0;

  bool operator==(const RtpPosition&) const = default;
};

constexpr RtpPosition get_rtp_position(EpochId epoch, Sequence sequence) {
  const auto bits = static_cast<uint64_t>(epoch);
  return {static_cast<uint8_t>(bits >> kRtpSourceShift), static_cast<uint16_t>((bits >> kRtpSequenceShift) + sequence)};
}

constexpr uint16_t get_rtp_sequence(EpochId epoch, Sequence sequence) {
  return get_rtp_position(epoch, sequence).sequence;
}

// Returns the bits of an epoch ID in which packet `sequence` has `position`.
constexpr uint64_t set_rtp_position(uint64_t random_bits, Sequence sequence, RtpPosition position) {
  return ((position.sequence - sequence) << kRtpSequenceShift) | (uint64_t{position.source_index} << kRtpSourceShift) |
         (random_bits >> (64 - kRtpSourceShift));
}

}  // namespace feedrelay
