#include "lab/simulate/sweep.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "lab/simulate/billing_check.h"
#include "lab/simulate/simulation.h"

namespace feedrelay::lab {
namespace {

// Enough for a build with sanitizers.
constexpr rlim_t kCpuLimitSeconds = 300;

pid_t start_simulation(const RandomScenario& scenario, bool checks_billing, bool prints_failure) {
  std::fflush(stdout);
  const pid_t process_id = fork();
  FEEDRELAY_CHECK(process_id >= 0);
  if (process_id > 0) return process_id;

  const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  const Plan plan = make_plan(parse_scenario(scenario.get_text(), "random scenario").value());
  const Report report = checks_billing ? check_billing(plan) : Simulation(plan).finish();
  const bool has_passed = report["passed"].get<bool>();
  if (!has_passed && prints_failure) fmt::print("{}", format_verdict(report));
  std::fflush(stdout);
  _exit(has_passed ? 0 : 1);
}

bool is_failing(const RandomScenario& scenario, bool checks_billing) {
  int status = 0;
  FEEDRELAY_CHECK(waitpid(start_simulation(scenario, checks_billing, false), &status, 0) > 0);
  return status != 0;
}

}  // namespace

RandomScenario generate_sweep_scenario(uint64_t seed, bool checks_billing) {
  return checks_billing ? generate_billing_scenario(seed) : generate_scenario(seed);
}

std::vector<uint64_t> sweep_seeds(uint64_t first_seed, uint64_t seed_count, size_t job_count, bool checks_billing) {
  std::map<pid_t, uint64_t> running_seeds;
  std::vector<uint64_t> failed_seeds;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count || !running_seeds.empty();) {
    if (seed < first_seed + seed_count && running_seeds.size() < job_count) {
      running_seeds[start_simulation(generate_sweep_scenario(seed, checks_billing), checks_billing, true)] = seed;
      ++seed;
      continue;
    }
    int status = 0;
    const auto finished = running_seeds.extract(wait(&status));
    if (finished.empty() || status == 0) continue;
    failed_seeds.push_back(finished.mapped());
    if (WIFSIGNALED(status))
      fmt::print("FAILED: random-{0} (seed {0})\n  - crash: {1}\n", finished.mapped(), strsignal(WTERMSIG(status)));
  }
  std::sort(failed_seeds.begin(), failed_seeds.end());
  return failed_seeds;
}

RandomScenario reduce_scenario(uint64_t seed, bool checks_billing) {
  RandomScenario scenario = generate_sweep_scenario(seed, checks_billing);
  if (!is_failing(scenario, checks_billing)) return scenario;
  for (auto index = std::ssize(scenario.events) - 1; index >= 0; --index) {
    RandomScenario candidate = scenario;
    candidate.events.erase(candidate.events.begin() + index);
    if (is_failing(candidate, checks_billing)) scenario = std::move(candidate);
  }
  return scenario;
}

}  // namespace feedrelay::lab
