// network.toml and profiles: no input crashes a parser, and an accepted configuration can be written and read again.
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  if (const Result<NetworkConfig> config = parse_network_config(text, "network.toml")) {
    FEEDRELAY_CHECK(parse_network_config(format_network_config(*config), "written.toml").has_value());
  }
  if (const Result<Profile> profile = parse_profile(text, "profile.toml")) {
    FEEDRELAY_CHECK(Credentials::load(profile->credentials).has_value());
  }
  return 0;
}
