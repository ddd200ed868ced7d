#include "operations/monitoring/delivery_view.h"

#include <fmt/format.h>

#include <algorithm>

#include "operations/records/record_messages.h"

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
  // An event or a reason says more than the subscribers' other reports.
  if (outage.subscription_count == 0 || finding.event != nullptr || !finding.get_reason().empty())
    outage.detail = finding.describe();
  outage.start = outage.subscription_count++ == 0 ? start : std::min(outage.start, start);
  outage.clients.insert(record.series.client);
  outage.feeds.insert(record.subject);
  if (finding.event == nullptr) return;
  if (finding.event->kind == EventKind::kNodeUnreachable) outage.failed_nodes.insert(finding.event->subject);
  if (finding.event->kind == EventKind::kVenueUnreachable) outage.detail = "its ingests are unreachable";
}

void add_feed_history(const NetworkConfig& config, const Ledger& ledger, WallTime now, DeliveryView& view) {
  std::map<std::string_view, std::pair<WallTime, EventKind>> config_changes;  // The last one of each feed.
  std::set<std::string_view> recorded_feeds;
  ledger.visit_events([&](const Record& record) {
    if (record.event == EventKind::kPublisherHeard) {
      view.publisher_times[record.subject] = std::max(view.publisher_times[record.subject], record.get_end());
    } else if (record.event == EventKind::kFeedRemoved || record.event == EventKind::kFeedRestored) {
      config_changes[record.subject] = std::max(config_changes[record.subject], {record.start, record.event});
    } else if (record.status == RecordStatus::kOpen && now - record.get_end() < kEventMemory &&
               (record.is_feed_event() || record.event == EventKind::kOnAir)) {
      recorded_feeds.insert(record.subject);
    }
  });
  for (const std::string_view feed : recorded_feeds) {
    if (config.find_feed(feed) == nullptr && config_changes[feed].second != EventKind::kFeedRemoved)
      view.unconfigured_feeds.emplace(feed);
  }
}

}  // namespace

