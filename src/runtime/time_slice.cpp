#include "runtime/time_slice.h"

// Its sched_param conflicts with that of <sched.h>, so this file includes little else.
#include <linux/sched/types.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace feedrelay {

void request_short_time_slice() {
  constexpr unsigned kMinSliceNanoseconds = 100'000;
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.sched_runtime = kMinSliceNanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace feedrelay
