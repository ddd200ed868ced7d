// Releases a feed's packets in order at their slots, and reports what it cannot release.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "feed/feed.h"
#include "feed/release_listener.h"

namespace feedrelay {

class ReleaseBuffer {
 public:
  // Starts at the first keyframe that feed.demand covers. Aims at `lead` before each slot, and releases the packets
  // of the following `granularity` with it.
  ReleaseBuffer(Feed& feed, ReleaseListener& listener, Duration lead, Duration granularity)
      : feed_(feed), listener_(listener), lead_(lead), lookahead_(lead + granularity) {}

  // Returns the next deadline.
  Instant poll(Instant now);

  bool has_signal() const { return current_ && has_signal_; }

 private:
  struct Position {
    EpochId epoch{};
    Sequence next = 0;
  };
  // Every packet before `end` has a slot no later than `slot`.
  struct Checkpoint {
    Instant slot;
    Sequence end = 0;
  };

  const Epoch* find_current_epoch() const { return current_ ? feed_.find_epoch(current_->epoch) : nullptr; }
  Instant release_stream(Instant now);
  Instant find_next_epoch(Instant now);
  Sequence get_first_sequence(const Epoch& epoch) const;
  void enter_epoch(Instant now, Epoch& epoch, Sequence next);
  Instant release_due_packets(Instant now, const Epoch& epoch);
  Instant report_lost_tail(Instant now, const Epoch& epoch);
  Instant update_signal(Instant now, const Epoch* epoch);
  Instant detect_silent_source(Instant now, const Epoch* epoch);
  void record_source_packet(Instant now);
  void report_gap(Instant now, Sequence end);
  void set_signal(Instant now, bool has_signal);

  Feed& feed_;
  ReleaseListener& listener_;
  Duration lead_;
  Duration lookahead_;
  std::optional<Position> current_;
  std::vector<Position> left_positions_;  // Where earlier epochs were left, in case one of them resumes.
  std::deque<Checkpoint> checkpoints_;
  Sequence published_end_ = 0;  // When checkpoints_ was last updated.
  size_t last_run_size_ = 0;
  Instant last_release_time_;
  Instant deadline_ = kNever;  // What poll last returned.
  Instant first_timely_slot_ = kLongAgo;
  Instant previous_timely_slot_ = kLongAgo;
  Instant gap_time_ = kLongAgo;
  // When a packet was last released or reported. Before the start: when the publisher was last seen to publish one.
  Instant source_packet_time_ = kNever;
  bool is_source_silent_ = false;
  bool is_in_gap_ = false;
  bool has_signal_ = true;
};

}  // namespace feedrelay
