#include "operations/monitoring/network_health.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "control/admission/protocol/admission_policy.h"
#include "operations/monitoring/delivery_report.h"

namespace feedrelay {
namespace {

using nlohmann::json;

// A packet is due to be saved within this time.
constexpr double kMaxSaveLagSeconds = 5;
constexpr size_t kMaxListedNameCount = 8;

std::string format_names(const std::vector<std::string>& names) {
  const size_t count = std::min(names.size(), kMaxListedNameCount);
  return fmt::format("{}{}", fmt::join(std::span(names).first(count), ", "),
                     count < names.size() ? fmt::format(" and {} more", names.size() - count) : "");
}

class Assessment {
 public:
  Assessment(const json& view, const DeliveryView& delivery) : view_(view), delivery_(delivery) {
    for (const json& node : view.at("nodes")) {
      if (node.at("state") == "unreachable") {
        unreachable_nodes_.insert(node.at("name"));
      } else if (node.at("role") == "gateway") {
        reachable_regions_.insert(node.at("region"));
      } else if (node.at("role") == "archive") {
        has_archive_ = true;
      }
    }
    add_outages();
    add_outputs(false);
    add_uncertainties();
    if (!delivery.is_current)
      add_risk(true, "delivery", "this gateway has not received the current records of every region");
    add_nodes();
    add_paths();
    add_feeds();
    add_requests();
    std::stable_partition(problems_.begin(), problems_.end(),
                          [](const json& problem) { return problem.at("severity") != "warning"; });
    has_risk_ = !problems_.empty();
    add_awaited_feeds();
    add_outputs(true);
  }

  json create_view() const {
    const char* state = has_risk_ ? "at_risk" : "on_air";
    const auto is_awaited_and_unknown = [](const json& feed) {
      return feed.at("state") == "unknown" && feed.at("subscriptions") > 0;
    };
    if (!delivery_.is_current ||
        std::any_of(view_.at("feeds").begin(), view_.at("feeds").end(), is_awaited_and_unknown))
      state = "unknown";
    if (!affected_clients_.empty() || !delivery_.outages.empty()) state = "affected";
    return {{"state", state}, {"affected_clients", affected_clients_.size()}, {"problems", problems_}};
  }

 private:
  void add_risk(bool is_failure, const std::string& subject, const std::string& detail) {
    problems_.push_back({{"severity", is_failure ? "failure" : "warning"}, {"subject", subject}, {"detail", detail}});
  }

  bool has_unknown_subscriptions(const std::string& region) const {
    const auto counts = delivery_.counts_by_region.find(region);
    return counts != delivery_.counts_by_region.end() && counts->second.unknown > 0;
  }

  void add_outages() {
    for (const Outage& outage : delivery_.outages) {
      problems_.push_back({{"severity", "outage"},
                           {"cause", get_outcome_name(outage.cause)},
                           {"subject", outage.subject},
                           {"detail", outage.detail},
                           {"start", format_utc_time(outage.start)},
                           {"subscriptions", outage.subscription_count},
                           {"clients", outage.clients},
                           {"feeds", outage.feeds}});
      affected_clients_.insert(outage.clients.begin(), outage.clients.end());
      explained_nodes_.insert(outage.failed_nodes.begin(), outage.failed_nodes.end());
      if (outage.cause == Outcome::kVenue) explained_feeds_.insert(outage.feeds.begin(), outage.feeds.end());
    }
  }

  // No failure, but a publisher whose encoder has closed its pipe in mid-match ends its feed in order too.
  void add_awaited_feeds() {
    for (const json& feed : view_.at("feeds")) {
      const auto clients = delivery_.waiting_clients.find(feed.at("name"));
      if (feed.at("state") != "off_air" || clients == delivery_.waiting_clients.end()) continue;
      const json& heard_time = feed.at("publisher_heard_at");
      problems_.push_back(
          {{"severity", "notice"},
           {"subject", feed.at("name")},
           {"detail", fmt::format("off air, {}; waiting subscriptions: {}",
                                  heard_time.is_null() ? "no publisher heard in the last day"
                                                       : "publisher last heard at " + heard_time.get<std::string>(),
                                  feed.at("waiting_subscriptions").get<uint64_t>())},
           {"clients", clients->second}});
    }
  }

  // While its feed is off air, a listener lacks nothing.
  void add_outputs(bool is_off_air) {
    for (const json& output : view_.at("unconnected_outputs")) {
      const auto event = delivery_.feed_events.find(output.at("feed"));
      if (is_off_air != (event != delivery_.feed_events.end() && event->second == EventKind::kOffAir)) continue;
      const bool has_grant = output.at("has_grant");
      const std::string reason = has_grant ? output.at("reason") : "no valid SRT grant covers the feed";
      add_risk(has_grant, output.at("address"),
               fmt::format("this listener of {} is not connected{}{}", output.at("feed").get<std::string>(),
                           reason.empty() ? "" : ": ", reason));
      problems_.back()["clients"] = json::array({output.at("client")});
      if (is_off_air) problems_.back()["severity"] = "notice";
      if (has_grant && !is_off_air) affected_clients_.insert(output.at("client"));
    }
  }

  void add_uncertainties() {
    for (const auto& [region, counts] : delivery_.counts_by_region) {
      if (counts.unknown > 0)
        add_risk(true, region, fmt::format("out of contact; subscriptions whose state is unknown: {}", counts.unknown));
    }
    if (const std::optional<Outage>& silent = delivery_.indeterminate) {
      add_risk(false, format_names({silent->clients.begin(), silent->clients.end()}),
               fmt::format("silent subscriptions that may have ended: {}, the first since {}",
                           silent->subscription_count, format_utc_time(silent->start)));
    }
    for (const std::string& feed : delivery_.lost_standby_feeds)
      add_risk(false, feed, describe_event({EventKind::kStandbyLost, feed}));
    for (const std::string& feed : delivery_.unconfigured_feeds)
      add_risk(false, feed, "missing from this gateway's configuration");
  }

