#include "app/cli/profile_reloader.h"

#include "control/admission/client/directory_client.h"
#include "core/base/limited_log.h"
#include "core/security/revocation_list.h"
#include "media/endpoints/event_writer.h"
#include "operations/admin/credential_files.h"
#include "platform/client_network.h"
#include "platform/clock.h"
#include "platform/system_call.h"
#include "roles/subscriber/catalog_client.h"

namespace feedrelay {
namespace {

// By how much this host's clock may be ahead of the edges'.
constexpr Duration kMaxClockOffset = 500ms;
// This near to its expiry, the old certificate is worth less than a new one that no node has refused.
constexpr Duration kMinRemainingValidity = 3s;
constexpr Duration kMinQueryTimeout = 1s;

Error describe_rejection(CloseReason reason, const Identity& identity) {
  if (reason == CloseReason::kRevoked)
    return {fmt::format("the certificate {} is revoked or suspended", identity.serial)};
  if (reason == CloseReason::kExpired) return {fmt::format("the certificate {} has expired", identity.serial)};
  return {fmt::format("the gateways refuse the certificate {}: {}", identity.serial, get_rejection_reason(reason))};
}

}  // namespace

Result<> ProfileReloader::load_candidate() {
  candidate_.reset();
  // Opening a named pipe would block all later reloads.
  if (std::error_code error; !is_regular_file(path_, error))
    return make_error("{} does not exist or is not a regular file", path_.string());
  const Result<Profile> profile = load_profile(path_);
  if (!profile) return tl::unexpected(profile.error());
  if (profile->credentials.trust_anchor != trust_anchor_)
    return make_error("{} belongs to another network", path_.string());
  if (profile->gateways.empty()) return make_error("{} names no gateways", path_.string());

  const Identity identity = Credentials::load(profile->credentials).value().get_identity();
  if (identity.serial == credentials_.get_identity().serial) {
    candidate_ = Candidate{{profile->gateways}};
    return credentials_.get_revocations().add_entries(profile->revocations);
  }
  if (const Result<> checked = check_holder(identity); !checked)
    return tl::unexpected(checked.error().add_context(path_.string()));
  return catch_system_error([&] {
    const Credentials credentials = open_client_credentials(*profile, path_);
    return credentials.get_revocations().add_entries(credentials_.get_revocations().get_snapshot().entries).map([&] {
      candidate_ = Candidate{{profile->gateways, credentials}};
    });
  });
}

// No amendment changes a certificate's name or region.
Result<> ProfileReloader::check_holder(const Identity& identity) const {
  const Identity& current = credentials_.get_identity();
  if (identity.name != current.name)
    return make_error("the certificate belongs to \"{}\"; expected \"{}\"", identity.name, current.name);
  if (!current.grant.region.empty() && !identity.grant.covers_region(current.grant.region))
    return make_error("the grant covers region \"{}\"; expected \"{}\"", identity.grant.region, current.grant.region);
  return {};
}

void ProfileReloader::query_gateways(Duration timeout, const std::stop_token& stop) {
  if (!candidate_ || !candidate_->update.credentials) return;
  const Duration spare_time = get_identity().expiry - read_wall_clock() - kMinRemainingValidity;
  const Instant deadline = read_monotonic_clock() + std::min(timeout, std::max(spare_time, kMinQueryTimeout));
  candidate_->answer = request_catalog(*candidate_->update.credentials, candidate_->update.gateways, deadline, stop);
}

Result<> ProfileReloader::check_current_certificate(Duration timeout, const std::stop_token& stop) const {
  const Answer answer = request_catalog(credentials_, gateways_, read_monotonic_clock() + timeout, stop);
  const bool is_refused = answer.rejection == CloseReason::kRevoked || answer.rejection == CloseReason::kExpired;
  if (answer.catalog || !answer.is_complete || !is_refused) return {};
  return tl::unexpected(describe_rejection(*answer.rejection, credentials_.get_identity()));
}

ProfileReloader::Answer ProfileReloader::request_catalog(const Credentials& credentials,
                                                         const std::vector<NodeContact>& gateways, Instant deadline,
                                                         const std::stop_token& stop) const {
  const Result<Answer> answer = catch_system_error([&] {
    return ClientNetwork::open(interfaces_).map([&](const std::unique_ptr<ClientNetwork>& network) {
      EventLoop loop;
      CatalogClient client(network->create_environment(credentials), gateways);
      const HostedNode hosted(loop, network->get_udp_network(), client);
      const std::stop_callback wake_loop(stop, [&] { loop.stop(); });
      while (!client.is_finished() && !stop.stop_requested() && read_monotonic_clock() < deadline)
        loop.run_once(deadline);
      return Answer{client.get_catalog(), client.get_rejection(), client.is_finished()};
    });
  });
  if (!answer)
    log_limited(spdlog::level::err, "cannot ask the gateways about a certificate: {}", answer.error().message);
  return answer.value_or(Answer{});
}

Result<std::optional<ProfileUpdate>> ProfileReloader::review_candidate(const std::vector<RunningFeed>& feeds,
                                                                       WallTime now) {
  Candidate candidate = std::exchange(candidate_, std::nullopt).value();
  if (!candidate.update.credentials) {
    gateways_ = candidate.update.gateways;
    return candidate.update;
  }
  const Result<WallTime> start_time = find_start_time(candidate, feeds, now);
  if (!start_time) return tl::unexpected(start_time.error().add_context(path_.string()));
  if (now < *start_time && get_identity().expiry - now > kMinRemainingValidity) {
    candidate_ = Candidate{std::move(candidate.update)};
    return std::nullopt;
  }
  const Credentials& credentials = *candidate.update.credentials;
  // Both lists have the same trust anchor.
  FEEDRELAY_CHECK(credentials.get_revocations().add_entries(credentials_.get_revocations().get_snapshot().entries));
  const std::lock_guard lock(mutex_);
  credentials_ = credentials;
  gateways_ = candidate.update.gateways;
  return candidate.update;
}

Result<WallTime> ProfileReloader::find_start_time(const Candidate& candidate, const std::vector<RunningFeed>& feeds,
                                                  WallTime now) {
  const Identity identity = AmendedIdentity(candidate.update.credentials.value()).get();
  if (!candidate.answer.catalog && candidate.answer.rejection)
    return tl::unexpected(describe_rejection(*candidate.answer.rejection, identity));
  if (!candidate.answer.catalog) return WallTime::max();
  const std::vector<CatalogEntry>& entries = candidate.answer.catalog->entries;
  const bool is_valid_now = std::ranges::any_of(entries, &CatalogEntry::may_subscribe);
  if (!is_valid_now && !identity.grant.is_start_implicit && identity.grant.not_before > now + kMaxClockOffset)
    return make_error("the grant starts only at {}", format_event_time(identity.grant.not_before));
  WallTime start_time{};
  for (const RunningFeed& feed : feeds) {
    const auto entry = std::ranges::find(entries, feed.name, &CatalogEntry::feed);
    if (entry == entries.end() || entry->windows.empty())
      return make_error("the grant does not cover feed \"{}\"", feed.name);
    if (!feed.is_accepted) continue;
    const WallTime window_start{std::chrono::milliseconds(
        std::min<uint64_t>(entry->windows.front().start_ms, kLatestEncodedTime.time_since_epoch() / 1ms))};
    if (!entry->may_subscribe && window_start > now + kMaxClockOffset)
      return make_error("the grant of feed \"{}\" starts only at {}", feed.name, format_event_time(window_start));
    // As in check_grant.
    start_time = std::max(start_time, window_start + feed.delay + kMaxClockOffset);
  }
  return start_time;
}

Credentials ProfileReloader::get_credentials() const {
  const std::lock_guard lock(mutex_);
  return credentials_;
}

}  // namespace feedrelay
