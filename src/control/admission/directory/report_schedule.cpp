#include "control/admission/directory/report_schedule.h"

#include <algorithm>
#include <utility>

#include "core/config/edge_activation.h"

namespace feedrelay {
namespace {

constexpr Duration kAlertDuration = 2s;
// At the start of an alert, the edges that would become active next report once.
constexpr size_t kCheckedDormantCount = 256;
constexpr Duration kMinScanInterval = 50ms;
// By then a report and two requests, or their answers, are missing, which loss rarely explains.
constexpr Duration kAlertThreshold = 3 * kEdgeReportGrace;

}  // namespace

void ReportSchedule::raise_alert(Instant now) {
  if (std::exchange(alert_end_, now + kAlertDuration) > now) return;
  for (const size_t index : region_.get_active_indexes()) check_edge(now, region_.get_edges()[index]);
  size_t dormant_count = 0;
  for (const size_t index : region_.get_activation_order()) {
    EdgeView& edge = region_.get_edges()[index];
    if (edge.is_active(now)) continue;
    if (++dormant_count > kCheckedDormantCount) break;
    check_edge(now, edge);
  }
}

void ReportSchedule::check_edge(Instant now, EdgeView& edge) {
  if (!edge.peer || edge.report.interval <= kEdgeReportInterval) return;
  expect_report(edge, now);
  request_report(now, edge);
}

Duration ReportSchedule::get_report_interval(Instant now, const EdgeView& edge) const {
  if (!edge.is_active(now)) return get_dormant_interval(region_.get_edges().size());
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
    const Duration request_interval = edge.is_live(now)     ? kEdgeReportGrace
                                      : edge.is_active(now) ? kEdgeReportInterval
                                                            : get_report_interval(now, edge);
    if (edge.is_overdue(now) && now - edge.request_time >= request_interval) request_report(now, edge);
    has_failing_edge |= edge.is_active(now) && edge.is_live(now) && now - edge.due_time >= kAlertThreshold;
    scan_time_ = std::min(scan_time_, std::max(edge.due_time + kEdgeReportGrace, edge.request_time + request_interval));
  }
  // Edges often fail together.
  if (has_failing_edge) raise_alert(now);
  return scan_time_ = std::max(scan_time_, now + kMinScanInterval);
}

}  // namespace feedrelay
