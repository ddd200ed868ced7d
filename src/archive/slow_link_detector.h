// Distinguishes a source with a slow link from a slow link of this host, by timing one request to an idle source.
#pragma once

#include <memory>
#include <optional>

#include "archive/fetch.h"

namespace feedrelay {

// One per source and channel. A probe duplicates a small part of what a busy source owes. The busy source is slow if
// the probe is several times faster than both sources were before it, which a shared bottleneck does not allow.
class SlowLinkDetector {
 public:
  // Call it at each poll, before the other methods.
  void measure_rate(Instant now, const BulkChannel& channel, const FetchClient& client);
  // True if this source is idle, and `busy` has had requests for a whole sample and delivered below `required_rate`.
  bool is_probe_due(Instant now, const SlowLinkDetector& busy, DataRate required_rate = kUnlimitedRate) const;
  // Returns the range that the caller must request from this source. `packets` are owed by `busy`, and not empty.
  SequenceRange start_probe(Instant now, const SlowLinkDetector& busy, const StreamKey& stream,
                            const RangeSet& packets);
  void process_reply(Instant now, const FetchRequest& request, size_t reply_bytes);
  // True once after another source's probe has shown that this source is slow.
  bool take_slow_flag() { return std::exchange(link_->is_slow, false); }

 private:
  struct LinkState {
    uint64_t received_bytes = 0;
    bool is_slow = false;
  };
  struct Probe {
    StreamKey stream;
    SequenceRange range;
    Instant start_time;
    DataRate baseline_rate;
    std::shared_ptr<LinkState> busy_link;
    uint64_t busy_start_bytes = 0;
  };

  // Shared with the probes of other sources, which may outlive this detector.
  std::shared_ptr<LinkState> link_ = std::make_shared<LinkState>();
  std::optional<Instant> sample_start_time_;
  uint64_t sample_start_bytes_ = 0;
  Duration round_trip_{};
  DataRate rate_{};  // Of the last complete sample.
  bool is_busy_ = false;
  bool has_busy_sample_ = false;  // The source has had requests since the start of that sample.
  std::optional<Probe> probe_;
  DataRate probe_rate_{};  // Of the last probe.
  Instant next_probe_time_ = kLongAgo;
};

}  // namespace feedrelay
