// feedrelay delete: removes a part of a feed's recording from all archives, for good.
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/deletion_setup.h"
#include "cli/option_checks.h"
#include "cli/selection_options.h"
#include "runtime/clock.h"

namespace feedrelay {
namespace {

struct DeleteArguments {
  std::string config_path;
  std::string feed;
  SelectionArguments selection;
  bool selects_all = false;
  bool is_confirmed = false;
};

Result<Selection> read_selection(const DeleteArguments& arguments) {
  if (const Result<> valid = check_feed_option(arguments.feed); !valid) return tl::unexpected(valid.error());
  if (arguments.selects_all == arguments.selection.has_bound())
    return make_error("give either --all, or a time range, an epoch or a sequence range");
  return parse_selection(arguments.feed, arguments.selection, read_wall_clock());
}

ExitStatus run_delete(const DeleteArguments& arguments) {
  const Result<Selection> selection = read_selection(arguments);
  if (!selection) return report_failure(ExitStatus::kBadUsage, selection.error());
  const Result<DeletionSetup> setup = DeletionSetup::load(arguments.config_path);
  if (!setup) return report_failure(ExitStatus::kBadUsage, setup.error());
  const Result<DeletionResult> result =
      setup->run_deletion({*selection, {}, !arguments.is_confirmed, from_seconds(arguments.selection.timeout_seconds)});
  if (!result) return report_failure(ExitStatus::kFailure, result.error());
  if (!result->kept_epoch_warnings.empty()) {
    if (!result->epochs.empty()) fmt::print("{}", format_epoch_table(result->epochs));
    fmt::print("{} selected epochs are kept; {}\n", result->kept_epoch_warnings.size(),
               arguments.is_confirmed ? "the rest of the selection is erased" : "repeat with --yes to erase the rest");
  } else if (result->epochs.empty()) {
    fmt::print("nothing of feed {} is recorded in the selected range\n", arguments.feed);
  } else if (arguments.is_confirmed && !result->spool_warnings.empty()) {
    fmt::print("{}these packets are erased, but a publisher may still save others; see the warnings\n",
               format_epoch_table(result->epochs));
  } else {
    print_deletion(result->epochs, arguments.is_confirmed);
  }
  return ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<DeleteArguments>();
  command.add_option("--config", arguments->config_path, "The network.toml, with authority.toml beside it")
      ->type_name("FILE")
      ->required();
  command.add_option("--feed", arguments->feed, "The feed whose recording to delete")->type_name("NAME")->required();
  add_selection_options(command, arguments->selection);
  command.add_flag("--all", arguments->selects_all, "Select all that is recorded of the feed");
  command.add_flag("--yes", arguments->is_confirmed, "Delete; without it, only show what is selected");
  return [arguments] { return run_delete(*arguments); };
}

const CommandRegistration kRegistration("delete", "Delete a recording from all archives", define_command);

}  // namespace
}  // namespace feedrelay
