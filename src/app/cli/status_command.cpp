// feedrelay status: prints the state of the network, or of one node or client.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "app/cli/admin_client.h"
#include "app/cli/command.h"
#include "operations/admin/config_file.h"
#include "operations/monitoring/admin_server.h"
#include "operations/monitoring/status_text.h"

namespace feedrelay {
namespace {

using nlohmann::json;

constexpr Duration kViewPollInterval = 200ms;
constexpr int kMaxViewPollCount = 30;

struct StatusArguments {
  std::string url;
  std::string config_path;
  std::string node_name;
  bool is_json = false;
  bool lists_versions = false;
};

Result<json> fetch_document(const std::string& url, const std::string& path) {
  const Result<std::string> body = fetch_admin_page(url, path);
  if (!body) return tl::unexpected(body.error());
  json document = json::parse(*body, nullptr, false);
  if (!document.is_object()) return make_error("{}{} did not return a JSON object", url, path);
  return document;
}

// A gateway begins to collect its view at the first request.
Result<json> fetch_view(const std::string& url, const std::string& path) {
  Result<json> view = fetch_document(url, path);
  const auto is_complete = [&] { return view->value("settled", true) && view->value("state", "") != "unknown"; };
  for (int count = 0; count < kMaxViewPollCount && view && !is_complete(); ++count) {
    std::this_thread::sleep_for(kViewPollInterval);
    view = fetch_document(url, path);
  }
  return view;
}

// The admin URLs to try, in order.
Result<std::vector<std::string>> find_urls(const StatusArguments& arguments) {
  if (arguments.config_path.empty()) {
    if (!std::regex_match(arguments.url, std::regex(R"(http://([\w.-]+|\[[0-9A-Fa-f:.]+\])(:\d{1,5})?/?)"))) {
      return make_error("expected --config FILE or a URL of the form http://HOST:PORT, but got \"{}\"", arguments.url);
    }
    return std::vector{arguments.url.substr(0, arguments.url.find_last_not_of('/') + 1)};
  }
  const Result<NetworkConfig> config = load_network_config(arguments.config_path);
  if (!config) return tl::unexpected(config.error());
  std::vector<std::string> urls;
  for (const NodeConfig& node : config->nodes) {
    const bool is_selected =
        arguments.node_name.empty() ? node.role == Role::kGateway : node.name == arguments.node_name;
    if (is_selected) urls.push_back("http://" + get_admin_address(node).to_string());
  }
  if (!urls.empty()) return urls;
  if (arguments.node_name.empty()) return make_error("{} has no gateway", arguments.config_path);
  return make_error("{} has no node named \"{}\"", arguments.config_path, arguments.node_name);
}

// Returns whether every node and client that is listed is connected.
bool print_versions(const StatusArguments& arguments, const json& view) {
  fmt::print("{}", arguments.is_json ? view.dump(2) + "\n" : format_version_status(view));
  const auto is_connected = [](const json& entry) { return entry.at("state") == "connected"; };
  return std::all_of(view.at("nodes").begin(), view.at("nodes").end(), is_connected) &&
         std::all_of(view.at("clients").begin(), view.at("clients").end(), is_connected);
}

// Returns whether everything shown is healthy.
Result<bool> print_status(const StatusArguments& arguments, const std::string& url) {
  const Result<json> status = fetch_document(url, "/status");
  if (!status) return tl::unexpected(status.error());
  if (!status->contains("healthy")) return make_error("{} is not the admin address of a feedrelay process", url);
  const std::string name = status->value("name", "");
  if (!arguments.node_name.empty() && name != arguments.node_name) {
    return make_error("{} belongs to \"{}\"; run this command on the host of \"{}\"", url, name, arguments.node_name);
  }
  if (status->at("role") != "gateway" && !arguments.config_path.empty() && arguments.node_name.empty())
    return make_error("{} belongs to \"{}\"; run this command on a gateway's host, or use --node", url, name);
  if (arguments.lists_versions) {
    if (status->at("role") != "gateway")
      return make_error("--versions needs a gateway, but {} belongs to \"{}\"", url, name);
    return fetch_view(url, "/versions").map([&](const json& view) { return print_versions(arguments, view); });
  }
  if (status->at("role") != "gateway" || !arguments.node_name.empty()) {
    fmt::print("{}", arguments.is_json ? status->dump(2) + "\n" : format_process_status(*status));
    return status->at("healthy").get<bool>();
  }
  return fetch_view(url, "/network").map([&](const json& view) {
    fmt::print("{}",
               arguments.is_json ? view.dump(2) + "\n" : format_network_status(view) + "\nDashboard: " + url + "/\n");
    return is_network_healthy(view);
  });
}

ExitStatus run_status(const StatusArguments& arguments) {
  const Result<std::vector<std::string>> urls = find_urls(arguments);
  if (!urls) return report_failure(ExitStatus::kBadUsage, urls.error());
  std::vector<std::string> errors;
  for (const std::string& url : *urls) {
    const Result<bool> is_healthy = print_status(arguments, url);
    if (is_healthy) return *is_healthy ? ExitStatus::kSuccess : ExitStatus::kFailure;
    errors.push_back(is_healthy.error().message);
  }
  return report_failure(ExitStatus::kFailure, {fmt::format("{}", fmt::join(errors, "; "))});
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::Option* url = command.add_option("URL", arguments->url, "The admin URL of a node or client");
  CLI::Option* config =
      command.add_option("--config", arguments->config_path, "Ask the first gateway in FILE that answers");
  config->type_name("FILE")->excludes(url);
  CLI::Option* node =
      command.add_option("--node", arguments->node_name, "Show only this node")->type_name("NAME")->needs(config);
  command.add_flag("--versions", arguments->lists_versions, "List the release and protocol of every node and client")
      ->excludes(node);
  command.add_flag("--json", arguments->is_json, "Print JSON instead of tables");
  command.footer(
      "A gateway shows the whole network; any other process shows itself. Admin addresses are on loopback by default,\n"
      "so run this on the node's host. The exit status is 0 if everything shown is healthy, and 1 otherwise.");
  return [arguments] { return run_status(*arguments); };
}

const CommandRegistration kRegistration("status", "Show the state of the network, a node or a client", define_command);

}  // namespace
}  // namespace feedrelay
