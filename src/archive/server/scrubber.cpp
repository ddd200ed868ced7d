#include "archive/server/scrubber.h"

namespace feedrelay {
namespace {

constexpr Duration kPauseBetweenPasses = 30s;
constexpr Duration kCongestionPause = 1s;
// One read covers blocks until it has this size, counting each as at least kMinBlockCost.
constexpr size_t kReadBytes = size_t{1} << 20;
constexpr size_t kMinBlockCost = size_t{32} << 10;

}  // namespace

Instant Scrubber::poll(Instant now) {
  if (now < read_time_) return read_time_;
  if (log_.is_congested(now)) return read_time_ = now + kCongestionPause;
  const auto& streams = log_.get_index().get_streams();
  auto stream = streams.lower_bound(stream_);
  if (stream != streams.end() && stream->first == stream_ && stream->second.find_entry(sequence_) == nullptr) ++stream;
  if (stream == streams.end()) {
    stream_ = {};
    return read_time_ = now + kPauseBetweenPasses;
  }
  if (std::exchange(stream_, stream->first) != stream->first) sequence_ = 0;

  const Sequence begin = sequence_;
  size_t cost = 0;
  for (const IndexEntry* entry; cost < kReadBytes && (entry = stream->second.find_entry(sequence_)) != nullptr;) {
    sequence_ = entry->range.end;
    scrubbed_bytes_ += entry->size;
    cost += std::max<size_t>(entry->size, kMinBlockCost);
  }
  // A stream that is still growing is left after its last block, or the pass would never end.
  const SequenceRange range{begin, sequence_};
  if (cost < kReadBytes) sequence_ = kEndOfSequences;
  const Instant next_read_time = now + rate_.get_duration(static_cast<double>(cost));
  log_.read(stream_, range,
            [this, next_read_time](Instant, const std::vector<PacketRun>&) { read_time_ = next_read_time; });
  return read_time_ = kNever;
}

}  // namespace feedrelay
