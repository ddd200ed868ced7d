// What the input shards of a relay have to know of each other. Every method may be called from any thread.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "roles/relay/feed_shedder.h"

namespace feedrelay {

class ShardBoard {
 public:
  explicit ShardBoard(size_t worker_count) : feeds_(worker_count) {}

  // `feeds` are those of the shard with a demand for media.
  void publish_feeds(size_t shard_index, std::vector<FeedLoad> feeds);
  std::optional<double> find_payload_bytes(const std::string& feed) const;
  // Ranks the feeds of all shards together. Call it a few times a second, from one shard.
  void shed_feeds(Instant now, const WorkerLoad& load);
  FeedShedder::States get_shed_feeds() const;

  // The rest divides NetworkConfig::path_rates among the links between the shards of two gateways.
  // What the shards after the first pull from the gateway `peer`.
  void set_inbound_demand(const std::string& peer, size_t shard_index, DataRate demand);
  DataRate sum_inbound_demand(const std::string& peer) const;
  // As LinkStateTable::get_other_demand.
  void set_other_demand(const std::string& peer, DataRate demand);
  // Records what shard `shard_index` of `peer` pulls from this node, and returns what else takes the same paths.
  DataRate exchange_outbound_demand(const std::string& peer, size_t shard_index, DataRate demand);

 private:
  struct PeerDemand {
    std::map<size_t, DataRate> inbound;   // By the shard of this node.
    std::map<size_t, DataRate> outbound;  // By the shard of the peer.
    DataRate other;
  };

  mutable std::mutex mutex_;
  std::vector<std::vector<FeedLoad>> feeds_;  // By shard.
  FeedShedder shedder_;
  std::map<std::string, PeerDemand> peers_;
};

}  // namespace feedrelay
