// Keeps touched packet memory ahead of a relay's workers, and returns what they no longer use.
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "core/wire/chunk_pool.h"

namespace feedrelay {

// The spare memory that a pool needs. It may have to grow by `growth_bytes` within `delay`, and the host supplies new
// pages at `supply_rate`. The result covers the part that would come too late, and the reserving thread's latency.
size_t compute_spare_bytes(size_t growth_bytes, Duration delay, DataRate supply_rate);

class MemoryReserver {
 public:
  // `bitrate` is that of all feeds that the node may have to hold for `delay`. With `reserves_all`, their memory is
  // touched at once and kept, however fast the host supplies pages. That protects a failover on a host that takes free
  // pages back, and supplies them again more slowly than was measured.
  MemoryReserver(ChunkPool& pool, DataRate bitrate, Duration delay, bool reserves_all,
                 size_t max_spare_bytes = get_max_reserved_bytes());

  // Returns when the first reserve is touched, or after `timeout`.
  void wait_until_ready(Duration timeout) const { is_ready_.wait_for(timeout); }
  // Takes effect within kTrimInterval. Callable from any thread.
  void set_max_load(DataRate bitrate, Duration delay);

 private:
  // Longer than a keyframe interval, so that memory which a feed's peaks need stays.
  static constexpr Duration kTrimInterval = 10s;

  void run(const std::stop_token& stop, std::promise<void> readiness);
  size_t fill_reserve(const std::stop_token& stop);

  ChunkPool& pool_;
  const bool reserves_all_;
  const size_t max_spare_bytes_;
  std::atomic<size_t> max_bytes_ = 0;
  std::atomic<Duration> delay_;
  size_t touched_bytes_ = 0;  // These two belong to thread_.
  Duration touch_time_{};
  std::future<void> is_ready_;
  std::jthread thread_;
};

}  // namespace feedrelay
