// udp:// output: one packet is one datagram.
#pragma once

#include "media/common/output.h"

namespace feedrelay {

Result<std::unique_ptr<Output>> open_udp_output(Url& url);

}  // namespace feedrelay
