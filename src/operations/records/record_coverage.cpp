#include "operations/records/record_coverage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace feedrelay {
namespace {

constexpr std::string_view kTrailerPrefix = "delivery records are complete until ";
// Two numbers of 64 bits, each with a space.
constexpr size_t kMaxTrailerBytes = kTrailerPrefix.size() + 42 + kMaxNameBytes;

// A gateway has acknowledged a span, and its subscriber has forgotten it, within this time of its end.
constexpr Duration kAcknowledgementTime = 10s;

// True if the end of `span`, or further spans before `next`, are missing where their region's activity is interrupted.
// Elsewhere the subscriber has not sent them, and their time is `unreported`.
bool has_lost_spans(const EventIndex& events, const Record& span, const Record& next, WallTime covered_time) {
  if (span.is_event() || next.is_legacy || (span.status == RecordStatus::kClosed && next.index == span.index + 1))
    return false;
  return !events.was_recording(span.region, span.get_end(), std::min(next.start + kAcknowledgementTime, covered_time));
}

}  // namespace

WallTime find_complete_time(std::span<const Record> records, const RecordQuery& query, WallTime covered_time) {
  WallTime time = covered_time;
  const EventIndex events(records);
  for (const Event& event : events.list_events()) {
    if (event.kind == EventKind::kRecordsLost && event.end > query.from) time = std::min(time, event.start);
  }
  for (size_t index = 0; index < records.size(); ++index) {
    const Record& record = records[index];
    const bool is_last = index + 1 == records.size() || records[index + 1].series != record.series;
    if (!is_last && records[index + 1].start > query.from &&
        has_lost_spans(events, record, records[index + 1], covered_time))
      time = std::min(time, record.get_end());
    // Its totals are those of its last checkpoint.
    if (is_last && is_running(record, covered_time)) time = std::min(time, record.get_end());
    // One leader's activity has no interruption, so the other records of that time are missing too.
    if (record.event == EventKind::kRegionActive && !is_last && records[index + 1].start > query.from &&
        (record.status == RecordStatus::kOpen || records[index + 1].index != record.index + 1)) {
      time = std::min(time, record.get_end());
    }
  }
  return time;
}

std::string format_coverage_trailer(const RecordCoverage& coverage) {
  if (coverage == RecordCoverage{}) return "";
  return fmt::format("{}{} {} {}", kTrailerPrefix, coverage.received_time.time_since_epoch() / 1ns,
                     coverage.copied_time.time_since_epoch() / 1ns, coverage.pending_source);
}

RecordCoverage take_coverage_trailer(std::string_view& body) {
  const size_t offset = body.find(kTrailerPrefix, body.size() - std::min(body.size(), kMaxTrailerBytes));
  if (offset == std::string_view::npos) return {};
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(body.substr(offset + kTrailerPrefix.size())), absl::MaxSplits(' ', 2));
  int64_t received_ns = 0;
  int64_t copied_ns = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &received_ns) || !absl::SimpleAtoi(fields[1], &copied_ns))
    return {};
  body = body.substr(0, offset);
  return {WallTime{received_ns * 1ns}, WallTime{copied_ns * 1ns}, fields[2]};
}

}  // namespace feedrelay
