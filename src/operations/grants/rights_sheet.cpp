#include "operations/grants/rights_sheet.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <span>

#include "core/security/identity.h"
#include "operations/grants/csv_table.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxReportedErrorCount = 20;
constexpr uint32_t kMaxSubscriptionLimit = 1'000'000;

// The options of `grant`, and two more.
constexpr std::array<std::string_view, 13> kColumnNames{
    "name",      "region", "venue", "feeds",  "not-before",        "expires",  "priority",
    "no-replay", "replay", "srt",   "output", "max-subscriptions", "time-zone"};

// Ignores case, spaces and punctuation.
std::string normalize_heading(std::string_view heading) {
  std::string key = absl::AsciiStrToLower(std::string(heading));
  std::erase_if(key, [](char character) { return !absl::ascii_isalnum(static_cast<uint8_t>(character)); });
  return key;
}

// Empty if `heading` names no column.
std::string_view find_column(std::string_view heading) {
  static const std::map<std::string, std::string_view> columns = [] {
    std::map<std::string, std::string_view> names{{"feed", "feeds"}, {"holder", "name"}, {"expiry", "expires"}};
    for (const std::string_view name : kColumnNames) names[normalize_heading(name)] = name;
    return names;
  }();
  const auto column = columns.find(normalize_heading(heading));
  return column != columns.end() ? column->second : "";
}

bool is_header(const CsvRow& row) {
  return std::ranges::count_if(row.cells, [](const std::string& cell) { return !find_column(cell).empty(); }) >= 2;
}

size_t compute_edit_distance(std::string_view first, std::string_view second) {
  std::vector<size_t> distances(second.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char character : first) {
    size_t diagonal = distances[0]++;
    for (size_t index = 1; index < distances.size(); ++index) {
      const size_t replaced = std::exchange(diagonal, distances[index]) + (character == second[index - 1] ? 0 : 1);
      distances[index] = std::min({replaced, distances[index] + 1, distances[index - 1] + 1});
    }
  }
  return distances.back();
}

using ColumnIndexes = std::map<std::string_view, size_t>;

// An ignored column that is meant as a restriction would grant more than the sheet says.
Result<> check_unknown_column(const CsvTable& table, size_t index, const ColumnIndexes& indexes) {
  const std::string& heading = table.header.cells[index];
  const std::string key = normalize_heading(heading);
  for (const std::string_view name : kColumnNames) {
    const std::string name_key = normalize_heading(name);
    const bool is_long = name_key.size() > 5;
    const bool is_similar = compute_edit_distance(key, name_key) <= (is_long ? 2 : 1) ||
                            (is_long && key.size() >= 3 && (name_key.starts_with(key) || key.starts_with(name_key))) ||
                            (name == "max-subscriptions" && (key == "limit" || key.ends_with("subscriptions")));
    if (is_similar && !indexes.contains(name))
      return make_error("column {} is unknown; name it {}, or start its name with #", quote_text(heading), name);
  }
  const auto has_time = [&](const CsvRow& row) { return is_like_time(row.cells[index]); };
  if ((!indexes.contains("not-before") || !indexes.contains("expires")) && std::ranges::any_of(table.rows, has_time)) {
    return make_error("column {} is unknown and has dates; name it not-before or expires, or start its name with #",
                      quote_text(heading));
  }
  return {};
}

Result<ColumnIndexes> index_columns(const CsvTable& table, std::vector<std::string>& ignored_columns) {
  const std::vector<std::string>& headings = table.header.cells;
  ColumnIndexes indexes;
  std::vector<size_t> unknown_indexes;
  for (size_t index = 0; index < headings.size(); ++index) {
    if (index > 0 && headings[index].starts_with('#')) continue;
    const std::string_view name = find_column(headings[index]);
    if (name.empty()) {
      if (!headings[index].starts_with('#')) unknown_indexes.push_back(index);
    } else if (!indexes.try_emplace(name, index).second) {
      return make_error("two columns are named {}", name);
    }
  }
  for (const size_t index : unknown_indexes) {
    if (const Result<> checked = check_unknown_column(table, index, indexes); !checked)
      return tl::unexpected(checked.error());
    if (!headings[index].empty()) ignored_columns.push_back(headings[index]);
  }
  if (!indexes.contains("name")) return make_error("the header has no column name");
  if (indexes.contains("replay") && indexes.contains("no-replay"))
    return make_error("the header has both replay and no-replay; keep one");
  return indexes;
}

// Keeps the first error of one row.
class RowParser {
 public:
  RowParser(const CsvRow& row, const ColumnIndexes& indexes) : row_(row), indexes_(indexes) {}

  const std::string& get_error() const { return error_; }
  void reject(const std::string& message) {
    if (error_.empty()) error_ = fmt::format("line {}: {}", row_.line_number, message);
  }

  std::string get_text(std::string_view column) const {
    const auto index = indexes_.find(column);
    return index != indexes_.end() ? row_.cells[index->second] : "";
  }

  // Nullopt if the cell is empty or invalid.
  template <class Parser>
  auto parse_cell(std::string_view column, Parser parse) {
    const std::string text = get_text(column);
    std::optional<typename decltype(parse(text))::value_type> value;
    if (text.empty()) return value;
    if (auto parsed = parse(text)) {
      value = std::move(*parsed);
    } else {
      reject(fmt::format("{} {}: {}", column, quote_text(text), parsed.error().message));
    }
    return value;
  }

