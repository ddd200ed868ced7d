#include "archive/replay/recording_survey.h"

#include <algorithm>

#include "archive/replay/chain_selection.h"

namespace feedrelay {
namespace {

constexpr Duration kListInterval = 300ms;
// Long enough for a time range that has just ended to be saved.
constexpr Duration kMaxGrowthWait = 5s;
// A publisher that stopped this recently may be restarting, and is then about to report the end of its last epoch.
constexpr Duration kMaxRestartTime = 10s;
// A publisher that has started tells the archives of its first input within this time.
constexpr Duration kMaxStartTime = 2s;
// For archives whose replies are not needed for vouching. Longer than a handshake and a listing across an ocean.
constexpr Duration kMaxReplyWait = 3s;

}  // namespace

RecordingSurvey::RecordingSurvey(const Environment& environment, Selection selection,
                                 const std::vector<NodeContact>& archives, Duration timeout, SurveyPurpose purpose,
                                 Callbacks callbacks)
    : environment_(environment),
      selection_(std::move(selection)),
      timeout_(timeout),
      purpose_(purpose),
      callbacks_(std::move(callbacks)),
      endpoint_(environment) {
  for (const NodeContact& contact : archives) archives_.push_back({ArchiveLink(contact, environment.uplinks)});
}

void RecordingSurvey::process_messages(Instant now) {
  if (!start_time_) start_time_ = now;
  endpoint_.poll(now);
  for (size_t index = 0; index < archives_.size(); ++index) process_archive(now, index);
  if (!listing_) update_listing(now);
}

void RecordingSurvey::restart(Instant now, Selection selection) {
  selection_ = std::move(selection);
  listing_.reset();
  listed_version_.reset();
  start_time_ = now;
  for (SurveyedArchive& archive : archives_) {
    archive.is_reply_outdated = true;
    archive.is_request_outdated = archive.request_time == kNever;
    if (!archive.is_request_outdated) archive.request_time = now;
  }
}

// One wrong clock does not decide it.
WallTime RecordingSurvey::estimate_wall_time(Instant now) const {
  std::vector<WallTime> times{environment_.get_wall_time(now)};
  for (const auto& [name, reply] : replies_) times.push_back(reply.wall_time);
  std::ranges::sort(times);
  return times.size() == 2 ? replies_.begin()->second.wall_time : times[times.size() / 2];
}

void RecordingSurvey::process_archive(Instant now, size_t archive_index) {
  SurveyedArchive& archive = archives_[archive_index];
  if (archive.link.replace_closed_channel(now, endpoint_)) {
    archive.request_time = kLongAgo;
    archive.received_part_count = 0;
    archive.is_request_outdated = false;
    ++reply_version_;
    if (replies_.erase(archive.link.get_name()) > 0) callbacks_.on_disconnect(now, archive_index);
  }
  for (const Buffer& message : archive.link.take_messages()) {
    if (std::optional<ListReply> reply = decode_message<ListReply>(message)) {
      add_reply_part(now, archive, std::move(*reply));
    } else if (const auto refusal = decode_message<RequestRefusal>(message)) {
      refusal_ = fmt::format("{} refused the request: {}", archive.link.get_name(), refusal->reason);
    } else {
      callbacks_.on_message(now, archive_index, message);
    }
  }
  const auto has_problem = [](const SurveyedArchive& other) { return !other.link.get_certificate_problem().empty(); };
  if (has_problem(archive) &&
      (std::ranges::all_of(archives_, has_problem) || (replies_.empty() && now >= *start_time_ + timeout_))) {
    refusal_ = fmt::format("cannot connect to {}: {}", archive.link.get_name(), archive.link.get_certificate_problem());
  }
}

void RecordingSurvey::add_reply_part(Instant now, SurveyedArchive& archive, ListReply part) {
  ListReply& reply = archive.partial_reply;
  if (archive.received_part_count++ == 0) {
    reply = std::move(part);
  } else {
    std::ranges::move(part.streams, std::back_inserter(reply.streams));
    std::ranges::move(part.orders, std::back_inserter(reply.orders));
  }
  if (archive.received_part_count < reply.part_count) return;
  archive.received_part_count = 0;
  replies_[archive.link.get_name()] = std::exchange(reply, {});
  ++reply_version_;
  archive.is_reply_outdated = std::exchange(archive.is_request_outdated, false);
  archive.request_time = archive.is_reply_outdated ? now : now + kListInterval;
}

// Keeps the replies with the earliest period that has recordings. An archive that lacks a recording or an amendment is
// asked again.
GrantedPeriod RecordingSurvey::select_period() {
  if (replies_.empty()) return {};
  const auto get_bounds = [](const auto& entry) {
    return std::pair(entry.second.period.start, entry.second.period.end.value_or(WallTime::max()));
  };
  const auto earliest = std::ranges::min_element(
      replies_, {}, [&](const auto& entry) { return std::pair(entry.second.streams.empty(), get_bounds(entry)); });
  GrantedPeriod period = earliest->second.period;
  std::erase_if(replies_,
                [&, bounds = get_bounds(*earliest)](const auto& entry) { return get_bounds(entry) != bounds; });
  for (const auto& [name, reply] : replies_) {
    if (!period.next_start) period.next_start = reply.period.next_start;
  }
  return period;
}

void RecordingSurvey::update_listing(Instant now) {
  const Duration waited = now - *start_time_;
  const auto is_outdated = [&](const SurveyedArchive& archive) {
    return archive.is_reply_outdated && replies_.contains(archive.link.get_name());
  };
  if (waited < std::min(timeout_, kMaxReplyWait) && std::ranges::any_of(archives_, is_outdated)) return;
  for (const SurveyedArchive& archive : archives_) {
    if (archive.is_reply_outdated) reply_version_ += replies_.erase(archive.link.get_name());
  }
  if (std::exchange(listed_version_, reply_version_) != reply_version_) {
    const GrantedPeriod period = select_period();
    Selection selection = selection_;
    if (period.end) selection.to = std::min(selection.to.value_or(*period.end), *period.end);
    newest_listing_ = compute_listing(selection, replies_, purpose_, period.start);
    newest_listing_.rights_end = period.end;
    newest_listing_.next_rights_start = period.next_start;
  }
  Listing& listing = newest_listing_;
  const std::optional<Duration> time_left = measure_time_left(now, listing);
  const bool awaits_growth = may_settle(now, listing) || (time_left > -kMaxStartTime && time_left < timeout_ - waited);
  const bool awaits_replies =
      waited < kMaxReplyWait &&
      (((purpose_ == SurveyPurpose::kDeletion || listing.lacks_known_packets) && replies_.size() < archives_.size()) ||
       lacks_recent_offer());
  if (waited < timeout_ && (!listing.problems.empty() || awaits_growth || awaits_replies)) return;
  if (time_left > 0s && !listing.is_still_growing)
    listing.doubts.emplace_back("the time range ends in the future, and a publisher may start before then");
  listing_ = std::move(listing);
}

// Until the end of a replay's time range. Empty if no further epoch can add to the selection.
std::optional<Duration> RecordingSurvey::measure_time_left(Instant now, const Listing& listing) const {
  const auto has_passed_end = [&](const RecordedEpoch& epoch) { return epoch.last_timestamp >= selection_.to; };
  if (purpose_ != SurveyPurpose::kReplay || !selection_.to || names_packets(selection_) || listing.rights_end ||
      std::ranges::any_of(listing.epochs, has_passed_end))
    return {};
  return *selection_.to - estimate_wall_time(now);
}

// Only an offer from after the survey's start tells a deletion all that a connected publisher has published before it.
bool RecordingSurvey::lacks_recent_offer() const {
  if (purpose_ != SurveyPurpose::kDeletion || selection_.feed.empty()) return false;
  std::map<EpochId, bool> has_recent_offer;
  for (const auto& [name, reply] : replies_) {
    for (const ListedStream& listed : reply.streams) {
      const std::optional<EpochMarks>& marks = listed.summary.knowledge.marks;
      if (listed.save_lag && marks && !marks->has_ended)
        has_recent_offer[listed.summary.stream.epoch] |= listed.has_recent_offer;
    }
  }
  return std::ranges::any_of(has_recent_offer, [](const auto& entry) { return !entry.second; });
}

// This host's clock may be wrong, so the archives' clocks tell what is recent.
bool RecordingSurvey::may_settle(Instant now, const Listing& listing) const {
  const Duration waited = now - *start_time_;
  if (purpose_ == SurveyPurpose::kDeletion && !listing.unsaved_boundary.empty() && waited < kMaxGrowthWait) return true;
  return !listing.doubts.empty() && std::ranges::any_of(replies_, [&](const auto& entry) {
    const WallTime wall_time = entry.second.wall_time;
    const WallTime end_time = selection_.to.value_or(WallTime{});
    // A deletion keeps what is published after the command, so it does not wait for a later end.
    const bool awaits_end = purpose_ == SurveyPurpose::kReplay && listing.is_still_growing &&
                            end_time < wall_time + (timeout_ - waited) && end_time > wall_time - kMaxGrowthWait;
    return awaits_end || (waited < kMaxGrowthWait && end_time < wall_time + kMaxGrowthWait &&
                          (listing.is_still_growing || listing.last_doubt_time > wall_time - kMaxRestartTime));
  });
}

Instant RecordingSurvey::poll(Instant now) {
  Instant deadline = now + kListInterval;
  for (SurveyedArchive& archive : archives_) {
    if (BulkChannel* const channel = archive.link.find_channel()) {
      if (now >= archive.request_time) {
        archive.request_time = kNever;
        // Times cost the archive disk reads, and matter only until the listing is fixed.
        channel->send(ListRequest{.feed = selection_.feed,
                                  .needs_times = !listing_,
                                  .from = selection_.from,
                                  .to = selection_.to,
                                  .needs_keyframe = selection_.starts_at_keyframe,
                                  .needs_orders = !listing_ && purpose_ == SurveyPurpose::kDeletion,
                                  .operator_signature = operator_signature_});
      }
      deadline = std::min(deadline, archive.request_time);
    }
    deadline = std::min(deadline, archive.link.poll(now));
  }
  return std::min(deadline, endpoint_.poll(now));
}

void RecordingSurvey::close() {
  for (SurveyedArchive& archive : archives_) archive.link.close();
}

}  // namespace feedrelay
