// rist:// input and output, through librist. rist://@HOST:PORT listens; rist://HOST:PORT calls.
#pragma once

#include "media/input.h"
#include "media/output.h"

namespace feedrelay {

Result<std::unique_ptr<Input>> open_rist_input(Url& url, EventLoop& loop, InputListener& listener);
Result<std::unique_ptr<Output>> open_rist_output(Url& url);

}  // namespace feedrelay
