// The files beside network.toml: node keys, the authority, join tokens, grant records and received revocations.
#include <fstream>

#include "operations/admin/credential_files.h"
#include "operations/admin/grant_record.h"
#include "operations/admin/join_files.h"
#include "operations/admin/revocation_file.h"
#include "operations/admin/text_file.h"
#include "tests/support/temporary_directory.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  static const TemporaryDirectory kDirectory;
  const std::filesystem::path config_path = kDirectory.get_path() / "network.toml";
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  for (const std::filesystem::path& path : {get_node_key_path(config_path, "edge"), get_authority_path(config_path),
                                            kDirectory.get_path() / "grants/0123456789abcdef.txt"}) {
    FEEDRELAY_CHECK(create_directory_tree(path.parent_path()).has_value());
    FEEDRELAY_CHECK(std::ofstream(path, std::ios::binary) << text);
    permissions(path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  }
  if (const Result<Credentials> credentials = load_node_credentials(config_path, "edge"))
    FEEDRELAY_CHECK(credentials->get_identity().is_node && credentials->get_identity().name == "edge");
  if (const Result<Authority> authority = load_authority(config_path)) authority->sign_bytes({data, size});
  if (const Result<TokenFile> file = load_token_file(get_authority_path(config_path)))
    FEEDRELAY_CHECK(verify_join_token(file->token).has_value());
  if (const auto records = load_grant_records(config_path))
    FEEDRELAY_CHECK(records->size() == 1 && validate_name(records->front().name));
  if (const Result<TomlDocument> document = TomlDocument::parse(text, "revocations")) {
    const std::vector<Revocation> entries = read_signed_revocations(document->get_root()["revocations"]);
    if (!document->finish()) return 0;
    const TomlDocument written = TomlDocument::parse(format_signed_revocations(entries), "written").value();
    FEEDRELAY_CHECK(read_signed_revocations(written.get_root()["revocations"]) == entries);
  }
  return 0;
}
