// Sends the spans of subscriptions that ended while they reached no edge, on the links of a later subscription.
#pragma once

#include <vector>

#include "roles/protocol/delivery_messages.h"

namespace feedrelay {

// A day after a subscription's last record, its totals are final, so no older span may be sent. The rest of that day is
// for the transit and the difference of the clocks.
inline constexpr Duration kMaxUnsentSpanAge = 24h - 5min;

struct UnsentReport {
  DeliveryReport report;  // A final one, with every unacknowledged span.
  WallTime end_time;      // By the subscriber's clock, when the subscription had the age `report.age`.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(report, end_time);
  }
};

class ReportResender {
 public:
  void add_report(UnsentReport report);
  // Returns the messages that are due, and drops the reports that exceed kMaxUnsentSpanAge. Call it only while an edge
  // is reachable.
  std::vector<Buffer> poll(Instant now, WallTime wall_time);
  // Returns false unless `message` is an acknowledgement. A late one may name a report that is already complete.
  bool receive_message(Bytes message);
  // What no gateway has acknowledged yet.
  const std::vector<UnsentReport>& get_reports() const { return reports_; }

 private:
  std::vector<UnsentReport> reports_;
  Instant send_time_ = kLongAgo;
};

}  // namespace feedrelay
