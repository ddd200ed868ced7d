// Decides when a standby publisher takes over, and from which packet of its input.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "core/base/epoch_cut.h"
#include "roles/protocol/input_history.h"
#include "roles/protocol/publish_messages.h"
#include "roles/publisher/input_aligner.h"

namespace feedrelay {

struct StandbyReply {
  Instant request_time;
  Duration round_trip{};
  Duration min_round_trip{};  // On the same connection.
  PublisherView view;         // With local times.
  std::optional<Coverage> coverage;
  uint64_t highest_term = 0;
  Instant connection_time = kLongAgo;
  bool has_gateway = true;
  std::optional<ProbeResult> probe_result{};
  bool is_feed_shed = false;
};

struct Takeover {
  std::optional<EpochCut> cut;          // Empty if no ingest knows of another publisher.
  Checkpoint checkpoint;                // At the cut.
  InputHistory::Iterator first_packet;  // A keyframe, unless the cut is seamless.
  // The arrival time of the packet before it. Earlier ones are stamped with this, so that no slot precedes the cut.
  Instant start_time;
  const char* reason = "";
  EpochJoin join = EpochJoin::kNewStream;
  bool is_parent_complete = false;  // As in JoinFlags.
  // Until then a later copy has payloads that subscribers have released. They skip those only in the first epoch.
  Instant overlap_end_time = kLongAgo;
};

// A standby takes over when it has input that the network does not get from the active publisher. Only the ingests'
// replies advance its time, so a standby that was itself frozen or cut off concludes nothing from that.
class StandbyMonitor {
 public:
  // Before `damping_end`, it does not take over from a publisher that works in part. Both may be failing alike.
  explicit StandbyMonitor(Instant damping_end = kLongAgo) : damping_end_(damping_end) {}

  InputAligner& get_aligner() { return aligner_; }
  // Each ingest's latest reply. They may have been added before.
  void add_replies(std::span<const StandbyReply> replies, Duration delay);
  // The result is valid until `history` changes.
  std::optional<Takeover> find_takeover(Instant now, const InputHistory& history, Duration delay);
  // As EpochInfo::inherited_cut, for a takeover with `cut`.
  std::optional<EpochCut> find_inherited_cut(const EpochCut& cut) const;
  // The cut of the takeover that `cut` ends before its first packet, if it does. It is seamless only if both are.
  std::optional<EpochCut> find_bypassing_cut(const EpochCut& cut) const;
  // When the newest request was sent that an ingest has answered in time.
  Instant get_view_time() const { return view_time_; }
  uint64_t get_term() const { return term_; }
  // As in PublishRequest.
  bool is_awaiting_copy(Instant now, Duration delay) const {
    return now - copy_wait_time_ < get_standby_timeout(delay);
  }
  // True from the time at which it has heard no active publisher for `timeout`, until it hears one. If the feed had
  // none when the ingests last answered, it is true as soon as they have fallen silent.
  bool needs_recording(Instant now, Duration delay, Duration timeout);
  // Makes needs_recording true for a moment if the feed lacks input that has arrived after `saved_time`, and that no
  // takeover has supplied. With `is_final`, none will.
  void review_dropouts(Instant now, const InputHistory& history, Instant saved_time, Duration delay, bool is_final);
  // How long after a dropout of the active input this standby may still begin to record it. Zero if it would take over.
  Duration get_dropout_review_lag(Instant now, const InputHistory& history, Duration delay) const;
  // The part of `history` to record before `takeover`, if that skips input after `saved_time` which may be of the
  // feed's stream and has not aired.
  InputRange find_unaired_input(const Takeover& takeover, const InputHistory& history, Instant saved_time);

 private:
  struct Match {
    Checkpoint checkpoint;
    uint64_t input_index = 0;
    Instant next_checkpoint_time = kNever;  // Whether that one has matched or not.
  };
  struct QueueEstimate {
    Duration delay{};        // Smoothed.
    Duration usual_delay{};  // The same, over the times without a stall.
    Instant congestion_time = kLongAgo;
  };

