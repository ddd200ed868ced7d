#include "lab/simulate/virtual_time.h"

namespace feedrelay::lab {

void VirtualTime::schedule_task(Duration time, std::function<void()> task) {
  tasks_.tasks.emplace(std::max(time, now_), std::move(task));
  schedule(time, tasks_);
}

void VirtualTime::run_until(Duration time) {
  while (!events_.empty() && events_.top().time <= time) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    event.handler->on_time();
  }
  now_ = std::max(now_, time);
}

}  // namespace feedrelay::lab
