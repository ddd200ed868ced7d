// Packetization-layer path MTU discovery for one direction of one path, after RFC 8899. It needs no ICMP, and sends
// nothing while the path carries only small datagrams.
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/base/units.h"
#include "core/wire/datagram_sizes.h"

namespace feedrelay {

// A round is a padded probe of each size in question, followed by a small request. The peer answers the request with
// the largest size that has arrived since its previous answer, and the bytes of all probes. A policer or a full queue
// also drops large datagrams first, but only a small MTU then passes as many bytes in smaller ones. All sizes are UDP
// payload bytes.
class PathMtu {
 public:
  static constexpr size_t kNoLimit = UINT16_MAX;
  using ProbeSizes = absl::InlinedVector<size_t, 7>;

  // The largest size that passes, or kNoLimit if every size that was needed does.
  size_t get_limit() const { return limit_; }
  bool has_started() const { return round_time_ != kLongAgo; }
  bool has_failed() const { return failure_score_ > 0; }
  // A datagram of `size` is needed. Returns true if that makes the deadline earlier.
  bool request_probe(size_t size);
  Instant get_deadline() const { return pending_round_count_ > 0 ? round_time_ : kNever; }
  // Call it at the deadline.
  ProbeSizes start_round(Instant now);
  void receive_answer(Instant now, size_t largest_size, size_t probe_bytes);

 private:
  ProbeSizes list_probe_sizes() const;

  Instant round_time_ = kLongAgo;
  uint16_t required_size_ = kFullDatagramBytes;
  uint16_t limit_ = kNoLimit;
  uint16_t largest_failed_answer_ = 0;
  uint8_t failure_score_ = 0;        // Of the consecutive answers below the size that should pass.
  uint8_t pending_round_count_ = 0;  // Rounds that may still be sent without an answer.
};

}  // namespace feedrelay
