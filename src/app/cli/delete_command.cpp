// feedrelay delete: removes a part of a feed's recording from all archives, for good.
#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/cli/deletion_setup.h"
#include "app/cli/operator_output.h"
#include "app/cli/option_checks.h"
#include "app/cli/selection_options.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

struct DeleteArguments {
  std::string config_path;
  std::string feed;
  SelectionArguments selection;
  bool selects_all = false;
  bool resumes = false;
  bool releases = false;
  bool is_confirmed = false;
  bool is_json = false;
};

Result<Selection> read_selection(const DeleteArguments& arguments) {
  if (const Result<> valid = check_feed_option(arguments.feed); !valid) return tl::unexpected(valid.error());
  const SelectionArguments& bounds = arguments.selection;
  if (arguments.resumes || arguments.releases) {
    if (arguments.resumes == arguments.releases) return make_error("give either --resume or --release");
    if (arguments.selects_all || bounds.from || bounds.to || bounds.first_sequence || bounds.last_sequence)
      return make_error("--resume and --release take their ranges from earlier deletions; only --epoch can limit them");
  } else if (arguments.selects_all == bounds.has_bound()) {
    return make_error("give either --all, or a time range, an epoch or a sequence range");
  }
  return parse_selection(arguments.feed, arguments.selection, read_wall_clock());
}

void print_erasure(const DeleteArguments& arguments, const DeletionResult& result) {
  if (!result.kept_epoch_warnings.empty()) {
    if (!result.epochs.empty()) fmt::print("{}", format_epoch_table(result.epochs));
    fmt::print("{} selected epochs are kept; {}\n", result.kept_epoch_warnings.size(),
               arguments.is_confirmed ? "the rest of the selection is erased" : "repeat with --yes to erase the rest");
  } else if (result.epochs.empty()) {
    fmt::print("nothing of feed {} is recorded in the selected range\n", arguments.feed);
  } else {
    print_deletion(result.epochs, arguments.is_confirmed);
  }
  if (result.epoch_end) {
    fmt::print("{} epoch {} before packet {}\n", arguments.is_confirmed ? "ended" : "--yes also ends",
               static_cast<uint64_t>(result.epoch_end->epoch), result.epoch_end->end);
  }
  if (arguments.is_confirmed && !result.open_problems.empty()) {
    fmt::print("a publisher may still save selected packets; the archives withhold them until `delete --resume`\n");
  }
}

void print_resolution(const DeleteArguments& arguments, const DeletionResult& result) {
  if (!result.epochs.empty()) print_deletion(result.epochs, arguments.is_confirmed);
  if (!result.released_epochs.empty()) {
    fmt::print("{}{}\n", format_epoch_table(result.released_epochs),
               arguments.is_confirmed ? "released" : "nothing was released; repeat with --yes to serve these packets");
  } else if (result.epochs.empty() && result.open_problems.empty()) {
    fmt::print("no packet of feed {} is withheld\n", arguments.feed);
  }
  if (arguments.releases && arguments.is_confirmed) {
    fmt::print("the earlier deletions withhold no further packet of {}\n",
               arguments.selection.epoch ? "this epoch" : "this feed");
  }
}

nlohmann::json describe_result_as_json(const DeleteArguments& arguments, const DeletionResult& result) {
  nlohmann::json document{{"dry_run", !arguments.is_confirmed},
                          {"epochs", describe_epochs_as_json(result.epochs)},
                          {"released_epochs", describe_epochs_as_json(result.released_epochs)},
                          {"ended_epoch", nullptr},
                          {"kept_epochs", result.kept_epoch_warnings},
                          {"open_problems", result.open_problems}};
  if (const std::optional<StreamPosition>& end = result.epoch_end)
    document["ended_epoch"] = {{"epoch", static_cast<uint64_t>(end->epoch)}, {"end_sequence", end->end}};
  return document;
}

ExitStatus run_delete(const DeleteArguments& arguments) {
  const Result<Selection> selection = read_selection(arguments);
  if (!selection) return report_failure(ExitStatus::kBadUsage, selection.error());
  const Result<DeletionSetup> setup = DeletionSetup::load(arguments.config_path);
  if (!setup) return report_failure(ExitStatus::kBadUsage, setup.error());
  const Result<DeletionResult> result =
      setup->run_deletion({.selection = *selection,
                           .is_dry_run = !arguments.is_confirmed,
                           .timeout = from_seconds(arguments.selection.timeout_seconds),
                           .action = arguments.resumes    ? DeletionAction::kResume
                                     : arguments.releases ? DeletionAction::kRelease
                                                          : DeletionAction::kErase});
  if (!result) return report_failure(ExitStatus::kFailure, result.error());
  if (arguments.is_json) {
    print_json(describe_result_as_json(arguments, *result));
  } else {
    arguments.resumes || arguments.releases ? print_resolution(arguments, *result) : print_erasure(arguments, *result);
  }
  return arguments.is_confirmed && !result->open_problems.empty() ? ExitStatus::kIncompleteReplay
                                                                  : ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<DeleteArguments>();
  command.add_option("--config", arguments->config_path, "The network.toml, with authority.toml beside it")
      ->type_name("FILE")
      ->required();
  command.add_option("--feed", arguments->feed, "The feed whose recording to delete")->type_name("NAME")->required();
  add_selection_options(command, arguments->selection);
  command.add_flag("--all", arguments->selects_all, "Select all that is recorded of the feed");
  command.add_flag("--resume", arguments->resumes,
                   "Erase the packets that have arrived after the deletion of their times");
  command.add_flag("--release", arguments->releases, "Serve such packets instead, also those that arrive in future");
  command.add_flag("--yes", arguments->is_confirmed, "Delete; without it, only show what is selected");
  add_json_flag(command, arguments->is_json);
  return [arguments] { return run_delete(*arguments); };
}

const CommandRegistration kRegistration("delete", "Delete a recording from all archives", define_command);

}  // namespace
}  // namespace feedrelay
