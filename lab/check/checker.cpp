#include "lab/check/checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/capacity_check.h"
#include "lab/check/synthetic_source.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kAnswerLimit = 2s;
constexpr Duration kAdmissionLimit = 10s;
constexpr Duration kStartAllowance = 1500ms;
constexpr Duration kSignalLimit = 1s;
// More than the packets of a feed whose slots lie within the release tolerance.
constexpr size_t kVerifiedRingSize = 2048;
constexpr size_t kMaxAbsentRanges = 1024;

bool is_machine_readable(const std::string& reason) {
  return !reason.empty() && reason.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string::npos;
}

}  // namespace

Checker::Checker(const Plan& plan, const PublicationRecord& record)
    : plan_(plan),
      record_(record),
      error_interval_(get_error_interval(plan)),
      verified_packets_(plan.scenario.feeds.count) {}

const std::vector<ExcuseWindow>& Checker::get_network_excuses(size_t feed_index, size_t region) {
  const auto [entry, is_new] = network_excuses_.try_emplace({feed_index, region});
  if (is_new) entry->second = find_network_excuses(plan_, feed_index, region);
  return entry->second;
}

SubscriptionChecker::SubscriptionChecker(Checker& checker, size_t subscription_index, Duration now)
    : checker_(checker),
      record_(checker.record_.get_feed(checker.plan_.subscriptions[subscription_index].feed)),
      feed_index_(checker.plan_.subscriptions[subscription_index].feed),
      delay_(checker.plan_.scenario.delay),
      request_time_(now),
      excuses_(checker.get_network_excuses(feed_index_, checker.plan_.subscriptions[subscription_index].region)),
      outcome_{.index = subscription_index} {
  checker.verified_packets_[feed_index_].resize(kVerifiedRingSize);
}

void SubscriptionChecker::on_verdict(Duration now, const Verdict& verdict) {
  if (is_accepted()) {
    if (verdict.decision != Decision::kAccepted) add_failure("evicted", now, {}, "after acceptance: " + verdict.reason);
    return;
  }
  check_answer(now, verdict.decision != Decision::kQueued);
  if (!outcome_.is_answered) checker_.totals_.answer_time.add_sample(std::max(Duration{}, now - request_time_));
  outcome_.is_answered = true;
  if (verdict.decision == Decision::kAccepted) {
    outcome_.accept_time = now;
    return;
  }
  // The lab asks only for declared feeds, with valid grants, so no final refusal can be true.
  if (!is_machine_readable(verdict.reason) || verdict.is_final_refusal()) {
    add_failure("wrong_reason", now, {}, fmt::format("the reason \"{}\" is malformed or final", verdict.reason));
  }
  if (verdict.decision == Decision::kQueued) {
    outcome_.was_queued = true;
    queue_time_ = std::min(queue_time_, now);
  } else {
    outcome_.refusal_reason = verdict.reason;
    if (!is_excused(now - kQueueLimit, now)) outcome_.capacity_refusals.emplace_back(now, verdict.reason);
  }
}

void SubscriptionChecker::check_answer(Duration now, bool is_resolved) {
  if (!outcome_.is_answered && now > request_time_ + kAnswerLimit &&
      !is_excused(request_time_, request_time_ + kAnswerLimit)) {
    add_failure("unanswered", now, {},
                fmt::format("no answer within 2 s of the request at {:.3f} s", to_seconds(request_time_)));
  }
  if (!is_resolved || queue_time_ == kForever) return;
  if (now > queue_time_ + kQueueLimit && !is_excused(queue_time_ + kQueueLimit, now)) {
    add_failure("queue_timeout", now, {}, fmt::format("queued since {:.3f} s", to_seconds(queue_time_)));
  }
  queue_time_ = kForever;
}

void SubscriptionChecker::on_release(Duration now, std::span<const Packet* const> packets, const MediaKey& key,
                                     std::vector<VerifiedRun>* runs) {
  for (size_t position = 0; position < packets.size();) {
    check_packet(now, *packets[position++], key);
    if (epoch_ == nullptr || absence_begin_) continue;
    const VerifiedRun run = find_verified_run(packets.subspan(position), key, runs);
    if (run.count == 0) continue;
    position += run.count;
    checker_.totals_.delivered_payload_bytes += run.payload_bytes;
    count_released(now, record_.get_packets()[next_index_ - 1].time, run.count);
  }
}

