// feedrelay token: issues a join token for edges.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>

#include "app/cli/command.h"
#include "app/cli/option_checks.h"
#include "app/cli/time_options.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/join_files.h"

namespace feedrelay {
namespace {

constexpr uint32_t kMaxEdgeCount = 10'000;

struct TokenOptions {
  std::string config_path;
  std::string output_path;
  std::string region;
  std::optional<std::string> name;
  std::string expiry;
  uint32_t count = 0;
  bool is_json = false;
};

// In Unix seconds, rounded up.
Result<uint32_t> parse_token_expiry(const std::string& text, WallTime now) {
  return parse_expiry(text, now).and_then([&](WallTime expiry) -> Result<uint32_t> {
    const int64_t seconds = std::chrono::ceil<std::chrono::seconds>(expiry.time_since_epoch()).count();
    if (seconds > std::numeric_limits<uint32_t>::max())
      return make_error("--expires {} is not before the year 2106", text);
    return static_cast<uint32_t>(seconds);
  });
}

// `revoke` selects all certificates of a name, so a token must not share one with a node or a client.
Result<> check_token_name(const std::string& name, const NetworkConfig& config, const std::string& config_path) {
  return load_grant_records(config_path).and_then([&](const std::vector<GrantRecord>& records) -> Result<> {
    const auto is_other_kind = [&](const GrantRecord& record) { return record.name == name && !record.is_token; };
    if (config.find_node(name) == nullptr && std::ranges::none_of(records, is_other_kind)) return {};
    return make_error("a node or a client is named {}; pass another --name", quote_text(name));
  });
}

Result<TokenFile> issue_token_file(const TokenOptions& options) {
  const Result<NetworkConfig> config = load_network_config(options.config_path);
  if (!config) return tl::unexpected(config.error());
  TokenFile file{.gateways = list_gateways(*config, options.region)};
  if (file.gateways.empty())
    return make_error("no gateway has region {} (names are case-sensitive)", quote_text(options.region));
  std::ranges::copy_if(config->revocations, std::back_inserter(file.revocations), &Revocation::concerns_node);
  const WallTime now = std::chrono::system_clock::now();
  const Result<uint32_t> expiry = parse_token_expiry(options.expiry, now);
  if (!expiry) return tl::unexpected(expiry.error());
  JoinTerms terms{.name = options.name.value_or(("join-" + options.region).substr(0, kMaxTokenNameBytes)),
                  .region = options.region,
                  .max_edge_count = options.count,
                  .expiry_seconds = *expiry};
  const WallTime issue_time = CertificateStates(*config).choose_issue_time(make_token_identity(terms), now);
  terms.issue_seconds = static_cast<uint32_t>(issue_time.time_since_epoch() / 1s);
  return check_token_name(terms.name, *config, options.config_path)
      .and_then([&] { return load_authority(options.config_path); })
      .and_then([&](const Authority& authority) { return issue_join_token(authority, terms); })
      .map([&](JoinToken token) {
        file.token = std::move(token);
        return std::move(file);
      });
}

ExitStatus run_token(const TokenOptions& options) {
  const Result<TokenFile> file =
      check_new_key_path(options.output_path).and_then([&] { return issue_token_file(options); });
  if (!file) return report_failure(ExitStatus::kBadUsage, file.error());
  const JoinTerms terms = verify_join_token(file->token).value();
  const Identity identity = make_token_identity(terms);
  const Result<> saved = save_recorded_key(options.config_path, identity, options.output_path,
                                           [&] { return save_token_file(options.output_path, *file); });
  if (!saved) return report_failure(ExitStatus::kFailure, saved.error());
  const nlohmann::json description{{"name", terms.name},
                                   {"serial", terms.serial},
                                   {"expires", format_record_time(identity.expiry)},
                                   {"region", terms.region},
                                   {"count", terms.max_edge_count}};
  fmt::print("{}", options.is_json ? description.dump(2) + "\n" : describe_identity(identity));
  return ExitStatus::kSuccess;
}

CommandAction define_command(CLI::App& command) {
  auto options = std::make_shared<TokenOptions>();
  command.add_option("--config", options->config_path, "network.toml, with authority.toml beside it")
      ->required()
      ->type_name("FILE");
  command.add_option("--region", options->region, "The region that the edges join")->required()->type_name("NAME");
  command.add_option("--count", options->count, "How many edges may run with it at one time")
      ->required()
      ->check(CLI::Range(1U, kMaxEdgeCount));
  command
      .add_option("--expires", options->expiry, "When it stops enrolling new edges: 2030-07-20T18:00:00Z, or now+12h")
      ->required()
      ->type_name("TIME");
  command.add_option("--output", options->output_path, "The token file to create")->required()->type_name("FILE");
  command.add_option("--name", options->name, "The start of its edges' names (default: join-REGION)")
      ->type_name("NAME");
  command.add_flag("--json", options->is_json, "Print one JSON object");
  command.footer(
      "Start each edge with `feedrelay relay --join FILE`. No other node needs a change.\n"
      "Enrolled edges outlast the expiry. `feedrelay revoke` of the token's name or serial stops them.");
  return [options] { return run_token(*options); };
}

const CommandRegistration kRegistration("token", "Write a join token, with which edges enroll themselves",
                                        define_command);

}  // namespace
}  // namespace feedrelay
