#include "media/rtp_numbering.h"

#include <spdlog/spdlog.h>

#include "base/rtp_sequence.h"

namespace feedrelay {

uint16_t RtpNumbering::assign_sequence(const PacketHeader& header) {
  const uint16_t sequence = get_rtp_sequence(header.epoch, header.sequence);
  const uint64_t skipped_count = std::exchange(skipped_count_, 0);
  if (const std::optional<EpochId> previous = std::exchange(epoch_, header.epoch); previous != header.epoch) {
    offset_ = 0;
    // After a step back, ffmpeg discards packets until the old number is reached again.
    const int step_after_gap = static_cast<int16_t>(sequence - next_sequence_ - skipped_count);
    if (previous && step_after_gap < 0 && static_cast<uint64_t>(-step_after_gap) > skipped_count) {
      offset_ = static_cast<uint16_t>(next_sequence_ - sequence);
      spdlog::warn(
          "the new epoch does not continue the RTP sequence numbers, so this output renumbers its packets; a "
          "subscriber that starts later writes other numbers");
    }
  }
  next_sequence_ = static_cast<uint16_t>(sequence + offset_ + 1);
  return next_sequence_ - 1;
}

}  // namespace feedrelay
