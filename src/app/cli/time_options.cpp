#include "app/cli/time_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>

#include "core/security/rights.h"

namespace feedrelay {
namespace {

constexpr int kLastYear = 2199;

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
  const bool has_offset = lower.starts_with("now-") || lower.starts_with("now+");
  if (lower == "now" || (has_offset && absl::ParseDuration(lower.substr(3), &duration))) {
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
  if (absl::StartsWithIgnoreCase(text, "now") && text.find('M') != std::string::npos)
    return "M may be minutes or months; write m for minutes, or h for hours";
  return {};
}

Result<absl::Time> parse_option_value(const char* option, const std::string& text, WallTime now) {
  const std::optional<absl::Time> time = parse_any_time(text, now);
  if (!time) {
    return make_error(
        "{} {} is not a time; expected a time such as 2030-06-11T18:00:00Z (RFC 3339 with a zone), Unix seconds, now, "
        "now-90s or now+12h",
        option, quote_text(text));
  }
  if (const std::string_view ambiguity = describe_ambiguity(text, now); !ambiguity.empty())
    return make_error("{} {} is ambiguous: {}", option, quote_text(text), ambiguity);
  return *time;
}

}  // namespace

Result<> parse_time(const char* option, const std::optional<std::string>& text, WallTime now,
                    std::optional<WallTime>& time) {
  if (!text) return {};
  return parse_option_value(option, *text, now).and_then([&](absl::Time parsed) -> Result<> {
    if (parsed < absl::UnixEpoch() || absl::ToCivilYear(parsed, absl::UTCTimeZone()).year() > kLastYear)
      return make_error("{} {} is not in the years 1970 to {}", option, quote_text(*text), kLastYear);
    time = absl::ToChronoTime(parsed);
    return {};
  });
}

Result<> parse_time_bound(const char* option, const std::optional<std::string>& text, WallTime now,
                          std::optional<WallTime>& time) {
  if (!text) return {};
  return parse_option_value(option, *text, now).map([&](absl::Time parsed) {
    time = absl::ToChronoTime(std::clamp(parsed, absl::UnixEpoch(), absl::FromChrono(kLatestEncodedTime)));
  });
}

Result<WallTime> parse_expiry(const std::string& text, WallTime now) {
  return parse_option_value("--expires", text, now).and_then([&](absl::Time expiry) -> Result<WallTime> {
    const bool is_past = expiry <= absl::FromChrono(now);
    if (!is_past && expiry <= absl::FromChrono(now + kMaxGrantLifetime)) return absl::ToChronoTime(expiry);
    return make_error("--expires {} is {}not within the next {} years", text, is_past ? "in the past, and " : "",
                      kMaxGrantLifetime.count());
  });
}

}  // namespace feedrelay
