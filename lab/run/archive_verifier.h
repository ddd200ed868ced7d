// Replays feeds with the real ReplayClient, and passes what is saved and what is replayed to the ArchiveChecker.
#pragma once

#include <list>
#include <memory>
#include <shared_mutex>

#include "lab/check/archive_checker.h"
#include "lab/run/run_context.h"

namespace feedrelay::lab {

class ArchiveVerifier {
 public:
  explicit ArchiveVerifier(RunContext& context);
  ~ArchiveVerifier();

  void record_saved(const PublisherNotice& notice);
  bool is_saving_complete();
  // Each replay has a thread and a socket of its own.
  void start_replay(size_t feed_index, const Profile& profile);
  size_t count_running_replays();
  // Grows for as long as saving or a replay makes progress.
  uint64_t get_progress_count() const { return progress_count_; }
  // Abandons the replays that still run.
  ArchiveTotals finish();

 private:
  class Replay;

  RunContext& context_;
  // Shared for the packets of a replay, and exclusive for every other call.
  std::shared_mutex checker_mutex_;
  ArchiveChecker checker_;
  std::atomic<uint64_t> progress_count_ = 0;
  std::list<std::unique_ptr<Replay>> replays_;
};

}  // namespace feedrelay::lab
