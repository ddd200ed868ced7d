#include "media/common/write_deadline.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>
#include <ctime>

#include "core/base/error.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"

namespace feedrelay {
namespace {

// A timer whose signal goes to the thread that constructed it.
class RevocationTimer {
 public:
  RevocationTimer() {
    struct sigaction action {};
    action.sa_sigaction = handle_signal;
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    sigaddset(&action.sa_mask, SIGRTMIN);
    FEEDRELAY_CHECK(sigaction(SIGRTMIN, &action, nullptr) == 0);
    pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
    sigevent event{.sigev_value = {.sival_ptr = this}, .sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();  // glibc 2.36 lacks the name sigev_notify_thread_id.
    has_timer_ = unwritable_.is_open() && backup_.is_open() && timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0;
    if (!has_timer_)
      spdlog::warn("cannot create a timer: {}; a packet can be late if this process is suspended", describe_errno());
  }
  ~RevocationTimer() {
    if (has_timer_) timer_delete(timer_);
  }

  // The timeout is relative, so that it also holds under a preloaded library that offsets the clocks.
  void arm(int descriptor, Duration timeout) {
    descriptor_ = descriptor;
    set_timeout(std::max<Duration>(timeout, 1ns));
  }

  void disarm() {
    const int descriptor = descriptor_.exchange(-1);
    set_timeout(0ns);
    if (!is_revoked_.exchange(false)) return;
    dup3(backup_.get(), descriptor, O_CLOEXEC);
    dup3(unwritable_.get(), backup_.get(), O_CLOEXEC);
  }

 private:
  static void handle_signal(int /*number*/, siginfo_t* info, void* /*context*/) {
    if (info->si_code == SI_TIMER) static_cast<RevocationTimer*>(info->si_value.sival_ptr)->revoke_descriptor();
  }

  void revoke_descriptor() {
    if (descriptor_ < 0 || is_revoked_.exchange(true)) return;
    dup3(descriptor_, backup_.get(), O_CLOEXEC);
    dup3(unwritable_.get(), descriptor_, O_CLOEXEC);
  }

  void set_timeout(Duration timeout) {
    const itimerspec value{.it_value = {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()}};
    if (has_timer_) timer_settime(timer_, 0, &value, nullptr);
  }

  const FileDescriptor unwritable_{open("/", O_PATH | O_CLOEXEC)};
  // Reserves a descriptor number, so that the signal handler cannot fail.
  const FileDescriptor backup_{open("/", O_PATH | O_CLOEXEC)};
  timer_t timer_{};
  bool has_timer_ = false;
  std::atomic<int> descriptor_ = -1;
  std::atomic<bool> is_revoked_ = false;
};

RevocationTimer& get_thread_timer() {
  thread_local RevocationTimer timer;
  return timer;
}

}  // namespace

WriteDeadline::WriteDeadline(int descriptor, Instant deadline) : deadline_(deadline) {
  if (deadline_ != kNever) get_thread_timer().arm(descriptor, deadline - read_monotonic_clock());
}

WriteDeadline::~WriteDeadline() {
  if (deadline_ != kNever) get_thread_timer().disarm();
}

void WriteDeadline::prepare_thread() { get_thread_timer(); }

bool WriteDeadline::has_expired() const { return read_monotonic_clock() >= deadline_; }

}  // namespace feedrelay
