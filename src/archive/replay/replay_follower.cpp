#include "archive/replay/replay_follower.h"

#include <algorithm>

#include "archive/replay/completeness.h"

namespace feedrelay {
namespace {

// From a packet's slot, before which no archive serves it, until it is here: a listing, a request and some repairs.
constexpr Duration kFetchTime = 1500ms;
// The packets behind the first one arrive in this time.
constexpr Duration kStartTime = 200ms;
// A hole is given up this long before the next packet is due.
constexpr Duration kHoleMargin = 500ms;
// The start waits no longer for packets that may have its keyframe.
constexpr Duration kMaxKeyframeWait = 5s;
constexpr Duration kMaxLateness = 500ms;
// Packets that are due within this interval share a wake-up.
constexpr Duration kGranularity = 2ms;
// They cover the time in which the fetcher starts on the next chunk: 22 MB, or 6 s at 27.5 Mbit/s.
constexpr uint64_t kMaxQueuedCount = 16'384;

Selection remove_end_time(Selection selection) {
  selection.to.reset();
  return selection;
}

// Nullopt unless all replies have one, because an archive may have missed the amendment that extends the window.
std::optional<WallTime> find_rights_end(const ListReplies& replies, const Selection& selection) {
  std::optional<WallTime> end;
  for (const auto& [name, reply] : replies) {
    if (!reply.period.end) return std::nullopt;
    end = std::max(end, reply.period.end);
  }
  return selection.to && selection.to <= end ? std::nullopt : end;
}

void add_problems(const std::vector<std::string>& problems, ReplayResult& result) {
  for (const std::string& problem : problems) {
    if (std::ranges::count(result.problems, problem) == 0) result.problems.push_back(problem);
  }
}

}  // namespace

ReplayFollower::ReplayFollower(const Environment& environment, ReplayOptions options, FollowOptions follow_options,
                               FollowListener& listener)
    : selection_(std::move(options.selection)),
      identity_(environment.credentials),
      timeout_(options.timeout),
      listener_(listener),
      survey_(environment, remove_end_time(selection_), options.archives, options.timeout, SurveyPurpose::kReplay,
              {[this](Instant now, size_t index, Bytes message) { fetcher_.process_reply(now, index, message); },
               [this](Instant now, size_t index) { fetcher_.cancel_requests(now, index); }}),
      fetcher_(survey_, options.timeout, std::bind_front(&ReplayFollower::get_hole_deadline, this)),
      distance_(follow_options.distance) {}

void ReplayFollower::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  survey_.get_endpoint().receive(now, route, datagrams);
}

Instant ReplayFollower::poll(Instant now) {
  if (is_finished_) return kNever;
  survey_.process_messages(now);
  if (survey_.get_refusal()) finish(now, ReplayOutcome::kRefused, *survey_.get_refusal());
  Instant deadline = kNever;
  if (!is_finished_ && previous_period_end_) deadline = await_next_period(now);
  if (!is_finished_ && !previous_period_end_ && survey_.get_listing() && !has_period_started_) start(now);
  if (!is_finished_ && start_selection_) deadline = resolve_start(now);
  if (!is_finished_ && has_period_started_ && !start_selection_) {
    if (has_requested_end_) resolve_end(now);
    update_chain(now);
    is_period_ending_ |= rights_end_ && now >= get_due_time(*rights_end_);
    deadline = fetch_packets(now);
    const bool is_queue_full = queued_count_ >= kMaxQueuedCount;
    deadline = std::min(deadline, deliver_packets(now));
    if (is_queue_full && queued_count_ < kMaxQueuedCount) deadline = now;
    if (is_period_ending_) {
      if (!is_finished_ && resolve_end(now) && has_passed_period()) {
        end_period();
        deadline = now;
      }
    } else if (selection_.to && !rights_end_ && !chunk_ && queue_.empty() && has_archive_ &&
               now >= get_due_time(*selection_.to) && !is_finished_ && resolve_end(now) &&
               !has_selected_segment(awaited_epoch_, 0))
      finish_at_end_time(now);
    if (!is_finished_) deadline = std::min(deadline, fetcher_.send_requests(now));
  }
  return is_finished_ ? kNever : std::min(deadline, survey_.poll(now));
}

