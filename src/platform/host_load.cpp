#include "platform/host_load.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <limits>
#include <numeric>
#include <string>
#include <utility>

namespace feedrelay {
namespace {

constexpr double kContentionFraction = 0.03;
constexpr Duration kContentionMemory = 10s;
constexpr double kMinRunFraction = 0.12;
constexpr double kOneFeedRunFraction = 0.005;
// Keyframes make the load swing, and /proc/stat counts in steps of 10 ms.
constexpr Duration kAveragingTime = 700ms;
// Between two readings of /proc/stat, where hundreds of threads may take them.
constexpr Duration kSmallThreadInterval = 900ms;

double get_weight(Duration elapsed) { return 1 - std::exp(-to_seconds(elapsed) / to_seconds(kAveragingTime)); }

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
    ticks.stolen_count += counts[7];
    ticks.total_count += std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  }
  return ticks;
}

CpuTicks read_core_ticks(const cpu_set_t& cores) {
  std::ifstream file("/proc/stat");
  return parse_cpu_ticks(file, cores);
}

CpuTicks read_cpu_ticks() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return read_core_ticks(cores);
}

double compute_busy_fraction(const CpuTicks& start, const CpuTicks& end) {
  if (end.total_count <= start.total_count) return 0;
  const double idle_count = static_cast<double>(end.idle_count) - static_cast<double>(start.idle_count);
  return 1 - idle_count / static_cast<double>(end.total_count - start.total_count);
}

double GrantedTimeMeter::measure_busy_fraction(const CpuTicks& ticks) {
  const uint64_t interval_count = ticks.total_count - std::exchange(previous_, ticks).total_count;
  const CpuTicks start{start_.idle_count, start_.total_count - start_.stolen_count};
  const CpuTicks end{ticks.idle_count, ticks.total_count - ticks.stolen_count};
  if (end.total_count >= start.total_count && 2 * (end.total_count - start.total_count) < interval_count)
    return busy_fraction_;
  start_ = ticks;
  return busy_fraction_ = compute_busy_fraction(start, end);
}

ThreadTimes read_thread_times(Instant now) {
  int64_t run_ns = 0;
  int64_t run_queue_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_ns >> run_queue_ns;
  return {now, Duration{run_ns}, Duration{run_queue_ns}};
}

double HostLoadMeter::measure_load(const ThreadTimes& times, const std::function<CpuTicks()>& read_ticks) {
  const ThreadTimes previous = std::exchange(times_, times);
  const double elapsed = to_seconds(times.time - previous.time);
  if (elapsed <= 0) return load_;
  const Duration run_queue_time = times.run_queue_time - previous.run_queue_time;
  if (to_seconds(run_queue_time) > kContentionFraction * elapsed) contention_time_ = times.time;
  run_fraction_ += (to_seconds(times.run_time - previous.run_time) / elapsed - run_fraction_) *
                   get_weight(times.time - previous.time);
  const bool is_small = run_fraction_ < kMinRunFraction;
  // An idle edge hardly runs, and so hardly waits, but would get the newcomers that its peers refuse.
  if (run_queue_time > (times.run_time - previous.run_time) / 4) wait_time_ = times.time;
  const bool is_one_of_many = std::max(run_fraction_, kOneFeedRunFraction) * static_cast<double>(peer_count_) >= 1;
  const bool competes = is_small ? is_one_of_many && times.time - wait_time_ < kContentionMemory
                                 : times.time - contention_time_ < kContentionMemory;
  if (!competes) {
    ticks_.reset();
    return load_ = 0;
  }
  if (is_small && ticks_ && times.time - ticks_time_ < kSmallThreadInterval) return load_;
  const std::optional<CpuTicks> previous_ticks = std::exchange(ticks_, read_ticks());
  const double tick_weight = get_weight(times.time - std::exchange(ticks_time_, times.time));
  if (previous_ticks)
    load_ += (compute_busy_fraction(*previous_ticks, *ticks_) - load_) * (load_ > 0 ? tick_weight : 1);
  return load_;
}

}  // namespace feedrelay
