// Assigns the missing packets of one feed to upstream links. Relays and subscribers use it alike.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <vector>

#include "control/routing/search_backoff.h"
#include "control/routing/source_rating.h"

namespace feedrelay {

// While a feed is on time, the assigned ranges of slots are disjoint and together cover its demand: each missing packet
// is assigned to exactly one link, and a wrong choice costs no bandwidth. A late feed has no time for another wrong
// choice, so it also pulls from up to kMaxHedgeCount hedges, whose own data tests them, until it is on time again.
//
// Sources that could be better than the current one are queried, which moves no media.
class RangeScheduler {
 public:
  using Candidate = SourceCandidate;
  static constexpr int kMaxHedgeCount = 3;

  struct Policy {
    std::optional<NodeKey> own_key;  // Set on gateways, which can form loops.
    // Set on edges. Their siblings have the same upstreams, so they hide the faults that all of them share.
    bool hides_shared_faults = false;
    bool has_common_last_mile = false;  // Set on subscribers.
    bool pulls_from_publisher = false;  // Set on ingests.
  };

  // This feed's share of what its node may spend on searches.
  struct Share {
    // How many upstreams of each group are considered beside the assigned ones, and as many again with suspect links.
    int search_width = 4;
    bool has_room = true;  // For duplicates. Without it, every link counts as narrow.
    // Without it, a peer's query is passed on along the route of link state only.
    bool has_spare_cpu = true;
    // Without it, the feed takes the route of link state, and queries nobody for itself. See ChurnLimiter.
    bool may_search = true;
    // Of a subscriber whose edges stall together. It reviews a fault less often, and waits longer for its own edge.
    bool is_on_shared_host = false;
    bool passes_queries = true;  // Without it, a peer's query opens no feed.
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
  // The node has shed the feed unless `shortage` is kNone. While `is_suspended`, it pulls nothing.
  void set_shortage(Instant now, Shortage shortage, bool is_suspended);
  // An upstream, which need not be a candidate yet, was heard at `time`.
  void record_contact(Instant time);
  // Ends all pulls.
  void stop(Instant now);
  // `source` is about to be destroyed.
  void forget_source(const FeedSource* source);
  // The feed's demand has changed.
  void renew_pulls();

  // The source of the newest packets, or null.
  const FeedSource* get_current_source() const { return current_; }
  bool is_searching() const { return pulls_.size() > 1 || is_late_; }
  bool is_active() const { return !pulls_.empty(); }
  bool is_assigned(const FeedSource* source) const {
    return source == current_ || source == previous_ || std::ranges::count(hedges_, source) > 0;
  }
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
    bool is_passive = false;  // Only a source without supply is left.
    Ratings ratings;

    const SourceRating* find_rating(const FeedSource* source) const;
  };

  Duration get_delay() const { return feed_.get_parameters().delay; }
  Duration get_timeout() const;
  Duration get_late_margin() const { return usual_margin_ * 3 / 5; }
  void update_usual_margin(Instant now);
  bool follows_route() const {
    return !share_.may_search || (!share_.has_spare_cpu && feed_.demand.first_slot == kNever);
  }
  void record_resumption(Instant time);
  // A late feed gives a guess no time to pass its test, beside a source that has passed it.
  bool relies_on_guess() const { return is_guess_ && is_late_; }
  bool has_room() const { return share_.has_room && !is_source_busy_; }
  ptrdiff_t choose_search_region_count(bool is_live, Duration margin) const;
  Ratings rate_candidates(Instant now, std::span<const Candidate> candidates) const;
  bool is_answer_overdue(const Review& review, const SourceRating& current) const;
  bool has_fault(const Review& review, const SourceRating& current) const;
  bool is_preferred(const Review& review, const SourceRating& current, const SourceRating& other) const;
  bool may_share_last_mile_fault(const Review& review, const SourceRating* current, const SourceRating& other) const;
  bool has_heartbeat(Instant now) const;
  bool has_proof_of_supply(const Review& review, const SourceRating& other) const;
  bool may_guess(const Review& review, const SourceRating& current, const SourceRating& other) const;
  bool may_move(const Review& review, const SourceRating* current, const SourceRating& other) const;
  bool is_move_due(const Review& review, const SourceRating& current, const SourceRating& best) const;
  const SourceRating* follow_route(const Review& review, const SourceRating* current) const;
  const SourceRating* choose_source(const Review& review);
  void move_to(const Review& review, FeedSource* source);
  void skip_expiring_slots(const Review& review, const SourceRating& next);
  void review_handover(const Review& review, const SourceRating* current);
  bool is_opening(const Review& review, const SourceRating& current) const;
  void choose_hedges(const Review& review, const SourceRating* current);
  void add_queries(const Review& review, const SourceRating* chosen, PullList& pulls) const;
  void set_pulls(Instant now, PullList pulls);
  void cancel_pulls(Instant now);
  bool review_shared_uplink(Instant now, const SourceRating& chosen);
  void update_offer(const Review& review, const SourceRating* chosen);
  bool lacks_source(const Review& review, const SourceRating* chosen) const;
  void log_review(const Review& review, const SourceRating* chosen) const;

  Feed& feed_;
  Policy policy_;
  FeedSource* current_ = nullptr;  // Has the slots from handover_slot_ on.
  Instant open_time_ = kNever;     // Since when there is a demand.
  Instant assignment_time_;
  FeedSource* previous_ = nullptr;  // During a handover, has the slots before handover_slot_.
  Instant handover_slot_ = kLongAgo;
  std::vector<FeedSource*> hedges_;
  Instant hedge_end_ = kLongAgo;    // Hedges last until no slot before this is missing.
  Instant resume_time_ = kLongAgo;  // Of the first message or packet after the last outage.
  Instant first_slot_ = kLongAgo;   // No source is asked for the slots before it.
  Instant contact_time_ = kNever;   // When any upstream was last heard.
  Instant update_time_ = kLongAgo;
  Duration usual_margin_{};  // Of a fresh packet.
  uint64_t feed_version_ = 0;
  Instant arrival_time_ = kNever;
  PullList pulls_;
  // When the last two sources were left for a fault of their own link, the older first.
  std::array<Instant, 2> link_failure_times_{kLongAgo, kLongAgo};
  Instant uplink_queue_time_ = kLongAgo;  // When an ingest's idle link last waited behind a publisher's full uplinks.
  Instant fault_since_ = kNever;
  // As fault_since_, but while packets are overdue, an intermittent fault keeps its first start until the search ends.
  Instant first_fault_time_ = kNever;
  Instant outbid_since_ = kNever;  // Since when another source has been better than the current one.
  Instant search_end_ = kLongAgo;
  Share share_;
  ptrdiff_t search_region_count_ = 0;
  SearchBackoff backoff_;
  SearchBackoff hedge_backoff_;
  Shortage shortage_ = Shortage::kNone;
  Shortage suspension_ = Shortage::kNone;  // The reason of the last one, until its gap has passed.
  std::pair<Shortage, Instant> upstream_shortage_{Shortage::kNone, kLongAgo};  // The last one that a source has named.
  bool is_guess_ = false;  // current_ has replaced a faulty source, and its chain has been untested since.
  bool is_suspended_ = false;
  bool is_late_ = false;
  bool is_source_busy_ = false;
  bool needs_candidates_ = false;
  uint64_t change_count_ = 0;
};

}  // namespace feedrelay
