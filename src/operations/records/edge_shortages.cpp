#include "operations/records/edge_shortages.h"

#include <algorithm>

#include "core/wire/link_messages.h"
#include "platform/sampler.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

// An edge repeats a shortage for this long while it reaches a gateway.
constexpr Duration kRepetitionTime = 10s;
// A subscriber's report may wait for as long as its access link is cut.
constexpr Duration kMaxShortageAge = kMaxSilence;
constexpr size_t kMaxShortageCountPerFeed = 16;
// The rest is for the type, the time and the number of entries.
constexpr size_t kMaxEntryBytes = kMaxMessageBytes - 16;

}  // namespace

std::vector<Buffer> ShortageTracker::review(Instant now, const SupplySample& sample, Duration delay) {
  const NodeStatus& status = sample.status;
  bool has_news = false;
  const auto add_shortage = [&](uint32_t feed_hash) {
    ShortagePeriod& shortage =
        shortages_.try_emplace(feed_hash, ShortagePeriod{feed_hash, sample.time, kLongAgo}).first->second;
    has_news |= now - std::exchange(shortage.end, now) > kHeartbeatInterval;
  };
  for (const FeedStatus& feed : status.feeds) {
    if (feed.margin < get_shortage_margin(delay)) add_shortage(hash_feed_name(feed.name));
  }
  const bool is_late = sample.is_overloaded || now - sample.time > kSampleInterval + delay / 5;
  if (is_late || (status.admission && sample.time - status.admission->shortage_time < kHeartbeatInterval))
    add_shortage(ShortagePeriod::kAllFeeds);
  if (std::ranges::none_of(status.links, [](const LinkStatus& link) { return link.is_upstream && link.is_healthy; }))
    isolation_time_ = now;
  std::erase_if(shortages_,
                [&](const auto& entry) { return now - std::max(entry.second.end, isolation_time_) > kRepetitionTime; });

  std::vector<Buffer> messages;
  if (shortages_.empty() || (!has_news && now - send_time_ < kHeartbeatInterval)) return messages;
  send_time_ = now;
  std::vector<ShortagePeriod> entries;
  entries.reserve(shortages_.size());
  for (const auto& [feed_hash, shortage] : shortages_) entries.push_back(shortage);
  EdgeShortages message{now};
  send_in_parts(message, std::move(entries), kMaxEntryBytes,
                [&](const EdgeShortages& part) { messages.push_back(encode_message(part)); });
  return messages;
}

void ShortageLog::receive_shortages(Instant now, const std::string& edge, const EdgeShortages& message) {
  const auto convert_time = [&](Instant time) {
    return now - std::clamp<Duration>(message.send_time - time, 0s, kMaxShortageAge);
  };
  for (const ShortagePeriod& entry : message.entries) {
    const ShortagePeriod shortage{entry.feed_hash, convert_time(entry.start), convert_time(entry.end)};
    std::vector<ShortagePeriod>& known = shortages_[edge][entry.feed_hash];
    if (!known.empty() && shortage.start <= known.back().end + kHeartbeatInterval) {
      known.back().end = std::max(known.back().end, shortage.end);
    } else {
      if (known.size() == kMaxShortageCountPerFeed) known.erase(known.begin());
      known.push_back(shortage);
    }
  }
}

bool ShortageLog::has_period(const std::string& edge, uint32_t feed_hash, Instant start, Instant end) const {
  const auto feeds = shortages_.find(edge);
  if (feeds == shortages_.end()) return false;
  const auto known = feeds->second.find(feed_hash);
  return known != feeds->second.end() && std::ranges::any_of(known->second, [&](const ShortagePeriod& shortage) {
           return shortage.start <= end && start <= shortage.end;
         });
}

bool ShortageLog::lacks_capacity(const std::string& edge, Instant start, Instant end) const {
  return has_period(edge, ShortagePeriod::kAllFeeds, start, end);
}

bool ShortageLog::has_shortage(const std::string& edge, const std::string& feed, Instant start, Instant end) const {
  return has_period(edge, hash_feed_name(feed), start, end) || lacks_capacity(edge, start, end);
}

bool ShortageLog::has_regional_shortage(const std::string& feed, Instant start, Instant end) const {
  return std::ranges::any_of(shortages_,
                             [&](const auto& entry) { return has_shortage(entry.first, feed, start, end); });
}

void ShortageLog::expire(Instant now) {
  if (now - expiry_time_ < 1min) return;
  expiry_time_ = now;
  for (auto& [edge, feeds] : shortages_)
    std::erase_if(feeds, [&](const auto& entry) { return now - entry.second.back().end > kMaxShortageAge; });
  std::erase_if(shortages_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace feedrelay
