#include "runtime/host_load.h"

#include <array>
#include <fstream>
#include <limits>
#include <numeric>
#include <string>

namespace feedrelay {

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

Duration read_run_queue_time() {
  int64_t run_ns = 0;
  int64_t run_queue_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_ns >> run_queue_ns;
  return Duration{run_queue_ns};
}

}  // namespace feedrelay
