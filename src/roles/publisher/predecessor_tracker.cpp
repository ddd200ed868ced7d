#include "roles/publisher/predecessor_tracker.h"

#include <algorithm>

#include "core/base/rtp_sequence.h"

namespace feedrelay {
namespace {

// A publisher that fails has announced, and not sent, the packets of at most this long.
constexpr Duration kMaxUnsentInput = 200ms;

// Of two reports of one packet, the one that tells more.
bool is_preferred(const LastPacket& left, const LastPacket& right) {
  const auto get_detail = [](const PredecessorEnd& end) { return std::pair(end.is_final, end.tail.runs.size()); };
  return left.position.is_after(right.position) ||
         (!right.position.is_after(left.position) && get_detail(left.position) > get_detail(right.position));
}

bool is_much_later(const std::optional<LastPacket>& announced, const std::optional<PredecessorEnd>& known) {
  return announced && (!known || announced->position.timestamp > known->timestamp + kMaxUnsentInput);
}

}  // namespace

std::optional<LastPacket> PredecessorTracker::find_last_packet() const {
  std::optional<LastPacket> newest;
  for (const auto& session : sessions_) {
    const std::optional<PublishReply> reply = session->get_reply();
    if (reply && reply->predecessor && (!newest || is_preferred(*reply->predecessor, *newest)))
      newest = reply->predecessor;
  }
  return newest;
}

std::optional<LastPacket> PredecessorTracker::find_newest_packet() const {
  const std::optional<LastPacket> last = find_last_packet();
  return !last || (followed_ && is_preferred(*followed_, *last)) ? followed_ : last;
}

std::optional<PredecessorEnd> PredecessorTracker::find_spooled_end() const {
  const std::optional<SpoolHistory>& spool = publication_.spool_history;
  if (!spool || !spool->last_position) return {};
  return PredecessorEnd{spool->last_position->epoch, spool->last_position->end, spool->last_timestamp};
}

std::optional<RtpPosition> PredecessorTracker::find_next_rtp_position() const {
  const std::optional<LastPacket> last = find_last_packet();
  std::optional<PredecessorEnd> end = last ? std::optional(last->position) : std::nullopt;
  // If the nodes that had the last packets have failed, the numbers skip some, and use none twice.
  for (const auto& session : sessions_) {
    const std::optional<PublishReply> reply = session->get_reply();
    if (!reply || !is_much_later(reply->announced_end, end)) continue;
    end = reply->announced_end->position;
    end->end += reply->max_unannounced_count;
  }
  if (!end) end = find_spooled_end();
  return end ? std::optional(get_rtp_position(end->epoch, end->end)) : std::nullopt;
}

bool PredecessorTracker::has_aired_since(Instant time) const {
  return std::ranges::any_of(sessions_, [&](const auto& session) {
    const std::optional<PublishReply> reply = session->get_reply();
    const auto is_recent = [&](const std::optional<LastPacket>& last) { return last && last->time > time; };
    return reply && reply->verdict.decision == Decision::kAccepted &&
           (is_recent(reply->predecessor) || is_recent(reply->announced_end));
  });
}

bool PredecessorTracker::is_on_air() const {
  return std::ranges::any_of(sessions_, [](const auto& session) {
    const std::optional<PublishReply> reply = session->get_reply();
    return reply && reply->verdict.reason == "feed_in_use";
  });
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
  const std::optional<LastPacket> last = find_newest_packet();
  // Much later packets than these ingests have received have aired through another one.
  if (!last || last->time < announced_time - kMaxUnsentInput) return {announced_time};
  BoundaryPayload boundary{
      .time = last->time, .hash = last->position.tail.get_last_hash(), .tail = last->position.tail};
  for (const auto& session : sessions_) {
    const std::optional<PublishReply> reply = session->get_reply();
    if (reply && reply->predecessor && reply->predecessor->position.epoch == last->position.epoch &&
        reply->predecessor_loop_period)
      boundary.loop_period = reply->predecessor_loop_period;
  }
  return boundary;
}

Handover PredecessorTracker::estimate_handover(Instant first_time, Duration clock_offset) const {
  std::optional<LastPacket> last = find_newest_packet();
  for (const auto& session : sessions_) {
    const std::optional<PublishReply> reply = session->get_reply();
    if (reply && is_much_later(reply->announced_end, last ? std::optional(last->position) : std::nullopt))
      last = reply->announced_end;
  }
  if (const std::optional<PredecessorEnd> spooled = last ? std::nullopt : find_spooled_end()) {
    // A link ends its parent. The order of one spool's epochs is recorded without one.
    if (publication_.spool_history->is_lower_bound) return {.join = EpochJoin::kEstimated};
    last = {*spooled, Instant{spooled->timestamp.time_since_epoch() - clock_offset}};
  }
  if (!last) return {};
  const PredecessorEnd& end = last->position;
  return {.parent = StreamPosition{end.epoch, end.end},
          .clock_offset = WallTime{last->time.time_since_epoch() + clock_offset} - end.timestamp,
          .join = first_time > last->time + kMaxInputLag ? EpochJoin::kNewStream : EpochJoin::kEstimated,
          .is_parent_complete = end.is_final};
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
