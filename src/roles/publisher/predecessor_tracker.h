// What a publisher's ingests and its spool report of the publisher that aired the feed before it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/base/rtp_sequence.h"
#include "roles/protocol/handover.h"
#include "roles/publisher/epoch_linker.h"
#include "roles/publisher/publisher_session.h"

namespace feedrelay {

class PredecessorTracker {
 public:
  // The arguments outlive the tracker.
  PredecessorTracker(const std::vector<std::unique_ptr<PublisherSession>>& sessions,
                     const PublicationState& publication)
      : sessions_(sessions), publication_(publication) {}

  // The last packet that any ingest has from another publisher.
  std::optional<LastPacket> find_last_packet() const;
  std::optional<RtpPosition> find_next_rtp_position() const;
  // True if an ingest that has accepted this publisher knows of a packet of that one after `time`.
  bool has_aired_since(Instant time) const;
  // True if an ingest keeps this publisher out because it hears that one.
  bool is_on_air() const;
  // As Publisher::is_predecessor_stopping.
  bool is_stopping() const;

  // The publisher goes on the air after `last`, and continues its RTP sequence numbers.
  void follow_packet(const std::optional<LastPacket>& last) { followed_ = last; }
  // False if `reply` only has another estimate of the packet that is followed.
  bool has_later_end(const PublishReply& reply) const;
  // The payload after which the input airs. `announced_time` is that of the last packet that the predecessor has named.
  BoundaryPayload get_boundary(Instant announced_time) const;
  // After the predecessor's last known packet, without a comparison of the payloads. No input that airs has arrived
  // before `first_time`. `clock_offset` is the publisher's timestamps minus the monotonic clock.
  Handover estimate_handover(Instant first_time, Duration clock_offset) const;
  // How many packets after the one that is followed the predecessor has repaired since.
  uint64_t count_drained_packets() const;
  void skip_packets(uint64_t count) {
    if (followed_) followed_->position.end += count;
  }

 private:
  // As find_last_packet, or the one that is followed if that is later.
  std::optional<LastPacket> find_newest_packet() const;
  // It counts only if no ingest knows a predecessor: the spool has what was stamped, and they have what has aired.
  std::optional<PredecessorEnd> find_spooled_end() const;

  const std::vector<std::unique_ptr<PublisherSession>>& sessions_;
  const PublicationState& publication_;
  std::optional<LastPacket> followed_;
};

}  // namespace feedrelay