// The fast path: the next packets, as far as they have the slot of the last one, and another subscription has verified
// them already.
VerifiedRun SubscriptionChecker::find_verified_run(std::span<const Packet* const> packets, const MediaKey& key,
                                                   std::vector<VerifiedRun>* runs) const {
  VerifiedRun run{packets.data(), next_index_};
  if (runs != nullptr) {
    const auto known = std::ranges::find_if(*runs, [&](const VerifiedRun& other) {
      return other.first_packet == run.first_packet && other.first_index == run.first_index;
    });
    if (known != runs->end()) return *known;
  }
  const Checker::VerifiedPacket* const ring = checker_.verified_packets_[feed_index_].data();
  const Duration time = record_.get_packets()[next_index_ - 1].time;
  for (; run.count < packets.size(); ++run.count) {
    const Checker::VerifiedPacket& entry = ring[(next_index_ + run.count) % kVerifiedRingSize];
    if (entry.time != time || !entry.matches(*packets[run.count], key, next_index_ + run.count)) break;
    run.payload_bytes += entry.payload_bytes;
  }
  if (runs != nullptr && run.count > 0) runs->push_back(run);
  return run;
}

void SubscriptionChecker::check_packet(Duration now, const Packet& packet, const MediaKey& key) {
  const PacketHeader& header = packet.get_header();
  const std::optional<PacketIndex> index = record_.find_packet(header.epoch, header.sequence);
  if (!index) return count_unknown(now, fmt::format("sequence {}", header.sequence));
  if (!begin_release(now, *index, header.epoch)) return;
  if (record_.has_standby()) check_takeover(now, header.epoch, *index);

  Checker::VerifiedPacket& entry = checker_.verified_packets_[feed_index_][*index % kVerifiedRingSize];
  if (!entry.matches(packet, key, *index)) {
    std::array<uint8_t, kMaxPayloadBytes> buffer;
    const Bytes payload = packet.decrypt(key, buffer);
    if (!is_packet_intact(checker_.plan_, feed_index_, record_, *index, &header, payload)) return count_corrupt(now);
    entry = {packet.get_digest(), key, *index, record_.get_packets()[*index].time, payload.size()};
  }
  checker_.totals_.delivered_payload_bytes += entry.payload_bytes;
  count_released(now, entry.time, 1);
}

void SubscriptionChecker::check_takeover(Duration now, EpochId epoch, PacketIndex index) {
  const size_t change_count = std::exchange(unmatched_epoch_changes_, 0);
  const std::optional<EpochId> previous_epoch = std::exchange(released_epoch_, epoch);
  if (!previous_epoch) return;
  if (epoch != *previous_epoch && change_count == 0)
    add_failure("epoch", now, {index, index + 1}, "a new epoch without epoch_changed");
  if (epoch == *previous_epoch && change_count == 1)
    add_failure("epoch", now, {index, index + 1}, "epoch_changed without a new epoch");
}

void SubscriptionChecker::on_payload(Duration now, Bytes payload) {
  const PacketIndex first_candidate =
      std::max(epoch_ != nullptr ? next_index_ : 0,
               payload.size() < sizeof(PacketIndex) ? record_.find_first_index(now - delay_ - kReleaseTolerance) : 0);
  const PacketIndex index = read_payload_index(payload, first_candidate);
  if (index >= record_.get_packets().size())
    return count_unknown(now, fmt::format("a payload of {} bytes", payload.size()));
  if (!begin_release(now, index, {})) return;
  if (!is_packet_intact(checker_.plan_, feed_index_, record_, index, nullptr, payload)) return count_corrupt(now);
  checker_.totals_.delivered_payload_bytes += payload.size();
  count_released(now, record_.get_packets()[index].time, 1);
}