void ReplayFollower::start(Instant now) {
  const Listing& listing = *survey_.get_listing();
  if (clock_offset_ && survey_.get_replies().empty()) return survey_.restart(now, remove_end_time(selection_));
  if (!clock_offset_) listener_.on_listing(now, listing);
  add_problems(listing.problems, result_);
  if (survey_.get_replies().empty()) return finish(now);
  has_period_started_ = true;
  if (listing.starts_before_grant)
    result_.problems.emplace_back("the selection starts before the rights of the grant, and that part is left out");
  for (const auto& [name, reply] : survey_.get_replies()) distance_ = std::max(distance_, reply.embargo + kFetchTime);
  clock_offset_ = survey_.estimate_wall_time(now).time_since_epoch() - now.time_since_epoch();
  start_time_ = now;
  MergedEpochs epochs = merge_replies(survey_.get_replies());
  // The listing has not located the end yet.
  Selection start = selection_;
  if (start.to) start.to = WallTime{kNever.time_since_epoch()};
  start_selection_.emplace(std::move(start), listing, extract_feed(epochs, selection_.feed));
  if (selection_.starts_at_keyframe && selection_.from) keyframe_search_.emplace(*start_selection_, false);
}

// Returns when to call it again, unless it has reset `start_selection_`.
Instant ReplayFollower::resolve_start(Instant now) {
  if (keyframe_search_) {
    const Instant deadline = keyframe_search_->poll(now, fetcher_);
    if (!keyframe_search_->is_finished()) return deadline;
    keyframe_search_.reset();
  }
  const ChainSelection& selection = *start_selection_;
  const std::map<EpochId, SequenceRange> ranges = selection.list_ranges();
  for (const auto& [stream, epoch] : selection.get_epochs()) {
    const bool is_earlier = !epoch.knowledge.known.is_empty() || !epoch.knowledge.deleted.is_empty() ||
                            (selection_.from && epoch.last_time < *selection_.from);
    const Sequence end = std::max(epoch.published.end, epoch.knowledge.deleted.get_bounds().end);
    const auto range = ranges.find(stream.epoch);
    states_[stream.epoch] = {.first_sequence = range != ranges.end() ? range->second.begin
                                               : is_earlier          ? end
                                                                     : 0,
                             .start_range = selection.get_certain_range(stream.epoch)};
  }
  const std::vector<ChainSegment>& segments = selection.get_chain().segments;
  for (size_t index = selection.find_begin().segment_index + 1; index < segments.size(); ++index)
    states_[segments[index].epoch].first_sequence = 0;
  for (auto& [id, state] : states_) state.next_sequence = state.first_sequence;
  start_selection_.reset();
  return kNever;
}

// Has the archives locate Selection::to, and vouch for the range, as for any other replay. Returns true once they have.
bool ReplayFollower::resolve_end(Instant now) {
  Selection times = selection_;
  times.starts_at_keyframe = false;
  if (rights_end_) times.to = rights_end_;
  if (!std::exchange(has_requested_end_, true)) survey_.restart(now, times);
  if (has_end_ || !survey_.get_listing()) return has_end_;
  const Listing& listing = *survey_.get_listing();
  add_problems(listing.problems, result_);
  add_problems(listing.doubts, result_);
  MergedEpochs epochs = merge_replies(survey_.get_replies());
  const ChainSelection selection(times, listing, extract_feed(epochs, selection_.feed));
  for (const auto& [id, range] : selection.list_ranges()) {
    states_[id].certain_end = selection.get_certain_range(id).end;
    states_[id].possible_end = range.end;
  }
  return has_end_ = true;
}

