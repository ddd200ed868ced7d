#include "operations/monitoring/status_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/base/units.h"
#include "operations/monitoring/text_table.h"

namespace feedrelay {
namespace {

using nlohmann::json;

// Lists the edges of a large network only where they need attention.
constexpr size_t kMaxNodeRowCount = 40;

std::string format_rate(const json& value) { return fmt::format("{:.1f}", DataRate{value.get<double>()}.to_mbps()); }
std::string format_milliseconds(const json& value) { return fmt::format("{:.0f} ms", value.get<double>() * 1000); }
std::string format_percent(const json& value) { return fmt::format("{:.1f}%", value.get<double>() * 100); }
std::string format_counts(const json& counts) {
  std::vector<std::string> entries;
  for (const auto& entry : counts.items()) entries.push_back(format_cell(entry.key()) + "=" + entry.value().dump());
  return fmt::format("{}", fmt::join(entries, " "));
}

std::string format_paths(const char* sender_title, const json& paths) {
  return format_table({{sender_title, "from"},
                       {"TO", "to"},
                       {"PATH", "index"},
                       {"STATE", "state"},
                       {"ROUND TRIP", "round_trip_seconds", format_milliseconds},
                       {"LOSS", "loss_ratio", format_percent},
                       {"MBIT/S", "bytes_per_second", format_rate}},
                      paths);
}

// One row per path of each link of a process.
json list_paths(const json& status) {
  json rows = json::array();
  for (const bool is_upstream : {true, false}) {
    for (const json& link : status.value(is_upstream ? "upstreams" : "downstreams", json::array())) {
      for (json path : link.value("paths", json::array({{{"state", "not_connected"}}}))) {
        path.update({{"peer", link.at("name")}, {"side", is_upstream ? "upstream" : "downstream"}});
        rows.push_back(std::move(path));
      }
    }
  }
  return rows;
}

json select_unhealthy(const json& items) {
  json selected = json::array();
  std::copy_if(items.begin(), items.end(), std::back_inserter(selected),
               [](const json& item) { return item.at("state") != "healthy"; });
  return selected;
}

std::string format_nodes(const json& nodes) {
  const json unhealthy_nodes = select_unhealthy(nodes);
  return format_table({{"NODE", "name"},
                       {"ROLE", "role"},
                       {"REGION", "region"},
                       {"STATE", "state"},
                       {"CPU", "busy_ratio", format_percent},
                       {"MBIT/S", "sent_bytes_per_second", format_rate},
                       {"SUBSCRIPTIONS", "subscriptions"},
                       {"PROBLEM", "problem"}},
                      nodes.size() <= kMaxNodeRowCount ? nodes : unhealthy_nodes) +
         fmt::format("\n{} of {} nodes are healthy.\n", nodes.size() - unhealthy_nodes.size(), nodes.size());
}

std::string format_health(const json& view) {
  const size_t unknown_count = view.at("unknown_subscriptions");
  std::string text = fmt::format("State: {}. Of {} subscriptions, {} are on air and {} lack packets{}.\n",
                                 format_cell(view.at("state")), view.at("subscriptions").dump(),
                                 view.at("on_air_subscriptions").dump(), view.at("affected_subscriptions").dump(),
                                 unknown_count > 0 ? fmt::format("; {} are unknown", unknown_count) : "");
  for (const json& problem : view.at("problems")) {
    const std::string subject = format_cell(problem.at("subject"));
    text += fmt::format("  {}: {}{}{}\n", format_cell(problem.value("cause", problem.at("severity"))), subject,
                        subject.empty() ? "" : ": ", format_cell(problem.at("detail")));
    if (!problem.contains("clients")) continue;
    const std::string start =
        problem.contains("start") ? fmt::format("since {}, ", format_cell(problem.at("start"))) : "";
    text += fmt::format("    {}affecting {}\n", start, format_cell(problem.at("clients")));
  }
  return text;
}

}  // namespace

std::string format_process_status(const json& status) {
  std::string text = fmt::format("{} {} is {}\n", format_cell(status.at("role")), format_cell(status.at("name")),
                                 status.at("healthy").get<bool>() ? "healthy" : "unhealthy");
  for (const json& problem : status.at("problems")) text += fmt::format("  {}\n", format_cell(problem));
  text += format_table({{"FEED", "name"},
                        {"FLOWING", "flowing"},
                        {"MBIT/S", "bytes_per_second", format_rate},
                        {"MARGIN", "margin_seconds", format_milliseconds},
                        {"UPSTREAM", "upstream"}},
                       status.value("feeds", json::array()));
  return text + format_table({{"PEER", "peer"},
                              {"SIDE", "side"},
                              {"PATH", "name"},
                              {"STATE", "state"},
                              {"ROUND TRIP", "round_trip_seconds", format_milliseconds},
                              {"LOSS", "loss_ratio", format_percent}},
                             list_paths(status));
}

std::string format_network_status(const json& view) {
  std::string text = fmt::format("The network as gateway {} sees it\n\n", format_cell(view.at("gateway")));
  text += format_health(view);
  text += format_table({{"REGION", "name"},
                        {"STATE", "state"},
                        {"NODES", "nodes"},
                        {"HEALTHY", "healthy_nodes"},
                        {"SUBSCRIPTIONS", "subscriptions"},
                        {"AFFECTED", "affected_subscriptions"},
                        {"MBIT/S", "sent_bytes_per_second", format_rate},
                        {"HEADROOM", "headroom_bytes_per_second", format_rate},
                        {"QUEUED", "queue_length"},
                        {"REFUSED", "refused_requests"},
                        {"REASONS", "waiting_requests", format_counts}},
                       view.at("regions"));
  text += format_paths("FROM", view.at("paths"));
  text += format_paths("INGEST", select_unhealthy(view.at("venue_links")));
  text += format_table({{"FEED", "name"},
                        {"VENUE", "venue"},
                        {"STATE", "state"},
                        {"MBIT/S", "bytes_per_second", format_rate},
                        {"MARGIN", "margin_seconds", format_milliseconds},
                        {"SAVE LAG", "save_lag_seconds", format_milliseconds},
                        {"SUBSCRIPTIONS", "subscriptions"},
                        {"AFFECTED", "affected_subscriptions"},
                        {"PUBLISHER LAST HEARD", "publisher_heard_at"}},
                       view.at("feeds"));
  return text + format_nodes(view.at("nodes"));
}

std::string format_version_status(const json& view) {
  const std::string nodes = format_table(
      {{"NODE", "name"}, {"ROLE", "role"}, {"RELEASE", "release"}, {"PROTOCOL", "protocol"}, {"STATE", "state"}},
      view.at("nodes"));
  return nodes.substr(1) +
         format_table({{"CLIENT", "name"}, {"RELEASE", "release"}, {"PROTOCOL", "protocol"}, {"STATE", "state"}},
                      view.at("clients"));
}

bool is_network_healthy(const json& view) { return view.at("state") == "on_air"; }

}  // namespace feedrelay
