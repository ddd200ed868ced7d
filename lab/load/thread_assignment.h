// Distributes the subscriptions of a plan over the load generator's threads.
#pragma once

#include <vector>

#include "lab/scenario/plan.h"

namespace feedrelay::lab {

// Returns each subscription's thread index. Threads get equal loads, at any time during a surge, and each feed is on
// few threads, because every thread parses, hashes and verifies each of its feeds once.
std::vector<size_t> assign_threads(const Plan& plan, size_t thread_count);

// The number of subscriptions of the thread that has the most.
size_t count_max_thread_subscriptions(const Plan& plan, size_t thread_count);

}  // namespace feedrelay::lab
