// Runs the iterations of a loop on several threads, many thousand times a second.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace feedrelay::lab {

class ParallelLoop {
 public:
  // The caller of run_iterations is one of the `thread_count` threads.
  ParallelLoop(size_t thread_count, size_t iteration_count, std::function<void(size_t index)> body);
  ~ParallelLoop();

  // Returns when every iteration has run once. It waits only for threads that took one, so a busy host costs little.
  void run_iterations();

 private:
  void run_remaining_iterations(std::unique_lock<std::mutex>& lock);

  const size_t iteration_count_;
  const std::function<void(size_t)> body_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable is_done_;
  size_t next_index_ = iteration_count_;
  size_t finished_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace feedrelay::lab