bool SubscriptionChecker::begin_release(Duration now, PacketIndex index, std::optional<EpochId> epoch) {
  if (epoch_ == nullptr) start_stream(now, index, true);
  if (index < next_index_) {
    const bool is_first_release = index >= absence_begin_.value_or(next_index_) ||
                                  std::any_of(absent_ranges_.begin(), absent_ranges_.end(),
                                              [&](const auto& range) { return range.contains(index); });
    ++(is_first_release ? checker_.totals_.packets.out_of_order : checker_.totals_.packets.duplicate);
    add_failure(is_first_release ? "out_of_order" : "duplicate", now, {index, index + 1},
                "released after a successor or itself");
    return false;
  }
  skip_to(now, index, epoch);
  if (absence_begin_) end_absence(now);
  if (is_suspended()) {
    add_failure("suspension", now, {index, index + 1}, "released without a resumed event");
    on_resumed(now);
  }
  if (has_signal_) {
    signal_lost_time_ = kForever;
  } else if (resume_time_ = std::min(resume_time_, now); now > resume_time_ + delay_ + kSignalLimit) {
    add_failure("signal_not_restored", now, {}, "packets are released although the signal is reported as lost");
    has_signal_ = true;
  }
  return true;
}

void SubscriptionChecker::count_released(Duration now, Duration publish_time, uint64_t count) {
  PacketCounts& counts = checker_.totals_.packets;
  const Duration error = now - publish_time - delay_;
  std::vector<Histogram>& errors = checker_.totals_.release_errors;
  const auto second = static_cast<size_t>(std::max(now, Duration{}) / checker_.error_interval_);
  if (second >= errors.size()) {
    errors.resize(second + 1);
    checker_.totals_.on_time_counts.resize(second + 1);
  }
  errors[second].add_sample(std::chrono::abs(error), count);
  counts.owed += count;
  outcome_.owed_count += count;
  next_index_ += count;
  if (std::chrono::abs(error) <= kReleaseTolerance) {
    counts.on_time += count;
    checker_.totals_.on_time_counts[second] += count;
    outcome_.on_time_count += count;
    return;
  }
  checker_.totals_.add_missed_packets(publish_time + delay_, count);
  (error > 0s ? counts.late : counts.early) += count;
  add_failure(error > 0s ? "late" : "early", now, {next_index_ - count, next_index_},
              fmt::format("released {:+.1f} ms from the slot", to_milliseconds(error)));
}

void SubscriptionChecker::count_corrupt(Duration now) {
  PacketCounts& counts = checker_.totals_.packets;
  ++counts.owed;
  ++outcome_.owed_count;
  checker_.totals_.add_missed_packets(record_.get_packets()[next_index_].time + delay_, 1);
  ++counts.corrupt;
  add_failure("corrupt", now, {next_index_, next_index_ + 1}, "the payload, timestamp or keyframe marker differs");
  ++next_index_;
}

void SubscriptionChecker::count_unknown(Duration now, std::string_view description) {
  ++checker_.totals_.packets.corrupt;
  add_failure("corrupt", now, {}, fmt::format("released {}, which was never published", description));
}

void SubscriptionChecker::on_gap(Duration now, EpochId epoch_id, SequenceRange range) {
  const std::optional<PacketIndex> first = record_.find_packet(epoch_id, range.begin);
  const std::optional<PacketIndex> last = record_.find_packet(epoch_id, range.end - 1);
  if (range.is_empty() || !first || !last) {
    return add_failure("invalid_gap", now, {},
                       fmt::format("sequences [{}, {}) were never published", range.begin, range.end));
  }
  if (is_start_suspended()) return;
  if (epoch_ == nullptr) start_stream(now, *first, false);
  if (*first < next_index_) add_failure("invalid_gap", now, {*first, *last + 1}, "already released or reported");
  if (*last < next_index_) return;
  skip_to(now, std::max(*first, next_index_), epoch_id);
  count_absent(now, *last + 1, Absence::kReported);
}

void SubscriptionChecker::on_epoch_changed(Duration now) {
  const std::span epochs = record_.get_epochs();
  const PublishedEpoch* const current = epoch_ != nullptr ? epoch_ : epochs.data();
  if (static_cast<size_t>(current - epochs.data()) + ++unmatched_epoch_changes_ >=
      std::max({epochs.size(), record_.count_runs(), record_.count_accepted_epochs()})) {
    add_failure("epoch", now, {}, "epoch_changed without a publisher restart");
  }
}

void SubscriptionChecker::on_signal_changed(Duration now, bool has_signal) {
  has_signal_ = has_signal;
  resume_time_ = kForever;
  if (!has_signal) signal_lost_time_ = std::min(signal_lost_time_, now);
}