DeliveryView create_delivery_view(const NetworkConfig& config, const Ledger& ledger, WallTime now, bool is_current) {
  DeliveryView view{is_current};
  add_feed_history(config, ledger, now, view);
  // What explains a subscriber's silence is as old as that.
  WallTime start = now;
  for (const auto& [series, record] : ledger.get_current_records()) {
    if (record->status == RecordStatus::kSilent) start = std::min(start, record->get_end());
  }
  const Attribution attribution(config, ledger.select_events(start - config.delay - kEventMemory), now);
  std::map<std::string_view, FeedConfig> feeds;
  for (const FeedConfig& feed : config.feeds) feeds[feed.name] = feed;
  for (const std::string& feed : view.unconfigured_feeds) feeds[feed] = {feed, feed};
  std::set<std::string_view> regions;
  for (const NodeConfig& node : config.nodes) regions.insert(node.region);
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kIngest || !attribution.is_region_down(node.region)) continue;
    for (const FeedConfig& feed : config.feeds) {
      if (feed.venue == node.venue) view.unknown_feeds.insert(feed.name);
    }
  }

  std::map<std::pair<Outcome, std::string>, Outage> outages;
  for (const auto& [series, record] : ledger.get_current_records()) {
    if (record->event == EventKind::kNodeUnreachable) view.unreachable_nodes.insert(record->subject);
    const auto feed = feeds.find(record->subject);
    if (feed == feeds.end() || !regions.contains(record->region)) continue;
    if (record->is_feed_event()) view.feed_events[record->subject] = record->event;
    if (record->event == EventKind::kStandbyLost) view.lost_standby_feeds.insert(record->subject);
    if (record->event == EventKind::kOnAir && now - record->get_end() < kEventMemory)
      view.air_times[record->subject] = record->index * kMaxSpanDuration + (now - record->start);
    std::optional<Finding> finding = record->is_event() ? std::nullopt : attribution.find_current(*record);
    if (!finding) continue;
    // The outage of its edges may be among the records that have yet to arrive.
    if (!is_current && finding->outcome == Outcome::kLastMile && record->reason.empty()) finding = {Outcome::kUnknown};
    const bool is_unreported = attribution.is_unreported(*record);
    if (record->receiver_id != 0 && !is_unreported)
      view.srt_receivers.emplace(record->series.client, record->subject, record->receiver_id);
    // A feed whose region is in contact cannot reach one that is not. Nothing shows that of any other feed.
    const bool is_unknown = attribution.is_region_down(record->region) && view.unknown_feeds.contains(record->subject);
    if (finding->outcome == Outcome::kOffAir && !is_unknown)
      view.waiting_clients[record->subject].insert(record->series.client);
    if (!is_unknown && (finding->outcome == Outcome::kIndeterminate ? is_unreported : is_gap(finding->outcome))) {
      add_subscription(outages[{finding->outcome, find_subject(*finding, *record, feed->second)}], *finding, *record,
                       is_unreported ? record->get_end() : record->start);
    }
    const bool is_silent = !is_unknown && is_unreported && finding->outcome == Outcome::kIndeterminate;
    // It has outlasted its match, or its SRT connection has ended.
    if (is_silent && (!record->uncovered_silence || record->receiver_id != 0)) continue;
    for (SubscriptionCounts* counts :
         {&view.counts, &view.counts_by_region[record->region], &view.counts_by_feed[record->subject]}) {
      ++(is_unknown ? counts->unknown : counts->by_outcome[finding->outcome]);
      ++counts->total;
      counts->silent += is_silent ? 1 : 0;
      counts->declared_rate += feed->second.bitrate;
      counts->affected += is_gap(finding->outcome) && !is_unknown ? 1 : 0;
    }
  }
  // Other regions get the contacts with a sending publisher once a minute, and its loss at once.
  for (const auto& [feed, air_time] : view.air_times) {
    if (is_current && !view.feed_events.contains(feed) && !view.unknown_feeds.contains(feed))
      view.publisher_times[feed] = std::max(view.publisher_times[feed], now - 2 * kNodeTimeout);
  }
  for (auto& [key, outage] : outages) {
    std::tie(outage.cause, outage.subject) = key;
    if (outage.failed_nodes.size() > 1)
      outage.detail = fmt::format("{} edges are unreachable", outage.failed_nodes.size());
    if (is_gap(outage.cause)) {
      view.outages.push_back(std::move(outage));
    } else {
      view.indeterminate = std::move(outage);
    }
  }
  return view;
}

void write_delivery_status(const DeliveryView& view, StatusReport& report) {
  const StatusSection section = report.get_root().add_section("network");
  section.add_flag("records_current", "Whether this gateway has the current records of all regions.", view.is_current);
  section.add_gauge("subscriptions", "Subscriptions in all regions.", static_cast<double>(view.counts.total));
  section.add_gauge("unknown_subscriptions", "Subscriptions whose region and whose feed's region are out of contact.",
                    static_cast<double>(view.counts.unknown));
  section.add_gauge("waiting_subscriptions", "Subscriptions that wait for a feed that is off air.",
                    static_cast<double>(view.counts.get_count(Outcome::kOffAir)));
  section.add_gauge("failed_feeds", "Feeds whose encoder, publisher or venue has failed.",
                    static_cast<double>(std::ranges::count_if(
                        view.feed_events, [](const auto& entry) { return entry.second != EventKind::kOffAir; })));
  section.add_gauge("indeterminate_subscriptions", "Subscriptions that do not report, and may have ended.",
                    view.indeterminate ? static_cast<double>(view.indeterminate->subscription_count) : 0);
  for (const Outcome cause : kGapCauses) {
    section.add_item("cause", std::string(get_outcome_name(cause)))
        .add_gauge("affected_subscriptions", "Subscriptions in all regions that lack packets for this cause.",
                   static_cast<double>(view.counts.get_count(cause)));
  }
}

}  // namespace feedrelay
