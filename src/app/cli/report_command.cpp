// feedrelay report: prints each rights-holder's delivery over a period, from the records of archives and gateways.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>

#include "app/cli/admin_client.h"
#include "app/cli/command.h"
#include "app/cli/time_options.h"
#include "operations/admin/config_file.h"
#include "operations/monitoring/admin_server.h"
#include "operations/monitoring/delivery_report.h"
#include "operations/monitoring/report_text.h"
#include "operations/records/record_coverage.h"
#include "operations/records/record_files.h"
#include "operations/records/record_keeper.h"
#include "operations/records/record_set.h"
#include "platform/async_call.h"
#include "platform/clock.h"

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
  const Result<> parsed = parse_time_bound("--from", arguments.from, now, from).and_then([&] {
    return parse_time_bound("--to", arguments.to, now, to);
  });
  if (!parsed) return tl::unexpected(parsed.error());
  const RecordQuery query{from.value_or(WallTime{}), to.value_or(RecordQuery{}.to), arguments.client.value_or(""),
                          arguments.feed.value_or("")};
  if (query.from >= query.to)
    return make_error("--from {} is not before --to {}", format_utc_time(query.from), format_utc_time(query.to));
  if (to) return RecordQuery{query.from, query.to, query.client, query.feed, true};
  return RecordQuery{std::min(query.from, now), now, query.client, query.feed};
}

// The part of the period of `query` that can have records at `now`.
RecordQuery select_elapsed_part(RecordQuery query, WallTime now) {
  query.needs_final_totals &= query.to <= now;
  query.from = std::min(query.from, now);
  query.to = std::min(query.to, now);
  return query;
}

std::string format_unix_seconds(std::chrono::sys_time<std::chrono::milliseconds> time) {
  return fmt::format("{}.{:03}", time.time_since_epoch() / 1s, time.time_since_epoch().count() % 1000);
}

// The status comes first: it fails quickly on a frozen node, and shows whether a loopback address is that node's.
Result<std::string> fetch_records(const NodeConfig& node, const RecordQuery& query) {
  const std::string url = "http://" + get_admin_address(node).to_string();
  return fetch_admin_page(url, "/status").and_then([&](const std::string& body) -> Result<std::string> {
    const json status = json::parse(body, nullptr, false);
    if (!status.is_object() || status.value("name", json()) != node.name)
      return make_error("{} belongs to another process", url);
    return fetch_admin_page(url, "/records",
                            {{"from", format_unix_seconds(floor<std::chrono::milliseconds>(query.from))},
                             {"to", format_unix_seconds(ceil<std::chrono::milliseconds>(query.to))},
                             {"client", query.client},
                             {"feed", query.feed},
                             {"region", query.region},
                             {"final", query.needs_final_totals ? "1" : "0"}},
                            kReadTimeout);
  });
}

struct Answer {
  const NodeConfig* node = nullptr;
  RecordCoverage coverage;
  std::map<std::string, WallTime> activity_ends;  // By region.
};

// Returns the answers that are intact. With `is_regional`, each gateway sends only what its own region has recorded.
std::vector<Answer> collect_records(const std::vector<const NodeConfig*>& nodes, const RecordQuery& query,
                                    bool is_regional, RecordSet& records) {
  std::mutex mutex;
  // Each answer is decoded as soon as it has arrived, on its own thread.
  const auto request_records = [&](const NodeConfig* node) -> Result<Answer> {
    RecordQuery node_query = query;
    if (is_regional && node->role == Role::kGateway) node_query.region = node->region;
    const Result<std::string> body = fetch_records(*node, node_query);
    if (!body) return tl::unexpected(body.error());
    std::string_view frames = *body;
    Answer answer{node, take_coverage_trailer(frames)};
    const auto add_frame = [&](std::span<const Record> frame) {
      const std::lock_guard lock(mutex);
      for (const Record& record : frame) {
        records.merge(record);
        if (record.event == EventKind::kRegionActive)
          answer.activity_ends[record.subject] = std::max(answer.activity_ends[record.subject], record.get_end());
      }
    };
    if (!decode_records({reinterpret_cast<const uint8_t*>(frames.data()), frames.size()}, query, add_frame))
      return make_error("it cannot read a record file, which its log names, or the response is malformed");
    return answer;
  };
  std::vector<std::pair<const NodeConfig*, std::future<Result<Answer>>>> requests;
  requests.reserve(nodes.size());
  for (const NodeConfig* node : nodes)
    requests.emplace_back(node, start_async_call([&request_records, node] { return request_records(node); }));
  std::vector<Answer> answers;
  for (auto& [node, request] : requests) {
    if (Result<Answer> answer = request.get()) {
      answers.push_back(std::move(*answer));
    } else {
      spdlog::warn("no complete records from {}: {}", node->name, answer.error().message);
    }
  }
  return answers;
}

// By region: the time up to which one of the `answers` of `role` has its records.
std::map<std::string, WallTime> find_covered_times(const NetworkConfig& config, const std::vector<Answer>& answers,
                                                   Role role) {
  std::map<std::string, WallTime> covered_times;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kGateway) covered_times[node.region] = {};
  }
  for (const Answer& answer : answers) {
    if (answer.node->role != role) continue;
    for (auto& [region, time] : covered_times) {
      const auto activity = answer.activity_ends.find(region);
      const WallTime received_time = std::max(answer.coverage.received_time,
                                              activity != answer.activity_ends.end() ? activity->second : WallTime{});
      time = std::max(time, std::min(received_time, answer.coverage.copied_time));
    }
  }
  return covered_times;
}

