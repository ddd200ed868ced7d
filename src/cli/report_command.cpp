// feedrelay report: prints each rights-holder's delivery over a period, from the records of archives and gateways.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <future>
#include <nlohmann/json.hpp>

#include "admin/config_file.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/selection_options.h"
#include "monitoring/admin_server.h"
#include "monitoring/delivery_report.h"
#include "monitoring/report_text.h"
#include "records/record_coverage.h"
#include "records/record_files.h"
#include "runtime/clock.h"

namespace feedrelay {
namespace {

using nlohmann::json;

// An archive reads a file for each day of the period.
constexpr Duration kReadTimeout = 5min;

struct ReportArguments {
  std::string config_path;
  std::optional<std::string> client;
  std::optional<std::string> feed;
  std::optional<std::string> from;
  std::optional<std::string> to;
  std::string format = "text";
};

Result<RecordQuery> parse_query(const ReportArguments& arguments, WallTime now) {
  for (const auto& [option, name] : {std::pair{"--client", arguments.client}, {"--feed", arguments.feed}}) {
    if (const Result<> validity = name ? validate_name(*name) : Result<>{}; !validity)
      return make_error("{}: {}", option, validity.error().message);
  }
  std::optional<WallTime> from;
  std::optional<WallTime> to;
  const Result<> parsed = parse_time("--from", arguments.from, now, from).and_then([&] {
    return parse_time("--to", arguments.to, now, to);
  });
  if (!parsed) return tl::unexpected(parsed.error());
  const RecordQuery query{from.value_or(WallTime{}), to.value_or(RecordQuery{}.to), arguments.client.value_or(""),
                          arguments.feed.value_or("")};
  if (query.from < query.to) return query;
  return make_error("--from {} is not before --to {}", format_utc_time(query.from), format_utc_time(query.to));
}

// The status comes first: it fails quickly on a frozen node, and shows whether a loopback address is that node's.
Result<std::string> fetch_records(const NodeConfig& node, const RecordQuery& query) {
  const std::string url = "http://" + get_admin_address(node).to_string();
  return fetch_admin_page(url, "/status").and_then([&](const std::string& body) -> Result<std::string> {
    const json status = json::parse(body, nullptr, false);
    if (!status.is_object() || status.value("name", json()) != node.name)
      return make_error("{} belongs to another process", url);
    return fetch_admin_page(url, "/records",
                            {{"from", std::to_string(query.from.time_since_epoch() / 1s)},
                             {"to", std::to_string(query.to.time_since_epoch() / 1s + 1)},
                             {"client", query.client},
                             {"feed", query.feed}},
                            kReadTimeout);
  });
}

struct RecordSources {
  std::vector<const NodeConfig*> nodes;  // Those that answered completely.
  WallTime covered_time;
};

// Archives have the history, and each region's gateways the newest counts.
RecordSources collect_records(const NetworkConfig& config, const RecordQuery& query, Ledger& ledger) {
  std::vector<std::pair<const NodeConfig*, std::future<Result<std::string>>>> requests;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kArchive || node.role == Role::kGateway)
      requests.emplace_back(&node, std::async(std::launch::async, fetch_records, node, query));
  }
  std::vector<const NodeConfig*> sources;
  std::vector<const NodeConfig*> copying_archives;
  WallTime received_time;
  WallTime covered_time;
  for (auto& [node, request] : requests) {
    const Result<std::string> body = request.get();
    std::string_view frames;
    if (body) frames = *body;
    const RecordCoverage coverage = take_coverage_trailer(frames);
    if (body && decode_records({reinterpret_cast<const uint8_t*>(frames.data()), frames.size()}, query, ledger)) {
      (coverage.pending_source.empty() ? sources : copying_archives).push_back(node);
      if (node->role != Role::kArchive) continue;
      received_time = std::max(received_time, coverage.received_time);
      covered_time = std::max(covered_time, coverage.get_complete_time());
    } else {
      spdlog::warn("no complete records from {}: {}", node->name,
                   body ? "it cannot read a record file, which its log names, or the response is malformed"
                        : body.error().message);
    }
  }
  const auto archive_count = std::ranges::count(config.nodes, Role::kArchive, &NodeConfig::role);
  // All archives together have whatever they have yet to copy from each other.
  if (std::ranges::count(sources, Role::kArchive, &NodeConfig::role) + std::ssize(copying_archives) == archive_count) {
    covered_time = archive_count > 0 ? received_time : kOngoing;
    sources.insert(sources.end(), copying_archives.begin(), copying_archives.end());
  } else {
    for (const NodeConfig* archive : copying_archives)
      spdlog::warn("no complete records from {}: it has yet to copy some from another archive or from a gateway",
                   archive->name);
  }
  return {sources, covered_time};
}

