#include "monitoring/delivery_view.h"

#include <fmt/format.h>

#include <algorithm>

namespace feedrelay {
namespace {

// Longer than the delay and the recovery that an ended event still explains.
constexpr Duration kEventMemory = 2min;

std::string find_subject(const Finding& finding, const Record& record, const FeedConfig& feed) {
  if (finding.outcome == Outcome::kNetwork) return record.region;
  if (finding.outcome != Outcome::kVenue) return "";
  return finding.event != nullptr && finding.event->kind == EventKind::kVenueUnreachable ? feed.venue : feed.name;
}

void add_subscription(Outage& outage, const Finding& finding, const Record& record, WallTime start) {
  // An event says more than the subscribers' own reports.
  if (outage.subscription_count == 0 || finding.event != nullptr) outage.detail = finding.describe();
  outage.start = outage.subscription_count++ == 0 ? start : std::min(outage.start, start);
  outage.clients.insert(record.series.client);
  outage.feeds.insert(record.subject);
  if (finding.event == nullptr) return;
  if (finding.event->kind == EventKind::kNodeUnreachable) outage.failed_nodes.insert(finding.event->subject);
  if (finding.event->kind == EventKind::kVenueUnreachable) outage.detail = "its ingests are unreachable";
}

}  // namespace

DeliveryView create_delivery_view(const NetworkConfig& config, const Ledger& ledger, WallTime now, bool is_current) {
  // What explains a subscriber's silence is as old as that.
  WallTime start = now;
  for (const auto& [series, record] : ledger.get_current_records()) {
    if (record->status == RecordStatus::kSilent) start = std::min(start, record->get_end());
  }
  const Attribution attribution(config, ledger.select_events(start - config.delay - kEventMemory), now);
  DeliveryView view{is_current};
  std::map<std::string_view, const FeedConfig*> feeds;
  for (const FeedConfig& feed : config.feeds) feeds[feed.name] = &feed;
  std::set<std::string_view> regions;
  for (const NodeConfig& node : config.nodes) regions.insert(node.region);

  std::map<std::pair<Outcome, std::string>, Outage> outages;
  for (const auto& [series, record] : ledger.get_current_records()) {
    const auto feed = feeds.find(record->subject);
    if (feed == feeds.end() || !regions.contains(record->region)) continue;
    if (record->is_feed_event()) view.feed_events[record->subject] = record->event;
    if (record->event == EventKind::kOnAir && now - record->get_end() < kEventMemory)
      view.air_times[record->subject] = record->index * kMaxSpanDuration + (now - record->start);
    if (record->is_event() || attribution.has_lapsed(*record)) continue;
    const Finding finding = attribution.find_current(*record);
    for (SubscriptionCounts* counts :
         {&view.counts, &view.counts_by_region[record->region], &view.counts_by_feed[record->subject]}) {
      ++counts->by_outcome[finding.outcome];
      ++counts->total;
      counts->declared_rate += feed->second->bitrate;
      counts->affected += is_gap(finding.outcome) ? 1 : 0;
    }
    if (!is_gap(finding.outcome)) continue;
    add_subscription(outages[{finding.outcome, find_subject(finding, *record, *feed->second)}], finding, *record,
                     attribution.is_unreported(*record) ? record->get_end() : record->start);
  }
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kIngest || !attribution.is_region_down(node.region)) continue;
    for (const FeedConfig& feed : config.feeds) {
      if (feed.venue == node.venue) view.unknown_feeds.insert(feed.name);
    }
  }
  for (auto& [key, outage] : outages) {
    std::tie(outage.cause, outage.subject) = key;
    if (outage.failed_nodes.size() > 1)
      outage.detail = fmt::format("{} edges are unreachable", outage.failed_nodes.size());
    view.outages.push_back(std::move(outage));
  }
  return view;
}

void write_delivery_status(const DeliveryView& view, StatusReport& report) {
  const StatusSection section = report.get_root().add_section("network");
  section.add_flag("records_current", "Whether this gateway has the current records of all regions.", view.is_current);
  section.add_gauge("subscriptions", "Subscriptions in all regions.", static_cast<double>(view.counts.total));
  section.add_gauge("failed_feeds", "Feeds whose encoder, publisher or venue has failed.",
                    static_cast<double>(std::ranges::count_if(
                        view.feed_events, [](const auto& entry) { return entry.second != EventKind::kOffAir; })));
  const auto add_cause = [&](Outcome cause) {
    section.add_item("cause", std::string(get_outcome_name(cause)))
        .add_gauge("affected_subscriptions", "Subscriptions in all regions that lack packets for this cause.",
                   static_cast<double>(view.counts.get_count(cause)));
  };
  for (const Outcome cause : kGapCauses) add_cause(cause);
  add_cause(Outcome::kUnknown);
}

}  // namespace feedrelay
