// One feed's pull on one link: applies the upstream's progress to the feed, and builds the requests.
#pragma once

#include <optional>

#include "core/feed/feed.h"
#include "core/wire/link_messages.h"
#include "transport/connection/environment.h"
#include "transport/link/clock_estimator.h"
#include "transport/link/delivery_check.h"
#include "transport/link/feed_source.h"

namespace feedrelay {

class FeedPull {
 public:
  struct LinkContext {
    const Environment& environment;
    const ClockEstimator& clock;
    Duration round_trip;
    Duration queue_delay;  // Towards this end.
    Duration active_time;  // A clock that stops while the link is silent.
    uint64_t media_bytes;  // Of all feeds.
    DataRate demand;
    bool is_narrow;
  };

  explicit FeedPull(Feed& feed) : feed_(&feed) {}

  Feed& get_feed() const { return *feed_; }
  const Pull& get_pull() const { return pull_; }
  bool is_live() const { return pull_.mode == PullMode::kLive; }
  // False also if the upstream's configuration lacks the feed. It then keeps its idle interval.
  bool has_live_stream() const { return is_live() && !is_feed_unknown_; }
  // `number` is new on the link.
  void set_pull(Instant now, const Pull& pull, uint32_t number);
  // The link has a new connection, or none.
  void forget_upstream(Instant now);

  // True once the upstream has confirmed the current pull.
  bool is_answered() const { return is_answered_; }
  const std::optional<Offer>& get_offer() const { return offer_; }
  // Returns true if `offer` is news. `send_time` is on the upstream's clock.
  bool set_offer(Instant send_time, const Offer& offer);
  // True while the upstream is catching up.
  bool has_backlog() const;
  // The playing time of the packets that the upstream holds and this end lacks, apart from those that are on their way
  // without a queue. 0 unless the pull is live.
  Duration get_lag() const { return is_live() ? check_.get_backlog() : 0s; }
  Instant get_start_time() const { return start_time_; }
  // True if the pull is live, and the link does not deliver what its upstream holds, or its progress messages.
  // `active_time` is as in LinkContext.
  bool is_failing(Instant now, Duration active_time, Duration round_trip, Duration progress_interval) const;
  // What the previous link still delivers is no fault of this one.
  bool is_starting(Instant now, Duration round_trip) const { return now - start_time_ < 3 * round_trip; }
  void add_received_bytes(size_t count) { received_bytes_ += count; }

  // Returns the request that answers `progress`, if one is needed.
  std::optional<FeedRequest> apply_progress(Instant now, const FeedProgress& progress, bool is_renewing,
                                            const LinkContext& link);
  // A request that answers no progress message.
  FeedRequest build_keepalive(Instant now, const LinkContext& link);

 private:
  void limit_ranges(Instant now, std::vector<SequenceRange>& missing, size_t max_count, Duration round_trip);
  void merge_epoch(Instant now, EpochInfo info, const LinkContext& link);
  void merge_history(Instant now, const HistoryPart& history, const LinkContext& link);
  // `progress` is the message that the request answers, if any.
  FeedRequest build_request(Instant now, const FeedProgress& progress = {}) const;
  void restart(Instant now);
  void check_rate(size_t missing_count, const LinkContext& link);

  Feed* feed_;
  Pull pull_;
  uint32_t number_ = 0;
  Instant start_time_;
  std::optional<Offer> offer_;
  Instant offer_time_;
  DeliveryCheck check_;
  Duration backlog_{};
  Duration checked_time_{};  // LinkContext::active_time at the last check.
  uint64_t checked_bytes_ = 0;
  size_t received_bytes_ = 0;  // Since then.
  Instant scan_start_time_ = kLongAgo;
  Sequence scan_end_ = 0;  // The reports since scan_start_time_ have listed the holes before it.
  bool is_answered_ = false;
  bool is_feed_unknown_ = false;
};

}  // namespace feedrelay
