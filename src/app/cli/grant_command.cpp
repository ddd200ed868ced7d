// feedrelay grant: issues a client profile, or imports many.
#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/cli/grant_import.h"
#include "app/cli/grant_issuer.h"
#include "app/cli/operator_output.h"
#include "app/cli/option_checks.h"
#include "app/cli/srt_grant_issuer.h"
#include "app/cli/time_options.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/grant_record.h"
#include "operations/grants/rights_change.h"

namespace feedrelay {
namespace {

struct GrantOptions {
  std::string config_path;
  std::string output_path;
  std::string name;
  std::optional<std::string> venue;
  std::string region;
  std::vector<std::string> feeds;
  std::optional<std::string> expiry;
  std::optional<std::string> not_before;
  bool excludes_replay = false;
  bool is_for_srt = false;
  bool is_json = false;
  uint32_t priority = 0;
  uint32_t max_subscriptions = 0;
};

Result<RightsWindow> build_window(const NetworkConfig& config, const GrantOptions& options, WallTime now) {
  if (const Result<> valid = check_feed_patterns(config, options.feeds); !valid) return tl::unexpected(valid.error());
  const Result<std::vector<std::string>> feeds =
      options.venue ? select_venue_feeds(config, *options.venue, options.feeds) : options.feeds;
  if (!feeds) return tl::unexpected(feeds.error());
  const Result<WallTime> expiry = options.expiry ? parse_expiry(*options.expiry, now) : now + kDefaultGrantLifetime;
  if (!expiry) return tl::unexpected(expiry.error());
  std::optional<WallTime> start_time;
  if (const Result<> parsed = parse_time("--not-before", options.not_before, now, start_time); !parsed)
    return tl::unexpected(parsed.error());
  if (start_time >= *expiry)
    return make_error("--not-before {} is not before the grant's expiry; pass a later --expires", *options.not_before);
  if (start_time > kLatestEncodedTime) {
    return make_error("--not-before {} is after {}, the latest start in a certificate; use --import, or `amend`",
                      *options.not_before, format_record_time(kLatestEncodedTime));
  }
  const bool allows_replay = !options.venue && !options.excludes_replay && !options.is_for_srt;
  const bool is_start_implicit = !start_time && allows_replay;
  RightsWindow window{*feeds, is_start_implicit ? now : WallTime{}, *expiry, allows_replay, is_start_implicit};
  if (start_time) set_window_start(window, *start_time);
  return window;
}

Result<Profile> issue_profile(const GrantOptions& options, const NetworkConfig& config, const Authority& authority) {
  Result<Profile> profile = collect_contacts(config, options.region, options.venue);
  if (!profile) return profile;
  const WallTime now = std::chrono::system_clock::now();
  return build_window(config, options, now)
      .and_then([&](const RightsWindow& window) {
        const Rights rights{{window}, options.venue.has_value(), options.priority, options.max_subscriptions};
        Identity identity = create_client_identity(options.name, options.region, options.venue, rights);
        identity.issue_time = CertificateStates(config).choose_issue_time(identity, now);
        return authority.issue(identity);
      })
      .map([&](const CredentialsPem& credentials) {
        profile->credentials = credentials;
        return *profile;
      });
}

ExitStatus run_grant(const GrantOptions& options) {
  if (!options.venue && options.region.empty())
    return report_failure(ExitStatus::kBadUsage, {"Exactly 1 option of --venue and --region is required"});
  const Result<NetworkConfig> config =
      check_new_key_path(options.output_path).and_then([&] { return load_network_config(options.config_path); });
  if (!config) return report_failure(ExitStatus::kBadUsage, config.error());
  const Result<Authority> authority = load_authority(options.config_path);
  if (!authority) return report_failure(ExitStatus::kBadUsage, authority.error());
  const Result<Profile> profile = issue_profile(options, *config, *authority);
  if (!profile) return report_failure(ExitStatus::kBadUsage, profile.error());
  const Credentials credentials = Credentials::load(profile->credentials).value();
  const Identity& identity = credentials.get_identity();
  if (options.is_for_srt) {
    const ExitStatus status =
        issue_srt_grant(options.config_path, *config, *authority, credentials, options.output_path);
    if (status != ExitStatus::kSuccess) return status;
  } else if (const Result<> saved = save_recorded_key(options.config_path, identity, options.output_path,
                                                      [&] { return save_profile(options.output_path, *profile); });
             !saved) {
    return report_failure(ExitStatus::kFailure, saved.error());
  }
  print_identity(identity, options.is_json);
  return ExitStatus::kSuccess;
}

// Returns --name, which all the others need.
CLI::Option* add_grant_options(CLI::App& command, CLI::App& source, GrantOptions& options) {
  CLI::Option* name = source.add_option("--name", options.name, "The client's name in logs and delivery records");
  const auto add_option = [&](const char* option, auto& value, const char* description) {
    return command.add_option(option, value, description)->needs(name);
  };
  name->needs(add_option("--output", options.output_path, "The profile, or the file of URLs, to create"));
  CLI::Option* feeds =
      add_option("--feeds", options.feeds, "Comma-separated feed names; * matches any text")->delimiter(',');
  add_option("--expires", options.expiry, "Such as 2030-07-20T18:00:00Z or now+12h (default: in 365 days)");
  add_option("--not-before", options.not_before,
             "The start of the rights, live and recorded: such as 2030-06-11T18:00:00Z, or now "
             "(default: live at once, and no earlier recording; 0 includes all)");
  CLI::Option* venue =
      add_option("--venue", options.venue, "A venue: publishes its current feeds, or those of --feeds");
  CLI::Option* region =
      add_option("--region", options.region, "A rights-holder: subscribes in this region, and replays")
          ->needs(feeds)
          ->excludes(venue);
  command.add_flag("--no-replay", options.excludes_replay, "Allow live subscriptions only")->needs(region);
  command.add_flag("--srt", options.is_for_srt, "Write a main and a backup SRT URL in place of a profile; live only")
      ->needs(region);
  add_option("--priority", options.priority, "Higher goes first when capacity is short (default: 0)")->needs(region);
  add_option("--max-subscriptions", options.max_subscriptions, "Concurrent subscriptions (default: unlimited)")
      ->check(CLI::Range(1, 1'000'000))
      ->needs(region);
  return name;
}

void add_import_options(CLI::App& command, CLI::App& source, ImportOptions& options) {
  CLI::Option* file = source.add_option(
      "--import", options.csv_path,
      "A CSV file with one row per holder, package and window, and columns named like the options above");
  const auto add_option = [&](const char* option, auto& value, const char* description) {
    return command.add_option(option, value, description)->needs(file)->group("Import");
  };
  file->needs(add_option("--output-dir", options.output_directory, "Receives NAME.toml for each new holder"));
  add_option("--time-zone", options.time_zone, "Of the times that name none: UTC, +02:00 or Europe/Paris");
  add_option("--date-order", options.date_order, "How to read 06/11/2027")->check(CLI::IsMember({"dmy", "mdy"}));
  command.add_flag("--dry-run", options.is_dry_run, "Check the file, and only show what would change")
      ->needs(file)
      ->group("Import");
}

CommandAction define_command(CLI::App& command) {
  auto options = std::make_shared<GrantOptions>();
  auto import_options = std::make_shared<ImportOptions>();
  command.add_option("--config", options->config_path, "network.toml, with authority.toml beside it")->required();
  CLI::App* source = command.add_option_group("One client or many")->require_option(1);
  source->set_help_all_flag();
  const CLI::Option* name = add_grant_options(command, *source, *options);
  add_import_options(command, *source, *import_options);
  add_json_flag(command, options->is_json);
  command.footer(
      "Prints the grant, and records it in grants/SERIAL.txt for `feedrelay grants`, `amend` and `revoke`.\n"
      "An import amends the holders that have a grant already. If any row is faulty, it changes nothing.");
  return [options, import_options, name] {
    if (name->count() > 0) return run_grant(*options);
    import_options->config_path = options->config_path;
    import_options->is_json = options->is_json;
    return run_import(*import_options);
  };
}

const CommandRegistration kRegistration("grant", "Write a client profile for a venue or a rights-holder",
                                        define_command);

}  // namespace
}  // namespace feedrelay
