// A publisher's inputs: opens them, judges their health, combines them into one stream, and reports their events.
#pragma once

#include <list>

#include "media/common/input.h"
#include "media/endpoints/input_loss_reporter.h"
#include "media/mpegts/ts_checker.h"
#include "media/switching/input_switcher.h"
#include "media/switching/rtp_merger.h"

namespace feedrelay {

enum class InputMode : uint8_t {
  kSwitch,  // A main and a backup encoder.
  kMerge,   // The legs of one RTP stream.
};

struct InputGroupOptions {
  std::vector<Url> urls;
  InputMode mode = InputMode::kSwitch;
  ReturnMode return_mode = ReturnMode::kAuto;
};

struct InputGroupStatus {
  struct Member {
    InputState state{};
    bool is_active = false;  // It airs, or is a leg.
    TsErrorCounts ts_errors{};
  };

  std::vector<Member> inputs;
  InputLossCounters losses;
  uint64_t switch_count = 0;
  std::optional<Duration> leg_skew;
};

class InputGroup {
 public:
  // None of them may destroy the group.
  struct Callbacks {
    // Every input has ended. `result` is the first error.
    std::function<void(Instant now, const Result<>& result)> on_end;
    // A packet above kMaxPayloadBytes was dropped.
    std::function<void(Instant now, size_t payload_size)> on_oversized_packet;
  };

  InputGroup(InputGroupOptions options, EventWriter& events, Callbacks callbacks);
  InputGroup(const InputGroup&) = delete;

  // Every failure is one of usage.
  Result<> open_inputs(EventLoop& loop);
  // As in Input.
  void start_before_acceptance(DataRate assumed_rate);
  void start(DataRate declared_rate);
  // After this long, the inputs have delivered what they have received by now.
  Duration get_receive_delay() const;
  // The earliest of Input::get_unread_time, and of the last content of the stalled inputs.
  Instant get_unread_time() const;
  void close_inputs();
  bool is_open() const { return !members_.empty(); }

  // As in InputCombiner. With `is_ending`, the inputs are no longer judged.
  Instant take_packets(Instant now, Duration delay, bool is_ending, InputPackets& output);
  std::optional<HeldPacket> reserve_held_packet(size_t index) { return get_combiner().reserve_held_packet(index); }
  std::vector<UndecidedPacket> list_undecided_packets(Instant now) {
    return get_combiner().list_undecided_packets(now);
  }
  // The operator's command: see InputSwitcher::select_input.
  void select_input(size_t input_index);
  // Reports the losses and errors that are not reported yet.
  void flush_reports();

  bool has_healthy_input() const;
  // The latest of InputHealth::get_content_time.
  Instant get_content_time() const;
  InputGroupStatus get_status() const;

 private:
  struct Member final : InputListener {
    Member(InputGroup& owner, size_t input_index) : group(owner), index(input_index) {}
    void on_packets(Instant now, InputPackets packets) override;
    void on_discard(Instant now, uint64_t count, const std::string& reason) override;
    void on_loss(Instant /*now*/, uint64_t count) override { group.losses_.add_loss(count); }
    void on_unknown_loss(Instant /*now*/, const std::string& reason) override {
      group.losses_.add_unknown_loss(reason);
    }
    void on_stall(Instant end_time) override { group.healths_[index].note_input_stall(end_time); }
    void on_end(Instant now, const Result<>& result) override;
    Duration get_read_interval() const override { return group.read_interval_; }
    Duration get_takeover_timeout() const override { return group.takeover_timeout_; }
    void detect_restart(const RtpHeader& header);

    InputGroup& group;
    size_t index;
    bool has_ended = false;
    std::optional<RtpHeader> last_header;  // Of a leg.
    std::unique_ptr<Input> input;
  };

  struct TsMonitor {
    TsChecker checker;
    TsErrorCounts reported_counts{};
    Instant next_report_time = kLongAgo;
  };

  InputCombiner& get_combiner();
  void report_health(size_t input_index);
  void report_ts_errors(Instant now, size_t input_index);
  void report_switch(const InputSwitch& change);

  InputGroupOptions options_;
  EventWriter& events_;
  Callbacks callbacks_;
  Result<> result_;
  InputLossReporter losses_{events_};
  std::vector<InputHealth> healths_;
  std::vector<bool> is_reported_lost_;
  std::vector<TsMonitor> ts_monitors_;
  std::optional<InputSwitcher> switcher_;  // Either this one or the next.
  std::optional<RtpMerger> merger_;
  uint64_t switch_count_ = 0;
  Duration takeover_timeout_ = kTakeoverTimeout;
  Duration read_interval_ = kMinReadInterval;
  Instant poll_time_ = kNever;  // By when take_packets is called again, unless this process stalls.
  std::list<Member> members_;
};

}  // namespace feedrelay