// Without a reply, the last chain stays.
void ReplayFollower::update_chain(Instant now) {
  if (std::exchange(reply_version_, survey_.get_reply_version()) == survey_.get_reply_version()) return;
  if (const bool has_archive = !survey_.get_replies().empty(); std::exchange(has_archive_, has_archive) != has_archive)
    listener_.on_reachability_changed(has_archive);
  if (std::exchange(reply_count_, survey_.get_replies().size()) != survey_.get_replies().size())
    reply_count_time_ = now;
  if (!is_period_ending_) rights_end_ = find_rights_end(survey_.get_replies(), selection_);
  MergedEpochs epochs = merge_replies(survey_.get_replies());
  std::erase_if(epochs, [&](const auto& entry) { return entry.first.feed != selection_.feed; });
  if (epochs.empty()) return;
  chunk_search_time_ = now;
  epochs_ = std::move(epochs);
  timeline_.emplace(epochs_, selection_.feed);
  chain_ = build_epoch_chain(epochs_, *timeline_);
  for (const auto& [stream, epoch] : epochs_) states_[stream.epoch].segment = {};
  for (const ChainSegment& segment : chain_.segments) states_[segment.epoch].segment = segment;
  report_skipped_packets(now);
}

// It never returns to a segment before the last one that it has entered. A segment's missing end counts only once a
// later one has packets.
std::optional<ReplayFollower::Chunk> ReplayFollower::find_next_chunk(Instant now) {
  const std::vector<ChainSegment>& segments = chain_.segments;
  const auto find_stored_range = [&](const ChainSegment& segment) {
    return intersect_ranges(segment.packets,
                            {0, epochs_.at({selection_.feed, segment.epoch}).knowledge.known.get_bounds().end});
  };
  awaited_epoch_.reset();
  size_t first_index = 0;
  size_t end_index = 0;
  for (size_t index = 0; index < segments.size(); ++index) {
    if (states_[segments[index].epoch].shift) first_index = index;
    if (!find_stored_range(segments[index]).is_empty()) end_index = index + 1;
  }
  for (size_t index = first_index; index < end_index; ++index) {
    const ChainSegment& segment = segments[index];
    const MergedEpoch& epoch = epochs_.at({selection_.feed, segment.epoch});
    EpochState& state = states_[segment.epoch];
    SequenceRange range = intersect_ranges(segment.packets, epoch.published);
    if (index + 1 == end_index) range = intersect_ranges(range, find_stored_range(segment));
    if (range.end <= std::max(range.begin, state.next_sequence)) continue;
    if (!state.shift && fetched_epoch_ && segment.join != EpochJoin::kExact) {
      // A spool may still have packets or whole epochs for the time before it.
      const WallTime start_time = segment.start_time - timeline_->get_shift(segment.epoch) + find_shift(segment.epoch);
      if (const Instant entry_time = get_due_time(start_time) - kFetchTime; now < entry_time) {
        chunk_search_time_ = entry_time;
        awaited_epoch_ = segment.epoch;
        return std::nullopt;
      }
    }
    if (!state.shift) enter_segment(segment, index > 0 ? &segments[index - 1] : nullptr);
    range.begin = std::max(range.begin, state.next_sequence);
    if (range.begin >= range.end) return std::nullopt;
    state.next_sequence = range.end;
    return Chunk{segment.epoch, RangeSet{range}, segment.end_time - timeline_->get_shift(segment.epoch)};
  }
  return std::nullopt;
}

// The timeline's own axis can move as epochs appear, so each shift is fixed relative to the previous one.
Duration ReplayFollower::find_shift(EpochId epoch) const {
  if (!fetched_epoch_) return {};
  const Duration shift = *states_.at(*fetched_epoch_).shift;
  if (!epochs_.contains({selection_.feed, *fetched_epoch_})) return shift;
  return shift + timeline_->get_shift(epoch) - timeline_->get_shift(*fetched_epoch_);
}

