#include "archive/server/feed_quotas.h"

#include <fmt/format.h>

namespace feedrelay {
namespace {

// The same multiple of the declared bitrate that an ingest accepts.
constexpr double kRateFactor = 4;
// At the declared bitrate. A backlog of this length is fetched at full speed, and a longer one at the quota's rate.
constexpr Duration kBacklogBurst = 1h;
// Only the newest packets may use it. It covers the replies to backlog requests that were already outstanding.
constexpr Duration kLiveReserve = 1h;
constexpr Duration kAlarmHoldTime = 1min;

}  // namespace

void FeedQuotas::set_feeds(const std::vector<FeedConfig>& feeds) {
  std::map<std::string, Quota> previous = std::exchange(quotas_, {});
  for (const FeedConfig& feed : feeds) {
    const Quota& quota = previous[feed.name];
    quotas_[feed.name] = quota.bitrate == feed.bitrate ? quota : Quota{feed.bitrate};
  }
}

FeedQuotas::Quota* FeedQuotas::refill_quota(Instant now, const std::string& feed) {
  const auto found = quotas_.find(feed);
  if (found == quotas_.end()) return nullptr;
  Quota& quota = found->second;
  quota.bucket.refill(now, quota.bitrate * kRateFactor, quota.bitrate.get_bytes(kBacklogBurst + kLiveReserve));
  return &quota;
}

void FeedQuotas::charge_bytes(Instant now, const std::string& feed, size_t byte_count) {
  if (Quota* const quota = refill_quota(now, feed)) quota->bucket.consume(static_cast<double>(byte_count));
}

bool FeedQuotas::admits_fetch(Instant now, const std::string& feed, bool is_backlog) {
  Quota* const quota = refill_quota(now, feed);
  if (quota == nullptr) return false;
  if (quota->bucket.get_balance() >= (is_backlog ? quota->bitrate.get_bytes(kLiveReserve) : 0)) return true;
  quota->refusal_time = now;
  return false;
}

std::string FeedQuotas::describe_excess(Instant now) const {
  for (const auto& [feed, quota] : quotas_) {
    if (now - quota.refusal_time > kAlarmHoldTime) continue;
    return fmt::format("feed {} is saved at no more than {} times its bitrate_mbps = {}; the rest waits in the spool",
                       feed, kRateFactor, quota.bitrate.to_mbps());
  }
  return {};
}

}  // namespace feedrelay
