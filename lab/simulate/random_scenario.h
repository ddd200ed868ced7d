// Small random scenarios whose faults overlap but leave every packet a healthy path, unless they allow gaps.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace feedrelay::lab {

// TOML text. Without any of its events, the scenario still has healthy paths.
struct RandomScenario {
  std::string tables;
  std::vector<std::string> events;

  std::string get_text() const;
};

RandomScenario generate_scenario(uint64_t seed);
// The same scenario at a low bitrate, with further blackouts, so that the delivery records have gaps.
RandomScenario generate_billing_scenario(uint64_t seed);

}  // namespace feedrelay::lab
