#include "app/cli/selection_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>

#include "app/cli/option_checks.h"
#include "core/base/range_set.h"
#include "media/endpoints/event_writer.h"

namespace feedrelay {
namespace {

// Unix times in milliseconds or finer lie above it, and are refused instead of being taken for the far future.
constexpr absl::Duration kMaxUnixTime = absl::Seconds(100'000'000'000);

// Ten digits can also be YYYYMMDDHH or YYMMDDHHMM. Earlier years are ignored, because every Unix time up to 2033 begins
// with 20 or less.
constexpr int64_t kFirstAmbiguousYear = 2020;
constexpr int64_t kAmbiguousYearCount = 10;  // After the current one.

bool is_decimal(std::string_view text) { return text.find_first_not_of("0123456789.") == std::string::npos; }

// Whether `text`, which is decimal, may be meant as a year, a date, a time of day or an offset.
bool is_ambiguous_number(const std::string& text, WallTime now) {
  if (text.find_first_not_of("0.") == std::string::npos) return false;
  const size_t digit_count = std::min(text.find('.'), text.size());
  if (digit_count <= 8 || text.front() == '0') return true;
  if (text.size() != 10) return false;
  const int64_t last_year = absl::ToCivilYear(absl::FromChrono(now), absl::UTCTimeZone()).year() + kAmbiguousYearCount;
  return std::ranges::any_of(std::array{text + "00", "20" + text}, [&](const std::string& digits) {
    absl::Time time;
    if (!absl::ParseTime("%E4Y%m%d%H%M", digits, &time, nullptr)) return false;
    const int64_t year = absl::ToCivilYear(time, absl::UTCTimeZone()).year();
    return year >= kFirstAmbiguousYear && year <= last_year;
  });
}

std::optional<absl::Time> parse_any_time(const std::string& text, WallTime now) {
  const std::string lower = absl::AsciiStrToLower(text);
  absl::Duration duration;
  if (lower == "now" || (lower.starts_with("now-") && absl::ParseDuration(lower.substr(3), &duration))) {
    return absl::FromChrono(now) + duration;
  }
  if (is_decimal(text)) {
    if (!absl::ParseDuration(text + "s", &duration) || duration > kMaxUnixTime) return std::nullopt;
    return absl::UnixEpoch() + duration;
  }
  absl::Time time;
  for (const char* format : {"%E4Y-%m-%dT%H:%M:%E*S%Ez", "%E4Y-%m-%d %H:%M:%E*S%Ez"}) {
    if (absl::ParseTime(format, absl::AsciiStrToUpper(text), &time, nullptr)) return time;
  }
  return std::nullopt;
}

// Empty unless `text`, which parse_any_time accepts, can be read as two times.
std::string_view describe_ambiguity(const std::string& text, WallTime now) {
  if (is_decimal(text) && is_ambiguous_number(text, now))
    return "it may be Unix seconds, a date or a time of day; write it in RFC 3339 (2027-06-11T18:00:00Z)";
  if (absl::StartsWithIgnoreCase(text, "now-") && text.find('M') != std::string::npos)
    return "M may be minutes or months; write m for minutes, or h for hours";
  return {};
}

template <class Number>
Result<> parse_number(const char* option, const std::optional<std::string>& text, uint64_t maximum,
                      std::optional<Number>& number) {
  if (!text) return {};
  uint64_t value = 0;
  if (!absl::SimpleAtoi(*text, &value) || value > maximum)
    return make_error("{} {} is invalid; expected a number from 0 to {}", option, quote_text(*text), maximum);
  number = Number{value};
  return {};
}

}  // namespace

Result<> parse_time(const char* option, const std::optional<std::string>& text, WallTime now,
                    std::optional<WallTime>& time) {
  if (!text) return {};
  const std::optional<absl::Time> parsed = parse_any_time(*text, now);
  if (!parsed) {
    return make_error(
        "{} {} is not a time; expected RFC 3339 with a zone (2027-06-11T18:00:00Z), Unix seconds, now, or now-90s",
        option, quote_text(*text));
  }
  if (const std::string_view ambiguity = describe_ambiguity(*text, now); !ambiguity.empty())
    return make_error("{} {} is ambiguous: {}", option, quote_text(*text), ambiguity);
  time = WallTime{
      std::clamp(absl::ToChronoNanoseconds(*parsed - absl::UnixEpoch()), Duration{}, kNever.time_since_epoch())};
  return {};
}

void add_selection_options(CLI::App& command, SelectionArguments& arguments) {
  command
      .add_option("--from", arguments.from, "The earliest source timestamp: RFC 3339, Unix seconds, now, or now-90s")
      ->type_name("TIME");
  command.add_option("--to", arguments.to, "End just before this source timestamp")->type_name("TIME");
  command.add_option("--epoch", arguments.epoch, "Only this run of the publisher, as listings and events name it")
      ->type_name("NUMBER");
  command
      .add_option("--first-sequence", arguments.first_sequence, "The first packet; needs --epoch if there are several")
      ->type_name("NUMBER");
  command.add_option("--last-sequence", arguments.last_sequence, "The last packet, inclusive")->type_name("NUMBER");
  command
      .add_option("--timeout", arguments.timeout_seconds,
                  "How long to wait for unreachable archives and missing packets")
      ->type_name("SECONDS")
      ->check(make_range_check(1.0, 86400.0))
      ->capture_default_str();
}

Result<Selection> parse_selection(const std::string& feed, const SelectionArguments& arguments, WallTime now) {
  Selection selection{feed};
  for (const Result<>& parsed :
       {parse_time("--from", arguments.from, now, selection.from), parse_time("--to", arguments.to, now, selection.to),
        parse_number("--epoch", arguments.epoch, std::numeric_limits<uint64_t>::max(), selection.epoch),
        parse_number("--first-sequence", arguments.first_sequence, kEndOfSequences - 1, selection.first_sequence),
        parse_number("--last-sequence", arguments.last_sequence, kEndOfSequences - 1, selection.last_sequence)}) {
    if (!parsed) return tl::unexpected(parsed.error());
  }
  if (selection.from && selection.to && *selection.from >= *selection.to)
    return make_error("--from {} is not before --to {}", *arguments.from, *arguments.to);
  if (selection.last_sequence && selection.first_sequence > selection.last_sequence) {
    return make_error("--first-sequence {} is after --last-sequence {}", *selection.first_sequence,
                      *selection.last_sequence);
  }
  return selection;
}

std::string format_epoch_table(const std::vector<RecordedEpoch>& epochs) {
  static constexpr std::string_view kRow = "{:<16} {:>20} {:<27} {:<27} {:>14} {:>14} {:>9} {}\n";
  std::string table = fmt::format(kRow, "FEED", "EPOCH", "EPOCH_START", "EPOCH_END", "FIRST_SEQUENCE", "LAST_SEQUENCE",
                                  "MISSING", "STATE");
  for (const RecordedEpoch& epoch : epochs) {
    uint64_t missing_count = 0;
    for (const SequenceRange& range : epoch.missing) missing_count += range.get_size();
    table += fmt::format(kRow, epoch.feed, static_cast<uint64_t>(epoch.epoch), format_event_time(epoch.first_timestamp),
                         format_event_time(epoch.last_timestamp), epoch.range.begin, epoch.range.end - 1, missing_count,
                         epoch.is_recording          ? "recording"
                         : epoch.is_time_unconfirmed ? "time_unconfirmed"
                                                     : "ended");
  }
  return table;
}

}  // namespace feedrelay
