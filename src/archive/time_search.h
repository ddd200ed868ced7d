// Translates the times of a listing request into exact sequence numbers, by reading the blocks at its two ends.
#pragma once

#include <functional>

#include "archive/archive_messages.h"
#include "storage/segment_log.h"

namespace feedrelay {

// Sets `stream.window` and `stream.keyframe`, and then calls `on_done`, at once or from a completion of the log.
void resolve_window(SegmentLog& log, const ListRequest& request, ListedStream stream,
                    std::function<void(ListedStream)> on_done);

}  // namespace feedrelay
