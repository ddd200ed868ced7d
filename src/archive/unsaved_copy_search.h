// Creates the deletion orders for the copies of selected packets that a replaced publisher may still have in its spool.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>

#include "archive/replay_fetcher.h"

namespace feedrelay {

// The seamless cut gives the copies' sequence numbers, which are off by as many datagrams as one input has lacked
// since. Further orders therefore name the payloads next to each time of the selection by their digests.
class UnsavedCopySearch {
 public:
  // `epochs` and `selected` are as for CopySearch. `scope` is that of the deletion. `replies` have the earlier orders.
  UnsavedCopySearch(const Selection& selection, const MergedEpochs& epochs, const std::vector<EpochRange>& selected,
                    const DeletionScope& scope, const ListReplies& replies);

  // Returns when to call it again. Nothing else may read from `fetcher` until is_finished.
  Instant poll(Instant now, ReplayFetcher& fetcher);
  bool is_finished() const { return boundaries_.empty(); }
  // They are unsigned.
  const std::vector<DeletionOrder>& get_orders() const { return orders_; }
  // The replaced epochs whose copies next to a time of the selection the orders cannot name by their payloads.
  const std::set<EpochId>& get_unresolved_epochs() const { return unresolved_epochs_; }

 private:
  // The successor's packets around one time of the selection.
  struct Boundary {
    StreamKey stream;
    RangeSet packets;
    SequenceRange named_range;        // The selected ones whose digests `order` gets.
    Duration offset{};                // The replaced epoch's timestamps minus the successor's, at the cut.
    DeletionOrder order;              // Without its times and digests.
    size_t sequence_order_index = 0;  // Into `orders_`.
    bool is_start = false;            // Of the selection.
  };

  void add_run(const PacketRun& digest_run);
  void restrict_sequence_order_end();
  void finish_boundary();

  std::deque<Boundary> boundaries_;
  // Of the first boundary.
  absl::flat_hash_map<uint64_t, size_t> occurrence_counts_;  // By digest.
  std::vector<std::pair<WallTime, uint64_t>> named_digests_;
  WallTime first_read_time_ = WallTime::max();
  WallTime last_read_time_;

  std::vector<DeletionOrder> orders_;
  std::set<EpochId> unresolved_epochs_;
};

}  // namespace feedrelay
