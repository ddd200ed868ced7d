#include "roles/publisher/unaired_input_tracker.h"

#include "core/base/random.h"

namespace feedrelay {

void UnairedInputTracker::note_standby_packet(Instant now, Instant arrival_time, Duration timeout) {
  // Gateways record a run as on air throughout, and the active publisher may have ended the feed between two packets.
  if (!standby_activity_.last_packet_time || arrival_time - *standby_activity_.last_packet_time > timeout)
    standby_activity_ = {.run_id = mix_bits(mix_bits(seed_) + ++standby_run_count_)};
  standby_activity_.note_packets(arrival_time, now);
}

void UnairedInputTracker::note_standby_reply(Instant reply_time, const PublisherView& view) {
  if (view.active) active_heard_time_ = std::max(active_heard_time_, view.active->heard_time);
  if (reply_time <= standby_reply_time_) return;
  standby_reply_time_ = reply_time;
  standby_activity_ = {};
}

void UnairedInputTracker::update_input(Instant now, Duration timeout, const PublishRequest& request, bool is_standby,
                                       std::optional<UnairedInput>& input) const {
  const PublisherActivity& activity = is_standby ? standby_activity_ : request.activity;
  const std::optional<Instant>& end_time = request.activity.end_time;
  if (activity.first_packet_time && activity.last_packet_time &&
      now - std::max(request.acceptance_time, *activity.first_packet_time) > timeout) {
    // Without an acceptance there is no term, whose ID would name the run.
    const uint64_t run_id = activity.run_id != 0 ? activity.run_id : mix_bits(seed_);
    input = UnairedInput{run_id,     activity.first_packet_time,  activity.last_packet_time, end_time,
                         is_standby, request.activity.process_id, request.activity.spool_id};
  } else if (is_standby && input && active_heard_time_ < input->last_packet_time) {
    // No publisher has followed this input, and the ingests accept no end from a standby.
    input->end_time = end_time;
  } else {
    input.reset();
  }
}

}  // namespace feedrelay
