#include "roles/ingest/activity_log.h"

namespace feedrelay {
namespace {

// A standby continues the feed within this time of its publisher's end.
constexpr Duration kHandoverTimeout = 1s;
constexpr size_t kMaxStandbyCount = 4;
// Outlasts the restart of a gateway.
constexpr Duration kMaxStandbyAge = 1min;

}  // namespace

void ActivityLog::record_activity(Instant now, const std::string& feed, const PublisherActivity& activity,
                                  bool has_standby) {
  std::erase_if(standbys_[feed], [&](const Run& run) { return run.activity.process_id == activity.process_id; });
  auto& [current, previous] = runs_[feed];
  if (current.activity.run_id != activity.run_id && (current.activity.first_packet_time || current.activity.end_time))
    previous = current;
  if (previous && previous->activity.run_id == activity.run_id) previous.reset();
  current = {activity, now, has_standby};
}

void ActivityLog::record_predecessor(Instant now, const std::string& feed, const PublisherActivity& activity) {
  auto& [current, previous] = runs_[feed];
  (current.activity.run_id == activity.run_id ? current : previous.emplace(Run{})) = {activity, now, true};
}

void ActivityLog::record_standby(Instant now, const std::string& feed, const PublisherActivity& activity) {
  std::vector<Run>& standbys = standbys_[feed];
  std::erase_if(standbys, [&](const Run& run) { return run.activity.process_id == activity.process_id; });
  if (standbys.size() == kMaxStandbyCount) standbys.erase(standbys.begin());
  standbys.push_back({activity, now});
  standbys.back().activity.segments.clear();
}

PublisherState ActivityLog::Run::get_state(Instant now, bool is_heard) const {
  if (activity.end_time) {
    const bool awaits_standby =
        has_standby && activity.first_packet_time && now - *activity.end_time < kHandoverTimeout;
    return awaits_standby ? PublisherState::kSending : PublisherState::kStopped;
  }
  if (!is_heard) return PublisherState::kLost;
  if (!activity.last_packet_time) return PublisherState::kWaiting;
  return heard_time - *activity.last_packet_time > kEncoderTimeout ? PublisherState::kEncoderSilent
                                                                   : PublisherState::kSending;
}

void ActivityLog::append_status(Instant now, const std::function<bool(const std::string& feed)>& is_heard,
                                std::vector<PublisherStatus>& publishers) const {
  const auto append_run = [&](const std::string& feed, const Run& run, PublisherState state) {
    publishers.push_back({feed, state, run.activity});
    publishers.back().activity.heard_time = run.heard_time;
  };
  for (const auto& [feed, runs] : runs_) {
    if (runs.previous) append_run(feed, *runs.previous, runs.previous->get_state(now, false));
    append_run(feed, runs.current, runs.current.get_state(now, is_heard(feed)));
  }
  for (const auto& [feed, standbys] : standbys_) {
    for (const Run& run : standbys) {
      if (now - run.heard_time <= kMaxStandbyAge) append_run(feed, run, PublisherState::kStandingBy);
    }
  }
}

}  // namespace feedrelay
