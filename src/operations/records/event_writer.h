// Writes a gateway's events into its ledger.
#pragma once

#include <string>

#include "core/base/random.h"
#include "core/config/network_config.h"
#include "operations/records/ledger.h"

namespace feedrelay {

class LedgerEventWriter {
 public:
  LedgerEventWriter(Ledger& ledger, const NodeConfig& gateway, uint64_t seed)
      : ledger_(ledger), name_(gateway.name), region_(gateway.region), random_(seed) {}

  // The first record of a new series. It is not in the ledger before extend_event.
  Record create_event(EventKind kind, const std::string& subject, WallTime start);
  // `record` is open and this gateway's own, and becomes the last part of its event.
  void extend_event(Record& record, WallTime end, bool has_ended,
                    Duration checkpoint_interval = kMaxCheckpointInterval);
  // For a record whose key other gateways derive too. A version that has only grown longer is published once per
  // kMaxCheckpointInterval.
  void write_version(const Record& record, Duration checkpoint_interval = kMaxCheckpointInterval);

 private:
  Ledger& ledger_;
  std::string name_;
  std::string region_;
  Random random_;
};

}  // namespace feedrelay
