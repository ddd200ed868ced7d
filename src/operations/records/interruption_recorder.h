// A region whose activity is interrupted was down, or has recorded without an archive and then lost those records.
// Archives record each interruption, and a report counts it as incomplete unless the region's leader has recorded that
// its gateways have retained everything of that time.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "operations/records/ledger.h"

namespace feedrelay {

// At an archive.
class InterruptionRecorder {
 public:
  InterruptionRecorder(Ledger& ledger, std::string region) : ledger_(ledger), region_(std::move(region)) {}

  // `activities` are each region's last in the archive's files, whose records the ledger has from `disk_source`.
  void start(const std::vector<Record>& activities, uint64_t disk_source);
  // Does nothing before `start`.
  void record_interruptions();

 private:
  Ledger& ledger_;
  std::string region_;
  std::map<std::string, Record> last_activities_;  // By region.
  std::optional<uint64_t> disk_source_;
  uint64_t applied_change_ = 0;
};

// What a region's leader knows of one of its nodes, itself included.
struct NodeContinuity {
  WallTime run_start = WallTime::max();  // The node has run since then, neither paused nor isolated.
  // The node is a gateway that has lost no record since then, and the leader has copied them.
  WallTime retention_start = WallTime::max();
};

// At a gateway.
class RetentionRecorder {
 public:
  using ContinuityFunction = std::function<NodeContinuity(const NodeConfig&)>;

  RetentionRecorder(Ledger& ledger, std::string region) : ledger_(ledger), region_(std::move(region)) {}

  // Call it at the start of `gateway`, which is this one, after it has restored its spool.
  void record_spool_end(const std::string& gateway, WallTime spool_end, WallTime now);
  // Only the leader calls it, before it records its activity up to `now`.
  void review(WallTime now, const NetworkConfig& config, bool is_new_leader, const ContinuityFunction& get_continuity);

 private:
  bool has_spool_gap(const std::string& gateway, WallTime time) const;
  bool is_retained(WallTime now, const Record& interruption, const NetworkConfig& config,
                   const ContinuityFunction& get_continuity) const;

  Ledger& ledger_;
  std::string region_;
  std::map<RecordKey, Record> interruptions_;      // That are not known to be retained.
  std::map<RecordKey, Record> spool_resumptions_;  // They outlast the ledger's while an interruption does.
  uint64_t applied_change_ = 0;
};

}  // namespace feedrelay
