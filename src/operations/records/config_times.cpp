#include "operations/records/config_times.h"

#include <utility>

namespace feedrelay {

void ConfigTimes::apply_config(Instant now, const NetworkConfig& config) {
  const ConfigTimes previous = std::exchange(*this, {});
  const auto keep_time = [now](auto& times, const auto& previous_times, const auto& key) {
    const auto found = previous_times.find(key);
    times[key] = found != previous_times.end() ? found->second : now;
  };
  for (const NodeConfig& node : config.nodes) {
    keep_time(node_times_, previous.node_times_, get_node_identity(node));
    keep_time(region_times_, previous.region_times_, node.region);
  }
  for (const FeedConfig& feed : config.feeds)
    keep_time(feed_times_, previous.feed_times_, std::pair{feed.name, feed.venue});
}

}  // namespace feedrelay
