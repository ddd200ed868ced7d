// Finds up to which time a node has the records of every region, from the EventKind::kRegionActive records of
// their leaders.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "core/config/network_config.h"
#include "operations/records/record_files.h"

namespace feedrelay {

class CoverageTracker {
 public:
  // Reads the newest files, back to the last activity of each region that they show as unreachable.
  void read_files(const RecordFiles& files, const NetworkConfig& config);
  // `records` are in the order of their changes. If a region's continue after an interruption whose first records the
  // gateways may no longer hold, returns the start of that interruption.
  std::optional<WallTime> add_records(std::span<const Record> records, WallTime now);
  // By region: the time up to which its records are here. Zero if there is no record at all.
  std::map<std::string, WallTime> get_covered_times(const NetworkConfig& config) const;
  // Each region's last activity in the files.
  std::vector<Record> list_stored_activities() const;
  // True if each region's leader has recorded without interruption from its last stored activity, which was at most
  // `max_downtime` before `start_time`, until after `start_time`. It then holds all records of that downtime.
  bool is_downtime_covered(const NetworkConfig& config, WallTime start_time, Duration max_downtime) const;

 private:
  // A region's last activity in the files.
  struct StoredActivity {
    Record record;
    WallTime end;  // Of the series, with the records that were added since.
  };

  std::map<std::string, StoredActivity> stored_activities_;  // By region.
  std::optional<WallTime> last_record_end_;
  std::map<std::string, WallTime> activity_ends_;       // By region.
  std::map<std::string, WallTime> unreachable_starts_;  // By region: of its first EventKind::kRegionUnreachable.
};

}  // namespace feedrelay
