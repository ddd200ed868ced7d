// Decides when a subscriber probes or dials another edge, and when it asks a directory for candidates.
#pragma once

#include <vector>

#include "control/admission/client/directory_client.h"
#include "control/admission/client/edge_pool.h"
#include "control/admission/client/wakeup.h"

namespace feedrelay {

// Each search_* method takes the steps that are due, and schedules `wakeup` for the next one.
class EdgeSearch {
 public:
  EdgeSearch(EdgePool& pool, DirectoryClient& directory, const SubscriberHost& host, Wakeup& wakeup, Random& random)
      : pool_(pool), directory_(directory), host_(host), wakeup_(wakeup), random_(random) {}

  // See SearchPause::is_region_busy. Searches then cost less, and take longer.
  void set_region_busy(bool is_busy) { is_region_busy_ = is_busy; }
  // Before the acceptance.
  void search_first_edge(Instant now);
  // While no connected edge can deliver, and then until there is a standby too.
  void search_source(Instant now);
  // True while a search for a source in a busy region leaves the connected edges time to catch up.
  bool defers_source_search(Instant now);
  // While only the primary edge can deliver.
  void search_standby(Instant now);
  void end_search(Instant now);
  // True if a recent search for a source has needed a handshake.
  bool has_recent_attempt(Instant now) const { return now < source_attempts_.expiry; }

  // True if less than half of the delay is left, which is too little for a search from the start.
  bool is_short_of_time(Instant now) const { return host_.get_margin(now) < host_.get_delay() / 2; }

  // The edge of `session` has answered its probe.
  void mark_reachable(Instant now, EdgeSession& session);
  void ask_directory(Instant now);
  // A directory has named `edges`.
  void add_candidates(Instant now, std::vector<NodeContact> edges);
  // A directory has answered with `verdict`.
  void postpone_request(Instant now, const Verdict& verdict);

 private:
  // Recent handshakes that have not ended a search for good. If the subscriber's own link is at fault, none will.
  struct Attempts {
    uint32_t count = 0;
    Instant expiry = kLongAgo;
  };

  // Returns how long to wait before the next attempt.
  Duration count_attempt(Instant now, Attempts& attempts) const;
  bool is_dial_overdue(Instant now, const EdgeSession& session) const;
  // Returns false if all sessions are still of use.
  bool make_room(Instant now, size_t max_session_count);
  bool dial_edge(Instant now, bool includes_failed);
  void defer_handshakes(Instant now, const EdgeSession& probe);
  void start_handshakes(Instant now);
  // True if a connected edge has been heard since `time`, and may still deliver.
  bool has_answering_edge(Instant now, Instant time) const;
  // Follows a handshake on a shared host.
  void postpone_handshakes(Instant now);
  void search_on_shared_host(Instant now);
  void end_source_search(Instant now);

  EdgePool& pool_;
  DirectoryClient& directory_;
  const SubscriberHost& host_;
  Wakeup& wakeup_;
  Random& random_;
  Instant request_time_ = kLongAgo;  // The directory is not asked again before this.
  uint32_t request_count_ = 0;
  Instant dial_time_ = kNever;  // Of the first edge or the standby.
  Instant source_search_start_ = kNever;
  Instant first_missing_slot_ = kNever;  // During a search on a shared host, and when it has last advanced.
  Instant progress_time_ = kLongAgo;
  Instant rotation_time_ = kLongAgo;
  Instant handshake_time_ = kLongAgo;  // No probe continues before this.
  bool has_second_handshake_ = false;  // The current attempt may start another one at once.
  bool is_region_busy_ = false;
  bool is_standby_deferred_ = false;  // `dial_time_` was drawn for a busy region.
  Attempts source_attempts_;
  Attempts standby_attempts_;
};

}  // namespace feedrelay
