// The files that hold private keys: client profiles, node keys and the authority. All are written with mode 0600.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "core/base/error.h"
#include "core/config/network_config.h"
#include "core/security/authority.h"
#include "operations/admin/toml_reader.h"

namespace feedrelay {

// The parts that these files have in common.
std::string format_pem(std::string_view key, std::string_view pem);
std::string format_contacts(std::string_view key, const std::vector<NodeContact>& contacts);
std::vector<NodeContact> read_contacts(const TomlValue& array);

// Also checks the credentials and the revocations, so that Credentials::load(profile.credentials) succeeds.
Result<Profile> parse_profile(std::string_view text, std::string file_name);
Result<Profile> load_profile(const std::filesystem::path& path);
// The credentials of `profile`, which was loaded from `path`, with their revocation cache open.
Credentials open_client_credentials(const Profile& profile, const std::filesystem::path& path);
std::string format_profile(const Profile& profile);
// Fails if parse_profile would reject the text.
Result<std::string> format_checked_profile(const Profile& profile, std::string file_name);
// Fails if the file exists.
Result<> save_profile(const std::filesystem::path& path, const Profile& profile);

// keys/NAME.toml, in the directory of the network.toml at `config_path`.
std::filesystem::path get_node_key_path(const std::filesystem::path& config_path, std::string_view node_name);
// Fails unless the file holds the node certificate of `node_name`.
Result<Credentials> load_node_credentials(const std::filesystem::path& config_path, std::string_view node_name);
// Creates keys/ if necessary. Fails if the file exists.
Result<> save_node_credentials(const std::filesystem::path& config_path, std::string_view node_name,
                               const CredentialsPem& credentials);

// authority.toml, in the directory of the network.toml at `config_path`.
std::filesystem::path get_authority_path(const std::filesystem::path& config_path);
Result<Authority> load_authority(const std::filesystem::path& config_path);
// Fails if the file exists.
Result<> save_authority(const std::filesystem::path& config_path, const Authority& authority);

}  // namespace feedrelay
