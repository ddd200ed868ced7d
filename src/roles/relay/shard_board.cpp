#include "roles/relay/shard_board.h"

#include <algorithm>

namespace feedrelay {

void ShardBoard::publish_feeds(size_t shard_index, std::vector<FeedLoad> feeds) {
  const std::lock_guard lock(mutex_);
  feeds_[shard_index].swap(feeds);
}

std::optional<double> ShardBoard::find_payload_bytes(const std::string& feed) const {
  const std::lock_guard lock(mutex_);
  for (const std::vector<FeedLoad>& feeds : feeds_) {
    if (const auto found = std::ranges::find(feeds, feed, &FeedLoad::name); found != feeds.end())
      return found->payload_bytes;
  }
  return std::nullopt;
}

void ShardBoard::shed_feeds(Instant now, const WorkerLoad& load) {
  const std::lock_guard lock(mutex_);
  if (!shedder_.needs_update(load)) return;
  std::vector<FeedLoad> all_feeds;
  for (const std::vector<FeedLoad>& feeds : feeds_) all_feeds.insert(all_feeds.end(), feeds.begin(), feeds.end());
  shedder_.update(now, load, all_feeds);
}

FeedShedder::States ShardBoard::get_shed_feeds() const {
  const std::lock_guard lock(mutex_);
  return shedder_.get_states();
}

void ShardBoard::set_inbound_demand(const std::string& peer, size_t shard_index, DataRate demand) {
  const std::lock_guard lock(mutex_);
  peers_[peer].inbound[shard_index] = demand;
}

DataRate ShardBoard::sum_inbound_demand(const std::string& peer) const {
  const std::lock_guard lock(mutex_);
  DataRate total;
  if (const auto found = peers_.find(peer); found != peers_.end()) {
    for (const auto& [shard_index, demand] : found->second.inbound) total += demand;
  }
  return total;
}

void ShardBoard::set_other_demand(const std::string& peer, DataRate demand) {
  const std::lock_guard lock(mutex_);
  peers_[peer].other = demand;
}

DataRate ShardBoard::exchange_outbound_demand(const std::string& peer, size_t shard_index, DataRate demand) {
  const std::lock_guard lock(mutex_);
  if (demand == DataRate{} && !peers_.contains(peer)) return {};
  PeerDemand& entry = peers_[peer];
  entry.outbound[shard_index] = demand;
  DataRate total = entry.other;
  for (const auto& [index, shard_demand] : entry.outbound) total += index != shard_index ? shard_demand : DataRate{};
  return total;
}

}  // namespace feedrelay
