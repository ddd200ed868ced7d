#include "operations/admin/credential_files.h"

#include <fmt/format.h>

#include "core/security/revocation_list.h"
#include "operations/admin/config_values.h"
#include "operations/admin/revocation_file.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

std::string format_credentials(const CredentialsPem& pem) {
  return "\n[credentials]\n" + format_pem("trust_anchor", pem.trust_anchor) +
         format_pem("certificate", pem.certificate) + format_pem("private_key", pem.private_key);
}

CredentialsPem read_credentials(const TomlValue& table) {
  return {.trust_anchor = table["trust_anchor"].get_string(),
          .certificate = table["certificate"].get_string(),
          .private_key = table["private_key"].get_string()};
}

}  // namespace

// PEM has no quotation marks, so a literal string holds it unchanged.
std::string format_pem(std::string_view key, std::string_view pem) {
  return fmt::format("{} = '''\n{}'''\n", key, pem);
}

std::string format_contacts(std::string_view key, const std::vector<NodeContact>& contacts) {
  std::string text;
  for (const NodeContact& contact : contacts) {
    text += fmt::format("\n[[{}]]\nname = {}\n{}", key, quote_toml_string(contact.name),
                        format_addresses("addresses", contact.addresses));
  }
  return text;
}

std::vector<NodeContact> read_contacts(const TomlValue& array) {
  std::vector<NodeContact> contacts;
  for (const TomlValue& table : array.get_elements()) {
    contacts.push_back({read_name(table["name"]), read_dial_addresses(table["addresses"])});
  }
  return contacts;
}

Result<Profile> parse_profile(std::string_view text, std::string file_name) {
  return TomlDocument::parse(text, std::move(file_name)).and_then([](const TomlDocument& document) {
    const TomlValue root = document.get_root();
    Profile profile{.credentials = read_credentials(root["credentials"]),
                    .ingests = read_contacts(root["ingests"]),
                    .gateways = read_contacts(root["gateways"]),
                    .archives = read_contacts(root["archives"]),
                    .revocations = read_signed_revocations(root["revocations"])};
    read_amendments(root["amendments"], profile.revocations);
    if (const Result<Credentials> credentials = Credentials::load(profile.credentials)) {
      root["revocations"].check(credentials->get_revocations().add_entries(profile.revocations));
    } else {
      root["credentials"].reject(credentials.error().message);
    }
    return document.finish().map([&] { return std::move(profile); });
  });
}

Result<Profile> load_profile(const std::filesystem::path& path) {
  return read_text_file(path).and_then([&](const std::string& text) { return parse_profile(text, path); });
}

Credentials open_client_credentials(const Profile& profile, const std::filesystem::path& path) {
  Credentials credentials = Credentials::load(profile.credentials).value();
  FEEDRELAY_CHECK(credentials.get_revocations().add_entries(profile.revocations));
  open_revocation_cache(credentials, path);
  return credentials;
}

std::string format_profile(const Profile& profile) {
  return "# A feedrelay client profile. It holds a private key: keep it secret.\n" +
         format_contacts("ingests", profile.ingests) + format_contacts("gateways", profile.gateways) +
         format_contacts("archives", profile.archives) + format_signed_revocations(profile.revocations) +
         format_credentials(profile.credentials);
}

Result<std::string> format_checked_profile(const Profile& profile, std::string file_name) {
  std::string text = format_profile(profile);
  return parse_profile(text, std::move(file_name)).map([&](const Profile&) { return std::move(text); });
}

Result<> save_profile(const std::filesystem::path& path, const Profile& profile) {
  return format_checked_profile(profile, path).and_then([&](const std::string& text) {
    return create_text_file(path, text, kPrivateFileMode);
  });
}

std::filesystem::path get_node_key_path(const std::filesystem::path& config_path, std::string_view node_name) {
  return config_path.parent_path() / "keys" / fmt::format("{}.toml", node_name);
}

Result<Credentials> load_node_credentials(const std::filesystem::path& config_path, std::string_view node_name) {
  if (const Result<> valid = validate_name(node_name); !valid) return tl::unexpected(valid.error());
  const Result<TomlDocument> document = TomlDocument::load(get_node_key_path(config_path, node_name));
  if (!document) return tl::unexpected(document.error());
  const TomlValue table = document->get_root()["credentials"];
  const Result<Credentials> credentials = Credentials::load(read_credentials(table));
  if (!credentials) {
    table.reject(credentials.error().message);
  } else if (const Identity& identity = credentials->get_identity(); !identity.is_node || identity.name != node_name) {
    table.reject(fmt::format("the certificate belongs to {} \"{}\"; expected node \"{}\"",
                             identity.is_node ? "node" : "client", identity.name, node_name));
  }
  return document->finish().map([&] { return *credentials; });
}

Result<> save_node_credentials(const std::filesystem::path& config_path, std::string_view node_name,
                               const CredentialsPem& credentials) {
  const std::filesystem::path path = get_node_key_path(config_path, node_name);
  const std::string text =
      "# The private key of one feedrelay node. Copy it to that node's host only.\n" + format_credentials(credentials);
  return create_directory_tree(path.parent_path()).and_then([&] {
    return create_text_file(path, text, kPrivateFileMode);
  });
}

std::filesystem::path get_authority_path(const std::filesystem::path& config_path) {
  return config_path.parent_path() / "authority.toml";
}

Result<Authority> load_authority(const std::filesystem::path& config_path) {
  return TomlDocument::load(get_authority_path(config_path)).and_then([](const TomlDocument& document) {
    const TomlValue table = document.get_root()["authority"];
    const std::string certificate = table["certificate"].get_string();
    Authority authority = table.check(Authority::load(certificate, table["private_key"].get_string()));
    return document.finish().map([&] { return std::move(authority); });
  });
}

Result<> save_authority(const std::filesystem::path& config_path, const Authority& authority) {
  return create_text_file(
      get_authority_path(config_path),
      "# The network's certificate authority. Back it up, and copy it to no node.\n\n[authority]\n" +
          format_pem("certificate", authority.get_certificate_pem()) +
          format_pem("private_key", authority.get_private_key_pem()),
      kPrivateFileMode);
}

}  // namespace feedrelay
