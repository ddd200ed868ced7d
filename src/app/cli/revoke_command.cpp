// feedrelay revoke, suspend and resume: sign a certificate's new state, append it to network.toml and send it to the
// nodes.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "app/cli/command.h"
#include "app/cli/entry_distribution.h"
#include "app/cli/operator_output.h"
#include "core/security/revocation_list.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/revocation_file.h"

namespace feedrelay {
namespace {

// An attempt is repeated if a node has a newer entry than network.toml.
constexpr int kMaxAttemptCount = 3;

using Outcome = RevocationClient::Outcome;

struct RevokeOptions {
  CertificateState state{};
  std::string config_path;
  std::string target;
  bool allows_unrecorded = false;
  bool is_json = false;
};

struct Revision {
  std::vector<Revocation> entries;  // The new ones.
  NetworkConfig config;
  StateTarget target;
  std::vector<std::string> subjects;  // Of the target, and of the unsigned entries that have been signed.
  Credentials credentials;            // Holds all signed entries of `config`.
  bool has_tokens = false;
};

Result<StateTarget> resolve_target(const RevokeOptions& options, const NetworkConfig& config,
                                   std::span<const GrantRecord> records) {
  const Result<std::string> serial = parse_serial(options.target);
  StateTarget target;
  for (const GrantRecord& record : records) {
    if (record.name != options.target && serial != record.serial) continue;
    if (!target.certificates.empty() && target.is_node != record.is_node)
      return make_error("both a node and a client are named \"{}\"; pass a serial", options.target);
    target.certificates.push_back(record.to_identity());
    target.is_node = record.is_node;
    if (record.name == options.target) target.name = record.name;
  }
  if (target.is_node && options.state != CertificateState::kRevoked)
    return make_error("\"{}\" is a node, which can only be revoked or drained", options.target);
  if (!target.certificates.empty()) return target;
  // A joined edge has no record. Its name is its token's, a hyphen and its serial.
  for (const GrantRecord& record : records) {
    if (!record.is_token || options.state != CertificateState::kRevoked ||
        !options.target.starts_with(record.name + "-"))
      continue;
    if (const Result<std::string> edge_serial = parse_serial(options.target.substr(record.name.size() + 1)))
      return StateTarget{.certificates = {{.serial = *edge_serial}}};
  }
  // A mistyped target would otherwise leave the intended grant in force without notice.
  if (!options.allows_unrecorded) {
    return make_error("`feedrelay grants` lists no name or serial {}{}{}", quote_text(options.target),
                      serial ? "" : " (names are case-sensitive)",
                      options.state == CertificateState::kRevoked ? "; check it, or pass --force" : "");
  }
  if (serial) return StateTarget{.certificates = {{.serial = *serial}}};
  return validate_name(options.target).map([&] {
    // A node is deleted from network.toml before it is revoked.
    const bool is_listed = config.find_node(options.target) != nullptr;
    return StateTarget{.name = options.target, .is_node = is_listed, .may_be_node = !is_listed};
  });
}

Result<Revision> prepare_revision(const RevokeOptions& options) {
  Result<NetworkConfig> config = load_network_config(options.config_path);
  if (!config) return tl::unexpected(config.error());
  const Result<Authority> authority = load_authority(options.config_path);
  if (!authority) return tl::unexpected(authority.error());
  const Result<std::vector<GrantRecord>> records = load_grant_records(options.config_path);
  if (!records) return tl::unexpected(records.error());
  Result<StateTarget> target = resolve_target(options, *config, *records);
  if (!target) return tl::unexpected(target.error());
  const CertificateStates states(*config);
  if (options.state != CertificateState::kRevoked) {
    std::erase_if(target->certificates, [&](const Identity& certificate) {
      return states.find_state(certificate) == CertificateState::kRevoked;
    });
    if (target->certificates.empty())
      return make_error("\"{}\" is revoked, which is final; issue a new grant", options.target);
  }

  const WallTime now = std::chrono::system_clock::now();
  const std::vector<Revocation> entries = states.sign_changes(*authority, *records, *target, options.state, now);
  std::vector<std::string> subjects = target->list_subjects();
  for (const Revocation& entry : entries) {
    if (std::ranges::count(config->revoked_serials, entry.serial) > 0) subjects.push_back(entry.serial);
  }
  std::ranges::copy(entries, std::back_inserter(config->revocations));
  const Credentials credentials = issue_operator_credentials(*authority, now);
  return add_configured_revocations(credentials, *config, options.config_path).map([&] {
    return Revision{entries,
                    std::move(*config),
                    std::move(*target),
                    std::move(subjects),
                    credentials,
                    std::ranges::any_of(*records, &GrantRecord::is_token)};
  });
}

// The nodes' entries that network.toml lacks, and that may give the target another state than `state`.
std::vector<Revocation> find_conflicting_entries(const Revision& revision, CertificateState state) {
  if (state == CertificateState::kRevoked) return {};
  const CertificateStates states(revision.config);
  std::vector<Revocation> entries;
  for (const std::string& subject : revision.target.list_subjects()) {
    const std::optional<Revocation> entry = revision.credentials.get_revocations().find_entry(subject);
    if (entry && entry->state != state && states.get_signed_entries().is_new(*entry)) entries.push_back(*entry);
  }
  return entries;
}

ExitStatus report_revision(const RevokeOptions& options, const Revision& revision, NodeOutcomes outcomes) {
  if (const std::vector<std::string>& names = outcomes[Outcome::kOverridden]; !names.empty()) {
    spdlog::error("the grant stays revoked at {}, whose network.toml has an unsigned revocation of it",
                  fmt::join(names, ", "));
    return ExitStatus::kFailure;
  }
  const std::string_view state = get_state_name(options.state);
  std::vector<std::string> serials;
  serials.reserve(revision.target.certificates.size());
  for (const Identity& certificate : revision.target.certificates) serials.push_back(certificate.serial);
  if (options.is_json) {
    nlohmann::json document = describe_outcomes_as_json(outcomes);
    document.update({{"target", options.target}, {"state", state}, {"serials", serials}});
    print_json(document);
    return report_outcomes(std::move(outcomes), "");
  }
  for (const std::string& serial : serials) fmt::print("{} {}\n", state, serial);
  if (serials.empty()) fmt::print("{} {}\n", state, revision.target.name);
  return report_outcomes(std::move(outcomes), revision.has_tokens
                                                  ? "every listed node has confirmed; gateways tell the joined edges"
                                                  : kConfirmationText);
}

ExitStatus run_revoke(const RevokeOptions& options) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    FileDescriptor lock = lock_config_directory(options.config_path);
    const Result<Revision> revision = prepare_revision(options);
    if (!revision) return report_failure(ExitStatus::kBadUsage, revision.error());
    const Result<> replaced = store_entries(options.config_path, revision->entries);
    if (!replaced) return report_failure(ExitStatus::kFailure, replaced.error());
    lock = {};

