#include "lab/check/archive_checker.h"

#include <algorithm>

#include "lab/check/checker.h"
#include "lab/check/excuses.h"
#include "lab/check/synthetic_source.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kSaveLimit = 5s;
// Until a publisher on a busy host has written a packet to its spool.
constexpr Duration kSpoolWriteLimit = 250ms;
// A replay this short is dominated by its handshake, and says nothing about speed.
constexpr Duration kMinTimedReplay = 5s;
constexpr Duration kReplayEndAllowance = 2s;  // From the slot of the last packet.

// Whether `event` touches anything between the feed's publisher and the archives.
bool touches_saving(const Plan& plan, const PlannedEvent& event, size_t feed_index) {
  if (event.action == Action::kDamageDisk) return true;
  if (event.limits_cpu())
    return event.target.kind == TargetKind::kArchive ||
           (event.reduces_cpu() && plan.count_targeted_publishers(event, feed_index) > 0);
  if (!event.is_link_fault() && !event.stops_process() && !event.pauses_process()) return false;
  const Target& target = event.target;
  const size_t venue = plan.feeds[feed_index].venue;
  return target.kind == TargetKind::kPath || target.kind == TargetKind::kArchive ||
         plan.count_targeted_publishers(event, feed_index) > 0 ||
         (target.kind == TargetKind::kVenueLink && target.group.value_or(venue) == venue);
}

// Whether `event` silences one of two publishers. The other one then saves the feed, after one delay at most.
bool causes_takeover(const Plan& plan, const PlannedEvent& event, size_t feed_index) {
  return plan.has_standbys() && plan.count_targeted_publishers(event, feed_index) == 1 &&
         (event.stops_process() || event.pauses_process() || event.action == Action::kCut);
}

bool has_saving_publisher(const Plan& plan, size_t feed_index, const std::vector<const PlannedEvent*>& events,
                          Duration time) {
  const PlannedEvent* fault = nullptr;
  for (const PlannedEvent* event : events) {
    if (plan.count_targeted_publishers(*event, feed_index) == 0) continue;
    if (fault != nullptr || !causes_takeover(plan, *event, feed_index)) return false;
    fault = event;
  }
  return fault == nullptr || time >= fault->time + plan.scenario.delay;
}

// Whether two archives stay reachable over untouched links although all of `events` happen at once.
bool has_two_archives(const Plan& plan, size_t feed_index, const std::vector<const PlannedEvent*>& events) {
  const auto is_hit = [&](const auto& predicate) {
    return std::any_of(events.begin(), events.end(), [&](const PlannedEvent* event) { return predicate(*event); });
  };
  const auto has_link = [&](TargetKind kind, size_t group, size_t count, size_t region) {
    for (size_t index = 0; index < count; ++index) {
      if (!is_hit([&](const auto& event) {
            return event.target.matches(kind, group, index) &&
                   event.covers_regions(plan.feeds[feed_index].region, region);
          })) {
        return true;
      }
    }
    return false;
  };
  const PlannedFeed& feed = plan.feeds[feed_index];
  if (!has_link(TargetKind::kVenueLink, feed.venue, plan.scenario.topology.ingests_per_venue, feed.region))
    return false;
  size_t reachable_count = 0;
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    const PlannedNode& node = plan.nodes[index];
    if (node.role != Role::kArchive || is_hit([&](const auto& event) { return event.targets_node(index); })) continue;
    if (node.region == feed.region || has_link(TargetKind::kPath, 0, plan.get_path_count(), node.region))
      ++reachable_count;
  }
  return reachable_count >= 2;
}

}  // namespace

ArchiveChecker::ArchiveChecker(const Plan& plan, const PublicationRecord& record)
    : plan_(plan), record_(record), feeds_(plan.scenario.feeds.count) {
  for (size_t index = 0; index < feeds_.size(); ++index) {
    Feed& feed = feeds_[index];
    feed.outages = find_outages(index, true);
    feed.live_outages = find_outages(index, false);
    for (const PlannedEvent& event : plan.events) {
      if (event.gaps_allowed && !event.targets_subscriptions())
        feed.live_outages.push_back(get_excuse_window(plan, event));
    }
  }
}

// The times at which fewer than two archives are reachable.
std::vector<ExcuseWindow> ArchiveChecker::find_outages(size_t feed_index, bool includes_publishers) const {
  std::vector<const PlannedEvent*> faults;
  std::vector<Duration> times;
  for (const PlannedEvent& event : plan_.events) {
    if (!touches_saving(plan_, event, feed_index) || (!includes_publishers && !event.publishers.empty())) continue;
    faults.push_back(&event);
    times.insert(times.end(), {event.time, get_recovery_time(event)});
    if (causes_takeover(plan_, event, feed_index)) times.push_back(event.time + plan_.scenario.delay);
  }
  std::sort(times.begin(), times.end());
  std::vector<ExcuseWindow> outages;
  for (size_t index = 0; index + 1 < times.size(); ++index) {
    std::vector<const PlannedEvent*> active;
    std::copy_if(faults.begin(), faults.end(), std::back_inserter(active), [&](const PlannedEvent* event) {
      return event->time <= times[index] && times[index] < get_recovery_time(*event);
    });
    if (!has_saving_publisher(plan_, feed_index, active, times[index]) || !has_two_archives(plan_, feed_index, active))
      outages.push_back({times[index], times[index + 1]});
  }
  return outages;
}