void SubscriptionChecker::on_suspended(Duration now, const std::string& reason) {
  if (!is_accepted()) return add_failure("suspension", now, {}, "suspended before acceptance");
  if (!is_machine_readable(reason)) {
    add_failure("wrong_reason", now, {}, fmt::format("the suspension's reason \"{}\" is malformed", reason));
  }
  if (!is_suspended()) outcome_.suspensions.push_back({.begin = now});
  Suspension& suspension = outcome_.suspensions.back();
  suspension.reasons[now] = reason;
  const auto allows_gaps = [&](size_t id) {
    const PlannedEvent& event = checker_.plan_.events[id];
    return event.gaps_allowed && event.time <= now && now <= get_recovery_time(event) + delay_;
  };
  suspension.is_excused &= reason == kReceiverReason && std::ranges::any_of(outcome_.event_ids, allows_gaps);
}

void SubscriptionChecker::on_resumed(Duration now) {
  if (!is_suspended()) return add_failure("suspension", now, {}, "resumed without a suspension");
  if (is_start_suspended()) postpone_start(now);
  outcome_.suspensions.back().end = now;
}

bool SubscriptionChecker::is_start_suspended() const {
  if (epoch_ != nullptr || !is_suspended()) return false;
  const Suspension& suspension = outcome_.suspensions.back();
  return suspension.get_reason(suspension.begin) == kReceiverReason && suspension.begin <= get_start_deadline();
}

// The packets of that suspension are counted, so that they are checked like those of any other.
void SubscriptionChecker::postpone_start(Duration now) {
  Suspension& suspension = outcome_.suspensions.back();
  const SequenceRange packets{record_.find_first_index(suspension.begin - delay_),
                              record_.find_first_index(now - delay_)};
  suspension.packets.push_back(packets);
  checker_.totals_.packets.owed += packets.end - packets.begin;
  checker_.totals_.packets.suspended += packets.end - packets.begin;
  outcome_.owed_count += packets.end - packets.begin;
  earliest_start_time_ = now;
}

void SubscriptionChecker::add_event(const PlannedEvent& event) {
  outcome_.event_ids.push_back(event.id);
  if (event.pauses_process() || (event.limits_cpu() && event.gaps_allowed))
    freezes_.push_back({event.time, event.get_end_time()});
  if (event.gaps_allowed && (event.pauses_process() || event.is_link_fault() || event.limits_cpu())) {
    const size_t region = checker_.plan_.subscriptions[outcome_.index].region;
    excuses_.push_back(find_subscriber_excuse(checker_.plan_, event, feed_index_, region));
  }
}

void SubscriptionChecker::start_stream(Duration now, PacketIndex index, bool is_released) {
  const PublishedPacket& packet = record_.get_packets()[index];
  next_index_ = index;
  epoch_ = &record_.get_epoch_of(index);
  unmatched_epoch_changes_ = 0;
  absent_ranges_.push_back({0, index});
  if (!is_accepted()) add_failure("start", now, {index, index + 1}, "the stream starts before acceptance");
  if (is_released && !packet.is_keyframe)
    add_failure("start", now, {index, index + 1}, "the first packet is no keyframe");
  if (!is_released && !is_excused(packet.time, packet.time))
    add_failure("start", now, {index, index + 1}, "the stream starts with a gap");
  if (is_accepted() && now > get_start_deadline() + kReleaseTolerance) {
    add_failure("start", now, {index, index + 1},
                fmt::format("the first keyframe was due at {:.3f} s", to_seconds(get_start_deadline())));
  }
  checker_.totals_.first_keyframe.add_sample(std::max(Duration{}, now - request_time_));
  outcome_.is_admitted = is_accepted() && now - request_time_ <= kAdmissionLimit;
}

// An excuse window postpones the deadline, since the subscription cannot start during it.
Duration SubscriptionChecker::get_start_deadline() const {
  const std::span packets = record_.get_packets();
  if (packets.empty()) return kForever;
  const Duration allowance = kFrameInterval * checker_.plan_.feeds[feed_index_].gop_frames + kStartAllowance;
  Duration earliest = std::max({outcome_.accept_time, earliest_start_time_, packets.front().time + delay_});
  while (true) {
    // A silent encoder postpones it to the next keyframe.
    const auto keyframe = std::find_if(
        packets.begin() + static_cast<ptrdiff_t>(record_.find_first_index(earliest + kStartAllowance - delay_)),
        packets.end(), [](const PublishedPacket& packet) { return packet.is_keyframe; });
    if (keyframe == packets.end()) return kForever;
    const auto excuse = std::find_if(excuses_.begin(), excuses_.end(), [&](const ExcuseWindow& window) {
      return (window.begin + delay_ <= earliest + allowance && window.end + delay_ > earliest) ||
             (window.begin <= keyframe->time && keyframe->time <= window.end);
    });
    if (excuse == excuses_.end()) return std::max(earliest + allowance, keyframe->time + delay_);
    earliest = excuse->end + delay_;
  }
}

