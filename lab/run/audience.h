// All subscriptions of a run: a few real `feedrelay subscribe` processes, and the load generator's.
#pragma once

#include <map>
#include <set>

#include "lab/emulator/emulator.h"
#include "lab/load/load_generator.h"
#include "lab/run/process_subscription.h"

namespace feedrelay::lab {

// The subscriptions that a process started for subscription `index` would serve: those of its site, joiners included.
// Of a large site, the load generator keeps the last streams.
std::vector<size_t> list_process_outputs(const Plan& plan, size_t index);
// The first subscription of each of at most `count` processes. They are evenly spaced over the plan's subscriptions, so
// that joiners are among them.
std::set<size_t> select_process_subscriptions(const Plan& plan, size_t count);

class Audience {
 public:
  // `emulator` carries the access links of `process_indexes`.
  Audience(RunContext& context, Emulator& emulator, const std::set<size_t>& process_indexes, LoadSetup load_setup,
           size_t load_thread_count);

  void request_subscription(size_t index);
  bool is_admitted(size_t index) const;
  void apply_event(size_t index, const PlannedEvent& event);
  void set_stalled(size_t index, bool is_stalled);

  size_t count_admitted() const;
  LoadProgress get_progress();
  // Ends every subscription. The totals include those of the processes.
  LoadResult finish(UsageByRole& usage);

 private:
  RunContext& context_;
  Emulator& emulator_;
  std::map<size_t, size_t> process_indexes_;  // By subscription: the first one of its process.
  Checker checker_;
  std::map<size_t, ProcessSubscription> processes_;
  LoadGenerator load_generator_;
};

}  // namespace feedrelay::lab
