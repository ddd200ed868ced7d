#include "archive/replay/epoch_timeline.h"

#include <algorithm>

#include "archive/replay/replay_packet.h"

namespace feedrelay {
namespace {

// Keeps the sum of a long succession's shifts from overflowing.
Duration limit_shift(Duration shift) {
  return std::clamp(shift, kLongAgo.time_since_epoch(), kNever.time_since_epoch());
}

}  // namespace

EpochTimeline::EpochTimeline(const MergedEpochs& epochs, const std::string& feed) {
  for (auto next = epochs.lower_bound({feed}); next != epochs.end() && next->first.feed == feed; ++next)
    entries_[next->first.epoch].epoch = &next->second;
  for (auto& [id, entry] : entries_) entry.link = derive_link(id);
  compare_clocks();
  link_successors();
  std::vector<EpochId> order = sort_successors_first();
  for (const EpochId id : order) apply_succession(id);
  std::ranges::reverse(order);
  std::ranges::stable_sort(order, {}, [this](EpochId id) { return get_link_time(id); });
  std::optional<WallTime> previous_end;
  for (size_t rank = 0; rank < order.size(); ++rank) {
    Entry& entry = entries_.at(order[rank]);
    entry.rank = rank;
    entry.previous_end = previous_end;
    previous_end = std::max(previous_end, std::optional(entry.get_end_time()));
    if (!entry.epoch->get_undeleted().is_empty())
      stored_end_ = std::max(stored_end_, entry.epoch->knowledge.last_timestamp + entry.shift);
  }
}

WallTime EpochTimeline::Entry::get_link_time() const {
  const RangeSet& air_time = epoch->knowledge.air_time.get_ranges();
  if (!link || link->first_sequence <= epoch->published.begin || air_time.is_empty()) return get_start_time();
  return std::clamp(AirTime::to_time(air_time.get_bounds().begin), epoch->first_time, epoch->last_time) + shift;
}

// A publisher counts the delay before its acceptance as air time, even if it had no packets then.
RangeSet EpochTimeline::get_air_time(EpochId epoch) const {
  const MergedEpoch& merged = *entries_.at(epoch).epoch;
  return merged.knowledge.air_time.get_ranges().get_intersection(
      {{AirTime::to_position(merged.first_time), kEndOfSequences}});
}

std::optional<EpochLink> EpochTimeline::derive_link(EpochId id) const {
  const MergedEpoch& epoch = *entries_.at(id).epoch;
  const std::optional<EpochMarks>& marks = epoch.knowledge.marks;
  const std::optional<EpochCut>& cut = epoch.knowledge.air_time.get_cut();
  std::optional<EpochLink> link = marks ? marks->link : std::nullopt;
  if (link && link->grandparent && link->parent && !entries_.contains(link->parent->epoch)) {
    link->parent = link->grandparent->parent;
    link->clock_offset = link->grandparent->clock_offset;
    link->join = link->grandparent->join;
  }
  if (!link && cut) {
    link = {.epoch = id,
            .parent = StreamPosition{cut->epoch, cut->end},
            .clock_offset = cut->is_seamless ? cut->successor_start - cut->timestamp : Duration{},
            .join = cut->is_seamless ? EpochJoin::kExact : EpochJoin::kNewStream};
  }
  if (!link && get_air_time(id).get_intersection({AirTime::make_range({}, epoch.last_time)}).count_members() > 0)
    link = {.epoch = id, .join = EpochJoin::kEstimated};
  if (link && link->parent && link->parent->epoch == id) link->parent.reset();
  if (link) link->clock_offset = limit_shift(link->clock_offset);
  if (link && is_position_a_lower_bound(epoch, *link))
    link->parent->end = std::max(link->parent->end, entries_.at(link->parent->epoch).epoch->published.end);
  return link;
}

// Without a cut or a comparison of payloads, a link names the last packet that its publisher knew of. That may be the
// first one of the epoch, if it was stored before a power loss. A parent that had ended is continued after all of its
// packets, unless the child may begin with copies of the last ones.
bool EpochTimeline::is_position_a_lower_bound(const MergedEpoch& child, const EpochLink& link) const {
  if (!link.parent || !entries_.contains(link.parent->epoch) || link.join == EpochJoin::kExact ||
      child.knowledge.air_time.get_cut())
    return false;
  const MergedEpoch& parent = *entries_.at(link.parent->epoch).epoch;
  const std::optional<EpochMarks>& marks = parent.knowledge.marks;
  const bool is_same_spool = child.knowledge.marks->predecessor == link.parent->epoch ||
                             (link.spool_id != 0 && marks && marks->link && marks->link->spool_id == link.spool_id);
  return is_same_spool || parent.last_time + kMaxInputLag < child.first_time - link.clock_offset;
}

// Each epoch follows the clock of the one that lasts longest among those that start before it, if the two may have
// copies of each other's payloads.
void EpochTimeline::compare_clocks() {
  std::vector<EpochId> ids;
  ids.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  std::ranges::stable_sort(ids, {}, [this](EpochId id) { return get_start_time(id); });
  const Entry* reference = nullptr;
  for (const EpochId id : ids) {
    Entry& entry = entries_.at(id);
    const std::optional<EpochMarks>& marks = entry.epoch->knowledge.marks;
    if (!marks || marks->clock_leads.empty()) continue;
    if (reference != nullptr &&
        entry.epoch->first_time <= reference->epoch->last_time + kMaxClockDifference + kMaxInputLag) {
      const Duration difference = reference->epoch->knowledge.marks->compare_clock(*marks);
      entry.shift = limit_shift(reference->shift + std::clamp(difference, -kMaxClockDifference, kMaxClockDifference));
      entry.clock_shift = entry.shift;
    }
    if (reference == nullptr || entry.epoch->last_time > reference->epoch->last_time) reference = &entry;
  }
}

void EpochTimeline::link_successors() {
  for (const auto& [id, entry] : entries_) {
    const StreamKnowledge& knowledge = entry.epoch->knowledge;
    std::set<EpochId> earlier_ids;
    if (entry.link && entry.link->parent) earlier_ids.insert(entry.link->parent->epoch);
    if (knowledge.marks && knowledge.marks->predecessor) earlier_ids.insert(*knowledge.marks->predecessor);
    for (const EpochId earlier_id : earlier_ids) {
      if (earlier_id == id || !entries_.contains(earlier_id)) continue;
      Entry& earlier = entries_.at(earlier_id);
      earlier.successors.push_back(id);
      // A parent has aired, even if no archive has learned of that.
      if (!earlier.link && entry.is_child_of(earlier_id))
        earlier.link = {.epoch = earlier_id, .join = EpochJoin::kEstimated};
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

WallTime EpochTimeline::get_parent_end_time(EpochId epoch) const {
  const Entry& child = entries_.at(epoch);
  const StreamPosition position = *child.link->parent;
  const Entry& parent = entries_.at(position.epoch);
  const std::optional<EpochCut>& cut = child.epoch->knowledge.air_time.get_cut();
  WallTime end_time = parent.get_end_time();
  if (cut && cut->epoch == position.epoch) {
    end_time = cut->timestamp + parent.shift;
  } else if (position.end < parent.epoch->published.end) {
    end_time = std::min(end_time, child.get_link_time() - child.shift - child.link->clock_offset + parent.shift);
  }
  return std::max(end_time, parent.get_link_time());
}

// The earlier epoch moves, because a clock that steps is usually right afterwards.
void EpochTimeline::apply_succession(EpochId id) {
  Entry& entry = entries_.at(id);
  for (const EpochId successor_id : entry.successors) {
    const Entry& successor = entries_.at(successor_id);
    const std::optional<EpochMarks>& marks = successor.epoch->knowledge.marks;
    if (successor.epoch->last_time == WallTime{} || entry.epoch->last_time == WallTime{}) continue;
    // Consecutive packets can have equal timestamps, and the predecessor's has to come first.
    const Duration overlap = marks && marks->predecessor == id
                                 ? entry.get_end_time() + 1ns - successor.get_start_time()
                                 : get_parent_end_time(successor_id) - successor.get_link_time();
    entry.shift = limit_shift(entry.shift - std::max(overlap, Duration{}));
  }
}

bool EpochTimeline::has_later_epoch(EpochId epoch) const {
  const Entry& entry = entries_.at(epoch);
  const StreamKnowledge& knowledge = entry.epoch->knowledge;
  return stored_end_ > (knowledge.known.is_empty() ? entry.epoch->first_time : knowledge.last_timestamp) + entry.shift;
}

std::optional<WallTime> EpochTimeline::find_next_start(EpochId epoch, WallTime time) const {
  const Duration shift = get_shift(epoch);
  std::optional<WallTime> next_time;
  for (const auto& [id, other] : entries_) {
    if (id == epoch || other.get_end_time() <= time + shift) continue;
    const bool is_seamless = other.is_child_of(epoch) && other.link->join == EpochJoin::kExact &&
                             other.get_link_time() - other.shift - other.link->clock_offset <= time + kMaxSeamlessPause;
    const WallTime start_time = is_seamless ? time : std::max(time, other.get_start_time() - shift);
    next_time = std::min(next_time.value_or(start_time), start_time);
  }
  return next_time;
}

std::optional<WallTime> EpochTimeline::find_previous_end(EpochId epoch) const {
  const Entry& entry = entries_.at(epoch);
  return entry.previous_end ? std::optional(*entry.previous_end - entry.shift) : std::nullopt;
}

}  // namespace feedrelay
