// Splits a frame that is too large for a path with a small MTU into FramePart frames, and joins those again.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/base/bytes.h"

namespace feedrelay {

struct FramePart;

// Returns `frame` itself if it needs no splitting.
std::vector<Buffer> split_frame(Buffer frame);

// The parts of several transmissions of one frame add up.
class FrameAssembler {
 public:
  // Returns the frame that `part` completes.
  std::optional<Buffer> add_part(const FramePart& part);

 private:
  struct PartialFrame {
    std::map<size_t, Buffer> parts;
    uint64_t last_use = 0;
  };

  std::map<uint64_t, PartialFrame> frames_;  // By FramePart::frame_hash.
  size_t part_count_ = 0;                    // Of all frames.
  uint64_t use_count_ = 0;
};

}  // namespace feedrelay
