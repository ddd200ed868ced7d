#include "platform/real_time_priority.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

namespace feedrelay {
namespace {

constexpr rlim_t kMaxBusyMicroseconds = 500'000;
// A thread that never blocks has real-time priority for a fifth of the time.
constexpr Duration kRenewalDelay = 2s;

thread_local volatile std::sig_atomic_t was_demoted = 0;

// The kernel delivers SIGXCPU to the thread that has exceeded the soft RLIMIT_RTTIME.
void restore_normal_priority(int /*signal_number*/) {
  const int saved_errno = errno;
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_OTHER, &parameters);
  was_demoted = 1;
  errno = saved_errno;
}

}  // namespace

bool request_real_time_priority() {
  const int policy = sched_getscheduler(0) & ~SCHED_RESET_ON_FORK;
  if (policy != SCHED_OTHER) return policy == SCHED_RR || policy == SCHED_FIFO;
  rlimit limit{};
  if (getpriority(PRIO_PROCESS, 0) > 0 || getrlimit(RLIMIT_RTTIME, &limit) != 0) return false;
  // At the hard limit, the kernel sends SIGKILL.
  limit.rlim_cur = std::min(kMaxBusyMicroseconds, limit.rlim_max / 2);
  const sched_param parameters{.sched_priority = 1};
  return std::signal(SIGXCPU, restore_normal_priority) != SIG_ERR && setrlimit(RLIMIT_RTTIME, &limit) == 0 &&
         sched_setscheduler(0, SCHED_RR, &parameters) == 0;
}

void renew_real_time_priority(Instant now) {
  thread_local Instant renewal_time = kNever;
  if (was_demoted != 0) {
    was_demoted = 0;
    renewal_time = now + kRenewalDelay;
  }
  if (now < renewal_time) return;
  renewal_time = kNever;
  request_real_time_priority();
}

}  // namespace feedrelay
