#include "lab/simulate/billing_check.h"

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "lab/simulate/record_host.h"
#include "lab/simulate/simulation.h"
#include "lab/simulate/world.h"
#include "operations/monitoring/delivery_report.h"
#include "operations/records/coverage_tracker.h"
#include "operations/records/record_set.h"

namespace feedrelay::lab {
namespace {

using nlohmann::json;

// Reports are requested for the periods that end at the multiples of this. A region closes the spans for five of them.
constexpr Duration kPeriodStep = 6s;
// From a period's end to its first report. `report` waits as long for the spans, and for the agreement on their dates.
constexpr Duration kFirstQueryDelay = 4s;
constexpr Duration kQueryInterval = 1s;
// After the last fault and the last subscription, for the repetitions of the final reports.
constexpr Duration kSettleTime = 20s;
// Gateways date a span by its report's arrival, and the venue's events by their reviews.
constexpr Duration kTimeTolerance = 500ms;
// Where a publisher dies or starts, a gap can have a part of this length with the cause `network`.
constexpr Duration kMinCheckedGap = 100ms;
// A node that has returned serves its subscribers again within this time.
constexpr Duration kResumptionTime = 3s;

Duration parse_report_time(const json& text) {
  absl::Time time;
  FEEDRELAY_CHECK(absl::ParseTime(absl::RFC3339_full, text.get<std::string>(), &time, nullptr));
  return absl::ToChronoTime(time) - kScenarioWallTime;
}

// The causes with which a gap from `event` may be billed, besides `unknown`.
std::vector<std::string_view> list_true_causes(const PlannedEvent& event) {
  switch (event.target.kind) {
    case TargetKind::kPublisher:
    case TargetKind::kVenueLink:
    case TargetKind::kIngest:
      return {"venue"};
    case TargetKind::kPath:
    case TargetKind::kGateway:
    case TargetKind::kEdge:
      return {"network"};
    case TargetKind::kAccess:
      return {"last_mile", "unreported"};
    case TargetKind::kSubscribers:
      return {"host", "unreported"};
    case TargetKind::kUplink:
      return {"venue", "last_mile", "unreported"};
    default:
      return {};
  }
}

class BillingCheck {
 public:
  explicit BillingCheck(World& world) : world_(world), plan_(world.plan) {
    world.cluster.schedule_task(kPeriodStep, [this] { query_periods(); });
  }

  // The report of everything up to `end`, from the nodes that can answer now.
  json create_report(Duration end) const {
    const RecordQuery query{.to = kScenarioWallTime + end, .needs_final_totals = true};
    RecordSet merged;
    for (const auto& host : world_.record_hosts) {
      if (RecordKeeper* keeper = host->find_answering_keeper()) {
        for (const Record& record : keeper->get_ledger().select_records(query)) merged.merge(record);
      }
    }
    const std::vector<Record> records = merged.take_records();
    CoverageTracker coverage;
    coverage.add_records(records, get_wall_time());
    WallTime covered_time = query.to;
    for (const auto& [region, time] : coverage.get_covered_times(*world_.config))
      covered_time = std::min(covered_time, time);
    json report = create_delivery_report(*world_.config, records, query, get_wall_time());
    add_complete_time(report, records, query, covered_time);
    return report;
  }

  // `report` covers all subscriptions. Returns all failures of the run.
  std::vector<std::string> check_report(const json& report) {
    for (const auto& [subscription_index, log] : world_.delivery_logs) {
      const auto totals = std::ranges::find(report.at("clients"), json(log.client),
                                            [](const json& client) { return client.at("client"); });
      if (totals == report.at("clients").end()) {
        if (log.has_sent_final_report && log.released_packets > 0) add_failure("billed_totals", log.client, "missing");
        continue;
      }
      check_totals(log, *totals);
      std::vector<json> gaps;
      std::ranges::copy_if(report.at("gaps"), std::back_inserter(gaps),
                           [&client = log.client](const json& gap) { return gap.at("client") == client; });
      if (totals->at("provisional").get<bool>()) continue;
      for (const json& gap : gaps) check_cause(log, gap);
      check_missed_slots(log, world_.record.get_feed(plan_.subscriptions[subscription_index].feed), gaps);
    }
    return failures_;
  }

 private:
  WallTime get_wall_time() const { return kScenarioWallTime + world_.cluster.get_now(); }

  void add_failure(std::string_view kind, const std::string& client, const std::string& message) {
    failures_.push_back(fmt::format("{} of {}: {}", kind, client, message));
  }

  void query_periods() {
    const Duration now = world_.cluster.get_now();
    for (Duration end = kPeriodStep; end <= std::min(now, plan_.get_end_time()); end += kPeriodStep) {
      if (now >= end + kFirstQueryDelay) {
        check_final_totals(end);
        continue;
      }
      for (const auto& host : world_.record_hosts) {
        if (RecordKeeper* keeper = host->find_answering_keeper())
          keeper->request_split(kScenarioWallTime + end, get_wall_time());
      }
    }
    world_.cluster.schedule_task(now + kQueryInterval, [this] { query_periods(); });
  }

