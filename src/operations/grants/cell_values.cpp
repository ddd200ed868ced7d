#include "operations/grants/cell_values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <regex>

namespace feedrelay {
namespace {

// Also bounds the recursion of std::regex.
constexpr size_t kMaxValueBytes = 80;
constexpr int kFirstYear = 1970;
constexpr int kLastYear = 2199;
constexpr std::array<std::string_view, 12> kMonthNames{"JANUARY",   "FEBRUARY", "MARCH",    "APRIL",
                                                       "MAY",       "JUNE",     "JULY",     "AUGUST",
                                                       "SEPTEMBER", "OCTOBER",  "NOVEMBER", "DECEMBER"};

int to_integer(const std::string& digits) {
  int value = 0;
  return absl::SimpleAtoi(digits, &value) ? value : 0;
}

// 0 unless `text` is the start of an English month's name.
int find_month(const std::string& text) {
  const auto* const month = std::ranges::find_if(
      kMonthNames, [&](std::string_view name) { return text.size() >= 3 && name.starts_with(text); });
  return month == kMonthNames.end() ? 0 : static_cast<int>(month - kMonthNames.begin()) + 1;
}

struct Date {
  int year = 0;
  int month = 0;
  int day = 0;
};

// `separator` follows the first of `fields`.
Result<Date> order_date_fields(const std::array<std::string, 3>& fields, char separator, DateOrder order) {
  const auto [first, second, third] = std::array{to_integer(fields[0]), to_integer(fields[1]), to_integer(fields[2])};
  const int second_month = find_month(fields[1]);
  if (fields[0].size() == 4 && first > 0) return Date{first, second_month > 0 ? second_month : second, third};
  const int year = fields[2].size() == 2 ? 2000 + third : third;
  if (second_month > 0) return Date{year, second_month, first};
  if (const int month = find_month(fields[0]); month > 0) return Date{year, month, second};
  // With a year of two digits, the first field could be the year too.
  if (order == DateOrder::kUnknown && (fields[2].size() == 4 || separator == '.')) {
    if (separator == '.' || first > 12 || first == second) order = DateOrder::kDayFirst;
    if (separator != '.' && second > 12) order = DateOrder::kMonthFirst;
  }
  if (order == DateOrder::kUnknown)
    return make_error("the order of day and month is ambiguous; write 2027-06-11, or pass --date-order dmy or mdy");
  return order == DateOrder::kDayFirst ? Date{year, second, first} : Date{year, first, second};
}

Result<WallTime> to_wall_time(absl::CivilSecond civil_time, const std::optional<absl::TimeZone>& zone) {
  if (!zone) return make_error("it names no time zone; add Z or an offset, or pass --time-zone, such as Europe/Paris");
  const absl::TimeZone::TimeInfo time = zone->At(civil_time);
  if (time.kind != absl::TimeZone::TimeInfo::UNIQUE)
    return make_error("a change of daylight saving time skips or repeats it in {}; add an offset", zone->name());
  return std::max(WallTime{absl::ToChronoTime(time.pre)}, WallTime{});
}

}  // namespace

Result<absl::TimeZone> parse_time_zone(const std::string& text) {
  static const std::regex offset_pattern(R"((?:UTC|GMT|Z)?\s*(?:([+-])(\d\d?):?([0-5]\d)?)?)", std::regex::icase);
  if (std::smatch match; !text.empty() && text.size() <= kMaxValueBytes &&
                         std::regex_match(text, match, offset_pattern) && to_integer(match[2]) <= 14)
    return absl::FixedTimeZone((match[1] == "-" ? -60 : 60) * (60 * to_integer(match[2]) + to_integer(match[3])));
  // An abbreviation may mean several zones, and a name with a dot or a leading slash would be read as a path.
  const bool is_name = text.find('/') != std::string::npos && absl::ascii_isalpha(static_cast<uint8_t>(text[0])) &&
                       text.find_first_of(".:") == std::string::npos;
  if (absl::TimeZone zone; is_name && absl::LoadTimeZone(text, &zone)) return zone;
  return make_error("time zone {} is unknown; expected UTC, an offset such as +02:00, or a name such as Europe/Paris",
                    quote_text(text));
}

Result<WallTime> parse_cell_time(const std::string& text, const TimeConventions& conventions, bool allows_date_alone) {
  // Groups: a weekday is skipped; 1, 3 and 4 are the date, 5 to 8 the time, 9 is AM or PM, and 10 the zone.
  static const std::regex time_pattern(
      R"((?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*,? +)?(\d{1,4}|[A-Z]{3,9})([-/. ]) ?(\d\d?|[A-Z]{3,9})[-/., ] ?)"
      R"((\d{4}|\d\d?)(?:(?:T|,? +)(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d+))?)? *([AP]M)?)? *(Z|UTC.*|GMT.*|[+-].*)?)");
  if (allows_date_alone && text == "0") return WallTime{};
  // Ten digits that start with 1 are the years 2001 to 2033, and no date.
  if (int64_t seconds = 0; text.size() == 10 && text[0] == '1' && absl::SimpleAtoi(text, &seconds))
    return WallTime{std::chrono::seconds(seconds)};
  const std::string upper = absl::AsciiStrToUpper(text);
  std::smatch match;
  if (text.size() > kMaxValueBytes || !std::regex_match(upper, match, time_pattern))
    return make_error("expected a date and a time, such as 2027-06-11T18:00:00Z or 2027-06-11 20:00 +02:00");
  const Result<Date> date =
      order_date_fields({match[1], match[3], match[4]}, match.str(2).front(), conventions.date_order);
  if (!date) return tl::unexpected(date.error());
  if (!match[5].matched && !allows_date_alone)
    return make_error("it may mean the start or the end of that day; add a time of day");
  int hour = to_integer(match[5]);
  const int minute = to_integer(match[6]);
  const int second = to_integer(match[7]);
  const bool is_valid_hour = match[9].matched ? hour >= 1 && hour <= 12 : hour * 3600 + minute * 60 + second <= 86400;
  if (match[9].matched) hour = hour % 12 + (match[9] == "PM" ? 12 : 0);
  const absl::CivilDay day(date->year, date->month, date->day);
  if (day.month() != date->month || day.day() != date->day || !is_valid_hour || minute > 59 || second > 59)
    return make_error("there is no such date or time of day");
  if (date->year < kFirstYear || date->year > kLastYear)
    return make_error("expected a year from {} to {}", kFirstYear, kLastYear);
  std::optional<absl::TimeZone> zone = conventions.zone;
  if (match[10].matched) {
    const Result<absl::TimeZone> named_zone = parse_time_zone(match[10]);
    if (!named_zone) return tl::unexpected(named_zone.error());
    zone = *named_zone;
  }
  const std::chrono::milliseconds fraction(to_integer((match.str(8) + "000").substr(0, 3)));
  return to_wall_time(absl::CivilSecond(date->year, date->month, date->day, hour, minute, second), zone)
      .map([&](WallTime time) { return time + fraction; });
}

bool is_like_time(const std::string& text) {
  static const std::regex date_pattern(R"(^\d{1,4}[-/.]\d\d?[-/.]\d{1,4})");
  return std::regex_search(text.substr(0, kMaxValueBytes), date_pattern);
}

Result<bool> parse_cell_flag(const std::string& text) {
  const std::string lower = absl::AsciiStrToLower(text);
  const auto is_any_of = [&](std::initializer_list<std::string_view> words) {
    return std::ranges::count(words, lower) > 0;
  };
  // Spreadsheets write TRUE and FALSE in their own language.
  if (is_any_of({"yes", "y", "x", "1", "true", "wahr", "vrai", "verdadero", "verdadeiro", "vero"})) return true;
  if (is_any_of({"no", "n", "-", "0", "false", "falsch", "faux", "falso"})) return false;
  return make_error("expected yes or no");
}

Result<uint32_t> parse_cell_count(const std::string& text, uint32_t minimum, uint32_t maximum) {
  // Three zeros after the separator may be thousands.
  static const std::regex count_pattern(R"(\+?(\d+)(?:[.,]00?)?)");
  std::smatch match;
  if (uint32_t count = 0; text.size() <= kMaxValueBytes && std::regex_match(text, match, count_pattern) &&
                          absl::SimpleAtoi(match.str(1), &count) && count >= minimum && count <= maximum)
    return count;
  return make_error("expected a whole number from {} to {}, without a thousands separator", minimum, maximum);
}

std::vector<std::string> split_cell_list(const std::string& text) {
  return absl::StrSplit(text, absl::ByAnyChar(",;| \t\n"), absl::SkipEmpty());
}

}  // namespace feedrelay
