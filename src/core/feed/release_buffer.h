// Releases a feed's packets in order at their slots, and reports what it cannot release.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/base/stream_position.h"
#include "core/feed/feed.h"
#include "core/feed/release_listener.h"
#include "core/feed/signal_monitor.h"

namespace feedrelay {

class ReleaseBuffer {
 public:
  // Starts at the first keyframe that feed.demand covers. Aims at `lead` before each slot, and releases the packets
  // of the following `granularity` with it. `early_release` replaces `lead`. With `is_aligned`, it instead waits for
  // the next multiple of `granularity`, and aims early enough that three quarters of that wait precede the slot.
  ReleaseBuffer(Feed& feed, ReleaseListener& listener, Duration lead, Duration granularity,
                std::optional<EarlyRelease> early_release = {}, bool is_aligned = false)
      : feed_(feed),
        listener_(listener),
        alignment_(is_aligned ? granularity : 0s),
        lead_(early_release ? early_release->lead : std::max(lead, alignment_ * 3 / 4)),
        lookahead_(lead_ + granularity - alignment_),
        early_release_(early_release),
        signal_(feed, listener, lookahead_, early_release ? early_release->lead : 0s) {
    feed.keeps_late_cut_packets = true;
  }

  // Returns the next deadline.
  Instant poll(Instant now);

  // The last call. Reports the due packets of the epochs that only the feed's history has. Returns the first packet
  // that is neither released nor reported, unless it is known that none is due.
  std::optional<StreamPosition> finish(Instant now);

  // Starts to load what the next poll reads of the feed into the CPU cache.
  void prefetch_packets() const;

  bool has_signal() const { return current_ && signal_.has_signal(); }

 private:
  struct Position {
    EpochId epoch{};
    Sequence next = 0;
  };
  // An epoch that can be entered at `time`, with the packet `next`.
  struct Candidate {
    Instant time = kNever;
    Epoch* epoch = nullptr;
    Sequence next = 0;
  };
  // Every packet before `end` has a slot no later than `slot`.
  struct Checkpoint {
    Instant slot;
    Sequence end = 0;
  };

  const Epoch* find_current_epoch() const { return current_ ? feed_.find_epoch(current_->epoch) : nullptr; }
  Instant release_stream(Instant now);
  Instant find_next_epoch(Instant now, Instant min_last_slot);
  Candidate find_first_packet(Instant now, Epoch& epoch) const;
  Sequence get_resume_sequence(const EpochSummary& epoch) const;
  std::optional<EpochSummary> find_skipped_epoch(Instant now, const EpochSummary& successor) const;
  void enter_skipped_epochs(Instant now, const EpochSummary& successor);
  void enter_epoch(Instant now, const EpochSummary& epoch, Sequence next);
  void leave_epoch(Instant now, const EpochSummary& successor);
  Instant release_due_packets(Instant now, const Epoch& epoch);
  bool is_host_late(const Epoch& epoch, const Packet* packet) const;
  void report_late_packets(Instant now, const Epoch& epoch, Sequence begin);
  Instant report_lost_tail(Instant now, const Epoch& epoch);
  void report_ended_epoch(Instant now);
  void report_gap(Instant now, Sequence end);

  Feed& feed_;
  ReleaseListener& listener_;
  Duration alignment_;
  Duration lead_;
  Duration lookahead_;
  std::optional<EarlyRelease> early_release_;
  SignalMonitor signal_;
  std::optional<Position> current_;
  bool is_join_undecided_ = false;        // The current epoch was entered as `estimated`, and has had no packet since.
  Instant last_slot_;                     // Of the current epoch, which the feed may have dropped.
  std::vector<Position> left_positions_;  // Where earlier epochs were left, in case one of them resumes.
  std::deque<Checkpoint> checkpoints_;
  Sequence published_end_ = 0;  // When checkpoints_ was last updated.
  size_t last_run_size_ = 0;
  Instant deadline_ = kNever;  // What poll last returned.
  Instant first_timely_slot_ = kLongAgo;
  Instant previous_timely_slot_ = kLongAgo;
  Instant gap_time_ = kLongAgo;
  Instant early_start_slot_ = kLongAgo;  // With early releases, the first slot that gets the whole lead.
};

}  // namespace feedrelay
