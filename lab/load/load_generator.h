// Hosts thousands of subscriptions on a few threads, and judges every packet that they release.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "lab/check/totals.h"
#include "lab/load/load_setup.h"

namespace feedrelay::lab {

struct LoadProgress {
  uint64_t on_time_packets = 0;
  uint64_t missed_packets = 0;
  uint64_t delivered_payload_bytes = 0;

  void add_totals(const CheckTotals& totals) {
    *this += {totals.packets.on_time, totals.packets.missed, totals.delivered_payload_bytes};
  }
  LoadProgress& operator+=(const LoadProgress& other) {
    on_time_packets += other.on_time_packets;
    missed_packets += other.missed_packets;
    delivered_payload_bytes += other.delivered_payload_bytes;
    return *this;
  }
};

struct LoadResult {
  CheckTotals totals;
  LoadCounters counters;
  Duration cpu_time{};
  // These two show whether the load generator itself was the bottleneck, on its worst thread.
  double max_busy_fraction = 0;  // Over one second.
  Duration max_timer_lag{};
};

// One thread calls it.
class LoadGenerator {
 public:
  LoadGenerator(LoadSetup setup, size_t thread_count);
  ~LoadGenerator();

  void request_subscription(size_t subscription_index);
  bool is_admitted(size_t subscription_index) const { return is_admitted_[subscription_index]; }
  // `event` outlives the generator.
  void apply_event(size_t subscription_index, const PlannedEvent& event);
  void set_stalled(size_t subscription_index, bool is_stalled);

  // At most a second old.
  LoadProgress get_progress() const;
  // Ends every subscription and thread.
  LoadResult finish();

 private:
  class Worker;
  Worker& get_worker(size_t subscription_index) { return *workers_[thread_indexes_[subscription_index]]; }

  LoadSetup setup_;
  std::vector<size_t> thread_indexes_;
  std::vector<std::atomic<bool>> is_admitted_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace feedrelay::lab