void ReplayFollower::enter_segment(const ChainSegment& segment, const ChainSegment* previous) {
  EpochState& state = states_[segment.epoch];
  state.shift = find_shift(segment.epoch);
  fetched_epoch_ = segment.epoch;
  if (previous == nullptr || segment.join != EpochJoin::kExact) return;
  // If the link was saved late, the first payloads have been delivered from the parent.
  const Sequence delivered_end = states_[previous->epoch].accounted.get_bounds().end;
  if (delivered_end <= previous->packets.end) return;
  state.next_sequence = segment.packets.begin + (delivered_end - previous->packets.end);
  state.accounted.add(SequenceRange{segment.packets.begin, state.next_sequence});
}

Instant ReplayFollower::fetch_packets(Instant now) {
  while (queued_count_ < kMaxQueuedCount) {
    if (!chunk_ && now >= chunk_search_time_) {
      chunk_search_time_ = kNever;
      chunk_ = find_next_chunk(now);
    }
    if (!chunk_) return chunk_search_time_;
    ReplayFetcher::Item item = fetcher_.take_item(now, {selection_.feed, chunk_->epoch}, chunk_->packets);
    if (const auto* wait = std::get_if<ReplayFetcher::Wait>(&item)) return wait->deadline;
    if (const auto* gap = std::get_if<ReplayFetcher::Gap>(&item)) {
      queue_.push_back({chunk_->epoch, gap->range});
    } else if (auto* run = std::get_if<PacketRun>(&item)) {
      queued_count_ += run->get_range().get_size();
      queue_.push_back({chunk_->epoch, run->get_range(), std::move(*run)});
    } else {
      chunk_.reset();
      chunk_search_time_ = now;
    }
  }
  return kNever;
}

// A hole is waited for as long as that delays no other packet. Without a quorum, it may be no hole at all: a cut of
// this host's own line looks the same, until the last archive is lost too.
Instant ReplayFollower::get_hole_deadline(std::optional<WallTime> next_timestamp) {
  if (!chunk_) return start_time_ + std::min(timeout_, kMaxKeyframeWait);
  const Instant deadline =
      get_due_time(next_timestamp.value_or(chunk_->end_time) + *states_.at(chunk_->epoch).shift) - kHoleMargin;
  if (next_timestamp || find_quorum_problems(survey_.get_replies()).empty()) return deadline;
  return survey_.get_replies().empty() ? kNever : std::max(deadline, reply_count_time_ + timeout_);
}

// True unless the gap at the front of the queue is known to precede Selection::to.
bool ReplayFollower::may_gap_follow_end(Instant now) const {
  const auto is_earlier = [&](const Entry& later) {
    return later.run && (*later.run->begin()).timestamp < selection_.to;
  };
  return selection_.to && now + distance_ >= get_due_time(*selection_.to) && std::ranges::none_of(queue_, is_earlier);
}

Instant ReplayFollower::deliver_packets(Instant now) {
  for (; !queue_.empty(); queue_.pop_front()) {
    const Entry& entry = queue_.front();
    if (!entry.run) {
      // What the archives omit after the window is no gap.
      const auto is_granted = [&](const Entry& later) {
        return later.run && (*later.run->begin()).timestamp < rights_end_;
      };
      if (rights_end_ && std::ranges::none_of(queue_, is_granted)) {
        if (!is_period_ending_ || !resolve_end(now)) return kNever;
        report_gap(now, entry.epoch, intersect_ranges(entry.range, {0, states_.at(entry.epoch).certain_end}));
        continue;
      }
      const bool is_near_end = may_gap_follow_end(now);
      if (is_near_end && !resolve_end(now)) return kNever;
      report_gap(now, entry.epoch,
                 is_near_end ? intersect_ranges(entry.range, {0, states_.at(entry.epoch).possible_end}) : entry.range);
      continue;
    }
    if (!cursor_) cursor_ = entry.run->begin();
    for (; *cursor_ != entry.run->end(); ++*cursor_) {
      if (const Instant ready_time = deliver_packet(now, entry.epoch, **cursor_); ready_time > now) return ready_time;
    }
    cursor_.reset();
    queued_count_ -= entry.range.get_size();
  }
  return kNever;
}

