#include "archive/storage/threaded_disk.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "archive/storage/disk_thread.h"

namespace feedrelay {
namespace {

constexpr Duration kReadPollInterval = 1ms;

class ThreadedDisk final : public Disk {
 public:
  ThreadedDisk(std::unique_ptr<FileSystem> file_system, size_t reader_count, Duration write_poll_interval)
      : file_system_(std::move(file_system)), write_poll_interval_(write_poll_interval) {
    absl::Cleanup stop_after_error = [this] { stop_threads(); };
    threads_.push_back(start_disk_thread([this] { run_jobs(get_queue(DiskQueue::kWrite)); }));
    while (threads_.size() <= reader_count)
      threads_.push_back(start_disk_thread([this] { run_jobs(get_queue(DiskQueue::kRead)); }));
    std::move(stop_after_error).Cancel();
  }
  ~ThreadedDisk() override { stop_threads(); }

  void submit(DiskQueue queue, Job job) override {
    ++get_queue(queue).outstanding_count;
    {
      const std::lock_guard lock(mutex_);
      get_queue(queue).jobs.push_back(std::move(job));
    }
    get_queue(queue).condition.notify_one();
  }

  void run_completions(Instant now) override {
    for (Queue& queue : queues_) {
      if (queue.outstanding_count == 0) continue;
      std::vector<Completion> completions;
      {
        const std::lock_guard lock(mutex_);
        completions.swap(queue.completions);
      }
      queue.outstanding_count -= completions.size();
      for (const Completion& completion : completions) {
        if (completion) completion(now);
      }
    }
  }

  Instant get_deadline(Instant now) override {
    if (get_queue(DiskQueue::kRead).outstanding_count > 0) return now + kReadPollInterval;
    return get_queue(DiskQueue::kWrite).outstanding_count > 0 ? now + write_poll_interval_ : kNever;
  }

 private:
  struct Queue {
    std::deque<Job> jobs;
    std::condition_variable condition;
    std::vector<Completion> completions;
    size_t outstanding_count = 0;  // Used by the node's thread only.
  };

  Queue& get_queue(DiskQueue queue) { return queues_[static_cast<size_t>(queue)]; }

  void stop_threads() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
      get_queue(DiskQueue::kRead).jobs.clear();
    }
    for (Queue& queue : queues_) queue.condition.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  void run_jobs(Queue& queue) {
    pthread_setname_np(pthread_self(), "disk");
    std::unique_lock lock(mutex_);
    while (true) {
      queue.condition.wait(lock, [&] { return is_stopping_ || !queue.jobs.empty(); });
      if (queue.jobs.empty()) return;
      Job job = std::move(queue.jobs.front());
      queue.jobs.pop_front();
      lock.unlock();
      Completion completion = std::exchange(job, {})(*file_system_);
      lock.lock();
      queue.completions.push_back(std::move(completion));
    }
  }

  const std::unique_ptr<FileSystem> file_system_;
  const Duration write_poll_interval_;
  std::mutex mutex_;
  std::array<Queue, 2> queues_;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace

std::unique_ptr<Disk> make_threaded_disk(std::unique_ptr<FileSystem> file_system, size_t reader_count,
                                         Duration write_poll_interval) {
  return std::make_unique<ThreadedDisk>(std::move(file_system), reader_count, write_poll_interval);
}

}  // namespace feedrelay
