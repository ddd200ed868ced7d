// Decides, once for all of a worker's peers, when the next batch of a feed may leave.
#pragma once

#include <vector>

#include "base/token_bucket.h"
#include "feed/feed.h"

namespace feedrelay {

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

  // When the slow feeds of a worker leave.
  struct Ticks {
    Duration period{};
    Duration phase{};
  };

  FeedOutput(Instant now, Feed& feed, const Ticks& ticks);
  ~FeedOutput();
  FeedOutput(const FeedOutput&) = delete;
  FeedOutput& operator=(const FeedOutput&) = delete;

  Feed& get_feed() const { return feed_; }
  const std::vector<SendStream*>& get_streams() const { return streams_; }
  void add_stream(SendStream& stream) { streams_.push_back(&stream); }
  void remove_stream(SendStream& stream) { std::erase(streams_, &stream); }
  const Summary& get_summary(Instant now);

  // Makes the next batch sendable if it is full or has waited long enough, and returns true if so.
  bool advance(Instant now);
  // How often advance has returned true.
  uint64_t get_batch_count() const { return batch_count_; }
  // When advance has to be called again, unless packets arrive before.
  Instant get_deadline() const { return deadline_; }

 private:
  bool advance_epoch(Instant now, Epoch& epoch);
  Instant get_short_slack_send_time(const Epoch& epoch, bool has_fresh_packets, Duration timeout) const;
  void forward_late_arrivals(Epoch& epoch);

  Feed& feed_;
  Ticks ticks_;
  std::vector<SendStream*> streams_;
  TokenBucket bucket_;
  uint64_t seen_version_ = 0;
  uint64_t batch_count_ = 0;
  Instant waiting_since_ = kNever;
  Instant fresh_since_ = kNever;  // As waiting_since_, without the late arrivals.
  Instant fresh_batch_time_ = kLongAgo;
  Instant deadline_;
  Summary summary_;
  Instant summary_expiry_ = kLongAgo;
};

}  // namespace feedrelay