// Returns when to offer `record` again, or `now` if it is done.
Instant ReplayFollower::deliver_packet(Instant now, EpochId epoch, const PacketRecord& record) {
  EpochState& state = states_.at(epoch);
  // A link that has arrived since the fetch may have ended the segment.
  if (!state.segment.packets.contains(record.sequence)) return now;
  const bool is_early =
      selection_.from && record.timestamp < *selection_.from && !state.start_range.contains(record.sequence);
  if (!delivered_epoch_ && (is_early || (selection_.starts_at_keyframe && !record.is_keyframe))) {
    state.first_sequence = record.sequence + 1;
    return now;
  }
  // The next period fetches it again.
  if (rights_end_ && record.timestamp >= *rights_end_) return is_period_ending_ ? now : get_due_time(*rights_end_);
  if (selection_.to && record.timestamp >= *selection_.to) {
    if (!resolve_end(now)) return kNever;
    if (record.sequence >= state.certain_end && has_selected_segment(epoch, 1)) {
      state.first_sequence = record.sequence + 1;
      has_omitted_packet_ = delivered_epoch_.has_value();
      return now;
    }
    if (record.sequence >= state.certain_end) {
      finish(now);
      return kNever;
    }
  }
  const WallTime time = record.timestamp + *state.shift;
  if (!std::exchange(has_distance_, true)) {
    if (selection_.from) distance_ += std::max(now + kStartTime - get_due_time(time), Duration{});
    listener_.on_distance(distance_);
  }
  const Instant due_time = get_due_time(time);
  if (due_time > now + kGranularity) return due_time;
  // A packet is fetched long before it is due.
  if (fetcher_.is_unavailable({selection_.feed, epoch}, record.sequence)) {
    const Entry& entry = queue_.front();
    if (!state.accounted.contains(record.sequence)) {
      Sequence end = record.sequence;
      while (end < entry.range.end && fetcher_.is_unavailable({selection_.feed, epoch}, end)) ++end;
      report_gap(now, epoch, {record.sequence, end});
    }
    return now;
  }
  const PacketHeader header{epoch, record.sequence, record.timestamp, record.is_keyframe, record.rtp_step};
  if (const Instant ready_time = listener_.get_ready_time(now, header); ready_time > now) return ready_time;
  const bool is_late = now - due_time > (is_late_ ? kMaxLateness / 5 : kMaxLateness);
  was_on_time_ |= !is_late;
  if (was_on_time_ && std::exchange(is_late_, is_late) != is_late) listener_.on_lateness_changed(is_late);
  if (std::exchange(delivered_epoch_, epoch) != epoch) {
    if (!first_delivered_epoch_) first_delivered_epoch_ = epoch;
    report_skipped_packets(now);
    const bool is_at_link = record.sequence == state.segment.packets.begin && !has_omitted_packet_;
    if (std::exchange(has_omitted_packet_, false)) listener_.on_discontinuity(header);
    listener_.on_source(header, {is_at_link ? std::optional(state.segment.join) : std::nullopt, true});
  }
  listener_.on_packet(now, header, record.payload);
  state.accounted.add(SequenceRange{record.sequence, record.sequence + 1});
  delivered_timestamp_ = record.timestamp;
  ++result_.packet_count;
  return now;
}

