#include "operations/monitoring/delivery_report.h"

#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "operations/records/attribution.h"
#include "operations/records/finality.h"
#include "operations/records/record_coverage.h"

namespace feedrelay {
namespace {

using nlohmann::json;

// So that a single missed packet lowers the availability.
constexpr Duration kMinGapDuration = 1ms;

double format_seconds(Duration duration) { return static_cast<double>(duration / 1ms) / 1000; }

struct Gap {
  Interval interval;    // Within the period.
  Duration duration{};  // Without the parts of `interval` that have another cause.
  uint64_t packet_count = 0;

  void add_interval(const Interval& later) {
    duration += later.end - later.start;
    interval.end = later.end;
    interval.is_ongoing = later.is_ongoing;
    const auto get_detail_level = [](const Finding& finding) {
      return std::pair{!finding.get_reason().empty(), finding.event != nullptr};
    };
    if (get_detail_level(later.finding) > get_detail_level(interval.finding)) interval.finding = later.finding;
  }
};

struct Totals {
  std::array<Duration, static_cast<size_t>(Outcome::kUnknown) + 1> durations{};  // By outcome.
  uint64_t subscription_count = 0;
  uint64_t released_packets = 0;
  uint64_t released_bytes = 0;
  uint64_t gap_count = 0;
  uint64_t gap_packets = 0;
  std::set<std::string_view> edges;
  bool is_provisional = false;

  Duration get_duration(Outcome outcome) const { return durations[static_cast<size_t>(outcome)]; }

  void add_totals(const Totals& other) {
    for (size_t index = 0; index < durations.size(); ++index) durations[index] += other.durations[index];
    subscription_count += other.subscription_count;
    released_packets += other.released_packets;
    released_bytes += other.released_bytes;
    gap_count += other.gap_count;
    gap_packets += other.gap_packets;
    edges.insert(other.edges.begin(), other.edges.end());
  }

