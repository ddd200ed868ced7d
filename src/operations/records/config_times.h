// Since when each node, region and feed has been in a gateway's configuration. No event may be dated before that.
#pragma once

#include <map>
#include <string>

#include "core/config/network_config.h"

namespace feedrelay {

class ConfigTimes {
 public:
  // A node or feed that has moved to another region or venue counts as new.
  void apply_config(Instant now, const NetworkConfig& config);

  // The arguments are of the last `config`.
  Instant get_node_time(const NodeConfig& node) const { return node_times_.at(get_node_identity(node)); }
  Instant get_region_time(const std::string& region) const { return region_times_.at(region); }
  Instant get_feed_time(const FeedConfig& feed) const { return feed_times_.at({feed.name, feed.venue}); }

 private:
  using NodeIdentity = std::tuple<std::string, Role, std::string, std::string>;

  static NodeIdentity get_node_identity(const NodeConfig& node) {
    return {node.name, node.role, node.region, node.venue};
  }

  std::map<NodeIdentity, Instant> node_times_;
  std::map<std::string, Instant> region_times_;
  std::map<std::pair<std::string, std::string>, Instant> feed_times_;
};

}  // namespace feedrelay
