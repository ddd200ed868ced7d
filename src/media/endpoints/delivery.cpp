#include "media/endpoints/delivery.h"

#include <spdlog/spdlog.h>

#include "core/base/prefetch.h"

namespace feedrelay {
namespace {

// A gap includes the packets that would expire while it is reported. Otherwise each report could cause the next gap.
constexpr Duration kGapReportTime = 1ms;
// A large frame is written in parts, so that its buffers are reused while they are in the CPU cache.
constexpr size_t kPacketsPerWrite = 132;
constexpr Duration kRetryInterval = 1ms;
// A gap must be reported before the next write, so an output that stays blocked is tried only this often.
constexpr Duration kBlockedRetryInterval = 50ms;
// Interim records bound what a crash can erase.
constexpr Duration kRecordInterval = 60s;
// A receiver also leaves and returns while the feed pauses.
constexpr Duration kConnectionCheckInterval = 100ms;
constexpr Duration kWarningInterval = 1s;
constexpr Duration kDropReportInterval = 5s;

}  // namespace

void Delivery::on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) {
  report_epoch_change(join_flags_);
  update_connection(now);
  for (size_t index = 0; index < packets.size(); ++index) {
    // The packets have left the CPU cache during the delay.
    if (index + 2 < packets.size())
      prefetch_bytes(packets[index + 2]->get_body().data(), packets[index + 2]->get_body().size());
    const Packet* packet = packets[index];
    awaits_keyframe_ &= !is_connected_ || !packet->get_header().is_keyframe;
    if (awaits_keyframe_) {
      ++counters_.unread_packets;
      continue;
    }
    if (spare_buffers_.empty()) spare_buffers_.emplace_back();
    const Duration offset = packet->get_header().timestamp - packets[0]->get_header().timestamp;
    queue_.push_back({packet->get_header(), deadline + offset, std::move(spare_buffers_.back())});
    spare_buffers_.pop_back();
    queue_.back().payload.resize(packet->get_payload_size());
    packet->decrypt(key, queue_.back().payload);
    ++counters_.unwritten_packets;
    counters_.unwritten_bytes += packet->get_payload_size();
    if (queue_.size() == kPacketsPerWrite) write_timely_packets(now);
  }
}

void Delivery::on_gap(Instant now, EpochId epoch, SequenceRange range) {
  report_epoch_change(join_flags_);
  flush_queue(now);
  counters_.gap_packets += range.get_size();
  report_gap(now, {epoch, range, late_count_ >= range.get_size() ? GapCause::kHostLate : GapCause::kNotArrived});
  late_count_ = 0;
  lateness_ = {};
}

void Delivery::on_late_packet(Duration lateness) {
  ++counters_.late_packets;
  ++late_count_;
  lateness_ = std::max(lateness_, lateness);
}

void Delivery::on_epoch_changed(Instant now, EpochId epoch) {
  flush_queue(now);
  if (pending_change_) report_epoch_change(pending_change_->flags);
  pending_change_ = {epoch, join_flags_};
  if (join_flags_.get_join() != EpochJoin::kEstimated) report_epoch_change(join_flags_);
}

void Delivery::report_epoch_change(JoinFlags flags) {
  if (!pending_change_) return;
  const EpochId epoch = std::exchange(pending_change_, std::nullopt)->epoch;
  spdlog::info("{}the feed's publisher has restarted, or its standby has taken over", log_prefix_);
  events_.write_event("epoch_changed", {{"epoch", static_cast<uint64_t>(epoch)},
                                        {"join", get_join_name(flags.get_join())},
                                        {"tail_unknown", flags.is_tail_unknown()}});
}

void Delivery::on_signal_changed(Instant /*now*/, bool has_signal) {
  counters_.signal_loss_count += has_signal ? 0 : 1;
  spdlog::log(has_signal ? spdlog::level::info : spdlog::level::warn, "{}the signal is {}", log_prefix_,
              has_signal ? "restored" : "lost");
  events_.write_event(has_signal ? "signal_restored" : "signal_lost");
}

void Delivery::on_source_changed(Instant /*now*/, bool is_silent) {
  counters_.source_silence_count += is_silent ? 1 : 0;
  spdlog::log(is_silent ? spdlog::level::warn : spdlog::level::info, "{}the feed's encoder {}", log_prefix_,
              is_silent ? "is silent; the network and the publisher work" : "sends again");
  events_.write_event(is_silent ? "source_silent" : "source_restored");
}

void Delivery::report_suspension(Instant now, const std::string& reason) {
  flush_queue(now);
  has_receiver_started_ = false;
  spdlog::warn("{}the subscription is suspended: {}", log_prefix_, reason);
  events_.write_event("suspended", {{"reason", reason}});
}

void Delivery::report_resumption() {
  spdlog::info("{}the subscription has resumed", log_prefix_);
  events_.write_event("resumed");
}

void Delivery::report_unknown_tail(Instant now, StreamPosition position) {
  report_epoch_change(join_flags_);
  flush_queue(now);
  events_.write_event("tail_unknown",
                      {{"epoch", static_cast<uint64_t>(position.epoch)}, {"first_sequence", position.end}});
}

