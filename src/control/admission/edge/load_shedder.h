// Decides how much load an edge can take, and which of its subscriptions it serves when it has taken more.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/admission/protocol/admission_messages.h"
#include "core/base/ids.h"
#include "transport/link/service_terms.h"
#include "transport/link/worker_load.h"

namespace feedrelay {

// The served subscriptions are always the first ones by rank, up to a limit on their declared bitrates. Only an
// overloaded worker lowers that limit, to what it was seen to serve. Utilization raises it again, in the same steps in
// which it admits newcomers. A subscription that is shed keeps its claim and is asked to move. The scheduler goes on
// serving it until the slack reaches its floor. journal/slack-scheduler.md has the measurements.
class LoadShedder {
 public:
  struct Key {
    ServiceRank rank;
    PeerId peer{};

    auto operator<=>(const Key&) const = default;
  };

  // Without `has_feed_costs`, each subscription's bitrate includes the cost of receiving its feed.
  explicit LoadShedder(bool has_feed_costs = true) : has_feed_costs_(has_feed_costs) {}

  // Call it before update. `bitrate` is positive.
  void set_typical_bitrate(DataRate bitrate);
  // While the edge sheds load, a subscription that ranks behind the served ones is shed at once.
  void add_subscription(const Key& key, FeedKey feed, DataRate bitrate);
  void remove_subscription(const Key& key);
  bool contains(const Key& key) const { return subscriptions_.contains(key); }
  bool is_served(const Key& key) const { return subscriptions_.at(key).is_served; }

  // Call it a few times a second. Returns the subscriptions whose state has changed.
  std::vector<PeerId> update(Instant now, const WorkerLoad& load);

  // The declared bitrate that the edge can add before its next measurement.
  DataRate get_room_for_moves() const;
  // The part of that for new subscriptions. The rest is the reserve of a shared host.
  DataRate get_own_room() const;
  // The same, unless the gateways have no CPU time for new subscriptions.
  DataRate get_room() const { return has_gateway_shortage_ ? DataRate{} : get_own_room(); }
  // What serving another subscription takes of the room. Where CPU time is short, that includes opening its feed.
  DataRate get_cost(FeedKey feed, DataRate bitrate) const;
  bool is_saturated() const { return get_room() == DataRate{}; }
  // True if the latest sample alone shows no room. Siblings often lose their capacity together.
  bool is_busy() const { return is_busy_; }
  // kCpuSaturated or kUplinkSaturated: the resource that limits the room.
  Denial get_bottleneck() const {
    return has_gateway_shortage_ || host_capacity_ < capacity_ ? Denial::kCpuSaturated : bottleneck_;
  }
  // True if a subscription with `rank` would still be served after it has displaced later ones.
  bool can_displace(ServiceRank rank) const { return displaceable_rank_ && rank < *displaceable_rank_; }

 private:
  struct Subscription {
    FeedKey feed = 0;
    DataRate bitrate;
    bool is_served = true;
  };

  void estimate_capacity(Instant now, const WorkerLoad& load);
  void estimate_host_capacity(double elapsed_seconds, double host_utilization);
  void adjust_limit(Instant now, const WorkerLoad& load);
  DataRate find_limit(const WorkerLoad& load) const;
  void shed_from(ServiceRank rank);
  void raise_limit();
  std::vector<PeerId> apply_limit();
  void set_served(Subscription& subscription, bool is_served);

  bool has_feed_costs_;
  std::map<Key, Subscription> subscriptions_;
  DataRate served_load_;
  std::map<FeedKey, size_t> served_counts_;  // Without zeros.
  size_t shed_count_ = 0;
  DataRate limit_ = kUnlimitedRate;
  Instant cut_time_ = kLongAgo;
  Instant raise_time_ = kLongAgo;
  std::optional<ServiceRank> displaceable_rank_;

  Instant sample_time_ = kLongAgo;
  bool has_lag_ = false;
  bool is_busy_ = false;
  bool has_gateway_shortage_ = false;
  DataRate prior_load_;
  // Averages over the same time.
  double mean_utilization_ = 0;
  DataRate mean_load_;
  DataRate mean_sent_load_;
  // Averages over a longer time.
  double past_host_utilization_ = 0;
  DataRate past_load_;
  double peak_cost_ = 0;  // Utilization per byte per second. A maximum that decays.
  DataRate capacity_ = kUnlimitedRate;
  DataRate host_capacity_ = kUnlimitedRate;
  Instant uplink_overload_time_ = kLongAgo;
  Denial bottleneck_ = Denial::kCpuSaturated;
};

}  // namespace feedrelay
