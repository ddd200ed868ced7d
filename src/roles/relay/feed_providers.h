// How a worker's scheduler obtains feeds: those of its own input shard directly, and all others as replicas.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "roles/relay/feed_table.h"
#include "roles/relay/shard_map.h"
#include "transport/link/scheduler.h"

namespace feedrelay {

// A replica has its own index, and shares the packets.
class ShardedFeedProvider final : public FeedProvider {
 public:
  // `tables` has one entry per worker. That of another worker is used only in tasks that `executor` runs there.
  ShardedFeedProvider(size_t worker_index, const std::vector<std::unique_ptr<FeedTable>>& tables, ShardMap& shard_map,
                      Executor* executor)
      : worker_index_(worker_index), tables_(tables), shard_map_(shard_map), executor_(executor) {}

  void set_config(std::shared_ptr<const NetworkConfig> config) { config_ = std::move(config); }
  void apply_update(Instant now, const FeedUpdate& update);

  Feed* open_feed(Instant now, const std::string& name) override;
  void set_demand(Instant now, Feed& feed, const Demand& demand) override;
  void close_feed(Instant now, Feed& feed) override;

 private:
  struct Replica {
    Replica(size_t shard, const std::string& name, const FeedParameters& parameters)
        : shard_index(shard), feed(name, parameters) {}

    size_t shard_index;
    Feed feed;
  };

  size_t worker_index_;
  const std::vector<std::unique_ptr<FeedTable>>& tables_;
  ShardMap& shard_map_;
  Executor* executor_;
  std::shared_ptr<const NetworkConfig> config_;
  std::map<std::string, Replica> replicas_;
};

}  // namespace feedrelay
