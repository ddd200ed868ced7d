// Keeps a thread from writing to a descriptor after a deadline, even if it is suspended after its last clock reading.
#pragma once

#include "core/base/units.h"

namespace feedrelay {

// At the deadline a timer signal replaces `descriptor` with one on which write fails with EBADF and send with ENOTSOCK.
// A suspended thread handles that signal before its next instruction. The destructor restores `descriptor`, which must
// stay open until then. A thread can have one instance at a time. journal/write-deadline.md has the measurements.
class WriteDeadline {
 public:
  WriteDeadline(int descriptor, Instant deadline);
  WriteDeadline(const WriteDeadline&) = delete;
  WriteDeadline& operator=(const WriteDeadline&) = delete;
  ~WriteDeadline();

  // Opens the calling thread's descriptors, which its first instance would otherwise do at a slot. If the process's
  // descriptor table has to grow, that waits for an RCU grace period: tens of milliseconds.
  static void prepare_thread();
  // Check it before writing: a suspension within the constructor delays the timer.
  bool has_expired() const;

 private:
  Instant deadline_;
};

}  // namespace feedrelay
