#include "transport/link/send_stream.h"

#include <algorithm>

#include "core/base/containers.h"
#include "core/base/prefetch.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxRepairRanges = 4096;
// A longer hole ends the batch, and find_fresh skips it a word at a time.
constexpr uint64_t kMaxBatchSpan = 4096;
constexpr size_t kMaxKeysPerMessage = 5;
// No settle time is longer, except at delays where a spurious repair is of no concern.
constexpr size_t kMaxFreshSends = 256;
// A request with this margin does not follow a blackout. A joiner's margin does not grow with the delay.
constexpr Duration kSufficientMargin = 125ms;

// The first packet that is needed from `first_slot` on and has a slot from `reachable_slot` on.
Sequence find_first_useful(const Epoch& epoch, Instant first_slot, Instant reachable_slot) {
  const Packet* start = epoch.find_start(std::max(first_slot, reachable_slot));
  if (start == nullptr) return epoch.get_ring().get_span().end;
  const Sequence sequence = start->get_header().sequence;
  return epoch.get_slot(*start) >= reachable_slot ? sequence : epoch.get_ring().find_held(sequence + 1);
}

}  // namespace

SendStream::SendStream(FeedOutput& output, LinkSender& link, SendCounters& counters)
    : output_(output), counters_(counters) {
  output_.add_reader({this, &link});
}

void SendStream::EpochState::add_repair(SequenceRange range) {
  if (deferred.get_ranges().size() < kMaxRepairRanges) deferred.add({range.begin, std::min(range.end, deferred_end)});
  if (repairs.get_ranges().size() < kMaxRepairRanges) repairs.add({std::max(range.begin, deferred_end), range.end});
}

SendStream::EpochState& SendStream::get_state(EpochId id) {
  for (EpochState& state : states_) {
    if (state.id == id) return state;
  }
  // States of unknown epochs are kept while there is room: they say where a peer continues once the epoch is known.
  if (states_.size() >= get_feed().get_epochs().size() + 2 * kMaxEpochsPerMessage) {
    const auto is_unknown = [&](const EpochState& state) { return get_feed().find_epoch(state.id) == nullptr; };
    erase_if(states_, is_unknown);
  }
  return states_.emplace_back(EpochState{.id = id});
}

// The margin depends on an estimate of the send time. Around a cycle of pulls its errors would add up until every node
// requested the whole history, so it serves only until both ends know an epoch.
Instant SendStream::get_first_slot(const FeedRequest& request, Instant send_time) const {
  Instant slot = kNever;
  for (const EpochRequest& epoch_request : request.epochs) {
    if (const Epoch* epoch = get_feed().find_epoch(epoch_request.id))
      slot = std::min(slot, epoch->get_slot(epoch_request.missing_timestamp));
  }
  return slot != kNever ? slot : send_time + request.margin;
}

// Most of a joiner's backlog precedes its first keyframe, and would never be released. Returns the slot to start at.
Instant SendStream::skip_to_keyframe(Instant first_slot, bool is_new_pull) {
  const auto& epochs = get_feed().get_epochs();
  if (epochs.size() != 1) {
    skipped_.reset();
  } else if (is_new_pull) {
    skipped_ = epochs.front()->find_skippable_interval(first_slot);
  }
  return skipped_ ? std::max(first_slot, epochs.front()->get_slot(skipped_->end)) : first_slot;
}

