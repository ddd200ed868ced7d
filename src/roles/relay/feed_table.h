// The feeds of one input shard of a relay: who requests each of them, and where it is pulled from.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "control/routing/range_scheduler.h"
#include "roles/relay/feed_shedder.h"
#include "roles/relay/relay.h"

namespace feedrelay {

// What another worker needs to bring its replica of a feed up to date.
struct FeedUpdate {
  size_t shard_index = 0;
  std::string feed;
  FeedParameters parameters;
  Offer offer;
  std::vector<EpochInfo> epochs;
  PacketList packets;
  bool is_snapshot = false;
  EpochHistory history;
};

// The mean of the packets that `feed` holds.
std::optional<double> measure_payload_bytes(const Feed& feed);

class FeedTable {
 public:
  using UpdateSender = std::function<void(size_t worker_index, std::shared_ptr<const FeedUpdate> update)>;
  using CandidateFinder = std::function<std::span<const RangeScheduler::Candidate>(const std::string& feed)>;

  // The shard runs on the worker with the index `shard_index`.
  FeedTable(Role role, size_t shard_index, size_t worker_count, UpdateSender send_update)
      : is_ingest_(role == Role::kIngest),
        is_edge_(role == Role::kEdge),
        policy_{.hides_shared_faults = role == Role::kEdge, .pulls_from_publisher = role == Role::kIngest},
        shard_index_(shard_index),
        worker_count_(worker_count),
        send_update_(std::move(send_update)) {}

  // For a gateway, before any feed is opened.
  void set_own_key(NodeKey key) { policy_.own_key = key; }

  void set_config(std::shared_ptr<const NetworkConfig> config);
  // Feeds stay valid for as long as the table.
  Feed& open_feed(const std::string& name, const FeedParameters& parameters, size_t worker_index);
  void set_demand(const std::string& name, size_t worker_index, const Demand& demand);
  Feed* find_feed(const std::string& name);
  void close_feed(Instant now, const std::string& name, size_t worker_index);
  void set_tap(Instant now, const std::map<std::string, FeedParameters>& feeds, FeedTap* tap);

  // Whether the worker is short of CPU time.
  void set_saturated(bool is_saturated) { is_saturated_ = is_saturated; }
  bool is_saturated() const { return is_saturated_; }
  // Whether it has been so, or nearly so, within the last seconds.
  void set_short_of_cpu(bool is_short_of_cpu) { is_short_of_cpu_ = is_short_of_cpu; }
  // As Feed::max_margin. A gateway's input is most of its work, and falls behind by itself.
  void set_max_margin(std::optional<Duration> margin);
  // See ChurnLimiter.
  void set_damped(bool is_damped) { is_damped_ = is_damped; }
  void set_in_large_mesh(bool is_in_large_mesh) { is_in_large_mesh_ = is_in_large_mesh; }
  std::vector<FeedLoad> list_feed_loads() const;
  void set_shed_feeds(FeedShedder::States states) { shed_feeds_ = std::move(states); }
  size_t count_live_feeds() const;
  void forget_link(const FeedSource* link);
  // Reviews the upstream of every requested feed, and drops expired packets. Returns when to call it again.
  Instant review(Instant now, const CandidateFinder& find_candidates);
  // True if a change of demand needs a review before it is due.
  bool needs_review() const { return needs_review_; }
  // The least time between two reviews, which bounds their work per second.
  Duration get_review_pause() const;
  // Passes new packets on to the other workers and the tap.
  void forward_arrivals(Instant now);
  void append_status(Instant now, std::vector<FeedStatus>& feeds) const;

 private:
  struct Entry {
    Entry(const std::string& name, const FeedParameters& parameters, const RangeScheduler::Policy& policy,
          size_t user_count)
        : feed(name, parameters), scheduler(feed, policy), demands(user_count) {
      feed.set_offer({Offer::kUntested});
    }

    bool is_requested() const;

    Feed feed;
    RangeScheduler scheduler;
    // For each worker, and last for the tap: its demand, or nullopt if it does not request the feed.
    std::vector<std::optional<Demand>> demands;
    uint64_t forwarded_offer_version = 0;
    Instant forwarded_heartbeat_slot;
    bool is_off_air = false;  // At the last review.
  };

  RangeScheduler::Share get_search_share() const;
  void update_users(Entry& entry);
  std::shared_ptr<FeedUpdate> make_update(const Feed& feed) const;
  void send_to_tap(Instant now, const Feed& feed);

  bool is_ingest_;
  bool is_edge_;
  RangeScheduler::Policy policy_;
  size_t shard_index_;
  size_t worker_count_;
  UpdateSender send_update_;
  std::shared_ptr<const NetworkConfig> config_;
  std::map<std::string, Entry> entries_;
  std::vector<Entry*> logging_entries_;
  FeedTap* tap_ = nullptr;
  std::optional<Duration> max_margin_;
  FeedShedder::States shed_feeds_;
  int searching_count_ = 0;  // The feeds that had several pulls at the last review.
  bool needs_review_ = false;
  bool is_short_of_cpu_ = false;
  bool is_damped_ = false;
  bool is_in_large_mesh_ = false;
  bool is_saturated_ = false;
};

}  // namespace feedrelay
