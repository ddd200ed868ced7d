#include "app/cli/profile_reloader.h"

#include "core/security/revocation_list.h"
#include "media/endpoints/event_writer.h"
#include "operations/admin/credential_files.h"

namespace feedrelay {

Result<ProfileUpdate> ProfileReloader::reload_profile(const std::vector<std::string>& feeds, WallTime now) {
  // Opening a named pipe would block the thread that handles the stop signals.
  if (std::error_code error; !is_regular_file(path_, error))
    return make_error("{} does not exist or is not a regular file", path_.string());
  const Result<Profile> profile = load_profile(path_);
  if (!profile) return tl::unexpected(profile.error());
  if (profile->credentials.trust_anchor != trust_anchor_)
    return make_error("{} belongs to another network", path_.string());
  if (profile->gateways.empty()) return make_error("{} names no gateways", path_.string());

  const Identity identity = Credentials::load(profile->credentials).value().get_identity();
  if (identity.serial == credentials_.get_identity().serial) {
    FEEDRELAY_CHECK(credentials_.get_revocations().add_entries(profile->revocations));
    return ProfileUpdate{profile->gateways};
  }
  const Credentials credentials = open_client_credentials(*profile, path_);
  if (const Result<> checked = check_certificate(AmendedIdentity(credentials).get(), feeds, now); !checked)
    return tl::unexpected(checked.error().add_context(path_.string()));
  FEEDRELAY_CHECK(credentials.get_revocations().add_entries(credentials_.get_revocations().get_snapshot().entries));
  const std::lock_guard lock(mutex_);
  credentials_ = credentials;
  return ProfileUpdate{profile->gateways, credentials};
}

Credentials ProfileReloader::get_credentials() const {
  const std::lock_guard lock(mutex_);
  return credentials_;
}

Result<> ProfileReloader::check_certificate(const Identity& identity, const std::vector<std::string>& feeds,
                                            WallTime now) const {
  const std::string& holder = credentials_.get_identity().name;
  if (identity.name != holder)
    return make_error("the certificate belongs to \"{}\"; expected \"{}\"", identity.name, holder);
  if (identity.expiry <= now) return make_error("the certificate expired at {}", format_event_time(identity.expiry));
  if (!identity.grant.is_start_implicit && identity.grant.not_before > now)
    return make_error("the grant starts only at {}", format_event_time(identity.grant.not_before));
  if (credentials_.get_revocations().is_denied(identity))
    return make_error("the certificate {} is revoked or suspended", identity.serial);
  if (const std::string& region = credentials_.get_identity().grant.region;
      !region.empty() && !identity.grant.covers_region(region))
    return make_error("the grant covers region \"{}\"; expected \"{}\"", identity.grant.region, region);
  for (const std::string& feed : feeds) {
    if (!matches_feed(identity.grant.subscribe_feeds, feed))
      return make_error("the grant does not cover feed \"{}\"", feed);
  }
  return {};
}

}  // namespace feedrelay
