// Samples the workers of a relay, publisher or subscriber, and derives their rates and health.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "operations/monitoring/status_report.h"
#include "platform/sampler.h"
#include "platform/udp_network.h"
#include "roles/protocol/status.h"

namespace feedrelay {

struct FeedFlow {
  DataRate bitrate;
  bool is_flowing = false;   // The feed has a signal, and packets have arrived recently.
  bool is_off_air = false;   // It does not flow, and its venue has not begun or has ended it.
  bool is_starting = false;  // It was requested, or went on air, so recently that its first packets may be under way.
};

// The state of all workers. Rates cover the last two seconds.
struct NodeSample {
  Instant time;  // Of the oldest part.
  NodeStatus status;
  UdpCounters udp;
  std::vector<double> busy_fractions;  // Per worker.
  DataRate send_rate;                  // Of UDP payload.
  std::map<std::string, FeedFlow> feed_flows;
  std::map<std::string, std::vector<DataRate>> upstream_path_rates;  // By peer.
  // By upstream peer and path index: for how long that path has not been healthy, or not been connected.
  std::map<std::string, std::array<Duration, kMaxPaths>> path_fault_durations;
  Instant run_start_time;  // Of the process, or the end of its last stall.
};

// The reasons why a node in this state is not healthy at `now`: its own, and with those the feeds that do not flow.
std::vector<std::string> find_own_problems(Instant now, const NodeSample& sample);
std::vector<std::string> find_problems(Instant now, const NodeSample& sample);

class NodeMonitor {
 public:
  using StatusFunction = std::function<NodeStatus(Instant now)>;

  // The workers of a subscriber have one feed each, and their links stay apart. A relay's links to one peer are merged.
  explicit NodeMonitor(bool has_feed_per_worker = false) : has_feed_per_worker_(has_feed_per_worker) {}

  // Calls `get_status`, and `on_sample` if set, now and then on `loop` every kSampleInterval. The monitor owns the
  // loop's busy fraction measurement. `loop` must not run yet.
  void add_worker(EventLoop& loop, const UdpNetwork& network, StatusFunction get_status,
                  std::function<void(const NodeSample& sample)> on_sample = {});
  // `loop` must have stopped.
  void remove_worker(const EventLoop& loop);

  // These three are callable from any thread.
  void set_off_air_feeds(std::set<std::string> feeds);
  // A flag for each feed of `config`, also for those that this node does not carry.
  void write_off_air_feeds(const NetworkConfig& config, const StatusSection& section) const;
  NodeSample get_sample() const;
  // Adds the feeds, links, counters and problems.
  void write_status(StatusReport& report) const;

 private:
  std::vector<std::shared_ptr<const NodeSample>> list_worker_samples() const;

  bool has_feed_per_worker_;
  mutable std::mutex worker_mutex_;
  std::list<std::pair<const EventLoop*, std::unique_ptr<Sampler<NodeSample>>>> workers_;
  mutable std::mutex off_air_mutex_;
  bool is_relay_ = false;  // Only a relay is told which feeds are off air. A client is unhealthy until packets arrive.
  std::set<std::string> off_air_feeds_;
  std::map<std::string, Instant> air_start_times_;  // Of the feeds that have recently left `off_air_feeds_`.
};

}  // namespace feedrelay
