#include "archive/clock_corrections.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// A smaller change of the clock is not worth a write of the manifest.
constexpr Duration kMinClockStep = 100ms;

}  // namespace

void ClockCorrections::restore_state(const StoredClockCorrections& stored) {
  monotonic_clock_id_ = stored.monotonic_clock_id;
  offset_ = Duration{stored.offset_ns};
  merge_corrections(stored.corrections);
}

StoredClockCorrections ClockCorrections::get_state() const {
  StoredClockCorrections stored{monotonic_clock_id_, (offset_ + clock_lead_).count()};
  for (const auto& [key, correction] : corrections_) {
    if (correction.serial > 0) stored.corrections.push_back(correction);
  }
  return stored;
}

void ClockCorrections::add_readings(const DeletionScope& scope) {
  for (const ClockReading& reading : scope.clock_readings)
    corrections_.try_emplace({reading.node_id, reading.time}, ClockCorrection{reading, reading.time});
  has_new_readings_ = true;
}

bool ClockCorrections::merge_corrections(const std::vector<ClockCorrection>& corrections) {
  bool has_changed = false;
  for (const ClockCorrection& other : corrections) {
    const ClockReading& reading = other.reading;
    ClockCorrection& correction =
        corrections_.try_emplace({reading.node_id, reading.time}, ClockCorrection{reading, reading.time}).first->second;
    // An archive that was restored from an old disk can repeat a serial.
    if (std::pair(other.serial, correction.time) <= std::pair(correction.serial, other.time)) continue;
    correction = other;
    has_changed = true;
  }
  return has_changed;
}

bool ClockCorrections::follow_clock(Instant now, const ArchiveClock& clock) {
  const WallTime wall_time = clock.get_wall_time(now);
  const Duration offset = wall_time.time_since_epoch() - now.time_since_epoch();
  const bool has_rebooted = std::exchange(monotonic_clock_id_, clock.monotonic_clock_id) != clock.monotonic_clock_id;
  if (has_rebooted) offset_ = offset;
  const Duration step = std::chrono::abs(offset - offset_) > kMinClockStep ? offset - offset_ : Duration{};
  offset_ += step;
  clock_lead_ = clock.read_clock_lead();
  if (!std::exchange(has_new_readings_, false) && step == 0s) return false;
  bool has_changed = has_rebooted && !corrections_.empty();
  for (auto& [key, correction] : corrections_) {
    // A step during a reboot cannot be measured, but no reading lies in the future.
    if (key.first != clock.node_id || (step == 0s && correction.time <= wall_time + kMinClockStep)) continue;
    correction.time = std::clamp(correction.time + step, WallTime{}, std::max(wall_time, WallTime{}));
    ++correction.serial;
    has_changed = true;
  }
  return has_changed;
}

WallTime ClockCorrections::correct_reading(const ClockReading& reading) const {
  const auto found = corrections_.find({reading.node_id, reading.time});
  return found != corrections_.end() ? std::min(reading.time, found->second.time) : reading.time;
}

}  // namespace feedrelay
