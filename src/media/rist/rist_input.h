// rist:// input, through librist. rist://@HOST:PORT listens; rist://HOST:PORT calls.
#pragma once

#include "media/common/input.h"

namespace feedrelay {

// Delivers the packets of every flow, each with its flow ID as the source.
Result<std::unique_ptr<Input>> open_rist_input(Url& url, EventLoop& loop, InputListener& listener);

}  // namespace feedrelay
