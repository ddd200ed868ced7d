#include "records/record_coverage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace feedrelay {
namespace {

constexpr std::string_view kTrailerPrefix = "delivery records are complete until ";
// Two numbers of 64 bits, each with a space.
constexpr size_t kMaxTrailerBytes = kTrailerPrefix.size() + 42 + kMaxNameBytes;

}  // namespace

std::string format_coverage_trailer(const RecordCoverage& coverage) {
  if (coverage == RecordCoverage{}) return "";
  return fmt::format("{}{} {} {}", kTrailerPrefix, coverage.received_time.time_since_epoch() / 1ns,
                     coverage.copied_time.time_since_epoch() / 1ns, coverage.pending_source);
}

RecordCoverage take_coverage_trailer(std::string_view& body) {
  const size_t offset = body.find(kTrailerPrefix, body.size() - std::min(body.size(), kMaxTrailerBytes));
  if (offset == std::string_view::npos) return {};
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(body.substr(offset + kTrailerPrefix.size())), absl::MaxSplits(' ', 2));
  int64_t received_ns = 0;
  int64_t copied_ns = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &received_ns) || !absl::SimpleAtoi(fields[1], &copied_ns))
    return {};
  body = body.substr(0, offset);
  return {WallTime{received_ns * 1ns}, WallTime{copied_ns * 1ns}, fields[2]};
}

}  // namespace feedrelay
