#include "archive/storage/verified_packets.h"

namespace feedrelay {
namespace {

// Above the usual time between a packet's first and second copy, so that ordinary saving needs no read.
constexpr Duration kLifetime = 3s;
constexpr Duration kPeriodLength = 500ms;

}  // namespace

void VerifiedPacketRanges::add_range(Instant now, const StreamKey& stream, SequenceRange range) {
  while (!periods_.empty() && now - periods_.front().start_time >= kLifetime) periods_.pop_front();
  if (periods_.empty() || now - periods_.back().start_time >= kPeriodLength) periods_.push_back({now});
  periods_.back().ranges[stream].add(range);
}

RangeSet VerifiedPacketRanges::get_ranges(Instant now, const StreamKey& stream) const {
  RangeSet ranges;
  for (const Period& period : periods_) {
    const auto found = period.ranges.find(stream);
    if (now - period.start_time < kLifetime && found != period.ranges.end()) ranges.add(found->second);
  }
  return ranges;
}

}  // namespace feedrelay