void SubscriptionChecker::skip_to(Duration now, PacketIndex index, std::optional<EpochId> epoch) {
  if (record_.has_standby()) return skip_with_standby(now, index, epoch);
  if (index >= record_.get_end_index(*epoch_)) {
    epoch_ = &record_.get_epoch_of(index);
    if (unmatched_epoch_changes_ == 0)
      add_failure("epoch", now, {index, index + 1}, "a new epoch without epoch_changed");
    count_absent(now, epoch_->first_index, unmatched_epoch_changes_ > 0 ? Absence::kImplied : Absence::kUnreported);
    unmatched_epoch_changes_ = 0;
  }
  count_absent(now, index, Absence::kUnreported);
}

// An epoch change stands only for the packets before the new epoch. No gap report can name input that this epoch
// has not numbered.
void SubscriptionChecker::skip_with_standby(Duration now, PacketIndex index, std::optional<EpochId> epoch) {
  PacketIndex implied_end = 0;
  if (unmatched_epoch_changes_ > 0 && index > next_index_) {
    const Sequence first_sequence = checker_.plan_.feeds[feed_index_].start_sequence;
    implied_end = epoch ? record_.find_packet(*epoch, first_sequence).value_or(index) : index;
    // Payloads do not show which release matches the change, so it stands for one absence.
    if (!epoch) unmatched_epoch_changes_ = 0;
  }
  const auto is_implied = [&](PacketIndex packet) {
    return packet < implied_end || !record_.is_stamped(packet, epoch);
  };
  while (next_index_ < index) {
    PacketIndex end = next_index_ + 1;
    while (end < index && is_implied(end) == is_implied(next_index_)) ++end;
    count_absent(now, end, is_implied(next_index_) ? Absence::kImplied : Absence::kUnreported);
  }
}

void SubscriptionChecker::count_absent(Duration now, PacketIndex end, Absence absence) {
  if (end <= next_index_) return;
  const std::span packets = record_.get_packets();
  SequenceRange missed{end, next_index_};
  uint64_t missed_count = 0;
  PacketCounts& counts = checker_.totals_.packets;
  for (PacketIndex index = next_index_; index < end; ++index) {
    if (absence != Absence::kUnreported && is_packet_excused(excuses_, packets[index].time)) {
      ++counts.excused;
    } else if (absence != Absence::kUnreported && add_to_suspension(index)) {
      // The rest follows at once. Hundreds of subscriptions resume at one keyframe, on a thread that has to release it.
      const PacketIndex run_end = excuses_.empty() ? end : index + 1;
      outcome_.suspensions.back().packets.back().end = run_end;
      counts.suspended += run_end - index;
      index = run_end - 1;
      continue;
    } else {
      missed = {std::min(missed.begin, index), index + 1};
      ++missed_count;
      checker_.totals_.add_missed_packets(packets[index].time + delay_, 1);
    }
    checker_.totals_.undelivered_payload_bytes += packets[index].payload_bytes;
  }
  counts.owed += end - next_index_;
  outcome_.owed_count += end - next_index_;
  if (!absence_begin_) absence_begin_ = next_index_;
  next_index_ = end;
  if (missed_count == 0) return;
  // An epoch change has reported the packets if the subscription has moved on to the epoch after them.
  if (absence == Absence::kReported || (absence == Absence::kImplied && end <= epoch_->first_index)) {
    add_failure(kMissedFailure, now, missed, "reported as a gap");
  } else {
    counts.unreported += missed_count;
    add_failure("unreported", now, missed, "neither released nor reported");
  }
}

// Like a signal loss, a suspension is announced within kSignalLimit of its first empty slot.
bool SubscriptionChecker::add_to_suspension(PacketIndex index) {
  if (!is_suspended()) return false;
  Suspension& suspension = outcome_.suspensions.back();
  if (record_.get_packets()[index].time + delay_ + kSignalLimit < suspension.begin) return false;
  if (suspension.packets.empty() || suspension.packets.back().end != index)
    suspension.packets.push_back({index, index});
  ++suspension.packets.back().end;
  return true;
}

