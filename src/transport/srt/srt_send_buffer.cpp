#include "transport/srt/srt_send_buffer.h"

#include <algorithm>

#include "core/base/error.h"

namespace feedrelay {
namespace {

constexpr size_t kTsPacketBytes = 188;
// A receiver acknowledges every 10 ms, and repeats its loss reports at least 20 ms apart.
constexpr Duration kFeedbackDelay = 30ms;
// How long an acknowledgement may wait in the socket of a host that is running.
constexpr Duration kMaxReadDelay = 1s;
// Each new packet earns one retransmission, so loss reports can at most double a receiver's traffic.
constexpr int kMaxRepairCredit = 4096;
// For a sparse stream, whose few packets may each need several.
constexpr int kInitialRepairCredit = 32;
// A full window opens only when the receiver gets a packet, so one is sent beyond it this often. libsrt closes the
// connection at a packet that does not fit in its buffer, so the window leaves room for those of an idle timeout.
constexpr Duration kWindowProbeInterval = 100ms;
constexpr uint32_t kWindowReserve = 64;

}  // namespace

void SrtSendBuffer::add_payload(SrtPayload payload, Instant send_time, Instant due_time, int64_t index,
                                std::optional<Duration> stream_time) {
  const size_t size = payload->size();
  FEEDRELAY_CHECK(size <= UINT16_MAX);
  Entry entry{std::move(payload), due_time,         send_time, index,
              stream_time,        payload_count_++, 0,         static_cast<uint16_t>(size)};
  if (size == 0) return;  // SRT has no empty packets.
  count_unwritten(entry, 1);
  if (size <= max_payload_bytes_) return waiting_.push_back(std::move(entry));
  if (index != kNoIndex) return count_loss(entry, counters_.blocked_payloads);
  const bool can_align = size % kTsPacketBytes == 0 && max_payload_bytes_ >= kTsPacketBytes;
  const size_t part_bytes = can_align ? max_payload_bytes_ / kTsPacketBytes * kTsPacketBytes : max_payload_bytes_;
  for (size_t offset = 0; offset < size; offset += part_bytes) {
    entry.offset = static_cast<uint16_t>(offset);
    entry.size = static_cast<uint16_t>(std::min(part_bytes, size - offset));
    waiting_.push_back(entry);
  }
}

// A receiver also acknowledges what it has given up, when its time has come. So an acknowledgement from after that time
// proves nothing about a packet that was in doubt, or that followed the last feedback.
void SrtSendBuffer::acknowledge(Instant arrival_time, int64_t end_index, std::optional<uint32_t> free_window) {
  // A member of a group also acknowledges what it has got from the others.
  end_index = std::min(end_index, next_index_);
  if (end_index < acknowledged_index_) return;
  acknowledged_index_ = end_index;
  // A member that joins a group is first acknowledged when the caller has output the earlier packets of the others.
  const bool is_joining = !sent_.empty() && sent_.front().stream_time && !has_acknowledgement_;
  if (free_window) free_window_ = std::min(*free_window, flow_window_);
  for (; !sent_.empty() && sent_.front().index < end_index; sent_.pop_front()) {
    const Entry& entry = sent_.front();
    const bool is_in_doubt = (entry.is_in_doubt && !is_joining) || feedback_time_ < entry.send_time;
    has_acknowledgement_ = true;
    // This host has sent it too late for any receiver to acknowledge it in time.
    const bool is_late =
        entry.send_count == 1 && !entry.was_blocked && entry.due_time - entry.send_time < get_acknowledgement_timeout();
    if (is_in_doubt && arrival_time - timing.one_way_delay > entry.due_time)
      count_loss(entry, is_late ? counters_.late_payloads : counters_.unconfirmed_payloads);
    if (entry.offset + entry.size == entry.payload->size() && last_lost_payload_ != entry.payload_number)
      count_unwritten(entry, -1);
  }
}

size_t SrtSendBuffer::report_loss(Instant now, Instant arrival_time, int64_t begin_index, int64_t end_index) {
  const size_t begin = find_position(begin_index);
  size_t position = begin;
  for (; position < sent_.size() && sent_[position].index < end_index; ++position) {
    Entry& entry = sent_[position];
    entry.is_in_doubt = true;
    // An earlier report was sent before the last retransmission could arrive.
    const bool is_current = entry.send_count == 1 || arrival_time - entry.send_time >= timing.round_trip;
    if (is_current && can_arrive(now, entry)) queue_repair(entry);
  }
  return position - begin;
}

void SrtSendBuffer::expire_packets(Instant now, bool is_blocked) {
  const bool blames_receiver = std::exchange(was_blocked_, is_blocked) || is_blocked;
  for (; !waiting_.empty() && !can_arrive(now, waiting_.front()); waiting_.pop_front())
    count_loss(waiting_.front(), blames_receiver ? counters_.blocked_payloads : counters_.late_payloads);
  const Duration timeout = get_acknowledgement_timeout();
  // After a stall of any length, this host has yet to read the acknowledgements.
  if (now - std::exchange(expiry_check_time_, now) > kMaxReadDelay) stall_end_time_ = now;
  while (!sent_.empty() && std::max(sent_.front().due_time, stall_end_time_) + timeout + kMaxReadDelay < now) {
    count_loss(sent_.front(), counters_.unconfirmed_payloads);
    sent_.pop_front();
  }

  // Only a later packet reveals a loss to the receiver, and not every receiver repeats its reports.
  if (sent_.empty() || now - timeout_repair_time_ < timeout) return;
  for (Entry* entry : {&sent_.front(), &sent_.back()}) {
    if (now - entry->send_time < timeout || !can_arrive(now, *entry)) continue;
    entry->is_in_doubt |= entry == &sent_.front();
    timeout_repair_time_ = now;
    repair_credit_ = std::max(repair_credit_, 0) + 1;
    queue_repair(*entry);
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
    if (!can_arrive(now, entry)) continue;
    // With little time for further rounds, a copy replaces one.
    const bool is_urgent = entry.due_time - now < 3 * get_acknowledgement_timeout();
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
    remaining = (sent_[position].due_time - now) / 4;
  if (!waiting_.empty() && waiting_.front().send_time <= now && !was_blocked_) {
    const Entry& oldest = waiting_.front();
    count += std::ranges::partition_point(waiting_, [&](const Entry& entry) { return entry.send_time <= now; }) -
             waiting_.begin();
    remaining = std::min(remaining, oldest.send_time + (oldest.due_time - oldest.send_time) / 4 - now);
  }
  if (count == 0 || remaining == Duration::max()) return std::nullopt;
  return std::max<Duration>(remaining, 0s) * static_cast<int64_t>(burst_size) / count;
}

void SrtSendBuffer::abandon_packets(Instant now) {
  for (const Entry& entry : sent_) {
    if (entry.due_time < now) count_loss(entry, counters_.unconfirmed_payloads);
  }
  sent_.clear();
  waiting_.clear();
}

int64_t SrtSendBuffer::find_first_pending_index(Instant now) const {
  const auto first = std::ranges::partition_point(sent_, [&](const Entry& entry) { return entry.due_time < now; });
  return first != sent_.end() ? first->index : next_index_;
}

bool SrtSendBuffer::has_window(Instant now, int64_t index) const {
  const int64_t excess = index - acknowledged_index_ - free_window_;
  return excess < -int64_t{std::min(kWindowReserve, flow_window_ / 4)} ||
         now - first_transmission_time_ >= kWindowProbeInterval;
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

void SrtSendBuffer::count_loss(const Entry& entry, uint64_t& counter) {
  if (std::exchange(last_lost_payload_, entry.payload_number) == entry.payload_number) return;
  ++counter;
}

void SrtSendBuffer::count_unwritten(const Entry& entry, int change) {
  counters_.unwritten_payloads += static_cast<uint64_t>(change);
  counters_.unwritten_bytes += static_cast<uint64_t>(change) * entry.payload->size();
}

}  // namespace feedrelay
