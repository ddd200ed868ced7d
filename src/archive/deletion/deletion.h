// An operator's deletion of a part of a feed's recording.
#pragma once

#include <set>

#include "archive/deletion/copy_search.h"
#include "archive/deletion/deletion_borders.h"
#include "archive/deletion/deletion_plan.h"
#include "archive/replay/recording_survey.h"

namespace feedrelay {

// Needs credentials that may replay the feed. It deletes only from a listing that the archives vouch for, so that no
// saved packet of the selection is overlooked, and only what is proven to be selected. Archives that are down learn of
// the deletion from their peers. Selected packets that only a spool has are withheld when they reach an archive.
class DeletionClient final : public Node {
 public:
  DeletionClient(const Environment& environment, Authority authority, const DeletionOptions& options);

  // Set once the client has finished.
  const std::optional<DeletionResult>& get_result() const { return result_; }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;

 private:
  size_t get_required_count() const { return std::min<size_t>(2, survey_.get_archive_count()); }
  void start_plan(Instant now);
  void add_unconfirmed_orders();
  Instant poll_searches(Instant now);
  void erase_copies(const CopySearch::Copies& copies);
  void resolve_side_packets();
  void complete_request(Instant now);
  void send_requests(Instant now);
  void finish(std::optional<Error> error);

  const Environment environment_;
  const Authority authority_;
  const DeletionOptions options_;
  RecordingSurvey survey_;
  std::optional<DeletionPlan> plan_;
  DeleteRequest request_;
  // While these two are set, `request_` is incomplete. The reader follows the search, and uses its fetcher.
  std::optional<CopySearch> copy_search_;
  std::optional<BorderReader> border_reader_;
  Instant expiry_time_;
  std::set<size_t> asked_archives_;
  std::set<size_t> confirmed_archives_;
  std::optional<DeletionResult> result_;
};

// Resolves each hold that withholds packets of `options.selection`, which has a feed and may have an epoch. `run` runs
// one DeletionClient. Returns the results together, up to the first error.
DeletionResult resume_deletions(DeletionOptions options, const std::function<DeletionResult(DeletionOptions)>& run);

}  // namespace feedrelay