void ArchiveChecker::on_saved(Duration now, size_t feed_index, EpochId epoch_id, SequenceRange range) {
  const FeedRecord& record = record_.get_feed(feed_index);
  const std::optional<PacketIndex> first = record.find_packet(epoch_id, range.begin);
  const std::optional<PacketIndex> last = record.find_packet(epoch_id, range.end - 1);
  if (range.is_empty() || !first || !last) {
    return totals_.failures.add_failure("invalid_save", now,
                                        fmt::format("{}: sequences [{}, {}) were never published",
                                                    plan_.feeds[feed_index].name, range.begin, range.end));
  }
  Feed& feed = feeds_[feed_index];
  const std::span packets = record.get_packets();
  feed.save_times.resize(packets.size(), kForever);
  bool is_overdue = false;
  for (Sequence sequence = range.begin; sequence != range.end; ++sequence) {
    const PacketIndex index = *record.find_packet(epoch_id, sequence);
    if (feed.save_times[index] != kForever) continue;
    feed.save_times[index] = now;
    ++totals_.saved_packets;
    const Duration time = packets[index].time;
    totals_.save_lag.add_sample(std::max(Duration{}, now - time));
    // The backlog of an outage has no deadline, but packets published after it do.
    is_overdue |= now > time + kSaveLimit && !overlaps_window(feed.outages, time, time + kSaveLimit);
  }
  if (is_overdue)
    add_failure("save_lag", now, feed_index, {*first, *last + 1}, "saved more than 5 s after publication");
}

bool ArchiveChecker::is_saving_complete() const {
  for (size_t index = 0; index < feeds_.size(); ++index) {
    if (!find_unsaved_packets(index).is_empty()) return false;
  }
  return true;
}

// From the first to the last packet that must be saved and is not.
SequenceRange ArchiveChecker::find_unsaved_packets(size_t feed_index) const {
  const Feed& feed = feeds_[feed_index];
  const std::span packets = record_.get_feed(feed_index).get_packets();
  // A packet that is unsaved at the start of an endless outage stays so, and a killed publisher loses its newest input.
  std::vector<ExcuseWindow> exempt;
  if (!feed.outages.empty() && feed.outages.back().end >= kForever) {
    Duration begin = kForever;
    for (auto outage = feed.outages.rbegin(); outage != feed.outages.rend() && outage->end + kSaveLimit >= begin;
         ++outage) {
      begin = outage->begin;
    }
    exempt.push_back({begin - kSaveLimit, kForever});
  }
  // A shared encoder goes on while neither publisher can publish its output.
  std::vector<ExcuseWindow> blackouts;
  for (const PlannedEvent& event : plan_.events) {
    if (plan_.has_standbys() && event.gaps_allowed && touches_saving(plan_, event, feed_index) &&
        event.target.kind != TargetKind::kPath && event.target.kind != TargetKind::kArchive)
      blackouts.push_back(get_excuse_window(plan_, event));
    if (plan_.count_targeted_publishers(event, feed_index) == 0) continue;
    // Archives acknowledge a packet only to its own publisher.
    if (causes_takeover(plan_, event, feed_index) && !event.duration)
      exempt.push_back({event.time - kSaveLimit, event.time});
    if (!event.stops_process()) continue;
    Duration begin = event.action == Action::kWipeDisk ? Duration{} : event.time - kSaveLimit;
    const bool is_spool_recovered =
        event.action != Action::kWipeDisk && !event.power_loss && event.get_end_time() < plan_.scenario.duration;
    // A paused publisher writes nothing, so the limit counts from its last packet.
    if (const PacketIndex end = record_.get_feed(feed_index).find_first_index(event.time);
        is_spool_recovered && end > 0)
      begin = std::max(begin, packets[end - 1].time - kSpoolWriteLimit);
    exempt.push_back({begin, event.time});
  }
  SequenceRange unsaved{packets.size(), 0};
  for (PacketIndex index = 0; index < packets.size(); ++index) {
    const Duration time = packets[index].time;
    if (feed.get_save_time(index) != kForever || overlaps_window(exempt, time, time) ||
        (overlaps_window(blackouts, time, time) && !record_.get_feed(feed_index).is_stamped(index)))
      continue;
    unsaved = {std::min(unsaved.begin, index), index + 1};
  }
  return unsaved;
}

size_t ArchiveChecker::begin_replay(Duration now, size_t feed_index) {
  replays_.push_back({.feed_index = feed_index, .begin_time = now});
  return replays_.size() - 1;
}

