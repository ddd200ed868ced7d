#include "archive/replay/listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "archive/replay/completeness.h"

namespace feedrelay {
namespace {

// Archives locate a time only among the packets that they know.
void narrow_boundary(WallTime time, const MergedEpoch& epoch, TimeBoundary& boundary) {
  if (epoch.published.is_empty()) return;
  if (epoch.last_time < time) boundary.merge({.earlier_end = epoch.published.end});
  const std::optional<EpochMarks>& marks = epoch.knowledge.marks;
  if (marks && marks->first_timestamp && epoch.first_time >= time && !epoch.starts_before_grant)
    boundary.merge({.later_begin = epoch.published.begin});
}

// Applies all conditions, except that the range is not cut at the boundaries of the times.
SequenceRange select_sequences(const Selection& selection, const MergedEpoch& epoch, bool includes_tail) {
  const StreamKnowledge& knowledge = epoch.knowledge;
  RangeSet packets = epoch.get_undeleted();
  if (includes_tail) packets.add(epoch.get_unstored_tail());
  SequenceRange range = packets.get_bounds();
  const WallTime first_time = knowledge.known.is_empty() ? epoch.first_time : knowledge.first_timestamp;
  if (range.is_empty() || (selection.to && first_time >= *selection.to)) return {};
  if (selection.from && (includes_tail ? epoch.last_time : knowledge.last_timestamp) < *selection.from) return {};
  if (range.end <= epoch.from.earlier_end) return {};
  // A start that never reached the archives is a gap. One that an operator deleted is not.
  const Sequence start = std::min(range.begin, epoch.published.begin);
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
  undecided = undecided.get_intersection({sequences}).get_intersection(epoch.get_undeleted());
  if (undecided.is_empty()) return {};
  return fmt::format("it depends on packets {} to {}, which no reachable archive holds", undecided.get_bounds().begin,
                     undecided.get_bounds().end - 1);
}

// The packets that may still come from a spool, and that are not proven to be on one side of a time.
RangeSet find_undecided_unsaved(const MergedEpoch& epoch) {
  if (!epoch.knowledge.marks) return {};
  RangeSet undecided;
  for (const TimeBoundary& boundary : {epoch.from, epoch.to})
    undecided.add(intersect_ranges({boundary.earlier_end, std::max(boundary.earlier_end, boundary.later_begin)},
                                   epoch.published));
  undecided.remove(SequenceRange{0, epoch.knowledge.marks->first_unsaved});
  return undecided.get_difference(epoch.knowledge.known).get_difference(epoch.knowledge.deleted);
}

void add_unconfirmed_epoch(const Selection& selection, const StreamKey& stream, const MergedEpoch& epoch,
                           Listing& listing) {
  const std::optional<WallTime> end_time =
      epoch.knowledge.marks ? epoch.knowledge.marks->latest_end_time : std::nullopt;
  if (end_time && !epoch.is_deleted() && selection.from < end_time &&
      epoch.first_time < selection.to.value_or(WallTime::max()))
    listing.unconfirmed_epochs.push_back({stream.feed, stream.epoch, *end_time});
}

void add_epoch(const Selection& selection, const StreamKey& stream, const MergedEpoch& epoch, bool includes_tail,
               Listing& listing) {
  const SequenceRange sequences = select_sequences(selection, epoch, includes_tail);
  if (sequences.is_empty()) return;
  if (const std::string problem = find_time_problem(selection, epoch, sequences); !problem.empty()) {
    listing.problems.push_back(fmt::format("cannot locate the time range in epoch {} of feed {}: {}",
                                           static_cast<uint64_t>(stream.epoch), stream.feed, problem));
  }
  RecordedEpoch recorded =
      describe_epoch(stream, epoch, intersect_ranges(sequences, {epoch.from.earlier_end, epoch.to.later_begin}),
                     intersect_ranges(sequences, {epoch.from.later_begin, epoch.to.earlier_end}));
  if (recorded.range.is_empty()) return;
  listing.lacks_known_packets |=
      !epoch.get_undeleted().get_intersection({recorded.range}).get_difference(epoch.held).is_empty();
  listing.epochs.push_back(std::move(recorded));
}

}  // namespace

RecordedEpoch describe_epoch(const StreamKey& stream, const MergedEpoch& epoch, SequenceRange range,
                             SequenceRange certain_range) {
  const auto [first_timestamp, last_timestamp] = epoch.get_undeleted_times();
  return {.feed = stream.feed,
          .epoch = stream.epoch,
          .first_timestamp = first_timestamp,
          .last_timestamp = last_timestamp,
          .is_recording = epoch.save_lag && !(epoch.knowledge.marks && epoch.knowledge.marks->has_ended),
          .range = range,
          .missing = RangeSet{range}.get_difference(epoch.held).get_difference(epoch.withheld).get_ranges(),
          .certain_range = certain_range,
          .is_time_unconfirmed = epoch.knowledge.marks && epoch.knowledge.marks->latest_end_time,
          .withheld = epoch.withheld.get_intersection({range})};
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

Listing compute_listing(const Selection& selection, const ListReplies& replies, SurveyPurpose purpose,
                        WallTime not_before) {
  Listing listing{.problems = find_quorum_problems(replies), .open_standby_runs = list_open_standby_runs(replies)};
  const bool is_from_early = selection.from && *selection.from < not_before;
  for (const auto& [name, reply] : replies)
    listing.starts_before_grant |= is_from_early && !selection.epoch && reply.has_omitted_streams;
  Selection granted = selection;
  if (not_before != WallTime{}) granted.from = std::max(selection.from.value_or(not_before), not_before);
  MergedEpochs epochs = merge_replies(replies);
  std::map<std::string, EpochTimeline> timelines;
  for (auto& [stream, epoch] : epochs) {
    timelines.try_emplace(stream.feed, epochs, stream.feed);
    if (granted.from) narrow_boundary(*granted.from, epoch, epoch.from);
    if (granted.to) narrow_boundary(*granted.to, epoch, epoch.to);
  }
  for (const auto& [stream, epoch] : epochs) {
    if (selection.epoch && stream.epoch != *selection.epoch) continue;
    const EpochTimeline& timeline = timelines.at(stream.feed);
    add_doubts(granted, purpose, epochs, timeline, stream, listing);
    add_unconfirmed_epoch(granted, stream, epoch, listing);
    const bool is_sequence_early =
        !selection.from && selection.first_sequence.value_or(kEndOfSequences) < epoch.from.earlier_end;
    listing.starts_before_grant |= epoch.starts_before_grant && (is_from_early || is_sequence_early);
    if (const SequenceRange unsaved = find_undecided_unsaved(epoch).get_bounds(); !unsaved.is_empty()) {
      listing.unsaved_boundary = fmt::format("packets {} to {} of epoch {}", unsaved.begin, unsaved.end - 1,
                                             static_cast<uint64_t>(stream.epoch));
    }
    const bool includes_tail = selection.to || purpose == SurveyPurpose::kDeletion ||
                               (!selection.epoch && timeline.has_later_epoch(stream.epoch));
    const size_t problem_count = listing.problems.size();
    add_epoch(selection, stream, epoch, includes_tail, listing);
    if (purpose == SurveyPurpose::kDeletion && selection.feed.empty() && listing.problems.size() > problem_count) {
      listing.problems.pop_back();
      listing.unresolved_feeds.insert(stream.feed);
    }
  }
  std::ranges::stable_sort(listing.epochs, {}, [&](const RecordedEpoch& epoch) {
    return std::pair<std::string_view, size_t>(epoch.feed, timelines.at(epoch.feed).get_rank(epoch.epoch));
  });
  return listing;
}

}  // namespace feedrelay
