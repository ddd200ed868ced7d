#include "roles/subscriber/suspension.h"

#include <algorithm>
#include <utility>

#include "core/feed/feed.h"

namespace feedrelay {
namespace {

// A subscription that moves between edges passes through other reasons.
constexpr Duration kReasonSettleTime = 1s;
// A feed without a packet for this long has ended or pauses.
constexpr Duration kGapSettleTime = 1s;

}  // namespace

void Suspension::begin(std::string_view reason) {
  if (reason_ != reason || !has_begun()) reason_change_time_ = kNever;
  reason_ = reason;
  resume_slot_ = kNever;
}

void Suspension::end(Instant first_slot, bool has_margin) {
  is_catching_up_ = (has_begun() || is_catching_up_) && (is_stopped_ || !has_margin);
  if (has_begun()) resume_slot_ = first_slot;
  next_resume_slot_ = first_slot;
}

Instant Suspension::poll(Instant now, Instant first_missing_slot) {
  if (!has_begun()) {
    const Instant report_time = gap_ ? std::max(gap_time_, resume_slot_) + kGapSettleTime : kNever;
    if (now < report_time) return report_time;
    report_gap(now);
    return kNever;
  }
  if (is_stopped_) return report_changed_reason(now);
  if (first_missing_slot > now) return first_missing_slot;
  stop_delivery(now);
  return kNever;
}

void Suspension::on_release(Instant now, Instant deadline, std::span<const Packet* const> packets,
                            const MediaKey& key) {
  if (is_stopped_) {
    // A keyframe just before resume_slot_ is not repaired.
    const bool may_resume = now - 2 * kClockNoise >= resume_slot_;
    const auto is_start = [&](const Packet* packet) { return may_resume && packet->get_header().is_keyframe; };
    const auto skipped_count = static_cast<size_t>(std::ranges::find_if(packets, is_start) - packets.begin());
    const PacketHeader& first = packets.front()->get_header();
    extend_gap(now, first.epoch, {first.sequence, first.sequence + skipped_count});
    packets = packets.subspan(skipped_count);
    if (packets.empty()) return;
    deadline += packets.front()->get_header().timestamp - first.timestamp;
    report_gap(now);
    is_stopped_ = false;
    listener_.on_resumed(now);
    report_signal(now, true);
  }
  has_started_ = has_released_ = true;
  listener_.on_release(now, deadline, packets, key);
}

void Suspension::on_gap(Instant now, EpochId epoch, SequenceRange range) {
  if (now < resume_slot_ || is_catching_up_) stop_delivery(now);
  if (is_stopped_) return extend_gap(now, epoch, range);
  has_started_ = true;
  listener_.on_gap(now, epoch, range);
}

void Suspension::on_late_packet(Duration lateness) {
  if (!is_stopped_) listener_.on_late_packet(lateness);
}

void Suspension::on_epoch_changed(Instant now, EpochId epoch) {
  report_gap(now);
  if (has_started_) listener_.on_epoch_changed(now, epoch);
}

void Suspension::on_signal_changed(Instant now, bool has_signal) {
  if (!has_signal && (now < resume_slot_ || is_catching_up_)) stop_delivery(now);
  if (!is_stopped_) report_signal(now, has_signal);
}

void Suspension::stop_delivery(Instant now) {
  if (std::exchange(is_stopped_, true)) return;
  resume_slot_ = std::max(resume_slot_, next_resume_slot_);
  reported_reason_ = reason_;
  listener_.on_suspended(now, reason_);
  report_signal(now, false);
}

Instant Suspension::report_changed_reason(Instant now) {
  if (reason_ == reported_reason_) return kNever;
  reason_change_time_ = std::min(reason_change_time_, now);
  if (now < reason_change_time_ + kReasonSettleTime) return reason_change_time_ + kReasonSettleTime;
  reported_reason_ = reason_;
  listener_.on_suspended(now, reason_);
  return kNever;
}

// Nothing is owed before the first release or gap.
void Suspension::extend_gap(Instant now, EpochId epoch, SequenceRange range) {
  if (!has_started_ || range.is_empty()) return;
  gap_ = {epoch, {gap_ ? gap_->range.begin : range.begin, range.end}};
  gap_time_ = now;
}

void Suspension::report_gap(Instant now) {
  if (const std::optional<Gap> gap = std::exchange(gap_, std::nullopt)) listener_.on_gap(now, gap->epoch, gap->range);
}

void Suspension::report_signal(Instant now, bool has_signal) {
  if (std::exchange(has_signal_, has_signal) != has_signal) listener_.on_signal_changed(now, has_signal);
}

}  // namespace feedrelay
