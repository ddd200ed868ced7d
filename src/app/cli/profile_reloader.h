// The profile of a running `feedrelay subscribe`, which SIGHUP reads again. A new certificate is a candidate until a
// gateway has accepted it, because only the network knows its amendments and whether it is revoked.
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "core/security/credentials.h"
#include "core/security/rights.h"
#include "roles/protocol/catalog_messages.h"
#include "transport/connection/connection.h"

namespace feedrelay {

struct ProfileUpdate {
  std::vector<NodeContact> gateways;
  std::optional<Credentials> credentials;  // Set if the certificate has changed.
};

struct RunningFeed {
  std::string name;
  bool is_accepted = false;
  Duration delay{};
};

// One thread makes all calls but get_credentials.
class ProfileReloader {
 public:
  // `profile` and `credentials` were loaded from `path`.
  ProfileReloader(std::filesystem::path path, const Profile& profile, Credentials credentials,
                  std::vector<std::string> interfaces)
      : path_(std::move(path)),
        trust_anchor_(profile.credentials.trust_anchor),
        interfaces_(std::move(interfaces)),
        gateways_(profile.gateways),
        credentials_(std::move(credentials)) {}

  // Replaces the candidate by the file's contents. Fails, and leaves none, if the file is invalid.
  Result<> load_candidate();
  bool has_candidate() const { return candidate_.has_value(); }
  // Asks the candidate's gateways about a new certificate. Blocks for up to `timeout`.
  void query_gateways(Duration timeout, const std::stop_token& stop);
  // Returns the candidate once it can take over `feeds` without a gap, and nullopt while that is unknown or still
  // ahead. Fails if it would end one of them.
  Result<std::optional<ProfileUpdate>> review_candidate(const std::vector<RunningFeed>& feeds, WallTime now);
  // Fails if the gateways say that the certificate in use is revoked, suspended or expired. Blocks as query_gateways.
  Result<> check_current_certificate(Duration timeout, const std::stop_token& stop) const;

  Credentials get_credentials() const;
  Identity get_identity() const { return AmendedIdentity(get_credentials()).get(); }

 private:
  struct Answer {
    std::optional<CatalogReply> catalog;
    std::optional<CloseReason> rejection;
    bool is_complete = false;  // No gateway is still being asked.
  };
  struct Candidate {
    ProfileUpdate update;
    Answer answer;  // To the last query.
  };

  Answer request_catalog(const Credentials& credentials, const std::vector<NodeContact>& gateways, Instant deadline,
                         const std::stop_token& stop) const;
  Result<> check_holder(const Identity& identity) const;
  // Returns from when on the edges serve all of `feeds` with the new certificate: WallTime::max() if that is unknown.
  static Result<WallTime> find_start_time(const Candidate& candidate, const std::vector<RunningFeed>& feeds,
                                          WallTime now);

  const std::filesystem::path path_;
  const std::string trust_anchor_;
  const std::vector<std::string> interfaces_;
  std::vector<NodeContact> gateways_;
  std::optional<Candidate> candidate_;
  mutable std::mutex mutex_;  // Guards writes to credentials_, and reads on other threads.
  Credentials credentials_;
};

}  // namespace feedrelay
