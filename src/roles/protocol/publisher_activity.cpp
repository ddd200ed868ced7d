#include "roles/protocol/publisher_activity.h"

#include <algorithm>

#include "core/feed/feed.h"

namespace feedrelay {
namespace {

void append_packets(const Feed& feed, EpochId epoch_id, std::vector<AirSegment>& segments) {
  const Epoch* epoch = feed.find_epoch(epoch_id);
  if (epoch == nullptr) return;
  const auto has_epoch = [&] { return !segments.empty() && segments.back().epoch == epoch_id; };
  const PacketRing& ring = epoch->get_ring();
  for (Sequence sequence = ring.find_held(has_epoch() ? segments.back().range.end : 0); sequence < ring.get_span().end;
       sequence = ring.find_held(sequence + 1)) {
    const WallTime timestamp = ring.find(sequence)->get_header().timestamp;
    const Duration duration = has_epoch() ? timestamp - segments.back().first_timestamp : Duration::max();
    if (duration > AirSegment::kMaxDuration || duration - segments.back().duration > kEncoderTimeout) {
      if (segments.size() == PublisherActivity::kMaxSegmentCount) segments.erase(segments.begin());
      segments.push_back(
          {epoch_id, {sequence, sequence}, timestamp, 0s, epoch->get_slot(timestamp) - feed.get_parameters().delay});
    }
    segments.back().range.end = sequence + 1;
    segments.back().duration = timestamp - segments.back().first_timestamp;
  }
}

}  // namespace

void PublisherActivity::update_segments(const Feed& feed, EpochId epoch) {
  if (!segments.empty() && segments.back().epoch != epoch) append_packets(feed, segments.back().epoch, segments);
  append_packets(feed, epoch, segments);
}

void PublisherActivity::convert_times(Instant send_time, Instant receive_time) {
  const auto convert = [&](Instant& time) {
    time = receive_time - std::clamp<Duration>(send_time - time, 0s, kMaxAge);
  };
  for (std::optional<Instant>* time :
       {&first_packet_time, &last_packet_time, &end_time, &heard_time, &standby_input_time}) {
    if (*time) convert(**time);
  }
  if (segments.size() > kMaxSegmentCount) segments.erase(segments.begin(), segments.end() - kMaxSegmentCount);
  for (AirSegment& segment : segments) convert(segment.first_time);
}

}  // namespace feedrelay
