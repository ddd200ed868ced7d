#include "roles/protocol/report_resender.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Their new records stay within a gateway's limit for one connection.
constexpr size_t kMaxConcurrentReportCount = 4;

}  // namespace

void ReportResender::add_report(UnsentReport report) {
  if (!report.report.spans.empty()) reports_.push_back(std::move(report));
}

std::vector<Buffer> ReportResender::poll(Instant now, WallTime wall_time) {
  std::vector<Buffer> messages;
  if (now - send_time_ < kDeliveryReportInterval) return messages;
  send_time_ = now;
  std::erase_if(reports_, [&](const UnsentReport& unsent) {
    return wall_time - unsent.end_time + unsent.report.age - unsent.report.spans.front().start > kMaxUnsentSpanAge;
  });
  for (const UnsentReport& unsent : reports_) {
    if (messages.size() == kMaxConcurrentReportCount) break;
    const std::vector<DeliverySpan>& spans = unsent.report.spans;
    const Duration age = unsent.report.age + std::max<Duration>(wall_time - unsent.end_time, 0s);
    DeliveryReport report{unsent.report.subscription_id, unsent.report.feed, age, true};
    report.is_interrupted = unsent.report.is_interrupted;
    // A gateway acknowledges all spans but the last, so the final one is repeated. Its final version wins.
    report.spans.assign(spans.begin(), spans.begin() + count_fitting_spans(spans.begin(), spans.end()));
    report.spans.push_back(spans.back());
    messages.push_back(encode_message(report));
  }
  return messages;
}

bool ReportResender::receive_message(Bytes message) {
  const auto acknowledgement = decode_message<DeliveryAcknowledgement>(message);
  if (!acknowledgement) return false;
  for (UnsentReport& unsent : reports_) {
    if (unsent.report.subscription_id != acknowledgement->subscription_id) continue;
    std::erase_if(unsent.report.spans,
                  [&](const DeliverySpan& span) { return span.index < acknowledgement->end_index; });
  }
  std::erase_if(reports_, [](const UnsentReport& unsent) { return unsent.report.spans.empty(); });
  return true;
}

}  // namespace feedrelay
