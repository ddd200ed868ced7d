// Lists a sample of the anchors in a publisher's input, and retracts those that recur. An input whose anchors recur is
// a loop: to a successor, its next pass looks like a copy that is later by the period.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "core/base/token_bucket.h"
#include "roles/publisher/digest_log.h"

namespace feedrelay {

class AnchorSampler {
 public:
  // An anchor is listed if the previous listed one is this much older, or this many anchors back. So each full list of
  // a successor's probes contains a listed one.
  static constexpr Duration kSampleInterval = 40ms;
  static constexpr size_t kSampleStride = DigestList::kMaxEntryCount / 2;

  // `arrival_time` never decreases. `hash` is that of hash_payload.
  void add_payload(Instant arrival_time, uint64_t hash);
  // The log starts with the first entry after `arrival_time`.
  void discard_log_until(Instant arrival_time);

  const DigestLog& get_log();
  // Empty unless the input is a loop.
  std::optional<Duration> get_loop_period();

 private:
  // What the input had during kMaxInputLag.
  struct Generation {
    Instant start_time = kLongAgo;
    absl::flat_hash_set<uint32_t> hashes;  // Of all payloads. A collision only costs an anchor.
    absl::flat_hash_map<uint64_t, Instant> anchor_times;
  };

  struct Payload {
    Instant arrival_time;
    uint64_t hash = 0;
  };

  void sample_pending_payloads();
  void sample_payload(Instant arrival_time, uint64_t hash);
  void add_anchor(Instant arrival_time, uint64_t hash);
  void retract_anchor(Instant arrival_time, uint64_t hash);
  void append_entry(const DigestLog::Entry& entry);

  // Every lookup in the generations misses the CPU cache. So payloads wait until a result is read, and their misses
  // overlap.
  std::vector<Payload> pending_;
  Generation current_;
  Generation previous_;
  DigestLog log_;
  TokenBucket rate_limit_;  // Counts anchors.
  Instant sample_time_ = kLongAgo;
  size_t unlisted_count_ = 0;
  int retraction_balance_ = 0;  // Retractions minus anchors among the last entries.
  Duration period_{};           // After which the last retracted anchor has recurred.
};

}  // namespace feedrelay
