#include "media/delivery.h"

#include <spdlog/spdlog.h>

namespace feedrelay {
namespace {

// Most of the 20 ms by which a release may miss its slot.
constexpr Duration kWriteTimeout = 15ms;
constexpr Duration kRetryInterval = 1ms;
// A gap must be reported before the next write, so an output that stays blocked is tried only this often.
constexpr Duration kBlockedRetryInterval = 50ms;
// Interim records bound what a crash can erase.
constexpr Duration kRecordInterval = 60s;
constexpr Duration kWarningInterval = 1s;

}  // namespace

void Delivery::on_release(Instant now, std::span<const Packet* const> packets, const MediaKey& key) {
  update_connection(now);
  for (const Packet* packet : packets) {
    awaits_keyframe_ &= !is_connected_ || !packet->get_header().is_keyframe;
    if (awaits_keyframe_) {
      ++counters_.unread_packets;
      continue;
    }
    if (spare_buffers_.empty()) spare_buffers_.emplace_back();
    queue_.push_back({packet->get_header(), now, std::move(spare_buffers_.back())});
    spare_buffers_.pop_back();
    queue_.back().payload.resize(packet->get_payload_size());
    packet->decrypt(key, queue_.back().payload);
  }
}

void Delivery::on_gap(Instant now, EpochId epoch, SequenceRange range) {
  flush_queue(now);
  counters_.gap_packets += range.get_size();
  events_.write_event("gap", describe_range(epoch, range));
  const Duration lateness = std::exchange(lateness_, {});
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  const std::string cause = lateness > 0s
                                ? fmt::format("the host ran this process {:.0f} ms late", to_milliseconds(lateness))
                                : "they did not arrive";
  spdlog::warn("packets {} to {} missed their slots, because {}; {} in total", range.begin, range.end - 1, cause,
               counters_.gap_packets);
}

void Delivery::on_late_packet(Duration lateness) {
  ++counters_.late_packets;
  lateness_ = std::max(lateness_, lateness);
}

void Delivery::on_epoch_changed(Instant now, EpochId epoch) {
  flush_queue(now);
  spdlog::info("the feed's publisher has restarted");
  events_.write_event("epoch_changed", {{"epoch", static_cast<uint64_t>(epoch)}});
}

void Delivery::on_signal_changed(Instant /*now*/, bool has_signal) {
  counters_.signal_loss_count += has_signal ? 0 : 1;
  spdlog::log(has_signal ? spdlog::level::info : spdlog::level::warn, "the signal is {}",
              has_signal ? "restored" : "lost");
  events_.write_event(has_signal ? "signal_restored" : "signal_lost");
}

Instant Delivery::poll(Instant now) {
  drop_packets(now, now - kWriteTimeout);
  if (now >= retry_time_) write_packets(now);
  if (record_time_ <= now) {
    write_record(false);
    record_time_ = now + kRecordInterval;
  }
  if (!queue_.empty()) return now + kRetryInterval;
  return std::min(record_time_, blocked_range_ ? retry_time_ : kNever);
}

void Delivery::finish(Instant now) {
  flush_queue(now);
  write_record(true);
  spdlog::info("delivery record: {} packets ({} bytes) released, {} in gaps, {} without a receiver",
               counters_.released_packets, counters_.released_bytes, counters_.gap_packets, counters_.unread_packets);
}

// A receiver that connects later starts at a keyframe, as a subscription does.
void Delivery::update_connection(Instant now) {
  if (output_.is_connected(now) == is_connected_) return;
  is_connected_ = !is_connected_;
  awaits_keyframe_ = true;
  spdlog::info("the output has {} receiver", is_connected_ ? "a" : "no");
  events_.write_event(is_connected_ ? "output_connected" : "output_disconnected");
}

void Delivery::write_packets(Instant now) {
  const bool has_dropped_packets = blocked_range_.has_value();
  report_blocked_range(now);
  if (queue_.empty() || !result_) return;
  payloads_.clear();
  for (const QueuedPacket& packet : queue_) payloads_.emplace_back(packet.payload);
  const Result<size_t> count = output_.write(now, payloads_);
  if (!count) result_ = tl::unexpected(count.error());
  if (count.value_or(0) == 0) {
    if (has_dropped_packets) retry_time_ = now + kBlockedRetryInterval;
    return;
  }
  if (!first_header_) {
    first_header_ = queue_.front().header;
    record_time_ = now + kRecordInterval;
    events_.write_event("started", describe_packet(*first_header_));
  }
  last_header_ = queue_[*count - 1].header;
  counters_.released_packets += *count;
  for (size_t index = 0; index < *count; ++index) {
    counters_.released_bytes += queue_.front().payload.size();
    remove_first_packet();
  }
}

void Delivery::drop_packets(Instant now, Instant latest_release_time) {
  for (; !queue_.empty() && queue_.front().release_time <= latest_release_time; remove_first_packet()) {
    const PacketHeader& header = queue_.front().header;
    if (blocked_range_ && blocked_range_->range.end != header.sequence) report_blocked_range(now);
    if (!blocked_range_) blocked_range_ = {header.epoch, {header.sequence, header.sequence}};
    ++blocked_range_->range.end;
    ++counters_.blocked_packets;
    ++counters_.gap_packets;
  }
}

void Delivery::remove_first_packet() {
  spare_buffers_.push_back(std::move(queue_.front().payload));
  queue_.pop_front();
}

void Delivery::report_blocked_range(Instant now) {
  if (!blocked_range_) return;
  EventFields fields = describe_range(blocked_range_->epoch, blocked_range_->range);
  fields["reason"] = "output_blocked";
  events_.write_event("gap", fields);
  if (now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn("the output is blocked or too slow; {} packets dropped in total", counters_.blocked_packets);
  }
  blocked_range_.reset();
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
                                          {"signal_loss_count", counters_.signal_loss_count}});
}

// Settles every queued packet, so that the next event follows them in stream order.
void Delivery::flush_queue(Instant now) {
  drop_packets(now, now - kWriteTimeout);
  write_packets(now);
  drop_packets(now, kNever);
  report_blocked_range(now);
}

}  // namespace feedrelay
