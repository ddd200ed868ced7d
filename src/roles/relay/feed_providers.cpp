#include "roles/relay/feed_providers.h"

namespace feedrelay {

Feed* ShardedFeedProvider::open_feed(Instant /*now*/, const std::string& name) {
  const FeedConfig* config = config_->find_feed(name);
  if (config == nullptr) return nullptr;
  const FeedParameters parameters{config_->delay, config->bitrate};
  const size_t shard_index = shard_map_.acquire_feed(name);
  FeedTable& table = *tables_[shard_index];
  if (shard_index == worker_index_) return &table.open_feed(name, parameters, worker_index_);
  executor_->post(shard_index, [this, &table, name, parameters](Instant /*now*/) {
    table.open_feed(name, parameters, worker_index_);
  });
  Feed& feed = replicas_.try_emplace(name, shard_index, name, parameters).first->second.feed;
  feed.set_offer({Offer::kUntested});
  return &feed;
}

void ShardedFeedProvider::set_demand(Instant /*now*/, Feed& feed, const Demand& demand) {
  const auto replica = replicas_.find(feed.get_name());
  if (replica == replicas_.end()) return tables_[worker_index_]->set_demand(feed.get_name(), worker_index_, demand);
  feed.demand = demand;
  const size_t shard_index = replica->second.shard_index;
  executor_->post(shard_index, [this, shard_index, name = feed.get_name(), demand](Instant /*now*/) {
    tables_[shard_index]->set_demand(name, worker_index_, demand);
  });
}

void ShardedFeedProvider::close_feed(Instant now, Feed& feed) {
  const std::string& name = feed.get_name();
  // The extracted node keeps `feed` valid until this function returns.
  const auto replica = replicas_.extract(name);
  if (replica) {
    const size_t shard_index = replica.mapped().shard_index;
    executor_->post(shard_index, [this, shard_index, name = name](Instant later) {
      tables_[shard_index]->close_feed(later, name, worker_index_);
    });
  } else {
    tables_[worker_index_]->close_feed(now, name, worker_index_);
  }
  shard_map_.release_feed(name);
}

void ShardedFeedProvider::apply_update(Instant now, const FeedUpdate& update) {
  const auto replica = replicas_.find(update.feed);
  if (replica == replicas_.end() || replica->second.shard_index != update.shard_index) return;
  Feed& feed = replica->second.feed;
  feed.set_parameters(update.parameters);
  feed.set_offer(update.offer);
  feed.history.add_changes(update.history);
  for (const EpochInfo& info : update.epochs) feed.merge_epoch(now, info, true);
  feed.insert(now, update.packets);
  if (!update.is_snapshot) return;
  // History is sent at each peer's own pace, and must not hold up the fresh packets.
  for (const auto& epoch : feed.get_epochs()) epoch->sendable_end = epoch->get_ring().get_span().end;
}

}  // namespace feedrelay
