#include "archive/listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace feedrelay {
namespace {

// Covers the age of a publisher's report, and small clock errors.
constexpr Duration kSaveLagMargin = 1s;

RangeSet get_undeleted(const MergedEpoch& epoch) {
  return epoch.knowledge.known.get_difference(epoch.knowledge.deleted);
}

// Applies all conditions, except that the range is not cut at the boundaries of the times.
SequenceRange select_sequences(const Selection& selection, const MergedEpoch& epoch) {
  const StreamKnowledge& knowledge = epoch.knowledge;
  SequenceRange range = get_undeleted(epoch).get_bounds();
  if (range.is_empty() || range.end <= epoch.from.earlier_end ||
      (selection.from && knowledge.last_timestamp < *selection.from) ||
      (selection.to && knowledge.first_timestamp >= *selection.to)) {
    return {};
  }
  // A start that never reached the archives is a gap. One that an operator deleted is not.
  const Sequence start = std::min(range.begin, knowledge.epoch_start.value_or(range.begin));
  range.begin = std::max(start, knowledge.deleted.get_intersection({{start, range.begin}}).get_bounds().end);
  if (selection.first_sequence) range = {*selection.first_sequence, std::max(range.end, *selection.first_sequence + 1)};
  if (selection.last_sequence) range = {std::min(range.begin, *selection.last_sequence), *selection.last_sequence + 1};
  return range;
}

// A time is resolved once every known packet of `sequences` is proven to be on one side of it. Empty if both are.
std::string find_time_problem(const Selection& selection, const MergedEpoch& epoch, SequenceRange sequences) {
  RangeSet undecided;
  for (const TimeBoundary& boundary : {epoch.from, epoch.to}) {
    if (boundary.earlier_end > boundary.later_begin) return "the archives' timestamps contradict each other";
    undecided.add(SequenceRange{boundary.earlier_end, boundary.later_begin});
  }
  if (epoch.keyframe && epoch.knowledge.deleted.contains(*epoch.keyframe))
    return "a deletion of its keyframe has not reached all archives";
  if (selection.starts_at_keyframe && selection.from && epoch.from.later_begin > 0) {
    const SequenceRange searched = intersect_ranges({epoch.keyframe.value_or(0), epoch.from.later_begin}, sequences);
    undecided.add(RangeSet{searched}.get_difference(epoch.held));
  }
  undecided = undecided.get_intersection({sequences}).get_intersection(get_undeleted(epoch));
  if (undecided.is_empty()) return {};
  return fmt::format("it depends on packets {} to {}, which no reachable archive holds", undecided.get_bounds().begin,
                     undecided.get_bounds().end - 1);
}

RecordedEpoch describe_epoch(const StreamKey& stream, const MergedEpoch& epoch, SequenceRange sequences) {
  const auto get_timestamp = [&](Sequence sequence, WallTime bound) {
    const auto found = epoch.timestamps.find(sequence);
    return found == epoch.timestamps.end() ? bound : found->second;
  };
  const SequenceRange bounds = get_undeleted(epoch).get_bounds();
  const SequenceRange range =
      intersect_ranges(sequences, {epoch.keyframe.value_or(epoch.from.earlier_end), epoch.to.later_begin});
  return {.feed = stream.feed,
          .epoch = stream.epoch,
          .first_timestamp = get_timestamp(bounds.begin, epoch.knowledge.first_timestamp),
          .last_timestamp = get_timestamp(bounds.end - 1, epoch.knowledge.last_timestamp),
          .is_recording = epoch.save_lag.has_value(),
          .range = range,
          .missing = RangeSet{range}.get_difference(epoch.held).get_ranges(),
          .certain_range =
              intersect_ranges(sequences, {epoch.keyframe.value_or(epoch.from.later_begin), epoch.to.earlier_end})};
}

// True if more packets before `selection.to` may still be saved.
bool is_unsettled(const Selection& selection, const MergedEpoch& epoch, WallTime wall_time) {
  if (!selection.to || !epoch.save_lag || wall_time - *epoch.save_lag - kSaveLagMargin >= *selection.to) return false;
  // An epoch that began in an outage has later packets on the archives, and its first ones only in the spool.
  const StreamKnowledge& knowledge = epoch.knowledge;
  const bool lacks_start = knowledge.epoch_start && !knowledge.known.contains(*knowledge.epoch_start) &&
                           !knowledge.deleted.contains(*knowledge.epoch_start);
  return knowledge.last_timestamp < *selection.to || (lacks_start && knowledge.first_timestamp >= *selection.to);
}

}  // namespace

