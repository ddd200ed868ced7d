// A group of machines with one event queue, and the links over which they send. Shards run in parallel: a datagram
// between two shards takes at least kShardLatency, so none can affect another within that time.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "lab/check/checker.h"
#include "lab/simulate/deadline_monitor.h"
#include "lab/simulate/machine.h"

namespace feedrelay::lab {

inline constexpr Duration kShardLatency = 1ms;

// What shards share. While they run, each rate queue has one user, and the rest is atomic or constant.
struct ShardContext {
  const Plan& plan;
  const PublicationRecord& record;
  DeadlineMonitor deadline_monitor{plan, record};
  std::vector<RateQueue> queues = std::vector<RateQueue>(LinkTable::count_queues(plan));
  std::vector<MeterInterval> meter = std::vector<MeterInterval>(count_meter_intervals(plan));
  std::deque<Machine> machines;
};

class Shard {
 public:
  // What an address stands for. Each machine has a /24 network, with one address per path.
  struct Interface {
    size_t machine_index = 0;
    size_t path_index = 0;
  };

  // `context` outlives the shard.
  Shard(ShardContext& context, size_t index, Duration start_time);

  static SocketAddress make_address(Interface interface, uint16_t port);

  void send_datagrams(const Socket& socket, const Route& route, std::span<const Datagram> datagrams);
  // Passes on what was sent to other shards. No shard may be running.
  void forward_outbox();
  void run_until(Duration time);
  uint64_t draw_seed() { return random_.draw_bits(); }

  Duration get_now() const { return time_.get_now(); }
  const Plan& get_plan() const { return context_.plan; }
  VirtualTime& get_time() { return time_; }
  LinkTable& get_links() { return links_; }
  Checker& get_checker() { return checker_; }
  // A hash of the time, sender and size of everything sent. Equal seeds give equal values.
  uint64_t get_trace_digest() const { return trace_digest_; }

 private:
  struct Delivery final : VirtualTime::Handler {
    Shard* owner = nullptr;
    Machine* destination = nullptr;
    uint8_t worker_byte = 0;
    SimulatedBatch batch;

    void on_time() override;
  };
  struct Transfer {
    Duration time;
    Shard* shard;
    Delivery* delivery;
  };

  EmulatedRoute& get_route(Interface local, Interface remote);
  Delivery& take_delivery();

  ShardContext& context_;
  VirtualTime time_;
  Random random_;
  LinkTable links_;
  Checker checker_;
  uint64_t trace_digest_ = 0;
  std::vector<Transit> transits_;
  std::vector<Transfer> outbox_;
  std::vector<Transfer> inbox_;
  std::deque<Delivery> deliveries_;
  std::vector<Delivery*> free_deliveries_;
  std::vector<std::pair<Shard*, Delivery*>> borrowed_deliveries_;  // To be returned to their owners.
};

}  // namespace feedrelay::lab
