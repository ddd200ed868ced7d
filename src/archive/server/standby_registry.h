// The runs of each feed's standbys, whose spools may have epochs that no archive knows.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "archive/protocol/archive_messages.h"

namespace feedrelay {

class StandbyRegistry {
 public:
  // Beyond it the oldest run is forgotten, and ended ones before open ones.
  static constexpr size_t kMaxRunsPerFeed = 64;

  // A run that changes gets `++version`. Returns true if it is new or has just ended.
  bool merge_run(const FeedStandbyRun& run, uint64_t& version);
  // Those that have changed after `known_version`. An empty `feed` stands for all.
  std::vector<FeedStandbyRun> list_runs(const std::string& feed, uint64_t known_version = 0) const;

 private:
  struct Entry {
    StandbyRun run;
    uint64_t version = 0;
  };

  std::map<std::string, std::vector<Entry>> feeds_;
};

}  // namespace feedrelay
