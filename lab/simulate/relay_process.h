// A simulated ingest, gateway or edge, or the relay of an archive.
#pragma once

#include "lab/simulate/process.h"
#include "lab/simulate/world.h"
#include "platform/host_load.h"
#include "roles/relay/relay.h"

namespace feedrelay::lab {

class RelayProcess : public Process, private Executor {
 public:
  RelayProcess(World& world, size_t node_index);

  void start() override;
  void stop(const Event& event) override;
  // Worker 0's, with the feeds of all workers. Empty while the process is not running.
  NodeStatus get_status();
  bool is_running() const { return relay_ != nullptr; }
  // Of worker 0, since the last start.
  Duration read_run_queue_time() const { return sockets_[0]->get_cpu().read_run_queue_time(machine_.get_now()); }

 protected:
  void post(size_t worker_index, Task task) override;
  void kill_relay();

  World& world_;
  size_t node_index_;
  std::unique_ptr<Relay> relay_;

 private:
  void schedule_utilization_report(const Socket* instance);
  void report_host_utilization(CorePool& cores);
  void exit_when_drained(const Socket* instance, Duration timeout_time);

  std::vector<Socket*> sockets_;  // One per worker.
  HostLoadMeter host_load_;
};

}  // namespace feedrelay::lab