void ReplayFollower::report_gap(Instant now, EpochId epoch, SequenceRange range) {
  const StreamKey stream{selection_.feed, epoch};
  EpochState& state = states_.at(epoch);
  range = intersect_ranges(intersect_ranges(range, state.segment.packets),
                           {fetcher_.get_granted_begin(stream), kEndOfSequences});
  if (range.is_empty()) return;
  state.accounted.add(range);
  result_.gap_packet_count += range.get_size();
  const RangeSet withheld = fetcher_.get_withheld(stream).get_intersection({range});
  const RangeSet missing = RangeSet{range}.get_difference(withheld);
  for (const SequenceRange& part : withheld.get_ranges()) listener_.on_deletion_pending(epoch, part);
  for (const SequenceRange& part : missing.get_ranges()) listener_.on_gap(now, epoch, part);
}

// The chain can gain packets behind the delivered position. No archive had them in time.
void ReplayFollower::report_skipped_packets(Instant now) {
  const auto is_known = [&](std::optional<EpochId> id) { return id && epochs_.contains({selection_.feed, *id}); };
  if (!is_known(first_delivered_epoch_) || !is_known(delivered_epoch_)) return;
  for (const ChainSegment& segment : chain_.segments) {
    const size_t rank = timeline_->get_rank(segment.epoch);
    if (rank < timeline_->get_rank(*first_delivered_epoch_) || rank >= timeline_->get_rank(*delivered_epoch_)) continue;
    const EpochState& state = states_.at(segment.epoch);
    const SequenceRange published = epochs_.at({selection_.feed, segment.epoch}).published;
    const RangeSet skipped =
        RangeSet{intersect_ranges(published, {state.first_sequence, kEndOfSequences})}.get_difference(state.accounted);
    for (const SequenceRange& range : skipped.get_ranges()) report_gap(now, segment.epoch, range);
  }
}

// Only at the end, because a side range can grow, or join the chain. That includes what the chain has gained behind
// the fetched position.
void ReplayFollower::report_alternates() {
  const auto report_range = [&](EpochId id, SequenceRange range) {
    const EpochState& state = states_.at(id);
    const RangeSet packets =
        epochs_.at({selection_.feed, id})
            .held.get_intersection({intersect_ranges(range, {state.first_sequence, kEndOfSequences})})
            .get_difference(state.accounted);
    result_.alternate_count += packets.count_members();
    for (const SequenceRange& part : packets.get_ranges())
      listener_.on_alternate({id, part, AlternateReason::kNotFollowed});
  };
  if (!delivered_epoch_ || !epochs_.contains({selection_.feed, *delivered_epoch_})) return;
  const WallTime end_time = delivered_timestamp_ + timeline_->get_shift(*delivered_epoch_);
  for (const SideRange& side : chain_.side_ranges) {
    if (timeline_->get_start_time(side.epoch) <= end_time) report_range(side.epoch, side.packets);
  }
  for (const ChainSegment& segment : chain_.segments) {
    if (timeline_->get_rank(segment.epoch) < timeline_->get_rank(*delivered_epoch_))
      report_range(segment.epoch, segment.packets);
  }
}

Instant ReplayFollower::get_due_time(WallTime time) const {
  return Instant{time.time_since_epoch() - *clock_offset_} + distance_;
}

// A clock that is behind can have stamped packets before Selection::to that follow later ones, or are due after it.
bool ReplayFollower::has_selected_segment(std::optional<EpochId> first_epoch, ptrdiff_t skipped_count) const {
  const std::vector<ChainSegment>& segments = chain_.segments;
  const auto first =
      std::ranges::find_if(segments, [&](const ChainSegment& other) { return other.epoch == first_epoch; });
  return first != segments.end() &&
         std::any_of(first + skipped_count, segments.end(), [&](const ChainSegment& segment) {
           return states_.at(segment.epoch).certain_end > segment.packets.begin;
         });
}

