// Passes an open output from the thread of one feed to that of another. Neither thread waits for the other.
#pragma once

#include <atomic>
#include <memory>

#include "media/common/output.h"

namespace feedrelay {

// The successor schedules the slot of its keyframe. The predecessor stops before that slot, and releases the output.
// Every call is thread-safe.
class OutputHandover {
 public:
  // Both fail once either has succeeded.
  bool schedule_switch(Instant slot) { return replace_unset_slot(slot); }
  bool cancel_switch() { return replace_unset_slot(kLongAgo); }
  // kNever unless it is scheduled.
  Instant get_switch_slot() const { return is_cancelled() ? kNever : slot_.load(); }
  bool is_cancelled() const { return slot_.load() == kLongAgo; }

  // The predecessor no longer uses the output.
  void release_output() { is_released_ = true; }
  bool is_released() const { return is_released_; }

 private:
  bool replace_unset_slot(Instant slot) {
    Instant expected = kNever;
    return slot_.compare_exchange_strong(expected, slot);
  }

  std::atomic<Instant> slot_ = kNever;
  std::atomic<bool> is_released_ = false;
};

// One feed's use of an output. It takes no packet before the predecessor has released the output or after end_lease,
// and counts only the drops in between.
class OutputLease final : public Output {
 public:
  // `handover` is null if `output` is free. `follows_other_feed` makes the lease call Output::describe_switch.
  OutputLease(std::shared_ptr<Output> output, std::shared_ptr<OutputHandover> handover, bool follows_other_feed)
      : output_(std::move(output)), handover_(std::move(handover)), follows_other_feed_(follows_other_feed) {}

  // Makes finish leave the output open.
  void end_lease();

  bool is_connected(Instant now) override { return acquire_output() ? output_->is_connected(now) : true; }
  void describe_payloads(std::span<const PacketHeader> headers) override { headers_ = headers; }
  void describe_gap(uint64_t packet_count) override;
  Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) override;
  Result<size_t> write_continuation(Instant now, Instant deadline, std::span<const Bytes> payloads) override;
  std::optional<RtpDiscontinuity> take_rtp_discontinuity() override;
  uint64_t get_dropped_count() const override { return count_drops().estimate; }
  DropBounds get_drop_bounds() const override { return count_drops().bounds; }
  Result<> finish() override { return acquire_output() ? output_->finish() : Result<>(); }

 private:
  struct Drops {
    uint64_t estimate = 0;
    DropBounds bounds;
  };

  bool acquire_output();
  bool prepare_write();
  Drops count_drops() const;

  std::shared_ptr<Output> output_;  // Null after end_lease.
  const std::shared_ptr<OutputHandover> handover_;
  bool follows_other_feed_;
  bool holds_output_ = false;
  std::span<const PacketHeader> headers_;
  Drops earlier_drops_;  // At the acquisition.
  Drops final_drops_;
};

}  // namespace feedrelay
