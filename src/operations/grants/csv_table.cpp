#include "operations/grants/csv_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <iconv.h>

#include <algorithm>
#include <optional>

namespace feedrelay {
namespace {

constexpr size_t kMaxTitleLineCount = 100;

Result<std::string> decode_utf16(std::string input) {
  std::string output(2 * input.size(), '\0');
  char* source = input.data();
  char* target = output.data();
  size_t source_size = input.size();
  size_t free_size = output.size();
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  if (reinterpret_cast<intptr_t>(converter) == -1) return make_system_error("cannot decode UTF-16");
  iconv(converter, &source, &source_size, &target, &free_size);
  iconv_close(converter);
  if (source_size > 0) return make_error("byte {} is not valid UTF-16", input.size() - source_size);
  return output.substr(0, output.size() - free_size);
}

// Lines of the result end in \n.
Result<std::string> decode_text(std::string_view bytes) {
  if (bytes.starts_with("PK\x03\x04") || bytes.starts_with("\xD0\xCF\x11\xE0"))
    return make_error("this is a spreadsheet's own format; save the sheet as CSV");
  const bool is_utf16 = bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF");
  Result<std::string> text = is_utf16 ? decode_utf16(std::string(bytes)) : std::string(bytes);
  if (!text) return text;
  if (text->find('\0') != std::string::npos) return make_error("the file has NUL bytes; save it as CSV in UTF-8");
  // The last four are a byte order mark, a zero-width space, and two no-break spaces.
  return absl::StrReplaceAll(*text, {{"\r\n", "\n"},
                                     {"\r", "\n"},
                                     {"\xEF\xBB\xBF", ""},
                                     {"\xE2\x80\x8B", ""},
                                     {"\xE2\x80\xAF", " "},
                                     {"\xC2\xA0", " "}});
}

class RowReader {
 public:
  RowReader(std::string_view text, char delimiter, size_t line_number)
      : text_(text), delimiter_(delimiter), line_number_(line_number) {}

  bool is_at_end() const { return text_.empty(); }

  Result<CsvRow> read_row() {
    CsvRow row{line_number_};
    for (char separator = delimiter_; separator == delimiter_;) {
      Result<std::string> cell = read_cell();
      if (!cell) return tl::unexpected(cell.error());
      row.cells.emplace_back(absl::StripAsciiWhitespace(*cell));
      separator = text_.empty() ? '\n' : text_.front();
      if (!text_.empty()) text_.remove_prefix(1);
    }
    ++line_number_;
    return row;
  }

 private:
  std::string_view take_text(size_t size) {
    const std::string_view taken = text_.substr(0, size);
    text_.remove_prefix(taken.size());
    line_number_ += static_cast<size_t>(std::ranges::count(taken, '\n'));
    return taken;
  }

  Result<std::string> read_cell() {
    const std::string separators{delimiter_, '\n'};
    take_text(text_.find_first_not_of(' '));
    if (!text_.starts_with('"')) return std::string(take_text(text_.find_first_of(separators)));
    const size_t first_line_number = line_number_;
    std::string cell;
    while (text_.starts_with('"')) {
      const size_t end = text_.find('"', 1);
      if (end == std::string_view::npos)
        return make_error("line {}: a quotation mark opens a cell, and none closes it", first_line_number);
      cell += take_text(end + 1).substr(1, end - 1);
      if (text_.starts_with('"')) cell += '"';
    }
    if (take_text(text_.find_first_of(separators)).find_first_not_of(" \t") != std::string_view::npos)
      return make_error("line {}: text follows the closing quotation mark of a cell", first_line_number);
    return cell;
  }

  std::string_view text_;
  char delimiter_;
  size_t line_number_;
};

size_t count_used_cells(const CsvRow& row) {
  size_t count = row.cells.size();
  while (count > 0 && row.cells[count - 1].empty()) --count;
  return count;
}

// The error values of spreadsheets start with # too, such as #N/A and #REF!, but no space follows.
bool is_comment(const CsvRow& row) {
  const std::string& cell = row.cells.front();
  return cell.starts_with("# ") || (cell == "#" && count_used_cells(row) == 1);
}

Result<CsvTable> read_rows(RowReader reader, CsvRow header, bool has_final_newline) {
  CsvTable table{std::move(header)};
  const size_t column_count = count_used_cells(table.header);
  table.header.cells.resize(column_count);
  while (!reader.is_at_end()) {
    Result<CsvRow> row = reader.read_row();
    if (!row) return tl::unexpected(row.error());
    const size_t used_count = count_used_cells(*row);
    if (used_count == 0 || is_comment(*row)) continue;
    if (used_count == 1 && row->cells.front().starts_with('#')) {
      return make_error("line {}: {} is no valid row; a comment starts with # and a space", row->line_number,
                        quote_text(row->cells.front()));
    }
    if (used_count > column_count) {
      return make_error("line {}: the row has {} cells, and the header {}; put a list of feeds in quotation marks",
                        row->line_number, used_count, column_count);
    }
    if (row->cells.size() < column_count && reader.is_at_end() && !has_final_newline) {
      return make_error("line {}: the file ends after {} of {} cells, so it may be truncated", row->line_number,
                        row->cells.size(), column_count);
    }
    // An omitted cell may be any of them, and an empty one grants the default.
    if (row->cells.size() < column_count) {
      return make_error("line {}: the row has {} cells, and the header {}; keep the delimiters of empty cells",
                        row->line_number, row->cells.size(), column_count);
    }
    row->cells.resize(column_count);
    if (row->cells != table.header.cells) table.rows.push_back(std::move(*row));
  }
  return table;
}

}  // namespace

Result<CsvTable> parse_csv_table(std::string_view bytes, const std::function<bool(const CsvRow&)>& is_header,
                                 std::string_view expected_header) {
  const Result<std::string> text = decode_text(bytes);
  if (!text) return tl::unexpected(text.error());
  std::string_view rest = *text;
  for (size_t line_number = 1; line_number <= kMaxTitleLineCount && !rest.empty(); ++line_number) {
    for (const char delimiter : {',', ';', '\t', '|'}) {
      RowReader reader(rest, delimiter, line_number);
      if (Result<CsvRow> row = reader.read_row(); row && is_header(*row))
        return read_rows(reader, std::move(*row), text->ends_with('\n'));
    }
    rest.remove_prefix(std::min(rest.find('\n'), rest.size() - 1) + 1);
  }
  return make_error("no row is a header; expected {}", expected_header);
}

}  // namespace feedrelay
