// udp:// input: one datagram is one packet, and its arrival time is the kernel's receive timestamp.
#pragma once

#include "media/common/input.h"

namespace feedrelay {

Result<std::unique_ptr<Input>> open_udp_input(Url& url, EventLoop& loop, InputListener& listener);

}  // namespace feedrelay
