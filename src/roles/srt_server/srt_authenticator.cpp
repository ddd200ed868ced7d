#include "roles/srt_server/srt_authenticator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/security/revocation_list.h"

namespace feedrelay {
namespace {

// Bounds the cost of a wrong passphrase.
constexpr size_t kMaxAttemptCount = 16;
// An output changes to a renewal this long before its grant ends. Plans are renewed every second.
constexpr Duration kRenewalLead = 3s;

}  // namespace

SrtLoginResult SrtAuthenticator::authenticate(WallTime time, const SrtLogin& login) {
  if (login.output) return authorize_output(time, login, *login.output);
  std::vector<std::shared_ptr<const SrtGrant>> grants = list_grants(login.holder);
  if (grants.empty()) return tl::unexpected(SrtRefusal{SrtRejection::kUnauthorized, "unknown_holder"});
  // The grants that would be admitted come first, and among equals the newest. A revocation may arrive meanwhile.
  using Preference = std::tuple<bool, bool, bool, WallTime>;
  std::multimap<Preference, std::shared_ptr<const SrtGrant>, std::greater<>> candidates;
  for (const auto& grant : grants) {
    const Identity identity = get_identity(*grant);
    const std::optional<Period> period = find_period(identity, login.feed, FeedUse::kLive, time);
    candidates.emplace(
        Preference{is_valid(time, identity), period.has_value(), period && period->start <= time, identity.issue_time},
        grant);
  }
  size_t attempt_count = 0;
  for (const auto& [preference, grant] : candidates) {
    if (++attempt_count > kMaxAttemptCount) break;
    if (std::optional<SrtKeys> keys = SrtKeys::unwrap(login.key_material, grant->passphrase))
      return SrtAuthentication{grant, std::move(keys)};
  }
  return tl::unexpected(SrtRefusal{SrtRejection::kWrongPassphrase, "wrong_passphrase"});
}

// In the order of their serials.
std::vector<std::shared_ptr<const SrtGrant>> SrtAuthenticator::list_grants(const std::string& holder) {
  std::vector<std::shared_ptr<const SrtGrant>> grants;
  for (const Revocation& entry : edge_.get_revocations().list_srt_grants(holder)) {
    const auto [position, is_new] = grants_.try_emplace(entry.serial);
    if (is_new) {
      Result<SrtGrant> opened = open_srt_grant(entry, edge_);
      if (opened) position->second = std::make_shared<const SrtGrant>(std::move(*opened));
      if (!opened) spdlog::info("cannot serve an SRT grant of {}: {}", holder, opened.error().message);
    }
    if (position->second) grants.push_back(position->second);
  }
  return grants;
}

// The oldest valid grant, so that both edges keep choosing the same one when another is issued. One that is about
// to end comes last.
SrtLoginResult SrtAuthenticator::authorize_output(WallTime time, const SrtLogin& login, const OutputConfig& output) {
  const bool has_any_grant = !edge_.get_revocations().list_srt_grants(login.holder).empty();
  if (!has_any_grant && reported_holders_.insert(login.holder).second)
    spdlog::warn("the outputs of {0} wait for a grant; run `feedrelay grant --srt --name {0}`", login.holder);
  std::vector<std::shared_ptr<const SrtGrant>> grants = list_grants(login.holder);
  if (grants.empty() && has_any_grant) return tl::unexpected(SrtRefusal{SrtRejection::kUnauthorized, "unknown_holder"});
  std::erase_if(grants, [&](const auto& grant) {
    const Identity identity = get_identity(*grant);
    return !is_valid(time, identity) || !find_period(identity, login.feed, FeedUse::kLive, time);
  });
  if (grants.empty()) return tl::unexpected(SrtRefusal{SrtRejection::kForbidden, std::string(kNoGrantReason)});
  std::erase_if(grants, [&](const auto& grant) {
    return find_period(get_identity(*grant), login.feed, FeedUse::kLive, time).value_or(Period{}).start > time;
  });
  if (grants.empty()) return tl::unexpected(SrtRefusal{SrtRejection::kForbidden, "grant_not_started"});
  const auto get_order = [&](const std::shared_ptr<const SrtGrant>& grant) {
    const Identity identity = get_identity(*grant);
    const WallTime end = find_period(identity, login.feed, FeedUse::kLive, time).value_or(Period{}).end;
    return std::pair(std::min(end, identity.expiry) <= time + kRenewalLead,
                     grant->credentials.get_identity().issue_time);
  };
  SrtAuthentication result{*std::ranges::min_element(grants, {}, get_order), login.output_keys};
  if (!result.keys && !output.passphrase.empty()) result.keys = SrtKeys::generate(output.passphrase, output.key_bytes);
  return result;
}

Identity SrtAuthenticator::get_identity(const SrtGrant& grant) const {
  return edge_.get_revocations().get_amended_identity(grant.credentials.get_identity());
}

bool SrtAuthenticator::is_valid(WallTime time, const Identity& identity) const {
  return identity.expiry > time && !edge_.get_revocations().is_denied(identity);
}

}  // namespace feedrelay
