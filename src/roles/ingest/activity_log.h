// What an ingest knows of its feeds' publishers, also after they have left.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "roles/protocol/status.h"

namespace feedrelay {

class ActivityLog {
 public:
  // `activity` is that of the accepted publisher of `feed`, in local times.
  void record_activity(Instant now, const std::string& feed, const PublisherActivity& activity, bool has_standby);
  // The same for a publisher that only repairs its last packets beside its successor.
  void record_predecessor(Instant now, const std::string& feed, const PublisherActivity& activity);
  // The same for a standby.
  void record_standby(Instant now, const std::string& feed, const PublisherActivity& activity);
  // `is_heard` tells whether a feed's accepted publisher reaches this ingest.
  void append_status(Instant now, const std::function<bool(const std::string& feed)>& is_heard,
                     std::vector<PublisherStatus>& publishers) const;

 private:
  struct Run {
    PublisherActivity activity;
    Instant heard_time;
    bool has_standby = false;

    PublisherState get_state(Instant now, bool is_heard) const;
  };
  struct Runs {
    Run current;
    std::optional<Run> previous;  // The last one with a packet or an end, which no gateway may have heard of yet.
  };

  // By feed.
  std::map<std::string, Runs> runs_;
  std::map<std::string, std::vector<Run>> standbys_;  // In the order of `heard_time`.
};

}  // namespace feedrelay
