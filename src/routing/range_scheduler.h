// Assigns the missing packets of one feed to upstream links. Relays and subscribers use it alike.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <span>

#include "routing/source_rating.h"

namespace feedrelay {

// Invariant: the assigned ranges of slots are disjoint, and together cover the feed's demand. So each missing packet is
// assigned to exactly one link, and a wrong choice costs no bandwidth. The one exception is a hedge, which asks a
// second link for packets that have less than two repair rounds left.
//
// Sources that could be better than the current one are queried, which moves no media.
class RangeScheduler {
 public:
  using Candidate = SourceCandidate;

  struct Policy {
    std::optional<NodeKey> own_key;  // Set on gateways, which can form loops.
    // Set on edges. Their siblings have the same upstreams, so they hide the faults that all of them share.
    bool hides_shared_faults = false;
    bool has_common_last_mile = false;  // Set on subscribers.
  };

  // This feed's share of what its node may spend on searches.
  struct Share {
    // How many upstreams of each group are considered beside the assigned ones, and as many again with suspect links.
    int search_width = 4;
    bool has_room = true;  // For duplicates. Without it, every link counts as narrow.
  };

  RangeScheduler(Feed& feed, const Policy& policy) : feed_(feed), policy_(policy) {}
  RangeScheduler(const RangeScheduler&) = delete;
  RangeScheduler& operator=(const RangeScheduler&) = delete;

  // Updates the pulls, and the feed's offer. `candidates` are in order of preference. Call it whenever a link has news
  // or the demand changes, and at get_update_interval(). While `is_overloaded`, late packets may be waiting in this
  // node's own socket, so only a source without supply is left.
  void update(Instant now, std::span<const Candidate> candidates, bool is_overloaded = false);
  Duration get_update_interval() const;
  void set_share(const Share& share) { share_ = share; }
  // Ends all pulls.
  void stop(Instant now);
  // `source` is about to be destroyed.
  void forget_source(const FeedSource* source);
  // The feed's demand has changed.
  void renew_pulls();

  // The source of the newest packets, or null.
  const FeedSource* get_current_source() const { return current_; }
  bool is_searching() const { return pulls_.size() > 1; }
  bool is_active() const { return !pulls_.empty(); }
  bool is_assigned(const FeedSource* source) const { return source == current_ || source == second_; }
  // True if packets are overdue, and no source is known or being tested that could end that.
  bool needs_candidates() const { return needs_candidates_; }
  uint64_t get_change_count() const { return change_count_; }

 private:
  using Ratings = absl::InlinedVector<SourceRating, 8>;
  using PullList = absl::InlinedVector<std::pair<FeedSource*, Pull>, 2>;

  // What one update works on.
  struct Review {
    Instant now;
    Duration margin;  // Until the slot of the oldest missing packet.
    bool is_overdue = false;
    bool is_overloaded = false;
    Ratings ratings;
    bool is_backing_off = false;

    const SourceRating* find_rating(const FeedSource* source) const;
  };

  Duration get_delay() const { return feed_.get_parameters().delay; }
  Duration get_timeout() const;
  Ratings rate_candidates(Instant now, std::span<const Candidate> candidates) const;
  bool has_fault(const Review& review, const SourceRating& current) const;
  bool is_preferred(const Review& review, const SourceRating& current, const SourceRating& other) const;
  bool is_safe_guess(Instant now, const SourceRating* current, const SourceRating& other) const;
  bool may_share_silence(const SourceRating& current, const SourceRating& other) const;
  void update_stalled_sources(const Review& review, const SourceRating* current);
  bool is_stalled(const FeedSource* source) const { return std::ranges::count(stalled_sources_, source) > 0; }
  bool may_share_last_mile_fault(const SourceRating* current, const SourceRating& other) const;
  bool may_move(const Review& review, const SourceRating* current, const SourceRating& other) const;
  bool is_pending(const Review& review, const SourceRating& rating) const;
  bool is_move_due(const Review& review, const SourceRating& current, const SourceRating& best) const;
  void review_backoff(Review& review);
  const SourceRating* choose_source(const Review& review);
  void move_to(const Review& review, FeedSource* source);
  void review_second_source(const Review& review, const SourceRating* current);
  void add_queries(const Review& review, const SourceRating* chosen, PullList& pulls) const;
  void set_pulls(Instant now, PullList pulls);
  void update_offer(const Review& review, const SourceRating* chosen);
  bool lacks_source(const Review& review, const SourceRating* chosen) const;
  void log_review(const Review& review, const SourceRating* chosen) const;

  Feed& feed_;
  Policy policy_;
  FeedSource* current_ = nullptr;  // Has the slots from current_begin_ on.
  Instant current_begin_ = kLongAgo;
  Instant assignment_time_;
  // Has the slots before second_end_: as the previous source during a handover, or else as a hedge.
  FeedSource* second_ = nullptr;
  Instant second_end_;
  // A sender that resumes in a gap starts with newer packets. The next one must not skip ahead a second time, so it is
  // not asked for the slots before this.
  Instant resume_slot_ = kLongAgo;
  Instant first_slot_ = kLongAgo;  // resume_slot_ at the last move.
  uint64_t feed_version_ = 0;
  Instant arrival_time_ = kNever;
  PullList pulls_;
  Instant fault_since_ = kNever;
  Instant outbid_since_ = kNever;  // Since when another source has been better than the current one.
  // While the current source is down: the sources that have been silent together with it.
  absl::InlinedVector<const FeedSource*, 2> stalled_sources_;
  Instant search_end_ = kLongAgo;
  Share share_;
  Instant backoff_begin_ = kNever;
  int backoff_ = 0;        // Its length in delays, or 0 for the first one.
  bool is_guess_ = false;  // A source has been left, and no offer has confirmed the next one yet.
  bool needs_candidates_ = false;
  uint64_t change_count_ = 0;
};

}  // namespace feedrelay