  // It uses no initializer list, which would allocate an array for each field of each row.
  json create_view() const {
    Duration gap_duration{};
    json::object_t causes;
    for (const Outcome cause : kGapCauses) {
      gap_duration += get_duration(cause);
      causes.emplace(get_outcome_name(cause), format_seconds(get_duration(cause)));
    }
    const double on_air_seconds = to_seconds(get_duration(Outcome::kOnAir));
    const double owed_seconds = on_air_seconds + to_seconds(gap_duration);
    json::object_t view;
    view.emplace("subscriptions", subscription_count);
    view.emplace("on_air_seconds", format_seconds(get_duration(Outcome::kOnAir)));
    view.emplace("off_air_seconds", format_seconds(get_duration(Outcome::kOffAir)));
    view.emplace("released_packets", released_packets);
    view.emplace("released_bytes", released_bytes);
    view.emplace("gaps", gap_count);
    view.emplace("gap_packets", gap_packets);
    view.emplace("gap_seconds", format_seconds(gap_duration));
    view.emplace("gap_seconds_by_cause", std::move(causes));
    view.emplace("unknown_seconds",
                 format_seconds(get_duration(Outcome::kUnknown) + get_duration(Outcome::kIndeterminate)));
    // Rounded down, so that it is 1 only without any gap.
    view.emplace("availability",
                 owed_seconds > 0 ? json(std::floor(on_air_seconds / owed_seconds * 1e6) / 1e6) : json());
    view.emplace("provisional", is_provisional);
    view.emplace("edges", edges);
    return view;
  }
};

// Adds the part of `timeline` that lies within the period. Counts are prorated by time.
void add_timeline(const std::vector<Interval>& timeline, const RecordQuery& query, Totals& totals,
                  std::vector<Gap>& gaps, std::vector<Gap>& unknown_periods) {
  bool is_in_period = false;
  std::map<Outcome, size_t> gap_indexes;  // Of the current gap, which has one row for each cause.
  for (const Interval& whole : timeline) {
    if (whole.start >= query.to || (whole.end <= query.from && whole.start < query.from)) continue;
    is_in_period = true;
    Interval interval = whole;
    interval.start = std::max(whole.start, query.from);
    interval.end = std::min(whole.end, query.to);
    // A report of the present is created seconds after its `to`. The next one has the rest of this interval.
    interval.is_ongoing |= whole.end > query.to && !query.needs_final_totals;
    const Duration duration = interval.end - interval.start;
    const double share = whole.end > whole.start ? to_seconds(duration) / to_seconds(whole.end - whole.start) : 1;
    const auto prorate = [&](uint64_t count) {
      return static_cast<uint64_t>(std::ceil(std::min(static_cast<double>(count), 0x1p62) * share));
    };
    const Record& record = *whole.record;
    const Outcome outcome = whole.finding.outcome;
    totals.durations[static_cast<size_t>(outcome)] += is_gap(outcome) ? std::max(duration, kMinGapDuration) : duration;
    totals.released_packets += whole.has_releases ? prorate(record.released_packets) : 0;
    totals.released_bytes += whole.has_releases ? prorate(record.released_bytes) : 0;
    totals.gap_packets += prorate(whole.gap_packets);
    totals.edges.insert(record.node);
    if (outcome == Outcome::kIndeterminate) {
      const Gap* last = unknown_periods.empty() ? nullptr : &unknown_periods.back();
      if (last == nullptr || last->interval.record != &record || last->interval.end != interval.start)
        unknown_periods.push_back({interval});
      unknown_periods.back().add_interval(interval);
    }
    if (!is_gap(outcome)) {
      gap_indexes.clear();
      continue;
    }
    totals.gap_count += gap_indexes.empty() ? 1 : 0;
    const auto [position, is_new] = gap_indexes.try_emplace(outcome, gaps.size());
    if (is_new) gaps.push_back({interval});
    Gap& gap = gaps[position->second];
    gap.add_interval(interval);
    gap.packet_count += prorate(whole.gap_packets);
  }
  totals.subscription_count += is_in_period ? 1 : 0;
}

json create_gap(const Gap& gap) {
  const Interval& interval = gap.interval;
  return {{"client", interval.record->series.client},
          {"feed", interval.record->subject},
          {"region", interval.record->region},
          {"edge", interval.record->node},
          {"start", format_utc_time(interval.start)},
          {"end", format_utc_time(interval.end)},
          {"ongoing", interval.is_ongoing},
          {"seconds", format_seconds(std::max(gap.duration, kMinGapDuration))},
          {"packets", gap.packet_count},
          {"cause", get_outcome_name(interval.finding.outcome)},
          {"reason", interval.finding.get_reason().empty() ? json() : json(interval.finding.get_reason())},
          {"detail", interval.finding.describe()}};
}

json create_event(const Event& event) {
  return {{"event", get_event_name(event.kind)},
          {"subject", event.subject},
          {"start", format_utc_time(event.start)},
          {"end", event.end == kOngoing ? json() : json(format_utc_time(event.end))},
          {"detail", describe_event(event)}};
}

template <class Item>
json create_newest(const std::vector<Item>& items, size_t offset, size_t max_count, json (*create)(const Item&)) {
  json views = json::array();
  const std::span<const Item> older_items = std::span(items).first(items.size() - std::min(items.size(), offset));
  for (const Item& item : older_items.last(std::min(older_items.size(), max_count))) views.push_back(create(item));
  return views;
}

}  // namespace

std::string format_utc_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

json create_delivery_report(const NetworkConfig& config, std::span<const Record> records, const RecordQuery& query,
                            WallTime now, const RowSelection& selection) {
  const Attribution attribution(config, records, now);
  std::map<std::string, std::map<std::string, Totals>> totals_by_client;
  // By client. A subscription can change the totals of a period in which it has no time yet.
  std::map<std::string, std::set<std::string>> provisional_feeds;
  std::vector<Gap> gaps;
  std::vector<Gap> unknown_periods;
  for (auto first = records.begin(), last = first; first != records.end(); first = last) {
    last = std::find_if(first, records.end(), [&](const Record& record) { return record.series != first->series; });
    if (first->is_event()) continue;
    Totals totals;
    const std::vector<Interval> timeline = attribution.build_timeline({first, last});
    add_timeline(timeline, query, totals, gaps, unknown_periods);
    if (find_final_time(attribution.get_events(), {first, last}, timeline, now) < query.to)
      provisional_feeds[first->series.client].insert(first->subject);
    if (totals.subscription_count > 0) totals_by_client[first->series.client][first->subject].add_totals(totals);
  }
  for (std::vector<Gap>* rows : {&gaps, &unknown_periods})
    std::ranges::stable_sort(*rows, {}, [](const Gap& gap) { return gap.interval.start; });

  json clients = json::array();
  std::set<std::string> feeds{query.feed};
  for (auto& [client, totals_by_feed] : totals_by_client) {
    Totals client_totals{.is_provisional = !provisional_feeds[client].empty()};
    json feed_views = json::array();
    for (auto& [feed, totals] : totals_by_feed) {
      totals.is_provisional = provisional_feeds[client].contains(feed);
      client_totals.add_totals(totals);
      feed_views.emplace_back(totals.create_view())["feed"] = feed;
      feeds.insert(feed);
    }
    json& view = clients.emplace_back(client_totals.create_view());
    view["client"] = client;
    view["feeds"] = std::move(feed_views);
  }
  std::vector<Event> events = attribution.get_events().list_events();
  std::erase_if(events, [&](const Event& event) {
    const bool is_of_other_feed = (event.kind <= EventKind::kVenueUnreachable ||
                                   event.kind == EventKind::kUplinkImpaired || event.kind == EventKind::kStandbyLost) &&
                                  !feeds.contains(event.subject) && !(query.client.empty() && query.feed.empty());
    return is_of_other_feed || event.start >= query.to || event.end + attribution.get_delay(event.end) < query.from;
  });
  return {{"from", query.from > WallTime{} ? json(format_utc_time(query.from)) : json()},
          {"to", format_utc_time(query.needs_final_totals ? query.to : std::min(query.to, now))},
          {"clients", std::move(clients)},
          {"gap_count", gaps.size()},
          {"gaps", create_newest(gaps, selection.gap_offset, selection.max_count, create_gap)},
          {"unknown_periods", create_newest(unknown_periods, 0, selection.max_count, create_gap)},
          {"event_count", events.size()},
          {"events", create_newest(events, selection.event_offset, selection.max_count, create_event)}};
}

void add_complete_time(json& report, std::span<const Record> records, const RecordQuery& query, WallTime covered_time) {
  const WallTime time = find_complete_time(records, query, covered_time);
  report["complete_until"] = time >= query.to    ? report.at("to")
                             : time > query.from ? json(format_utc_time(time))
                                                 : json();
  if (time >= query.to) return;
  for (json& client : report.at("clients")) {
    client["provisional"] = true;
    for (json& feed : client.at("feeds")) feed["provisional"] = true;
  }
}

}  // namespace feedrelay
