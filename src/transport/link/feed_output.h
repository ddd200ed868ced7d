// Decides, once for all of a worker's peers, when the next batch of a feed may leave.
#pragma once

#include <optional>
#include <vector>

#include "core/base/token_bucket.h"
#include "core/feed/feed.h"
#include "transport/link/timing.h"

namespace feedrelay {

class LinkSender;
class SendStream;

// Batching and smoothing per feed, not per peer, gives every peer that keeps up the same run of packets at the same
// time. The host then copies each run once and rewrites only the tags.
class FeedOutput {
 public:
  // What progress messages say about the feed itself. It is the same for every peer.
  struct Summary {
    Instant first_missing_slot;
    std::vector<std::vector<RangeStep>> holes;  // Per epoch.
  };

  struct Reader {
    SendStream* stream;
    LinkSender* link;
  };

  // The feeds of a worker share `tick_phase`, and so their wake-ups.
  FeedOutput(Instant now, Feed& feed, bool is_last_hop, Duration tick_phase);
  ~FeedOutput();
  FeedOutput(const FeedOutput&) = delete;
  FeedOutput& operator=(const FeedOutput&) = delete;

  Feed& get_feed() const { return feed_; }
  const std::vector<Reader>& get_readers() const { return readers_; }
  void add_reader(const Reader& reader) { readers_.push_back(reader); }
  void remove_reader(const SendStream& stream);
  const Summary& get_summary(Instant now);

  // True if advance returns true at every tick, even without packets. The links then need no timers of their own.
  bool has_regular_ticks() const { return is_last_hop_ && feed_.get_parameters().delay > kLongDelay; }
  Duration get_tick_period() const;
  // True if the packets of two ticks take at most half of one send, which then costs far more than they do.
  bool allows_double_ticks() const;
  // From the next tick on.
  void set_double_ticks(bool has_double_ticks) { has_double_ticks_ = has_double_ticks; }
  // Makes the next batch sendable if it is full or has waited long enough, and returns true if so.
  // Without `has_spare_cpu`, even packets that are nearly due wait for their batch.
  bool advance(Instant now, bool has_spare_cpu);
  // How often advance has returned true.
  uint64_t get_batch_count() const { return batch_count_; }
  // The earliest slot of the last batch.
  Instant get_batch_slot() const { return batch_slot_; }
  // When advance has to be called again, unless packets arrive before.
  Instant get_deadline() const { return std::min(deadline_, tick_time_); }

  Demand demand;  // Of this worker's streams, as the scheduler has last passed it on.

 private:
  struct BatchRule {
    size_t packet_count = 0;
    Instant deadline;  // For a batch that is not full.
    // A batch is full once this percentage of it waits. With nullopt, only the deadline counts.
    std::optional<size_t> full_percent = 100;
    // Whether a batch is cut to whole sends if it takes all waiting packets, and if it does not.
    bool trims_partial_batch = true;
    bool trims_backlog = true;
  };

  BatchRule select_batch_rule(const Epoch& epoch, bool has_fresh_packets, Duration margin, DataRate rate) const;
  Instant get_next_tick(Instant time) const;
  bool advance_epoch(Instant now, Epoch& epoch, bool has_spare_cpu);
  bool is_urgent(Instant now, const Epoch& epoch, Sequence sequence) const;
  Instant get_short_slack_send_time(const Epoch& epoch, bool has_fresh_packets, Duration timeout) const;
  void forward_late_arrivals(Epoch& epoch);

  Feed& feed_;
  bool is_last_hop_;
  bool has_double_ticks_ = false;
  Duration tick_phase_;
  Instant tick_time_ = kLongAgo;  // The next regular tick.
  std::vector<Reader> readers_;
  TokenBucket bucket_;
  uint64_t seen_version_ = 0;
  uint64_t batch_count_ = 0;
  Instant batch_slot_;
  Instant waiting_since_ = kNever;
  Instant fresh_since_ = kNever;  // As waiting_since_, without the late arrivals.
  Instant fresh_batch_time_ = kLongAgo;
  Instant deadline_;
  Summary summary_;
  Instant summary_expiry_ = kLongAgo;
};

// The mean rate of the held packets with their headers, which may be far below the declared one.
DataRate measure_feed_rate(const Feed& feed);

}  // namespace feedrelay
