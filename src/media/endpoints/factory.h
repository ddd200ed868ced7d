// Opens the input or output that a URL names.
#pragma once

#include "media/common/input.h"
#include "media/common/output.h"

namespace feedrelay {

Result<std::unique_ptr<Input>> open_input(Url url, EventLoop& loop, InputListener& listener);

// An RTP output derives its SSRC from `feed`, or draws one if that is empty. A file keeps its contents if the output
// `appends`.
Result<std::unique_ptr<Output>> open_feed_output(Url url, std::string_view feed, bool appends = false);
inline Result<std::unique_ptr<Output>> open_output(Url url) { return open_feed_output(std::move(url), {}); }

}  // namespace feedrelay
