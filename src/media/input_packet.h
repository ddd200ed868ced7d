// A payload on its way from an input to the publisher.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace feedrelay {

struct InputPacket {
  Instant arrival_time;
  Buffer payload;
  bool is_keyframe = false;
};

using InputPackets = std::vector<InputPacket>;

}  // namespace feedrelay