void ArchiveChecker::on_replay_packet(Duration now, size_t replay_id, const PacketHeader& header, Bytes payload) {
  Replay& replay = replays_[replay_id];
  const FeedRecord& record = record_.get_feed(replay.feed_index);
  const PacketIndex index = record.find_packet(header.epoch, header.sequence).value_or(~PacketIndex{0});
  std::string error;
  if (index >= record.get_packets().size()) {
    error = "returned a packet that was never published";
  } else if (index < replay.next_index) {
    error = record.describe_packets({index, index + 1}) + ": repeated or out of order";
  } else if (!is_packet_intact(plan_, replay.feed_index, record, index, &header, payload)) {
    error = record.describe_packets({index, index + 1}) + ": corrupt";
  } else if (now < record.get_packets()[index].time + plan_.scenario.delay - kReleaseTolerance) {
    error = record.describe_packets({index, index + 1}) + ": returned before its slot";
  } else {
    if (index > replay.next_index) replay.skipped_ranges.push_back({replay.next_index, index});
    replay.next_index = index + 1;
    return;
  }
  if (replay.error_count++ == 0) replay.first_error = error;
}

// With a standby, a packet that aired is owed even if its publisher died before it could report it as saved.
Duration ArchiveChecker::get_replay_due_time(size_t feed_index, PacketIndex index) const {
  const Feed& feed = feeds_[feed_index];
  const Duration time = record_.get_feed(feed_index).get_packets()[index].time;
  const bool has_aired = plan_.has_standbys() && !overlaps_window(feed.live_outages, time, time + kSaveLimit);
  return std::min(feed.get_save_time(index), has_aired ? time + kSaveLimit : kForever);
}

void ArchiveChecker::end_replay(Duration now, size_t replay_id, const std::string& error) {
  Replay& replay = replays_[replay_id];
  replay.has_ended = true;
  Feed& feed = feeds_[replay.feed_index];
  const std::span packets = record_.get_feed(replay.feed_index).get_packets();
  // A replay may state that it is incomplete while faults keep it from reaching or vouching for the packets.
  const bool is_final = replay.begin_time >= plan_.scenario.duration + plan_.scenario.delay;
  const bool is_disturbed = overlaps_window(feed.outages, replay.begin_time, now);
  if (replay.error_count > 0) {
    totals_.replay_errors += replay.error_count;
    add_failure("replay", now, replay.feed_index, {}, replay.first_error);
  }

  SequenceRange omitted{packets.size(), 0};
  replay.skipped_ranges.push_back({replay.next_index, packets.size()});
  feed.is_lost.resize(packets.size());
  for (const SequenceRange& range : replay.skipped_ranges) {
    for (PacketIndex index = range.begin; index < range.end; ++index) {
      if (get_replay_due_time(replay.feed_index, index) > replay.begin_time) continue;
      omitted = {std::min(omitted.begin, index), index + 1};
      if (is_final) feed.is_lost[index] = true;
    }
  }
  if (!omitted.is_empty() && (is_final || error.empty() || !is_disturbed)) {
    ++totals_.replay_errors;
    add_failure("replay", now, replay.feed_index, omitted,
                fmt::format("saved, but not returned by the replay from {:.3f} s ({})", to_seconds(replay.begin_time),
                            error.empty() ? "which claims to be complete" : error));
  }
  const Duration recorded = replay.next_index > 0 ? packets[replay.next_index - 1].time - packets.front().time : 0s;
  // No packet may be returned before its slot.
  const Duration last_slot = replay.next_index > 0 ? packets[replay.next_index - 1].time + plan_.scenario.delay : 0s;
  const Duration slot_wait = std::clamp(last_slot - replay.begin_time, Duration{}, plan_.scenario.delay);
  if (!is_disturbed &&
      now - replay.begin_time > std::max({recorded, kMinTimedReplay, slot_wait + kReplayEndAllowance})) {
    add_failure(
        "replay_speed", now, replay.feed_index, {},
        fmt::format("replaying {:.1f} s took {:.1f} s", to_seconds(recorded), to_seconds(now - replay.begin_time)));
  }
}

ArchiveTotals ArchiveChecker::finish(Duration now) {
  if (plan_.scenario.topology.archives == 0) return totals_;
  for (size_t id = 0; id < replays_.size(); ++id) {
    if (replays_[id].has_ended) continue;
    ++totals_.replay_errors;
    add_failure("replay", now, replays_[id].feed_index, {}, "the replay never ended");
  }
  for (size_t index = 0; index < feeds_.size(); ++index) {
    totals_.unsaved_packets += record_.get_feed(index).get_packets().size();
    totals_.lost_packets += std::count(feeds_[index].is_lost.begin(), feeds_[index].is_lost.end(), true);
    if (const SequenceRange unsaved = find_unsaved_packets(index); !unsaved.is_empty()) {
      add_failure("unsaved", now, index, unsaved, "some or all were never saved");
    }
  }
  totals_.unsaved_packets -= totals_.saved_packets;
  return totals_;
}

void ArchiveChecker::add_failure(const std::string& kind, Duration now, size_t feed_index, SequenceRange packets,
                                 std::string_view message) {
  const std::string description =
      packets.is_empty() ? "" : record_.get_feed(feed_index).describe_packets(packets) + ": ";
  totals_.failures.add_failure(kind, now, fmt::format("{}: {}{}", plan_.feeds[feed_index].name, description, message));
}

}  // namespace feedrelay::lab
