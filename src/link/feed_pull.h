// One feed's pull on one link: applies the upstream's progress to the feed, and builds the requests.
#pragma once

#include <optional>

#include "connection/environment.h"
#include "feed/feed.h"
#include "link/clock_estimator.h"
#include "wire/link_messages.h"

namespace feedrelay {

class FeedPull {
 public:
  struct LinkContext {
    const Environment& environment;
    const ClockEstimator& clock;
    Duration round_trip;
    std::optional<NodeKey> own_key;  // Set between gateways, where it starts the path vector.
  };

  explicit FeedPull(Feed& feed) : feed_(&feed) {}

  Feed& get_feed() const { return *feed_; }
  PullMode get_mode() const { return mode_; }
  bool is_live() const { return mode_ == PullMode::kLive; }
  void set_mode(PullMode mode);
  // The link has a new connection, or none.
  void forget_upstream();

  // True once the upstream has confirmed the current mode.
  bool is_answered() const { return is_answered_; }
  std::optional<Instant> find_upstream_missing_slot() const { return upstream_missing_slot_; }
  bool has_news() const { return has_news_; }
  uint64_t get_new_packet_count() const { return new_packet_count_; }
  void add_new_packets(size_t count) { new_packet_count_ += count; }

  // Returns the request that answers `progress`, if one is needed. `send_time` is on the local clock.
  std::optional<FeedRequest> apply_progress(Instant now, const FeedProgress& progress, Instant send_time,
                                            bool is_renewing, const LinkContext& link);
  // A request that answers no progress message.
  FeedRequest build_keepalive(Instant now, const LinkContext& link);

 private:
  void limit_ranges(Instant now, std::vector<SequenceRange>& missing, size_t max_count, Duration round_trip);
  void merge_epoch(Instant now, EpochInfo info, const LinkContext& link);
  FeedRequest build_request(Instant now, const LinkContext& link) const;

  Feed* feed_;
  std::optional<Instant> upstream_missing_slot_;
  uint64_t new_packet_count_ = 0;
  Instant scan_start_time_ = kLongAgo;
  Sequence scan_end_ = 0;  // The reports since scan_start_time_ have listed the holes before it.
  PullMode mode_ = PullMode::kNone;
  bool has_news_ = false;
  bool is_sent_ = false;
  bool is_answered_ = false;
};

}  // namespace feedrelay
