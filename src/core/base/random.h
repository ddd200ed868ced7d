// Seeded randomness for protocol decisions and identifiers. Never used for keys.
#pragma once

#include <cstdint>
#include <random>
#include <string_view>

#include "core/base/units.h"

namespace feedrelay {

// SplitMix64's finalizer. Unlike std::hash and absl::Hash, it gives the same value in every process.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

constexpr uint64_t hash_text(std::string_view text, uint64_t seed = 0) {
  for (const char character : text) seed = mix_bits(seed + 0x9e3779b97f4a7c15 + static_cast<uint8_t>(character));
  return seed;
}

// SplitMix64: eight bytes of state, so that each of 15,000 subscriptions can have a generator of its own.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  static uint64_t draw_system_seed() {
    std::random_device device;
    return (uint64_t{device()} << 32) | device();
  }

  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  // Uniform in [0, count).
  uint64_t draw_index(uint64_t count) { return draw_bits() % count; }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + scale_duration(maximum - minimum, draw_fraction());
  }

 private:
  uint64_t state_;
};

}  // namespace feedrelay
