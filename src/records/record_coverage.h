// What an archive states about the completeness of its answer to a query. docs/formats/records.md has the encoding.
#pragma once

#include <string>
#include <string_view>

#include "records/event_index.h"

namespace feedrelay {

struct RecordCoverage {
  WallTime received_time = kOngoing;  // Later records of some region may not have come from the gateways.
  WallTime copied_time = kOngoing;    // Later records may be only in other archives' files.
  std::string pending_source;         // Empty unless the answer does not suffice for a report.

  bool operator==(const RecordCoverage&) const = default;
  WallTime get_complete_time() const { return std::min(received_time, copied_time); }
};

// The text that ends a body of /records. Empty for the default values.
std::string format_coverage_trailer(const RecordCoverage& coverage);
// Removes that text from `body`, if it has a valid one.
RecordCoverage take_coverage_trailer(std::string_view& body);

}  // namespace feedrelay
