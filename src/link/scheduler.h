// Everything that one worker sends downstream leaves through its scheduler.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <queue>
#include <string>
#include <vector>

#include "base/random.h"
#include "link/link_sender.h"

namespace feedrelay {

// Supplies the feeds that peers pull.
class FeedProvider {
 public:
  virtual ~FeedProvider() = default;
  // Null if there is no such feed. The feed stays valid until close_feed.
  virtual Feed* open_feed(Instant now, const std::string& name) = 0;
  virtual void set_demand(Instant now, Feed& feed, const Demand& demand) = 0;
  virtual void close_feed(Instant now, Feed& feed) = 0;
};

// Links take turns of one batch. When the uplink is full, links within their guaranteed rate go first, so that
// repairs and catch-up of one peer cannot starve another. Among those, paced links go first: their batches are small,
// and their rate limit does not let them make up for a wait behind the bursts of the others.
class Scheduler {
 public:
  static constexpr double kSaturatedFraction = 0.85;

  Scheduler(FeedProvider& provider, uint64_t seed)
      : provider_(provider), random_(seed), tick_phase_(random_.draw_duration(0s, 1s)) {}

  void set_policy(const LinkPolicy& policy) { policy_ = policy; }
  void set_uplink_rate(DataRate rate) { uplink_rate_ = rate; }
  void set_utilization(double busy_fraction) { is_saturated_ = busy_fraction > kSaturatedFraction; }
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  // Ends every stream of the feed `name`.
  void close_output(Instant now, const std::string& name);

  Instant poll(Instant now);
  // True if the last poll has left a link waiting for the rate of the uplink or of its paths.
  bool is_pacing() const { return pacing_end_ != kLongAgo; }

  SendCounters& get_counters() { return counters_; }
  const SendCounters& get_counters() const { return counters_; }
  // The sum of the live streams' rates, a few times a second.
  DataRate get_demand() const { return demand_; }
  bool is_draining() const { return is_draining_; }

 private:
  friend class LinkSender;

  static constexpr Duration kUplinkBurst = 4ms;

  struct Output {
    std::unique_ptr<FeedOutput> output;
    Instant last_stream_time;
    uint64_t announced_version = 0;
  };
  using Timer = std::pair<Instant, uint64_t>;
  using LinkQueue = std::deque<LinkSender*>;

  // For LinkSender.
  uint64_t add_link(LinkSender& link);
  void remove_link(LinkSender& link);
  void wake_link(Instant now, LinkSender& link);
  void schedule_timer(LinkSender& link);
  FeedOutput* open_output(Instant now, const std::string& name);
  void extend_demand(Instant now, FeedOutput& output, const Demand& demand);
  void charge_uplink(size_t bytes) { uplink_bucket_.consume(static_cast<double>(bytes)); }
  void extend_pacing(Instant deadline) { pacing_end_ = std::max(pacing_end_, deadline); }
  uint64_t draw_seed() { return random_.draw_bits(); }
  // A worker without CPU time to spare causes the delay that its links take for congestion.
  bool is_saturated() const { return is_saturated_; }
  // True if a burst is short on the uplink.
  bool has_fast_uplink() const { return uplink_rate_.get_bytes(kUplinkBurst) > kMaxBurstPackets * kFullPacketBytes; }
  bool has_spare_uplink() const { return demand_ < uplink_rate_ * 0.8; }
  const LinkPolicy& get_policy() const { return policy_; }

  LinkSender* find_link(uint64_t id) const;
  LinkQueue& select_queue(Instant now, LinkSender& link);
  // The queue to serve next, which is empty only if all are.
  LinkQueue& get_first_queue();
  // Null if `timer` is stale.
  LinkSender* find_timer_link(const Timer& timer) const;
  // Such a worker mostly sleeps, so waking up for an outdated timer costs more than replacing the timer.
  bool has_few_links() const { return links_.size() <= 8; }
  Instant advance_outputs(Instant now);
  void run_timers(Instant now);
  Instant serve_links(Instant now);
  void review_outputs(Instant now);
  // Lowers the demand for the feed of `entry` to what its streams still need.
  void review_demand(Instant now, Output& entry);
  // Tells the peers that wait for it when the supply of the feed of `entry` has changed.
  void announce_offer(Instant now, Output& entry);

  FeedProvider& provider_;
  Random random_;
  Duration tick_phase_;  // Random, so that the workers of one host do not all wake up at once.
  LinkPolicy policy_;
  bool is_draining_ = false;
  bool is_saturated_ = false;
  SendCounters counters_;

  std::vector<Output> outputs_;
  DataRate demand_;
  Instant review_time_ = kLongAgo;

  uint64_t last_link_id_ = 0;
  absl::flat_hash_map<uint64_t, LinkSender*> links_;
  LinkQueue paced_queue_;
  LinkQueue guaranteed_queue_;
  LinkQueue excess_queue_;
  // An entry is stale unless it equals its link's timer_deadline_.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;

  DataRate uplink_rate_ = kUnlimitedRate;
  TokenBucket uplink_bucket_;
  Instant pacing_end_ = kLongAgo;
};

}  // namespace feedrelay
