#include "media/rtp_numbering.h"

#include <spdlog/spdlog.h>

#include "media/rtp_reorder_buffer.h"

namespace feedrelay {

uint16_t RtpNumbering::assign_sequence(const PacketHeader& header) {
  if (const std::optional<EpochId> previous = std::exchange(epoch_, header.epoch); previous != header.epoch) {
    base_ = get_rtp_sequence_base(header.epoch);
    // After a step back, ffmpeg discards packets until the old number is reached again.
    if (previous && static_cast<uint16_t>(base_ + header.sequence - next_sequence_) > kMaxRtpDropout) {
      base_ = next_sequence_;
      spdlog::warn(
          "the new epoch does not continue the RTP sequence numbers, so this output renumbers its packets; a "
          "subscriber that starts later writes other numbers");
    }
  }
  next_sequence_ = static_cast<uint16_t>(base_ + header.sequence + 1);
  return next_sequence_ - 1;
}

}  // namespace feedrelay
