#include "roles/relay/feed_shedder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace feedrelay {
namespace {

// Admission times come from the clocks of several edges and regions, so only their seconds count. Within one, the feed
// with more subscriptions goes first. A feed that only an archive pulls goes last: its publisher saves it directly.
LoadShedder::Key make_key(const FeedLoad& feed) {
  const auto& [rank, count] = feed.demand.audience;
  const ServiceRank coarse_rank{count > 0 ? rank.negated_priority : INT64_MAX,
                                std::chrono::floor<std::chrono::seconds>(rank.admission_time)};
  return {coarse_rank, PeerId{uint64_t{UINT32_MAX - count} << 32 | static_cast<uint32_t>(hash_text(feed.name))}};
}

}  // namespace

void FeedShedder::update(Instant now, WorkerLoad load, std::span<const FeedLoad> feeds) {
  std::map<std::string, Entry> previous_entries = std::exchange(entries_, {});
  for (const auto& [name, entry] : previous_entries) shedder_.remove_subscription(entry.key);
  DataRate max_bitrate{1};
  for (const FeedLoad& feed : feeds) {
    max_bitrate = std::max(max_bitrate, feed.bitrate);
    const auto [previous, is_new] = previous_entries.try_emplace(feed.name);
    Entry& entry = entries_[feed.name] = previous->second;
    // The counts change with every move, and two feeds of one rank must not displace each other in turn.
    if (const LoadShedder::Key key = make_key(feed); is_new || key.rank != entry.key.rank) entry.key = key;
    while (shedder_.contains(entry.key)) entry.key.peer = PeerId{static_cast<uint64_t>(entry.key.peer) + 1};
    // The packets of a feed that falls silent during a lag may be waiting in the node's own socket.
    entry.is_off_air = feed.is_off_air && (is_new || entry.is_off_air || !load.has_lag);
    shedder_.add_subscription(entry.key, get_feed_key(feed.name),
                              entry.is_off_air ? DataRate{} : feed.bitrate * (kFeedCost + feed.demand.stream_count));
  }
  shedder_.set_typical_bitrate(max_bitrate);
  // Most of a feed's cost is its input, so streams that catch up show no spare capacity.
  load.send_ratio = std::min(load.send_ratio, 1.0);
  const bool is_at_floor = load.is_at_floor;
  load.is_at_floor |= std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.state.is_suspended; });
  shedder_.update(now, load);

  const Shortage shortage = shedder_.get_bottleneck() == Denial::kUplinkSaturated ? Shortage::kUplink : Shortage::kCpu;
  bool has_shed_feeds = false;
  for (auto& [name, entry] : entries_) {
    const bool is_shed = !shedder_.is_served(entry.key);
    const bool is_suspended = is_shed && (entry.state.is_suspended || is_at_floor);
    if (is_suspended && !entry.state.is_suspended)
      spdlog::warn("{} is suspended ({})", name, get_reason_name(shedder_.get_bottleneck()));
    if (!is_suspended && entry.state.is_suspended) spdlog::info("{} is resumed", name);
    // The reason is that of the overload, and not of the resource that limits the node afterwards.
    const bool keeps_reason = entry.state.shortage != Shortage::kNone && !load.is_overloaded();
    entry.state = {!is_shed ? Shortage::kNone : keeps_reason ? entry.state.shortage : shortage, is_suspended};
    has_shed_feeds |= is_shed;
  }
  if (!has_shed_feeds) *this = {};
}

FeedShedder::States FeedShedder::get_states() const {
  States states;
  for (const auto& [name, entry] : entries_) {
    if (entry.state.shortage != Shortage::kNone) states.emplace(name, entry.state);
  }
  return states;
}

}  // namespace feedrelay
