#include "platform/time_slice.h"

// Its sched_param conflicts with that of <sched.h>, so this file includes little else.
#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "platform/kernel_support.h"

namespace feedrelay {

void request_short_time_slice() {
  constexpr unsigned kMinSliceNanoseconds = 100'000;
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.sched_runtime = kMinSliceNanoseconds;
  // An older kernel accepts the call, and ignores the value.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) == 0 &&
      attributes.sched_policy == SCHED_NORMAL && attributes.sched_runtime != kMinSliceNanoseconds)
    log_missing_feature("short time slices", "6.12", "releases at normal priority wait longer for a busy core");
}

}  // namespace feedrelay
