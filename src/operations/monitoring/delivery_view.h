// Who lacks packets now, and why.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "operations/monitoring/status_report.h"
#include "operations/records/attribution.h"
#include "operations/records/ledger.h"

namespace feedrelay {

struct SubscriptionCounts {
  std::map<Outcome, uint64_t> by_outcome;
  uint64_t total = 0;
  uint64_t affected = 0;
  uint64_t unknown = 0;  // Their region and their feed's are out of contact, and may be in contact with each other.
  uint64_t silent = 0;   // They do not report, and their holders have other subscriptions of their feeds.
  DataRate declared_rate;

  uint64_t get_count(Outcome outcome) const { return by_outcome.contains(outcome) ? by_outcome.at(outcome) : 0; }
};

// The subscriptions that one fault affects.
struct Outage {
  Outcome cause = Outcome::kNetwork;
  std::string subject;  // A venue, a feed, a region, or empty if the fault is on the subscribers' side.
  std::string detail;
  WallTime start;
  uint64_t subscription_count = 0;
  std::set<std::string> clients;
  std::set<std::string> feeds;
  std::set<std::string> failed_nodes;
};

struct DeliveryView {
  bool is_current = false;  // Otherwise there may be further subscriptions and outages.
  SubscriptionCounts counts;
  std::map<std::string, SubscriptionCounts> counts_by_region;
  std::map<std::string, SubscriptionCounts> counts_by_feed;
  std::map<std::string, EventKind> feed_events;  // Ongoing.
  std::vector<Outage> outages;
  std::map<std::string, std::set<std::string>> waiting_clients;  // By feed that is off air.
  std::set<std::string> unknown_feeds;                           // No gateway of their venue's region is in contact.
  std::map<std::string, Duration> air_times;                     // Of the feeds that are on air: at least this long.
  std::optional<Outage> indeterminate;                           // The silent subscriptions that may have ended.
  std::map<std::string, WallTime> publisher_times;  // By feed: when a publisher was last heard, within a day.
  std::set<std::string> lost_standby_feeds;         // Off air, unless a standby that is not heard has input.
  std::set<std::string> unreachable_nodes;          // As their own regions have recorded.
  std::set<std::string> unconfigured_feeds;         // The network has them, and this gateway's configuration does not.
  std::set<std::tuple<std::string, std::string, uint32_t>> srt_receivers;  // Connected: client, feed and receiver_id.
};

DeliveryView create_delivery_view(const NetworkConfig& config, const Ledger& ledger, WallTime now, bool is_current);
void write_delivery_status(const DeliveryView& view, StatusReport& report);

}  // namespace feedrelay
