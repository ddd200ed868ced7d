// What an archive or gateway states about the completeness of its answer to a query. docs/formats/records.md has the
// encoding.
#pragma once

#include <string>
#include <string_view>

#include "operations/records/event_index.h"

namespace feedrelay {

struct RecordCoverage {
  WallTime received_time = kOngoing;  // Later records of some region may not have come from the gateways.
  WallTime copied_time = kOngoing;    // Later records may be only in other archives' files.
  std::string pending_source;         // Empty unless that archive may have records of the period.

  bool operator==(const RecordCoverage&) const = default;
  WallTime get_complete_time() const { return std::min(received_time, copied_time); }
};

// True if `record` is a subscription's, and later totals of it are still to be expected at `time`.
inline bool is_running(const Record& record, WallTime time) {
  return !record.is_event() && record.status == RecordStatus::kOpen &&
         record.get_end() + 2 * kMaxCheckpointInterval > time;
}

// The time up to which `records` are complete within the period of `query`. They match it, are in the order of their
// keys, and have every change that was published up to `covered_time`, unless they show a loss.
WallTime find_complete_time(std::span<const Record> records, const RecordQuery& query, WallTime covered_time);

// The text that ends a body of /records. Empty for the default values.
std::string format_coverage_trailer(const RecordCoverage& coverage);
// Removes that text from `body`, if it has a valid one.
RecordCoverage take_coverage_trailer(std::string_view& body);

}  // namespace feedrelay
