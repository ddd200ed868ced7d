// Divides what a site's link and host can take among the site's feeds, by rank.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <deque>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>

#include "transport/link/credit.h"

namespace feedrelay {

// The reason of a suspension by a SiteBudget.
inline constexpr std::string_view kReceiverSaturated = "receiver_saturated";

// While the site takes less than its feeds need, all of them fall behind alike. Only when one has little of the delay
// left are the last ones suspended, so that the others fit. A site that is behind receives as much as it can, which
// measures its capacity. Once it has caught up, it pulls suspended feeds on trial, and so falls behind again unless the
// shortage has ended. The first feed is never suspended.
//
// The feeds may run on different threads, which must share a clock.
class SiteBudget {
 public:
  // The state of one feed.
  struct Usage {
    DataRate demand;    // Its actual rate, with headers. 0 while it needs nothing.
    Duration lag{};     // The playing time of what its edge has for it, and could send if the site took it.
    Duration margin{};  // Until the slot of its newest packet, or less if repairs take long.
    Duration queue_delay{};
    Duration common_queue_delay{};  // The shortest among its edge and the spare ones. 0 without a spare one.
    double loss = 0;
    uint64_t source = 0;  // Identifies its edge.

    bool is_late(Duration delay) const { return lag > delay / 16; }
  };

  struct Decision {
    bool is_suspended = false;
    // The feed's lag is the site's fault, and not its edge's.
    bool keeps_source = false;
    bool is_site_short = false;  // It has no room for duplicates.
    RateRange rates;
  };

  class Member;

 private:
  struct Entry {
    size_t rank = 0;
    Usage usage;
    DataRate receive_rate;
    Instant update_time = kLongAgo;
    Instant limit_time = kLongAgo;  // When it last had a maximum rate.
    Instant trial_end = kLongAgo;   // Until then, the feed is suspended again as soon as it proves not to fit.
    Decision decision;
  };
  struct Sample {
    Instant time;
    uint64_t received_bytes = 0;
  };
  struct Summary {
    absl::InlinedVector<Entry*, 16> served;  // Those with a demand.
    absl::InlinedVector<Entry*, 16> suspended;
    DataRate demand;
    bool has_trial = false;
    size_t late_count = 0;
    DataRate late_demand;
    Duration mean_margin{};  // Of the late feeds.
    // The worst of the late feeds.
    double loss = 0;
    Duration margin{};
    Duration queue_delay{};
  };
  using Entries = std::span<Entry* const>;

  void review(Instant now, Duration delay);
  Summary summarize_entries(Instant now, Duration delay);
  void add_sample(Instant now, Duration delay);
  DataRate get_rate_since(const Sample& start) const;
  bool is_short(Instant now, Duration delay) const { return now - shortage_time_ < delay; }
  void locate_bottleneck(Instant now, const Summary& summary, Duration delay);
  static void limit_rates(Instant now, Entries served, double capacity_share, Duration delay);
  void handle_deficit(Instant now, const Summary& summary, DataRate capacity, Duration delay);
  void resume_feeds(Instant now, const Summary& summary, DataRate capacity, Duration delay);
  static void log_margins(const Summary& summary, DataRate capacity);
  void restart_measurement(Instant now);

  std::atomic<uint64_t> received_bytes_ = 0;
  std::mutex mutex_;
  std::list<Entry> entries_;    // By rank.
  std::deque<Sample> samples_;  // Since the last decision, or the last change of is_behind_.
  bool is_behind_ = false;
  Instant behind_start_;
  Instant behind_time_ = kLongAgo;
  Instant arrival_time_ = kLongAgo;
  Instant shortage_time_ = kLongAgo;  // When the site itself was last known to be the bottleneck.
  size_t trial_size_ = 1;             // How many feeds the next trial resumes, if it follows a success at once.
};

// One feed's membership, for the thread of that feed.
class SiteBudget::Member {
 public:
  // A lower `rank` is served first.
  Member(std::shared_ptr<SiteBudget> site, size_t rank);
  ~Member();
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;

  // Of packets that were new and on time.
  void add_received_bytes(size_t count) {
    received_bytes_ += count;
    site_->received_bytes_.fetch_add(count, std::memory_order_relaxed);
  }
  // Call it several times per failure timeout. It never waits for another thread, and then keeps the last decision.
  void update(Instant now, const Usage& usage, Duration delay);
  const Decision& get_decision() const { return decision_; }

 private:
  std::shared_ptr<SiteBudget> site_;
  std::list<Entry>::iterator entry_;
  Decision decision_;
  size_t received_bytes_ = 0;  // Since the last update.
};

}  // namespace feedrelay
