#include "node/activity_log.h"

namespace feedrelay {
namespace {

// Longer than any pause between the frames of a running encoder.
constexpr Duration kEncoderTimeout = 1s;
// A standby continues the feed within this time of its publisher's end.
constexpr Duration kHandoverTimeout = 1s;

}  // namespace

void ActivityLog::record_activity(Instant now, const std::string& feed, const PublisherActivity& activity,
                                  bool has_standby) {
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
  for (const auto& [feed, runs] : runs_) {
    if (runs.previous) publishers.push_back({feed, runs.previous->get_state(now, false), runs.previous->activity});
    publishers.push_back({feed, runs.current.get_state(now, is_heard(feed)), runs.current.activity});
  }
}

}  // namespace feedrelay
