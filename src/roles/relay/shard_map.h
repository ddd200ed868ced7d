// Which input shard of a relay receives which feed. Every method may be called from any thread.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "core/config/network_config.h"

namespace feedrelay {

// How many shards a relay should have for all feeds of `config`, given enough workers.
size_t count_needed_shards(const NetworkConfig& config, Role role);

// The worker byte with which shard `shard_index` of the node `name` dials, and its inverse. Shard i of a gateway is
// served by worker i, which receives the same feeds. The shards of other nodes are spread over all workers.
uint8_t get_shard_worker_byte(const std::string& name, bool is_gateway, size_t shard_index);
size_t get_shard_index(const std::string& name, bool is_gateway, uint8_t worker_byte);

// Each shard has its own connection to every upstream, so a relay uses only as many as its feeds need. A feed never
// moves while it is in use. A gateway may have to take over all feeds at once, so it assigns them when they are
// configured. Other nodes assign a feed when they open it, and start a shard shortly before they need it.
//
// Worker 0 of a gateway runs the region's directory and the link state. If the gateway needs several shards and has a
// worker to spare, shard 0 gets no feeds, so that a surge of requests delays no media.
class ShardMap {
 public:
  // `on_shard_added` is called with the index of each shard after the first.
  ShardMap(Role role, size_t max_shard_count, std::function<void(size_t shard_index)> on_shard_added)
      : role_(role), on_shard_added_(std::move(on_shard_added)), loads_(role == Role::kIngest ? 1 : max_shard_count) {}

  void set_config(const NetworkConfig& config);
  // Returns the shard of `feed`, which stays the same until the matching call of release_feed.
  size_t acquire_feed(const std::string& feed);
  void release_feed(const std::string& feed);
  // nullopt if the feed has never had a shard.
  std::optional<size_t> find_shard(const std::string& feed) const;
  // It never decreases.
  size_t get_shard_count() const { return shard_count_; }

 private:
  struct Entry {
    double weight = 0;  // 0 for a feed that is no longer configured.
    std::optional<size_t> shard_index;
    size_t user_count = 0;
  };

  bool assigns_all_feeds() const { return role_ == Role::kGateway; }
  void assign_shard(Entry& entry);
  void add_shards(size_t shard_count);

  Role role_;
  std::function<void(size_t shard_index)> on_shard_added_;
  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::vector<double> loads_;  // By shard: the sum of the weights of its feeds.
  // New feeds go to the shards from `first_shard_index_` to before `planned_shard_count_`.
  size_t first_shard_index_ = 0;
  size_t planned_shard_count_ = 1;
  double max_load_ = 0;
  std::atomic<size_t> shard_count_ = 1;
};

}  // namespace feedrelay
