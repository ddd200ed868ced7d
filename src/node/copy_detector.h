// Recognizes a successor's input as a later copy of the stream that its predecessor has aired. The successor sends
// probes of its input, and the ingests look for them among the predecessor's packets.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "node/handover.h"
#include "node/publisher_session.h"

namespace feedrelay {

class CopyDetector {
 public:
  // Takes all input from the publisher's start.
  void add_input(Instant now, const PublisherInput& input, uint64_t fingerprint);
  // Empty until the input has a whole fingerprint.
  std::optional<InputProbes> get_probes() const;
  void review_replies(const std::vector<std::unique_ptr<PublisherSession>>& sessions);

  // True until the ingests have answered a probe, or have had the time to. The timeout is longer with
  // `has_recent_predecessor`, when an ingest may still hold the predecessor's packets.
  bool is_pending(Instant now, Duration delay, bool has_recent_predecessor) const;
  bool is_answered() const { return is_answered_; }
  bool has_match() const { return match_count_ > 0; }
  // Adds the lag of a copy to `last`, the predecessor's last payload. Empty if the input is not known to be a copy.
  std::optional<BoundaryPayload> find_boundary(const InputHistory& history, BoundaryPayload last) const;

 private:
  std::optional<Instant> first_input_time_;
  FirstPacket first_payload_;
  uint64_t payload_hash_ = 0;
  size_t run_count_ = 0;  // Of identical payloads, until the first probe.
  std::optional<InputProbe> first_probe_;
  InputProbe newest_probe_;

  bool is_answered_ = false;
  bool has_current_match_ = false;
  size_t match_count_ = 0;
  Instant match_time_ = kLongAgo;  // Of the newest probe that an ingest has found.
  Instant miss_time_ = kNever;     // Of the first probe after that one that no ingest has found.
  Duration copy_lag_{};
};

}  // namespace feedrelay
