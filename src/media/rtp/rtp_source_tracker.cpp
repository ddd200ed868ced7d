#include "media/rtp/rtp_source_tracker.h"

#include <absl/hash/hash.h>
#include <absl/types/span.h>

#include <algorithm>

namespace feedrelay {
namespace {

constexpr size_t kMaxSourceCount = 8;

}  // namespace

SourceId RtpSourceTracker::identify_source(const SocketAddress& address, const RtpPacket& packet) {
  const SourceId id{address, packet.source_id};
  const auto is_continued = [&](const Source& source) {
    return source.id.stream_id == packet.source_id &&
           std::abs(static_cast<int16_t>(packet.sequence - source.last_sequence)) <= kMaxRtpMisorder;
  };
  auto source = std::find_if(sources_.begin(), sources_.end(), [&](const Source& other) { return other.id == id; });
  if (source == sources_.end()) source = std::find_if(sources_.begin(), sources_.end(), is_continued);
  if (source != sources_.end()) sources_.splice(sources_.begin(), sources_, source);
  Source* owner = source != sources_.end() ? &*source : &add_source(id);
  const HistoryEntry entry{packet.sequence, absl::HashOf(packet.timestamp, absl::MakeConstSpan(packet.payload)),
                           address};
  const auto index = static_cast<uint8_t>(packet.sequence);
  const HistoryEntry other = owner->history[index];
  if (other.sequence == entry.sequence && other.address != address && other.fingerprint != entry.fingerprint) {
    // The address that has joined the source leaves it.
    if (address != owner->id.address) {
      owner = &add_source(id);
    } else if (const SourceId other_id{other.address, packet.source_id};
               std::ranges::find(sources_, other_id, &Source::id) == sources_.end()) {
      add_source(other_id).last_sequence = packet.sequence;
    }
  }
  owner->last_sequence = packet.sequence;
  owner->history[index] = entry;
  return owner->id;
}

RtpSourceTracker::Source& RtpSourceTracker::add_source(const SourceId& id) {
  if (sources_.size() == kMaxSourceCount) sources_.pop_back();
  return sources_.emplace_front(Source{id});
}

}  // namespace feedrelay
