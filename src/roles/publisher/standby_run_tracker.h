// Tells the archives, through the saver, of this publisher's runs as a standby and of the other standbys of its feed.
#pragma once

#include "core/feed/publication_state.h"

namespace feedrelay {

class StandbyRunTracker {
 public:
  static constexpr size_t kMaxOtherRunCount = 4;

  // `publication` outlives the tracker.
  StandbyRunTracker(PublicationState& publication, uint64_t seed) : publication_(publication), id_bits_(seed) {}

  // Starts a run unless one is open. The arguments are as in StandbyRun.
  void update_run(WallTime unknown_start, WallTime monitored_end);
  // The run has stamped input, so only its own offers can prove that the archives know its epochs.
  void note_recording() { has_recorded_ = true; }
  // The publisher has taken over, or gets no further input.
  void end_run();
  // An ingest has passed on the result of another publisher's get_announcement.
  void add_other_run(const StandbyRun& run);

  // What the active publisher may tell the archives about this one.
  const std::optional<StandbyRun>& get_announcement() const { return announcement_; }

 private:
  PublicationState& publication_;
  uint64_t id_bits_;
  bool has_recorded_ = false;
  std::optional<StandbyRun> announcement_;
};

}  // namespace feedrelay
