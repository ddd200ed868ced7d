#include "node/predecessor_tracker.h"

#include <algorithm>

#include "base/rtp_sequence.h"

namespace feedrelay {
namespace {

// A publisher that fails has announced, and not sent, the packets of at most this long.
constexpr Duration kMaxUnsentInput = 200ms;

}  // namespace

std::optional<LastPacket> PredecessorTracker::find_last_packet() const {
  std::optional<LastPacket> newest;
  for (const auto& session : sessions_) {
    const std::optional<PublishReply> reply = session->get_reply();
    if (reply && reply->predecessor && (!newest || reply->predecessor->position.is_after(newest->position)))
      newest = reply->predecessor;
  }
  return newest;
}

std::optional<uint16_t> PredecessorTracker::find_next_rtp_sequence() const {
  const std::optional<LastPacket> last = find_last_packet();
  std::optional<PredecessorEnd> end = last ? std::optional(last->position) : std::nullopt;
  // If the nodes that had the last packets have failed, the numbers skip some, and use none twice.
  for (const auto& session : sessions_) {
    const std::optional<PublishReply> reply = session->get_reply();
    if (reply && reply->estimated_end && (!end || reply->estimated_end->timestamp > end->timestamp + kMaxUnsentInput))
      end = reply->estimated_end;
  }
  return end ? std::optional(get_rtp_sequence(end->epoch, end->end)) : std::nullopt;
}

bool PredecessorTracker::is_stopping() const {
  return std::ranges::any_of(sessions_, [](const auto& session) {
    const std::optional<PublishReply> reply = session->get_reply();
    return reply && reply->verdict.reason == "feed_in_use" && reply->view.active && reply->view.active->is_stopping;
  });
}

bool PredecessorTracker::has_later_end(const PublishReply& reply) const {
  return !followed_ || (reply.predecessor && reply.predecessor->position.is_after(followed_->position));
}

BoundaryPayload PredecessorTracker::get_boundary(Instant announced_time) const {
  std::optional<LastPacket> last = find_last_packet();
  if (!last || (followed_ && followed_->position.is_after(last->position))) last = followed_;
  // Much later packets than these ingests have received have aired through another one.
  if (!last || last->time < announced_time - kMaxUnsentInput) return {announced_time};
  BoundaryPayload boundary{last->time, last->position.payload_hash};
  for (const auto& session : sessions_) {
    const std::optional<PublishReply> reply = session->get_reply();
    if (reply && reply->predecessor && reply->predecessor->position.epoch == last->position.epoch &&
        reply->predecessor_loop_status.is_looping)
      boundary.loop_period = reply->predecessor_loop_status.min_period;
  }
  return boundary;
}

uint64_t PredecessorTracker::count_drained_packets() const {
  if (!followed_) return 0;
  Sequence end = followed_->position.end;
  for (const auto& session : sessions_) {
    const std::optional<PublishReply> reply = session->get_reply();
    if (reply && reply->drained_end && reply->drained_end->epoch == followed_->position.epoch)
      end = std::max(end, reply->drained_end->end);
  }
  return end - followed_->position.end;
}

}  // namespace feedrelay
