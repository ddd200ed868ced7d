// Relates a standby's input to the stream that the feed has aired: a copy with a measured offset, another stream, or
// unknown. An unknown offset may be anything within kMaxInputLag, in either direction.
#pragma once

#include <deque>
#include <optional>

#include "roles/protocol/input_history.h"
#include "roles/protocol/publish_messages.h"
#include "roles/publisher/digest_log.h"
#include "roles/publisher/dropout_detector.h"

namespace feedrelay {

// The active publisher's checkpoints align an earlier copy, and a later one that has reached the time at which the
// standby first heard of them. For the other times, the ingests look for probes of the input among their anchors.
class InputAligner {
 public:
  // `hash` is that of hash_payload.
  void add_input(Instant now, const PublisherInput& input, uint64_t hash);
  // In the order of the stream, of any epoch.
  void add_checkpoint(const Checkpoint& checkpoint, Duration delay);
  // The feed has another active publisher, whose input may be another stream than its predecessor's.
  void restart_comparison(Instant time) {
    comparison_start_ = time;
    is_other_stream_ = false;
  }
  // `result` answers the probes of `request_time`. It may have been added before.
  void add_probe_result(Instant request_time, const ProbeResult& result);
  // Searches `history` for the checkpoints. `is_loop` is as the active publisher reports it.
  void update_alignment(const InputHistory& history, bool is_loop);
  // As DropoutDetector::compare_input. False for a loop, whose passes cannot be counted.
  bool detect_dropout(const InputHistory& history, Instant end_time, Instant saved_time);
  // As in DropoutDetector. False unless the input may be a copy.
  bool has_unmatched_input(const InputHistory& history, Instant saved_time) const;
  // True if input after `saved_time` may be an earlier copy that the active publisher has not reached. No probe can
  // rule that out.
  bool has_possible_lead(const InputHistory& history, Instant saved_time) const;

  // For a request that is sent at `now`. Empty while the checkpoints align the input.
  std::optional<DigestList> list_probes(Instant now) const;
  // How much later this publisher gets the stream than the active one. Empty unless it is known to be the same stream.
  std::optional<Duration> measure_input_lag(const InputHistory& history) const;
  // True if the input of `arrival_time` matches `checkpoint`, but is not of the nearest pass of a loop.
  bool is_other_pass(const InputHistory& history, Instant arrival_time, const Checkpoint& checkpoint) const;
  // True if the replies until `view_time` cannot yet show whether the input is a later copy.
  bool is_probe_pending(Instant view_time, Duration delay) const;
  // The input until this time has aired, has been saved, or is of another stream. `saved_time` is the arrival time of
  // the last input that an epoch has.
  Instant get_covered_time(Instant now, Instant saved_time) const;

  // When the first content after the last pause was added.
  Instant get_resume_time() const { return resume_time_; }
  // The arrival time of the last content.
  Instant get_content_time() const { return content_time_; }

  // These hold the result of the last update_alignment or add_probe_result.
  bool has_same_stream() const { return alignment_.has_value(); }
  Duration get_input_lag() const { return input_lag_; }
  Duration get_input_lead() const { return input_lead_; }
  // False if the ingests have looked for the input among their anchors, and have not found it.
  bool may_be_later_copy() const { return alignment_ || (!has_unmatched_probes_ && !is_other_stream_); }
  // True if the input has matched no checkpoint for longer than any lead.
  bool is_other_stream() const { return is_other_stream_; }

 private:
  // The times of one position of the stream, in this input and at the active publisher.
  struct Alignment {
    Instant arrival_time;
    Instant checkpoint_time;

    Duration get_offset() const { return arrival_time - checkpoint_time; }
    // Only in a loop can two positions have another order in each input. The nearer pass is then the likelier copy.
    bool is_preferred_to(const Alignment& other, Duration expected_offset) const;
  };
  struct TimedMatch {
    Instant request_time;
    ProbeMatch match;
  };

  // That of the newest input that matches a checkpoint, in the nearest pass.
  std::optional<Alignment> find_checkpoint_alignment(const InputHistory& history) const;
  // That one or `alignment_`, unless later checkpoints refute it.
  std::optional<Alignment> find_alignment(const InputHistory& history) const;
  bool is_refuted(const InputHistory& history, const Alignment& alignment) const;
  void set_alignment(const Alignment& alignment);

  std::deque<Checkpoint> checkpoints_;  // For the longest input lag.
  std::optional<Alignment> alignment_;  // The newest one. Only evidence ends it, and no timeout.
  Duration input_lag_{};
  Duration input_lead_{};
  Duration offset_before_loop_{};  // As Alignment::get_offset, when the active publisher last reported no loop.
  bool is_loop_ = false;
  DropoutDetector dropout_detector_;
  Instant checkpoint_match_time_ = kLongAgo;  // The arrival time of the newest input that has matched a checkpoint.

  Instant content_time_ = kLongAgo;  // The arrival time of the last content.
  Instant resume_time_ = kLongAgo;
  Instant comparison_start_ = kLongAgo;  // Since then, one input has been compared with one publisher's checkpoints.
  bool is_other_stream_ = false;

  DigestLog probes_;                       // The last distinct payloads with content.
  std::optional<TimedMatch> probe_match_;  // The newest one.
  bool has_unmatched_probes_ = false;      // Since `resume_time_`.
};

}  // namespace feedrelay
