#include "lab/check/totals.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace feedrelay::lab {
namespace {

// Buckets are microseconds with this many significant bits.
constexpr int kPrecisionBits = 8;
constexpr uint64_t kBucketsPerOctave = uint64_t{1} << (kPrecisionBits - 1);
constexpr size_t kMaxExamples = 5;

size_t get_bucket(uint64_t microseconds) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(microseconds)) - kPrecisionBits);
  return shift * kBucketsPerOctave + (microseconds >> shift);
}

uint64_t get_bucket_end(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket / kBucketsPerOctave, 1) - 1;
  return (bucket - shift * kBucketsPerOctave + 1) << shift;
}

void add_example(FailureLog::Kind& kind, int64_t time_ns, std::string message) {
  kind.examples.emplace(time_ns, std::move(message));
  if (kind.examples.size() > kMaxExamples) kind.examples.erase(std::prev(kind.examples.end()));
}

}  // namespace

void Histogram::add_sample(Duration value, uint64_t count) {
  const size_t bucket = get_bucket(static_cast<uint64_t>(value.count()) / 1000);
  if (bucket >= counts.size()) counts.resize(bucket + 1);
  counts[bucket] += count;
  maximum_ns = std::max(maximum_ns, value.count());
}

void Histogram::merge(const Histogram& other) {
  counts.resize(std::max(counts.size(), other.counts.size()));
  for (size_t bucket = 0; bucket < other.counts.size(); ++bucket) counts[bucket] += other.counts[bucket];
  maximum_ns = std::max(maximum_ns, other.maximum_ns);
}

double Histogram::get_quantile_ms(double fraction) const {
  const double rank = fraction * static_cast<double>(std::accumulate(counts.begin(), counts.end(), uint64_t{0}));
  uint64_t cumulative_count = 0;
  for (size_t bucket = 0; bucket < counts.size(); ++bucket) {
    cumulative_count += counts[bucket];
    if (static_cast<double>(cumulative_count) >= rank) {
      return std::min(static_cast<double>(get_bucket_end(bucket)) / 1e3, static_cast<double>(maximum_ns) / 1e6);
    }
  }
  return 0;
}

void FailureLog::add_failure(const std::string& kind, Duration time, std::string message) {
  ++kinds[kind].count;
  add_example(kinds[kind], time.count(), std::move(message));
}

bool FailureLog::count_without_example(const std::string& kind, Duration time) {
  Kind& entry = kinds[kind];
  if (entry.examples.size() < kMaxExamples || time.count() < entry.examples.rbegin()->first) return false;
  ++entry.count;
  return true;
}

void FailureLog::merge(const FailureLog& other) {
  for (const auto& [name, kind] : other.kinds) {
    kinds[name].count += kind.count;
    for (const auto& [time_ns, message] : kind.examples) add_example(kinds[name], time_ns, message);
  }
}

void CheckTotals::add_missed_packets(Duration slot, uint64_t count) {
  packets.missed += count;
  missed_slots_ms.insert(missed_slots_ms.end(), slot / 1ms);
}

void CheckTotals::merge(const CheckTotals& other) {
  for (const auto& [name, counter] : kPacketCounters) packets.*counter += other.packets.*counter;
  delivered_payload_bytes += other.delivered_payload_bytes;
  undelivered_payload_bytes += other.undelivered_payload_bytes;
  repeated_payload_bytes += other.repeated_payload_bytes;
  release_errors.resize(std::max(release_errors.size(), other.release_errors.size()));
  for (size_t second = 0; second < other.release_errors.size(); ++second) {
    release_errors[second].merge(other.release_errors[second]);
  }
  on_time_counts.resize(release_errors.size());
  for (size_t second = 0; second < other.on_time_counts.size(); ++second)
    on_time_counts[second] += other.on_time_counts[second];
  answer_time.merge(other.answer_time);
  first_keyframe.merge(other.first_keyframe);
  outcomes.insert(outcomes.end(), other.outcomes.begin(), other.outcomes.end());
  missed_slots_ms.insert(other.missed_slots_ms.begin(), other.missed_slots_ms.end());
  failures.merge(other.failures);
}

}  // namespace feedrelay::lab