  // Nodes of one region with the same symptom are one problem.
  void add_nodes() {
    std::map<std::tuple<std::string, std::string, bool>, std::vector<std::string>> groups;
    for (const json& node : view_.at("nodes")) {
      const std::string state = node.at("state");
      if (state == "healthy" || explained_nodes_.contains(node.at("name"))) continue;
      const std::string problem = node.value("problem", "");
      groups[{node.at("region"), problem.empty() ? state : problem, state != "draining"}].push_back(node.at("name"));
    }
    for (const auto& [key, names] : groups) {
      const auto& [region, symptom, is_failure] = key;
      const bool is_explained =
          !reachable_regions_.contains(region) &&
          (std::ranges::count(delivery_.outages, region, &Outage::subject) > 0 || has_unknown_subscriptions(region));
      if (!is_explained) add_risk(is_failure, format_names(names), symptom);
    }
  }

  // A rights-holder that is at its limit, or early, shows no fault of the network.
  void add_requests() {
    std::map<std::string, std::pair<std::map<std::string, size_t>, std::set<std::string>>> regions;
    for (const json& request : view_.at("requests")) {
      const std::string reason = request.at("reason");
      if (request.at("count") == 0 || reason == get_reason_name(Denial::kSubscriptionLimit) ||
          reason == get_reason_name(Denial::kGrantNotStarted))
        continue;
      auto& [counts, clients] = regions[request.at("region")];
      counts[fmt::format("{} as {}", request.at("state").get<std::string>(), reason)] +=
          request.at("count").get<size_t>();
      clients.insert(request.at("client"));
    }
    for (const auto& [region, waiting] : regions) {
      std::vector<std::string> parts;
      parts.reserve(waiting.first.size());
      for (const auto& [answer, count] : waiting.first) parts.push_back(fmt::format("{} {}", count, answer));
      add_risk(false, region, fmt::format("requests without service: {}", fmt::join(parts, ", ")));
      problems_.back()["clients"] = waiting.second;
    }
  }

  void add_paths() {
    std::map<std::string, std::string> states;
    const auto is_failure = [](const std::string& state) {
      return state == "down" || state == "small_mtu" || state == "too_slow";
    };
    const auto add_path = [&](const std::string& subject, const json& path) {
      const std::string state = path.at("state");
      if (state != "healthy" && state != "unknown" && !is_failure(states[subject])) states[subject] = state;
    };
    for (const json& path : view_.at("paths")) {
      const std::string from = path.at("from");
      const std::string to = path.at("to");
      const size_t index = path.at("index");
      if (reachable_regions_.contains(from) && reachable_regions_.contains(to))
        add_path(fmt::format("{} ↔ {} path {}", std::min(from, to), std::max(from, to), index), path);
    }
    for (const json& link : view_.at("venue_links")) {
      const std::string ingest = link.at("from");
      const size_t index = link.at("index");
      if (!unreachable_nodes_.contains(ingest))
        add_path(fmt::format("{} → {} path {}", ingest, link.at("to").get<std::string>(), index), link);
    }
    for (const auto& [subject, state] : states) add_risk(is_failure(state), subject, state);
  }

  void add_feeds() {
    for (const json& feed : view_.at("feeds")) {
      const std::string name = feed.at("name");
      const json& margin = feed.at("margin_seconds");
      const json& save_lag = feed.at("save_lag_seconds");
      const auto event = delivery_.feed_events.find(name);
      if (explained_feeds_.contains(name) || feed.at("state") == "off_air" || feed.at("state") == "unknown") continue;
      if (event != delivery_.feed_events.end()) {
        add_risk(true, name, describe_event({event->second, name}));
      } else if (feed.at("state") == "no_signal") {
        add_risk(true, name, "no signal");
      } else if (feed.at("state") == "degraded") {
        add_risk(true, name, "not reaching " + format_names(feed.at("stalled_nodes")));
      } else if (!margin.is_null() && margin.get<double>() < view_.at("delay_seconds").get<double>() / 4) {
        add_risk(false, name, fmt::format("margin {:.0f} ms", margin.get<double>() * 1000));
      } else if (!save_lag.is_null() && save_lag.get<double>() > kMaxSaveLagSeconds) {
        add_risk(false, name, fmt::format("save lag {:.0f} s", save_lag.get<double>()));
      } else if (save_lag.is_null() && has_archive_ && delivery_.air_times.contains(name) &&
                 to_seconds(delivery_.air_times.at(name)) > kMaxSaveLagSeconds) {
        add_risk(true, name, "not being saved: its publisher reaches no archive");
      }
    }
  }

  const json& view_;
  const DeliveryView& delivery_;
  std::vector<json> problems_;
  bool has_risk_ = false;
  bool has_archive_ = false;  // One that is reachable.
  std::set<std::string> unreachable_nodes_;
  std::set<std::string> reachable_regions_;
  std::set<std::string> affected_clients_;
  std::set<std::string> explained_nodes_;  // By an outage, like explained_feeds_.
  std::set<std::string> explained_feeds_;
};

}  // namespace

json assess_network(const json& view, const DeliveryView& delivery) { return Assessment(view, delivery).create_view(); }

}  // namespace feedrelay
