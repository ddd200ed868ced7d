// Reads CSV (RFC 4180) as spreadsheets save it.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/error.h"

namespace feedrelay {

struct CsvRow {
  size_t line_number = 0;          // Of its first line, from 1.
  std::vector<std::string> cells;  // Without surrounding white space.
};

struct CsvTable {
  CsvRow header;
  // Without empty rows, comments that start with # and a space, and repetitions of the header. Each is as long as the
  // header.
  std::vector<CsvRow> rows;
};

// The header is the first row that `is_header` accepts with a comma, semicolon, tab or bar as the delimiter. `bytes`
// are UTF-16 after such a byte order mark, and otherwise any superset of ASCII. An error starts with its line.
Result<CsvTable> parse_csv_table(std::string_view bytes, const std::function<bool(const CsvRow&)>& is_header,
                                 std::string_view expected_header);

}  // namespace feedrelay
