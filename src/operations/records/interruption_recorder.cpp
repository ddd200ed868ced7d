#include "operations/records/interruption_recorder.h"

#include <algorithm>

#include "core/base/random.h"

namespace feedrelay {
namespace {

// An edge repeats a final report for ten minutes, at doubling intervals, and so at least once after this time.
constexpr Duration kMaxRepeatedReportAge = 4min;

// Writes `period` as one record for each UTC day, because a query reads only the files from the day before its period
// on. All nodes of `region` derive the same keys.
void record_period(Ledger& ledger, EventKind kind, const std::string& region, Record period) {
  const WallTime end = period.get_end();
  uint64_t id = hash_text(region);
  for (const uint64_t value :
       {hash_text(period.subject), static_cast<uint64_t>(kind), static_cast<uint64_t>(end.time_since_epoch() / 1ns)})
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
    if (start > last.get_end() + kRegionCheckpointInterval && !last.is_legacy) {
      Record interruption{
          .subject = last.subject, .node = last.node, .start = last.get_end(), .duration = start - last.get_end()};
      interruption.set_gateway_count(last.get_gateway_count());
      record_period(ledger_, EventKind::kRecordingInterrupted, region_, interruption);
    }
    if (activity.get_end() > last.get_end()) last = activity;
  }
  applied_change_ = ledger_.get_last_change();
}

void RetentionRecorder::review(WallTime now, const NetworkConfig& config, bool is_new_leader,
                               const ContinuityFunction& get_continuity) {
  // This precedes the archives' record of the interruption, so that no report in between is incomplete. An archive may
  // know of a later leader than this ledger, so none is assumed.
  if (is_new_leader) {
    Record interruption{.subject = region_};
    ledger_.visit_events([&](const Record& record) {
      if (record.event == EventKind::kRegionActive && record.subject == region_)
        interruption.start = std::max(interruption.start, record.get_end());
    });
    interruption.duration = now - interruption.start;
    interruption.set_gateway_count(config.nodes.size());
    if (interruption.start > WallTime{}) interruptions_[{}] = interruption;
  }
  ledger_.visit_changes(applied_change_, Ledger::kNoSource, [&](uint64_t /*change*/, const Record& record) {
    if (record.event == EventKind::kRecordingInterrupted && record.subject == region_)
      interruptions_[record.get_key()] = record;
    return true;
  });
  applied_change_ = ledger_.get_last_change();
  std::erase_if(interruptions_, [&](const auto& entry) {
    const Record& interruption = entry.second;
    if (!is_retained(now, interruption, config, get_continuity)) return false;
    record_period(ledger_, EventKind::kRecordsRetained, region_,
                  {.subject = region_, .start = interruption.start, .duration = interruption.duration});
    return true;
  });
}

// Every gateway gets all reports, so one that has kept running suffices. Otherwise any of them may have led alone, and
// each has to have its spool. After a short interruption that all edges have outlasted, the last leader's suffices:
// they have witnessed a successor, or repeat the final reports of its first seconds.
bool RetentionRecorder::is_retained(WallTime now, const Record& interruption, const NetworkConfig& config,
                                    const ContinuityFunction& get_continuity) const {
  // The end of an open activity is that of its last checkpoint.
  const WallTime start = interruption.start + kRegionCheckpointInterval;
  uint64_t gateway_count = 0;
  uint64_t spool_count = 0;
  bool has_leader_spool = false;
  for (const NodeConfig& node : config.nodes) {
    if (node.region != region_ || node.role != Role::kGateway) continue;
    const NodeContinuity continuity = get_continuity(node);
    if (continuity.run_start <= start) return true;
    ++gateway_count;
    if (continuity.retention_start > start) continue;
    ++spool_count;
    has_leader_spool |= node.name == interruption.node;
  }
  // A gateway that has been added since has no spool of that time.
  if (spool_count >= std::min(gateway_count, interruption.get_gateway_count())) return true;
  return has_leader_spool && now - start <= kMaxRepeatedReportAge &&
         std::ranges::all_of(config.nodes, [&](const NodeConfig& node) {
           return node.region != region_ || node.role != Role::kEdge || get_continuity(node).run_start <= start;
         });
}

}  // namespace feedrelay
