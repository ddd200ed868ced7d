// Where the workers of a relay publish their load. Every method may be called from any thread.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "transport/link/uplink_meter.h"
#include "transport/link/worker_load.h"

namespace feedrelay {

class LoadBoard {
 public:
  struct Entry {
    WorkerLoad load;
    UplinkSample uplink;
    DataRate stream_rate;  // Of all live streams, guaranteed or not.
  };
  struct Totals {
    DataRate stream_rate;
    DataRate uplink_rate;  // What all workers together may send.
    bool is_uplink_measured = false;
    bool is_experiment = false;
    Instant cut_time = kLongAgo;
    std::optional<uint64_t> last_reference_site;
    uint64_t confirmation_count = 0;  // See UplinkMeter.
    bool is_competing = false;        // As Scheduler::set_competing.
    bool is_full = false;  // Subscriptions are suspended, or the demand has reached the measured uplink rate.
  };

  explicit LoadBoard(size_t worker_count)
      : loads_(worker_count),
        uplink_samples_(worker_count),
        stream_rates_(worker_count),
        send_rates_(worker_count),
        guaranteed_rates_(worker_count) {}

  // `configured_rate` is the node's uplink rate, or kUnlimitedRate.
  Totals publish(Instant now, size_t worker_index, const Entry& entry, DataRate configured_rate);
  // Takes the loss of an edge's probes. Returns the demand while the UplinkMeter needs probes, and otherwise nullopt.
  std::optional<DataRate> exchange_probe_loss(double loss);
  void set_utilization(size_t worker_index, double busy_fraction);
  void set_host_utilization(double busy_fraction, bool is_competing);
  void set_shard_count(size_t shard_count);
  WorkerLoad get_load() const;
  DataRate get_stream_rate() const;

 private:
  mutable std::mutex mutex_;
  // By worker.
  std::vector<WorkerLoad> loads_;
  std::vector<UplinkSample> uplink_samples_;
  std::vector<DataRate> stream_rates_;
  UplinkMeter meter_;
  Totals totals_;
  std::vector<DataRate> send_rates_;
  std::vector<DataRate> guaranteed_rates_;  // The part of send_rates_ on links with a guarantee.
  double uplink_utilization_ = 0;
  double host_utilization_ = 0;
  size_t shard_count_ = 1;
  DataRate demand_;
  DataRate send_rate_;
};

}  // namespace feedrelay
