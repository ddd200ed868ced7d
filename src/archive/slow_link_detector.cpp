#include "archive/slow_link_detector.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Two round trips are added.
constexpr Duration kSampleInterval = 1500ms;
// A single reply across an ocean cannot show kMinSpeedup times this rate, so a faster source is not probed.
constexpr DataRate kMaxProbedRate = DataRate::from_mbps(10);
constexpr double kMinSpeedup = 3;
// Below this rate, a few timeouts dominate a sample, which then understates the link.
constexpr DataRate kMinBaselineRate = DataRate::from_mbps(1);
// These bound the duplicate traffic behind a shared bottleneck: a probe has at most this fraction of the owed packets,
// and the next one waits for this multiple of its duration.
constexpr uint64_t kProbeSizeDivisor = 16;
constexpr int kProbeBackoffFactor = 20;

DataRate compute_rate(uint64_t byte_count, Duration duration) {
  return DataRate{static_cast<double>(byte_count) / to_seconds(std::max<Duration>(duration, 1ms))};
}

bool shows_speedup(DataRate probe_rate, DataRate baseline_rate) {
  return probe_rate > std::max(baseline_rate, kMinBaselineRate) * kMinSpeedup;
}

}  // namespace

void SlowLinkDetector::measure_rate(Instant now, const BulkChannel& channel, const FetchClient& client) {
  link_->received_bytes = channel.get_received_bytes();
  round_trip_ = channel.get_round_trip();
  const bool was_busy = std::exchange(is_busy_, client.get_outstanding_count() > 0);
  has_busy_sample_ &= is_busy_;
  if (sample_start_time_ && (was_busy || !is_busy_)) {
    if (now - *sample_start_time_ < kSampleInterval + 2 * round_trip_) return;
    rate_ = compute_rate(link_->received_bytes - sample_start_bytes_, now - *sample_start_time_);
    has_busy_sample_ = is_busy_;
  }
  sample_start_time_ = now;
  sample_start_bytes_ = link_->received_bytes;
}

bool SlowLinkDetector::is_probe_due(Instant now, const SlowLinkDetector& busy, DataRate required_rate) const {
  const DataRate baseline_rate = rate_ + busy.rate_;
  if (is_busy_ || probe_ || !busy.has_busy_sample_ || baseline_rate >= std::min(required_rate, kMaxProbedRate))
    return false;
  // The backoff ends early if the busy source has become so slow that the last probe would now succeed.
  return now >= next_probe_time_ || shows_speedup(probe_rate_, baseline_rate);
}

// The busy source sends the last packets last, so a transfer that ends with them does not wait for their duplicates.
SequenceRange SlowLinkDetector::start_probe(Instant now, const SlowLinkDetector& busy, const StreamKey& stream,
                                            const RangeSet& packets) {
  const uint64_t packet_count = std::clamp<uint64_t>(packets.count_members() / kProbeSizeDivisor, 1, kMaxFetchPackets);
  SequenceRange range = packets.get_ranges().back();
  range.begin = range.end - std::min(range.get_size(), packet_count);
  probe_ = Probe{stream, range, now, rate_ + busy.rate_, busy.link_, busy.link_->received_bytes};
  return range;
}

void SlowLinkDetector::process_reply(Instant now, const FetchRequest& request, size_t reply_bytes) {
  if (!probe_ || request.stream != probe_->stream || request.range != probe_->range) return;
  const Duration duration = now - probe_->start_time;
  // If this host's link has recovered during the probe, the busy source is faster than the baseline too.
  const DataRate busy_rate = compute_rate(probe_->busy_link->received_bytes - probe_->busy_start_bytes, duration);
  // No byte arrives in the first round trip. The limit keeps an overestimate of it from simulating kMinSpeedup.
  probe_rate_ = compute_rate(reply_bytes, duration - std::min(round_trip_, duration / 2));
  if (shows_speedup(probe_rate_, std::max(probe_->baseline_rate, busy_rate))) {
    probe_->busy_link->is_slow = true;
  } else {
    next_probe_time_ = now + kProbeBackoffFactor * duration;
  }
  probe_.reset();
}

}  // namespace feedrelay
