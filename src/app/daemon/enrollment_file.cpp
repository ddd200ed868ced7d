#include "app/daemon/enrollment_file.h"

#include <fstream>

#include "core/base/limited_log.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

std::string format_line(const Identity& edge) { return edge.token.value().serial + " " + edge.name; }

}  // namespace

EnrollmentFile::EnrollmentFile(std::filesystem::path path) : path_(std::move(path)) {
  if (std::error_code error; !is_regular_file(path_, error)) return;
  std::ifstream file(path_);
  size_t line_count = 0;
  bool has_partial_line = false;
  for (std::string line; std::getline(file, line); ++line_count) {
    has_partial_line = file.eof();
    add_line(line);
  }
  if (!file.eof()) {
    spdlog::warn("cannot read {}: {}", path_.string(), describe_errno());
  } else if (has_partial_line || line_count > lines_.size()) {
    std::string text;
    for (const auto& line : order_) text += *line + "\n";
    if (const Result<> written = replace_text_file(path_, text); !written) spdlog::warn("{}", written.error().message);
  }
}

void EnrollmentFile::add_edge(const Identity& edge) {
  const std::string line = format_line(edge);
  if (!add_line(line) || std::ofstream(path_, std::ios::app) << line << '\n' << std::flush) return;
  log_limited(spdlog::level::warn, "cannot append to {}: {}; set STATE_DIRECTORY to a writable directory",
              path_.string(), describe_errno());
}

bool EnrollmentFile::has_edge(const Identity& edge) const { return lines_.contains(format_line(edge)); }

bool EnrollmentFile::add_line(const std::string& line) {
  const auto [position, is_new] = lines_.insert(line);
  if (is_new) order_.push_back(position);
  if (order_.size() > kMaxEdgeCount) {
    lines_.erase(order_.front());
    order_.pop_front();
  }
  return is_new;
}

}  // namespace feedrelay