bool SendStream::apply_request(Instant now, const FeedRequest& request, const ReportHorizon& horizon,
                               Duration one_way_delay, Duration input_wait) {
  const Duration delay = get_feed().get_parameters().delay;
  const bool is_new_pull = request.mode != mode_ || request.pull_number != pull_number_;
  if (is_new_pull) states_.clear();
  mode_ = request.mode;
  pull_number_ = request.pull_number;
  request_time_ = now;
  if (!is_live()) {
    // Each hop shortens a query, by at least the error of its timing.
    demand_ = {.query_end = now + std::clamp<Duration>(request.margin, 0s, 2 * delay) - one_way_delay -
                            get_failure_timeout(delay)};
    return is_new_pull;
  }
  announcer_.apply_request(get_feed(), request);
  max_margin_ = std::chrono::milliseconds(request.max_margin_ms);
  Instant first_slot = get_first_slot(request, now - input_wait - one_way_delay);
  // A subscriber that knows no epoch has released nothing. With a short delay it has no backlog.
  if (request.epochs.empty() && !request.span && output_.has_regular_ticks()) {
    first_slot = skip_to_keyframe(std::clamp(first_slot, now - 1h, now + 1h), is_new_pull);
  } else {
    skipped_.reset();
  }
  end_slot_ = request.span ? std::clamp(first_slot, now - 1h, now + 1h) + std::clamp<Duration>(*request.span, -1h, 1h) +
                                 kClockNoise
                           : kNever;
  demand_ = {.first_slot = std::clamp(first_slot, now, now + delay + 2s),
             .reserve = std::clamp<Duration>(request.reserve, 0s, delay) + one_way_delay,
             .audience = request.audience,
             .stream_count = 1};
  // A healthy chain takes less. A peer that is short of CPU time seems far away, and would make every upstream link
  // send small batches and parity, to it and to all others.
  if (delay > kLongDelay) limit_reserve(delay / 10);
  if (demand_.first_slot - now >= std::min(delay / 32, kSufficientMargin)) margin_end_ = demand_.first_slot;
  for (EpochState& state : states_) state.needed = 0;
  for (const EpochRequest& epoch_request : request.epochs) {
    EpochState& state = get_state(epoch_request.id);
    state.key_end = epoch_request.key_end;
    if (!state.is_open) state.cursor = epoch_request.received_end;
    if (state.is_open && demand_.first_slot < state.start_slot - kClockNoise) {
      state.start_slot = demand_.first_slot;
      state.pending.add({0, std::min(state.start, epoch_request.next_held)});
    }
    if (horizon.time >= last_horizon_) queue_repairs(state, epoch_request, horizon);
  }
  last_horizon_ = std::max(last_horizon_, horizon.time);
  return is_new_pull;
}

void SendStream::queue_repairs(EpochState& state, const EpochRequest& request, const ReportHorizon& horizon) {
  std::erase_if(state.repair_sends,
                [&](const RepairSend& send) { return horizon.covers_send(send.time, send.path_index); });
  if (request.missing.empty()) return;
  ++counters_.loss_reports;
  const auto missing = decode_ranges(request.missing);
  if (!missing || missing->back().end > state.cursor) {
    ++counters_.invalid_reports;
    return;
  }
  // The cursor is where the peer claimed to be, which may be far beyond the ring.
  const Epoch* epoch = get_feed().find_epoch(state.id);
  const SequenceRange span = epoch != nullptr ? epoch->get_ring().get_span() : SequenceRange{};
  const Sequence start = state.is_open ? state.start : state.cursor;
  RangeSet in_transit;
  for (size_t index = 0; has_several_paths_ && index < state.fresh_sends.size(); ++index) {
    const FreshSend& send = state.fresh_sends[index];
    const Sequence end =
        index + 1 < state.fresh_sends.size() ? state.fresh_sends[index + 1].previous_cursor : state.cursor;
    if (send.time <= horizon.time && !horizon.covers_send(send.time, send.path_index))
      in_transit.add({send.previous_cursor, end});
  }
  for (const SequenceRange range : *missing) {
    state.add_repair(intersect_ranges({std::max(range.begin, start), range.end}, span));
    if (state.pending.get_ranges().size() < kMaxRepairRanges)
      state.pending.add({range.begin, std::min(range.end, start)});
  }
  state.repairs.remove(in_transit);
  for (const RepairSend& send : state.repair_sends) {
    state.repairs.remove(send.range);
    state.deferred.remove(send.range);
    state.pending.remove(send.range);
  }
}

