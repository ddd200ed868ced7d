#include "media/rtp/rtp_source_tracker.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr size_t kMaxSourceCount = 8;

}  // namespace

SourceId RtpSourceTracker::identify_source(const SocketAddress& address, const RtpPacket& packet) {
  SourceId id{address, packet.source_id};
  const auto is_continued = [&](const Source& source) {
    return source.id.stream_id == packet.source_id &&
           std::abs(static_cast<int16_t>(packet.sequence - source.last_sequence)) <= kMaxRtpMisorder;
  };
  auto source = std::find_if(sources_.begin(), sources_.end(), [&](const Source& other) { return other.id == id; });
  if (source == sources_.end()) source = std::find_if(sources_.begin(), sources_.end(), is_continued);
  if (source != sources_.end()) {
    id = source->id;
    sources_.erase(source);
  }
  sources_.push_front({id, packet.sequence});
  if (sources_.size() > kMaxSourceCount) sources_.pop_back();
  return id;
}

}  // namespace feedrelay
