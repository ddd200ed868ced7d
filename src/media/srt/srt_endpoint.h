// srt:// input and output, through libsrt. One SRT message is one packet.
#pragma once

#include "media/common/input.h"
#include "media/common/output.h"

namespace feedrelay {

Result<std::unique_ptr<Input>> open_srt_input(Url& url, EventLoop& loop, InputListener& listener);
Result<std::unique_ptr<Output>> open_srt_output(Url& url);

}  // namespace feedrelay
