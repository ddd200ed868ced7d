#include "media/fan_out_output.h"

#include <algorithm>

#include "runtime/clock.h"

namespace feedrelay {

bool FanOutOutput::is_connected(Instant now) {
  const std::vector<DecoderId> decoders = list_decoders(now);
  const size_t removed_count = std::erase_if(started_decoders_, [&](DecoderId decoder) {
    return std::find(decoders.begin(), decoders.end(), decoder) == decoders.end();
  });
  return removed_count > 0 ? !started_decoders_.empty() : !decoders.empty();
}

Result<size_t> FanOutOutput::write(Instant now, Instant deadline, std::span<const Bytes> payloads) {
  started_decoders_ = list_decoders(now);
  return write_continuation(now, deadline, payloads);
}

Result<size_t> FanOutOutput::write_continuation(Instant now, Instant deadline, std::span<const Bytes> payloads) {
  // Where the first decoder starts is the caller's choice: its keyframe may have been in a gap.
  if (started_decoders_.empty()) started_decoders_ = list_decoders(now);
  size_t count = 0;
  for (; count < payloads.size() && read_monotonic_clock() < deadline; ++count, ++next_sequence_) {
    size_t refusal_count = 0;
    for (const DecoderId decoder : started_decoders_)
      refusal_count += send_payload(decoder, next_sequence_, payloads[count]) ? 0 : 1;
    if (refusal_count == started_decoders_.size()) break;
    skipped_count_ += refusal_count;
  }
  return count;
}

}  // namespace feedrelay
