#include "roles/relay/shard_map.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/base/error.h"
#include "core/base/random.h"

namespace feedrelay {
namespace {

// A feed of up to this bitrate has the weight 1. Its control work does not shrink with the bitrate.
constexpr DataRate kUnitBitrate = DataRate::from_mbps(35);
// About half of a core, which leaves the other half for sending and catching up.
constexpr double kShardCapacity = 64;
// A shard is started when those before it have no more than this share of one shard left.
constexpr double kStartReserve = 0.25;
// select_worker gives each worker after the first two consecutive bytes.
constexpr size_t kWorkerByteStep = 2;
constexpr size_t kMaxShardCount = 256 / kWorkerByteStep;

double get_weight(const FeedConfig& feed) { return std::max(1.0, feed.bitrate / kUnitBitrate); }

double sum_weights(const NetworkConfig& config) {
  double total = 0;
  for (const FeedConfig& feed : config.feeds) total += get_weight(feed);
  return total;
}

size_t count_media_shards(const NetworkConfig& config) {
  const auto count = static_cast<size_t>(std::ceil(sum_weights(config) / kShardCapacity));
  return std::max<size_t>(std::min({count, config.feeds.size(), kMaxShardCount - 1}), 1);
}

}  // namespace

size_t count_needed_shards(const NetworkConfig& config, Role role) {
  const size_t count = count_media_shards(config);
  return role == Role::kGateway && count > 1 ? count + 1 : count;
}

uint8_t get_shard_worker_byte(const std::string& name, bool is_gateway, size_t shard_index) {
  return static_cast<uint8_t>((is_gateway ? 0 : hash_text(name)) + kWorkerByteStep * shard_index);
}

size_t get_shard_index(const std::string& name, bool is_gateway, uint8_t worker_byte) {
  return static_cast<uint8_t>(worker_byte - get_shard_worker_byte(name, is_gateway, 0)) / kWorkerByteStep;
}

void ShardMap::set_config(const NetworkConfig& config) {
  const std::lock_guard lock(mutex_);
  planned_shard_count_ = std::min(count_needed_shards(config, role_), loads_.size());
  first_shard_index_ = planned_shard_count_ > count_media_shards(config) ? 1 : 0;
  max_load_ = std::ceil(sum_weights(config) / static_cast<double>(planned_shard_count_ - first_shard_index_));
  if (!assigns_all_feeds()) max_load_ = std::min(max_load_, kShardCapacity);
  for (auto& [name, entry] : entries_) entry.weight = 0;
  for (const FeedConfig& feed : config.feeds) entries_[feed.name].weight = get_weight(feed);
  std::ranges::fill(loads_, 0);
  for (const auto& [name, entry] : entries_) {
    if (entry.shard_index && (assigns_all_feeds() || entry.user_count > 0)) loads_[*entry.shard_index] += entry.weight;
  }
  if (!assigns_all_feeds()) return;
  // A shard dials only the ingests of its feeds, so those of one venue stay together. The order in the file must not
  // matter.
  std::vector<const FeedConfig*> feeds;
  feeds.reserve(config.feeds.size());
  for (const FeedConfig& feed : config.feeds) feeds.push_back(&feed);
  std::ranges::sort(feeds, {}, [](const FeedConfig* feed) {
    return std::tuple<double, std::string_view, std::string_view>{-std::floor(get_weight(*feed)), feed->venue,
                                                                  feed->name};
  });
  for (const FeedConfig* feed : feeds) {
    if (Entry& entry = entries_[feed->name]; !entry.shard_index) assign_shard(entry);
  }
}

size_t ShardMap::acquire_feed(const std::string& feed) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(feed);
  if (entry.user_count++ == 0 && !assigns_all_feeds()) {
    assign_shard(entry);
    const double load = std::accumulate(loads_.begin(), loads_.end(), 0.0);
    add_shards(
        std::min(planned_shard_count_, static_cast<size_t>(load / std::max(max_load_, 1.0) + kStartReserve) + 1));
  }
  return entry.shard_index.value_or(0);
}

void ShardMap::release_feed(const std::string& feed) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.at(feed);
  FEEDRELAY_CHECK(entry.user_count > 0 && entry.shard_index);
  if (--entry.user_count == 0 && !assigns_all_feeds()) loads_[entry.shard_index.value_or(0)] -= entry.weight;
}

std::optional<size_t> ShardMap::find_shard(const std::string& feed) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(feed);
  return entry != entries_.end() ? entry->second.shard_index : std::nullopt;
}

void ShardMap::assign_shard(Entry& entry) {
  const auto has_capacity = [&](double load) { return load + entry.weight <= max_load_; };
  // The previous shard may still hold the feed's packets and history.
  if (!entry.shard_index || !has_capacity(loads_[*entry.shard_index])) {
    const std::span<const double> loads = std::span(loads_).first(planned_shard_count_).subspan(first_shard_index_);
    const auto first = std::ranges::find_if(loads, has_capacity);
    entry.shard_index =
        first_shard_index_ +
        static_cast<size_t>((first != loads.end() ? first : std::ranges::min_element(loads)) - loads.begin());
  }
  loads_[*entry.shard_index] += entry.weight;
  add_shards(*entry.shard_index + 1);
}

void ShardMap::add_shards(size_t shard_count) {
  while (shard_count_ < shard_count) on_shard_added_(shard_count_++);
}

}  // namespace feedrelay
