#include "roles/protocol/gateway_coverage.h"

#include <algorithm>
#include <vector>

namespace feedrelay {

std::optional<Coverage> describe_coverage(Instant now, const Feed& feed) {
  const Epoch* epoch = feed.find_newest_epoch();
  if (epoch == nullptr || feed.demand.first_slot == kNever) return {};
  const Instant first_slot = std::max(epoch->extend_to_cut(feed.demand.first_slot), now);
  const Instant missing_slot = epoch->find_first_missing_slot(first_slot);
  const Instant end_slot = std::min(missing_slot, std::max(epoch->get_last_slot() - kClockNoise, first_slot));
  const WallTime end = epoch->get_timestamp(end_slot);
  Coverage coverage{epoch->get_id(), epoch->get_timestamp(now + feed.get_parameters().delay), end, end};
  const PacketRing& ring = epoch->get_ring();
  const Packet* last = ring.find_last_before(end);
  if (end_slot > first_slot) {
    coverage.sequence_end = missing_slot != kNever && last != nullptr
                                ? last->get_header().sequence + 1
                                : std::max(epoch->get_info().published_end, ring.get_span().end);
  }
  if (last == nullptr || epoch->find_first_missing_slot(epoch->get_slot(*last) + 1ns) < epoch->get_slot(end))
    return coverage;
  Sequence run_begin = ring.get_span().begin;
  while (ring.find_missing(run_begin) < last->get_header().sequence)
    run_begin = ring.find_held(ring.find_missing(run_begin));
  // The packet before the run may have the same timestamp as its first one.
  coverage.begin = ring.find(run_begin)->get_header().timestamp + 1ns;
  return coverage;
}

void GatewayCoverage::add_report(const std::string& gateway, const Coverage& coverage) {
  Coverage& held = reports_[gateway];
  if (coverage.epoch != held.epoch || coverage.report_time > held.report_time) held = coverage;
}

std::optional<Coverage> GatewayCoverage::merge_reports(EpochId epoch, Duration timeout) const {
  std::vector<Coverage> reports;
  for (const auto& [gateway, coverage] : reports_) {
    if (coverage.epoch == epoch) reports.push_back(coverage);
  }
  if (reports.empty()) return {};
  const WallTime report_time = std::ranges::max(reports, {}, &Coverage::report_time).report_time;
  std::erase_if(reports, [&](const Coverage& coverage) { return coverage.report_time + timeout < report_time; });
  Coverage merged = std::ranges::min(reports, {}, &Coverage::end);
  merged.report_time = report_time;
  // A gateway that lags can copy from a sibling, unless that may have failed together with the publisher.
  std::ranges::sort(reports, {}, &Coverage::begin);
  for (const Coverage& coverage : reports) {
    if (coverage.begin > merged.end || coverage.report_time + timeout / 2 < report_time) continue;
    merged.end = std::max(merged.end, coverage.end);
    merged.sequence_end = std::max(merged.sequence_end, coverage.sequence_end);
  }
  return merged;
}

}  // namespace feedrelay
