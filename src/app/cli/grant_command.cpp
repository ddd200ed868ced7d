// feedrelay grant: issues a client profile.
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "app/cli/command.h"
#include "app/cli/option_checks.h"
#include "app/cli/selection_options.h"
#include "app/cli/srt_grant_issuer.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/grant_record.h"

namespace feedrelay {
namespace {

constexpr std::chrono::days kDefaultLifetime{365};
constexpr std::chrono::years kMaxLifetime{100};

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
  uint32_t priority = 0;
  uint32_t max_subscriptions = 0;
};

Result<WallTime> get_expiry(const GrantOptions& options) {
  const WallTime now = std::chrono::system_clock::now();
  if (!options.expiry) return now + kDefaultLifetime;
  absl::Time expiry;
  if (!absl::ParseTime(absl::RFC3339_full, *options.expiry, &expiry, nullptr)) {
    return make_error("--expires \"{}\" is invalid; expected a time such as 2030-07-20T18:00:00Z", *options.expiry);
  }
  if (expiry <= absl::FromChrono(now) || expiry > absl::FromChrono(now + kMaxLifetime)) {
    return make_error("--expires {} is not within the next {} years", *options.expiry, kMaxLifetime.count());
  }
  return absl::ToChronoTime(expiry);
}

Result<WallTime> get_start_time(const GrantOptions& options, WallTime expiry) {
  std::optional<WallTime> start_time;
  const Result<> parsed = parse_time("--not-before", options.not_before, std::chrono::system_clock::now(), start_time);
  if (!parsed) return tl::unexpected(parsed.error());
  if (start_time >= expiry)
    return make_error("--not-before {} is not before the grant's expiry; pass a later --expires", *options.not_before);
  return start_time.value_or(WallTime{});
}

// Returns a profile without credentials.
Result<Profile> collect_contacts(const NetworkConfig& config, const GrantOptions& options) {
  Profile profile;
  std::string region = options.region;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kIngest && node.venue == options.venue) {
      profile.ingests.push_back({node.name, node.addresses});
      region = node.region;
    } else if (node.role == Role::kGateway && node.region == options.region) {
      profile.gateways.push_back({node.name, node.addresses});
    }
  }
  if (options.venue && profile.ingests.empty()) return make_error("no ingest has venue \"{}\"", *options.venue);
  if (!options.venue && std::none_of(config.nodes.begin(), config.nodes.end(), [&](const NodeConfig& node) {
        return node.role == Role::kEdge && node.region == region;
      })) {
    return make_error("no edge has region \"{}\"", region);
  }
  for (const bool is_local : {true, false}) {
    for (const NodeConfig& node : config.nodes) {
      if (node.role != Role::kArchive || (node.region == region) != is_local) continue;
      profile.archives.push_back({node.name, node.bulk_addresses});
    }
  }
  std::ranges::copy_if(config.revocations, std::back_inserter(profile.revocations), &Revocation::concerns_node);
  return profile;
}

Result<Grant> build_grant(const NetworkConfig& config, const GrantOptions& options) {
  for (const std::string& pattern : options.feeds) {
    if (const Result<> valid = validate_feed_pattern(pattern); !valid) return tl::unexpected(valid.error());
    if (std::none_of(config.feeds.begin(), config.feeds.end(),
                     [&](const FeedConfig& feed) { return matches_feed({pattern}, feed.name); })) {
      spdlog::warn("--feeds \"{}\" matches no feed in {} yet", pattern, options.config_path);
    }
  }
  if (!options.venue) {
    return Grant{
        .subscribe_feeds = options.feeds,
        .replay_feeds = options.excludes_replay || options.is_for_srt ? std::vector<std::string>{} : options.feeds,
        .priority = options.priority,
        .max_subscriptions = options.max_subscriptions,
        .region = options.region};
  }
  Grant grant{.publish_feeds = options.feeds, .venue = *options.venue};
  for (const FeedConfig& feed : config.feeds) {
    if (feed.venue == options.venue) {
      if (options.feeds.empty()) grant.publish_feeds.push_back(feed.name);
    } else if (matches_feed(options.feeds, feed.name)) {
      return make_error("--feeds matches feed \"{}\", which belongs to venue \"{}\"", feed.name, feed.venue);
    }
  }
  if (grant.publish_feeds.empty()) return make_error("venue \"{}\" has no feed; pass --feeds", *options.venue);
  return grant;
}

