// How a worker's scheduler obtains feeds: worker 0 uses those of the FeedTable, and every other worker keeps replicas.
#pragma once

#include <functional>
#include <map>

#include "roles/relay/feed_table.h"
#include "transport/link/scheduler.h"

namespace feedrelay {

class TableFeedProvider final : public FeedProvider {
 public:
  explicit TableFeedProvider(FeedTable& table) : table_(table) {}

  Feed* open_feed(Instant /*now*/, const std::string& name) override { return table_.open_feed(name, 0); }
  void set_demand(Instant /*now*/, Feed& feed, const Demand& demand) override {
    table_.set_demand(feed.get_name(), 0, demand);
  }
  void close_feed(Instant now, Feed& feed) override { table_.close_feed(now, feed.get_name(), 0); }

 private:
  FeedTable& table_;
};

// A replica has its own index, and shares the packets.
class ReplicaFeedProvider final : public FeedProvider {
 public:
  // `table` is used only in tasks that `executor` runs on worker 0.
  ReplicaFeedProvider(FeedTable& table, Executor& executor, size_t worker_index)
      : table_(table), executor_(executor), worker_index_(worker_index) {}

  void set_config(std::shared_ptr<const NetworkConfig> config) { config_ = std::move(config); }
  void apply_update(Instant now, const FeedUpdate& update);

  Feed* open_feed(Instant now, const std::string& name) override;
  void set_demand(Instant now, Feed& feed, const Demand& demand) override;
  void close_feed(Instant now, Feed& feed) override;

 private:
  FeedTable& table_;
  Executor& executor_;
  size_t worker_index_;
  std::shared_ptr<const NetworkConfig> config_;
  std::map<std::string, Feed> replicas_;
};

}  // namespace feedrelay