    const Result<NodeOutcomes> outcomes =
        send_entries(revision->credentials, revision->config.nodes, revision->subjects);
    if (!outcomes) return report_failure(ExitStatus::kFailure, outcomes.error());
    const std::vector<Revocation> conflicting_entries = find_conflicting_entries(*revision, options.state);
    if (conflicting_entries.empty()) return report_revision(options, *revision, *outcomes);
    spdlog::info("the nodes have newer entries of \"{}\", which are added to {}", options.target, options.config_path);
    const Result<> appended = append_entries(options.config_path, conflicting_entries);
    if (!appended) return report_failure(ExitStatus::kFailure, appended.error());
  }
  spdlog::error("\"{}\" is not {}: another command keeps changing its state", options.target,
                get_state_name(options.state));
  return ExitStatus::kFailure;
}

template <CertificateState State>
CommandAction define_command(CLI::App& command) {
  auto options = std::make_shared<RevokeOptions>(RevokeOptions{.state = State});
  command.add_option("--config", options->config_path, "The network.toml to change, with authority.toml beside it")
      ->required();
  command.add_option("NAME", options->target, "A name, for all of its certificates, or one serial")->required();
  if (State == CertificateState::kRevoked)
    command.add_flag("--force", options->allows_unrecorded, "Accept a name or serial that grants/ does not list");
  add_json_flag(command, options->is_json);
  command.footer(
      "Takes effect at once: the command tells the nodes that it can reach, and they tell the others and the clients.\n"
      "`feedrelay grants` lists the names and serials.");
  return [options] { return run_revoke(*options); };
}

const CommandRegistration kRevokeRegistration("revoke", "Revoke a client's grant or a node's key for good",
                                              define_command<CertificateState::kRevoked>);
const CommandRegistration kSuspendRegistration("suspend", "Refuse a client's grant until `resume`",
                                               define_command<CertificateState::kSuspended>);
const CommandRegistration kResumeRegistration("resume", "End the suspension of a client's grant",
                                              define_command<CertificateState::kResumed>);

}  // namespace
}  // namespace feedrelay
