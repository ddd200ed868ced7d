#include "roles/relay/feed_providers.h"

namespace feedrelay {

Feed* ReplicaFeedProvider::open_feed(Instant /*now*/, const std::string& name) {
  const FeedConfig* config = config_->find_feed(name);
  if (config == nullptr) return nullptr;
  executor_.post(0, [this, name](Instant /*now*/) { table_.open_feed(name, worker_index_); });
  Feed& feed = replicas_.try_emplace(name, name, FeedParameters{config_->delay, config->bitrate}).first->second;
  feed.set_offer({Offer::kUntested});
  return &feed;
}

void ReplicaFeedProvider::set_demand(Instant /*now*/, Feed& feed, const Demand& demand) {
  feed.demand = demand;
  executor_.post(
      0, [this, name = feed.get_name(), demand](Instant /*now*/) { table_.set_demand(name, worker_index_, demand); });
}

void ReplicaFeedProvider::close_feed(Instant /*now*/, Feed& feed) {
  std::string name = feed.get_name();  // A copy, because erasing the replica destroys `feed`.
  replicas_.erase(name);
  executor_.post(0, [this, name = std::move(name)](Instant now) { table_.close_feed(now, name, worker_index_); });
}

void ReplicaFeedProvider::apply_update(Instant now, const FeedUpdate& update) {
  const auto replica = replicas_.find(update.feed);
  if (replica == replicas_.end()) return;
  Feed& feed = replica->second;
  feed.set_parameters(update.parameters);
  feed.set_offer(update.offer);
  feed.history.add_changes(update.history);
  for (const EpochInfo& info : update.epochs) feed.merge_epoch(now, info, true);
  for (const PacketRef& packet : update.packets) feed.insert(now, *packet);
  if (!update.is_snapshot) return;
  // History is sent at each peer's own pace, and must not hold up the fresh packets.
  for (const auto& epoch : feed.get_epochs()) epoch->sendable_end = epoch->get_ring().get_span().end;
}

}  // namespace feedrelay
