// The part of a RIST output that runs in its worker process.
#pragma once

#include "media/rist/rist_worker_protocol.h"

namespace feedrelay {

// Serves the requests on `channel`. `url` has no options. `flow_id` is even and not 0.
[[noreturn]] void run_rist_output(const Url& url, const RistOptions& options, uint32_t flow_id, WorkerChannel& channel);

}  // namespace feedrelay
