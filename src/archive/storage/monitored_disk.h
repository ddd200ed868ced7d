// Detects a disk that hangs in any kind of job: recovery, write, sync, read or removal.
#pragma once

#include <map>
#include <memory>

#include "archive/storage/disk.h"

namespace feedrelay {

class MonitoredDisk final : public Disk {
 public:
  explicit MonitoredDisk(std::unique_ptr<Disk> disk) : disk_(std::move(disk)) {}

  void submit(DiskQueue queue, Job job) override {
    const uint64_t id = next_id_++;
    submit_times_[id] = kNever;
    disk_->submit(queue, [this, id, job = std::move(job)](FileSystem& file_system) {
      return [this, id, completion = job(file_system)](Instant now) {
        submit_times_.erase(id);
        if (completion) completion(now);
      };
    });
  }
  void run_completions(Instant now) override { disk_->run_completions(now); }
  Instant get_deadline(Instant now) override {
    for (auto job = submit_times_.rbegin(); job != submit_times_.rend() && job->second == kNever; ++job)
      job->second = now;
    return disk_->get_deadline(now);
  }

  // The age of the oldest unfinished job, or zero.
  Duration get_max_job_age(Instant now) const {
    return submit_times_.empty() ? Duration{} : std::max(now - submit_times_.begin()->second, Duration{});
  }

 private:
  const std::unique_ptr<Disk> disk_;
  std::map<uint64_t, Instant> submit_times_;  // By job ID. kNever until the get_deadline that follows the submission.
  uint64_t next_id_ = 0;
};

}  // namespace feedrelay
