// How often a gateway has the edges of its region report. Edges report every change at once, so periodic reports only
// show that they are alive. In a large region those are rare, until there is a sign of a failure: during the alert that
// follows, every active edge reports at kEdgeReportInterval. journal/thousand-nodes.md has the measurements.
#pragma once

#include "control/admission/directory/region_view.h"
#include "control/admission/protocol/admission_service.h"

namespace feedrelay {

class ReportSchedule {
 public:
  ReportSchedule(RegionView& region, AdmissionHost& host) : region_(region), host_(host) {}

  // Starts or prolongs an alert.
  void raise_alert(Instant now);
  // Asks for a report now, unless one is due soon anyway.
  void check_edge(Instant now, EdgeView& edge);
  // For an EdgeReportReply.
  Duration get_report_interval(Instant now, const EdgeView& edge) const;
  // Brings the due time of the next report of `edge` forward to `due_time`. Call it after every report, too.
  void expect_report(EdgeView& edge, Instant due_time);
  // Requests the overdue reports. Constant time when nothing is due.
  Instant poll(Instant now);

 private:
  void request_report(Instant now, EdgeView& edge);

  RegionView& region_;
  AdmissionHost& host_;
  Instant alert_end_ = kLongAgo;
  Instant scan_time_ = kNever;
};

}  // namespace feedrelay
