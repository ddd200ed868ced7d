#include "operations/monitoring/text_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace feedrelay {

using nlohmann::json;

std::string format_cell(const json& value) {
  if (value.is_array()) {
    std::vector<std::string> elements;
    for (const json& element : value) elements.push_back(format_cell(element));
    return fmt::format("{}", fmt::join(elements, " "));
  }
  std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  std::replace_if(
      text.begin(), text.end(), [](unsigned char character) { return std::iscntrl(character) != 0; }, '?');
  return text;
}

std::string format_table(const std::vector<Column>& columns, const json& items) {
  if (items.empty()) return "";
  std::vector<std::string> lines(items.size() + 1);
  for (const Column& column : columns) {
    std::vector<std::string> cells{column.title};
    size_t width = cells[0].size();
    for (const json& item : items) {
      const json value = item.value(column.key, json());
      width = std::max(width, cells.emplace_back(value.is_null() ? "-" : column.format(value)).size());
    }
    for (size_t row = 0; row < lines.size(); ++row) lines[row] += fmt::format("{:{}}", cells[row], width + 2);
  }
  for (std::string& line : lines) line.erase(line.find_last_not_of(' ') + 1);
  return fmt::format("\n{}\n", fmt::join(lines, "\n"));
}

}  // namespace feedrelay
