// The fingerprints of the last packets that an ingest has from a publisher, in which it looks for a successor's probes.
#pragma once

#include <optional>
#include <vector>

#include "feed/feed.h"

namespace feedrelay {

class PredecessorIndex {
 public:
  // Decrypts the packets of `epoch` before `end`.
  PredecessorIndex(Instant now, const Epoch& epoch, Sequence end);

  // False if `epoch` lacked a packet whose slot had not passed.
  bool is_complete() const { return !has_missing_packet_ && !entries_.empty(); }
  // Of the only packet that has `fingerprint`. Empty also in a stream that loops: its next pass is no copy.
  std::optional<WallTime> find_timestamp(uint64_t fingerprint) const;
  // Of the only packet whose payload has `hash`, if too few follow it for a fingerprint.
  std::optional<WallTime> find_tail_timestamp(uint64_t hash) const;
  // From the first packet to the last one. A loop with a longer period is not recognized.
  bool spans_duration(Duration duration) const;

 private:
  struct Entry {
    uint64_t fingerprint = 0;
    uint64_t payload_hash = 0;
    WallTime timestamp;
  };

  bool is_unique(uint64_t fingerprint) const;

  bool has_missing_packet_;
  std::vector<Entry> entries_;
};

}  // namespace feedrelay
