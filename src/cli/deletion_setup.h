// What `delete` and `prune` have in common: the authority's key, and one deletion at the network's archives.
#pragma once

#include "archive/deletion.h"
#include "security/revocation.h"

namespace feedrelay {

class DeletionSetup {
 public:
  // Every failure is one of usage or configuration.
  static Result<DeletionSetup> load(const std::string& config_path);

  // Fills in `options.archives`. Returns the selected epochs.
  Result<DeletionResult> run_deletion(DeletionOptions options) const;

 private:
  DeletionSetup(Authority authority, std::vector<NodeContact> archives, std::vector<Revocation> revocations)
      : authority_(std::move(authority)), archives_(std::move(archives)), revocations_(std::move(revocations)) {}

  Authority authority_;
  std::vector<NodeContact> archives_;
  std::vector<Revocation> revocations_;
};

// The table of `epochs`, and whether they were deleted.
void print_deletion(const std::vector<RecordedEpoch>& epochs, bool is_confirmed);

}  // namespace feedrelay
