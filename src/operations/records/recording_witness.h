// A region's gateways may lose their spools together with their memory. A few of its other nodes therefore remember
// when the leader recorded without an archive. That becomes evidence, from which a report tells lost records from none.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "operations/records/archive_contact.h"

namespace feedrelay {

class RecordingWitness {
 public:
  RecordingWitness(Ledger& ledger, NodeConfig self, uint64_t seed, SendToNode send)
      : ledger_(ledger), self_(std::move(self)), random_(seed), send_(std::move(send)) {}

  // `sender` is of this region. `contact` is this node's, and matters only at a gateway.
  void receive_periods(Instant now, const NodeConfig& sender, const UnarchivedPeriods& message,
                       const ArchiveContact& contact);
  // Every node calls it several times a second.
  void review(const ClockReading& time, const NetworkConfig& config, bool is_leader, const ArchiveContact& contact);

 private:
  struct HeardPeriod {
    UnarchivedPeriod period;
    Instant heard_time;
  };

  bool record_period(const UnarchivedPeriod& period);
  void remember_period(Instant now, const UnarchivedPeriod& period);
  void send_own_period(const NetworkConfig& config) const;
  void send_ended_periods(Instant now, const NetworkConfig& config) const;

  Ledger& ledger_;
  NodeConfig self_;
  Random random_;
  SendToNode send_;
  Instant send_time_ = kLongAgo;
  // At a gateway.
  std::optional<WallTime> leadership_start_;
  std::optional<UnarchivedPeriod> own_period_;
  Instant contact_loss_time_;
  // At a witness, oldest first.
  std::vector<HeardPeriod> heard_periods_;
};

}  // namespace feedrelay
