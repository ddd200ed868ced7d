// Decides when a subscriber probes or dials another edge, and when it asks a directory for candidates.
#pragma once

#include <vector>

#include "admission/edge_pool.h"
#include "admission/search_pace.h"
#include "admission/wakeup.h"

namespace feedrelay {

// Each search_* method takes the steps that are due, and schedules `wakeup` for the next one.
class EdgeSearch {
 public:
  EdgeSearch(EdgePool& pool, DirectoryClient& directory, const SubscriberHost& host, Wakeup& wakeup, Random& random)
      : pool_(pool), directory_(directory), host_(host), wakeup_(wakeup), random_(random) {}

  // Before the acceptance.
  void search_first_edge(Instant now);
  void hasten_dial(Instant now) { search_time_ = now; }
  void end_first_search() { search_time_ = kNever; }

  // While no edge is usable, or the subscription is starved.
  void search_primary(Instant now);
  void end_primary_search(Instant now);
  // While only the primary edge is usable.
  void search_standby(Instant now);
  void end_standby_search();
  // While the connected edges work, and lack the feed.
  void search_in_blackout(Instant now);

  // The edge of `session` has answered its probe.
  void mark_reachable(Instant now, EdgeSession& session);
  void ask_directory(Instant now);
  // A directory has named `edges`.
  void add_candidates(Instant now, std::vector<NodeContact> edges);
  // A directory has answered with `verdict`.
  void postpone_request(Instant now, const Verdict& verdict);

 private:
  bool is_dial_overdue(Instant now, const EdgeSession& session) const;
  bool close_overdue_dial(Instant now);
  bool close_spare_connection(Instant now);
  bool dial_edge(Instant now, bool includes_failed);
  void dial_with_backoff(Instant now, Duration delay, Duration max_delay, Duration first_delay = 0ms);
  bool start_handshakes(Instant now);
  void probe_candidates(Instant now);

  EdgePool& pool_;
  DirectoryClient& directory_;
  const SubscriberHost& host_;
  Wakeup& wakeup_;
  Random& random_;
  SearchPace pace_;
  Instant request_time_ = kLongAgo;  // The directory is not asked again before this.
  uint32_t request_count_ = 0;
  Instant search_time_ = kNever;  // When to dial the next candidate.
  Instant last_search_time_ = kLongAgo;
  uint32_t search_count_ = 0;
  bool has_dialled_standby_ = false;  // Since the subscription last had a standby.
};

}  // namespace feedrelay
