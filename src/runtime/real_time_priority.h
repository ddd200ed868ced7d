// Real-time scheduling for the threads that stamp or release packets.
#pragma once

namespace feedrelay {

// Gives the calling thread, and the threads that it starts, the lowest SCHED_RR priority if that is permitted and the
// thread has neither another policy nor a positive nice value. Returns true if it then has a real-time policy.
// A thread that runs for half a second without blocking returns to SCHED_OTHER, so it cannot starve the host.
bool request_real_time_priority();

}  // namespace feedrelay