ExitStatus run_report(const ReportArguments& arguments) {
  const Result<RecordQuery> query = parse_query(arguments, read_wall_clock());
  if (!query) return report_failure(ExitStatus::kBadUsage, query.error());
  const Result<NetworkConfig> config = load_network_config(arguments.config_path);
  if (!config) return report_failure(ExitStatus::kBadUsage, config.error());
  Ledger ledger;
  const auto [sources, covered_time] = collect_records(*config, *query, ledger);
  if (sources.empty() && ledger.get_size() == 0) {
    return report_failure(ExitStatus::kFailure,
                          {"no archive or gateway answers; run this command on the host of an archive"});
  }
  const bool lacks_archive = std::ranges::count(sources, Role::kArchive, &NodeConfig::role) == 0 &&
                             std::ranges::count(config->nodes, Role::kArchive, &NodeConfig::role) > 0;
  const std::vector<Record> records = ledger.select_records(*query);
  json report = create_delivery_report(*config, records, *query, read_wall_clock());
  add_complete_time(report, records, *query, covered_time);
  report["sources"] = json::array();
  for (const NodeConfig* source : sources) report["sources"].push_back(source->name);
  if (arguments.format == "json") {
    fmt::print("{}\n", report.dump(2, ' ', false, json::error_handler_t::replace));
  } else {
    fmt::print("{}", arguments.format == "csv" ? format_report_csv(report) : format_report_text(report));
  }
  if (const std::string warning = describe_incomplete_period(report); !warning.empty() && arguments.format != "text")
    spdlog::warn("{}", warning);
  if (!lacks_archive) return ExitStatus::kSuccess;
  return report_failure(
      ExitStatus::kFailure,
      {"no archive answers completely, so the report may have only what gateways remember of the last 24 hours"});
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<ReportArguments>();
  command.add_option("--config", arguments->config_path, "The network.toml")->type_name("FILE")->required();
  command.add_option("--client", arguments->client, "Only this rights-holder, as named in its grant")
      ->type_name("NAME");
  command.add_option("--feed", arguments->feed, "Only this feed")->type_name("NAME");
  command.add_option("--from", arguments->from, "RFC 3339, Unix seconds or now-90s; by default the first record")
      ->type_name("TIME");
  command.add_option("--to", arguments->to, "The same; by default now")->type_name("TIME");
  command.add_option("--format", arguments->format, "csv has one row for each rights-holder and feed")
      ->check(CLI::IsMember({"text", "csv", "json"}))
      ->capture_default_str();
  command.footer(
      "Asks the admin addresses of all archives and gateways. They are on loopback by default, so run this on an\n"
      "archive's host. The exit status is 1 if no archive answers completely. A warning says if the totals are known "
      "to\n"
      "be complete only until an earlier time than the end of the period.");
  return [arguments] { return run_report(*arguments); };
}

const CommandRegistration kRegistration("report", "Show each rights-holder's time on air, bytes and gaps",
                                        define_command);

}  // namespace
}  // namespace feedrelay
