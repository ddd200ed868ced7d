// Checks that no packet is sent or requested for live delivery after its slot, beyond the release tolerance.
#pragma once

#include <map>

#include "lab/check/publication_record.h"
#include "lab/simulate/virtual_network.h"

namespace feedrelay::lab {

class DeadlineMonitor {
 public:
  // Installs itself in `network`. All arguments outlive it.
  DeadlineMonitor(const Plan& plan, const PublicationRecord& record, VirtualNetwork& network);

  // `zero_timestamp` is what the epoch's publisher would have stamped at time zero.
  void add_epoch(EpochId epoch, size_t feed_index, WallTime zero_timestamp);
  // `requester` asks its upstream for the packets from `sequence` on.
  void check_request(const Machine& requester, EpochId epoch, Sequence sequence);

 private:
  struct Epoch {
    size_t feed_index = 0;
    WallTime zero_timestamp;
  };

  void check_datagrams(const Machine& sender, std::span<const Datagram> datagrams);
  void check_time(const char* kind, const Machine& machine, size_t feed_index, Sequence sequence,
                  Duration publish_time);

  const Plan& plan_;
  const PublicationRecord& record_;
  VirtualNetwork& network_;
  absl::flat_hash_map<EpochId, Epoch> epochs_;
};

}  // namespace feedrelay::lab
