// Makes one stream, with keyframe flags, from the packets of a publisher's inputs.
#pragma once

#include "media/common/input_packet.h"

namespace feedrelay {

// A packet that waits for a decision between the inputs.
struct UndecidedPacket {
  const InputPacket* packet = nullptr;
  Instant output_time;  // The arrival time that it would have in the output.
};

class InputCombiner {
 public:
  virtual ~InputCombiner() = default;
  virtual void add_packet(Instant now, size_t input_index, InputPacket packet) = 0;
  // Appends the packets that are ready to `output`. Their arrival times never decrease. With `is_ending`, no packet is
  // held back. Returns the deadline of the next call.
  virtual Instant take_packets(Instant now, Duration delay, bool is_ending, InputPackets& output) = 0;
  // The packet that take_packets will append after `index` others, if that is known. The combiner is then bound to it.
  // Valid until the next call of the others.
  virtual std::optional<HeldPacket> reserve_held_packet(size_t index) = 0;
  // The packets that cannot be reserved, and that would be output next if the wait ended now, in order. Each is listed
  // once, and the combiner is not bound to it. Call it after take_packets. Valid until the next call of the others.
  virtual std::vector<UndecidedPacket> list_undecided_packets(Instant now) = 0;
};

}  // namespace feedrelay
