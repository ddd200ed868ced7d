// Falsifies every clock that a process reads through libc, and converts its absolute timeouts back to true time.
// Relative timeouts are unchanged, so they are wrong by the drift: 0.1 us per millisecond at 100 ppm.
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>

#include "lab/preload/clock_skew.h"
#include "lab/preload/next_function.h"

namespace feedrelay::lab {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
// Later deadlines stand for "never", and would overflow in nanoseconds.
constexpr time_t kMaxDeadlineSeconds = time_t{1} << 32;

const ClockSkew* skew = nullptr;
// Element N is true if descriptor N is a timerfd on a wall clock.
std::array<std::atomic<bool>, 1024> is_wall_timer;

[[gnu::constructor]] void map_clock_skew() {
  const char* path = std::getenv(kClockFileVariable);
  const char* index_text = std::getenv(kClockIndexVariable);
  if (path == nullptr || index_text == nullptr) return;
  const size_t index = std::strtoul(index_text, nullptr, 10);
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  void* memory = mmap(nullptr, (index + 1) * sizeof(ClockSkew), PROT_READ, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) {
    std::perror(kClockFileVariable);
    std::abort();
  }
  close(descriptor);
  skew = static_cast<const ClockSkew*>(memory) + index;
}

int64_t to_nanoseconds(const timespec& time) { return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec; }
timespec to_timespec(int64_t time_ns) { return {time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond}; }

bool is_wall_clock(clockid_t clock) {
  return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI;
}

// CPU-time clocks measure work, not time, and stay true.
bool is_falsified(clockid_t clock) {
  return skew != nullptr && (is_wall_clock(clock) || clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW ||
                             clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME);
}

int64_t read_true_monotonic_ns() {
  timespec time{};
  CALL_NEXT(clock_gettime, CLOCK_MONOTONIC, &time);
  return to_nanoseconds(time);
}

int64_t get_error_ns(clockid_t clock, int64_t true_monotonic_ns) {
  const int64_t offset_ns = is_wall_clock(clock) ? skew->wall_offset_ns.load() : skew->monotonic_offset_ns;
  return offset_ns + skew->get_drift_ns(true_monotonic_ns);
}

timespec to_true_deadline(clockid_t clock, const timespec& deadline) {
  if (!is_falsified(clock) || deadline.tv_sec > kMaxDeadlineSeconds) return deadline;
  // At least 1 ns, because zero disarms a timer and negative times are invalid.
  return to_timespec(std::max<int64_t>(1, to_nanoseconds(deadline) - get_error_ns(clock, read_true_monotonic_ns())));
}

// The kernel stamps received datagrams with the wall clock.
void falsify_timestamps(msghdr& header) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMPNS ||
        control->cmsg_len < CMSG_LEN(sizeof(timespec)))
      continue;
    timespec time{};
    std::memcpy(&time, CMSG_DATA(control), sizeof time);
    time = to_timespec(to_nanoseconds(time) + get_error_ns(CLOCK_REALTIME, read_true_monotonic_ns()));
    std::memcpy(CMSG_DATA(control), &time, sizeof time);
  }
}

bool is_tracked_descriptor(int descriptor) {
  return descriptor >= 0 && static_cast<size_t>(descriptor) < is_wall_timer.size();
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* time) {
  const int result = CALL_NEXT(clock_gettime, clock, time);
  if (result != 0 || !is_falsified(clock)) return result;
  const int64_t true_ns = to_nanoseconds(*time);
  *time = to_timespec(true_ns + get_error_ns(clock, clock == CLOCK_MONOTONIC ? true_ns : read_true_monotonic_ns()));
  return 0;
}

int gettimeofday(timeval* time, void* /*timezone*/) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *time = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* output) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (output != nullptr) *output = now.tv_sec;
  return now.tv_sec;
}

