// Airs one of a feed's encoders at a time, and changes between them at keyframes.
//
// Nothing that follows the active input's last content is passed on while another input could replace it. So when the
// active input times out, the stream can continue with the other one's first keyframe after that content, taken from a
// buffer with its arrival time, and the timeout costs no picture. journal/encoder-switching.md has the reasons.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "media/mpegts/keyframe_marker.h"
#include "media/switching/input_combiner.h"
#include "media/switching/input_health.h"
#include "transport/link/flap_damper.h"

namespace feedrelay {

enum class ReturnMode : uint8_t {
  kAuto,    // The preferred input airs again once it has been healthy for a hold-down time.
  kManual,  // Only select_input or another failure ends a failover.
};

enum class SwitchReason : uint8_t { kFailure, kReturn, kCommand };

struct InputSwitch {
  size_t input_index = 0;
  SwitchReason reason{};

  bool operator==(const InputSwitch&) const = default;
};

class InputSwitcher final : public InputCombiner {
 public:
  // `healths` has one entry for each input. The caller passes it every packet, and polls it before take_packets.
  InputSwitcher(std::span<const InputHealth> healths, ReturnMode return_mode)
      : healths_(healths), return_mode_(return_mode), inputs_(healths.size()) {}

  void add_packet(Instant now, size_t input_index, InputPacket packet) override;
  Instant take_packets(Instant now, Duration delay, bool is_ending, InputPackets& output) override;
  std::optional<HeldPacket> reserve_held_packet(size_t index) override;
  std::vector<UndecidedPacket> list_undecided_packets(Instant now) override;

  // Makes `input_index` the preferred input. It airs from its next keyframe at which it is healthy.
  void select_input(size_t input_index);
  size_t get_active_index() const { return active_index_; }
  // Returns the switch that the last call of take_packets made, once.
  std::optional<InputSwitch> take_switch() { return std::exchange(switch_, std::nullopt); }

 private:
  struct InputBuffer {
    KeyframeMarker marker;
    std::deque<InputPacket> packets;  // Marked, and neither aired nor too old to be.
    size_t unlisted_count = 0;        // Of the last added packets, which list_undecided_packets has not passed.
    // A switch is visible, so the hold-down is longer than a path's: 5 s, doubling up to 80 s.
    FlapDamper damper{5s, 60s};
  };

  Instant mark_keyframes(InputBuffer& input, Instant now, Duration hold_limit);
  // The first healthy input other than the active one.
  std::optional<size_t> find_alternative() const;
  std::optional<Instant> find_keyframe_time(size_t input_index, Instant earliest_time) const;
  // Appends the unlisted packets of an input from `earliest_time` on.
  void list_packets(size_t input_index, Instant earliest_time, std::vector<UndecidedPacket>& packets);
  void fail_over();
  Instant approach_preferred_input(Instant now, Duration hold_limit, InputPackets& output);
  bool finish_picture(Instant now, Instant switch_time, Duration hold_limit, InputPackets& output);
  void activate_input(size_t input_index, Instant keyframe_time, SwitchReason reason);
  void discard_packets(size_t input_index, Instant end_time);
  void air_packets(Instant latest_time, InputPackets& output);
  void air_reserved_packets(InputPackets& output);
  // A switch can only follow the packets that have aired or are reserved.
  Instant get_earliest_switch_time() const;

  std::span<const InputHealth> healths_;
  ReturnMode return_mode_;
  std::vector<InputBuffer> inputs_;
  InputPackets marked_packets_;
  size_t active_index_ = 0;
  size_t preferred_index_ = 0;
  bool has_command_ = false;  // select_input has not taken effect yet.
  bool is_off_air_ = false;   // The active input has failed, and no input has had a keyframe since.
  Instant aired_time_ = kLongAgo;
  Instant reservable_time_ = kLongAgo;  // No switch or failure will drop the active input's packets up to this.
  size_t reserved_count_ = 0;           // Of the active input's next packets.
  Instant reserved_time_ = kLongAgo;    // Of the last of them.
  Instant picture_deadline_ = kNever;   // Until then, a switch waits for the end of the active input's picture.
  std::optional<InputSwitch> switch_;
};

}  // namespace feedrelay