// Input that a running publisher has not received looks like a silent encoder.
bool SubscriptionChecker::is_muted(PacketIndex index) const {
  const Duration time = record_.get_packets()[index].time;
  const auto mutes_publisher = [&](const PlannedEvent& event) {
    return event.action == Action::kMute && checker_.plan_.count_targeted_publishers(event, feed_index_) > 0 &&
           event.time <= time && time < event.get_end_time();
  };
  return record_.has_standby() && !record_.is_stamped(index) &&
         std::ranges::any_of(checker_.plan_.events, mutes_publisher);
}

void SubscriptionChecker::end_absence(Duration now) {
  SequenceRange range{*absence_begin_, next_index_};
  absence_begin_.reset();
  absent_ranges_.push_back(range);
  if (absent_ranges_.size() > kMaxAbsentRanges) absent_ranges_.pop_front();

  while (!range.is_empty() && is_muted(range.begin)) ++range.begin;
  if (range.is_empty()) return;
  const std::span packets = record_.get_packets();
  const Duration first_slot = packets[range.begin].time + delay_;
  const Duration deadline = first_slot + kSignalLimit + kReleaseTolerance;
  // What a dead publisher's epoch still held was never announced to anybody.
  const PacketIndex end = std::min(range.end, record_.get_end_index(record_.get_epoch_of(range.begin)));
  if (packets[end - 1].time + delay_ > deadline && signal_lost_time_ > deadline &&
      !overlaps_window(freezes_, first_slot, deadline)) {
    add_failure("signal_lost", now, range, fmt::format("no signal_lost by {:.3f} s", to_seconds(deadline)));
  }
}

void SubscriptionChecker::finish(Duration now) {
  outcome_.leave_time = now;
  if (!is_accepted()) check_answer(now, true);
  if (is_start_suspended()) on_resumed(now);
  if (is_accepted() && epoch_ == nullptr) finish_without_start(now);
  if (epoch_ != nullptr) {
    const PacketIndex end = record_.find_first_index(now - delay_ - kReleaseTolerance);
    // A new epoch without a due packet stands for the rest of the current one, like any other.
    const bool has_due_successor = record_.has_standby() || end > record_.get_end_index(*epoch_);
    if (end > next_index_ && unmatched_epoch_changes_ > 0 && has_due_successor) skip_to(now, end - 1);
    count_absent(now, end, Absence::kImplied);
    if (absence_begin_) end_absence(now);
  }
  if (is_suspended()) on_resumed(now);
  checker_.totals_.outcomes.push_back(outcome_);
}

// A silent subscription is owed the packets from the last keyframe that it could have started with.
void SubscriptionChecker::finish_without_start(Duration now) {
  const Duration deadline = get_start_deadline();
  if (deadline > std::min(now, checker_.plan_.scenario.duration + delay_)) {
    outcome_.is_admitted = std::min(now, deadline) - request_time_ <= kAdmissionLimit;
    return;
  }
  add_failure("start", now, {},
              fmt::format("accepted at {:.3f} s, but nothing was released", to_seconds(outcome_.accept_time)));
  const std::span packets = record_.get_packets();
  next_index_ = record_.find_first_index(deadline - delay_ + 1ns) - 1;
  while (!packets[next_index_].is_keyframe) --next_index_;
  epoch_ = &record_.get_epoch_of(next_index_);
  unmatched_epoch_changes_ = 0;
}

bool SubscriptionChecker::is_excused(Duration begin, Duration end) const {
  return overlaps_window(excuses_, begin, end);
}

void SubscriptionChecker::add_failure(const std::string& kind, Duration now, SequenceRange packets,
                                      std::string_view message) {
  FailureLog& failures = checker_.totals_.failures;
  if (failures.count_without_example(kind, now)) return;
  std::string text =
      fmt::format("subscription {} ({}, region {}): ", outcome_.index, checker_.plan_.feeds[feed_index_].name,
                  checker_.plan_.subscriptions[outcome_.index].region);
  if (!packets.is_empty()) text += record_.describe_packets(packets) + ": ";
  failures.add_failure(kind, now, text.append(message));
}

}  // namespace feedrelay::lab