Result<Profile> issue_profile(const GrantOptions& options) {
  const Result<NetworkConfig> config = load_network_config(options.config_path);
  if (!config) return tl::unexpected(config.error());
  Result<Profile> profile = collect_contacts(*config, options);
  if (!profile) return profile;
  Result<Grant> grant = build_grant(*config, options);
  if (!grant) return tl::unexpected(grant.error());
  const Result<WallTime> expiry = get_expiry(options);
  if (!expiry) return tl::unexpected(expiry.error());
  const Result<WallTime> start_time = get_start_time(options, *expiry);
  if (!start_time) return tl::unexpected(start_time.error());
  grant->is_start_implicit = !options.not_before && !grant->replay_feeds.empty();
  grant->not_before = grant->is_start_implicit ? WallTime{std::chrono::system_clock::now()} : *start_time;
  Identity identity{.name = options.name, .grant = *grant, .expiry = *expiry};
  identity.issue_time = CertificateStates(*config).choose_issue_time(identity, std::chrono::system_clock::now());
  return load_authority(options.config_path)
      .and_then([&](const Authority& authority) { return authority.issue(identity); })
      .map([&](const CredentialsPem& credentials) {
        profile->credentials = credentials;
        return *profile;
      });
}

ExitStatus run_grant(const GrantOptions& options) {
  const Result<Profile> profile =
      check_new_key_path(options.output_path).and_then([&] { return issue_profile(options); });
  if (!profile) return report_failure(ExitStatus::kBadUsage, profile.error());
  const Credentials credentials = Credentials::load(profile->credentials).value();
  if (options.is_for_srt) return issue_srt_grant(options.config_path, credentials, options.output_path);
  const Identity& identity = credentials.get_identity();
  const Result<> saved = save_recorded_key(options.config_path, identity, options.output_path,
                                           [&] { return save_profile(options.output_path, *profile); });
  if (!saved) return report_failure(ExitStatus::kFailure, saved.error());
  fmt::print("{}", describe_identity(identity));
  return ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto options = std::make_shared<GrantOptions>();
  command.add_option("--config", options->config_path, "network.toml, with authority.toml beside it")->required();
  command.add_option("--name", options->name, "The client's name in logs and delivery records")->required();
  command.add_option("--output", options->output_path, "The profile, or the file of URLs, to create")->required();
  CLI::Option* feeds =
      command.add_option("--feeds", options->feeds, "Comma-separated feed names; * matches any text")->delimiter(',');
  command.add_option("--expires", options->expiry, "Such as 2030-07-20T18:00:00Z (default: in 365 days)");
  command.add_option("--not-before", options->not_before,
                     "The start of the rights, live and recorded: such as 2030-06-11T18:00:00Z, or now "
                     "(default: live at once, and no earlier recording; 0 includes all)");

  CLI::App* kind = command.add_option_group("Kind of client")->require_option(1);
  kind->set_help_all_flag();
  kind->add_option("--venue", options->venue, "A venue: publishes its current feeds, or those of --feeds");
  CLI::Option* region =
      kind->add_option("--region", options->region, "A rights-holder: subscribes in this region, and replays")
          ->needs(feeds);
  command.add_flag("--no-replay", options->excludes_replay, "Allow live subscriptions only")->needs(region);
  command.add_flag("--srt", options->is_for_srt, "Write a main and a backup SRT URL in place of a profile; live only")
      ->needs(region);
  command.add_option("--priority", options->priority, "Higher goes first when capacity is short (default: 0)")
      ->needs(region);
  command
      .add_option("--max-subscriptions", options->max_subscriptions, "Concurrent subscriptions (default: unlimited)")
      ->check(CLI::Range(1, 1'000'000))
      ->needs(region);
  command.footer(
      "Prints the grant, and records it in grants/SERIAL.txt for `feedrelay grants`, `suspend` and `revoke`.");
  return [options] { return run_grant(*options); };
}

const CommandRegistration kRegistration("grant", "Write a client profile for a venue or a rights-holder",
                                        define_command);

}  // namespace
}  // namespace feedrelay
