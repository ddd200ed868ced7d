// What a publisher's ingests report of the publisher that aired the feed before it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "node/handover.h"
#include "node/publisher_session.h"

namespace feedrelay {

class PredecessorTracker {
 public:
  // `sessions` outlives the tracker.
  explicit PredecessorTracker(const std::vector<std::unique_ptr<PublisherSession>>& sessions) : sessions_(sessions) {}

  // The last packet that any ingest has from another publisher.
  std::optional<LastPacket> find_last_packet() const;
  std::optional<uint16_t> find_next_rtp_sequence() const;
  // As Publisher::is_predecessor_stopping.
  bool is_stopping() const;

  // The publisher goes on the air after `last`, and continues its RTP sequence numbers.
  void follow_packet(const std::optional<LastPacket>& last) { followed_ = last; }
  // False if `reply` only has another estimate of the packet that is followed.
  bool has_later_end(const PublishReply& reply) const;
  // The payload after which the input airs. `announced_time` is that of the last packet that the predecessor has named.
  BoundaryPayload get_boundary(Instant announced_time) const;
  // How many packets after the one that is followed the predecessor has repaired since.
  uint64_t count_drained_packets() const;
  void skip_packets(uint64_t count) {
    if (followed_) followed_->position.end += count;
  }

 private:
  const std::vector<std::unique_ptr<PublisherSession>>& sessions_;
  std::optional<LastPacket> followed_;
};

}  // namespace feedrelay
