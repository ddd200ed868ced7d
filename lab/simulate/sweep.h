// Simulates random scenarios, each in a process of its own, so that a crash or an endless loop fails only its seed.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/simulate/random_scenario.h"

namespace feedrelay::lab {

// With `checks_billing`, a seed has its generate_billing_scenario, and fails only in check_billing.
RandomScenario generate_sweep_scenario(uint64_t seed, bool checks_billing);

// Prints the verdict of each seed that fails, and returns those seeds in ascending order.
std::vector<uint64_t> sweep_seeds(uint64_t first_seed, uint64_t seed_count, size_t job_count,
                                  bool checks_billing = false);

// The seed's scenario without the events that its failure doesn't need. Unchanged if it passes.
RandomScenario reduce_scenario(uint64_t seed, bool checks_billing = false);

}  // namespace feedrelay::lab
