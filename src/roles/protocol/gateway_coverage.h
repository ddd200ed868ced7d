// How far a venue's gateways hold a feed. A standby cuts the active epoch before the first packet that they need and
// none of them holds: after the cut, no publisher can send it, and an ingest that has it may be failing too.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/feed/feed.h"

namespace feedrelay {

// All times are timestamps of `epoch`, so a queue on the way to the standby does not change them.
struct Coverage {
  EpochId epoch{};
  WallTime report_time;
  WallTime begin;  // Every packet from here to `end`, exclusively, is held.
  WallTime end;    // A lower bound for the first packet that is requested and not held.
  // `end` covers no packet from this one on: a heartbeat passes packets that the publisher holds back, and later stamps
  // with their arrival times. Empty if `end` is only where the requests begin.
  std::optional<Sequence> sequence_end;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, report_time, begin, end, sequence_end);
  }
};

// Of the newest epoch at one gateway. Empty if it knows none, or no peer requests the feed.
std::optional<Coverage> describe_coverage(Instant now, const Feed& feed);

class GatewayCoverage {
 public:
  void add_report(const std::string& gateway, const Coverage& coverage);
  // Of all gateways together. One that has not reported within `timeout` of the newest report has failed, or its peers
  // have left it.
  std::optional<Coverage> merge_reports(EpochId epoch, Duration timeout) const;

 private:
  std::map<std::string, Coverage> reports_;  // By gateway.
};

}  // namespace feedrelay
