// The seeds of the replay models. For other seeds, set REPLAY_MODEL_FIRST_SEED and REPLAY_MODEL_SEED_COUNT.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

namespace feedrelay {

inline auto list_model_seeds(uint64_t default_count) {
  const auto read_number = [](const char* variable, uint64_t default_value) -> uint64_t {
    const char* const text = std::getenv(variable);
    return text != nullptr ? std::strtoull(text, nullptr, 10) : default_value;
  };
  const uint64_t first_seed = read_number("REPLAY_MODEL_FIRST_SEED", 0);
  return testing::Range(first_seed, first_seed + read_number("REPLAY_MODEL_SEED_COUNT", default_count));
}

}  // namespace feedrelay
