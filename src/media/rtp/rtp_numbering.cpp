#include "media/rtp/rtp_numbering.h"

#include <spdlog/spdlog.h>

#include "core/base/rtp_sequence.h"

namespace feedrelay {

uint32_t get_rtp_source_id(uint32_t feed_source_id, EpochId epoch) {
  return feed_source_id ^ get_rtp_position(epoch, 0).source_index;
}

uint16_t RtpNumbering::assign_sequence(const PacketHeader& header) {
  const uint16_t sequence = get_rtp_sequence(header.epoch, header.sequence);
  const uint64_t skipped_count = std::exchange(skipped_count_, 0);
  if (const std::optional<EpochId> previous = std::exchange(epoch_, header.epoch); previous != header.epoch) {
    offset_ = 0;
    // A stopping publisher may repair packets that its successor has not counted. The successor then skips as many
    // numbers. Until it does, a decoder would discard its packets as duplicates.
    const bool is_same_source = previous && get_rtp_source_id(0, *previous) == get_rtp_source_id(0, header.epoch);
    const int step_after_gap = static_cast<int16_t>(sequence - next_sequence_ - skipped_count);
    if (is_same_source && step_after_gap < 0 && static_cast<uint64_t>(-step_after_gap) > skipped_count) {
      offset_ = static_cast<uint16_t>(next_sequence_ - sequence);
      spdlog::warn(
          "the new epoch repeats RTP sequence numbers, so this output renumbers its packets until the publisher skips "
          "them");
    }
  }
  next_sequence_ = static_cast<uint16_t>(sequence + offset_ + 1);
  return next_sequence_ - 1;
}

}  // namespace feedrelay
