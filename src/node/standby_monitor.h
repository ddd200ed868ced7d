// Decides when a standby publisher takes over, and from which packet of its input.
#pragma once

#include <deque>
#include <optional>

#include "base/epoch_cut.h"
#include "node/input_history.h"
#include "node/publish_messages.h"

namespace feedrelay {

struct Takeover {
  std::optional<EpochCut> cut;          // Empty if no ingest knows of another publisher.
  Checkpoint checkpoint;                // At the cut.
  InputHistory::Iterator first_packet;  // A keyframe, unless the cut is seamless.
  // The arrival time of the packet before it. Earlier ones are stamped with this, so that no slot precedes the cut.
  Instant start_time;
  const char* reason = "";
};

// One rule covers a publisher that dies, freezes or is cut off, and its encoder: the standby has input that no
// checkpoint has covered for a timeout. Only the ingests' replies advance its time, so a standby that was itself frozen
// or cut off concludes nothing from that.
class StandbyMonitor {
 public:
  // `was_replaced`: this publisher has just been the active one.
  StandbyMonitor(Instant now, bool was_replaced) : replacement_time_(was_replaced ? now : kLongAgo) {}

  // `view` has local times, and answers the request of `request_time`. It may have been added before.
  void add_view(Instant request_time, Instant reply_time, const PublisherView& view, Duration delay);
  // The result is valid until `history` changes.
  std::optional<Takeover> find_takeover(Instant now, const InputHistory& history, Duration delay) const;
  uint64_t get_term() const { return term_; }

 private:
  void add_checkpoint(Checkpoint checkpoint, Duration delay);
  bool is_catching_up(Duration delay) const { return view_time_ < backlog_request_time_ + delay; }
  Takeover choose_cut(const InputHistory& history, Duration delay) const;

  Instant replacement_time_;
  uint64_t term_ = 0;  // The highest one so far.
  // The ingests have answered without interruption from the first of these request times to the second.
  Instant first_view_time_ = kLongAgo;
  Instant view_time_ = kLongAgo;
  Duration round_trip_{};
  std::optional<ActivePublisher> active_;
  std::deque<Checkpoint> checkpoints_;  // Of one epoch, in order.
  // The network has every requested packet before this time, as of the last view and of the one before.
  Instant missing_time_ = kLongAgo;
  Instant previous_missing_time_ = kLongAgo;
  Instant demand_time_ = kLongAgo;           // Of the last view in which a gateway requested the feed.
  Instant backlog_request_time_ = kLongAgo;  // When it last jumped back.
};

}  // namespace feedrelay
