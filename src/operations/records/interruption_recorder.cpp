#include "operations/records/interruption_recorder.h"

#include <algorithm>

#include "core/base/random.h"

namespace feedrelay {
namespace {

// An edge repeats a final report for ten minutes, at doubling intervals, and so at least once after this time.
constexpr Duration kMaxRepeatedReportAge = 4min;

uint64_t count_nanoseconds(WallTime time) { return static_cast<uint64_t>(time.time_since_epoch() / 1ns); }

// The interruption from the end of `activity` until `end`.
Record create_interruption(const Record& activity, WallTime end) {
  Record interruption{.subject = activity.subject,
                      .node = activity.node,
                      .start = activity.get_end(),
                      .duration = end - activity.get_end()};
  interruption.set_gateway_count(activity.get_gateway_count());
  interruption.set_running_gateway_count(activity.get_running_gateway_count());
  interruption.set_origin(interruption.start);
  return interruption;
}

// Writes `period` as one record for each UTC day, because a query reads only the files from the day before its period
// on. All nodes of `region` derive the same keys.
void record_period(Ledger& ledger, EventKind kind, const std::string& region, Record period) {
  const WallTime end = period.get_end();
  uint64_t id = hash_text(region);
  for (const uint64_t value : {hash_text(period.subject), static_cast<uint64_t>(kind), count_nanoseconds(period.start),
                               count_nanoseconds(end)})
    id = mix_bits(id + value);
  period.series = {"", id};
  period.status = RecordStatus::kFinal;
  period.event = kind;
  period.region = region;
  for (; period.start < end; period.start = period.get_end()) {
    const int64_t day = period.start.time_since_epoch() / 24h;
    period.index = static_cast<uint32_t>(day);
    period.duration = std::min(end, WallTime{(day + 1) * 24h}) - period.start;
    ledger.merge(period);
  }
}

}  // namespace

void InterruptionRecorder::start(const std::vector<Record>& activities, uint64_t disk_source) {
  for (const Record& activity : activities) last_activities_[activity.subject] = activity;
  disk_source_ = disk_source;
}

// The records have this archive's region, because a gateway copies none of its own region from another one.
void InterruptionRecorder::record_interruptions() {
  if (!disk_source_) return;
  std::multimap<WallTime, Record> activities;  // By start.
  ledger_.visit_changes(applied_change_, *disk_source_, [&](uint64_t /*change*/, const Record& record) {
    if (record.event == EventKind::kRegionActive) activities.emplace(record.start, record);
    return true;
  });
  for (const auto& [start, activity] : activities) {
    Record& last = last_activities_.try_emplace(activity.subject, activity).first->second;
    // The gateways of earlier releases had no spools, so the interruption of an upgrade is not recorded.
    if (start > last.get_end() + kRegionCheckpointInterval && !last.is_legacy)
      record_period(ledger_, EventKind::kRecordingInterrupted, region_, create_interruption(last, start));
    if (activity.get_end() > last.get_end()) last = activity;
  }
  applied_change_ = ledger_.get_last_change();
}

void RetentionRecorder::record_spool_end(const std::string& gateway, WallTime spool_end, WallTime now) {
  Record record{.series = {"", mix_bits(hash_text(gateway) + count_nanoseconds(now))},
                .status = RecordStatus::kFinal,
                .event = EventKind::kSpoolResumed,
                .subject = region_,
                .region = region_,
                .node = gateway,
                .start = now};
  record.set_origin(spool_end);
  ledger_.merge(record);
}

void RetentionRecorder::review(WallTime now, const NetworkConfig& config, bool is_new_leader,
                               const ContinuityFunction& get_continuity) {
  // This precedes the archives' record of the interruption, so that no report in between is incomplete. An archive may
  // know of a later leader than this ledger, so is_retained needs all spools for a record that is no event.
  if (is_new_leader) {
    Record last_activity;
    ledger_.visit_events([&](const Record& record) {
      if (record.event == EventKind::kRegionActive && record.subject == region_ &&
          record.get_end() > last_activity.get_end())
        last_activity = record;
    });
    if (last_activity.is_event()) interruptions_[{}] = create_interruption(last_activity, now);
  }
  ledger_.visit_changes(applied_change_, Ledger::kNoSource, [&](uint64_t /*change*/, const Record& record) {
    if (record.subject != region_) return true;
    if (record.event == EventKind::kRecordingInterrupted) interruptions_[record.get_key()] = record;
    if (record.event == EventKind::kSpoolResumed) spool_resumptions_[record.get_key()] = record;
    return true;
  });
  applied_change_ = ledger_.get_last_change();
  std::erase_if(interruptions_, [&](const auto& entry) {
    const Record& interruption = entry.second;
    if (!is_retained(now, interruption, config, get_continuity)) return false;
    Record retention{.subject = region_, .start = interruption.start, .duration = interruption.duration};
    retention.set_origin(interruption.get_origin());
    record_period(ledger_, EventKind::kRecordsRetained, region_, retention);
    return true;
  });
  if (interruptions_.empty())
    std::erase_if(spool_resumptions_, [&](const auto& entry) { return ledger_.find_record(entry.first) == nullptr; });
}

// True if the spool of `gateway` has nothing from shortly before `time`: it was down, or its spool is incomplete.
bool RetentionRecorder::has_spool_gap(const std::string& gateway, WallTime time) const {
  return std::ranges::any_of(spool_resumptions_, [&](const auto& entry) {
    const Record& resumption = entry.second;
    return resumption.node == gateway && resumption.get_origin() + kMaxSpoolLag < time && time < resumption.start;
  });
}

// Every gateway gets all reports, so one that has kept running suffices. Otherwise any of them may have led alone, and
// each has to have its spool. After a short interruption that all edges have outlasted, the last leader's suffices:
// they have witnessed a successor, or repeat the final reports of its first seconds. The spool of a gateway that was
// running has to reach the interruption, which one from an earlier snapshot or on a read-only disk does not.
bool RetentionRecorder::is_retained(WallTime now, const Record& interruption, const NetworkConfig& config,
                                    const ContinuityFunction& get_continuity) const {
  // The end of an open activity is that of its last checkpoint.
  const WallTime start = interruption.start + kRegionCheckpointInterval;
  uint64_t gateway_count = 0;
  uint64_t spool_count = 0;
  uint64_t gap_count = 0;
  bool has_leader_spool = false;
  for (const NodeConfig& node : config.nodes) {
    if (node.region != region_ || node.role != Role::kGateway) continue;
    const NodeContinuity continuity = get_continuity(node);
    if (continuity.run_start <= start) return true;
    ++gateway_count;
    if (continuity.retention_start > start) continue;
    const bool has_gap = has_spool_gap(node.name, interruption.get_origin());
    if (has_gap && node.name == interruption.node) continue;
    ++spool_count;
    gap_count += has_gap ? 1 : 0;
    has_leader_spool |= node.name == interruption.node;
  }
  // A gateway that has been added since has no spool of that time.
  const uint64_t expected_count = interruption.is_event() ? interruption.get_gateway_count() : gateway_count;
  if (spool_count >= std::min(gateway_count, expected_count) &&
      gap_count + interruption.get_running_gateway_count() <= interruption.get_gateway_count())
    return true;
  return interruption.is_event() && has_leader_spool && now - start <= kMaxRepeatedReportAge &&
         std::ranges::all_of(config.nodes, [&](const NodeConfig& node) {
           return node.region != region_ || node.role != Role::kEdge || get_continuity(node).run_start <= start;
         });
}

}  // namespace feedrelay
