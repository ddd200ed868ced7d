// Checks that no packet is sent or requested for live delivery after its slot, beyond the release tolerance.
#pragma once

#include "lab/check/publication_record.h"
#include "lab/simulate/machine.h"

namespace feedrelay::lab {

class DeadlineMonitor {
 public:
  // Both arguments outlive the monitor.
  DeadlineMonitor(const Plan& plan, const PublicationRecord& record) : plan_(plan), record_(record) {}

  // `zero_timestamp` is what the epoch's publisher would have stamped at time zero.
  void add_epoch(EpochId epoch, size_t feed_index, WallTime zero_timestamp);
  // `requester` asks its upstream for the packets from `sequence` on.
  void check_request(const Machine& requester, EpochId epoch, Sequence sequence) const;
  void check_datagrams(const Machine& sender, std::span<const Datagram> datagrams) const;

 private:
  struct Epoch {
    size_t feed_index = 0;
    WallTime zero_timestamp;
  };

  std::optional<Epoch> find_epoch(EpochId epoch, Sequence sequence) const;
  void check_time(const char* kind, const Machine& machine, size_t feed_index, Sequence sequence,
                  Duration publish_time) const;

  const Plan& plan_;
  const PublicationRecord& record_;
  absl::flat_hash_map<EpochId, Epoch> epochs_;
};

}  // namespace feedrelay::lab
