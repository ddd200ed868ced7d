// A packet's RTP sequence number is its own plus the top 16 bits of its epoch's ID. A publisher chooses those bits so
// that the numbers continue from one epoch to the next.
#pragma once

#include "base/ids.h"

namespace feedrelay {

inline constexpr int kRtpSequenceShift = 48;

constexpr uint16_t get_rtp_sequence(EpochId epoch, Sequence sequence) {
  return static_cast<uint16_t>((static_cast<uint64_t>(epoch) >> kRtpSequenceShift) + sequence);
}

// Returns the bits of an epoch ID in which packet `sequence` has the number `rtp_sequence`.
constexpr uint64_t set_rtp_sequence(uint64_t random_bits, Sequence sequence, uint16_t rtp_sequence) {
  return ((rtp_sequence - sequence) << kRtpSequenceShift) | (random_bits >> (64 - kRtpSequenceShift));
}

}  // namespace feedrelay
