#include "lab/simulate/core_pool.h"

#include <algorithm>

namespace feedrelay::lab {

void CorePool::add_work(Duration now, Thread& thread, Duration cpu_time) {
  advance_time(now);
  if (thread.runnable_since == kForever) {
    thread.runnable_since = now;
    thread.end_service = service_time_;
  } else {
    auto entry = runnable_threads_.lower_bound(thread.end_service);
    while (entry->second != &thread) ++entry;
    runnable_threads_.erase(entry);
  }
  thread.end_service += to_seconds(cpu_time);
  runnable_threads_.emplace(thread.end_service, &thread);
}

void CorePool::steal_cores(Duration now, Duration end) {
  advance_time(now);
  steal_end_time_ = std::max(steal_end_time_, end);
  hypervisor_time_ += std::max(end - std::max(now, hypervisor_end_time_), Duration{});
  hypervisor_end_time_ = std::max(hypervisor_end_time_, end);
}

void CorePool::run_priority_work(Duration now, Duration interval) {
  constexpr double kMaxPriorityShare = 0.85;
  const Duration work = std::min(priority_work_, scale_duration(interval, kMaxPriorityShare * core_count_));
  priority_work_ -= work;
  advance_time(now);
  steal_end_time_ = std::max(now, steal_end_time_) + scale_duration(work, 1 / core_count_);
}

Duration CorePool::predict_end_time(Duration now, const Thread& thread) {
  advance_time(now);
  if (thread.runnable_since == kForever) return -kForever;
  return std::max(now, steal_end_time_) + from_seconds((thread.end_service - service_time_) / get_thread_share());
}

Duration CorePool::read_runnable_time(Duration now, const Thread& thread) {
  advance_time(now);
  return thread.runnable_time + now - std::min(now, thread.runnable_since);
}

Duration CorePool::read_busy_time(Duration now) {
  advance_time(now);
  return from_seconds(used_time_) + scale_duration(stolen_time_, core_count_);
}

Duration CorePool::read_hypervisor_time(Duration now) const {
  return scale_duration(hypervisor_time_ - (std::max(now, hypervisor_end_time_) - now), core_count_);
}

void CorePool::advance_time(Duration now) {
  if (const Duration end = std::min(now, steal_end_time_); end > time_) stolen_time_ += end - std::exchange(time_, end);
  while (time_ < now && !runnable_threads_.empty()) {
    const double share = get_thread_share();
    const auto [end_service, thread] = *runnable_threads_.begin();
    const Duration end_time = time_ + from_seconds((end_service - service_time_) / share);
    const double service = end_time <= now ? end_service - service_time_ : to_seconds(now - time_) * share;
    service_time_ += service;
    used_time_ += service * static_cast<double>(runnable_threads_.size());
    if (end_time > now) break;
    time_ = end_time;
    thread->runnable_time += end_time - std::exchange(thread->runnable_since, kForever);
    runnable_threads_.erase(runnable_threads_.begin());
  }
  time_ = std::max(time_, now);
}

double CorePool::get_thread_share() const {
  return std::min(1.0, core_count_ / static_cast<double>(runnable_threads_.size()));
}

}  // namespace feedrelay::lab
