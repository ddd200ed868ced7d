#include "roles/publisher/anchor_sampler.h"

#include <utility>

#include "roles/protocol/input_history.h"

namespace feedrelay {
namespace {

// 30 s at 180 Mbit/s. A faster feed has shorter generations.
constexpr size_t kMaxGenerationSize = 512 << 10;
// What an ingest that has restarted gets of the time before.
constexpr size_t kMaxLogSize = 512;
// Below what the requests can carry: one DigestList in 50 ms.
constexpr DataRate kMaxAnchorRate{400};
constexpr double kMaxAnchorBurst = kMaxLogSize / 2.0;
// Padding and tables are listed and retracted once each, which must not count as a loop.
constexpr int kMaxRetractionBalance = 4;
constexpr size_t kMaxPendingCount = 1024;
constexpr size_t kPrefetchDistance = 8;

}  // namespace

void AnchorSampler::add_payload(Instant arrival_time, uint64_t hash) {
  pending_.push_back({arrival_time, hash});
  if (pending_.size() == kMaxPendingCount) sample_pending_payloads();
}

void AnchorSampler::discard_log_until(Instant arrival_time) {
  sample_pending_payloads();
  while (log_.get_size() > 0 && log_.find_entry(log_.get_first_index())->arrival_time <= arrival_time)
    log_.discard_before(log_.get_first_index() + 1);
}

const DigestLog& AnchorSampler::get_log() {
  sample_pending_payloads();
  return log_;
}

std::optional<Duration> AnchorSampler::get_loop_period() {
  sample_pending_payloads();
  return retraction_balance_ > 0 ? std::optional(period_) : std::nullopt;
}

void AnchorSampler::sample_pending_payloads() {
  size_t prefetch_index = 0;
  for (size_t index = 0; index < pending_.size(); ++index) {
    for (; prefetch_index < std::min(index + kPrefetchDistance, pending_.size()); ++prefetch_index) {
      const auto short_hash = static_cast<uint32_t>(pending_[prefetch_index].hash);
      current_.hashes.prefetch(short_hash);
      previous_.hashes.prefetch(short_hash);
    }
    sample_payload(pending_[index].arrival_time, pending_[index].hash);
  }
  pending_.clear();
}

void AnchorSampler::sample_payload(Instant arrival_time, uint64_t hash) {
  if (arrival_time >= current_.start_time + kMaxInputLag || current_.hashes.size() >= kMaxGenerationSize) {
    previous_ = std::exchange(current_, {arrival_time});
    current_.hashes.reserve(previous_.hashes.size());
  }
  const auto short_hash = static_cast<uint32_t>(hash);
  if (!current_.hashes.insert(short_hash).second || previous_.hashes.contains(short_hash)) {
    retract_anchor(arrival_time, hash);
  } else if (++unlisted_count_ >= kSampleStride || arrival_time >= sample_time_ + kSampleInterval) {
    add_anchor(arrival_time, hash);
  }
}

void AnchorSampler::add_anchor(Instant arrival_time, uint64_t hash) {
  rate_limit_.refill(arrival_time, kMaxAnchorRate, kMaxAnchorBurst);
  if (rate_limit_.get_balance() < 1) return;
  rate_limit_.consume(1);
  sample_time_ = arrival_time;
  unlisted_count_ = 0;
  current_.anchor_times[hash] = arrival_time;
  append_entry({hash, arrival_time});
}

void AnchorSampler::retract_anchor(Instant arrival_time, uint64_t hash) {
  for (Generation* generation : {&current_, &previous_}) {
    if (const auto anchor = generation->anchor_times.extract(hash)) {
      period_ = arrival_time - anchor.mapped();
      append_entry({hash, arrival_time, true});
    }
  }
}

void AnchorSampler::append_entry(const DigestLog::Entry& entry) {
  retraction_balance_ =
      std::clamp(retraction_balance_ + (entry.is_retraction ? 1 : -1), -kMaxRetractionBalance, kMaxRetractionBalance);
  log_.add_entry(entry);
  if (log_.get_size() > kMaxLogSize) log_.discard_before(log_.get_end_index() - kMaxLogSize);
}

}  // namespace feedrelay
