#include "app/cli/selection_options.h"

#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>

#include "app/cli/option_checks.h"
#include "app/cli/time_options.h"
#include "core/base/range_set.h"
#include "media/endpoints/event_writer.h"

namespace feedrelay {
namespace {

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
       {parse_time_bound("--from", arguments.from, now, selection.from),
        parse_time_bound("--to", arguments.to, now, selection.to),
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
