#include "roles/publisher/standby_run_tracker.h"

#include <utility>

#include "core/base/random.h"

namespace feedrelay {

void StandbyRunTracker::update_run(WallTime unknown_start, WallTime monitored_end) {
  // The times only rise, so a wrong clock would hide later input.
  if (!publication_.are_timestamps_final) return;
  std::optional<StandbyRun>& run = publication_.standby_run;
  if (!run || run->has_ended) {
    id_bits_ = hash_text("standby run", id_bits_);
    run = {.id = EpochId{id_bits_}, .unknown_start = unknown_start, .monitored_end = unknown_start};
    announcement_ = run;
  }
  const uint64_t spool_id = publication_.spool_history ? publication_.spool_history->spool_id : 0;
  run->merge({.spool_id = spool_id, .unknown_start = unknown_start, .monitored_end = monitored_end});
  announcement_.value().merge(has_recorded_ ? StandbyRun{.spool_id = spool_id} : *run);
}

void StandbyRunTracker::end_run() {
  std::optional<StandbyRun>& run = publication_.standby_run;
  if (run) run->has_ended = true;
  if (!std::exchange(has_recorded_, false)) announcement_ = run;
}

void StandbyRunTracker::add_other_run(const StandbyRun& run) {
  std::vector<StandbyRun>& runs = publication_.other_standby_runs;
  if (const auto known = std::ranges::find(runs, run.id, &StandbyRun::id); known != runs.end())
    return known->merge(run);
  if (runs.size() == kMaxOtherRunCount) runs.erase(runs.begin());
  runs.push_back(run);
}

}  // namespace feedrelay
