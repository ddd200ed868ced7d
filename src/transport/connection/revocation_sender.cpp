#include "transport/connection/revocation_sender.h"

#include <algorithm>

#include "transport/connection/connection_frames.h"

namespace feedrelay {
namespace {

// Five entries of serials. A frame then passes a path with an MTU of 576.
constexpr size_t kMaxEntryBytesPerFrame = 470;
constexpr uint8_t kMaxFramesPerRound = 32;
constexpr Duration kRetransmissionInterval = 200ms;
// The interval grows by its initial value with each round without an acknowledgement, up to this multiple.
constexpr uint8_t kMaxIntervalFactor = 5;

}  // namespace

std::vector<Buffer> RevocationSender::poll(Instant now, const RevocationList& list, const Identity& self,
                                           const Identity& peer) {
  // A publisher is told even that the list is empty, because its saver waits for a whole list.
  const bool needs_last_frame = !has_acknowledged_last_frame_ && !peer.grant.publish_feeds.empty();
  if (pending_ranges_.empty() ? is_up_to_date(list) && !needs_last_frame : now < retransmission_time_) return {};
  if (silent_round_count_ > 0) max_frame_count_ = 1;

  std::vector<RevocationFrame> frames;
  std::vector<SequenceRange> unsent = RangeSet{{0, list.get_size()}}.get_difference(acknowledged_).get_ranges();
  while (!unsent.empty() && frames.size() < max_frame_count_) {
    RevocationFrame frame{.range = unsent.back()};
    frame.entries = list.take_last_entries(unsent.back(), kMaxEntryBytesPerFrame, !peer.is_node,
                                           (peer.is_node ? self : peer).serial);
    frame.range.begin = unsent.back().end;
    if (unsent.back().is_empty()) unsent.pop_back();
    if (frame.entries.empty()) {
      acknowledged_.add(frame.range);
    } else {
      frames.push_back(std::move(frame));
    }
  }
  if (frames.empty() && needs_last_frame) frames.emplace_back();
  if (frames.size() == 1) frames.front().is_last = unsent.empty();

  pending_ranges_.clear();
  std::vector<Buffer> encoded_frames;
  for (const RevocationFrame& frame : frames) {
    pending_ranges_.push_back(frame.range);
    encoded_frames.push_back(encode_message(frame));
  }
  silent_round_count_ = frames.empty() ? 0 : std::min<uint8_t>(silent_round_count_ + 1, kMaxIntervalFactor);
  retransmission_time_ = now + silent_round_count_ * kRetransmissionInterval;
  return encoded_frames;
}

void RevocationSender::receive_acknowledgement(const RevocationAcknowledgementFrame& frame,
                                               const RevocationList& list) {
  if (std::erase(pending_ranges_, frame.range) == 0) return;
  acknowledged_.add(frame.range);
  silent_round_count_ = 0;
  has_acknowledged_last_frame_ |= frame.is_last;
  if (pending_ranges_.empty()) max_frame_count_ = std::min<uint8_t>(2 * max_frame_count_, kMaxFramesPerRound);
  if (const RevocationList::Digest digest = list.get_digest(); digest.value == frame.digest)
    acknowledged_.add({0, digest.size});
}

}  // namespace feedrelay