  void check_final_totals(Duration end) {
    json report = create_report(end);
    for (json& totals : report.at("clients")) {
      if (totals.at("provisional").get<bool>()) continue;
      totals.erase("feeds");
      const std::string client = totals.at("client");
      const json previous = std::exchange(final_totals_.try_emplace({end, client}, totals).first->second, totals);
      if (previous == totals) continue;
      std::string changes;
      for (const json& change : json::diff(previous, totals)) {
        const json::json_pointer path(change.at("path").get<std::string>());
        changes += fmt::format(" {} from {} to {};", path.to_string(),
                               previous.contains(path) ? previous.at(path).dump() : "null",
                               totals.contains(path) ? totals.at(path).dump() : "null");
      }
      add_failure("changed_totals", client,
                  fmt::format("at {:.0f} s, for the period up to {:.0f} s:{}", to_seconds(world_.cluster.get_now()),
                              to_seconds(end), changes));
    }
  }

  // The totals of a subscriber that has not reported its end may be short, and are then provisional.
  void check_totals(const DeliveryLog& log, const json& totals) {
    const bool may_be_short = !log.has_sent_final_report && totals.at("provisional").get<bool>();
    for (const auto& [key, expected] : {std::pair{"released_packets", log.released_packets},
                                        {"released_bytes", log.released_bytes},
                                        {"gap_packets", log.gap_packets}}) {
      const auto count = totals.at(key).get<uint64_t>();
      if (count > expected || (count < expected && !may_be_short))
        add_failure("billed_totals", log.client, fmt::format("{} is {}, expected {}", key, count, expected));
    }
  }

  void check_cause(const DeliveryLog& log, const json& gap) {
    const std::string cause = gap.at("cause");
    const Duration start = parse_report_time(gap.at("start"));
    const Duration end = parse_report_time(gap.at("end"));
    const Duration delay = plan_.scenario.delay;
    if (gap.at("seconds").get<double>() < to_seconds(kMinCheckedGap)) return;
    // The encoders stop at the end of the scenario's duration.
    if (cause == "unknown" || (cause == "venue" && end > plan_.scenario.duration + delay - kTimeTolerance)) return;
    const auto explains_gap = [&](const PlannedEvent& event) {
      const bool applies = !event.targets_subscriptions() || std::ranges::count(log.event_ids, event.id) > 0;
      return applies && event.duration && std::ranges::count(list_true_causes(event), cause) > 0 &&
             event.time - kTimeTolerance < end && start < event.get_end_time() + delay + kResumptionTime;
    };
    if (std::ranges::any_of(plan_.events, explains_gap)) return;
    add_failure("billed_cause", log.client,
                fmt::format("{} from {:.3f} s to {:.3f} s matches no fault: {}", cause, to_seconds(start),
                            to_seconds(end), gap.at("detail").get<std::string>()));
  }

  // Each owed packet that was not released has its slot in one of `gaps`.
  void check_missed_slots(const DeliveryLog& log, const FeedRecord& record, const std::vector<json>& gaps) {
    const std::optional<SequenceRange> first_released = log.released_indexes.find_next(0);
    if (!first_released) return;
    std::vector<std::pair<Duration, Duration>> periods;
    periods.reserve(gaps.size());
    for (const json& gap : gaps) {
      periods.emplace_back(parse_report_time(gap.at("start")) - kTimeTolerance,
                           parse_report_time(gap.at("end")) + kTimeTolerance);
    }
    const Duration delay = plan_.scenario.delay;
    const PacketIndex end = record.find_first_index(log.end_time - delay - kTimeTolerance);
    for (PacketIndex index = first_released->end; index < end; ++index) {
      const Duration slot = record.get_packets()[index].time + delay;
      const auto has_slot = [slot](const auto& period) { return period.first <= slot && slot <= period.second; };
      // No gap can name the input of a standby pair that neither publisher has stamped.
      if (log.released_indexes.contains(index) || std::ranges::any_of(periods, has_slot) ||
          (record.has_standby() && !record.is_stamped(index))) {
        continue;
      }
      return add_failure("unbilled_gap", log.client,
                         fmt::format("no gap has the missed slot at {:.3f} s", to_seconds(slot)));
    }
  }

  World& world_;
  const Plan& plan_;
  std::map<std::pair<Duration, std::string>, json> final_totals_;  // By the period's end and the client.
  std::vector<std::string> failures_;
};

}  // namespace

Report check_billing(Plan plan) {
  Duration end_time = plan.get_end_time();
  for (PlannedNode& node : plan.nodes) node.clock = {};
  for (PlannedEvent& event : plan.events) {
    if (!event.nodes.empty()) event.offset_ms = 0;
    if (event.duration) end_time = std::max(end_time, event.get_end_time());
  }
  Simulation simulation(plan, {.keeps_records = true});
  World& world = simulation.get_world();
  BillingCheck check(world);
  Report report = simulation.finish();
  simulation.run_until(std::max(world.cluster.get_now(), end_time) + kSettleTime);
  const json delivery_report = check.create_report(plan.get_end_time() + kSettleTime / 2);
  report["failures"] = check.check_report(delivery_report);
  report["passed"] = report["failures"].empty();
  report["delivery_report"] = delivery_report;
  return report;
}

}  // namespace feedrelay::lab
