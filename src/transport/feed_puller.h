// Chooses the upstream of one feed, and moves to another one when it fails, stalls or is no longer the best.
#pragma once

#include <span>
#include <vector>

#include "transport/link_receiver.h"

namespace feedrelay {

// One upstream is live. A second one is put on standby to take over without a pause, or to show whether it has packets
// that the live one fails to deliver.
class FeedPuller {
 public:
  struct Candidate {
    LinkReceiver* link = nullptr;
    bool has_route = true;  // False if the upstream is known to be cut off from the feed's venue.
  };

  // The feed counts as stalled after `stall_fraction` of the delay without progress. Tiers further from the venue use
  // larger fractions, so that the node nearest to a fault reacts first and the others need not.
  FeedPuller(Feed& feed, double stall_fraction) : feed_(feed), stall_fraction_(stall_fraction) {}

  // `candidates` are in order of preference. Call it whenever their health changes, and at get_review_interval().
  void update(Instant now, std::span<const Candidate> candidates);
  Duration get_review_interval() const;
  void stop(Instant now);
  // `link` is about to be destroyed.
  void forget_link(const LinkReceiver* link);
  // The feed's demand has changed.
  void renew_pulls();

  LinkReceiver* get_live_link() const { return live_; }
  LinkReceiver* get_standby_link() const { return standby_; }
  // True for a while after `link` has failed to deliver packets that another upstream had.
  bool is_penalized(Instant now, const LinkReceiver* link) const;
  uint64_t get_change_count() const { return change_count_; }

 private:
  struct Penalty {
    const LinkReceiver* link = nullptr;
    Instant end;
    Duration duration{};
  };

  LinkReceiver* find_preferred(Instant now, std::span<const Candidate> candidates) const;
  LinkReceiver* find_alternative(Instant now, std::span<const Candidate> candidates) const;
  bool is_overdue(Instant now, Instant missing_slot);
  void review_stall(Instant now, Instant missing_slot, std::span<const Candidate> candidates);
  void review_move(Instant now, Instant missing_slot, LinkReceiver& preferred);
  void set_live(Instant now, LinkReceiver* link);
  void set_standby(Instant now, LinkReceiver* link);
  void penalize(Instant now, const LinkReceiver* link);
  Duration get_budget() const;

  Feed& feed_;
  double stall_fraction_;
  LinkReceiver* live_ = nullptr;
  LinkReceiver* standby_ = nullptr;
  std::vector<Penalty> penalties_;
  uint64_t change_count_ = 0;

  Instant live_since_;
  Instant standby_since_;
  Instant standby_ahead_since_ = kNever;
  Instant last_missing_slot_ = kLongAgo;
  Instant progress_time_;
  Instant low_margin_since_ = kNever;
  Instant move_wanted_since_ = kNever;
  int futile_change_count_ = 0;  // Changes of upstream since the feed was last on time.
};

}  // namespace feedrelay