  template <class Value, class Parser>
  void merge_cell(std::string_view column, Parser parse, std::optional<Value>& merged) {
    const std::optional<Value> value = parse_cell(column, parse);
    if (value && merged && value != merged) {
      reject(fmt::format("{} {} differs from {} in an earlier row of {}; a holder has one", column,
                         quote_text(get_text(column)), *merged, get_text("name")));
    }
    if (!merged) merged = value;
  }

 private:
  const CsvRow& row_;
  const ColumnIndexes& indexes_;
  std::string error_;
};

Result<std::string> parse_name(const std::string& text) {
  return validate_name(text).map([&] { return text; });
}

SheetWindow parse_window(RowParser& parser, TimeConventions conventions) {
  if (const std::optional<absl::TimeZone> zone = parser.parse_cell("time-zone", parse_time_zone))
    conventions.zone = zone;
  const auto parse_start = [&](const std::string& text) { return parse_cell_time(text, conventions, true); };
  const auto parse_end = [&](const std::string& text) { return parse_cell_time(text, conventions, false); };
  SheetWindow window{.feeds = split_cell_list(parser.get_text("feeds")),
                     .not_before = parser.parse_cell("not-before", parse_start),
                     .expiry = parser.parse_cell("expires", parse_end),
                     .excludes_replay = parser.parse_cell("no-replay", parse_cell_flag).value_or(false) ||
                                        !parser.parse_cell("replay", parse_cell_flag).value_or(true)};
  for (const std::string& pattern : window.feeds) {
    if (const Result<> valid = validate_feed_pattern(pattern); !valid) parser.reject(valid.error().message);
  }
  if (window.expiry && window.not_before >= window.expiry) {
    parser.reject(fmt::format("not-before {} is not before expires {}", quote_text(parser.get_text("not-before")),
                              quote_text(parser.get_text("expires"))));
  }
  return window;
}

void merge_holder_cells(RowParser& parser, SheetHolder& holder) {
  const auto parse_priority = [](const std::string& text) { return parse_cell_count(text, 0, UINT32_MAX); };
  const auto parse_limit = [](const std::string& text) {
    return absl::AsciiStrToLower(text) == "unlimited" ? 0 : parse_cell_count(text, 1, kMaxSubscriptionLimit);
  };
  parser.merge_cell("region", parse_name, holder.region);
  parser.merge_cell("venue", parse_name, holder.venue);
  parser.merge_cell("output", parse_name, holder.output);
  parser.merge_cell("srt", parse_cell_flag, holder.is_for_srt);
  parser.merge_cell("priority", parse_priority, holder.priority);
  parser.merge_cell("max-subscriptions", parse_limit, holder.max_subscriptions);
  if (holder.region.has_value() == holder.venue.has_value())
    parser.reject(fmt::format("{} needs either a region or a venue", holder.name));
  if (holder.region && holder.windows.back().feeds.empty()) parser.reject("feeds is empty");
  if (!holder.venue) return;
  if (holder.is_for_srt.value_or(false) || holder.priority.value_or(0) > 0 || holder.max_subscriptions.value_or(0) > 0)
    parser.reject("srt, priority and max-subscriptions apply to a region's holder, and not to a venue");
  const SheetWindow& first = holder.windows.front();
  if (first.not_before != holder.windows.back().not_before || first.expiry != holder.windows.back().expiry)
    parser.reject(fmt::format("the times differ from those of line {}; a venue has one window", first.line_number));
}

}  // namespace

Result<RightsSheet> parse_rights_sheet(std::string_view bytes, const TimeConventions& conventions) {
  const Result<CsvTable> table =
      parse_csv_table(bytes, is_header, "columns named like the options of `grant`: name, region, feeds and so on");
  if (!table) return tl::unexpected(table.error());
  RightsSheet sheet;
  const Result<ColumnIndexes> indexes = index_columns(*table, sheet.ignored_columns);
  if (!indexes) return make_error("line {}: {}", table->header.line_number, indexes.error().message);
  if (table->rows.empty()) return make_error("no row follows the header in line {}", table->header.line_number);
  std::map<std::string, size_t> holder_indexes;  // By the name in lower case.
  std::vector<std::string> errors;
  for (const CsvRow& row : table->rows) {
    RowParser parser(row, *indexes);
    if (const std::optional<std::string> name = parser.parse_cell("name", parse_name)) {
      const auto [index, is_new] = holder_indexes.try_emplace(absl::AsciiStrToLower(*name), sheet.holders.size());
      SheetHolder& holder = is_new ? sheet.holders.emplace_back(SheetHolder{*name}) : sheet.holders[index->second];
      if (holder.name != *name)
        parser.reject(fmt::format("name {} differs only in case from {} in an earlier row", *name, holder.name));
      holder.windows.emplace_back(parse_window(parser, conventions)).line_number = row.line_number;
      merge_holder_cells(parser, holder);
    } else {
      parser.reject("name is empty; each row needs it, also below a merged cell");
    }
    if (!parser.get_error().empty()) errors.push_back(parser.get_error());
  }
  if (!errors.empty()) return tl::unexpected(join_errors(errors));
  return sheet;
}

Error join_errors(const std::vector<std::string>& messages) {
  const std::span shown = std::span(messages).first(std::min(messages.size(), kMaxReportedErrorCount));
  std::string text = fmt::format("{}", fmt::join(shown, "\n"));
  if (shown.size() < messages.size()) text += fmt::format("\nand {} more errors", messages.size() - shown.size());
  return {text};
}

}  // namespace feedrelay
