// rtp:// input and output. The feed carries the RTP payloads; the output gives them headers of its own.
#pragma once

#include "media/common/input.h"
#include "media/common/output.h"

namespace feedrelay {

Result<std::unique_ptr<Input>> open_rtp_input(Url& url, EventLoop& loop, InputListener& listener);
Result<std::unique_ptr<Output>> open_rtp_output(Url& url, std::string_view feed);

}  // namespace feedrelay
