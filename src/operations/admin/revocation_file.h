// The [[revocations]], [[srt_grants]] and [[amendments]] tables of network.toml, and the file in which a process keeps
// those that its peers have sent.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/security/credentials.h"
#include "core/security/revocation.h"
#include "operations/admin/toml_reader.h"

namespace feedrelay {

// Returns the certificate serial in `text`, in the form of Identity::serial.
Result<std::string> parse_serial(std::string_view text);
// "resumed", "suspended" or "revoked".
std::string_view get_state_name(CertificateState state);

// These do not verify the signatures.
Revocation read_signed_revocation(const TomlValue& table);
std::vector<Revocation> read_signed_revocations(const TomlValue& array);
// Appends those of `array` to `entries`.
void read_srt_grants(const TomlValue& array, std::vector<Revocation>& entries);
void read_amendments(const TomlValue& array, std::vector<Revocation>& entries);
// `text` has only such tables.
Result<std::vector<Revocation>> parse_signed_entries(std::string_view text, std::string file_name);
std::string format_signed_revocations(std::span<const Revocation> revocations);
// `text` with `entries` appended, and without the amendments that they supersede, so that the file does not grow with
// each import. Only tables that end with their signature and have no comment are removed.
std::string merge_signed_revocations(std::string_view text, std::span<const Revocation> entries);

// The name of `key_path` plus `suffix`, in $STATE_DIRECTORY if that is set and otherwise beside `key_path`.
std::filesystem::path get_state_path(const std::filesystem::path& key_path, std::string_view suffix);

// Adds the entries of the cache file to the list of `credentials`, stores those of a node that the file lacks, and from
// then on rewrites the file in the background when the list changes. The file is KEY_FILE.revocations, at
// get_state_path. A damaged table is skipped, a file that cannot be read is not replaced, and a failed write is
// logged and repeated.
void open_revocation_cache(const Credentials& credentials, const std::filesystem::path& key_path);

}  // namespace feedrelay
