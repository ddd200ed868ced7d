// Scheduling and CPU accounting of the lab's own threads.
#pragma once

#include <pthread.h>
#include <sys/prctl.h>

#include "platform/clock.h"

namespace feedrelay::lab {

// Names the calling thread, and reduces its timer slack from 50 us to 1 us.
inline void set_up_thread(const char* name) {
  pthread_setname_np(pthread_self(), name);
  prctl(PR_SET_TIMERSLACK, 1000);
}

}  // namespace feedrelay::lab
