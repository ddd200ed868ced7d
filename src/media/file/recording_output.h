// An output to a regular file or a device. A recording has no deadline, so a slow disk is bridged by a queue.
#pragma once

#include "media/common/output.h"

namespace feedrelay {

// If it `appends` to MPEG-TS that ends inside a packet, that packet is first filled up with 0xff.
Result<std::unique_ptr<Output>> open_recording_output(const std::string& path, bool appends);

}  // namespace feedrelay
