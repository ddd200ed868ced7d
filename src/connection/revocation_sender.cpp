#include "connection/revocation_sender.h"

#include <algorithm>

#include "connection/connection_frames.h"

namespace feedrelay {
namespace {

// An entry has at most 92 bytes, so a frame passes a path with an MTU of 576.
constexpr size_t kMaxEntriesPerFrame = 5;
constexpr Duration kRetransmissionInterval = 200ms;
// The interval grows by its initial value with each transmission, up to this multiple.
constexpr uint8_t kMaxIntervalFactor = 5;

}  // namespace

std::optional<Buffer> RevocationSender::poll(Instant now, const RevocationList& list, const Identity& peer) {
  // A publisher is told even that the list is empty, because its saver waits for a whole list.
  const bool needs_first_frame = !has_acknowledgement_ && !peer.grant.publish_feeds.empty();
  if (pending_end_index_ ? now < retransmission_time_ : is_up_to_date(list) && !needs_first_frame) return std::nullopt;

  RevocationFrame frame{.end_index = acknowledged_index_};
  frame.entries = list.read_entries(frame.end_index, kMaxEntriesPerFrame, !peer.is_node);
  frame.is_last = frame.end_index == list.get_size();
  if (frame.entries.empty() && !needs_first_frame && !pending_end_index_) {
    acknowledged_index_ = frame.end_index;
    return std::nullopt;
  }
  pending_end_index_ = frame.end_index;
  transmission_count_ = std::min<uint8_t>(transmission_count_ + 1, kMaxIntervalFactor);
  retransmission_time_ = now + transmission_count_ * kRetransmissionInterval;
  return encode_message(frame);
}

void RevocationSender::receive_acknowledgement(size_t end_index) {
  if (pending_end_index_ != end_index) return;
  acknowledged_index_ = end_index;
  pending_end_index_.reset();
  transmission_count_ = 0;
  has_acknowledgement_ = true;
}

}  // namespace feedrelay
