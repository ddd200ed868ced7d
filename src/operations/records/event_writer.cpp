#include "operations/records/event_writer.h"

#include <utility>

namespace feedrelay {
namespace {

// Bounds the parts that one call writes, also after a step of the clock.
constexpr Duration kMaxExtension = 24h;

}  // namespace

Record LedgerEventWriter::create_event(EventKind kind, const std::string& subject, WallTime start) {
  return {.series = {"", random_.draw_bits()},
          .event = kind,
          .subject = subject,
          .region = region_,
          .node = name_,
          .start = start};
}

void LedgerEventWriter::extend_event(Record& record, WallTime end, bool has_ended, Duration checkpoint_interval) {
  while (end - record.start > kMaxSpanDuration) {
    record.duration = kMaxSpanDuration;
    record.status = RecordStatus::kClosed;
    ledger_.merge(record);
    ++record.index;
    record.start = std::max(record.start + std::exchange(record.duration, 0s), end - kMaxExtension);
  }
  const Duration previous_duration = std::exchange(record.duration, std::max(end - record.start, record.duration));
  record.status = has_ended ? RecordStatus::kFinal : RecordStatus::kOpen;
  ledger_.update(record);
  if (record.duration / checkpoint_interval != previous_duration / checkpoint_interval)
    ledger_.publish(record.get_key());
}

void LedgerEventWriter::write_version(const Record& record, Duration checkpoint_interval) {
  const auto held = ledger_.find_record(record.get_key());
  if (held != nullptr && held->reason == record.reason && record.status == RecordStatus::kOpen &&
      held->duration / checkpoint_interval == record.duration / checkpoint_interval) {
    ledger_.update(record);
  } else {
    ledger_.merge(record);
  }
}

}  // namespace feedrelay
