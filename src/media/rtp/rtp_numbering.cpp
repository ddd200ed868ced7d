#include "media/rtp/rtp_numbering.h"

#include "core/base/rtp_sequence.h"

namespace feedrelay {

uint32_t get_rtp_source_id(uint32_t feed_source_id, EpochId epoch) {
  return feed_source_id ^ get_rtp_position(epoch, 0).source_index;
}

uint16_t RtpNumbering::assign_sequence(const PacketHeader& header) {
  const uint64_t skipped_count = std::exchange(skipped_count_, 0);
  if (epoch_ != header.epoch) enter_epoch(header, skipped_count);
  if (offset_ != 0 && std::chrono::abs(header.timestamp - renumbering_time_) > kMaxRtpRenumberingTime) {
    offset_ = 0;
    discontinuity_ = RtpDiscontinuity::kStepBack;
  }
  next_sequence_ = static_cast<uint16_t>(get_rtp_sequence(header.epoch, header.sequence) + offset_ + 1);
  return next_sequence_ - 1;
}

void RtpNumbering::enter_epoch(const PacketHeader& header, uint64_t skipped_count) {
  const std::optional<EpochId> previous = std::exchange(epoch_, header.epoch);
  const bool was_renumbered = std::exchange(offset_, 0) != 0;
  if (!previous) return;
  const uint16_t sequence = get_rtp_sequence(header.epoch, header.sequence);
  if (get_rtp_source_id(0, *previous) != get_rtp_source_id(0, header.epoch)) {
    if (static_cast<int16_t>(sequence - next_sequence_) < 0) discontinuity_ = RtpDiscontinuity::kStepBack;
    return;
  }
  const int step_after_gap = static_cast<int16_t>(sequence - next_sequence_ - skipped_count);
  if (step_after_gap >= 0 || static_cast<uint64_t>(-step_after_gap) <= skipped_count) return;
  // A stopping publisher may repair packets that its successor has not counted. The successor then skips as many
  // numbers. Until it does, a decoder would discard its packets as duplicates.
  offset_ = static_cast<uint16_t>(next_sequence_ - sequence);
  if (was_renumbered) return;
  renumbering_time_ = header.timestamp;
  discontinuity_ = RtpDiscontinuity::kRenumbered;
}

}  // namespace feedrelay
