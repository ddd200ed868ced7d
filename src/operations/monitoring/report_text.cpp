#include "operations/monitoring/report_text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "operations/monitoring/text_table.h"
#include "operations/records/attribution.h"

namespace feedrelay {
namespace {

using nlohmann::json;

std::string format_seconds(const json& value) { return fmt::format("{:.3f} s", value.get<double>()); }
// The ratio has six decimals, so this does not round.
std::string format_availability(const json& value) { return fmt::format("{:.4f}%", value.get<double>() * 100); }

// One row for each client and feed.
json list_rows(const json& report) {
  json rows = json::array();
  for (const json& client : report.at("clients")) {
    for (const json& feed : client.at("feeds")) rows.emplace_back(feed)["client"] = client.at("client");
  }
  return rows;
}

std::string format_csv_field(const json& value) {
  if (value.is_null()) return "";
  if (value.is_boolean()) return value.get<bool>() ? "1" : "0";
  if (value.is_number_unsigned()) return fmt::to_string(value.get<uint64_t>());
  if (value.is_number_float() && value.get<double>() == 0) return "0.0";
  if (!value.is_string()) return value.dump();
  const std::string text = format_cell(value);
  // Spreadsheets evaluate a formula even in quotation marks.
  const bool is_formula = text.find_first_of("=+-@") == 0;
  return fmt::format("\"{}{}\"", is_formula ? "'" : "", absl::StrReplaceAll(text, {{"\"", "\"\""}}));
}

}  // namespace

std::string describe_incomplete_period(const json& report) {
  const json time = report.value("complete_until", report.at("to"));
  if (time == report.at("to")) return "";
  if (time.is_null()) return "the totals are not known to be complete for any part of the period";
  return fmt::format("the totals are known to be complete only until {}", format_cell(time));
}

std::string format_report_text(const json& report) {
  const json& from = report.at("from");
  std::string text = fmt::format("Delivery from {} to {}\n", from.is_null() ? "the first record" : format_cell(from),
                                 format_cell(report.at("to")));
  if (const std::string warning = describe_incomplete_period(report); !warning.empty())
    text += fmt::format("Warning: {}\n", warning);
  if (report.at("clients").empty()) text += "\nNo subscription is recorded.\n";
  text += format_table({{"CLIENT", "client"},
                        {"FEED", "feed"},
                        {"ON AIR", "on_air_seconds", format_seconds},
                        {"BYTES", "released_bytes"},
                        {"GAPS", "gaps"},
                        {"GAP TIME", "gap_seconds", format_seconds},
                        {"GAP PACKETS", "gap_packets"},
                        {"UNKNOWN", "unknown_seconds", format_seconds},
                        {"AVAILABILITY", "availability", format_availability}},
                       list_rows(report));
  const auto is_provisional = [](const json& client) { return client.at("provisional").get<bool>(); };
  if (std::any_of(report.at("clients").begin(), report.at("clients").end(), is_provisional))
    text += "\nThe totals are provisional: the records of the period can still change.\n";
  json gaps = report.at("gaps");
  for (json& gap : gaps) {
    if (gap.at("ongoing").get<bool>()) gap["detail"] = format_cell(gap.at("detail")) + " (ongoing)";
  }
  text += format_table({{"GAP START", "start"},
                        {"DURATION", "seconds", format_seconds},
                        {"PACKETS", "packets"},
                        {"CLIENT", "client"},
                        {"FEED", "feed"},
                        {"EDGE", "edge"},
                        {"CAUSE", "cause"},
                        {"DETAIL", "detail"}},
                       gaps);
  text += format_table({{"UNKNOWN FROM", "start"},
                        {"DURATION", "seconds", format_seconds},
                        {"CLIENT", "client"},
                        {"FEED", "feed"},
                        {"DETAIL", "detail"}},
                       report.at("unknown_periods"));
  return text + format_table({{"EVENT START", "start"}, {"END", "end"}, {"EVENT", "detail"}}, report.at("events"));
}

std::string format_report_csv(const json& report) {
  constexpr std::array kTotalKeys{
      "feed",           "subscriptions", "on_air_seconds", "off_air_seconds", "released_packets",
      "released_bytes", "gaps",          "gap_packets",    "gap_seconds",     "availability"};
  std::vector<std::string> keys{"client"};
  keys.insert(keys.end(), kTotalKeys.begin(), kTotalKeys.end());
  for (const Outcome cause : kGapCauses) keys.push_back(fmt::format("{}_gap_seconds", get_outcome_name(cause)));
  keys.insert(keys.end(), {"unknown_seconds", "provisional", "complete_until"});
  std::string text = fmt::format("{}\r\n", fmt::join(keys, ","));
  const std::string complete_until = format_csv_field(report.value("complete_until", json()));
  // It reads the rows in place, because a copy of 50,000 costs more than their text.
  for (const json& client : report.at("clients")) {
    const std::string name = format_csv_field(client.at("client"));
    for (const json& row : client.at("feeds")) {
      const auto append_field = [&](const json& value) { text.append(",").append(format_csv_field(value)); };
      text += name;
      for (const char* key : kTotalKeys) append_field(row.at(key));
      for (const Outcome cause : kGapCauses) append_field(row.at("gap_seconds_by_cause").at(get_outcome_name(cause)));
      append_field(row.at("unknown_seconds"));
      append_field(row.at("provisional"));
      text.append(",").append(complete_until).append("\r\n");
    }
  }
  return text;
}

}  // namespace feedrelay
