#include "archive/replay/merged_epoch.h"

#include <algorithm>

namespace feedrelay {
namespace {

void add_stream(const ListedStream& stream, MergedEpoch& epoch) {
  epoch.knowledge.merge(stream.summary.knowledge);
  epoch.held.add(stream.summary.held);
  epoch.withheld.add(stream.withheld);
  epoch.has_recent_offer |= stream.has_recent_offer;
  epoch.save_lag = std::max(epoch.save_lag, stream.save_lag);
  epoch.starts_before_grant |= stream.starts_before_grant;
  epoch.from.merge(stream.from);
  epoch.to.merge(stream.to);
  for (const std::optional<PacketTime>& packet : {stream.first_held, stream.last_held}) {
    if (packet) epoch.timestamps[packet->sequence] = packet->timestamp;
  }
  for (const PacketTime& border : stream.range_borders) epoch.range_borders[border.sequence] = border.timestamp;
  epoch.keyframe = std::max(epoch.keyframe, stream.keyframe);
}

void compute_extent(MergedEpoch& epoch) {
  const StreamKnowledge& knowledge = epoch.knowledge;
  const EpochMarks marks = knowledge.marks.value_or(EpochMarks{});
  RangeSet packets = knowledge.known;
  packets.add(SequenceRange{std::min(knowledge.epoch_start.value_or(marks.first_unsaved), marks.published_end),
                            marks.published_end});
  epoch.published = packets.get_bounds();
  epoch.published.begin = std::min(epoch.published.begin, knowledge.epoch_start.value_or(kEndOfSequences));
  epoch.first_time = std::min(knowledge.first_timestamp, marks.first_timestamp.value_or(knowledge.first_timestamp));
  epoch.last_time = knowledge.get_last_published_time();
  // After a restart, archives remember only the air time of a deleted epoch that has no marks.
  if (const SequenceRange air_time = knowledge.air_time.get_ranges().get_bounds();
      epoch.last_time == WallTime{} && !air_time.is_empty()) {
    epoch.first_time = AirTime::to_time(air_time.begin);
    epoch.last_time = AirTime::to_time(air_time.end - 1);
  }
  epoch.first_time = std::min(epoch.first_time, epoch.last_time);
}

}  // namespace

RangeSet MergedEpoch::get_unstored_tail() const {
  const Sequence begin = std::max(published.begin, knowledge.known.get_bounds().end);
  return RangeSet{intersect_ranges(published, {begin, kEndOfSequences})}.get_difference(knowledge.deleted);
}

std::pair<WallTime, WallTime> MergedEpoch::get_undeleted_times() const {
  const SequenceRange bounds = get_undeleted().get_bounds();
  if (bounds.is_empty()) return {first_time, last_time};
  const auto get_timestamp = [&](Sequence sequence, WallTime bound) {
    const auto found = timestamps.find(sequence);
    return found == timestamps.end() ? bound : found->second;
  };
  return {get_timestamp(bounds.begin, knowledge.first_timestamp),
          get_timestamp(bounds.end - 1, knowledge.last_timestamp)};
}

std::pair<WallTime, WallTime> MergedEpoch::find_time_bounds(SequenceRange packets) const {
  const auto earlier = range_borders.lower_bound(packets.begin);
  const auto later = range_borders.lower_bound(packets.end);
  return {earlier != range_borders.begin() ? std::prev(earlier)->second : first_time,
          later != range_borders.end() ? later->second : last_time};
}

MergedEpochs merge_replies(const ListReplies& replies) {
  MergedEpochs epochs;
  for (const auto& [name, reply] : replies) {
    for (const ListedStream& stream : reply.streams) add_stream(stream, epochs[stream.summary.stream]);
  }
  for (auto& [stream, epoch] : epochs) {
    epoch.held.remove(epoch.knowledge.deleted);
    epoch.held.remove(epoch.withheld);
    epoch.withheld.remove(epoch.knowledge.deleted);
    compute_extent(epoch);
  }
  for (const auto& [stream, successor] : epochs) {
    const std::optional<EpochCut>& cut = successor.knowledge.air_time.get_cut();
    const auto replaced = cut ? epochs.find({stream.feed, cut->epoch}) : epochs.end();
    if (replaced == epochs.end() || replaced->second.published.is_empty()) continue;
    MergedEpoch& epoch = replaced->second;
    epoch.published.end = std::max(epoch.published.end, std::min(cut->end, kEndOfSequences));
    epoch.last_time = std::max(epoch.last_time, cut->timestamp);
  }
  for (const auto& [stream, child] : epochs) {
    const std::optional<EpochLink> link = child.knowledge.marks ? child.knowledge.marks->link : std::nullopt;
    const auto parent = link && link->parent ? epochs.find({stream.feed, link->parent->epoch}) : epochs.end();
    if (parent == epochs.end() || parent->second.published.is_empty()) continue;
    MergedEpoch& epoch = parent->second;
    if (link->parent->end <= epoch.published.end) continue;
    epoch.published.end = std::min(link->parent->end, kEndOfSequences);
    const Duration offset = std::clamp(link->clock_offset, kLongAgo.time_since_epoch(), kNever.time_since_epoch());
    epoch.last_time =
        std::max(epoch.last_time, std::min(child.first_time - offset, WallTime{kNever.time_since_epoch()}));
  }
  return epochs;
}

MergedEpochs extract_feed(MergedEpochs& epochs, const std::string& feed) {
  MergedEpochs extracted;
  for (auto next = epochs.lower_bound({feed}); next != epochs.end() && next->first.feed == feed;)
    extracted.insert(epochs.extract(next++));
  return extracted;
}

std::vector<StandbyRun> list_open_standby_runs(const ListReplies& replies) {
  std::map<EpochId, StandbyRun> merged;
  for (const auto& [name, reply] : replies) {
    for (const StandbyRun& run : reply.standby_runs) merged.try_emplace(run.id, run).first->second.merge(run);
  }
  std::vector<StandbyRun> runs;
  for (const auto& [id, run] : merged) {
    if (!run.has_ended) runs.push_back(run);
  }
  return runs;
}

}  // namespace feedrelay
