// The parts of the publish messages by which a successor finds its predecessor's stream in its own input.
// An anchor is a payload that has occurred only once in a publisher's recent input.
#pragma once

#include <optional>
#include <vector>

#include "core/base/units.h"

namespace feedrelay {

// Of a copy's measured lag, by the jitter of inputs and links.
inline constexpr Duration kMaxLagError = 100ms;

struct TimedDigest {
  uint64_t hash = 0;           // As hash_payload.
  uint32_t age_ms = 0;         // From the payload's arrival to the request's send time.
  bool is_retraction = false;  // The payload was listed as an anchor, and has recurred.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(hash, age_ms, is_retraction);
  }
};

// Consecutive entries of a list that a publisher appends to.
struct DigestList {
  static constexpr size_t kMaxEntryCount = 32;

  uint64_t first_index = 0;
  std::vector<TimedDigest> entries;

  uint64_t get_end_index() const { return first_index + entries.size(); }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(first_index, entries);
  }
};

struct ProbeMatch {
  uint64_t index = 0;
  Duration lag{};  // How much later the successor has received the payload.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(index, lag);
  }
};

struct ProbeResult {
  uint64_t end_index = 0;  // Of the probes that it answers.
  // When the predecessor received its newest anchor. Empty if the ingest has none.
  std::optional<Instant> anchor_time;
  // Equal payloads with a greater lag may be the next pass of a loop, or a file that is published again. For a
  // standby it is zero if the feed may have skipped a part of the stream, in which a later copy matches nothing.
  Duration max_lag{};
  std::optional<ProbeMatch> match;  // The newest one.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(end_index, anchor_time, max_lag, match);
  }
};

}  // namespace feedrelay
