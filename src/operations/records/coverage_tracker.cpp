#include "operations/records/coverage_tracker.h"

#include "operations/records/record_keeper.h"

namespace feedrelay {
namespace {

// The margin covers the transfer of a backlog.
constexpr Duration kMaxReplicatedAge = RecordKeeper::kMaxRecordAge - 1h;

}  // namespace

void CoverageTracker::read_files(const RecordFiles& files, const NetworkConfig& config) {
  const std::vector<std::string> names = files.list_file_names().value_or(std::vector<std::string>{});
  for (auto name = names.rbegin(); name != names.rend(); ++name) {
    RecordReader reader({files.get_directory() / *name}, {});
    while (const std::optional<std::vector<Record>> records = reader.read_part()) {
      add_records(*records, {});
      for (const Record& record : *records) {
        if (record.event == EventKind::kRegionActive && record.get_end() == activity_ends_.at(record.subject))
          stored_activities_[record.subject] = {record, record.get_end()};
      }
    }
    const auto needs_earlier_file = [&](const NodeConfig& node) {
      const auto start = unreachable_starts_.find(node.region);
      // An activity that was open at midnight is in the previous day's file.
      return !activity_ends_.contains(node.region) &&
             (name == names.rbegin() ||
              (start != unreachable_starts_.end() && format_record_file_name(start->second) == *name));
    };
    if (last_record_end_ && (activity_ends_.empty() || std::ranges::none_of(config.nodes, needs_earlier_file))) return;
  }
}

std::optional<WallTime> CoverageTracker::add_records(std::span<const Record> records, WallTime now) {
  std::optional<WallTime> interruption_start;
  for (const Record& record : records) {
    last_record_end_ = std::max(last_record_end_.value_or(WallTime{}), record.get_end());
    if (record.event == EventKind::kRegionUnreachable) {
      WallTime& start = unreachable_starts_.try_emplace(record.subject, record.start).first->second;
      start = std::min(start, record.start);
    } else if (record.event == EventKind::kRegionActive) {
      WallTime& end = activity_ends_.try_emplace(record.subject, record.start).first->second;
      if (record.start > end && now - end > kMaxReplicatedAge)
        interruption_start = std::min(interruption_start.value_or(end), end);
      end = std::max(end, record.get_end());
      const auto stored = stored_activities_.find(record.subject);
      if (stored != stored_activities_.end() && stored->second.record.series == record.series)
        stored->second.end = std::max(stored->second.end, record.get_end());
    }
  }
  return interruption_start;
}

std::map<std::string, WallTime> CoverageTracker::get_covered_times(const NetworkConfig& config) const {
  // Release 0.2.0 recorded no activity. Otherwise the other regions soon record a region that they do not hear.
  const WallTime unheard_time =
      last_record_end_ ? *last_record_end_ - (activity_ends_.empty() ? 0s : 2 * kNodeTimeout) : WallTime{};
  std::map<std::string, WallTime> covered_times;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kGateway) continue;
    const auto& times = activity_ends_.contains(node.region) ? activity_ends_ : unreachable_starts_;
    const auto found = times.find(node.region);
    covered_times[node.region] = found != times.end() && !activity_ends_.empty() ? found->second : unheard_time;
  }
  return covered_times;
}

std::vector<Record> CoverageTracker::list_stored_activities() const {
  std::vector<Record> records;
  records.reserve(stored_activities_.size());
  for (const auto& [region, activity] : stored_activities_) records.push_back(activity.record);
  return records;
}

bool CoverageTracker::is_downtime_covered(const NetworkConfig& config, WallTime start_time,
                                          Duration max_downtime) const {
  return std::ranges::all_of(config.nodes, [&](const NodeConfig& node) {
    if (node.role != Role::kGateway) return true;
    const auto stored = stored_activities_.find(node.region);
    return stored != stored_activities_.end() && start_time - stored->second.record.get_end() <= max_downtime &&
           stored->second.end > std::max(start_time, stored->second.record.get_end());
  });
}

}  // namespace feedrelay
