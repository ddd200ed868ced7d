// The calling thread's share of the kernel's scheduler.
#pragma once

namespace feedrelay {

// From Linux 6.12 on, a thread with a short slice preempts others when it wakes. It gets no more CPU time, and needs no
// privilege. Earlier kernels ignore the request.
void request_short_time_slice();

}  // namespace feedrelay
