// feedrelay revoke, suspend and resume: sign a certificate's new state, append it to network.toml and send it to the
// nodes.
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "admin/certificate_states.h"
#include "admin/config_file.h"
#include "admin/credential_files.h"
#include "admin/revocation_file.h"
#include "admin/text_file.h"
#include "cli/command.h"
#include "node/revocation_client.h"
#include "runtime/file_descriptor.h"
#include "runtime/host_environment.h"
#include "runtime/host_resolver.h"
#include "runtime/udp_network.h"
#include "security/revocation_list.h"

namespace feedrelay {
namespace {

// A handshake and the first frame take three round trips. Nodes that need longer are told by the others.
constexpr Duration kDeliveryTimeout = 2s;
// Of the certificate with which this command connects. It allows for wrong clocks, and grants nothing.
constexpr Duration kOperatorCertificateLifetime = std::chrono::years(100);

struct RevokeOptions {
  CertificateState state{};
  std::string config_path;
  std::string target;
  bool allows_unrecorded = false;
};

struct Revision {
  std::string text;  // Of network.toml.
  NetworkConfig config;
  std::vector<std::string> serials;
  Credentials credentials;  // Holds all signed entries of `config`.
};

Result<std::vector<std::string>> resolve_target(const RevokeOptions& options, std::span<const GrantRecord> records) {
  const Result<std::string> serial = parse_serial(options.target);
  std::vector<std::string> serials;
  size_t node_count = 0;
  for (const GrantRecord& record : records) {
    if (record.name != options.target && serial != record.serial) continue;
    serials.push_back(record.serial);
    node_count += record.is_node ? 1 : 0;
  }
  if (serials.empty() && serial && options.allows_unrecorded) return std::vector{*serial};
  // A mistyped target would otherwise leave the intended grant in force without notice.
  if (serials.empty()) {
    return make_error("`feedrelay grants` lists no name or serial {}{}", quote_text(options.target),
                      serial && options.state == CertificateState::kRevoked ? "; check the serial, or pass --force"
                                                                            : " (names are case-sensitive)");
  }
  if (node_count > 0 && node_count < serials.size())
    return make_error("both a node and a client are named \"{}\"; pass a serial", options.target);
  if (node_count > 0 && options.state != CertificateState::kRevoked)
    return make_error("\"{}\" is a node, which can only be revoked or drained", options.target);
  return serials;
}

Result<Revision> prepare_revision(const RevokeOptions& options) {
  Result<std::string> text = read_text_file(options.config_path);
  if (!text) return tl::unexpected(text.error());
  Result<NetworkConfig> config = parse_network_config(*text, options.config_path, resolve_host);
  if (!config) return tl::unexpected(config.error());
  const Result<Authority> authority = load_authority(options.config_path);
  if (!authority) return tl::unexpected(authority.error());
  const Result<std::vector<GrantRecord>> records = load_grant_records(options.config_path);
  if (!records) return tl::unexpected(records.error());
  Result<std::vector<std::string>> serials = resolve_target(options, *records);
  if (!serials) return tl::unexpected(serials.error());
  if (options.state != CertificateState::kRevoked) {
    std::erase_if(*serials, [&](const std::string& serial) {
      return find_certificate_state(*config, serial) == CertificateState::kRevoked;
    });
    if (serials->empty()) return make_error("\"{}\" is revoked, which is final; issue a new grant", options.target);
  }

  const WallTime now = std::chrono::system_clock::now();
  *text += format_signed_revocations(sign_state_changes(*authority, *config, *records, *serials, options.state, now));
  config = parse_network_config(*text, options.config_path + " with the revocation appended", resolve_host);
  if (!config) return tl::unexpected(config.error());
  const Credentials credentials =
      Credentials::load(authority->issue({.name = "operator", .expiry = now + kOperatorCertificateLifetime}).value())
          .value();
  return add_configured_revocations(credentials, *config, options.config_path).map([&] {
    return Revision{std::move(*text), std::move(*config), std::move(*serials), credentials};
  });
}

// Waits for other revocations, which would otherwise overwrite this one. The lock is on the directory, because the file
// is replaced. A file system without such locks does not prevent the revocation.
FileDescriptor lock_config_directory(const std::filesystem::path& config_path) {
  std::error_code error;
  FileDescriptor directory(open(canonical(config_path, error).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  flock(directory.get(), LOCK_EX);
  return directory;
}

ExitStatus deliver_revision(const Revision& revision) {
  std::vector<NodeContact> nodes;
  nodes.reserve(revision.config.nodes.size());
  for (const NodeConfig& node : revision.config.nodes)
    nodes.push_back({node.name, node.role == Role::kArchive ? node.bulk_addresses : node.addresses});
  const Result<std::unique_ptr<UdpNetwork>> network = UdpNetwork::open_client();
  if (!network) return report_failure(ExitStatus::kFailure, network.error());
  EventLoop loop;
  RevocationClient client(create_host_environment(**network, revision.credentials), nodes, kDeliveryTimeout);
  const HostedNode hosted(loop, **network, client);
  while (!client.is_finished()) loop.run_once();

  const std::vector<std::string> unconfirmed = client.list_unconfirmed_nodes();
  if (unconfirmed.empty()) {
    fmt::print("every node has confirmed\n");
  } else if (unconfirmed.size() == nodes.size()) {
    spdlog::warn("no node has confirmed; repeat this command, or copy network.toml to a node and reload it");
  } else {
    spdlog::warn("not confirmed by {}; each is told when it reaches another node", fmt::join(unconfirmed, ", "));
  }
  return ExitStatus::kSuccess;
}

ExitStatus run_revoke(const RevokeOptions& options) {
  FileDescriptor lock = lock_config_directory(options.config_path);
  const Result<Revision> revision = prepare_revision(options);
  if (!revision) return report_failure(ExitStatus::kBadUsage, revision.error());
  const Result<> replaced = replace_text_file(options.config_path, revision->text);
  if (!replaced) return report_failure(ExitStatus::kFailure, replaced.error());
  lock = {};
  for (const std::string& serial : revision->serials) fmt::print("{} {}\n", get_state_name(options.state), serial);
  return deliver_revision(*revision);
}

template <CertificateState State>
CommandAction define_command(CLI::App& command) {
  auto options = std::make_shared<RevokeOptions>(RevokeOptions{.state = State});
  command.add_option("--config", options->config_path, "The network.toml to change, with authority.toml beside it")
      ->required();
  command.add_option("NAME", options->target, "A name, for all of its certificates, or one serial")->required();
  if (State == CertificateState::kRevoked)
    command.add_flag("--force", options->allows_unrecorded, "Accept a serial that grants/ does not list");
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
