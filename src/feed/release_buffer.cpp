#include "feed/release_buffer.h"

#include <algorithm>
#include <array>

namespace feedrelay {
namespace {

// The promised 20 ms, less an allowance for the error of the clock offset.
constexpr Duration kMaxLateness = 18500us;
// After a long stall, some packet is always close to the limit, and the gap before it is there anyway.
constexpr Duration kLongStall = 40ms;
constexpr Duration kMaxLatenessAfterStall = 10ms;
// After a gap, further holes are likely to stay, and waiting for each would only make the releases late.
constexpr Duration kGapMemory = 1s;
constexpr Duration kCheckpointInterval = 200ms;
// Longer than the time between heartbeats, so that a silent encoder is not taken for a lost signal.
constexpr Duration kSignalTimeout = 400ms;
// Well below kMaxLateness, so that a shrinking delay makes no packet late.
constexpr Duration kMaxDelayStep = 8ms;
// Longer than any pause between the frames of a running encoder.
constexpr Duration kSourceTimeout = 500ms;
constexpr size_t kMaxRunPackets = 256;

}  // namespace

Instant ReleaseBuffer::poll(Instant now) {
  feed_.slew_delay(now, kMaxDelayStep);
  previous_timely_slot_ = first_timely_slot_;
  first_timely_slot_ =
      std::max(first_timely_slot_, now - (now - deadline_ > kLongStall ? kMaxLatenessAfterStall : kMaxLateness));
  Instant deadline = release_stream(now);
  const Epoch* epoch = find_current_epoch();
  if (epoch != nullptr) deadline = std::min(deadline, report_lost_tail(now, *epoch));
  deadline_ = std::min({deadline, update_signal(now, epoch), detect_silent_source(now, epoch)});
  return deadline_;
}

// Releases what is due, in the current epoch and then in its successors. Returns when to look again.
Instant ReleaseBuffer::release_stream(Instant now) {
  if (const Epoch* epoch = find_current_epoch()) {
    if (const Instant deadline = release_due_packets(now, *epoch); deadline != kNever) return deadline;
    if (epoch->get_last_slot() > now + lookahead_) return epoch->get_last_slot() - lead_;
  }
  return find_next_epoch(now);
}

// Enters the epoch of the first packet that is due and may start it. Returns when to look again.
Instant ReleaseBuffer::find_next_epoch(Instant now) {
  // A keyframe just before the first slot is not repaired, so a correction of the clock must not make it the first one.
  const Instant first_start_slot = feed_.demand.first_slot + (current_ ? 0ms : 2 * kClockNoise);
  Instant deadline = kNever;
  for (const auto& epoch : feed_.get_epochs()) {
    if (current_ && epoch->get_id() == current_->epoch) continue;
    const PacketRing& ring = epoch->get_ring();
    const auto left = std::find_if(left_positions_.begin(), left_positions_.end(),
                                   [&](const Position& position) { return position.epoch == epoch->get_id(); });
    const Sequence resume_sequence = left != left_positions_.end() ? left->next : get_first_sequence(*epoch);
    const Packet* expired = ring.find_last_before(epoch->get_timestamp(std::max(first_start_slot, first_timely_slot_)));
    const Sequence first = std::max(resume_sequence, expired != nullptr ? expired->get_header().sequence + 1 : 0);
    for (Sequence sequence = ring.find_held(first); sequence < ring.get_span().end;
         sequence = ring.find_held(sequence + 1)) {
      const Packet& packet = *ring.find(sequence);
      // Looking no further ahead keeps the scan short.
      if (epoch->get_slot(packet) > now + lookahead_) {
        deadline = std::min(deadline, epoch->get_slot(packet) - lead_);
        break;
      }
      if (!current_ && (!packet.get_header().is_keyframe || epoch->find_key(packet.get_header().timestamp) == nullptr))
        continue;
      enter_epoch(now, *epoch, current_ ? resume_sequence : sequence);
      return std::min(release_stream(now), now + kCheckpointInterval);
    }
  }
  return deadline;
}

// If the news of a takeover comes late, the first payloads of `epoch` have been released or reported already.
Sequence ReleaseBuffer::get_first_sequence(const Epoch& epoch) const {
  const EpochInfo& info = epoch.get_info();
  const bool is_past_cut = current_ && info.cut && info.cut->is_seamless && info.cut->epoch == current_->epoch &&
                           current_->next > info.cut->end;
  return info.first_sequence + (is_past_cut ? current_->next - info.cut->end : 0);
}

void ReleaseBuffer::enter_epoch(Instant now, Epoch& epoch, Sequence next) {
  std::erase_if(left_positions_, [&](const Position& position) { return position.epoch == epoch.get_id(); });
  if (current_) {
    const std::optional<EpochCut>& cut = epoch.get_info().cut;
    if (cut && cut->epoch == current_->epoch) report_gap(now, cut->end);
    if (left_positions_.size() > Feed::kMaxEpochCount) left_positions_.erase(left_positions_.begin());
    left_positions_.push_back(*current_);
    listener_.on_epoch_changed(now, epoch.get_id());
  }
  current_ = {epoch.get_id(), next};
  checkpoints_.clear();
  published_end_ = 0;
  epoch.start_slewing();
}

// Returns the slot of the next held packet, or kNever.
Instant ReleaseBuffer::release_due_packets(Instant now, const Epoch& epoch) {
  const PacketRing& ring = epoch.get_ring();
  ring.prefetch_index(current_->next, last_run_size_ + 8);
  std::array<const Packet*, kMaxRunPackets> run;
  for (Sequence sequence = ring.find_held(current_->next); sequence < ring.get_span().end;) {
    const Packet& first = *ring.find(sequence);
    const Instant slot = epoch.get_slot(first);
    // Releasing early across a hole would give up a packet that can still arrive in time.
    const Instant hole_deadline = now - gap_time_ > kGapMemory ? slot + kLateRepairTimeout : slot - lead_;
    if (sequence != current_->next && hole_deadline > now) return hole_deadline;
    if (slot > now + lookahead_) return slot - lead_;
    const MediaKey* key = epoch.find_key(first.get_header().timestamp);
    if (slot < first_timely_slot_ || key == nullptr) {
      // A slot that had passed at the previous poll was moved by a correction of the clock, not missed by the host.
      if (key != nullptr && slot >= previous_timely_slot_) listener_.on_late_packet(now - slot);
      const Sequence next_held = ring.find_held(sequence + 1);
      const bool ends_gap = next_held == ring.get_span().end || epoch.get_slot(*ring.find(next_held)) > now;
      if (ends_gap) report_gap(now, sequence + 1);
      sequence = next_held;
      continue;
    }
    report_gap(now, sequence);
    set_signal(now, true);
    record_source_packet(now);

    const WallTime key_end{kKeyPeriod * static_cast<int64_t>(get_key_generation(first.get_header().timestamp) + 1)};
    const WallTime last_due = std::min(epoch.get_timestamp(now + lookahead_), key_end - 1ns);
    size_t run_size = 0;
    for (const Packet* packet = &first;
         run_size < run.size() && packet != nullptr && packet->get_header().timestamp <= last_due;
         packet = ring.find(sequence + run_size)) {
      run[run_size++] = packet;
    }
    current_->next = sequence + run_size;
    last_run_size_ = run_size;
    last_release_time_ = now;
    is_in_gap_ = false;
    listener_.on_release(now, slot + kMaxLateness, {run.data(), run_size}, *key);
    sequence = ring.find_held(current_->next);
  }
  return kNever;
}

// Reports packets that heartbeats have announced and whose slots have passed, without waiting for a later packet.
Instant ReleaseBuffer::report_lost_tail(Instant now, const Epoch& epoch) {
  const Checkpoint newest{epoch.get_last_slot(), epoch.get_info().published_end};
  // A takeover has shortened the epoch.
  if (newest.end < published_end_) checkpoints_.clear();
  const bool has_news = std::exchange(published_end_, newest.end) != newest.end;
  if (!has_news && epoch.get_ring().find(current_->next) != nullptr) return kNever;
  if (newest.end > (checkpoints_.empty() ? current_->next : checkpoints_.back().end)) {
    const size_t count = checkpoints_.size();
    if (count >= 2 && checkpoints_[count - 1].slot - checkpoints_[count - 2].slot < kCheckpointInterval)
      checkpoints_.pop_back();
    checkpoints_.push_back(newest);
  }
  for (; !checkpoints_.empty(); checkpoints_.pop_front()) {
    const Checkpoint& checkpoint = checkpoints_.front();
    if (checkpoint.end <= current_->next) continue;
    if (epoch.get_ring().find(current_->next) != nullptr) break;
    if (checkpoint.slot + kMaxLateness > now) return checkpoint.slot + kMaxLateness;
    // The clock may have slewed since the checkpoint, so a held packet keeps its own slot.
    const Sequence held = epoch.get_ring().find_held(current_->next);
    report_gap(now, held < epoch.get_ring().get_span().end ? std::min(held, checkpoint.end) : checkpoint.end);
  }
  return kNever;
}

Instant ReleaseBuffer::update_signal(Instant now, const Epoch* epoch) {
  if (!current_) return kNever;
  // A silent encoder keeps the signal: its heartbeats go on, and they announce no packet.
  const bool is_complete = epoch != nullptr && epoch->get_ring().find(current_->next) != nullptr;
  const bool is_silent = epoch != nullptr && epoch->get_info().published_end <= current_->next;
  const Instant vouched_until = is_silent || (is_complete && !is_in_gap_)
                                    ? std::max(last_release_time_, epoch->get_last_slot())
                                    : last_release_time_;
  const Instant timeout = vouched_until + kSignalTimeout;
  if (now >= timeout) {
    set_signal(now, false);
  } else if (is_silent && epoch->get_last_slot() > now) {
    last_release_time_ = now;
    set_signal(now, true);
  }
  return has_signal_ ? timeout : kNever;
}

// The encoder is blamed only on proof: the publisher ran at this slot, and its next packet, if any, has a later one.
Instant ReleaseBuffer::detect_silent_source(Instant now, const Epoch* epoch) {
  Duration timeout = kSourceTimeout;
  if (!current_) {
    epoch = feed_.find_newest_epoch();
    if (epoch == nullptr) return kNever;
    const Sequence end = epoch->get_info().published_end;
    if (std::exchange(published_end_, end) != end || source_packet_time_ == kNever) record_source_packet(now);
    // Until then, the slot of a published packet may be ahead.
    timeout += feed_.get_parameters().delay;
  }
  if (is_source_silent_ || epoch == nullptr) return kNever;
  if (now < source_packet_time_ + timeout) return source_packet_time_ + timeout;
  const Sequence next = current_ ? current_->next : published_end_;
  const Packet* next_packet = epoch->get_ring().find(next);
  is_source_silent_ = next_packet != nullptr ? epoch->get_slot(*next_packet) > now + lookahead_
                                             : epoch->get_info().published_end <= next && epoch->get_last_slot() > now;
  if (is_source_silent_) listener_.on_source_changed(now, true);
  return kNever;
}

void ReleaseBuffer::record_source_packet(Instant now) {
  source_packet_time_ = now;
  if (std::exchange(is_source_silent_, false)) listener_.on_source_changed(now, false);
}

void ReleaseBuffer::report_gap(Instant now, Sequence end) {
  if (end <= current_->next) return;
  record_source_packet(now);
  listener_.on_gap(now, current_->epoch, {current_->next, end});
  current_->next = end;
  is_in_gap_ = true;
  gap_time_ = now;
}

void ReleaseBuffer::set_signal(Instant now, bool has_signal) {
  if (has_signal == has_signal_) return;
  has_signal_ = has_signal;
  listener_.on_signal_changed(now, has_signal);
}

}  // namespace feedrelay
