// Real-time scheduling for the threads that stamp or release packets.
#pragma once

#include "core/base/units.h"

namespace feedrelay {

// Gives the calling thread, and the threads that it starts, the lowest SCHED_RR priority if that is permitted and the
// thread has neither another policy nor a positive nice value. Returns true if it then has a real-time policy.
// A thread that runs for half a second without blocking returns to SCHED_OTHER, so it cannot starve the host.
bool request_real_time_priority();
// Gives the calling thread its real-time priority back, two seconds after it has lost it in that way. It is cheap
// enough for every iteration of a loop.
void renew_real_time_priority(Instant now);

}  // namespace feedrelay
