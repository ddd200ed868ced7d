#include "roles/srt_server/srt_authenticator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/security/revocation_list.h"

namespace feedrelay {
namespace {

// Bounds the cost of a wrong passphrase.
constexpr size_t kMaxAttemptCount = 16;

}  // namespace

SrtLoginResult SrtAuthenticator::authenticate(WallTime time, const SrtLogin& login) {
  // The grants that would be admitted come first, and among equals the newest.
  using Preference = std::tuple<bool, bool, bool, WallTime>;
  std::vector<std::pair<Preference, std::shared_ptr<const SrtGrant>>> candidates;
  for (const Revocation& entry : edge_.get_revocations().list_srt_grants(login.holder)) {
    const auto [position, is_new] = grants_.try_emplace(entry.serial);
    if (is_new) {
      Result<SrtGrant> opened = open_srt_grant(entry, edge_);
      if (opened) position->second = std::make_shared<const SrtGrant>(std::move(*opened));
      if (!opened) spdlog::info("cannot serve an SRT grant of {}: {}", login.holder, opened.error().message);
    }
    if (!position->second) continue;
    const Identity& identity = position->second->credentials.get_identity();
    const bool is_valid = identity.expiry > time && !edge_.get_revocations().is_denied(identity);
    candidates.emplace_back(Preference{is_valid, matches_feed(identity.grant.subscribe_feeds, login.feed),
                                       identity.grant.not_before <= time, identity.issue_time},
                            position->second);
  }
  if (candidates.empty()) return tl::unexpected(SrtRefusal{SrtRejection::kUnauthorized, "unknown_holder"});
  std::ranges::sort(candidates, std::greater(), [](const auto& candidate) { return candidate.first; });
  candidates.resize(std::min(candidates.size(), kMaxAttemptCount));
  for (const auto& [preference, grant] : candidates) {
    if (std::optional<SrtKeys> keys = SrtKeys::unwrap(login.key_material, grant->passphrase))
      return SrtAuthentication{grant, std::move(*keys)};
  }
  return tl::unexpected(SrtRefusal{SrtRejection::kWrongPassphrase, "wrong_passphrase"});
}

}  // namespace feedrelay
