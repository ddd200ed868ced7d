// feedrelay prune: deletes what is older than a retention period, of all feeds.
#include <CLI/CLI.hpp>
#include <set>

#include "app/cli/command.h"
#include "app/cli/deletion_setup.h"
#include "app/cli/operator_output.h"
#include "app/cli/option_checks.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

constexpr double kSecondsPerDay = 86'400;

struct PruneArguments {
  std::string config_path;
  double keep_days = 0;
  std::vector<std::string> feed_patterns{"*"};
  bool is_confirmed = false;
  bool is_json = false;
};

// Adds what it selects to `epochs`. A feed that fails does not keep the others from being deleted.
ExitStatus delete_feeds(const DeletionSetup& setup, DeletionOptions options, const std::set<std::string>& feeds,
                        std::vector<RecordedEpoch>& epochs) {
  ExitStatus status = ExitStatus::kSuccess;
  for (const std::string& feed : feeds) {
    options.selection.feed = feed;
    if (const Result<DeletionResult> deleted = setup.run_deletion(options)) {
      epochs.insert(epochs.end(), deleted->epochs.begin(), deleted->epochs.end());
    } else {
      status = report_failure(ExitStatus::kFailure, {fmt::format("feed {}: {}", feed, deleted.error().message)});
    }
  }
  return status;
}

ExitStatus run_prune(const PruneArguments& arguments) {
  for (const std::string& pattern : arguments.feed_patterns) {
    if (const Result<> valid = validate_feed_pattern(pattern); !valid)
      return report_failure(ExitStatus::kBadUsage, {"--feeds: " + valid.error().message});
  }
  const Result<DeletionSetup> setup = DeletionSetup::load(arguments.config_path);
  if (!setup) return report_failure(ExitStatus::kBadUsage, setup.error());
  const Duration period = from_seconds(arguments.keep_days * kSecondsPerDay);
  DeletionOptions options{.selection = {.to = read_wall_clock() - period}, .is_dry_run = true, .min_age = period};
  Result<DeletionResult> survey = setup->run_deletion(options);
  if (!survey) return report_failure(ExitStatus::kFailure, survey.error());
  const auto is_excluded = [&](const std::string& feed) { return !matches_feed(arguments.feed_patterns, feed); };
  std::vector<RecordedEpoch> epochs = survey->epochs;
  std::erase_if(epochs, [&](const RecordedEpoch& epoch) { return is_excluded(epoch.feed); });
  std::set<std::string> feeds = survey->unresolved_feeds;
  if (arguments.is_confirmed) {
    options.is_dry_run = false;
    feeds.merge(survey->unconfirmed_feeds);
    for (const RecordedEpoch& epoch : std::exchange(epochs, {})) feeds.insert(epoch.feed);
  }
  std::erase_if(feeds, is_excluded);
  const ExitStatus status = delete_feeds(*setup, options, feeds, epochs);
  if (arguments.is_json) {
    print_json({{"dry_run", !arguments.is_confirmed}, {"epochs", describe_epochs_as_json(epochs)}});
  } else if (!epochs.empty()) {
    print_deletion(epochs, arguments.is_confirmed);
  } else if (status == ExitStatus::kSuccess) {
    fmt::print("nothing is older than {} days\n", arguments.keep_days);
  }
  return status;
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<PruneArguments>();
  command.add_option("--config", arguments->config_path, "The network.toml, with authority.toml beside it")
      ->type_name("FILE")
      ->required();
  command.add_option("--keep-days", arguments->keep_days, "The retention period; may be fractional")
      ->type_name("DAYS")
      ->check(make_range_check(0.00001, 36500.0))
      ->required();
  command.add_option("--feeds", arguments->feed_patterns, "Only these feeds; * matches any text")
      ->type_name("PATTERN")
      ->delimiter(',');
  command.add_flag("--yes", arguments->is_confirmed, "Delete; without it, only show what is selected");
  add_json_flag(command, arguments->is_json);
  return [arguments] { return run_prune(*arguments); };
}

const CommandRegistration kRegistration("prune", "Delete recordings that are older than a retention period",
                                        define_command);

}  // namespace
}  // namespace feedrelay
