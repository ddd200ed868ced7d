#include "control/admission/directory/report_schedule.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

constexpr Duration kAlertDuration = 2s;
constexpr Duration kMinScanInterval = 50ms;
// By then a report and two requests, or their answers, are missing, which loss rarely explains.
constexpr Duration kAlertThreshold = 3 * kEdgeReportGrace;

}  // namespace

void ReportSchedule::raise_alert(Instant now) {
  if (std::exchange(alert_end_, now + kAlertDuration) > now) return;
  for (EdgeView& edge : region_.get_edges()) {
    if (!edge.peer || edge.report.interval <= kEdgeReportInterval) continue;
    expect_report(edge, now);
    request_report(now, edge);
  }
}

Duration ReportSchedule::get_report_interval(Instant now) const {
  if (now < alert_end_) return kEdgeReportInterval;
  return std::clamp(kEdgeReportInterval * std::ssize(region_.get_edges()) / kFullReportRateEdgeCount,
                    kEdgeReportInterval, kMaxEdgeReportInterval);
}

void ReportSchedule::expect_report(EdgeView& edge, Instant due_time) {
  edge.due_time = std::min(edge.due_time, due_time);
  scan_time_ = std::min(scan_time_, edge.due_time + kEdgeReportGrace);
}

void ReportSchedule::request_report(Instant now, EdgeView& edge) {
  edge.request_time = now;
  if (edge.peer && edge.report.interval > 0s)
    host_.send_message(*edge.peer, encode_message(ReportRequest{edge.report.sequence}));
}

Instant ReportSchedule::poll(Instant now) {
  if (now < scan_time_) return scan_time_;
  scan_time_ = kNever;
  bool has_failing_edge = false;
  for (EdgeView& edge : region_.get_edges()) {
    if (!edge.peer) continue;
    // An edge that is down may only be cut off, and must be heard soon after it returns.
    const Duration request_interval = edge.is_live(now) ? kEdgeReportGrace : kEdgeReportInterval;
    if (edge.is_overdue(now) && now - edge.request_time >= request_interval) request_report(now, edge);
    has_failing_edge |= edge.is_live(now) && now - edge.due_time >= kAlertThreshold;
    scan_time_ = std::min(scan_time_, std::max(edge.due_time + kEdgeReportGrace, edge.request_time + request_interval));
  }
  // Edges often fail together.
  if (has_failing_edge) raise_alert(now);
  return scan_time_ = std::max(scan_time_, now + kMinScanInterval);
}

}  // namespace feedrelay