void SendStream::collect_pending(EpochState& state, const Epoch& epoch) const {
  const PacketRing& ring = epoch.get_ring();
  if (const Packet* before = ring.find_last_before(epoch.get_timestamp(demand_.first_slot - kClockNoise)))
    state.pending.remove({0, before->get_header().sequence});
  RangeSet held;
  for (const SequenceRange pending : state.pending.get_ranges()) {
    const Sequence end = std::min(pending.end, ring.get_span().end);
    for (Sequence begin = ring.find_held(pending.begin); begin < end;) {
      const SequenceRange run{begin, std::min(ring.find_missing(begin), end)};
      held.add(run);
      state.add_repair(run);
      begin = ring.find_held(run.end);
    }
  }
  state.pending.remove(held);
}

Sequence SendStream::find_fresh_end(const Epoch& epoch) const {
  const Instant end_slot = std::min(end_slot_, held_slot_);
  if (end_slot == kNever) return epoch.sendable_end;
  const Packet* last = epoch.get_ring().find_last_before(epoch.get_timestamp(end_slot));
  return last != nullptr ? std::min(epoch.sendable_end, last->get_header().sequence + 1) : 0;
}

void SendStream::add_late_arrivals(EpochId epoch, const RangeSet& late) {
  if (!is_live()) return;
  EpochState& state = get_state(epoch);
  if (!state.is_open) return;
  for (const SequenceRange range : late.get_ranges()) {
    state.add_repair({std::max(range.begin, state.start), std::min(range.end, state.cursor)});
  }
}

bool SendStream::open_new_epochs(Instant now, Duration one_way_delay) {
  if (!is_live()) return false;
  bool has_opened = false;
  for (const auto& epoch : get_feed().get_epochs()) {
    EpochState& state = get_state(epoch->get_id());
    if (state.is_open || epoch->get_ring().is_empty()) continue;
    // Until the requested range begins, the packets belong to another link.
    const Packet& newest = *epoch->get_ring().find(epoch->get_ring().get_span().end - 1);
    if (std::max(epoch->get_last_slot(), epoch->get_slot(newest)) < demand_.first_slot) continue;
    state.is_open = true;
    state.start_slot = demand_.first_slot;
    // A peer's claim to have packets from the future must not silence its stream for good.
    const Sequence claimed_end = std::min(state.cursor, epoch->get_ring().get_span().end + PacketRing::kMaxSpan);
    // A packet before the first slot proves that none is missing, and has to stay before it when the peer's clock
    // offset is corrected.
    state.start = state.cursor = std::max(
        claimed_end,
        find_first_useful(*epoch, epoch->extend_to_cut(demand_.first_slot) - kClockNoise, now + one_way_delay));
    has_opened = true;
  }
  return has_opened;
}

const Packet* SendStream::find_repair(RangeSet& repairs, const Epoch& epoch, Instant arrival_time) {
  const PacketRing& ring = epoch.get_ring();
  while (!repairs.is_empty()) {
    const SequenceRange range = repairs.get_ranges().front();
    const Sequence held = ring.find_held(range.begin);
    const Packet* packet = held < range.end ? ring.find(held) : nullptr;
    if (packet != nullptr && epoch.get_slot(*packet) >= arrival_time) {
      if (held > range.begin) repairs.remove({range.begin, held});
      return packet;
    }
    if (packet != nullptr) ++counters_.expired_packets;
    repairs.remove({range.begin, packet != nullptr ? held + 1 : range.end});
  }
  return nullptr;
}

const Packet* SendStream::find_fresh(EpochState& state, const Epoch& epoch, Instant arrival_time) {
  const PacketRing& ring = epoch.get_ring();
  const Sequence end = find_fresh_end(epoch);
  while (state.cursor < end) {
    const Sequence held = ring.find_held(state.cursor);
    state.cursor = std::max(state.cursor, std::min(held, end));
    const Packet* packet = held < end ? ring.find(held) : nullptr;
    if (packet == nullptr || epoch.get_slot(*packet) >= arrival_time) return packet;
    ++counters_.expired_packets;
    ++state.cursor;
  }
  return nullptr;
}

