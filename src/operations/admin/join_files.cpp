#include "operations/admin/join_files.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "core/security/certificate.h"
#include "core/security/revocation_list.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/revocation_file.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

std::string format_base64(std::string_view key, Bytes bytes) {
  return fmt::format("{} = \"{}\"\n", key, absl::Base64Escape(std::string(bytes.begin(), bytes.end())));
}

Buffer read_base64(const TomlValue& value) {
  std::string bytes;
  if (!absl::Base64Unescape(value.get_string(), &bytes)) value.reject("expected base64 text");
  return {bytes.begin(), bytes.end()};
}

Result<std::string> load_edge_key(const std::filesystem::path& path) {
  return TomlDocument::load(path).and_then([](const TomlDocument& document) {
    const TomlValue value = document.get_root()["private_key"];
    std::string key = value.get_string();
    value.check(decode_private_key(key));
    return document.finish().map([&] { return std::move(key); });
  });
}

Result<EnrollmentState> read_enrollment(const TomlDocument& document) {
  const TomlValue root = document.get_root();
  EnrollmentState state{root["token_serial"].get_string(), read_contacts(root["gateways"])};
  for (const TomlValue& table : root["receipts"].get_elements()) {
    Signature& receipt = state.receipts[read_name(table["gateway"])];
    const Buffer bytes = read_base64(table["signature"]);
    std::copy_n(bytes.begin(), std::min(bytes.size(), receipt.size()), receipt.begin());
  }
  return document.finish().map([&] { return std::move(state); });
}

Result<TokenFile> parse_token_file(const std::filesystem::path& path, const std::string& text) {
  return TomlDocument::parse(text, path).and_then([&](const TomlDocument& document) -> Result<TokenFile> {
    const TomlValue root = document.get_root();
    const TomlValue table = root["token"];
    if (!table) return make_error("{} is not a join token; expected a file from `feedrelay token`", path.string());
    TokenFile file{
        {table["trust_anchor"].get_string(), read_base64(table["statement"]), table["private_key"].get_string()},
        read_contacts(root["gateways"]),
        read_signed_revocations(root["revocations"])};
    if (file.gateways.empty()) root["gateways"].reject("expected at least one [[gateways]] table");
    if (const Result<Credentials> credentials = certify_edge(file.token, generate_edge_key(), true)) {
      root["revocations"].check(credentials->get_revocations().add_entries(file.revocations));
    } else {
      table.reject(credentials.error().message);
    }
    return document.finish().map([&] { return std::move(file); });
  });
}

}  // namespace

Result<TokenFile> load_token_file(const std::filesystem::path& path) {
  return read_text_file(path).and_then(std::bind_front(parse_token_file, path));
}

Result<> save_token_file(const std::filesystem::path& path, const TokenFile& file) {
  const std::string text = "# A feedrelay join token. Its holder can add edges, and so read feeds: keep it secret.\n" +
                           format_contacts("gateways", file.gateways) + format_signed_revocations(file.revocations) +
                           "\n[token]\n" + format_base64("statement", file.token.statement) +
                           format_pem("trust_anchor", file.token.trust_anchor) +
                           format_pem("private_key", file.token.private_key);
  return parse_token_file(path, text).and_then([&](const TokenFile&) {
    return create_text_file(path, text, kPrivateFileMode);
  });
}

Result<EdgeStateDirectory> EdgeStateDirectory::open(const std::filesystem::path& path) {
  if (const Result<> created = create_directory_tree(path); !created) return tl::unexpected(created.error());
  EdgeStateDirectory directory;
  directory.path_ = path;
  directory.lock_ = FileDescriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.lock_.is_open()) return make_file_error("open", path);
  if (flock(directory.lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_file_error("lock", path);
    return tl::unexpected(Error{fmt::format("{} is in use by another edge", path.string()), true});
  }
  const std::filesystem::path key_path = directory.get_key_path();
  if (std::error_code error; !exists(key_path, error)) {
    const Result<> saved =
        create_text_file(key_path,
                         "# The private key of one joined feedrelay edge. Copy it to no other host.\n" +
                             format_pem("private_key", generate_edge_key()),
                         kPrivateFileMode);
    if (!saved) return tl::unexpected(saved.error());
  }
  return load_edge_key(key_path).map([&](std::string key) {
    directory.private_key_ = std::move(key);
    return std::move(directory);
  });
}

EnrollmentState EdgeStateDirectory::load_enrollment(const std::string& token_serial) const {
  if (std::error_code error; !exists(get_enrollment_path(), error)) return {token_serial};
  const Result<EnrollmentState> state = TomlDocument::load(get_enrollment_path()).and_then(read_enrollment);
  if (!state) spdlog::warn("ignoring {}", state.error().message);
  return state && state->token_serial == token_serial ? *state : EnrollmentState{token_serial};
}

void EdgeStateDirectory::save_enrollment(const EnrollmentState& state) {
  std::string text = fmt::format("token_serial = {}\n{}", quote_toml_string(state.token_serial),
                                 format_contacts("gateways", state.gateways));
  for (const auto& [gateway, receipt] : state.receipts)
    text += fmt::format("\n[[receipts]]\ngateway = {}\n{}", quote_toml_string(gateway),
                        format_base64("signature", receipt));
  if (std::exchange(enrollment_text_, text) == text) return;
  const Result<> saved =
      TomlDocument::parse(text, get_enrollment_path()).and_then(read_enrollment).and_then([&](const EnrollmentState&) {
        return replace_text_file(get_enrollment_path(), text);
      });
  if (!saved) spdlog::warn("{}; this edge may be unable to restart after its token's expiry", saved.error().message);
}

std::vector<NodeContact> list_gateways(const NetworkConfig& config, const std::string& region) {
  std::vector<NodeContact> gateways;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kGateway && node.region == region) gateways.push_back({node.name, node.addresses});
  }
  return gateways;
}

std::string format_edge_config(NetworkConfig config, const std::string& region) {
  std::erase_if(config.nodes,
                [&](const NodeConfig& node) { return node.role == Role::kEdge && node.region != region; });
  config.route_overrides.clear();
  config.revocations.clear();  // Every connection carries them.
  config.outputs.clear();
  return format_network_config(config);
}

}  // namespace feedrelay
