#include "transport/connection/revocation_sender.h"

#include <algorithm>

#include "transport/connection/connection_frames.h"

namespace feedrelay {
namespace {

constexpr uint16_t kMaxWindowSize = 256;
constexpr uint16_t kWindowGrowthPerFrame = 3;
// These limit a transfer to 5 Mbit/s, and the receiver's signature checks to a few milliseconds at a time.
constexpr size_t kMaxBurstBytes = 32 * kMaxRevocationFrameBytes;
constexpr size_t kMaxBurstFrameCount = 32;
constexpr Duration kBurstInterval = 25ms;
constexpr Duration kRetransmissionInterval = 200ms;
// The interval grows by its initial value with each timeout without an acknowledgement, up to this multiple.
constexpr uint8_t kMaxIntervalFactor = 5;
constexpr uint32_t kMinBulkFrameCount = 16;
constexpr Duration kPauseTime = 250ms;
// Frames that are closer than this belong to one transfer.
constexpr Duration kTransferTimeout = 1500ms;
// Five entries of serials.
constexpr size_t kMaxEntryBytesPerFrame = kMaxRevocationFrameBytes - 20;

}  // namespace

bool RevocationSender::is_bulk() const { return sent_frame_count_ > kMinBulkFrameCount; }

std::vector<Buffer> RevocationSender::poll(Instant now, RevocationList& list, const Identity& peer) {
  // A publisher is told even that the list is empty, because its saver waits for a whole list.
  const bool needs_last_frame = !has_acknowledged_last_frame_ && !peer.grant.publish_feeds.empty();
  deadline_ = kNever;
  if (is_up_to_date(list) && !needs_last_frame) {
    pending_frames_ = {};
    return {};
  }
  expire_frames(now);
  if (now - last_frame_time_ > kTransferTimeout) {
    sent_frame_count_ = 0;
    window_size_ = 1;
  }
  RangeSet unsent = RangeSet{{0, list.get_size()}}.get_difference(acknowledged_);
  for (const PendingFrame& frame : pending_frames_) unsent.remove(frame.range);
  const bool can_send = pending_frames_.size() < window_size_ && (!unsent.is_empty() || pending_frames_.empty());
  if (can_send && now >= send_time_ && window_size_ > 1 && is_bulk() && peer.is_node &&
      !list.get_transfers().acquire_send_slot(now, peer.serial))
    pause_transfer(now, list, peer);

  std::vector<Buffer> frames;
  if (can_send && now >= send_time_) frames = create_frames(now, list, peer, unsent.get_ranges(), needs_last_frame);
  if (now < send_time_) deadline_ = send_time_;
  for (const PendingFrame& frame : pending_frames_) deadline_ = std::min(deadline_, frame.timeout);
  return frames;
}

// A loss among acknowledged frames does not shrink the window: the burst interval already limits the rate.
void RevocationSender::expire_frames(Instant now) {
  const bool has_timeout =
      std::erase_if(pending_frames_, [now](const auto& frame) { return frame.timeout <= now; }) > 0;
  if (!has_timeout || now - acknowledgement_time_ <= 2 * kRetransmissionInterval) return;
  window_size_ = 1;
  silent_timeout_count_ = std::min<uint8_t>(silent_timeout_count_ + 1, kMaxIntervalFactor - 1);
}

void RevocationSender::pause_transfer(Instant now, RevocationList& list, const Identity& peer) {
  window_size_ = 1;
  send_time_ = now + kPauseTime;
  list.get_transfers().release_send_slot(peer.serial);
}

std::vector<Buffer> RevocationSender::create_frames(Instant now, const RevocationList& list, const Identity& peer,
                                                    std::vector<SequenceRange> unsent, bool needs_last_frame) {
  std::vector<Buffer> frames;
  size_t byte_count = 0;
  const auto add_frame = [&](RevocationFrame frame) {
    ++sent_frame_count_;
    frame.is_last = unsent.empty() && pending_frames_.empty();
    frame.is_bulk = is_bulk() && window_size_ > 1;
    pending_frames_.push_back({frame.range, now + (silent_timeout_count_ + 1) * kRetransmissionInterval});
    byte_count += frames.emplace_back(encode_message(frame)).size();
    last_frame_time_ = now;
  };
  while (!unsent.empty() && pending_frames_.size() < window_size_ && now >= send_time_) {
    RevocationFrame frame{.range = unsent.back()};
    frame.entries = list.take_last_entries(unsent.back(), kMaxEntryBytesPerFrame, peer);
    frame.range.begin = unsent.back().end;
    if (unsent.back().is_empty()) unsent.pop_back();
    if (frame.entries.empty()) {
      acknowledged_.add(frame.range);
    } else {
      add_frame(std::move(frame));
    }
    if (frames.size() >= kMaxBurstFrameCount || byte_count >= kMaxBurstBytes) break;
  }
  if (pending_frames_.empty() && needs_last_frame) add_frame({});
  if (is_bulk() && !frames.empty()) {
    const double burst_share = std::max(static_cast<double>(frames.size()) / kMaxBurstFrameCount,
                                        static_cast<double>(byte_count) / kMaxBurstBytes);
    send_time_ = now + scale_duration(kBurstInterval, burst_share);
  }
  return frames;
}

void RevocationSender::receive_acknowledgement(Instant now, const RevocationAcknowledgementFrame& frame,
                                               RevocationList& list, const Identity& peer) {
  if (frame.range.begin > frame.range.end || frame.range.end > list.get_size()) return;
  // One that follows its timeout still saves the retransmission.
  acknowledged_.add(frame.range);
  acknowledgement_time_ = now;
  if (const RevocationList::Digest digest = list.get_digest(); digest.value == frame.digest)
    acknowledged_.add({0, digest.size});
  if (std::erase_if(pending_frames_, [&](const PendingFrame& sent) { return sent.range == frame.range; }) == 0) return;
  silent_timeout_count_ = 0;
  has_acknowledged_last_frame_ |= frame.is_last;
  window_size_ = std::min<uint16_t>(window_size_ + kWindowGrowthPerFrame, kMaxWindowSize);
  if (!is_bulk() || !peer.is_node) return;
  // What this process is still receiving, a peer that is ahead of it does not need back.
  if (frame.has_other_source || (!frame.had_new_entry && list.get_transfers().has_source(now))) {
    pause_transfer(now, list, peer);
  } else if (is_up_to_date(list) && !list.get_transfers().has_source(now)) {
    list.get_transfers().release_send_slot(peer.serial);
  }
}

}  // namespace feedrelay