std::optional<Instant> SendStream::find_next_slot(Instant arrival_time) {
  const Duration delay = get_feed().get_parameters().delay;
  held_slot_ = is_held() ? arrival_time + max_margin_ : kNever;
  std::optional<Instant> result;
  for (size_t index = 0; index < states_.size(); ++index) {
    EpochState& state = states_[index];
    const Epoch* epoch = state.is_open ? get_feed().find_epoch(state.id) : nullptr;
    if (epoch == nullptr) continue;
    if (!state.pending.is_empty()) collect_pending(state, *epoch);
    const Packet* repair = find_repair(state.repairs, *epoch, arrival_time);
    const Packet* fresh = find_fresh(state, *epoch, arrival_time);
    const Packet* next = repair != nullptr ? repair : fresh;
    if (find_repair(state.deferred, *epoch, arrival_time) == nullptr && next == nullptr) continue;
    // Deferred packets come after the other packets of all streams.
    const Instant slot = next != nullptr ? epoch->get_slot(*next) : arrival_time + delay;
    if (!result || slot < *result) {
      result = slot;
      next_state_index_ = index;
    }
  }
  // A shed feed shares the others' deficit only down to the critical margin. Its backlog would otherwise stay the most
  // urgent until all feeds miss their slots.
  if (result && get_feed().get_offer().is_shed_here)
    result = std::max(*result, arrival_time + get_critical_margin(get_slack_floor(delay, get_demand().reserve)));
  return result;
}

bool SendStream::is_batch_due(size_t max_packets) const {
  const EpochState& state = states_[next_state_index_];
  return feed_batch_count_ != output_.get_batch_count() || state.count_waiting_packets(get_next_epoch()) >= max_packets;
}

double SendStream::count_waiting_bytes() const {
  const Epoch& epoch = get_next_epoch();
  return static_cast<double>(states_[next_state_index_].count_waiting_packets(epoch)) * epoch.get_mean_wire_size();
}

bool SendStream::has_backlog() const {
  return !is_held() &&
         count_waiting_bytes() > get_next_epoch().get_wire_rate().get_bytes(get_feed().get_parameters().delay / 8);
}

void SendStream::take_batch(Instant now, size_t max_packets, Batch& batch) {
  feed_batch_count_ = output_.get_batch_count();
  EpochState& state = states_[next_state_index_];
  has_several_paths_ |= batch.path_index != 0;
  batch.epoch = &get_next_epoch();
  batch.is_deferred = state.count_waiting_packets(*batch.epoch) == 0;
  take_repairs(now, state, max_packets, batch);
  batch.repair_count = batch.size;
  take_fresh(now, state, max_packets, batch);
  batch.wire_bytes = sum_wire_sizes(batch.get_packets());
  ++counters_.batches;
  counters_.repair_packets += batch.repair_count;
  counters_.fresh_packets += batch.size - batch.repair_count;
  counters_.payload_bytes += batch.wire_bytes - batch.size * kMediaOverheadBytes;
}

// Deferred packets go newest first, because the oldest would expire before all were sent.
void SendStream::take_repairs(Instant now, EpochState& state, size_t max_packets, Batch& batch) {
  const bool is_deferred = batch.is_deferred;
  RangeSet& repairs = is_deferred ? state.deferred : state.repairs;
  while (batch.size < max_packets && !repairs.is_empty()) {
    const uint64_t room = max_packets - batch.size;
    SequenceRange range = is_deferred ? repairs.get_ranges().back() : repairs.get_ranges().front();
    if (range.get_size() > room)
      range = is_deferred ? SequenceRange{range.end - room, range.end} : SequenceRange{range.begin, range.begin + room};
    repairs.remove(range);
    for (Sequence sequence = range.begin; sequence < range.end; ++sequence) {
      if (const Packet* packet = batch.epoch->get_ring().find(sequence)) batch.packets[batch.size++] = packet;
    }
    if (state.repair_sends.size() < kMaxRepairRanges) state.repair_sends.push_back({now, range, batch.path_index});
  }
}

