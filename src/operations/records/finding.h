// What a subscription had in an interval, and why.
#pragma once

#include <array>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "operations/records/event_index.h"

namespace feedrelay {

// From kVenue on, a gap and its cause.
enum class Outcome : uint8_t {
  kStarting,
  kOnAir,
  kOffAir,
  kIndeterminate,  // No record shows whether packets were owed: the subscription or the match may have ended.
  kVenue,
  kNetwork,
  kLastMile,
  kHost,
  kOutput,
  kUnreported,  // The subscriber did not report, although its edge worked.
  kUnknown,     // No record shows the cause.
};
inline constexpr std::array kGapCauses{Outcome::kVenue,  Outcome::kNetwork,    Outcome::kLastMile, Outcome::kHost,
                                       Outcome::kOutput, Outcome::kUnreported, Outcome::kUnknown};

constexpr bool is_gap(Outcome outcome) { return outcome >= Outcome::kVenue; }
// In snake_case.
std::string_view get_outcome_name(Outcome outcome);
// What the subscriber's own account implies.
Outcome get_reported_outcome(DeliveryState state);

struct Finding {
  Outcome outcome = Outcome::kStarting;
  const Event* event = nullptr;   // That explains it, if any.
  const Record* span = nullptr;   // Set if the finding rests on this span's own state and reason.
  bool is_disconnection = false;  // The time follows an SRT connection.

  bool operator==(const Finding&) const = default;
  std::string_view get_reason() const { return span != nullptr ? span->reason : std::string_view{}; }
  std::string describe() const;
};

struct Interval {
  WallTime start;
  WallTime end;
  Finding finding;
  const Record* record = nullptr;
  bool has_releases = false;  // The released packets of `record` belong to this interval.
  uint64_t gap_packets = 0;
  bool is_ongoing = false;
  bool may_have_packets = true;  // False if the records show that none was published for its slots.
};

struct Window {
  WallTime start;
  WallTime end;
  Finding finding;
};

// Appends the parts of `interval`. Each has the finding of the first of `windows` that contains it, if any.
void append_intervals(Interval interval, std::span<const Window> windows, std::vector<Interval>& timeline);

// The slot of the first packet that `record` counts as missed.
WallTime get_first_missed_slot(const Record& record);

// For how long packets were due in a gap's `interval`, from `start` on.
using AirTimeFunction = std::function<Duration(const Interval& interval, WallTime start)>;
// Assigns the packet counts of `record`, whose intervals end `timeline` from `first_index` on. Missed packets that were
// due in no gap become one with the finding `fallback`.
void assign_packet_counts(const Record& record, size_t first_index, const Finding& fallback,
                          const AirTimeFunction& measure_air_time, std::vector<Interval>& timeline);

}  // namespace feedrelay
