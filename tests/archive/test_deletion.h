// `delete --resume` and `delete --release` on a TestCluster.
#pragma once

#include "tests/archive/test_cluster.h"

namespace feedrelay {

inline DeletionResult resume_deletions(TestCluster& cluster, std::optional<EpochId> epoch = {}) {
  DeletionResult result =
      resume_deletions({.selection = {.feed = TestCluster::kFeed, .epoch = epoch}},
                       [&](DeletionOptions options) { return cluster.run_deletion(std::move(options)); });
  EXPECT_FALSE(result.error) << result.error->message;
  return result;
}

inline DeletionResult release_holds(TestCluster& cluster, std::optional<EpochId> epoch = {}, bool is_dry_run = false) {
  DeletionResult result = cluster.run_deletion({.selection = {.feed = TestCluster::kFeed, .epoch = epoch},
                                                .is_dry_run = is_dry_run,
                                                .action = DeletionAction::kRelease});
  EXPECT_FALSE(result.error) << result.error->message;
  return result;
}

inline uint64_t count_withheld_packets(TestCluster& cluster) {
  uint64_t count = 0;
  for (const RecordedEpoch& epoch : release_holds(cluster, {}, true).released_epochs) count += epoch.range.get_size();
  return count;
}

}  // namespace feedrelay
