// Decides what a publisher that reaches no ingest tells the archives of its input. Only they can then tell the gateways
// that the feed is not off air, and when it ends.
#pragma once

#include "core/feed/publication_state.h"
#include "roles/protocol/publish_messages.h"

namespace feedrelay {

class UnairedInputTracker {
 public:
  explicit UnairedInputTracker(uint64_t seed) : seed_(seed) {}

  // A packet after a reply, or after `timeout` without input, starts a new run.
  void note_standby_packet(Instant now, Instant arrival_time, Duration timeout);
  // An ingest has confirmed this publisher as the standby.
  void note_standby_reply(Instant reply_time, const PublisherView& view);
  // Input is unaired after `timeout` without an acceptance, or without a reply if `is_standby`.
  void update_input(Instant now, Duration timeout, const PublishRequest& request, bool is_standby,
                    std::optional<UnairedInput>& input) const;

 private:
  uint64_t seed_;
  PublisherActivity standby_activity_;  // Since `standby_reply_time_`.
  Instant standby_reply_time_ = kLongAgo;
  Instant active_heard_time_ = kLongAgo;  // When an ingest last heard the active publisher.
  uint64_t standby_run_count_ = 0;
};

}  // namespace feedrelay
