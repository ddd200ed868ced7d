#include "lab/check/report.h"

#include <algorithm>

#include "lab/check/capacity_check.h"
#include "lab/check/checker.h"
#include "lab/check/overhead.h"
#include "lab/check/suspension_check.h"

namespace feedrelay::lab {
namespace {

constexpr double kReferenceSubscriptionMbps = 27.5;

// What [expect] limits, apart from the counts in CheckTotals.
struct Ratios {
  Overhead backbone;
  double access_overhead = 0;
  std::optional<double> relay_amplification;
  double suspended_percent = 0;
};

Report format_quantiles(const Histogram& histogram, bool includes_p9999) {
  Report quantiles{{"p50", histogram.get_quantile_ms(0.5)}, {"p99", histogram.get_quantile_ms(0.99)}};
  if (includes_p9999) quantiles["p9999"] = histogram.get_quantile_ms(0.9999);
  quantiles["max"] = histogram.get_quantile_ms(1);
  return quantiles;
}

void add_release_errors(const std::vector<Histogram>& seconds, Report& report) {
  Histogram total;
  Report by_second = Report::array();
  for (const Histogram& second : seconds) {
    total.merge(second);
    by_second.push_back(format_quantiles(second, true));
  }
  report["release_error_ms"] = format_quantiles(total, true);
  report["release_error_ms_by_second"] = by_second;
}

// Returns [first, last] for each run of consecutive `values`.
Report format_ranges(const std::set<int64_t>& values) {
  Report ranges = Report::array();
  for (const int64_t value : values) {
    if (!values.contains(value - 1)) ranges.push_back(Report::array({value, value}));
    ranges.back()[1] = value;
  }
  return ranges;
}

// `refused` counts the requests that were never accepted, by their last reason.
Report format_subscriptions(const std::vector<SubscriptionOutcome>& outcomes) {
  std::map<std::string, uint64_t> refused;
  for (const SubscriptionOutcome& outcome : outcomes) {
    if (outcome.accept_time == kForever && !outcome.refusal_reason.empty()) ++refused[outcome.refusal_reason];
  }
  const auto count_outcomes = [&](bool SubscriptionOutcome::*flag, bool value) {
    return std::count_if(outcomes.begin(), outcomes.end(), [&](const auto& outcome) { return outcome.*flag == value; });
  };
  return {{"requested", outcomes.size()},
          {"admitted", count_outcomes(&SubscriptionOutcome::is_admitted, true)},
          {"queued", count_outcomes(&SubscriptionOutcome::was_queued, true)},
          {"refused", refused},
          {"unanswered", count_outcomes(&SubscriptionOutcome::is_answered, false)}};
}

Report format_initial_subscriptions(const Plan& plan, const std::vector<SubscriptionOutcome>& outcomes) {
  uint64_t owed_count = 0;
  uint64_t on_time_count = 0;
  for (const SubscriptionOutcome& outcome : outcomes) {
    if (plan.subscriptions[outcome.index].request_time > 0s) continue;
    owed_count += outcome.owed_count;
    on_time_count += outcome.on_time_count;
  }
  return {{"owed", owed_count}, {"on_time", on_time_count}};
}

double get_subscriptions_per_core(const Measurements& measurements, std::initializer_list<const char*> roles) {
  double cpu_seconds = 0;
  for (const char* role : roles) {
    if (const auto entry = measurements.cpu_seconds.find(role); entry != measurements.cpu_seconds.end())
      cpu_seconds += entry->second;
  }
  const double subscription_seconds = static_cast<double>(measurements.totals.delivered_payload_bytes) /
                                      DataRate::from_mbps(kReferenceSubscriptionMbps).bytes_per_second;
  return cpu_seconds > 0 ? subscription_seconds / cpu_seconds : 0;
}

std::vector<std::string> check_expectations(const Plan& plan, const CheckTotals& totals, const Ratios& ratios) {
  const Overhead& overhead = ratios.backbone;
  const Expectations& expect = plan.scenario.expect;
  std::vector<std::string> failures;
  if (totals.outcomes.size() != plan.subscriptions.size()) {
    failures.push_back(
        fmt::format("{} of {} subscriptions were checked", totals.outcomes.size(), plan.subscriptions.size()));
  }
  if (totals.packets.missed > expect.max_missed_packets) {
    failures.push_back(fmt::format("{} packets were missed; max_missed_packets is {}", totals.packets.missed,
                                   expect.max_missed_packets));
  }
  const auto is_admitted = [](const SubscriptionOutcome& outcome) { return outcome.is_admitted; };
  const auto admitted_count = std::count_if(totals.outcomes.begin(), totals.outcomes.end(), is_admitted);
  const double admitted_percent =
      100.0 * static_cast<double>(admitted_count) / static_cast<double>(totals.outcomes.size());
  if (!totals.outcomes.empty() && admitted_percent < expect.min_admitted_percent.value_or(0)) {
    failures.push_back(fmt::format(
        "{:.2f}% of the requests were admitted, and subscription {} was not; min_admitted_percent is {}",
        admitted_percent, std::find_if_not(totals.outcomes.begin(), totals.outcomes.end(), is_admitted)->index,
        *expect.min_admitted_percent));
  }
  const auto check_limit = [&](std::string_view description, double value, std::string_view key,
                               std::optional<double> limit) {
    if (limit && value > *limit)
      failures.push_back(fmt::format("{} is {:.3f}; {} is {}", description, value, key, *limit));
  };
  check_limit("the percentage of suspended subscriptions", ratios.suspended_percent, "max_suspended_percent",
              expect.max_suspended_percent);
  check_limit("the access overhead", ratios.access_overhead, "max_access_overhead", expect.max_access_overhead);
  check_limit("the relay amplification", ratios.relay_amplification.value_or(0), "max_relay_amplification",
              expect.max_relay_amplification);
  if (expect.max_relay_amplification && !ratios.relay_amplification) {
    failures.emplace_back(
        "max_relay_amplification is set, but ingests and gateways sent nothing before the first fault");
  }
  check_limit("the backbone overhead", overhead.total, "max_backbone_overhead", expect.max_backbone_overhead);
  if (expect.max_backbone_overhead_2s && overhead.worst_window > *expect.max_backbone_overhead_2s) {
    failures.push_back(
        fmt::format("the backbone overhead is {:.3f} in the 2 s from {:.1f} s; max_backbone_overhead_2s is {}",
                    overhead.worst_window, to_seconds(overhead.worst_window_time), *expect.max_backbone_overhead_2s));
  }
  return failures;
}

std::vector<std::string> list_failures(const Plan& plan, Measurements& measurements, const Ratios& ratios) {
  check_capacity_refusals(plan, measurements);
  FailureLog& log = measurements.totals.failures;
  log.merge(measurements.archive.failures);
  if (measurements.totals.packets.missed <= plan.scenario.expect.max_missed_packets) log.kinds.erase(kMissedFailure);

  std::vector<std::string> failures = check_expectations(plan, measurements.totals, ratios);
  for (const auto& [name, kind] : log.kinds) {
    for (const auto& [time_ns, message] : kind.examples) {
      failures.push_back(fmt::format("{} at {:.3f} s: {}", name, to_seconds(Duration{time_ns}), message));
    }
    if (kind.count > kind.examples.size())
      failures.push_back(fmt::format("{}: {} more", name, kind.count - kind.examples.size()));
  }
  return failures;
}

}  // namespace

Report make_report(const Plan& plan, const PublicationRecord& record, TrafficMeter meter, Measurements measurements) {
  const CheckTotals& totals = measurements.totals;
  const Overhead overhead = compute_overhead(plan, record, meter, totals.outcomes);
  check_suspensions(plan, record, measurements);
  const Ratios ratios{overhead, compute_access_overhead(meter, totals), compute_relay_amplification(plan, meter),
                      find_max_suspended_percent(totals.outcomes)};
  const std::vector<std::string> failures = list_failures(plan, measurements, ratios);

  Report report{
      {"name", plan.scenario.name}, {"seed", plan.scenario.seed}, {"passed", failures.empty()}, {"failures", failures}};
  report["node_count"] = plan.nodes.size();
  report["host_stall_max_ms"] = to_milliseconds(measurements.host_stall_max);
  report["delivered_gbps"] =
      static_cast<double>(totals.delivered_payload_bytes) * 8e-9 / to_seconds(plan.scenario.duration);
  for (const auto& [name, counter] : kPacketCounters) report["packets"][name] = totals.packets.*counter;
  report["missed_slots_ms"] = format_ranges(totals.missed_slots_ms);
  add_release_errors(totals.release_errors, report);
  report["on_time_by_second"] = totals.on_time_counts;
  report["initial_subscriptions"] = format_initial_subscriptions(plan, totals.outcomes);
  report["subscriptions"] = format_subscriptions(totals.outcomes);
  report["subscriptions"]["max_suspended_percent"] = ratios.suspended_percent;
  report["release_error_interval_s"] = to_seconds(get_error_interval(plan));
  report["answer_ms"] = format_quantiles(totals.answer_time, false);
  report["first_keyframe_ms"] = format_quantiles(totals.first_keyframe, false);
  report["backbone_overhead"] = overhead.total;
  report["backbone_overhead_2s"] = overhead.worst_window;
  report["backbone_overhead_by_second"] = overhead.by_second;
  report["backbone_bulk_bytes"] = overhead.bulk_bytes;
  report["relay_amplification"] = ratios.relay_amplification.value_or(0);
  report["access_overhead"] = ratios.access_overhead;
  report["access_drop_percent"] = compute_access_drop_percent(meter);
  report["subscriptions_per_edge_core"] = get_subscriptions_per_core(measurements, {"edge"});
  report["subscriptions_per_relay_core"] = get_subscriptions_per_core(measurements, {"ingest", "gateway", "edge"});
  report["cpu_seconds"] = measurements.cpu_seconds;
  report["peak_rss_mb"] = measurements.peak_rss_mb;
  const ArchiveTotals& archive = measurements.archive;
  report["archive"] = {{"saved_packets", archive.saved_packets},
                       {"unsaved_packets", archive.unsaved_packets},
                       {"lost_packets", archive.lost_packets},
                       {"replay_errors", archive.replay_errors},
                       {"save_lag_ms", format_quantiles(archive.save_lag, false)}};
  return report;
}

std::string format_verdict(const Report& report) {
  const auto get_number = [&](const char* pointer) { return report.at(Report::json_pointer(pointer)).get<double>(); };
  std::string text = fmt::format("{}: {} (seed {})\n", report["passed"].get<bool>() ? "PASSED" : "FAILED",
                                 report["name"].get<std::string>(), report["seed"].get<uint64_t>());
  text += fmt::format("  packets:       {:.0f} owed, {:.0f} on time, {:.0f} missed, {:.0f} excused; {:.2f} Gbit/s\n",
                      get_number("/packets/owed"), get_number("/packets/on_time"), get_number("/packets/missed"),
                      get_number("/packets/excused"), get_number("/delivered_gbps"));
  text += fmt::format("  release error: p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms; longest host stall {:.1f} ms\n",
                      get_number("/release_error_ms/p50"), get_number("/release_error_ms/p99"),
                      get_number("/release_error_ms/max"), get_number("/host_stall_max_ms"));
  text += fmt::format("  subscriptions: {:.0f} of {:.0f} admitted; first keyframe within {:.0f} ms\n",
                      get_number("/subscriptions/admitted"), get_number("/subscriptions/requested"),
                      get_number("/first_keyframe_ms/max"));
  text += fmt::format("  backbone:      overhead {:.3f}, worst 2 s {:.3f}\n", get_number("/backbone_overhead"),
                      get_number("/backbone_overhead_2s"));
  text += fmt::format("  traffic:       relay amplification {:.3f}, access overhead {:.3f}\n",
                      get_number("/relay_amplification"), get_number("/access_overhead"));
  if (get_number("/subscriptions/max_suspended_percent") > 0) {
    text += fmt::format("  suspended:     {:.0f} packets; up to {:.1f}% of the subscriptions\n",
                        get_number("/packets/suspended"), get_number("/subscriptions/max_suspended_percent"));
  }
  if (get_number("/archive/saved_packets") + get_number("/archive/unsaved_packets") > 0) {
    text += fmt::format("  archive:       {:.0f} saved, {:.0f} unsaved, {:.0f} lost; save lag up to {:.0f} ms\n",
                        get_number("/archive/saved_packets"), get_number("/archive/unsaved_packets"),
                        get_number("/archive/lost_packets"), get_number("/archive/save_lag_ms/max"));
  }
  for (const Report& failure : report["failures"]) text += fmt::format("  - {}\n", failure.get<std::string>());
  return text;
}

}  // namespace feedrelay::lab
