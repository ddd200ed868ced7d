// Tables for a terminal, from arrays of JSON objects.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace feedrelay {

// Replaces control characters. The elements of an array are separated by spaces.
std::string format_cell(const nlohmann::json& value);

struct Column {
  const char* title;
  const char* key;
  std::string (*format)(const nlohmann::json& value) = format_cell;
};

// Starts with an empty line. Empty if `items` is.
std::string format_table(const std::vector<Column>& columns, const nlohmann::json& items);

}  // namespace feedrelay
