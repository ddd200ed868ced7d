#include "lab/simulate/parallel_loop.h"

namespace feedrelay::lab {

ParallelLoop::ParallelLoop(size_t thread_count, size_t iteration_count, std::function<void(size_t index)> body)
    : iteration_count_(iteration_count), body_(std::move(body)) {
  for (size_t index = 1; index < std::min(thread_count, iteration_count); ++index) {
    threads_.emplace_back([this] {
      for (std::unique_lock lock(mutex_); !is_stopping_;) {
        has_work_.wait(lock, [this] { return is_stopping_ || next_index_ < iteration_count_; });
        run_remaining_iterations(lock);
      }
    });
  }
}

ParallelLoop::~ParallelLoop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  has_work_.notify_all();
}

void ParallelLoop::run_iterations() {
  std::unique_lock lock(mutex_);
  next_index_ = 0;
  finished_count_ = 0;
  has_work_.notify_all();
  run_remaining_iterations(lock);
  is_done_.wait(lock, [this] { return finished_count_ == iteration_count_; });
}

void ParallelLoop::run_remaining_iterations(std::unique_lock<std::mutex>& lock) {
  while (next_index_ < iteration_count_) {
    const size_t index = next_index_++;
    lock.unlock();
    body_(index);
    lock.lock();
    if (++finished_count_ == iteration_count_) is_done_.notify_one();
  }
}

}  // namespace feedrelay::lab