// Returns the time up to which `answers` have the records of all regions, and logs why that is before the period's end.
WallTime assess_answers(const NetworkConfig& config, const RecordQuery& query, std::vector<Answer>& answers) {
  const auto archive_count = std::ranges::count(config.nodes, Role::kArchive, &NodeConfig::role);
  const auto answer_count =
      std::ranges::count(answers, Role::kArchive, [](const Answer& answer) { return answer.node->role; });
  for (Answer& answer : answers) {
    // All archives together have whatever they have yet to copy from each other.
    if (answer_count == archive_count) answer.coverage = {answer.coverage.received_time};
    if (!answer.coverage.pending_source.empty()) {
      spdlog::warn("no complete records from {}: it has yet to copy some from {}", answer.node->name,
                   quote_text(answer.coverage.pending_source));
    }
  }
  const bool needs_archive = query.from > WallTime{} && query.from < read_wall_clock() - RecordKeeper::kMaxRecordAge;
  if (answer_count == 0 && (archive_count > 0 || needs_archive)) {
    spdlog::warn("no archive answers completely, so the report has only what gateways remember of the last 24 hours");
    return {};
  }
  WallTime covered_time = kOngoing;
  for (const auto& [region, time] :
       find_covered_times(config, answers, archive_count > 0 ? Role::kArchive : Role::kGateway)) {
    covered_time = std::min(covered_time, time);
    if (time >= query.to) continue;
    spdlog::warn("records of region {} may be missing{}", region,
                 time > WallTime{} ? " after " + format_utc_time(time) : "");
  }
  return covered_time;
}

ExitStatus run_report(const ReportArguments& arguments) {
  const WallTime start_time = read_wall_clock();
  const Result<RecordQuery> period = parse_query(arguments, start_time);
  if (!period) return report_failure(ExitStatus::kBadUsage, period.error());
  const RecordQuery query = select_elapsed_part(*period, start_time);
  const Result<NetworkConfig> config = load_network_config(arguments.config_path);
  if (!config) return report_failure(ExitStatus::kBadUsage, config.error());
  RecordSet collected;
  std::vector<const NodeConfig*> nodes;
  for (const NodeConfig& node : config->nodes) {
    if (node.role == Role::kArchive || node.role == Role::kGateway) nodes.push_back(&node);
  }
  // Archives have the history, and each region's gateways the newest counts.
  const bool has_archive = std::ranges::count(config->nodes, Role::kArchive, &NodeConfig::role) > 0;
  std::vector<Answer> answers = collect_records(nodes, query, has_archive, collected);
  if (answers.empty() && collected.is_empty()) {
    return report_failure(ExitStatus::kFailure,
                          {"no archive or gateway answers; run this command on the host of an archive"});
  }
  const WallTime covered_time = assess_answers(*config, query, answers);
  std::vector<Record> records = collected.take_records();
  // What the archives lack may be among the gateways' copies of other regions' records.
  if (has_archive && find_complete_time(records, query, covered_time) < query.to) {
    std::erase_if(nodes, [&](const NodeConfig* node) {
      return node->role != Role::kGateway || std::ranges::count(answers, node, &Answer::node) == 0;
    });
    for (const Record& record : std::exchange(records, {})) collected.merge(record);
    collect_records(nodes, query, false, collected);
    records = collected.take_records();
  }
  if (period->to > query.to) spdlog::warn("--to {} is in the future", format_utc_time(period->to));
  json report = create_delivery_report(*config, records, *period, read_wall_clock());
  add_complete_time(report, records, *period, std::min(covered_time, query.to));
  report["sources"] = json::array();
  for (const Answer& answer : answers) {
    if (answer.coverage.pending_source.empty()) report["sources"].push_back(answer.node->name);
  }
  if (arguments.format == "json") {
    fmt::print("{}\n", report.dump(2, ' ', false, json::error_handler_t::replace));
  } else {
    fmt::print("{}", arguments.format == "csv" ? format_report_csv(report) : format_report_text(report));
  }
  const std::string problem = describe_incomplete_period(report);
  return problem.empty() ? ExitStatus::kSuccess : report_failure(ExitStatus::kFailure, {problem});
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<ReportArguments>();
  command.add_option("--config", arguments->config_path, "The network.toml")->type_name("FILE")->required();
  command.add_option("--client", arguments->client, "Only this rights-holder, as named in its grant")
      ->type_name("NAME");
  command.add_option("--feed", arguments->feed, "Only this feed")->type_name("NAME");
  command.add_option("--from", arguments->from, "RFC 3339, Unix seconds or now-90s; by default the first record")
      ->type_name("TIME");
  command.add_option("--to", arguments->to, "The same; by default now, with provisional totals")->type_name("TIME");
  command.add_option("--format", arguments->format, "csv has one row for each rights-holder and feed")
      ->check(CLI::IsMember({"text", "csv", "json"}))
      ->capture_default_str();
  command
      .add_flag_callback(
          "--json", [arguments] { arguments->format = "json"; }, "The same as --format json")
      ->excludes("--format");
  command.footer(
      "Asks the admin addresses of all archives and gateways. They are on loopback by default, so run this on an\n"
      "archive's host. The exit status is 1 unless the totals are known to be complete for the whole period.");
  return [arguments] { return run_report(*arguments); };
}

const CommandRegistration kRegistration("report", "Show each rights-holder's time on air, bytes and gaps",
                                        define_command);

}  // namespace
}  // namespace feedrelay
