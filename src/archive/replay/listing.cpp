#include "archive/replay/listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "archive/replay/completeness.h"

namespace feedrelay {
namespace {

// A step of the clock, or a restart, that interrupts the stream for longer leaves nothing that needs an earlier
// keyframe.
constexpr Duration kMaxStreamPause = 500ms;

// Archives locate a time only among the packets that they know.
void narrow_boundary(WallTime time, const MergedEpoch& epoch, TimeBoundary& boundary) {
  if (epoch.published.is_empty()) return;
  if (epoch.last_time < time) boundary.merge({.earlier_end = epoch.published.end});
  const std::optional<EpochMarks>& marks = epoch.knowledge.marks;
  if (marks && marks->first_timestamp && epoch.first_time >= time && !epoch.starts_before_grant)
    boundary.merge({.later_begin = epoch.published.begin});
}

// The epoch whose stream `stream` continues without a keyframe.
std::optional<StreamKey> find_continued_epoch(const MergedEpochs& epochs, const EpochTimeline& timeline,
                                              const StreamKey& stream) {
  const StreamKnowledge& knowledge = epochs.at(stream).knowledge;
  const std::optional<EpochCut>& cut = knowledge.air_time.get_cut();
  const bool is_seamless = cut && cut->is_seamless;
  const std::optional<EpochId> id = is_seamless       ? cut->epoch
                                    : knowledge.marks ? knowledge.marks->predecessor
                                                      : std::nullopt;
  if (!id || !epochs.contains({stream.feed, *id})) return {};
  if (!is_seamless && timeline.get_start_time(stream.epoch) > timeline.get_end_time(*id) + kMaxStreamPause) return {};
  return StreamKey{stream.feed, *id};
}

// Archives search for the keyframe within each epoch. Returns the epochs that are selected from an earlier one's
// keyframe on, and moves their `keyframe` to the first such packet.
std::set<StreamKey> extend_to_keyframe(const Selection& selection, const EpochTimeline& timeline,
                                       MergedEpochs& epochs) {
  std::set<StreamKey> extended;
  std::set<StreamKey> visited;
  const auto has_deletion_before_start = [&](const StreamKey& stream) {
    const MergedEpoch& epoch = epochs.at(stream);
    const std::optional<SequenceRange> deleted = epoch.knowledge.deleted.find_next(epoch.keyframe.value_or(0));
    return deleted && deleted->begin < epoch.from.later_begin;
  };
  const auto is_selected = [&](const MergedEpoch& epoch) { return epoch.last_time >= *selection.from; };
  for (const auto& [stream, epoch] : epochs) {
    // The replaced epoch's keyframe is not the last one that aired.
    const std::optional<EpochCut>& cut = epoch.knowledge.air_time.get_cut();
    if (cut && epoch.keyframe && is_selected(epoch) && epochs.contains({stream.feed, cut->epoch})) {
      epochs.at({stream.feed, cut->epoch}).keyframe.reset();
      visited.insert({stream.feed, cut->epoch});
    }
  }
  for (const auto& [stream, epoch] : epochs) {
    if (epoch.keyframe || !is_selected(epoch) || epoch.first_time > *selection.from + kMaxStreamPause) continue;
    std::vector<StreamKey> chain;
    std::optional<StreamKey> next = stream;
    for (; next && !epochs.at(*next).keyframe && visited.insert(*next).second;
         next = find_continued_epoch(epochs, timeline, *next)) {
      chain.push_back(*next);
    }
    if (!next || !epochs.at(*next).keyframe) continue;
    if (has_deletion_before_start(*next) || std::ranges::any_of(chain, has_deletion_before_start)) continue;
    for (const StreamKey& later : chain) epochs.at(later).keyframe = epochs.at(later).published.begin;
    extended.insert(chain.begin(), chain.end());
    extended.insert(*next);
  }
  return extended;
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
  if (range.end <= epoch.from.earlier_end && (selection.from || !epoch.keyframe)) return {};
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

RecordedEpoch describe_epoch(const StreamKey& stream, const MergedEpoch& epoch, SequenceRange sequences) {
  const auto get_timestamp = [&](Sequence sequence, WallTime bound) {
    const auto found = epoch.timestamps.find(sequence);
    return found == epoch.timestamps.end() ? bound : found->second;
  };
  const SequenceRange bounds = epoch.get_undeleted().get_bounds();
  const SequenceRange range =
      intersect_ranges(sequences, {epoch.keyframe.value_or(epoch.from.earlier_end), epoch.to.later_begin});
  return {.feed = stream.feed,
          .epoch = stream.epoch,
          .first_timestamp =
              bounds.is_empty() ? epoch.first_time : get_timestamp(bounds.begin, epoch.knowledge.first_timestamp),
          .last_timestamp =
              bounds.is_empty() ? epoch.last_time : get_timestamp(bounds.end - 1, epoch.knowledge.last_timestamp),
          .is_recording = epoch.save_lag && !(epoch.knowledge.marks && epoch.knowledge.marks->has_ended),
          .range = range,
          .missing = RangeSet{range}.get_difference(epoch.held).get_difference(epoch.withheld).get_ranges(),
          .certain_range =
              intersect_ranges(sequences, {epoch.keyframe.value_or(epoch.from.later_begin), epoch.to.earlier_end}),
          .is_time_unconfirmed = epoch.knowledge.marks && epoch.knowledge.marks->latest_end_time,
          .withheld = epoch.withheld.get_intersection({range})};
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
  RecordedEpoch recorded = describe_epoch(stream, epoch, sequences);
  if (recorded.range.is_empty()) return;
  listing.lacks_known_packets |=
      !epoch.get_undeleted().get_intersection({recorded.range}).get_difference(epoch.held).is_empty();
  listing.epochs.push_back(std::move(recorded));
}

}  // namespace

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
  std::set<StreamKey> extended;
  if (selection.starts_at_keyframe && selection.from && !selection.epoch && timelines.contains(selection.feed))
    extended = extend_to_keyframe(selection, timelines.at(selection.feed), epochs);
  Selection from_keyframe = selection;
  from_keyframe.from.reset();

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
    add_epoch(extended.contains(stream) ? from_keyframe : selection, stream, epoch, includes_tail, listing);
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
