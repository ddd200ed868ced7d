// Turns an operator's request and the archives' listings into a deletion order.
#pragma once

#include <set>

#include "archive/replay/listing.h"
#include "core/config/network_config.h"

namespace feedrelay {

enum class DeletionAction : uint8_t {
  kErase,    // Erases the selection, and withholds the packets of it that arrive later.
  kResume,   // Erases what the hold of `resumed_order` withholds of its selection, and serves the rest.
  kRelease,  // Ends all holds of the feed, or exempts `selection.epoch` from them.
};

struct DeletionOptions {
  Selection selection;  // In a dry run, an empty feed stands for all.
  std::vector<NodeContact> archives;
  bool is_dry_run = false;
  Duration timeout = 15s;
  // Set for a retention, which has no hold. `selection.to` must be about this old by the clock of every archive that
  // replies, not only by the caller's.
  std::optional<Duration> min_age;
  std::vector<std::string> revoked_serials;  // As in NetworkConfig.
  DeletionAction action = DeletionAction::kErase;
  OrderId resumed_order{};
};

struct DeletionResult {
  std::vector<RecordedEpoch> epochs;  // What was selected, and then its copies in other epochs.
  // Set if nothing was deleted, or if fewer than two archives have confirmed it.
  std::optional<Error> error;
  std::vector<RecordedEpoch> released_epochs;    // Withheld packets that are served from now on.
  std::map<OrderId, Selection> pending_holds;    // Of kRelease: the holds that withheld those.
  std::optional<StreamPosition> epoch_end;       // As in DeletionOrder.
  std::vector<std::string> open_problems;        // Why selected packets may still arrive, or stay withheld.
  std::set<std::string> unconfirmed_feeds;       // Too few archives had synced an earlier deletion of theirs.
  std::vector<std::string> kept_epoch_warnings;  // About selected epochs that may be newer than their timestamps.
  std::set<std::string> unresolved_feeds;        // As in Listing. They are not among `epochs`.
};

struct DeletionPlan {
  MergedEpochs epochs;
  DeletionOrder order;  // Unsigned, without the borders of its hold, and without the ranges of `side_packets`.
  DeletionResult result;
  // Of kResume: the order whose hold is resolved, and the withheld packets that may be copies of its erased ones.
  std::optional<DeletionOrder> resumed_order;
  std::map<EpochId, RangeSet> side_packets;
  // Those of them that a standby has stamped after the command. Only digests can prove that they are copies.
  std::map<EpochId, RangeSet> later_packets;
};

// `credentials` verify the earlier orders in `replies`.
Result<DeletionPlan> plan_deletion(const DeletionOptions& options, const Listing& listing, const ListReplies& replies,
                                   const Credentials& credentials, WallTime host_time);

// A row of a deletion's table.
RecordedEpoch describe_range(const StreamKey& stream, const MergedEpoch& epoch, SequenceRange range);

}  // namespace feedrelay
