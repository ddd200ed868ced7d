// The simulator's clock and event queue.
#pragma once

#include <functional>
#include <map>
#include <queue>
#include <vector>

#include "core/base/units.h"

namespace feedrelay::lab {

class VirtualTime {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void on_time() = 0;
  };

  explicit VirtualTime(Duration start_time) : now_(start_time) {}

  Duration get_now() const { return now_; }
  // Of the next event.
  Duration get_next_time() const { return events_.empty() ? Duration::max() : events_.top().time; }

  // Events run by time, and simultaneous ones in the order of scheduling. A time in the past means now.
  // `handler` must stay valid until it has run.
  void schedule(Duration time, Handler& handler) { events_.push({std::max(time, now_), event_count_++, &handler}); }
  void schedule_task(Duration time, std::function<void()> task);
  // Runs the events up to and including `time`.
  void run_until(Duration time);

 private:
  struct Event {
    Duration time;
    uint64_t order;
    Handler* handler;

    bool operator<(const Event& other) const { return time != other.time ? time > other.time : order > other.order; }
  };
  struct TaskQueue final : Handler {
    std::multimap<Duration, std::function<void()>> tasks;

    void on_time() override { tasks.extract(tasks.begin()).mapped()(); }
  };

  Duration now_;
  uint64_t event_count_ = 0;
  std::priority_queue<Event> events_;
  TaskQueue tasks_;
};

}  // namespace feedrelay::lab
