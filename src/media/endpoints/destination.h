// The delivery of one feed to one output, from the keyframe at which the output enters the feed until it leaves.
#pragma once

#include "core/base/stream_position.h"
#include "core/feed/feed.h"
#include "media/endpoints/delivery.h"
#include "media/endpoints/output_handover.h"

namespace feedrelay {

struct DestinationLabel {
  EventWriter events;  // With the fields `feed` and `output`.
  std::string log_prefix;
};

// One thread at a time may use it. journal/live-outputs.md has the reasons for the design.
class Destination {
 public:
  struct Origin {
    std::shared_ptr<OutputHandover> handover;  // Null if the output is free.
    std::string previous_feed;                 // Empty unless the output switches from another feed.
  };

  Destination(std::shared_ptr<Output> output, DestinationLabel label, Origin origin,
              std::function<Instant()> read_clock = read_monotonic_clock);

  void set_label(DestinationLabel label);
  // The subscription has started already, so this destination starts at its next keyframe.
  void wait_for_keyframe() { state_ = State::kWaiting; }
  // Ends the delivery before the slot that `handover` gets, at a picture boundary if one is near.
  void hand_over(std::shared_ptr<OutputHandover> handover) { next_handover_ = std::move(handover); }

  // Arguments as in ReleaseListener. Returns the packets that were meant for this destination.
  std::span<const Packet* const> release_packets(Instant now, Instant deadline, std::span<const Packet* const> packets,
                                                 const MediaKey& key);
  // `feed` holds the packets that the subscription releases next. Returns the next deadline.
  Instant poll(Instant now, const Feed& feed);
  // Both write the final delivery record, and may follow each other. The first leaves the output open for another
  // feed. The second finishes it, which blocks.
  void leave_output(Instant now);
  void finish_output(Instant now);

  bool is_waiting() const { return state_ == State::kWaiting; }
  bool has_ended() const { return state_ == State::kEnded; }
  // Callable from any thread. A destination that has failed has also ended.
  bool has_failed() const { return has_failed_; }
  Delivery& get_delivery() { return delivery_; }
  const DeliveryCounters& get_counters() const { return delivery_.get_counters(); }

 private:
  enum class State : uint8_t { kWaiting, kDelivering, kEnded };

  bool can_start_at(const PacketHeader& header, Instant slot) const;
  bool must_end_at(const PacketHeader& header, Instant slot) const;
  void start_delivery(const PacketHeader& header);
  void plan_start(Instant now, const Feed& feed) const;
  void plan_end(Instant now, const Feed& feed);
  Instant get_end_slot() const;

  Origin origin_;
  DestinationLabel label_;
  OutputLease lease_;
  Delivery delivery_;
  State state_;
  std::atomic<bool> has_failed_ = false;
  std::shared_ptr<OutputHandover> next_handover_;
  std::optional<StreamPosition> end_position_;
  Instant plan_time_ = kLongAgo;
};

}  // namespace feedrelay