Instant Delivery::poll(Instant now) {
  write_timely_packets(now);
  if (!queue_.empty() || now >= connection_check_time_) update_connection(now);
  update_dropped_count(now);
  if (record_time_ == kNever) record_time_ = now + kRecordInterval;
  if (record_time_ <= now) {
    write_record(false);
    record_time_ = now + kRecordInterval;
  }
  if (!queue_.empty()) return now + kRetryInterval;
  return std::min({record_time_, connection_check_time_, pending_gap_ && !missed_start_cause_ ? retry_time_ : kNever});
}

void Delivery::finish(Instant now) {
  report_epoch_change(join_flags_);
  flush_queue(now);
  if (result_) result_ = output_.finish();
  next_drop_report_time_ = kLongAgo;
  update_dropped_count(now);
  write_record(true);
  spdlog::info("{}delivery record: {} packets ({} bytes) released, {} in gaps, {} without a receiver", log_prefix_,
               counters_.released_packets, counters_.released_bytes, counters_.gap_packets, counters_.unread_packets);
}

// One receiver may have left and another connected since the last call. The output then reports both in turn.
void Delivery::update_connection(Instant now) {
  connection_check_time_ = now + kConnectionCheckInterval;
  if (is_connected_ && !output_.is_connected(now)) set_connected(false);
  if (!is_connected_ && output_.is_connected(now)) set_connected(true);
}

// A receiver that connects later starts at a keyframe, as a subscription does.
void Delivery::set_connected(bool is_connected) {
  is_connected_ = is_connected;
  awaits_keyframe_ = true;
  has_receiver_started_ = false;
  missed_start_cause_.reset();
  // What the output refused because its receiver had left is no gap.
  for (; !queue_.empty(); settle_first_packet()) ++counters_.unread_packets;
  spdlog::info("{}the output has {} receiver", log_prefix_, is_connected_ ? "a" : "no");
  events_.write_event(is_connected_ ? "output_connected" : "output_disconnected");
}

void Delivery::write_timely_packets(Instant now) {
  drop_expired_packets(now);
  if (missed_start_cause_) return;
  if (now < retry_time_) return mark_queue_blocked();
  write_packets(now);
}

void Delivery::write_packets(Instant now) {
  const bool has_dropped_packets = pending_gap_.has_value();
  report_pending_gap(now);
  if (!result_) return mark_queue_blocked();
  if (queue_.empty()) return;
  const Instant deadline = queue_.front().deadline;
  const Result<size_t> count = write_queue(now);
  report_rtp_discontinuity();
  if (!count) result_ = tl::unexpected(count.error());
  const bool is_blocked = count.value_or(0) < queue_.size() && read_clock_() < deadline;
  if (is_blocked) mark_queue_blocked();
  if (count.value_or(0) == 0) {
    if (is_blocked && has_dropped_packets) retry_time_ = now + kBlockedRetryInterval;
    return;
  }
  has_receiver_started_ = true;
  if (!first_header_) {
    first_header_ = queue_.front().header;
    events_.write_event("started", describe_packet(*first_header_));
  }
  last_header_ = queue_[*count - 1].header;
  counters_.released_packets += *count;
  for (size_t index = 0; index < *count; ++index) {
    counters_.released_bytes += queue_.front().payload.size();
    settle_first_packet();
  }
}

// Each keyframe begins a write of its own, at which the output starts its new receivers. Returns the packets taken.
Result<size_t> Delivery::write_queue(Instant now) {
  size_t begin = 0;
  while (begin < queue_.size()) {
    payloads_.clear();
    headers_.clear();
    for (size_t index = begin; index < queue_.size() && (index == begin || !queue_[index].header.is_keyframe);
         ++index) {
      payloads_.emplace_back(queue_[index].payload);
      headers_.push_back(queue_[index].header);
    }
    output_.describe_payloads(headers_);
    const Instant deadline = queue_.front().deadline;
    Result<size_t> count = queue_[begin].header.is_keyframe ? output_.write(now, deadline, payloads_)
                                                            : output_.write_continuation(now, deadline, payloads_);
    // A permanent error occurs again in the next call.
    if (!count) return begin > 0 ? begin : count;
    begin += *count;
    if (*count < payloads_.size()) break;
  }
  return begin;
}

void Delivery::update_dropped_count(Instant now) {
  const DropBounds bounds = output_.get_drop_bounds();
  counters_.dropped_packets = output_.get_dropped_count();
  counters_.certain_drops = bounds.certain_count;
  counters_.possible_drops = bounds.possible_count;
  const bool has_dropped = counters_.dropped_packets != reported_dropped_count_;
  if ((!has_dropped && bounds == reported_drop_bounds_) || now < next_drop_report_time_) return;
  next_drop_report_time_ = now + kDropReportInterval;
  reported_dropped_count_ = counters_.dropped_packets;
  reported_drop_bounds_ = bounds;
  spdlog::warn(
      "{}the output has given up {} released packets in total, because a receiver did not take them in time; a decoder "
      "may have dropped up to {} more",
      log_prefix_, bounds.certain_count, bounds.possible_count);
  events_.write_event(has_dropped ? "output_packets_dropped" : "output_drops_possible",
                      {{"dropped_packets", counters_.dropped_packets},
                       {"certain_drops", bounds.certain_count},
                       {"possible_drops", bounds.possible_count}});
}

