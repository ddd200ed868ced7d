// An operator's deletion of a part of a feed's recording.
#pragma once

#include <set>

#include "archive/copy_search.h"
#include "archive/recording_survey.h"
#include "archive/unsaved_copy_search.h"

namespace feedrelay {

struct DeletionOptions {
  Selection selection;  // In a dry run, an empty feed stands for all.
  std::vector<NodeContact> archives;
  bool is_dry_run = false;
  Duration timeout = 15s;
  // If set, `selection.to` must be about this old by the clock of every archive that replies, not only by the caller's.
  std::optional<Duration> min_age;
  std::vector<std::string> revoked_serials;  // As in NetworkConfig.
};

struct DeletionResult {
  std::vector<RecordedEpoch> epochs;  // What was selected, and then its copies in other epochs.
  // Set if nothing was deleted, or if fewer than two archives have confirmed it.
  std::optional<Error> error;
  std::vector<std::string> doubts;               // As in Listing.
  std::set<std::string> unconfirmed_feeds;       // Too few archives had synced an earlier deletion of theirs.
  std::vector<std::string> kept_epoch_warnings;  // About selected epochs that may be newer than their timestamps.
  std::set<std::string> unresolved_feeds;        // As in Listing. They are not among `epochs`.
  std::vector<std::string> spool_warnings;  // Why a publisher may still save packets that should have been deleted.
};

// Needs credentials that may replay the feed. It deletes only from a listing that the archives vouch for, so that no
// saved packet of the selection is overlooked, and only what is proven to be selected. Archives that are down learn of
// the deletion from their peers. Selected packets that only a spool has are deleted when they reach an archive.
class DeletionClient final : public Node {
 public:
  DeletionClient(const Environment& environment, Authority authority, const DeletionOptions& options);

  // Set once the client has finished.
  const std::optional<DeletionResult>& get_result() const { return result_; }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;

 private:
  size_t get_required_count() const { return std::min<size_t>(2, survey_.get_archive_count()); }
  Result<DeleteRequest> make_request(Instant now);
  std::optional<DeletionScope> make_scope();
  void warn_of_unmeasured_clocks(const DeletionOrder& order, const MergedEpochs& epochs);
  void start_copy_search(const DeletionOrder& order);
  Instant poll_copy_search(Instant now);
  void send_requests(Instant now);
  void finish(std::optional<Error> error);

  const Environment environment_;
  const Authority authority_;
  const DeletionOptions options_;
  RecordingSurvey survey_;
  std::vector<RecordedEpoch> epochs_;
  std::set<std::string> unconfirmed_feeds_;
  std::vector<std::string> kept_epoch_warnings_;
  std::vector<std::string> spool_warnings_;
  std::optional<DeleteRequest> request_;
  std::optional<CopySearch> copy_search_;                 // `request_` waits for it.
  std::optional<UnsavedCopySearch> unsaved_copy_search_;  // Follows `copy_search_`, and uses its fetcher.
  Instant expiry_time_;
  std::set<size_t> asked_archives_;
  std::set<size_t> confirmed_archives_;
  std::optional<DeletionResult> result_;
};

}  // namespace feedrelay