void SendStream::take_fresh(Instant now, EpochState& state, size_t max_packets, Batch& batch) const {
  const Sequence previous_cursor = state.cursor;
  const Sequence end = std::min(find_fresh_end(*batch.epoch), state.cursor + kMaxBatchSpan);
  // Local variables, because a store to batch.packets could alias the members.
  const PacketRing& ring = batch.epoch->get_ring();
  Sequence cursor = state.cursor;
  size_t size = batch.size;
  for (; size < max_packets && cursor < end; ++cursor) {
    batch.packets[size] = ring.find(cursor);
    size += batch.packets[size] != nullptr ? 1 : 0;
  }
  state.cursor = cursor;
  batch.size = size;
  if (state.cursor == previous_cursor) return;
  if (state.fresh_sends.size() >= kMaxFreshSends) state.fresh_sends.erase(state.fresh_sends.begin());
  state.fresh_sends.push_back({now, previous_cursor, batch.path_index});
}

// The packets stamped from a fifth of the delay before the end of a shortage have a healthy path. They are among those
// with at least `required_margin`, and keep their order, so a link with any spare capacity delivers all of them.
void SendStream::defer_backlog(Instant now, Instant shortage_time) {
  const Duration delay = get_feed().get_parameters().delay;
  if (end_slot_ != kNever || is_held()) return;
  const Duration reserve = std::min(demand_.reserve, delay / 10);
  // Where propagation takes most of the delay, fresh packets have little margin too, and are no backlog.
  const Duration full_margin = std::min(reserve + delay * 2 / 5, get_feed().get_arrival_margin() * 3 / 5);
  // A peer whose margin has only just run out may miss nothing, because it joins with a later keyframe or requests the
  // oldest packets for one subscriber of many.
  has_gaps_ =
      demand_.first_slot - request_time_ < full_margin && (has_gaps_ || request_time_ >= margin_end_ + delay / 8);
  if (!has_gaps_) return;
  // Once the shortage has ended, the split must not advance into the packets that are owed. A link that is catching up
  // skips only the packets that have no time for repairs.
  const Duration required_margin =
      std::min(full_margin, reserve + std::max(shortage_time + delay / 2 - now, delay / 5));
  for (EpochState& state : states_) {
    const Epoch* epoch = state.is_open ? get_feed().find_epoch(state.id) : nullptr;
    if (epoch == nullptr) continue;
    const auto find_end = [&](Duration margin) {
      const Packet* last = epoch->get_ring().find_last_before(epoch->get_timestamp(now + margin));
      return last != nullptr ? last->get_header().sequence + 1 : 0;
    };
    const Sequence late_end = find_end(required_margin - delay / 10);
    uint64_t late_count = late_end - std::min(late_end, state.cursor);
    for (const SequenceRange range : state.repairs.get_ranges())
      late_count += range.begin < late_end ? std::min(range.end, late_end) - range.begin : 0;
    const double max_late_count = epoch->get_wire_rate().get_bytes(delay / 32) / epoch->get_mean_wire_size() + 2;
    if (static_cast<double>(late_count) <= max_late_count) continue;

    state.deferred_end = find_end(required_margin);
    const RangeSet repairs = std::exchange(state.repairs, {});
    for (const SequenceRange range : repairs.get_ranges()) state.add_repair(range);
    state.deferred.add({state.cursor, state.deferred_end});
    state.cursor = std::max(state.cursor, state.deferred_end);
  }
}

void SendStream::prefetch_buffers() const {
  if (states_.empty() || states_.front().fresh_sends.empty()) return;
  prefetch_object(states_.front().fresh_sends.front());
  prefetch_object(states_.front().fresh_sends.back());
}

// The search reads a dozen packets, so its result is kept until the next request.
const Packet* SendStream::find_first_settled(EpochState& state, const Epoch& epoch, Instant reachable_slot) const {
  const Packet* first = state.needed != 0 ? epoch.get_ring().find(state.needed) : nullptr;
  if (first != nullptr && epoch.get_slot(*first) >= reachable_slot) return first;
  first = epoch.get_ring().find(find_first_useful(epoch, demand_.first_slot, reachable_slot));
  state.needed = first != nullptr && epoch.get_slot(*first) < demand_.first_slot ? first->get_header().sequence : 0;
  return first;
}