void Delivery::mark_queue_blocked() {
  for (QueuedPacket& packet : queue_) packet.cause = GapCause::kOutputBlocked;
}

void Delivery::drop_expired_packets(Instant now) {
  if (!queue_.empty() && queue_.front().deadline <= now) drop_packets(now, now + kGapReportTime);
  if (!missed_start_cause_) return;
  while (!queue_.empty() && !queue_.front().header.is_keyframe) drop_first_packet(now, *missed_start_cause_);
  if (!queue_.empty()) missed_start_cause_.reset();
}

void Delivery::drop_packets(Instant now, Instant latest_deadline) {
  while (!queue_.empty() && queue_.front().deadline <= latest_deadline) {
    const QueuedPacket& packet = queue_.front();
    if (packet.header.is_keyframe && !has_receiver_started_) missed_start_cause_ = packet.cause;
    drop_first_packet(now, missed_start_cause_.value_or(packet.cause));
  }
}

void Delivery::drop_first_packet(Instant now, GapCause cause) {
  const PacketHeader& header = queue_.front().header;
  if (pending_gap_ && (pending_gap_->range.end != header.sequence || pending_gap_->cause != cause))
    report_pending_gap(now);
  if (!pending_gap_) pending_gap_ = {header.epoch, {header.sequence, header.sequence}, cause};
  ++pending_gap_->range.end;
  ++(cause == GapCause::kOutputBlocked ? counters_.blocked_packets : counters_.late_packets);
  ++counters_.gap_packets;
  remove_first_packet();
}

// Removes a packet that is no gap.
void Delivery::settle_first_packet() {
  --counters_.unwritten_packets;
  counters_.unwritten_bytes -= queue_.front().payload.size();
  remove_first_packet();
}

void Delivery::remove_first_packet() {
  spare_buffers_.push_back(std::move(queue_.front().payload));
  queue_.pop_front();
}

void Delivery::report_pending_gap(Instant now) {
  if (pending_gap_) report_gap(now, *pending_gap_);
  pending_gap_.reset();
}

void Delivery::report_gap(Instant now, const Gap& gap) {
  output_.describe_gap(gap.range.get_size());
  EventFields fields = describe_range(gap.epoch, gap.range);
  std::string explanation = "they did not arrive";
  if (gap.cause == GapCause::kOutputBlocked) {
    fields["reason"] = "output_blocked";
    explanation = "the output is blocked or too slow";
  } else if (gap.cause == GapCause::kHostLate || lateness_ > 0s) {
    if (gap.cause == GapCause::kHostLate) fields["reason"] = "host_late";
    explanation = fmt::format("the host ran this process {} late",
                              lateness_ > 0s ? fmt::format("{:.0f} ms", to_milliseconds(lateness_)) : "too");
  }
  events_.write_event("gap", fields);
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  spdlog::warn("{}packets {} to {} missed their slots, because {}; {} in total", log_prefix_, gap.range.begin,
               gap.range.end - 1, explanation, counters_.gap_packets);
}

void Delivery::report_rtp_discontinuity() {
  const std::optional<RtpDiscontinuity> discontinuity = output_.take_rtp_discontinuity();
  if (!discontinuity) return;
  const bool is_step_back = discontinuity == RtpDiscontinuity::kStepBack;
  spdlog::warn("{}{}", log_prefix_,
               is_step_back ? "the RTP sequence numbers have stepped back; restart a decoder that discards the packets"
                            : "the new epoch repeats RTP sequence numbers, so this output renumbers its packets until "
                              "the publisher skips them");
  events_.write_event("rtp_discontinuity", {{"reason", is_step_back ? "step_back" : "renumbered"}});
}

void Delivery::write_record(bool is_final) {
  events_.write_event("delivery_record", {{"final", is_final},
                                          {"first_packet", first_header_ ? describe_packet(*first_header_) : nullptr},
                                          {"last_packet", first_header_ ? describe_packet(last_header_) : nullptr},
                                          {"released_packets", counters_.released_packets},
                                          {"released_bytes", counters_.released_bytes},
                                          {"gap_packets", counters_.gap_packets},
                                          {"blocked_packets", counters_.blocked_packets},
                                          {"unread_packets", counters_.unread_packets},
                                          {"dropped_packets", counters_.dropped_packets},
                                          {"certain_drops", counters_.certain_drops},
                                          {"possible_drops", counters_.possible_drops},
                                          {"signal_loss_count", counters_.signal_loss_count}});
}

void Delivery::flush_queue(Instant now) {
  drop_expired_packets(now);
  write_packets(now);
  drop_packets(now, kNever);
  report_pending_gap(now);
}

}  // namespace feedrelay
