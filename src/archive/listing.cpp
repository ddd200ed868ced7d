#include "archive/listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace feedrelay {
namespace {

// Covers the age of a publisher's report, and small clock errors.
constexpr Duration kSaveLagMargin = 1s;

SequenceRange select_range(const Selection& selection, const MergedEpoch& epoch) {
  const StreamKnowledge& knowledge = epoch.knowledge;
  SequenceRange range = knowledge.known.get_difference(knowledge.deleted).get_bounds();
  if (range.is_empty() || (selection.from && knowledge.last_timestamp < *selection.from) ||
      (selection.to && knowledge.first_timestamp >= *selection.to)) {
    return {};
  }
  // A start that never reached the archives is a gap. One that an operator deleted is not.
  const Sequence start = std::min(range.begin, knowledge.epoch_start.value_or(range.begin));
  range.begin = std::max(start, knowledge.deleted.get_intersection({{start, range.begin}}).get_bounds().end);
  if (selection.first_sequence) range = {*selection.first_sequence, std::max(range.end, *selection.first_sequence + 1)};
  if (selection.last_sequence) range = {std::min(range.begin, *selection.last_sequence), *selection.last_sequence + 1};
  return intersect_ranges(range, {epoch.keyframe.value_or(epoch.window.begin), epoch.window.end});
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
      epoch.window = {std::max(epoch.window.begin, stream.window.begin), std::min(epoch.window.end, stream.window.end)};
      epoch.keyframe = std::max(epoch.keyframe, stream.keyframe);
    }
  }
  for (auto& [id, epoch] : epochs) epoch.held.remove(epoch.knowledge.deleted);
  return epochs;
}

std::vector<std::string> find_vouching_problems(const ListReplies& replies) {
  if (replies.empty()) return {"no archive is reachable"};
  std::set<std::string> names;
  for (const auto& [name, reply] : replies) names.insert(reply.archive_names.begin(), reply.archive_names.end());
  std::vector<std::string> problems;
  for (const std::string& name : names) {
    const auto reply = replies.find(name);
    if (reply == replies.end()) {
      problems.push_back(name + " is unreachable or not in the profile");
    } else if (!reply->second.has_compared) {
      problems.push_back(name + " has not compared its disk with its peers since it started");
    }
  }
  if (problems.size() <= 1) return {};
  return {fmt::format("the archives cannot vouch that nothing is missing: {}", fmt::join(problems, "; "))};
}

Listing compute_listing(const Selection& selection, const ListReplies& replies, WallTime wall_time) {
  Listing listing{.problems = find_vouching_problems(replies)};
  for (const auto& [id, epoch] : merge_replies(replies)) {
    if (selection.epoch && id.epoch != *selection.epoch) continue;
    listing.is_still_growing |= is_unsettled(selection, epoch, wall_time);
    const SequenceRange range = select_range(selection, epoch);
    if (range.is_empty()) continue;
    listing.epochs.push_back({id.feed, id.epoch, epoch.knowledge.first_timestamp, epoch.knowledge.last_timestamp,
                              epoch.save_lag.has_value(), range,
                              RangeSet{range}.get_difference(epoch.held).get_ranges()});
  }
  std::ranges::stable_sort(listing.epochs, {},
                           [](const RecordedEpoch& epoch) { return std::tie(epoch.feed, epoch.first_timestamp); });
  return listing;
}

}  // namespace feedrelay
