#include "media/endpoints/output_handover.h"

#include <algorithm>
#include <utility>

namespace feedrelay {

void OutputLease::end_lease() {
  final_drops_ = count_drops();
  holds_output_ = false;
  output_ = nullptr;
}

void OutputLease::describe_gap(uint64_t packet_count) {
  if (acquire_output()) output_->describe_gap(packet_count);
}

Result<size_t> OutputLease::write(Instant now, Instant deadline, std::span<const Bytes> payloads) {
  return prepare_write() ? output_->write(now, deadline, payloads) : 0;
}

Result<size_t> OutputLease::write_continuation(Instant now, Instant deadline, std::span<const Bytes> payloads) {
  return prepare_write() ? output_->write_continuation(now, deadline, payloads) : 0;
}

std::optional<RtpDiscontinuity> OutputLease::take_rtp_discontinuity() {
  return holds_output_ ? output_->take_rtp_discontinuity() : std::nullopt;
}

bool OutputLease::acquire_output() {
  if (holds_output_ || !output_ || (handover_ && !handover_->is_released())) return holds_output_;
  earlier_drops_ = {output_->get_dropped_count(), output_->get_drop_bounds()};
  holds_output_ = true;
  return true;
}

bool OutputLease::prepare_write() {
  if (!acquire_output()) return false;
  if (std::exchange(follows_other_feed_, false)) output_->describe_switch();
  output_->describe_payloads(std::exchange(headers_, {}));
  return true;
}

OutputLease::Drops OutputLease::count_drops() const {
  if (!holds_output_) return final_drops_;
  // A possible drop can become a certain one.
  const auto subtract = [](uint64_t total, uint64_t earlier) { return total - std::min(total, earlier); };
  const DropBounds bounds = output_->get_drop_bounds();
  return {subtract(output_->get_dropped_count(), earlier_drops_.estimate),
          {subtract(bounds.certain_count, earlier_drops_.bounds.certain_count),
           subtract(bounds.possible_count, earlier_drops_.bounds.possible_count)}};
}

}  // namespace feedrelay