int timespec_get(timespec* time, int base) {
  return base == TIME_UTC && clock_gettime(CLOCK_REALTIME, time) == 0 ? base : 0;
}

ssize_t recvmsg(int descriptor, msghdr* header, int flags) {
  const ssize_t size = CALL_NEXT(recvmsg, descriptor, header, flags);
  if (size >= 0 && skew != nullptr) falsify_timestamps(*header);
  return size;
}

int recvmmsg(int descriptor, mmsghdr* headers, unsigned count, int flags, timespec* timeout) {
  const int received_count = CALL_NEXT(recvmmsg, descriptor, headers, count, flags, timeout);
  for (int index = 0; index < received_count && skew != nullptr; ++index) falsify_timestamps(headers[index].msg_hdr);
  return received_count;
}

int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* remainder) {
  const timespec true_time = (flags & TIMER_ABSTIME) != 0 ? to_true_deadline(clock, *time) : *time;
  return CALL_NEXT(clock_nanosleep, clock, flags, &true_time, remainder);
}

int timerfd_create(clockid_t clock, int flags) {
  const int descriptor = CALL_NEXT(timerfd_create, clock, flags);
  if (is_tracked_descriptor(descriptor)) is_wall_timer[descriptor] = is_wall_clock(clock);
  return descriptor;
}

int timerfd_settime(int descriptor, int flags, const itimerspec* value, itimerspec* old_value) {
  itimerspec true_value = *value;
  if ((flags & TFD_TIMER_ABSTIME) != 0 && (value->it_value.tv_sec != 0 || value->it_value.tv_nsec != 0)) {
    const bool is_wall = is_tracked_descriptor(descriptor) && is_wall_timer[descriptor];
    true_value.it_value = to_true_deadline(is_wall ? CLOCK_REALTIME : CLOCK_MONOTONIC, value->it_value);
  }
  return CALL_NEXT(timerfd_settime, descriptor, flags, &true_value, old_value);
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock, const timespec* time) {
  const timespec true_time = to_true_deadline(clock, *time);
  return CALL_NEXT(pthread_cond_clockwait, condition, mutex, clock, &true_time);
}

// The condition's clock is private to libc. A deadline within ten years of the wall clock can only be a wall time.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  constexpr time_t kTenYearsSeconds = 10 * 365 * 86'400;
  const bool is_wall = deadline->tv_sec > time(nullptr) - kTenYearsSeconds;
  return pthread_cond_clockwait(condition, mutex, is_wall ? CLOCK_REALTIME : CLOCK_MONOTONIC, deadline);
}

int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  const timespec true_deadline = to_true_deadline(clock, *deadline);
  return CALL_NEXT(sem_clockwait, semaphore, clock, &true_deadline);
}

int sem_timedwait(sem_t* semaphore, const timespec* deadline) {
  return sem_clockwait(semaphore, CLOCK_REALTIME, deadline);
}

// libstdc++ implements the timeouts of std::future with FUTEX_WAIT_BITSET, whose timeout is absolute.
long syscall(long number, ...) {
  std::array<long, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (long& argument : arguments) argument = va_arg(list, long);
  va_end(list);

  timespec true_deadline{};
  const auto operation = static_cast<int>(arguments[1]);
  if (number == SYS_futex && (operation & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && arguments[3] != 0) {
    const clockid_t clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    true_deadline = to_true_deadline(clock, *reinterpret_cast<const timespec*>(arguments[3]));
    arguments[3] = reinterpret_cast<long>(&true_deadline);
  }
  // Not CALL_NEXT: the guard of a static variable may itself call syscall.
  static std::atomic<long (*)(long, ...)> next_syscall{nullptr};
  if (next_syscall == nullptr) next_syscall = reinterpret_cast<long (*)(long, ...)>(dlsym(RTLD_NEXT, "syscall"));
  return next_syscall.load()(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                             arguments[5]);
}

}  // extern "C"

}  // namespace feedrelay::lab