  // False if this input began together with the active publisher's.
  bool has_input_begun_separately() const;
  // After the newest checkpoint.
  std::optional<InputHistory::Iterator> find_newest_position(const InputHistory& history) const;
  // True during and shortly after a pause of this input that began with the active publisher's silence, or that
  // contains `missing_copy_time`, when the newest checkpoint was due here. While a gateway reports, the former
  // counts only for the first two timeouts of the silence.
  bool is_own_fault_likely(Instant now, const InputHistory& history, Duration delay,
                           std::optional<Instant> missing_copy_time) const;
  // Sets `has_possible_dropout_`.
  void detect_dropout(Instant now, const InputHistory& history, Duration delay);
  // True if `takeover` costs packets in case the active publisher still airs through another ingest, and no gateway has
  // had the time to tell. Nothing could air here without one.
  bool awaits_gateway(const Takeover& takeover) const;
  void add_checkpoint(Checkpoint checkpoint, Duration delay);
  // The end of a pause of both inputs directly after `match`. Without one, the time of its checkpoint.
  Instant find_resume_time(const InputHistory& history, const Match& match, Duration delay) const;
  void compare_inputs(const InputHistory& history, Duration delay);
  void measure_lag(const PublisherView& view, bool is_new_term, Duration delay);
  void measure_congestion(QueueEstimate& queue, Duration queue_delay, Duration elapsed, Duration delay) const;
  // How long the first content from `begin` on has waited.
  Duration measure_wait(const InputHistory& history, const InputHistory::Iterator& begin) const;
  // The part of a stall that counts towards the timeout. Zero if a takeover would not help.
  Duration measure_stall(Instant now, const InputHistory& history, Duration delay) const;
  // True if a cut at `checkpoint` loses no packet.
  bool is_safe_cut(const Checkpoint& checkpoint, Duration delay) const;
  void compare_streams(const InputHistory& history);
  // By which the times of checkpoints are late: from the active publisher to an ingest, and from there to this one.
  Duration estimate_transit(Duration delay) const;
  // Without a cut, because no other publisher is known.
  std::optional<Takeover> find_first_takeover(Instant now, const InputHistory& history, Duration delay) const;
  // Moves `checkpoint`, and `position` after it in `history`, back to the first packet that the gateways lack.
  void rewind_to_coverage(const InputHistory& history, Duration delay, Checkpoint& checkpoint,
                          InputHistory::Iterator& position) const;
  // Sets Takeover::join and Takeover::is_parent_complete.
  void classify_join(const InputHistory& history, Takeover& takeover) const;
  // At the newest safe checkpoint, or else at the oldest one. If `history` lacks that, at the nearest one that it has.
  Takeover choose_cut(const InputHistory& history, Duration delay, Duration input_lag) const;
  // For an input that lacks the position of `chosen`. The cut is not before that.
  Takeover choose_keyframe_cut(const InputHistory& history, const Checkpoint& chosen, Duration delay,
                               Duration input_lag) const;

  Instant damping_end_;
  uint64_t term_ = 0;  // The highest one so far, and when it was first seen.
  Instant term_time_ = kLongAgo;
  // The ingests have answered without interruption from the first of these request times to the second.
  Instant first_view_time_ = kLongAgo;
  Instant view_time_ = kLongAgo;
  Duration round_trip_{};
  std::optional<ActivePublisher> active_;
  Instant air_start_time_ = kNever;  // The earliest first packet of an epoch that a view has named.
  // No view has named a publisher since `first_view_time_`. `active_` and the checkpoints are from before that.
  bool is_active_stale_ = false;
  // This copy of the stream paused when the active publisher fell silent, and that one has not been heard since.
  bool has_possible_dropout_ = false;
  Instant isolation_time_ = kLongAgo;  // The last view time at which no ingest had a gateway.
  Instant shedding_time_ = kLongAgo;   // The last request time at which an ingest shed the feed.
  bool needs_recording_ = false;
  Instant recording_end_time_ = kLongAgo;  // By then, this input has passed a restarted publisher's downtime.
  Instant start_time_ = kNever;            // Of the first call of needs_recording.
  bool is_reserved_ = false;
  Instant copy_wait_time_ = kLongAgo;
  InputAligner aligner_;
  Instant dropout_review_time_ = kLongAgo;
  Instant alignment_time_ = kLongAgo;        // The view time of the last InputAligner::update_alignment.
  std::deque<Checkpoint> checkpoints_;       // Of one epoch, in order.
  std::optional<Coverage> coverage_;         // The newest one.
  Instant coverage_time_ = kLongAgo;         // The view time at which it was new.
  Instant coverage_resume_time_ = kLongAgo;  // The end of the last timeout without a new one.
  Duration lag_{};                   // The age of the first requested packet that an ingest and all gateways lack.
  Instant missing_time_ = kLongAgo;  // Of that packet.
  Duration backlog_{};               // The part of lag_ that a join or a takeover has caused.
  Instant backlog_end_ = kLongAgo;   // By then its slots have passed.
  Duration stall_{};                 // The rest of lag_, while the feed is requested.
  QueueEstimate uplink_queue_;       // The least among the ingests, which arises on this publisher's uplink.
  QueueEstimate ingest_queue_;       // What the slowest ingest has in addition.

  Sequence compared_end_ = 0;
  std::optional<Match> last_match_;
  bool has_lost_match_ = false;           // The input has matched a checkpoint, but not the last one that was compared.
  std::optional<Checkpoint> input_loss_;  // After it, the active publisher's input lacks packets that this one has.
  Instant own_loss_time_ = kLongAgo;      // The reverse.
  Instant input_loss_time_ = kLongAgo;    // That of `input_loss_`, or the end of a pause of both inputs after it.
};

}  // namespace feedrelay
