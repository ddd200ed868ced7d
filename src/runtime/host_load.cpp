#include "runtime/host_load.h"

#include <array>
#include <fstream>
#include <limits>
#include <numeric>
#include <string>
#include <utility>

#include "runtime/clock.h"

namespace feedrelay {
namespace {

// Of the elapsed time. A worker reaches it when programs of its own priority fill about 80% of the cores.
constexpr double kMinRunQueueFraction = 0.2;
// The wait falls steeply with the load. If a host at 80% counted as idle again, an edge would admit its whole queue.
constexpr double kMinLastingRunQueueFraction = 0.02;
constexpr Duration kWaitMemory = 20s;

}  // namespace

CpuTicks parse_cpu_ticks(std::istream& text, const cpu_set_t& cores) {
  CpuTicks ticks;
  std::string name;
  std::array<uint64_t, 8> counts{};  // User, nice, system, idle, iowait, irq, softirq and steal.
  while (text >> name && name.starts_with("cpu")) {
    for (uint64_t& count : counts) text >> count;
    text.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
    if (name == "cpu" || !CPU_ISSET(std::strtoul(&name[3], nullptr, 10), &cores)) continue;
    ticks.idle_count += counts[3] + counts[4];
    ticks.total_count += std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  }
  return ticks;
}

CpuTicks read_cpu_ticks() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  std::ifstream file("/proc/stat");
  return parse_cpu_ticks(file, cores);
}

double compute_busy_fraction(const CpuTicks& start, const CpuTicks& end) {
  if (end.total_count <= start.total_count) return 0;
  const double idle_count = static_cast<double>(end.idle_count) - static_cast<double>(start.idle_count);
  return 1 - idle_count / static_cast<double>(end.total_count - start.total_count);
}

SchedulerTimes read_scheduler_times() {
  int64_t run_ns = 0;
  int64_t run_queue_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_ns >> run_queue_ns;
  return {read_monotonic_clock(), Duration{run_queue_ns}};
}

double HostLoadMeter::measure_load(const SchedulerTimes& times, const std::function<CpuTicks()>& read_ticks) {
  const SchedulerTimes previous_times = std::exchange(times_, times);
  run_queue_fraction_ =
      to_seconds(times.run_queue_time - previous_times.run_queue_time) / to_seconds(times.time - previous_times.time);
  if (run_queue_fraction_ > kMinRunQueueFraction) long_wait_time_ = times.time;
  const bool has_waited =
      times.time - long_wait_time_ < kWaitMemory && run_queue_fraction_ > kMinLastingRunQueueFraction;
  const std::optional<CpuTicks> previous_ticks =
      std::exchange(ticks_, has_waited ? std::optional(read_ticks()) : std::nullopt);
  return previous_ticks && ticks_ ? compute_busy_fraction(*previous_ticks, *ticks_) : 0;
}

}  // namespace feedrelay
