#include "archive/epoch_timeline.h"

#include <algorithm>

#include "feed/reference_clock.h"

namespace feedrelay {
namespace {

// Two publishers whose clocks the nodes accept differ by no more.
constexpr Duration kMaxClockDifference = 2 * ReferenceClock::kTolerance;
// A crash of all archives loses less of an epoch's air time.
constexpr Duration kMaxLostAirTime = 5s;
// Air time reaches the archives this much after the packets.
constexpr Duration kAirTimeLag = 1s;

SequenceRange shift_range(SequenceRange times, Duration shift) {
  return {AirTime::to_position(AirTime::to_time(times.begin) + shift),
          AirTime::to_position(AirTime::to_time(times.end) + shift)};
}

RangeSet shift_ranges(const RangeSet& times, Duration shift) {
  RangeSet shifted;
  for (const SequenceRange& range : times.get_ranges()) shifted.add(shift_range(range, shift));
  return shifted;
}

// Unlike RangeSet::get_intersection, it visits only the ranges within `bounds`.
RangeSet clip_ranges(const RangeSet& times, SequenceRange bounds) {
  RangeSet clipped;
  for (auto next = times.find_next(bounds.begin); next && next->begin < bounds.end; next = times.find_next(next->end))
    clipped.add(intersect_ranges(*next, bounds));
  return clipped;
}

// Keeps the sum of a long succession's shifts from overflowing.
Duration limit_shift(Duration shift) {
  return std::clamp(shift, kLongAgo.time_since_epoch(), kNever.time_since_epoch());
}

}  // namespace

EpochTimeline::EpochTimeline(const MergedEpochs& epochs, const std::string& feed) {
  for (auto next = epochs.lower_bound({feed}); next != epochs.end() && next->first.feed == feed; ++next)
    entries_[next->first.epoch].epoch = &next->second;
  compare_clocks();
  link_successors();
  std::vector<EpochId> order = sort_successors_first();
  for (const EpochId id : order) apply_succession(id);
  std::ranges::reverse(order);
  sort_by_start(order);
  std::optional<WallTime> previous_end;
  for (const EpochId id : order) {
    Entry& entry = entries_.at(id);
    entry.rank = starts_.size();
    entry.previous_end = previous_end;
    previous_end = std::max(previous_end, std::optional(entry.get_end_time()));
    entry.air_time.remove(entry.replaced_time);
    for (const SequenceRange& range : entry.air_time.get_ranges()) air_time_.add(range);
    starts_.emplace(entry.get_start_time(), id);
    if (!entry.epoch->get_undeleted().is_empty())
      stored_end_ = std::max(stored_end_, entry.epoch->knowledge.last_timestamp + entry.shift);
  }
}

void EpochTimeline::sort_by_start(std::vector<EpochId>& ids) const {
  std::ranges::stable_sort(ids, {}, [this](EpochId id) { return get_start_time(id); });
}

// Each epoch follows the clock of the one that lasts longest among those that start before it.
void EpochTimeline::compare_clocks() {
  std::vector<EpochId> ids;
  ids.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  sort_by_start(ids);
  const Entry* reference = nullptr;
  for (const EpochId id : ids) {
    Entry& entry = entries_.at(id);
    const std::optional<EpochMarks>& marks = entry.epoch->knowledge.marks;
    if (!marks || marks->clock_leads.empty()) continue;
    if (reference != nullptr && entry.epoch->first_time <= reference->epoch->last_time + kMaxClockDifference) {
      const Duration difference = reference->epoch->knowledge.marks->compare_clock(*marks);
      entry.shift = limit_shift(reference->shift + std::clamp(difference, -kMaxClockDifference, kMaxClockDifference));
    }
    if (reference == nullptr || entry.epoch->last_time > reference->epoch->last_time) reference = &entry;
  }
}

void EpochTimeline::link_successors() {
  for (const auto& [id, entry] : entries_) {
    const StreamKnowledge& knowledge = entry.epoch->knowledge;
    std::set<EpochId> earlier_ids;
    if (knowledge.air_time.get_cut()) earlier_ids.insert(knowledge.air_time.get_cut()->epoch);
    if (knowledge.marks && knowledge.marks->predecessor) earlier_ids.insert(*knowledge.marks->predecessor);
    for (const EpochId earlier_id : earlier_ids) {
      if (earlier_id != id && entries_.contains(earlier_id)) entries_.at(earlier_id).successors.push_back(id);
    }
  }
}

// Epochs whose links form a cycle come in any order.
std::vector<EpochId> EpochTimeline::sort_successors_first() const {
  std::vector<EpochId> order;
  std::set<EpochId> visited;
  for (const auto& [root, root_entry] : entries_) {
    std::vector<std::pair<EpochId, size_t>> path;  // With the number of successors that are done.
    if (visited.insert(root).second) path.emplace_back(root, 0);
    while (!path.empty()) {
      auto& [id, done_count] = path.back();
      const std::vector<EpochId>& successors = entries_.at(id).successors;
      if (done_count == successors.size()) {
        order.push_back(id);
        path.pop_back();
      } else if (const EpochId successor = successors[done_count++]; visited.insert(successor).second) {
        path.emplace_back(successor, 0);
      }
    }
  }
  return order;
}

// The earlier epoch moves, because a clock that steps is usually right afterwards.
void EpochTimeline::apply_succession(EpochId id) {
  Entry& entry = entries_.at(id);
  for (const EpochId successor_id : entry.successors) {
    const Entry& successor = entries_.at(successor_id);
    const StreamKnowledge& knowledge = successor.epoch->knowledge;
    if (successor.epoch->last_time == WallTime{} || entry.epoch->last_time == WallTime{}) continue;
    const bool is_sequential = knowledge.marks && knowledge.marks->predecessor == id;
    const WallTime end_time = is_sequential ? entry.epoch->last_time : knowledge.air_time.get_cut()->timestamp;
    entry.shift = limit_shift(std::min(entry.shift, successor.get_start_time() - end_time));
  }
  // A publisher counts the delay before its acceptance as air time, even if it had no packets then.
  const SequenceRange since_start{AirTime::to_position(entry.epoch->first_time), kEndOfSequences};
  entry.air_time =
      shift_ranges(entry.epoch->knowledge.air_time.get_ranges().get_intersection({since_start}), entry.shift);
  for (const EpochId successor_id : entry.successors) {
    Entry& successor = entries_.at(successor_id);
    const std::optional<EpochCut>& cut = successor.epoch->knowledge.air_time.get_cut();
    if (cut && cut->epoch == id) add_cut(entry, successor, *cut);
  }
}

// An ingest that is cut off with the replaced publisher goes on accepting it, so its own air time does not count while
// its successors have any. It counts again afterwards, because that publisher may return in the same epoch.
void EpochTimeline::add_cut(Entry& replaced, Entry& successor, const EpochCut& cut) {
  if (!replaced.cut || cut.end < replaced.cut->end) replaced.cut = cut;
  const Sequence cut_position = AirTime::to_position(cut.timestamp + replaced.shift) + 1;
  const Sequence start_position = AirTime::to_position(successor.get_start_time());
  successor.air_time.add(SequenceRange{start_position, start_position + 1});
  const Sequence air_end = successor.air_time.get_bounds().end;
  if (const std::optional<SequenceRange> rest = replaced.air_time.find_next(air_end);
      rest && rest->begin == air_end && AirTime::to_time(rest->end) < AirTime::to_time(air_end) + kMaxLostAirTime) {
    successor.air_time.add(intersect_ranges(*rest, AirTime::make_range({}, successor.get_end_time())));
  }
  RangeSet times = successor.replaced_time;
  times.add(successor.air_time);
  times.add(SequenceRange{std::min(cut_position, start_position), start_position});
  const WallTime end_time = std::max(replaced.get_end_time(), successor.get_start_time()) + kMaxClockDifference;
  replaced.replaced_time.add(clip_ranges(times, {cut_position, AirTime::to_position(end_time)}));
  // Another stream supplies nothing before its keyframe.
  const bool is_late = !cut.is_seamless || successor.epoch->first_time > cut.successor_start + kMaxSeamlessPause;
  if (is_late && cut_position < start_position) replaced.interruptions.add(SequenceRange{cut_position, start_position});
}

bool EpochTimeline::has_later_epoch(EpochId epoch) const {
  const Entry& entry = entries_.at(epoch);
  const StreamKnowledge& knowledge = entry.epoch->knowledge;
  return stored_end_ > (knowledge.known.is_empty() ? entry.epoch->first_time : knowledge.last_timestamp) + entry.shift;
}

RangeSet EpochTimeline::get_air_time(EpochId epoch) const {
  const Entry& entry = entries_.at(epoch);
  return shift_ranges(entry.air_time, -entry.shift);
}

RangeSet EpochTimeline::get_rival_air_time(EpochId epoch) const {
  const Entry& entry = entries_.at(epoch);
  const SequenceRange bounds = AirTime::make_range(entry.get_start_time(), entry.get_end_time());
  RangeSet times = clip_ranges(air_time_, bounds);
  // Consecutive packets can have equal timestamps, so air time that starts at the last timestamp follows this epoch.
  const Sequence last_position = bounds.end - 1;
  if (!air_time_.contains(last_position - 1)) times.remove(SequenceRange{last_position, bounds.end});
  // A predecessor's air time can extend past its last packet, but none of its packets overlaps this epoch.
  if (const std::optional<EpochMarks>& marks = entry.epoch->knowledge.marks;
      marks && marks->predecessor && entries_.contains(*marks->predecessor))
    times.remove(entries_.at(*marks->predecessor).air_time);
  return shift_ranges(times.get_difference(entry.air_time), -entry.shift);
}

SequenceRange EpochTimeline::find_owed_packets(EpochId epoch, SequenceRange packets) const {
  const Entry& entry = entries_.at(epoch);
  const Sequence aired_end = entry.cut ? std::clamp(entry.cut->end, packets.begin, packets.end) : packets.begin;
  auto [first_time, last_time] = entry.epoch->find_time_bounds({aired_end, packets.end});
  if (entry.cut) first_time = std::max(first_time, entry.cut->timestamp);
  // Neither bound is the time of a missing packet.
  RangeSet times{AirTime::make_range(first_time + 1ns, std::max(first_time + 1ns, last_time - kAirTimeLag))};
  times.remove(get_rival_air_time(epoch));
  times.remove(shift_ranges(entry.replaced_time.get_difference(entry.interruptions), -entry.shift));
  return times.is_empty() ? SequenceRange{packets.begin, aired_end} : packets;
}

std::optional<WallTime> EpochTimeline::find_next_start(EpochId epoch, WallTime time) const {
  const Entry& entry = entries_.at(epoch);
  const Sequence position = AirTime::to_position(time + entry.shift);
  if (entry.replaced_time.contains(position + 1) && !entry.interruptions.contains(position + 1)) return time;
  std::optional<WallTime> next_time;
  auto start = starts_.lower_bound({time + entry.shift, EpochId{}});
  if (start != starts_.end() && start->second == epoch) ++start;
  if (start != starts_.end()) next_time = start->first - entry.shift;
  // The epoch's own air time may last a little longer than `time`.
  const Sequence search_begin = std::max(position, entry.air_time.get_bounds().end);
  if (const std::optional<SequenceRange> aired = air_time_.find_next(search_begin)) {
    const WallTime air_start = aired->begin == search_begin ? time : AirTime::to_time(aired->begin) - entry.shift;
    next_time = std::min(next_time.value_or(air_start), air_start);
  }
  return next_time;
}

std::optional<WallTime> EpochTimeline::find_previous_end(EpochId epoch) const {
  const Entry& entry = entries_.at(epoch);
  return entry.previous_end ? std::optional(*entry.previous_end - entry.shift) : std::nullopt;
}

}  // namespace feedrelay
