// The part of a relay's input that runs on one worker: its links to the upstreams, and the pulls of its feeds.
#pragma once

#include <memory>

#include "roles/ingest/publisher_gate.h"
#include "roles/relay/feed_table.h"
#include "roles/relay/relay_worker.h"
#include "roles/relay/upstream_router.h"

namespace feedrelay {

// The user of the links of shard 0. Those of the other shards carry only media and its reports.
class ControlListener {
 public:
  virtual ~ControlListener() = default;
  // As in UpstreamListener.
  virtual void on_connection_changed(Instant now, Upstream& upstream, const Connection* connection) = 0;
  virtual void on_upstream_message(Instant now, Upstream& upstream, Bytes message) = 0;
  // A link has failed or recovered.
  virtual void on_health_changed() = 0;
  // As in RelayAdmissionService.
  virtual Duration get_dormant_interval() const = 0;
  // Null except on an ingest.
  virtual PublisherGate* find_publisher_gate() = 0;
};

class InputShard final : private UpstreamListener {
 public:
  InputShard(const Environment& environment, Role role, const ShardContext& context, FeedTable& feeds,
             RelayWorker& worker, const LoadBoard& loads);

  // For shard 0, before set_config.
  void set_control_listener(ControlListener& listener) { control_ = &listener; }
  void set_config(Instant now, const std::shared_ptr<const NetworkConfig>& config);
  // Exchanges the load with the worker. Call it once before each of the worker's polls.
  void apply_worker_load(Instant now);
  Instant poll(Instant now);
  Instant get_deadline() const { return review_time_; }
  void request_review(Instant time) { review_time_ = std::min(review_time_, time); }
  // For the other shards: `state` was news to shard 0.
  void apply_link_state(Instant now, const LinkState& state);
  void append_status(Instant now, NodeStatus& status) const;

  FeedTable& get_feeds() const { return feeds_; }
  const UpstreamRouter& get_router() const { return router_; }

 private:
  void on_connection_changed(Instant now, Upstream& upstream, const Connection* connection) override;
  void on_link_news(Instant now) override;
  void on_upstream_message(Instant now, Upstream& upstream, Bytes message) override;

  void review_dormancy(Instant now);
  void review(Instant now);
  void exchange_feed_loads(Instant now);

  Role role_;
  size_t index_;
  ShardBoard& board_;
  FeedTable& feeds_;
  RelayWorker& worker_;
  const LoadBoard& loads_;
  UpstreamRouter router_;
  ControlListener* control_ = nullptr;
  Duration dormant_interval_{};
  Instant review_time_ = kLongAgo;
  Instant last_review_time_ = kLongAgo;
  Instant exchange_time_ = kLongAgo;
};

}  // namespace feedrelay
