#include "core/feed/release_buffer.h"

#include <algorithm>
#include <array>

#include "core/base/prefetch.h"
#include "core/feed/takeover_overlap.h"

namespace feedrelay {
namespace {

// After a long stall, some packet is always close to the limit, and the gap before it is there anyway.
constexpr Duration kLongStall = 40ms;
constexpr Duration kMaxLatenessAfterStall = 10ms;
// After a gap, further holes are likely to stay, and waiting for each would only make the releases late.
constexpr Duration kGapMemory = 1s;
constexpr Duration kCheckpointInterval = 200ms;
// An epoch whose next packet is due this soon is entered with that packet.
constexpr Duration kFirstPacketTimeout = 100ms;
// Well below kMaxReleaseLateness, so that a shrinking delay makes no packet late.
constexpr Duration kMaxDelayStep = 8ms;
constexpr size_t kMaxRunPackets = 256;
// What a slow host takes to decrypt a packet and to send it to a decoder.
constexpr Duration kWriteTime = 4us;
// Both leave about half of the tolerance for a stall of the host, and for the error of the clock offset.
constexpr Duration kMaxWriteLateness = 9ms;
constexpr Duration kMaxBurstLead = 10ms;
constexpr uint64_t kMinBurstPackets = kMaxWriteLateness / kWriteTime;
constexpr uint64_t kBurstSampleStride = kMaxBurstLead / kWriteTime / 5;
// No frame is longer than this much of its feed.
constexpr Duration kMaxFrameDuration = 250ms;

Instant round_up(Instant time, Duration period) {
  return period > 0s ? time + (period - time.time_since_epoch() % period) % period : time;
}

// One thread writes the packets one after another. Returns how much earlier it has to start with `first`, so that the
// end of a very large frame is on time too.
Duration get_burst_lead(const Epoch& epoch, const PacketHeader& first) {
  Duration lead{};
  if (epoch.get_wire_rate().get_bytes(kMaxFrameDuration) < kMinBurstPackets * kMaxPayloadBytes) return lead;
  for (uint64_t count = kMinBurstPackets + kBurstSampleStride;; count += kBurstSampleStride) {
    const Duration excess = kWriteTime * static_cast<int64_t>(count) - kMaxWriteLateness;
    if (excess > kMaxBurstLead) return lead;
    if (const Packet* packet = epoch.get_ring().find(first.sequence + count))
      lead = std::max(lead, excess - std::max<Duration>(packet->get_header().timestamp - first.timestamp, 0s));
  }
}

// Whatever the receiver's latency, the network keeps most of the current delay for its own repairs.
Duration get_hole_lead(const EarlyRelease& early_release, const Feed& feed) {
  return std::min(early_release.hole_lead, feed.get_parameters().delay / 6);
}

}  // namespace

Instant ReleaseBuffer::poll(Instant now) {
  feed_.slew_delay(now, kMaxDelayStep);
  if (early_release_ && early_start_slot_ == kLongAgo && feed_.demand.first_slot != kNever)
    early_start_slot_ = now + early_release_->lead;
  previous_timely_slot_ = first_timely_slot_;
  first_timely_slot_ =
      std::max(first_timely_slot_, now - (now - deadline_ > kLongStall ? kMaxLatenessAfterStall : kMaxReleaseLateness));
  Instant deadline = release_stream(now);
  const Epoch* epoch = find_current_epoch();
  if (epoch != nullptr) deadline = std::min(deadline, report_lost_tail(now, *epoch));
  if (current_ && last_slot_ < now) report_ended_epoch(now);
  deadline_ = std::min(deadline, current_ ? signal_.poll(now, epoch, current_->next) : signal_.poll_before_start(now));
  return deadline_;
}

std::optional<StreamPosition> ReleaseBuffer::finish(Instant now) {
  if (!current_) return std::nullopt;
  if (last_slot_ < now) {
    enter_skipped_epochs(now, {.last_slot = now - kMaxReleaseLateness});
    report_ended_epoch(now);
  }
  if (const Epoch* epoch = find_current_epoch()) {
    const bool is_source_idle = epoch->get_info().published_end <= current_->next && epoch->get_last_slot() >= now;
    if (is_source_idle || epoch->get_ring().find(current_->next) != nullptr) return std::nullopt;
  }
  return StreamPosition{current_->epoch, current_->next};
}

void ReleaseBuffer::prefetch_packets() const {
  const Epoch* epoch = find_current_epoch();
  if (epoch == nullptr) return;
  epoch->get_ring().prefetch_index(current_->next, last_run_size_ + 8);
  prefetch_bytes(epoch->get_info().keys.data(), epoch->get_info().keys.size() * sizeof(KeyGeneration));
}

// Releases what is due, in the current epoch and then in its successors. Returns when to look again.
Instant ReleaseBuffer::release_stream(Instant now) {
  if (const Epoch* epoch = find_current_epoch()) {
    last_slot_ = epoch->get_last_slot();
    if (const Instant deadline = release_due_packets(now, *epoch); deadline != kNever) return deadline;
    if (last_slot_ > now + lookahead_) {
      // The remaining heartbeats of a silent publisher must not cost its successor a packet.
      const bool is_complete = epoch->get_info().published_end <= current_->next;
      const Instant deadline = last_slot_ - lead_;
      return std::min(deadline, is_complete ? find_next_epoch(now, last_slot_) : kNever);
    }
  }
  return find_next_epoch(now, kLongAgo);
}

// Enters the epoch of the first packet that is due and may start it, or else one whose publisher ran at this slot.
// Ignores the epochs that end before `min_last_slot`. Returns when to look again.
Instant ReleaseBuffer::find_next_epoch(Instant now, Instant min_last_slot) {
  Candidate first_packet;
  Candidate first_heartbeat;
  for (const auto& epoch : feed_.get_epochs()) {
    if ((current_ && epoch->get_id() == current_->epoch) || epoch->get_last_slot() < min_last_slot) continue;
    const Candidate packet = find_first_packet(now, *epoch);
    if (packet.time < first_packet.time) first_packet = packet;
    const Instant time = std::max(epoch->get_start_slot(), last_slot_ + kMaxReleaseLateness);
    if (current_ && epoch->get_last_slot() > std::max(time, now) && time < first_heartbeat.time)
      first_heartbeat = {time, epoch.get()};
  }
  const bool awaits_packet =
      first_packet.time <= std::max(now + lookahead_, std::max(first_heartbeat.time, now) + kFirstPacketTimeout);
  const Candidate& candidate = awaits_packet ? first_packet : first_heartbeat;
  if (candidate.epoch == nullptr) return kNever;
  if (candidate.time > now + (awaits_packet ? lookahead_ : 0s)) return candidate.time - (awaits_packet ? lead_ : 0s);

  const EpochSummary successor = candidate.epoch->get_summary();
  if (current_) enter_skipped_epochs(now, successor);
  enter_epoch(now, successor, current_ ? get_resume_sequence(successor) : candidate.next);
  candidate.epoch->start_slewing();
  return std::min(release_stream(now), now + kCheckpointInterval);
}

// The first packet of `epoch` that may start it, or the first one that is not due.
ReleaseBuffer::Candidate ReleaseBuffer::find_first_packet(Instant now, Epoch& epoch) const {
  // A keyframe just before the first slot is not repaired, so a correction of the clock must not make it the first one.
  const Instant first_start_slot =
      std::max(feed_.demand.first_slot, early_start_slot_) + (current_ ? 0ms : 2 * kClockNoise);
  const PacketRing& ring = epoch.get_ring();
  // What a stall has made late since the end of the current epoch has to be reported before it expires.
  const Instant first_slot =
      current_ ? std::clamp(last_slot_, previous_timely_slot_, first_timely_slot_) : first_timely_slot_;
  const Packet* expired = ring.find_last_before(epoch.get_timestamp(std::max(first_start_slot, first_slot)));
  const Sequence first =
      std::max(get_resume_sequence(epoch.get_summary()), expired != nullptr ? expired->get_header().sequence + 1 : 0);
  for (Sequence sequence = ring.find_held(first); sequence < ring.get_span().end;
       sequence = ring.find_held(sequence + 1)) {
    const PacketHeader& header = ring.find(sequence)->get_header();
    const Instant time = epoch.get_slot(header.timestamp) - (early_release_ ? 0s : get_burst_lead(epoch, header));
    // Looking no further ahead keeps the scan short.
    if (current_ || time > now + lookahead_ || (header.is_keyframe && epoch.find_key(header.timestamp) != nullptr))
      return {time, &epoch, sequence};
  }
  return {};
}

// If the news of a takeover comes late, the first payloads of `epoch` have been released or reported already.
Sequence ReleaseBuffer::get_resume_sequence(const EpochSummary& epoch) const {
  const auto left = std::ranges::find(left_positions_, epoch.id, &Position::epoch);
  if (left != left_positions_.end()) return left->next;
  const Epoch* held = feed_.find_epoch(epoch.id);
  const bool cuts_other_epoch = current_ && epoch.cut && epoch.cut->epoch != current_->epoch;
  const std::optional<EpochCut>& cut = cuts_other_epoch && held != nullptr ? held->get_info().inherited_cut : epoch.cut;
  const bool is_past_cut =
      current_ && cut && cut->is_seamless && cut->epoch == current_->epoch && current_->next > cut->end;
  if (!is_past_cut) return epoch.published.begin;
  const Sequence counted = epoch.published.begin + current_->next - cut->end;
  const Epoch* replaced = find_current_epoch();
  if (cuts_other_epoch || held == nullptr || replaced == nullptr) return counted;
  return find_continuation(*replaced, current_->next, *held, counted);
}

// The first epoch that has ended since the current one did, and has packets that are neither released nor reported.
std::optional<EpochSummary> ReleaseBuffer::find_skipped_epoch(Instant now, const EpochSummary& successor) const {
  // The successor of a takeover carries the input from the cut on, whoever else has claimed the feed.
  if (successor.cut && successor.cut->epoch == current_->epoch) return std::nullopt;
  std::optional<EpochSummary> first;
  const auto consider_epoch = [&](EpochId id) {
    if (id == current_->epoch || id == successor.id) return;
    const std::optional<EpochSummary> epoch = feed_.find_summary(id);
    if (epoch && epoch->last_slot > last_slot_ && epoch->last_slot <= std::min(now + lookahead_, successor.last_slot) &&
        (!first || epoch->last_slot < first->last_slot) && epoch->published.end > get_resume_sequence(*epoch))
      first = epoch;
  };
  for (const auto& epoch : feed_.get_epochs()) consider_epoch(epoch->get_id());
  for (const EpochHistory::Entry& entry : feed_.history.get_entries()) {
    if (entry.summary.last_slot > last_slot_) consider_epoch(entry.summary.id);
  }
  return first;
}

void ReleaseBuffer::enter_skipped_epochs(Instant now, const EpochSummary& successor) {
  // In a blackout, the heartbeats of the current epoch stopped arriving before it ended.
  if (const std::optional<EpochSummary> current = feed_.find_summary(current_->epoch))
    last_slot_ = std::max(last_slot_, current->last_slot);
  while (const std::optional<EpochSummary> skipped = find_skipped_epoch(now, successor)) {
    enter_epoch(now, *skipped, get_resume_sequence(*skipped));
    if (const Epoch* epoch = find_current_epoch()) release_due_packets(now, *epoch);
  }
}

void ReleaseBuffer::enter_epoch(Instant now, const EpochSummary& epoch, Sequence next) {
  std::erase_if(left_positions_, [&](const Position& position) { return position.epoch == epoch.id; });
  if (current_) leave_epoch(now, epoch);
  current_ = {epoch.id, next};
  last_slot_ = epoch.last_slot;
  checkpoints_.clear();
  published_end_ = 0;
  signal_.record_epoch_change(now);
}

void ReleaseBuffer::leave_epoch(Instant now, const EpochSummary& successor) {
  if (successor.cut && successor.cut->epoch == current_->epoch) {
    report_gap(now, successor.cut->end);
  } else if (const std::optional<EpochSummary> current = feed_.find_summary(current_->epoch)) {
    report_gap(now, current->published.end);
  }
  if (left_positions_.size() > EpochHistory::kMaxEntryCount) left_positions_.erase(left_positions_.begin());
  left_positions_.push_back(*current_);
  // After a partition, the successor may continue another epoch than the one that was released.
  const bool is_child = !successor.cut || successor.cut->epoch == current_->epoch;
  const Epoch* const held = is_child ? feed_.find_epoch(successor.id) : nullptr;
  const JoinFlags flags = held != nullptr ? held->get_info().join_flags : JoinFlags();
  is_join_undecided_ = held != nullptr && flags.get_join() == EpochJoin::kEstimated;
  listener_.on_epoch_join(flags);
  listener_.on_epoch_changed(now, successor.id);
}

// Returns the slot of the next held packet, or kNever.
Instant ReleaseBuffer::release_due_packets(Instant now, const Epoch& epoch) {
  if (is_join_undecided_ && epoch.get_info().join_flags.get_join() != EpochJoin::kEstimated) {
    is_join_undecided_ = false;
    listener_.on_epoch_join(epoch.get_info().join_flags);
  }
  const PacketRing& ring = epoch.get_ring();
  ring.prefetch_index(current_->next, last_run_size_ + 8);
  std::array<const Packet*, kMaxRunPackets> run;
  for (Sequence sequence = ring.find_held(current_->next); sequence < ring.get_span().end;) {
    const Packet& first = *ring.find(sequence);
    const Instant slot = epoch.get_slot(first);
    // Releasing early across a hole would give up a packet that can still arrive in time.
    const Instant hole_deadline = early_release_                 ? slot - get_hole_lead(*early_release_, feed_)
                                  : now - gap_time_ > kGapMemory ? slot + kLateRepairTimeout
                                                                 : slot - lead_;
    if (sequence != current_->next && hole_deadline > now) return hole_deadline;
    const Duration burst_lead = early_release_ ? 0s : get_burst_lead(epoch, first.get_header());
    if (slot > now + lookahead_ + burst_lead) return round_up(slot - lead_ - burst_lead, alignment_);
    if (is_host_late(epoch, &first)) {
      report_late_packets(now, epoch, sequence);
      sequence = ring.find_held(current_->next);
      continue;
    }
    const MediaKey* key = epoch.find_key(first.get_header().timestamp);
    if (slot < first_timely_slot_ || key == nullptr) {
      const Sequence next_held = ring.find_held(sequence + 1);
      const bool ends_gap = next_held == ring.get_span().end || epoch.get_slot(*ring.find(next_held)) > now;
      if (ends_gap) report_gap(now, sequence + 1);
      sequence = next_held;
      continue;
    }
    report_gap(now, sequence);
    signal_.record_release(now);
    is_join_undecided_ = false;

    const WallTime key_end{kKeyPeriod * static_cast<int64_t>(get_key_generation(first.get_header().timestamp) + 1)};
    const WallTime last_due = std::min(epoch.get_timestamp(now + lookahead_ + burst_lead), key_end - 1ns);
    size_t run_size = 0;
    for (const Packet* packet = &first;
         run_size < run.size() && packet != nullptr && packet->get_header().timestamp <= last_due;
         packet = ring.find(sequence + run_size)) {
      run[run_size++] = packet;
    }
    current_->next = sequence + run_size;
    last_run_size_ = run_size;
    listener_.on_release(now, slot + kMaxReleaseLateness, {run.data(), run_size}, *key);
    sequence = ring.find_held(current_->next);
  }
  return kNever;
}

// A slot that had passed at the previous poll was moved by a correction of the clock, not missed by the host.
bool ReleaseBuffer::is_host_late(const Epoch& epoch, const Packet* packet) const {
  return packet != nullptr && epoch.get_slot(*packet) < first_timely_slot_ &&
         epoch.get_slot(*packet) >= previous_timely_slot_ && epoch.find_key(packet->get_header().timestamp) != nullptr;
}

// Each gap has one cause: the packets before `begin` did not arrive, and the run from there on is the host's fault.
void ReleaseBuffer::report_late_packets(Instant now, const Epoch& epoch, Sequence begin) {
  report_gap(now, begin);
  Sequence end = begin;
  for (; is_host_late(epoch, epoch.get_ring().find(end)); ++end)
    listener_.on_late_packet(now - epoch.get_slot(*epoch.get_ring().find(end)));
  report_gap(now, end);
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
    if (checkpoint.slot + kMaxReleaseLateness > now) return checkpoint.slot + kMaxReleaseLateness;
    // The clock may have slewed since the checkpoint, so a held packet keeps its own slot.
    const Sequence held = epoch.get_ring().find_held(current_->next);
    report_gap(now, held < epoch.get_ring().get_span().end ? std::min(held, checkpoint.end) : checkpoint.end);
  }
  return kNever;
}

// If no relay carried the end of the current epoch, only the history has it, and no successor may follow.
void ReleaseBuffer::report_ended_epoch(Instant now) {
  if (feed_.history.find_summary(current_->epoch) == nullptr) return;
  const EpochSummary summary = feed_.find_summary(current_->epoch).value();
  const Epoch* newest = feed_.find_newest_epoch();
  // A running successor may have a cut, which leave_epoch applies.
  if (summary.last_slot + kMaxReleaseLateness < now && (newest == nullptr || newest->get_last_slot() < now))
    report_gap(now, summary.published.end);
}

void ReleaseBuffer::report_gap(Instant now, Sequence end) {
  if (end <= current_->next) return;
  signal_.record_gap(now);
  listener_.on_gap(now, current_->epoch, {current_->next, end});
  current_->next = end;
  gap_time_ = now;
}

}  // namespace feedrelay
