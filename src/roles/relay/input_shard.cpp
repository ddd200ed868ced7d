#include "roles/relay/input_shard.h"

namespace feedrelay {
namespace {

// News of many links arrives together.
constexpr Duration kMinReviewInterval = 3ms;
constexpr Duration kLoadSampleInterval = 100ms;

}  // namespace

InputShard::InputShard(const Environment& environment, Role role, const ShardContext& context, FeedTable& feeds,
                       RelayWorker& worker, const LoadBoard& loads)
    : role_(role),
      index_(context.shard_index),
      board_(context.board),
      feeds_(feeds),
      worker_(worker),
      loads_(loads),
      router_(environment, context, worker.get_endpoint(), *this,
              [&worker](const std::string& name) { return worker.find_node_link(name); }) {
  worker.set_input_feeds([&feeds] {
    std::vector<const Feed*> live_feeds;
    for (const FeedLoad& load : feeds.list_feed_loads()) live_feeds.push_back(feeds.find_feed(load.name));
    return live_feeds;
  });
}

void InputShard::set_config(Instant now, const std::shared_ptr<const NetworkConfig>& config) {
  router_.set_config(config, [&](Upstream& upstream) {
    on_connection_changed(now, upstream, nullptr);
    feeds_.forget_link(&upstream.get_link());
  });
  router_.set_dormant_interval(now, dormant_interval_);
  feeds_.set_in_large_mesh(router_.is_in_large_mesh());
  review_time_ = kLongAgo;
}

void InputShard::apply_worker_load(Instant now) {
  worker_.set_probe_limit(router_.is_in_large_mesh());
  feeds_.set_saturated(worker_.is_overloaded(now));
  feeds_.set_max_margin(worker_.get_max_input_margin());
  feeds_.set_short_of_cpu(worker_.is_short_of_cpu(now));
  router_.set_competing(worker_.is_competing());
  router_.set_short_of_cpu(worker_.is_short_of_cpu(now));
}

void InputShard::review_dormancy(Instant now) {
  Duration interval = control_->get_dormant_interval();
  if (interval > 0s && feeds_.count_live_feeds() > 0) interval = 0s;
  if (std::exchange(dormant_interval_, interval) == interval) return;
  router_.set_dormant_interval(now, interval);
  review_time_ = kLongAgo;
}

Instant InputShard::poll(Instant now) {
  if (role_ == Role::kEdge && control_ != nullptr) review_dormancy(now);
  if (feeds_.needs_review()) request_review(last_review_time_ + feeds_.get_review_pause());
  if (now >= review_time_) review(now);
  feeds_.forward_arrivals(now);
  return review_time_;
}

void InputShard::review(Instant now) {
  last_review_time_ = now;
  router_.review_churn(now, feeds_.count_live_feeds(), feeds_.is_saturated());
  feeds_.set_damped(router_.is_damped());
  bool has_health_changed = false;
  review_time_ = router_.review(now, has_health_changed);
  if (has_health_changed && control_ != nullptr) control_->on_health_changed();
  exchange_feed_loads(now);
  PublisherGate* const gate = control_ != nullptr ? control_->find_publisher_gate() : nullptr;
  RangeScheduler::Candidate publisher;
  const Instant feed_deadline =
      feeds_.review(now, [&](const std::string& feed) -> std::span<const RangeScheduler::Candidate> {
        if (gate == nullptr) return router_.find_candidates(feed);
        publisher.source = gate->find_link(feed);
        return {&publisher, publisher.source != nullptr ? 1U : 0U};
      });
  review_time_ = std::min({review_time_, feed_deadline, router_.poll(now), gate != nullptr ? gate->poll(now) : kNever});
}

// A gateway or an ingest sheds whole feeds. An edge's admission reads the feeds of shard 0 directly.
void InputShard::exchange_feed_loads(Instant now) {
  const bool sheds_feeds = role_ == Role::kGateway || role_ == Role::kIngest;
  if ((!sheds_feeds && index_ == 0) || now - exchange_time_ < kLoadSampleInterval) return;
  exchange_time_ = now;
  board_.publish_feeds(index_, feeds_.list_feed_loads());
  if (!sheds_feeds) return;
  if (index_ == 0) board_.shed_feeds(now, loads_.get_load());
  feeds_.set_shed_feeds(board_.get_shed_feeds());
}

void InputShard::apply_link_state(Instant now, const LinkState& state) {
  if (router_.apply_link_state(now, state)) on_link_news(now);
}

void InputShard::on_connection_changed(Instant now, Upstream& upstream, const Connection* connection) {
  review_time_ = kLongAgo;
  if (control_ != nullptr) control_->on_connection_changed(now, upstream, connection);
}

void InputShard::on_link_news(Instant now) {
  request_review(std::max(now, last_review_time_ + std::max(kMinReviewInterval, feeds_.get_review_pause())));
}

void InputShard::on_upstream_message(Instant now, Upstream& upstream, Bytes message) {
  if (control_ == nullptr) return;
  bool has_changed = false;
  if (!router_.receive_link_state(now, upstream, message, has_changed))
    control_->on_upstream_message(now, upstream, message);
  if (has_changed) on_link_news(now);
}

void InputShard::append_status(Instant now, NodeStatus& status) const {
  feeds_.append_status(now, status.feeds);
  // The links of a shard that has just been started ahead of its feeds are still connecting, and are no fault.
  if (index_ == 0 || role_ == Role::kGateway || !status.feeds.empty()) router_.append_status(now, status.links);
}

}  // namespace feedrelay