// True once the last stored packet before `rights_end_` is delivered, or named in an event.
bool ReplayFollower::has_passed_period() const {
  for (auto segment = chain_.segments.rbegin(); segment != chain_.segments.rend(); ++segment) {
    const EpochState& state = states_.at(segment->epoch);
    const Sequence stored_end = epochs_.at({selection_.feed, segment->epoch}).knowledge.known.get_bounds().end;
    const Sequence end = std::min({state.certain_end, segment->packets.end, stored_end});
    if (!state.accounted.is_empty()) return state.accounted.get_bounds().end >= end;
    if (end > std::max(state.first_sequence, segment->packets.begin)) return false;
  }
  return true;
}

// A listing covers one period, so the next one starts like another replay, at the same distance.
void ReplayFollower::end_period() {
  report_alternates();
  previous_period_end_ = std::exchange(rights_end_, std::nullopt);
  has_omitted_packet_ = result_.packet_count > 0;
  has_period_started_ = is_period_ending_ = has_requested_end_ = has_end_ = false;
  fetcher_.discard_readers();
  for (std::optional<EpochId>* epoch : {&fetched_epoch_, &awaited_epoch_, &first_delivered_epoch_, &delivered_epoch_})
    epoch->reset();
  cursor_.reset();
  queue_.clear();
  queued_count_ = 0;
  chunk_.reset();
  states_.clear();
  chain_ = {};
  timeline_.reset();
  epochs_.clear();
  reply_version_.reset();
}

// Returns when to call it again. The archives can locate the next start once they have recorded it.
Instant ReplayFollower::await_next_period(Instant now) {
  const WallTime end = previous_period_end_.value();
  const std::optional<Period> next = find_period(identity_.get(), selection_.feed, FeedUse::kReplay, end);
  if (!next || (selection_.to && *selection_.to <= next->start)) {
    finish(now, ReplayOutcome::kRefused, "the window of the grant has ended");
    return kNever;
  }
  const WallTime start = std::max(next->start, end);
  if (const Instant start_time = get_due_time(start) - kFetchTime; now < start_time) return start_time;
  if (start > end)
    add_problems({"the selection includes a time between two windows of the grant, which is left out"}, result_);
  previous_period_end_.reset();
  selection_.from = start;
  selection_.starts_at_keyframe = false;
  survey_.restart(now, remove_end_time(selection_));
  return kNever;
}

// The feed has no packet from Selection::to on.
void ReplayFollower::finish_at_end_time(Instant now) {
  if (!chain_.segments.empty()) {
    const EpochId id = chain_.segments.back().epoch;
    const MergedEpoch& epoch = epochs_.at({selection_.feed, id});
    const bool has_unstored_tail = !epoch.get_unstored_tail().is_empty();
    if (has_unstored_tail || (is_open(epoch) && get_unknown_start(epoch) < *selection_.to)) {
      result_.open_epochs.push_back(id);
      result_.problems.push_back(fmt::format("epoch {} of feed {} is not saved to the end of the time range",
                                             static_cast<uint64_t>(id), selection_.feed));
    }
  }
  finish(now);
}

void ReplayFollower::finish(Instant now, ReplayOutcome outcome, const std::string& problem) {
  if (std::exchange(is_finished_, true)) return;
  report_alternates();
  std::vector<std::string>& problems = result_.problems;
  if (result_.gap_packet_count > 0) {
    problems.push_back(fmt::format("{} packets were deleted, withheld, or on no reachable archive at their time",
                                   result_.gap_packet_count));
  }
  if (!problem.empty()) problems.push_back(problem);
  if (problems.empty() && result_.packet_count == 0)
    problems.push_back(fmt::format("nothing of feed {} was due in the followed time", selection_.feed));
  result_.saved_count = result_.packet_count + result_.alternate_count;
  result_.outcome = problems.empty() ? ReplayOutcome::kComplete : outcome;
  survey_.close();
  listener_.on_finished(now, result_);
}

}  // namespace feedrelay
