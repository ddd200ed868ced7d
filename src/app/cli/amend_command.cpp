// feedrelay amend: signs new rights for a client's certificates, adds them to network.toml and sends them to the nodes.
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <map>

#include "app/cli/command.h"
#include "app/cli/entry_distribution.h"
#include "app/cli/grant_issuer.h"
#include "app/cli/operator_output.h"
#include "app/cli/time_options.h"
#include "core/security/revocation_list.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/revocation_file.h"
#include "operations/grants/pending_amendment.h"
#include "operations/grants/rights_change.h"

namespace feedrelay {
namespace {

// After this time, an operator may have read the new window numbers, and mean those.
constexpr Duration kMaxRepetitionAge = 1h;

struct AmendOptions {
  std::string config_path;
  std::string target;
  std::optional<std::string> region;
  std::optional<std::string> venue;
  std::optional<std::string> expiry;
  std::optional<std::string> not_before;
  std::optional<std::string> max_subscriptions;
  bool allows_replay = false;
  bool excludes_replay = false;
  bool is_json = false;
  RightsChange change;  // Without the values of the five options above.
};

Result<RightsChange> parse_change(const AmendOptions& options, WallTime now) {
  RightsChange change = options.change;
  if (options.allows_replay || options.excludes_replay) change.allows_replay = options.allows_replay;
  if (options.max_subscriptions)
    change.max_subscriptions = *options.max_subscriptions == "unlimited" ? 0 : std::stoul(*options.max_subscriptions);
  if (options.expiry) {
    const Result<WallTime> expiry = parse_expiry(*options.expiry, now);
    if (!expiry) return tl::unexpected(expiry.error());
    change.expiry = *expiry;
  }
  return parse_time("--not-before", options.not_before, now, change.not_before).map([&] { return change; });
}

bool has_window_numbers(const RightsChange& change) {
  return !change.window_numbers.empty() || !change.removed_window_numbers.empty();
}

// Equal for a command and its repetition. A time such as now+1h means another one each time, so it makes another
// command, unless that would remove something twice, or select another window.
std::string identify_command(const AmendOptions& options, const RightsChange& change) {
  const bool keeps_time_text = has_window_numbers(change) || !change.removed_feeds.empty();
  const auto describe = [](const auto& value) { return value ? nlohmann::json(*value) : nlohmann::json(); };
  const auto describe_time = [&](const std::optional<std::string>& text, std::optional<WallTime> time) {
    return keeps_time_text || !time ? describe(text) : nlohmann::json(to_version(*time));
  };
  return nlohmann::json::array(
             {options.target, describe(change.priority), describe(change.max_subscriptions), change.feeds,
              change.added_feeds, change.removed_feeds, describe_time(options.not_before, change.not_before),
              describe_time(options.expiry, change.expiry), describe(change.allows_replay), change.window_numbers,
              change.selects_all_windows, change.adds_window, change.removed_window_numbers})
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// Why `amendment`, which an earlier run of this command has signed, may differ from what this run names. Else empty.
std::string_view describe_repetition_conflict(const AmendOptions& options, const Revocation& amendment, WallTime now) {
  const auto is_relative = [](const std::optional<std::string>& text) {
    return absl::StartsWithIgnoreCase(text.value_or(""), "now");
  };
  if (is_relative(options.not_before) || is_relative(options.expiry)) return "its times are relative to that run";
  if (has_window_numbers(options.change) && amendment.version < to_version(now - kMaxRepetitionAge))
    return "its window numbers are those from before that run, over an hour ago";
  return {};
}

// The client's certificates that are not revoked, with their amendments.
Result<std::vector<Identity>> select_certificates(const AmendOptions& options, const CertificateStates& states,
                                                  std::span<const GrantRecord> records, WallTime now) {
  const Result<std::string> serial = parse_serial(options.target);
  std::vector<Identity> certificates;
  for (const GrantRecord& record : records) {
    if (!record.is_node && (record.name == options.target || serial == record.serial))
      certificates.push_back(states.get_amended_identity(record));
  }
  if (certificates.empty()) {
    return make_error("`feedrelay grants` lists no client with the name or serial {}{}", quote_text(options.target),
                      serial ? "" : " (names are case-sensitive)");
  }
  std::erase_if(certificates,
                [&](const Identity& identity) { return states.find_state(identity) == CertificateState::kRevoked; });
  if (certificates.empty()) return make_error("\"{}\" is revoked, which is final; issue a new grant", options.target);
  std::erase_if(certificates, [&](const Identity& identity) {
    return options.region.value_or(identity.grant.region) != identity.grant.region ||
           options.venue.value_or(identity.grant.venue) != identity.grant.venue;
  });
  if (certificates.empty()) {
    return make_error("\"{}\" has no grant for {}; a profile names its nodes, so a move needs a new grant",
                      options.target, quote_text(options.region.value_or(options.venue.value_or(""))));
  }
  remove_replaced_certificates(certificates, now);
  const auto is_publisher = [](const Identity& identity) { return get_rights(identity).is_for_publisher; };
  if (std::ranges::any_of(certificates, is_publisher) && !std::ranges::all_of(certificates, is_publisher))
    return make_error("both a venue and a holder are named \"{}\"; pass --venue, --region or a serial", options.target);
  return certificates;
}

struct Revision {
  NetworkConfig config;
  Credentials credentials;  // Holds all signed entries.
  std::vector<Identity> certificates;
  std::vector<Revocation> entries;     // Those that network.toml lacks.
  std::vector<Revocation> amendments;  // Of this command: one for each certificate.
  std::optional<Error> conflict;       // Set if one of them is of an earlier run, and may not be what this one names.
  std::map<std::string, uint64_t> base_versions;  // By serial, as in find_pending_base_version.
};

// An amendment that no node has confirmed may derive from an outdated network.toml. If the nodes have one that it
// lacks, it would undo that one.
void discard_outdated_amendments(const std::string& config_path, std::span<const Revocation> node_entries,
                                 std::vector<Revocation>& entries) {
  for (const Revocation& node_entry : node_entries) {
    const auto is_later = [&](const Revocation& entry) {
      return entry.is_amendment() && entry.get_subject() == node_entry.get_subject() &&
             entry.version > node_entry.version;
    };
    const auto is_outdated = [&](const Revocation& entry) {
      return is_later(entry) && find_pending_base_version(config_path, entry).value_or(UINT64_MAX) < node_entry.version;
    };
    if (std::ranges::none_of(entries, is_outdated) || std::ranges::count(entries, node_entry) > 0) continue;
    spdlog::warn(
        "grant {} has an amendment at the nodes that network.toml lacks, so the unconfirmed changes since are "
        "discarded, and this one is applied to the nodes' rights",
        node_entry.serial);
    std::erase_if(entries, is_later);
  }
}

// `node_entries` count as if network.toml had them.
Result<Revision> load_revision(const AmendOptions& options, const Authority& authority,
                               std::span<const Revocation> node_entries) {
  Result<NetworkConfig> config = load_network_config(options.config_path);
  if (!config) return tl::unexpected(config.error());
  const Result<std::vector<GrantRecord>> records = load_grant_records(options.config_path);
  if (!records) return tl::unexpected(records.error());
  const WallTime now = std::chrono::system_clock::now();
  discard_outdated_amendments(options.config_path, node_entries, config->revocations);
  Revision revision{std::move(*config), issue_operator_credentials(authority, now)};
  const CertificateStates stored_states(revision.config);
  std::ranges::copy_if(node_entries, std::back_inserter(revision.entries),
                       std::bind_front(&RevocationSet::is_new, &stored_states.get_signed_entries()));
  std::ranges::copy(revision.entries, std::back_inserter(revision.config.revocations));
  return add_configured_revocations(revision.credentials, revision.config, options.config_path)
      .and_then([&] { return select_certificates(options, CertificateStates(revision.config), *records, now); })
      .map([&](std::vector<Identity> certificates) {
        revision.certificates = std::move(certificates);
        return std::move(revision);
      });
}

// An amendment holds all rights, so one that starts from an older copy of network.toml would undo those since.
Result<std::vector<Revocation>> fetch_node_entries(const Authority& authority, const Revision& revision) {
  std::vector<std::string> subjects = StateTarget{revision.certificates}.list_subjects();
  for (const Identity& identity : revision.certificates) subjects.push_back(format_amendment_subject(identity.serial));
  return fetch_entries(authority, select_gateways(revision.config.nodes), subjects).map([](FetchedEntries fetched) {
    return std::move(fetched.entries);
  });
}

Result<> sign_change(const AmendOptions& options, const RightsChange& change, const Authority& authority,
                     Revision& revision) {
  const CertificateStates states(revision.config);
  const WallTime now = std::chrono::system_clock::now();
  const uint64_t version = states.choose_amendment_version(revision.certificates, now);
  for (const Identity& identity : revision.certificates) {
    const Revocation* const current = states.get_signed_entries().find_entry(format_amendment_subject(identity.serial));
    revision.base_versions[identity.serial] =
        current != nullptr ? find_pending_base_version(options.config_path, *current).value_or(current->version) : 0;
    if (current != nullptr && is_pending_amendment(options.config_path, *current, identify_command(options, change))) {
      spdlog::warn(
          "grant {} has this change from an unconfirmed run, so it is only sent again; to apply it a second "
          "time, pass {} in place of {}",
          identity.serial, options.target == identity.name ? identity.serial : identity.name, options.target);
      if (const std::string_view cause = describe_repetition_conflict(options, *current, now); !cause.empty()) {
        revision.conflict = Error{fmt::format(
            "grant {} was not changed again: it has the amendment of an earlier run, and {}; check its windows",
            identity.serial, cause)};
      }
      revision.amendments.push_back(*current);
      continue;
    }
    const Result<Revocation> entry =
        apply_rights_change(get_rights(identity), change, now).and_then([&](const Rights& rights) {
          const std::string& venue = identity.grant.venue;
          return (venue.empty() ? Result<std::vector<std::string>>{}
                                : select_venue_feeds(revision.config, venue, rights.windows[0].feeds))
              .and_then([&](const auto&) { return sign_amendment(authority, identity, rights, version); });
        });
    if (!entry) return tl::unexpected(entry.error().add_context(fmt::format("grant {}", identity.serial)));
    revision.entries.push_back(revision.amendments.emplace_back(*entry));
  }
  return revision.credentials.get_revocations().add_entries(revision.entries);
}

Result<> store_revision(const std::string& config_path, const std::string& command, const Revision& revision) {
  for (const Revocation& amendment : revision.amendments) {
    if (Result<> saved =
            save_pending_amendment(config_path, amendment, command, revision.base_versions.at(amendment.serial));
        !saved)
      return saved;
  }
  return revision.entries.empty() ? Result<>{} : store_entries(config_path, revision.entries);
}

ExitStatus distribute_revision(const AmendOptions& options, const std::string& command, const Revision& revision) {
  const RevocationList& list = revision.credentials.get_revocations();
  std::vector<std::string> subjects;
  subjects.reserve(revision.certificates.size());
  for (const Identity& identity : revision.certificates) subjects.push_back(format_amendment_subject(identity.serial));
  const Result<NodeOutcomes> outcomes = send_entries(revision.credentials, revision.config.nodes, subjects);
  if (!outcomes) return report_failure(ExitStatus::kFailure, outcomes.error());
  for (const std::string& subject : subjects) {
    if (std::ranges::count(revision.amendments, list.find_entry(subject)) > 0) continue;
    return report_failure(ExitStatus::kFailure,
                          {"a node has a later amendment, which stays in force; repeat this command"});
  }
  nlohmann::json document = describe_outcomes_as_json(*outcomes);
  for (const Identity& certificate : revision.certificates) {
    const Identity identity = list.get_amended_identity(certificate);
    document["grants"].push_back(describe_identity_as_json(identity));
    if (!options.is_json) fmt::print("{}", describe_identity(identity));
    if (list.is_denied(identity)) spdlog::warn("grant {} stays suspended until `feedrelay resume`", identity.serial);
  }
  if (options.is_json) print_json(document);
  ExitStatus status = report_outcomes(*outcomes, options.is_json || revision.conflict ? "" : kConfirmationText);
  if (revision.conflict) status = report_failure(ExitStatus::kBadUsage, *revision.conflict);
  if (outcomes->at(RevocationClient::Outcome::kConfirmed).empty()) return status;
  // A command that is killed before its result is out will be repeated.
  std::ignore = std::fflush(stdout);
  for (const Revocation& amendment : revision.amendments)
    remove_pending_amendment(options.config_path, amendment, command);
  return status;
}

ExitStatus run_amend(const AmendOptions& options) {
  const Result<RightsChange> change = parse_change(options, std::chrono::system_clock::now());
  if (!change) return report_failure(ExitStatus::kBadUsage, change.error());
  const Result<Authority> authority = load_authority(options.config_path);
  if (!authority) return report_failure(ExitStatus::kBadUsage, authority.error());
  Result<Revision> revision = load_revision(options, *authority, {});
  if (!revision) return report_failure(ExitStatus::kBadUsage, revision.error());
  for (const auto* patterns : {&change->feeds, &change->added_feeds}) {
    if (const Result<> valid = check_feed_patterns(revision->config, *patterns); !valid)
      return report_failure(ExitStatus::kBadUsage, valid.error());
  }
  const Result<std::vector<Revocation>> node_entries = fetch_node_entries(*authority, *revision);
  if (!node_entries) return report_failure(ExitStatus::kFailure, node_entries.error());

  FileDescriptor lock = lock_config_directory(options.config_path);
  revision = load_revision(options, *authority, *node_entries);
  const Result<> is_signed =
      revision.and_then([&](Revision& loaded) { return sign_change(options, *change, *authority, loaded); });
  if (!is_signed) return report_failure_lines(ExitStatus::kBadUsage, is_signed.error());
  const std::string command = identify_command(options, *change);
  if (const Result<> stored = store_revision(options.config_path, command, *revision); !stored)
    return report_failure(ExitStatus::kFailure, stored.error());
  lock = {};
  return distribute_revision(options, command, *revision);
}

void add_change_options(CLI::App& command, AmendOptions& options) {
  RightsChange& change = options.change;
  CLI::App* group = command.add_option_group("Changes")->require_option();
  group->set_help_all_flag();
  // Without allow_extra_args(false), a list would also take NAME.
  const auto add_list = [&](const char* name, auto& values, const char* description) {
    return group->add_option(name, values, description)->delimiter(',')->allow_extra_args(false);
  };
  add_list("--feeds", change.feeds, "Replace the feeds: comma-separated names; * matches any text");
  add_list("--add-feeds", change.added_feeds, "Grant these feeds too");
  add_list("--remove-feeds", change.removed_feeds, "Withdraw these feeds");
  group->add_option("--not-before", options.not_before, "The start, live and recorded: such as 2030-06-11T18:00:00Z");
  group->add_option("--expires", options.expiry, "The end, also after it has passed: 2030-06-11T20:45:00Z, or now+1h");
  CLI::Option* replay = group->add_flag("--replay", options.allows_replay, "Allow replay");
  group->add_flag("--no-replay", options.excludes_replay, "Allow live subscriptions only")->excludes(replay);
  group->add_option("--priority", change.priority, "Higher goes first when capacity is short");
  group->add_option("--max-subscriptions", options.max_subscriptions, "Concurrent subscriptions, or unlimited")
      ->check(CLI::Range(1, 1'000'000) | CLI::IsMember({"unlimited"}));
  add_list("--remove-window", change.removed_window_numbers, "Remove the windows with these numbers");
}

CommandAction define_command(CLI::App& command) {
  auto options = std::make_shared<AmendOptions>();
  command.add_option("--config", options->config_path, "The network.toml to change, with authority.toml beside it")
      ->required();
  command.add_option("NAME", options->target, "A client's name, for all of its current grants, or one serial")
      ->required();
  add_change_options(command, *options);
  CLI::Option* numbers =
      command.add_option("--window", options->change.window_numbers, "Change these windows, numbered as `grants` does")
          ->delimiter(',')
          ->allow_extra_args(false);
  CLI::Option* all = command.add_flag("--all-windows", options->change.selects_all_windows, "Change every window");
  all->excludes(numbers);
  command
      .add_flag("--add-window", options->change.adds_window, "Add a window with --feeds, --not-before and --expires")
      ->excludes(numbers, all);
  command.add_option("--region", options->region, "Only the grants for this region");
  command.add_option("--venue", options->venue, "Only the grants for this venue");
  add_json_flag(command, options->is_json);
  command.footer(
      "What is not named stays as it is. Of several windows, the one in progress changes by default.\n"
      "Takes effect at once, also for running subscriptions. The client keeps its profile.");
  return [options] { return run_amend(*options); };
}

const CommandRegistration kRegistration("amend", "Change a client's feeds, windows, limit or priority", define_command);

}  // namespace
}  // namespace feedrelay
