#include "platform/memory_reserver.h"

#include <pthread.h>

#include <algorithm>

#include "platform/clock.h"

namespace feedrelay {
namespace {

// 11 ms of 400 feeds. If the thread is later, a worker takes the page faults itself.
constexpr size_t kMinSpareBytes = size_t{16} << 20;
// The rest of the measured rate is for the host's other processes.
constexpr double kSupplyShare = 0.5;

}  // namespace

size_t compute_spare_bytes(size_t growth_bytes, Duration delay, DataRate supply_rate) {
  const double late_bytes = static_cast<double>(growth_bytes) - (supply_rate * kSupplyShare).get_bytes(delay);
  return std::min(growth_bytes, kMinSpareBytes + static_cast<size_t>(std::max(late_bytes, 0.0)));
}

MemoryReserver::MemoryReserver(ChunkPool& pool, DataRate bitrate, Duration delay, bool reserves_all,
                               size_t max_spare_bytes)
    : pool_(pool), reserves_all_(reserves_all), max_spare_bytes_(max_spare_bytes) {
  set_max_load(bitrate, delay);
  std::promise<void> readiness;
  is_ready_ = readiness.get_future();
  thread_ = std::jthread([this, readiness = std::move(readiness)](const std::stop_token& stop) mutable {
    run(stop, std::move(readiness));
  });
}

void MemoryReserver::set_max_load(DataRate bitrate, Duration delay) {
  delay_ = delay;
  max_bytes_ = estimate_packet_memory_bytes(bitrate, delay);
  pool_.set_max_bytes(max_bytes_);
}

void MemoryReserver::run(const std::stop_token& stop, std::promise<void> readiness) {
  pthread_setname_np(pthread_self(), "memory");
  fill_reserve(stop);
  readiness.set_value();
  Instant trim_time = read_monotonic_clock() + kTrimInterval;
  while (!stop.stop_requested()) {
    const size_t spare_bytes = fill_reserve(stop);
    if (read_monotonic_clock() >= trim_time) {
      pool_.trim(spare_bytes);
      trim_time = read_monotonic_clock() + kTrimInterval;
    }
    // A pool that has reached max_bytes_ grows only on demand.
    const bool can_grow = pool_.get_usage().total_bytes + ChunkPool::kSlabBytes <= max_bytes_;
    pool_.wait_for_shortage(can_grow ? spare_bytes - std::min(spare_bytes, ChunkPool::kSlabBytes) : 0,
                            trim_time - read_monotonic_clock(), stop);
  }
}

// Returns the spare memory that the pool should have. It then lacks less than a slab of that.
size_t MemoryReserver::fill_reserve(const std::stop_token& stop) {
  while (true) {
    const ChunkPool::Usage usage = pool_.get_usage();
    const size_t max_bytes = max_bytes_;
    const size_t growth_bytes = max_bytes - std::min(max_bytes, usage.total_bytes - usage.spare_bytes);
    const DataRate supply_rate = reserves_all_ || touch_time_ <= 0s
                                     ? DataRate{}
                                     : DataRate{static_cast<double>(touched_bytes_) / to_seconds(touch_time_)};
    const size_t spare_bytes = std::min(compute_spare_bytes(growth_bytes, delay_, supply_rate), max_spare_bytes_);
    if (usage.spare_bytes + ChunkPool::kSlabBytes > spare_bytes || stop.stop_requested()) return spare_bytes;
    // The time that a hypervisor takes counts as the thread's CPU time, and a preemption does not.
    const Duration start_time = read_thread_cpu_time();
    pool_.add_touched_slab();
    touch_time_ += read_thread_cpu_time() - start_time;
    touched_bytes_ += ChunkPool::kSlabBytes;
  }
}

}  // namespace feedrelay
