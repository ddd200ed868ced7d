// The profile of a running `feedrelay subscribe`, which SIGHUP reads again.
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "core/security/credentials.h"
#include "core/security/rights.h"

namespace feedrelay {

struct ProfileUpdate {
  std::vector<NodeContact> gateways;
  std::optional<Credentials> credentials;  // Set if the certificate has changed.
};

class ProfileReloader {
 public:
  // `profile` and `credentials` were loaded from `path`.
  ProfileReloader(std::filesystem::path path, const Profile& profile, Credentials credentials)
      : path_(std::move(path)), trust_anchor_(profile.credentials.trust_anchor), credentials_(std::move(credentials)) {}

  // Fails, and changes nothing, if the file is invalid or a new certificate in it would end one of `feeds`.
  Result<ProfileUpdate> reload_profile(const std::vector<std::string>& feeds, WallTime now);
  // Callable from any thread.
  Credentials get_credentials() const;
  Identity get_identity() const { return AmendedIdentity(get_credentials()).get(); }

 private:
  Result<> check_certificate(const Identity& identity, const std::vector<std::string>& feeds, WallTime now) const;

  const std::filesystem::path path_;
  const std::string trust_anchor_;
  mutable std::mutex mutex_;  // Guards writes to credentials_, and reads on other threads.
  Credentials credentials_;
};

}  // namespace feedrelay
