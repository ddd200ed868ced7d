// Time and rate types. Local time and source time are distinct types, so that they cannot be mixed.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace feedrelay {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// Tag of this host's monotonic clock. It has no now(): the current time is always an argument.
struct LocalClock {};
using Instant = std::chrono::time_point<LocalClock, Duration>;

// UTC. A packet's timestamp is its publisher's wall clock at start-up, advanced by its monotonic clock.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

// Far enough from the limits that adding or subtracting any real duration or instant cannot overflow.
inline constexpr Instant kNever{Duration{int64_t{1} << 61}};
inline constexpr Instant kLongAgo{Duration{-(int64_t{1} << 61)}};

constexpr double to_seconds(Duration duration) { return static_cast<double>(duration.count()) * 1e-9; }
constexpr double to_milliseconds(Duration duration) { return static_cast<double>(duration.count()) * 1e-6; }
constexpr Duration from_seconds(double seconds) { return Duration{static_cast<int64_t>(seconds * 1e9)}; }
constexpr Duration from_milliseconds(double milliseconds) { return Duration{static_cast<int64_t>(milliseconds * 1e6)}; }
constexpr Duration scale_duration(Duration duration, double factor) {
  return Duration{static_cast<int64_t>(static_cast<double>(duration.count()) * factor)};
}

struct DataRate {
  double bytes_per_second = 0;

  static constexpr DataRate from_mbps(double mbps) { return {mbps * 125'000}; }
  constexpr double to_mbps() const { return bytes_per_second / 125'000; }
  constexpr double get_bytes(Duration duration) const { return bytes_per_second * to_seconds(duration); }
  constexpr Duration get_duration(double bytes) const { return from_seconds(bytes / bytes_per_second); }

  constexpr auto operator<=>(const DataRate&) const = default;
  constexpr DataRate operator+(DataRate other) const { return {bytes_per_second + other.bytes_per_second}; }
  constexpr DataRate operator-(DataRate other) const { return {bytes_per_second - other.bytes_per_second}; }
  constexpr DataRate operator*(double factor) const { return {bytes_per_second * factor}; }
  constexpr double operator/(DataRate other) const { return bytes_per_second / other.bytes_per_second; }
  constexpr DataRate& operator+=(DataRate other) { return *this = *this + other; }
  constexpr DataRate& operator-=(DataRate other) { return *this = *this - other; }
};

// Finite, so that sums and ratios of rates stay well defined.
inline constexpr DataRate kUnlimitedRate = DataRate::from_mbps(1e8);

}  // namespace feedrelay