FeedProgress SendStream::describe_progress(Instant now, Instant horizon, Instant reachable_slot,
                                           bool advertises_holes) {
  const Feed& feed = get_feed();
  FeedProgress progress{.feed = feed.get_name(),
                        .mode = mode_,
                        .parameters = feed.get_parameters(),
                        .pull_number = pull_number_,
                        .offer = feed.get_offer()};
  const Epoch* newest = feed.find_newest_epoch();
  const Instant heartbeat_slot =
      std::max(progress.offer.heartbeat_slot, newest != nullptr ? newest->get_last_slot() : now);
  progress.heartbeat_margin_ms =
      static_cast<uint32_t>(to_milliseconds(std::clamp<Duration>(heartbeat_slot - now, 0s, 1h)));
  if (!is_live()) return progress;
  const FeedOutput::Summary& summary = output_.get_summary(now);
  for (const size_t index : announcer_.select_epochs(now, feed, demand_.first_slot)) {
    const Epoch& epoch = *feed.get_epochs()[index];
    const EpochInfo& info = epoch.get_info();
    EpochState& state = get_state(info.id);
    EpochProgress& entry = progress.epochs.emplace_back();
    entry.info = {info.id,        info.first_sequence, info.published_end,
                  info.heartbeat, info.clock_offset,   info.clock_round_trip};
    entry.info.clock_error = info.clock_error;
    entry.info.cut = info.cut;
    entry.info.join_flags = info.join_flags;
    if (!announcer_.is_known_to_peer(info.id)) {
      entry.info.age_ms = info.age_ms;
      entry.info.inherited_cut = info.inherited_cut;
    }
    if (feed.get_epochs().size() == 1) entry.skipped = skipped_;
    for (const KeyGeneration& key : info.keys) {
      if (key.generation >= state.key_end && entry.info.keys.size() < kMaxKeysPerMessage)
        entry.info.keys.push_back(key);
    }
    if (!state.is_open) continue;
    const Sequence end = end_slot_ == kNever && !is_held() ? epoch.get_ring().get_span().end : find_fresh_end(epoch);
    // A publisher's sequence numbers may jump, so the range can be far longer than what is held.
    const auto waiting_count = static_cast<double>(std::min<uint64_t>(
        state.repairs.count_members() + state.deferred.count_members() + end - std::min(state.cursor, end),
        epoch.get_ring().get_packet_count()));
    progress.backlog_ms += static_cast<uint32_t>(
        to_milliseconds(epoch.get_wire_rate().get_duration(waiting_count * epoch.get_mean_wire_size())));

    // A much faster path has a horizon that is an eighth of the delay older. A ReportHorizon reaches further back.
    const Instant oldest_time = horizon - feed.get_parameters().delay / (has_several_paths_ ? 1 : 8);
    std::erase_if(state.fresh_sends, [&](const FreshSend& send) { return send.time < oldest_time; });
    const auto unsettled = std::partition_point(state.fresh_sends.begin(), state.fresh_sends.end(),
                                                [&](const FreshSend& send) { return send.time <= horizon; });
    entry.settled.end = unsettled != state.fresh_sends.end() ? unsettled->previous_cursor : state.cursor;
    const Packet* first = find_first_settled(state, epoch, reachable_slot);
    // The holes among deferred packets would fill the peer's reports.
    if (first != nullptr && !state.deferred.is_empty() && first->get_header().sequence < state.deferred_end)
      first = epoch.get_ring().find(epoch.get_ring().find_held(state.deferred_end - 1));
    entry.settled.begin =
        first != nullptr ? std::min(entry.settled.end, first->get_header().sequence) : entry.settled.end;
    if (first != nullptr) entry.first_settled_timestamp = first->get_header().timestamp;
    // A message may have no room for both.
    if (advertises_holes && !entry.info.inherited_cut) entry.holes = summary.holes[index];
  }
  announcer_.append_history(feed, progress);
  return progress;
}

}  // namespace feedrelay
