#include "archive/replay/completeness.h"

#include <fmt/format.h>

#include <algorithm>

namespace feedrelay {
namespace {

// Both times are exclusive. One that is not set is unbounded.
bool is_selected(const Selection& selection, std::optional<WallTime> begin, std::optional<WallTime> end) {
  return (!begin || !end || *begin < *end) && (!begin || !selection.to || *begin + 1ns < *selection.to) &&
         (!end || !selection.from || *selection.from < *end);
}

// Without `to`, a replay ends with what is stored, so only the time before a later epoch counts.
// A replaced publisher goes on recording, which matters only to a deletion.
bool may_continue(const Selection& selection, SurveyPurpose purpose, const MergedEpoch& epoch,
                  const EpochTimeline& timeline, EpochId id) {
  if (epoch.knowledge.marks->has_ended || (epoch.is_deleted() && timeline.has_later_epoch(id))) return false;
  if (!selection.to && (selection.epoch || !timeline.has_later_epoch(id))) return false;
  const WallTime begin = get_unknown_start(epoch);
  const bool is_unbounded = selection.epoch || purpose == SurveyPurpose::kDeletion;
  return is_selected(selection, begin, is_unbounded ? std::nullopt : timeline.find_next_start(id, begin));
}

// A range that also includes stored packets of the epoch reports its missing start as a gap.
bool lacks_start(const Selection& selection, const MergedEpoch& epoch) {
  const StreamKnowledge& knowledge = epoch.knowledge;
  return selection.to && !knowledge.known.is_empty() && knowledge.first_timestamp >= *selection.to &&
         !knowledge.known.contains(epoch.published.begin) && !knowledge.deleted.contains(epoch.published.begin) &&
         knowledge.marks->first_timestamp && is_selected(selection, epoch.first_time - 1ns, knowledge.first_timestamp);
}

// Only an offer tells that the publisher's spool has no earlier epoch.
bool may_follow_unknown_epoch(const Selection& selection, const MergedEpochs& epochs, const EpochTimeline& timeline,
                              const StreamKey& stream) {
  const MergedEpoch& epoch = epochs.at(stream);
  const EpochMarks& marks = *epoch.knowledge.marks;
  const std::optional<EpochCut>& cut = epoch.knowledge.air_time.get_cut();
  const std::optional<EpochLink>& link = timeline.get_link(stream.epoch);
  const std::optional<StreamPosition> parent = link ? link->parent : std::nullopt;
  const bool is_predecessor_unknown = marks.predecessor && !epochs.contains({stream.feed, *marks.predecessor});
  const bool is_parent_unknown = parent && parent->end > 0 && !epochs.contains({stream.feed, parent->epoch}) &&
                                 (cut ? cut->timestamp : epoch.first_time) >= selection.from.value_or(WallTime{});
  if (marks.is_offered && !is_predecessor_unknown && !is_parent_unknown) return false;
  if (selection.epoch || epoch.starts_before_grant || epoch.knowledge.deleted.contains(epoch.published.begin))
    return false;
  return is_selected(selection, timeline.find_previous_end(stream.epoch), epoch.first_time);
}

}  // namespace

bool is_open(const MergedEpoch& epoch) {
  return epoch.knowledge.marks && !epoch.knowledge.marks->has_ended && !epoch.is_deleted();
}

WallTime get_unknown_start(const MergedEpoch& epoch) {
  return std::max(epoch.last_time, epoch.knowledge.marks->published_time - kMaxInputHoldTime);
}

void add_doubts(const Selection& selection, SurveyPurpose purpose, const MergedEpochs& epochs,
                const EpochTimeline& timeline, const StreamKey& stream, Listing& listing) {
  const MergedEpoch& epoch = epochs.at(stream);
  if (!epoch.knowledge.marks || selection.first_sequence || selection.last_sequence) return;
  const auto add_doubt = [&](std::string_view text) {
    listing.doubts.push_back(
        fmt::format("epoch {} of feed {} {}", static_cast<uint64_t>(stream.epoch), stream.feed, text));
    listing.is_still_growing |= epoch.save_lag.has_value();
    listing.last_doubt_time = std::max(listing.last_doubt_time, epoch.last_time);
  };
  if (may_continue(selection, purpose, epoch, timeline, stream.epoch)) {
    add_doubt(epoch.save_lag ? "is not recorded and saved to the end of the time range yet"
                             : "has no recorded end, so its publisher may have further packets in its spool");
  }
  if (lacks_start(selection, epoch)) add_doubt("starts in the time range, with packets that are not saved");
  if (may_follow_unknown_epoch(selection, epochs, timeline, stream))
    add_doubt("may follow an epoch that is only in its publisher's spool");
}

}  // namespace feedrelay
