// Makes one stream, with keyframe flags, from the packets of a publisher's inputs.
#pragma once

#include "media/common/input_packet.h"

namespace feedrelay {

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
};

}  // namespace feedrelay
