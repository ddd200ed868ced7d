// The part of RangeScheduler that uses ordered parents in place of queries: a feed pulls from its first usable parent,
// and from one more while that has a fault or the feed is late. A parent is tested only by the feed's own data.
#include <algorithm>
#include <cstdlib>

#include "control/routing/range_scheduler.h"

namespace feedrelay {

// FEEDRELAY_ORDERED_PARENTS=1 selects this design, for the comparison in journal/ordered-parents.md.
int RangeScheduler::get_ordered_variant() {
  static const char* const text = std::getenv("FEEDRELAY_ORDERED_PARENTS");
  static const int variant = text != nullptr ? std::atoi(text) : 0;
  return variant;
}

// The first candidate whose link is healthy and that has not just been given up. Otherwise the one given up first.
const SourceRating* RangeScheduler::find_next_parent(const Review& review) const {
  const auto get_key = [&](const SourceRating& rating) {
    const auto entry = rejection_times_.find(rating.get_source());
    const bool is_rejected = entry != rejection_times_.end() && review.now - entry->second < get_delay();
    // A fault of one parent's link is often one of the paths to its region.
    const bool shares_group = rating.candidate->group == failed_group_ && review.now - failed_group_time_ < get_delay();
    return std::tuple(is_rejected ? entry->second : kLongAgo, rating.get_penalty_bound() >= kSuspectPenalty,
                      !rating.candidate->has_route, shares_group, rating.candidate);
  };
  const SourceRating* next = nullptr;
  for (const SourceRating& rating : review.ratings) {
    if (rating.state.is_down || rating.get_source() == current_ || std::ranges::count(hedges_, rating.get_source()) > 0)
      continue;
    if (next == nullptr || get_key(rating) < get_key(*next)) next = &rating;
  }
  return next;
}

void RangeScheduler::reject_parent(const Review& review, const SourceRating& rating) {
  const bool is_repeated = std::ranges::any_of(review.ratings, [&](const SourceRating& other) {
    const auto entry = rejection_times_.find(other.get_source());
    return &other != &rating && other.candidate->group == rating.candidate->group && entry != rejection_times_.end() &&
           review.now - entry->second < get_delay();
  });
  if (is_repeated || get_ordered_variant() == 2) {
    failed_group_ = rating.candidate->group;
    failed_group_time_ = review.now;
  }
  rejection_times_[rating.get_source()] = review.now;
}

const SourceRating* RangeScheduler::choose_parents(const Review& review) {
  const Instant now = review.now;
  const SourceRating* current = review.find_rating(current_);
  const SourceRating* second = hedges_.empty() ? nullptr : review.find_rating(hedges_.front());
  if (feed_.demand.first_slot == kNever || current == nullptr) {
    fault_since_ = std::min(fault_since_, now);
    hedges_.clear();
    return second != nullptr ? second : find_next_parent(review);
  }
  fault_since_ = has_fault(review, *current) ? std::min(fault_since_, now) : kNever;
  if (current->state.is_down || current->penalty == kLoopPenalty) {
    const SourceRating* next = second != nullptr && !second->state.is_down ? second : find_next_parent(review);
    if (next == nullptr) return current;
    reject_parent(review, *current);
    hedges_.clear();
    return next;
  }
  const bool is_late = is_late_ && !is_opening(review, *current) && !current->state.has_backlog;
  const bool is_failing = current->link_penalty >= kFailedPenalty || (review.is_overdue && fault_since_ != kNever);
  if (!review.is_passive && current->get_shortage() == Shortage::kNone && (is_late || is_failing))
    hedge_end_ = now + get_late_margin() + get_timeout();
  if (second != nullptr) {
    const Duration trial_time = std::chrono::milliseconds(second->round_trip_ms) + get_timeout();
    const bool is_tried = now - second_time_ > trial_time;
    if (is_tried && second->is_tested() && second->cost < current->cost) {
      reject_parent(review, *current);
      hedges_.clear();
      return second;
    }
    if (second->state.is_down || second->penalty == kLoopPenalty || second->link_penalty >= kFailingPenalty ||
        (is_tried && second->penalty >= kFailingPenalty) || (is_late && now - second_time_ > 3 * trial_time)) {
      reject_parent(review, *second);
      hedges_.clear();
    }
  }
  if (now + review.margin >= hedge_end_ && !is_failing) {
    hedges_.clear();
    const SourceRating* next = find_next_parent(review);
    const bool is_better = next != nullptr && !rejection_times_.contains(next->get_source()) &&
                           next->get_penalty_bound() == 0 &&
                           (is_preferred(review, *current, *next) || current->link_penalty > 0);
    std::erase_if(rejection_times_, [&](const auto& entry) { return now - entry.second > 3 * get_delay(); });
    outbid_since_ = is_better ? std::min(outbid_since_, now) : kNever;
    return outbid_since_ <= now - 3 * get_timeout() ? next : current;
  }
  if (hedges_.empty() && now >= replacement_budget_.get_ready_time()) {
    if (const SourceRating* next = find_next_parent(review)) {
      hedges_ = {next->get_source()};
      second_time_ = now;
      replacement_budget_.spend(now, get_delay(), 2);
    }
  }
  return current;
}

}  // namespace feedrelay
