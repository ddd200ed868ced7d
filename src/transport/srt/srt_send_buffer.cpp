#include "transport/srt/srt_send_buffer.h"

#include <algorithm>

#include "core/base/error.h"

namespace feedrelay {
namespace {

using Kind = SrtLoss::Kind;

constexpr size_t kTsPacketBytes = 188;
// A receiver acknowledges every 10 ms, and repeats its loss reports at least 20 ms apart.
constexpr Duration kFeedbackDelay = 30ms;
// Each new packet earns one retransmission, so loss reports can at most double a receiver's traffic.
constexpr int kMaxRepairCredit = 4096;
// For a sparse stream, whose few packets may each need several.
constexpr int kInitialRepairCredit = 32;
// A full window opens only when the receiver gets a packet, so one is sent beyond it this often. libsrt closes the
// connection at a packet that does not fit in its buffer, so the window leaves room for those of an idle timeout.
constexpr Duration kWindowProbeInterval = 100ms;
constexpr uint32_t kWindowReserve = 64;
// Of a receiver that skips no packet: bounds the buffer, and outlasts any outage that the connection survives.
constexpr Duration kMaxPacketLateness = 2 * kSrtIdleTimeout;
// Such a receiver's overdue packets are spread over this time.
constexpr Duration kOverdueRepairTime = 100ms;

}  // namespace

void SrtSendBuffer::add_payload(SrtPayload payload, Instant send_time, Instant due_time, int64_t index,
                                std::optional<Duration> stream_time) {
  const size_t size = payload->size();
  FEEDRELAY_CHECK(size <= UINT16_MAX);
  Entry entry{std::move(payload), due_time,         send_time, index,
              stream_time,        payload_count_++, 0,         static_cast<uint16_t>(size)};
  if (size == 0) return;  // SRT has no empty packets.
  ++counters_.unwritten_payloads;
  counters_.unwritten_bytes += size;
  const size_t max_bytes = index != kNoIndex ? max_payload_bytes_ : std::min(max_payload_bytes_, kSrtLivePayloadBytes);
  if (size <= max_bytes) return waiting_.push_back(std::move(entry));
  if (index != kNoIndex) return count_loss(entry, Kind::kReceiverFull);
  const bool can_align = size % kTsPacketBytes == 0 && max_bytes >= kTsPacketBytes;
  const size_t part_bytes = can_align ? max_bytes / kTsPacketBytes * kTsPacketBytes : max_bytes;
  for (size_t offset = 0; offset < size; offset += part_bytes) {
    entry.offset = static_cast<uint16_t>(offset);
    entry.size = static_cast<uint16_t>(std::min(part_bytes, size - offset));
    waiting_.push_back(entry);
  }
}

void SrtSendBuffer::acknowledge(Instant arrival_time, int64_t end_index, std::optional<uint32_t> free_window) {
  // A member of a group also acknowledges what it has got from the others.
  end_index = std::min(end_index, next_index_);
  if (end_index < acknowledged_index_) return;
  acknowledged_index_ = end_index;
  Confirmation confirmation;
  const bool has_progress = !sent_.empty() && sent_.front().index < end_index;
  for (; !sent_.empty() && sent_.front().index < end_index; sent_.pop_front()) {
    const Entry& entry = sent_.front();
    if (const std::optional<Kind> loss = find_loss(entry, arrival_time - timing.one_way_delay))
      count_loss(entry, *loss);
    if (entry.offset + entry.size < entry.payload->size() || last_lost_payload_ == entry.payload_number) continue;
    confirmation = {entry.due_time, confirmation.payload_count + 1, confirmation.byte_count + entry.payload->size()};
  }
  has_acknowledgement_ |= has_progress;
  if (has_progress) progress_time_ = arrival_time;
  if (free_window) free_window_ = std::min(*free_window, flow_window_);
  counters_.unwritten_payloads -= confirmation.payload_count;
  counters_.unwritten_bytes -= confirmation.byte_count;
  while (!confirmations_.empty() && confirmations_.front().due_time <= arrival_time) confirmations_.pop_front();
  if (confirmation.payload_count > 0) confirmations_.push_back(confirmation);
}

// A member that joins a group is first acknowledged when the caller has output the earlier packets of the others.
bool SrtSendBuffer::is_joining() const { return !sent_.empty() && sent_.front().stream_time && !has_acknowledgement_; }

// A receiver also acknowledges what it has given up, when its time has come. So an acknowledgement from after that time
// proves nothing about a packet that was in doubt, or that followed the last feedback.
std::optional<Kind> SrtSendBuffer::find_loss(const Entry& entry, Instant acknowledgement_time) const {
  const bool was_overdue = entry.index < overdue_end_index_;
  if (acknowledgement_time <= entry.due_time && !was_overdue) return std::nullopt;
  if (entry.is_reported && !is_joining()) {
    // Its first transmission left no time for another.
    const bool is_late =
        entry.send_count == 1 && !entry.was_blocked && entry.due_time - entry.send_time < get_acknowledgement_timeout();
    return is_late ? Kind::kLate : classify_shortage();
  }
  const bool is_in_doubt = was_overdue || (entry.has_timed_out && !is_joining()) || feedback_time_ < entry.send_time;
  return is_in_doubt ? std::optional(Kind::kUnconfirmed) : std::nullopt;
}

// Only the receiver's own word shows that it is at fault, and not the link.
Kind SrtSendBuffer::classify_shortage() const {
  return free_window_ <= get_window_reserve() ? Kind::kReceiverFull : Kind::kLink;
}

size_t SrtSendBuffer::report_loss(Instant now, Instant arrival_time, int64_t begin_index, int64_t end_index) {
  const size_t begin = find_position(begin_index);
  size_t position = begin;
  for (; position < sent_.size() && sent_[position].index < end_index; ++position) {
    Entry& entry = sent_[position];
    entry.is_reported = true;
    // An earlier report was sent before the last retransmission could arrive.
    const bool is_current = entry.send_count == 1 || arrival_time - entry.send_time >= timing.round_trip;
    if (is_current && is_repairable(now, entry)) queue_repair(entry);
  }
  return position - begin;
}

void SrtSendBuffer::find_overdue_packets(Instant input_time) {
  if (is_joining()) return;
  const Instant overdue_time = input_time - get_acknowledgement_timeout();
  for (size_t position = find_position(overdue_end_index_);
       position < sent_.size() && sent_[position].due_time < overdue_time; ++position) {
    add_loss(sent_[position], Kind::kOverdue);
    overdue_end_index_ = sent_[position].index + 1;
  }
}

void SrtSendBuffer::expire_packets(Instant now, Instant input_time, bool is_blocked) {
  find_overdue_packets(input_time);
  // Until then a loss report may tell what has become of them.
  for (; drops_late_packets_ && !sent_.empty() && sent_.front().due_time + kSrtIdleTimeout < input_time;
       sent_.pop_front())
    count_loss(sent_.front(), classify_shortage());
  const bool has_waited = std::exchange(was_blocked_, is_blocked) || is_blocked;
  for (; !waiting_.empty() && !can_arrive(now, waiting_.front()); waiting_.pop_front())
    count_loss(waiting_.front(), has_waited ? classify_shortage() : Kind::kLate);

  if (!repeats_loss_reports_) queue_unacknowledged_packets(now);
  // Only a later packet reveals a loss to the receiver.
  const Duration timeout = get_acknowledgement_timeout();
  if (sent_.empty() || now - timeout_repair_time_ < timeout) return;
  for (Entry* entry : {&sent_.front(), &sent_.back()}) {
    if (now - entry->send_time < timeout || !is_repairable(now, *entry)) continue;
    entry->has_timed_out |= entry == &sent_.front();
    timeout_repair_time_ = now;
    repair_credit_ = std::max(repair_credit_, 0) + 1;
    queue_repair(*entry);
  }
}

// The receiver reports each loss once, and that report or the retransmission may be lost. So, like libsrt, this sends
// all unacknowledged packets again when the acknowledgements stall, or stop at a packet that was not reported.
void SrtSendBuffer::queue_unacknowledged_packets(Instant now) {
  const Duration timeout = get_acknowledgement_timeout();
  if (now - scan_time_ < timeout / 2) return;
  scan_time_ = now;
  const auto needs_repair = [&](const Entry& entry) {
    return now - entry.send_time >= timeout && is_repairable(now, entry);
  };
  // The link may be cut unless feedback has arrived since the last round, so the credit for one more round is kept.
  const int64_t count = std::ranges::count_if(sent_, needs_repair);
  const bool is_blind_round = count > 0 && (!sent_.front().is_reported || now - progress_time_ >= timeout) &&
                              (feedback_time_ > blind_repair_time_ || repair_credit_ >= count + std::ssize(sent_));
  if (is_blind_round) blind_repair_time_ = now;
  for (Entry& entry : sent_) {
    if (!needs_repair(entry) || !(entry.is_reported || is_blind_round)) continue;
    entry.has_timed_out = true;
    queue_repair(entry);
  }
}

void SrtSendBuffer::take_transmissions(Instant now, size_t max_count, std::optional<SrtKeyIndex> key,
                                       std::vector<Transmission>& output) {
  const size_t end_size = output.size() + max_count;
  for (; !repair_queue_.empty() && repair_credit_ > 0 && output.size() < end_size; repair_queue_.pop_front()) {
    const size_t position = find_position(repair_queue_.front());
    if (position == sent_.size() || sent_[position].index != repair_queue_.front()) continue;
    Entry& entry = sent_[position];
    entry.is_repair_queued = false;
    if (!is_repairable(now, entry)) continue;
    // With little time for further rounds, a copy replaces one.
    const bool is_urgent = can_arrive(now, entry) && entry.due_time - now < 3 * get_acknowledgement_timeout();
    const int count = is_urgent && repair_credit_ > 1 + std::ssize(repair_queue_) ? 2 : 1;
    output.insert(output.end(), static_cast<size_t>(count), {&entry, true});
    repair_credit_ -= count;
    counters_.retransmitted_packets += static_cast<uint64_t>(count);
    entry.send_time = now;
    entry.send_count = 2;
  }
  for (; !waiting_.empty() && waiting_.front().send_time <= now && output.size() < end_size; waiting_.pop_front()) {
    Entry& entry = waiting_.front();
    const int64_t index = entry.index != kNoIndex ? entry.index : next_index_;
    if (counters_.sent_packets == 0) {
      next_index_ = acknowledged_index_ = index;
      repair_credit_ = kInitialRepairCredit;
    }
    FEEDRELAY_CHECK(index >= next_index_);
    if (!has_window(now, index)) {
      was_blocked_ = true;
      full_window_time_ = now;
      return;
    }
    entry.index = index;
    entry.was_blocked = full_window_time_ >= entry.send_time;
    entry.send_time = first_transmission_time_ = now;
    entry.send_count = 1;
    entry.key = key;
    next_index_ = index + 1;
    ++counters_.sent_packets;
    repair_credit_ = std::min(repair_credit_ + 1, kMaxRepairCredit);
    output.push_back({&sent_.emplace_back(std::move(entry))});
  }
}

std::optional<Duration> SrtSendBuffer::get_burst_interval(Instant now, size_t burst_size) const {
  auto count = static_cast<int64_t>(std::min(repair_queue_.size(), static_cast<size_t>(std::max(repair_credit_, 0))));
  Duration remaining = Duration::max();
  if (const size_t position = count > 0 ? find_position(repair_queue_.front()) : sent_.size(); position < sent_.size())
    remaining = drops_late_packets_ || can_arrive(now, sent_[position]) ? (sent_[position].due_time - now) / 4
                                                                        : kOverdueRepairTime;
  if (!waiting_.empty() && waiting_.front().send_time <= now && !was_blocked_) {
    const Entry& oldest = waiting_.front();
    count += std::ranges::partition_point(waiting_, [&](const Entry& entry) { return entry.send_time <= now; }) -
             waiting_.begin();
    remaining = std::min(remaining, oldest.send_time + (oldest.due_time - oldest.send_time) / 4 - now);
  }
  if (count == 0 || remaining == Duration::max()) return std::nullopt;
  return std::max<Duration>(remaining, 0s) * static_cast<int64_t>(burst_size) / count;
}

void SrtSendBuffer::abandon_packets(Instant end_time) {
  for (const Entry& entry : sent_) {
    // A later one's acknowledgement may be under way.
    if (entry.due_time < end_time && entry.index < overdue_end_index_) count_loss(entry, classify_shortage());
  }
  for (const Confirmation& confirmation : std::exchange(confirmations_, {})) {
    if (confirmation.due_time <= end_time) continue;
    counters_.unwritten_payloads += confirmation.payload_count;
    counters_.unwritten_bytes += confirmation.byte_count;
  }
  sent_.clear();
  waiting_.clear();
}

int64_t SrtSendBuffer::find_first_repairable_index(Instant now, int64_t begin_index) const {
  const auto first = std::ranges::partition_point(sent_, [&](const Entry& entry) {
    return drops_late_packets_ ? entry.due_time < now : entry.index < begin_index;
  });
  return first != sent_.end() ? first->index : next_index_;
}

bool SrtSendBuffer::has_acknowledgement_timed_out(Instant input_time) const {
  return !drops_late_packets_ && !sent_.empty() && sent_.front().due_time + kMaxPacketLateness < input_time;
}

uint32_t SrtSendBuffer::get_window_reserve() const { return std::min(kWindowReserve, flow_window_ / 4); }

bool SrtSendBuffer::has_window(Instant now, int64_t index) const {
  const int64_t excess = index - acknowledged_index_ - free_window_;
  return excess < -int64_t{get_window_reserve()} || now - first_transmission_time_ >= kWindowProbeInterval;
}

Duration SrtSendBuffer::get_acknowledgement_timeout() const {
  return timing.round_trip + 4 * timing.round_trip_variation + kFeedbackDelay;
}

// Of the first sent packet from `index` on.
size_t SrtSendBuffer::find_position(int64_t index) const {
  if (sent_.empty() || index <= sent_.front().index) return 0;
  const auto position = static_cast<size_t>(index - sent_.front().index);
  if (position < sent_.size() && sent_[position].index == index) return position;
  return static_cast<size_t>(std::ranges::lower_bound(sent_, index, {}, &Entry::index) - sent_.begin());
}

void SrtSendBuffer::queue_repair(Entry& entry) {
  if (!std::exchange(entry.is_repair_queued, true)) repair_queue_.push_back(entry.index);
}

void SrtSendBuffer::add_loss(const Entry& entry, Kind kind) {
  if (losses_.empty() || losses_.back().kind != kind) losses_.push_back({kind, entry.due_time, entry.due_time});
  losses_.back().last_due_time = std::max(losses_.back().last_due_time, entry.due_time);
  ++losses_.back().payload_count;
}

void SrtSendBuffer::count_loss(const Entry& entry, Kind kind) {
  if (std::exchange(last_lost_payload_, entry.payload_number) == entry.payload_number) return;
  add_loss(entry, kind);
  ++(kind == Kind::kLate     ? counters_.late_payloads
     : entry.send_count == 0 ? counters_.blocked_payloads
                             : counters_.unconfirmed_payloads);
}

}  // namespace feedrelay