std::map<StreamKey, MergedEpoch> merge_replies(const ListReplies& replies) {
  std::map<StreamKey, MergedEpoch> epochs;
  for (const auto& [name, reply] : replies) {
    for (const ListedStream& stream : reply.streams) {
      MergedEpoch& epoch = epochs[stream.summary.stream];
      epoch.knowledge.merge(stream.summary.knowledge);
      epoch.held.add(stream.summary.held);
      epoch.save_lag = std::max(epoch.save_lag, stream.save_lag);
      epoch.starts_before_grant |= stream.starts_before_grant;
      epoch.from.merge(stream.from);
      epoch.to.merge(stream.to);
      for (const std::optional<PacketTime>& packet : {stream.first_held, stream.last_held}) {
        if (packet) epoch.timestamps[packet->sequence] = packet->timestamp;
      }
      epoch.keyframe = std::max(epoch.keyframe, stream.keyframe);
    }
  }
  for (auto& [id, epoch] : epochs) epoch.held.remove(epoch.knowledge.deleted);
  return epochs;
}

std::vector<std::string> find_quorum_problems(const ListReplies& replies) {
  if (replies.empty()) return {"no archive is reachable"};
  std::set<std::string> names;
  for (const auto& [name, reply] : replies) names.insert(reply.archive_names.begin(), reply.archive_names.end());
  std::vector<std::string> problems;
  for (const std::string& name : names) {
    const auto reply = replies.find(name);
    if (reply == replies.end()) {
      problems.push_back(name + " is unreachable or not in the profile");
    } else if (!reply->second.has_compared) {
      problems.push_back(name + " has not compared its disk with all its peers since it started");
    }
  }
  if (problems.size() <= 1) return {};
  return {fmt::format("the archives cannot vouch that nothing is missing: {}", fmt::join(problems, "; "))};
}

Listing compute_listing(const Selection& selection, const ListReplies& replies, WallTime wall_time,
                        WallTime not_before) {
  Listing listing{.problems = find_quorum_problems(replies)};
  const bool is_from_early = selection.from && *selection.from < not_before;
  for (const auto& [name, reply] : replies)
    listing.starts_before_grant |= is_from_early && !selection.epoch && reply.has_omitted_streams;
  for (const auto& [id, epoch] : merge_replies(replies)) {
    if (selection.epoch && id.epoch != *selection.epoch) continue;
    listing.is_still_growing |= is_unsettled(selection, epoch, wall_time);
    const bool is_sequence_early =
        !selection.from && selection.first_sequence.value_or(kEndOfSequences) < epoch.from.earlier_end;
    listing.starts_before_grant |= epoch.starts_before_grant && (is_from_early || is_sequence_early);
    const SequenceRange sequences = select_sequences(selection, epoch);
    if (sequences.is_empty()) continue;
    if (const std::string problem = find_time_problem(selection, epoch, sequences); !problem.empty()) {
      listing.problems.push_back(fmt::format("cannot locate the time range in epoch {} of feed {}: {}",
                                             static_cast<uint64_t>(id.epoch), id.feed, problem));
    }
    RecordedEpoch recorded = describe_epoch(id, epoch, sequences);
    if (recorded.range.is_empty()) continue;
    listing.lacks_known_packets |=
        !get_undeleted(epoch).get_intersection({recorded.range}).get_difference(epoch.held).is_empty();
    listing.epochs.push_back(std::move(recorded));
  }
  std::ranges::stable_sort(listing.epochs, {},
                           [](const RecordedEpoch& epoch) { return std::tie(epoch.feed, epoch.first_timestamp); });
  return listing;
}

}  // namespace feedrelay
