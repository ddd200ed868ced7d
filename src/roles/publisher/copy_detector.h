// Recognizes a successor's input as a later copy of the stream that its predecessor has aired. The successor sends
// probes of its input, and the ingests look for them among the predecessor's anchors.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <vector>

#include "roles/protocol/handover.h"
#include "roles/publisher/digest_log.h"
#include "roles/publisher/publisher_session.h"

namespace feedrelay {

class CopyDetector {
 public:
  // Takes all input from the publisher's start. `hash` is that of hash_payload.
  void add_input(Instant now, Instant arrival_time, uint64_t hash);
  // For a request that is sent at `now`. Empty before the first input.
  std::optional<DigestList> list_probes(Instant now) const;
  void review_replies(const std::vector<std::unique_ptr<PublisherSession>>& sessions, Duration delay);

  // True while it is open whether the input is a copy of what the predecessor has aired until `end_time`, for at most a
  // third of `delay`, or all of it while no ingest answers.
  bool is_pending(Instant now, Instant end_time, Duration delay) const;
  // True if the input is known to repeat nothing that the predecessor has aired, unless it contains its last payloads.
  bool is_other_input(Instant end_time, Duration delay) const;
  // Sets what the ingests have found in `last`, the predecessor's last payload.
  void describe_copy(BoundaryPayload& last) const;
  // True if probes have matched for longer than two encoders emit equal datagrams.
  bool is_confirmed() const { return is_confirmed_; }

 private:
  struct Match {
    Instant first_time;  // The arrival times of the matching probes.
    Instant last_time;
    Duration lag{};
    size_t miss_count = 0;  // Of later probes that an anchor could have matched.
  };

  void apply_result(const ProbeResult& result, Duration delay);
  void record_answer(Instant probe_time, Duration delay);

  std::optional<Instant> first_input_time_;
  Instant first_arrival_time_ = kNever;
  DigestLog probes_;  // Those without an answer. Input is skipped while they fill a request.
  absl::flat_hash_set<uint64_t> probed_hashes_;

  bool is_awaiting_answer_ = false;     // No ingest has answered any of `probes_`.
  bool has_no_anchors_ = false;         // All ingests have said so.
  std::optional<Instant> anchor_time_;  // As in ProbeResult, the newest of all ingests.
  Duration max_lag_{};
  Instant answered_time_ = kLongAgo;  // The arrival time of the newest probe with an answer.
  std::optional<Match> match_;
  bool is_confirmed_ = false;
};

}  // namespace feedrelay
