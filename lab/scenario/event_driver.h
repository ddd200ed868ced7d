// Executes a plan's events on a host, real or simulated, and resolves events that overlap.
#pragma once

#include <map>
#include <vector>

#include "lab/scenario/plan.h"

namespace feedrelay::lab {

struct Host {
  enum class Kind : uint8_t {
    kNode,        // `index` is into Plan::nodes.
    kPublisher,   // `index` is from Plan::get_publisher_index.
    kSubscriber,  // `index` is into Plan::subscriptions.
    kViewer,      // A replay or outside client without an access link; `index` is its region.
  };
  Kind kind = Kind::kNode;
  size_t index = 0;

  auto operator<=>(const Host&) const = default;
};

size_t get_region(const Plan& plan, Host host);
// The subscriptions of a site share one process, which its first one stands for. Any other host is returned as it is.
Host get_process_host(const Plan& plan, Host host);

// The host has started all nodes and publishers before time zero.
class EventHost {
 public:
  virtual ~EventHost() = default;
  // The process of a node or publisher. It may be paused, or have been killed already by an overlapping event.
  // `event` is a kill, wipe_disk or drain.
  virtual void stop_process(Host host, const PlannedEvent& event) = 0;
  // Called when the last overlapping stop is undone. A process that is still draining is killed first.
  virtual void restart_process(Host host) = 0;
  // A running node, publisher or subscriber. Calls alternate, except that a restarted process is not paused.
  virtual void set_paused(Host host, bool is_paused) = 0;
  // Adds `offset` to the wall clock, for this process and its successors.
  virtual void step_clock(Host host, Duration offset) = 0;
  // Of all processes of a node, a publisher or a site so far.
  virtual Duration read_cpu_time(Host host) = 0;
  // Limits that process and its successors to this many cores in each kThrottlePeriod. Empty: no limit. `end` is when
  // the last of the current limits will be removed.
  virtual void set_cpu_limit(Host host, std::optional<double> cores, Duration end) = 0;

  virtual void request_subscription(size_t subscription_index) = 0;
  // True if the subscription is accepted and has not left.
  virtual bool is_admitted(size_t subscription_index) const = 0;
  // Called first for each member of an event. The host calls SubscriptionChecker::add_event, and executes link faults
  // (LinkTable::add_subscription_fault), leave and change_port.
  virtual void add_subscription_event(size_t subscription_index, const PlannedEvent& event) = 0;
  virtual void start_replay(const PlannedReplay& replay) = 0;
};

class EventDriver {
 public:
  EventDriver(const Plan& plan, EventHost& host);

  // Executes what is due at `now`, and returns the time of the next step, or kForever.
  Duration run_due_steps(Duration now);

 private:
  // In the order in which simultaneous steps run.
  enum class StepKind : uint8_t { kUndo, kCpuSample, kRequest, kEvent, kReplay };
  struct Step {
    Duration time;
    StepKind kind;
    size_t index;

    auto operator<=>(const Step&) const = default;
  };
  struct Depths {
    int stop = 0;
    int pause = 0;
  };

  struct CpuSample {
    Duration time;
    Duration cpu_time;
  };

  void request_subscription(Duration now, size_t index);
  std::vector<Host> select_members(const PlannedEvent& event);
  Duration draw_clock_step(const PlannedEvent& event, Host host) const;
  void begin_event(Duration now, const PlannedEvent& event, Host host);
  void undo_event(const PlannedEvent& event, Host host);
  void sample_cpu_times(Duration now, const PlannedEvent& event);
  void add_cpu_limit(Duration now, const PlannedEvent& event, Host host);
  void apply_cpu_limits(Host host);

  const Plan& plan_;
  EventHost& host_;
  std::vector<Step> steps_;
  size_t next_step_ = 0;
  std::map<size_t, std::vector<Host>> members_;
  std::map<Host, Depths> depths_;
  std::map<std::pair<Host, size_t>, CpuSample> cpu_samples_;  // By process and event, from before the event.
  std::map<Host, std::map<size_t, double>> cpu_limits_;       // By process and event, in cores.
  std::multimap<size_t, size_t> site_events_;                 // The events that each site was selected for.
  std::vector<bool> has_left_;
};

}  // namespace feedrelay::lab
