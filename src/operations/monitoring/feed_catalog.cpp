#include "operations/monitoring/feed_catalog.h"

#include <algorithm>

#include "core/security/rights.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

std::string_view get_feed_state(const DeliveryView& view, const std::string& feed) {
  if (view.unknown_feeds.contains(feed) || view.lost_standby_feeds.contains(feed)) return "unknown";
  if (const auto event = view.feed_events.find(feed); event != view.feed_events.end())
    return get_event_name(event->second);
  return view.air_times.contains(feed) ? "on_air" : "unknown";
}

uint64_t to_unix_ms(WallTime time) { return static_cast<uint64_t>(time.time_since_epoch() / 1ms); }

CatalogEntry describe_feed(const FeedConfig& feed, const DeliveryView& view, const Identity& client, WallTime now) {
  CatalogEntry entry{.feed = feed.name,
                     .state = std::string(get_feed_state(view, feed.name)),
                     .bitrate = feed.bitrate,
                     .may_replay = !list_periods(client, feed.name, FeedUse::kReplay).empty()};
  for (const Period& period : list_periods(client, feed.name, FeedUse::kLive)) {
    if (period.end <= now || entry.windows.size() == CatalogEntry::kMaxWindowCount) continue;
    entry.windows.push_back({to_unix_ms(period.start), to_unix_ms(std::min(period.end, client.expiry))});
    entry.may_subscribe |= period.start <= now;
  }
  return entry;
}

}  // namespace

CatalogReply create_catalog_reply(const NetworkConfig& config, const DeliveryView& view, const Identity& client,
                                  const CatalogRequest& request, WallTime now) {
  std::vector<const FeedConfig*> feeds;
  for (const FeedConfig& feed : config.feeds) {
    if (feed.name > request.previous_feed) feeds.push_back(&feed);
  }
  std::ranges::sort(feeds, {}, &FeedConfig::name);
  CatalogReply reply{request.previous_feed, client.grant.priority, client.grant.max_subscriptions};
  for (const FeedConfig* feed : feeds) {
    CatalogEntry entry = describe_feed(*feed, view, client, now);
    if (entry.windows.empty() && !entry.may_replay) continue;
    reply.entries.push_back(std::move(entry));
    if (encode_message(reply).size() <= kMaxMessageBytes) continue;
    reply.entries.pop_back();
    FEEDRELAY_CHECK(!reply.entries.empty());
    reply.is_last = false;
    break;
  }
  return reply;
}

}  // namespace feedrelay
