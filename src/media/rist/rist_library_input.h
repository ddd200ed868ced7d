// The part of a RIST input that runs in its worker process.
#pragma once

#include "media/rist/rist_worker_protocol.h"

namespace feedrelay {

// Sends the packets of every flow to `channel`. `url` has no options.
[[noreturn]] void run_rist_input(const Url& url, const RistOptions& options, const WorkerChannel& channel);

}  // namespace feedrelay
