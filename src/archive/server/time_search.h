// Translates the times of a listing request into sequence numbers, by reading the blocks at its two ends.
#pragma once

#include <functional>

#include "archive/protocol/archive_messages.h"
#include "archive/server/archive_store.h"

namespace feedrelay {

// Sets the boundaries, the keyframe and the timestamps of `stream` to what this archive can prove, and then calls
// `on_done`, at once or from a completion of the log. No packet before `not_before` is selected.
void search_times(ArchiveStore& store, const ListRequest& request, WallTime not_before, ListedStream stream,
                  std::function<void(ListedStream)> on_done);

}  // namespace feedrelay
