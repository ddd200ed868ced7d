// What a subscription's listener sees while no edge serves it.
#pragma once

#include <optional>
#include <string>

#include "core/feed/release_listener.h"

namespace feedrelay {

class SuspensionListener : public ReleaseListener {
 public:
  // Delivery stops here, because the region has no capacity. `reason` is machine-readable, in snake_case.
  // Called again if the reason changes.
  virtual void on_suspended(Instant /*now*/, const std::string& /*reason*/) {}
  // Follows the gap that covers the suspension, and precedes the release of a keyframe.
  virtual void on_resumed(Instant /*now*/) {}
};

// A filter between a release buffer and the listener. The packets that the subscriber holds are still released, so a
// suspension that ends before they run out has no effect. Otherwise delivery stops at the first missing packet, and
// resumes at a keyframe, with one gap per epoch in between.
class Suspension final : public ReleaseListener {
 public:
  explicit Suspension(SuspensionListener& listener) : listener_(listener) {}

  // The edge has only spare capacity left for the subscription.
  void begin(std::string_view reason);
  // An edge serves it, and owes it the packets from `first_slot` on. Call it repeatedly: until `has_margin`, a gap is
  // still the consequence of the suspension.
  void end(Instant first_slot, bool has_margin);
  // From on_suspended to on_resumed.
  bool is_stopped() const { return is_stopped_; }
  // True from the first release or gap on.
  bool has_started() const { return has_started_; }
  // True from the first release on, except while it is stopped.
  bool is_delivering() const { return has_released_ && !is_stopped_; }
  // True before the first release and while the signal is lost, unless a suspension has begun.
  bool awaits_signal() const { return !(has_released_ && has_signal_) && !is_stopped_ && !has_begun(); }
  // True from the stop of delivery to end. The subscriber then requests no packets.
  bool is_active() const { return is_stopped_ && has_begun(); }
  // Packets with earlier slots would not be released.
  Instant get_first_slot() const { return is_stopped_ && !has_begun() ? resume_slot_ : kLongAgo; }
  // Stops delivery at `first_missing_slot` between begin and end. After end, it reports a gap that no keyframe follows.
  // Returns the next deadline.
  Instant poll(Instant now, Instant first_missing_slot);
  // Reports the gap of the current suspension so far. Call it when the subscription ends.
  void report_gap(Instant now);

  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_late_packet(Duration lateness) override;
  void on_epoch_join(JoinFlags flags) override { listener_.on_epoch_join(flags); }
  void on_epoch_changed(Instant now, EpochId epoch) override;
  void on_signal_changed(Instant now, bool has_signal) override;
  void on_source_changed(Instant now, bool is_silent) override { listener_.on_source_changed(now, is_silent); }

 private:
  struct Gap {
    EpochId epoch{};
    SequenceRange range;
  };

  bool has_begun() const { return resume_slot_ == kNever; }
  void stop_delivery(Instant now);
  Instant report_changed_reason(Instant now);
  void extend_gap(Instant now, EpochId epoch, SequenceRange range);
  void report_signal(Instant now, bool has_signal);

  SuspensionListener& listener_;
  Instant resume_slot_ = kLongAgo;
  Instant next_resume_slot_ = kLongAgo;  // Should delivery stop now.
  bool is_stopped_ = false;
  bool is_catching_up_ = false;
  bool has_released_ = false;
  bool has_started_ = false;  // With a release or a gap.
  bool has_signal_ = true;    // As last reported.
  std::optional<Gap> gap_;
  Instant gap_time_;  // When `gap_` last grew.
  std::string reason_;
  std::string reported_reason_;
  Instant reason_change_time_ = kNever;  // Since when reason_ has differed from reported_reason_.
};

}  // namespace feedrelay
