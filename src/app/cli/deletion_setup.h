// What `delete` and `prune` have in common: the authority's key, and one deletion at the network's archives.
#pragma once

#include "archive/deletion/deletion.h"
#include "core/config/network_config.h"

namespace feedrelay {

class DeletionSetup {
 public:
  // Every failure is one of usage or configuration.
  static Result<DeletionSetup> load(const std::string& config_path);

  // Fills in `options.archives` and `options.revoked_serials`, and logs the warnings. kResume resolves all holds.
  Result<DeletionResult> run_deletion(const DeletionOptions& options) const;

 private:
  DeletionSetup(Authority authority, std::vector<NodeContact> archives, NetworkConfig config)
      : authority_(std::move(authority)), archives_(std::move(archives)), config_(std::move(config)) {}

  Result<DeletionResult> run_client(DeletionOptions options) const;

  Authority authority_;
  std::vector<NodeContact> archives_;
  NetworkConfig config_;
};

// The table of `epochs`, and whether they were deleted.
void print_deletion(const std::vector<RecordedEpoch>& epochs, bool is_confirmed);

}  // namespace feedrelay
