// Carries a deletion's times over to a copy that arrives after the erasure, when no replay can align the two any more.
// The order keeps the digests of a few packets at each time, and their positions in the copy give its clock's offset.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "archive/deletion/deletion_plan.h"
#include "archive/replay/replay_fetcher.h"

namespace feedrelay {

using PacketDigests = absl::btree_map<Sequence, PacketDigest>;

// Reads what the two functions below need for `plan`.
class BorderReader {
 public:
  explicit BorderReader(const DeletionPlan& plan);

  // Returns when to call it again. Nothing else may read from `fetcher` until is_finished.
  Instant poll(Instant now, ReplayFetcher& fetcher);
  bool is_finished() const { return scans_.empty(); }
  bool has_gap() const { return has_gap_; }
  const std::map<EpochId, PacketDigests>& get_packets() const { return packets_; }

 private:
  // Reads batches from one end of `remaining` until one reaches `end_time`.
  struct Scan {
    EpochId epoch{};
    RangeSet remaining;
    bool is_forward = true;
    WallTime end_time;
    RangeSet batch;
    bool has_reached_end = false;
  };

  void start_batch(Scan& scan);

  const std::string feed_;
  uint64_t batch_size_ = 0;
  std::deque<Scan> scans_;
  std::map<EpochId, PacketDigests> packets_;
  bool has_gap_ = false;
};

// For the hold of `order`.
std::vector<ErasedBorders> select_borders(const DeletionOrder& order, const std::map<EpochId, PacketDigests>& packets);

// The sequence numbers of `epoch` that lie within the times of `plan.resumed_order`, by the erased epochs' clocks.
SequenceRange locate_erased_times(const DeletionPlan& plan, EpochId epoch, const PacketDigests& packets);
// The position in `packets` after the copy of the resumed order's last erased packet. Zero if no border matches.
Sequence locate_erased_end(const DeletionPlan& plan, EpochId epoch, const PacketDigests& packets);

}  // namespace feedrelay
