// What checkers have counted. Totals of several threads merge into one.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"

namespace feedrelay::lab {

// Durations of zero or more, to within 1%.
struct Histogram {
  std::vector<uint64_t> counts;
  int64_t maximum_ns = 0;

  void add_sample(Duration value, uint64_t count = 1);
  void merge(const Histogram& other);
  // 0 without samples. A `fraction` of 1 gives the exact maximum.
  double get_quantile_ms(double fraction) const;
};

// The kind of failure that only max_missed_packets judges.
inline constexpr char kMissedFailure[] = "missed";

// Counts violations by kind, and keeps the earliest few messages of each kind.
struct FailureLog {
  struct Kind {
    uint64_t count = 0;
    std::multimap<int64_t, std::string> examples;  // By time in nanoseconds.
  };
  std::map<std::string, Kind> kinds;

  void add_failure(const std::string& kind, Duration time, std::string message);
  // Counts the failure and returns true if its message would not be kept, so that the caller need not format it.
  bool count_without_example(const std::string& kind, Duration time);
  void merge(const FailureLog& other);
};

// owed = on_time + missed + excused + suspended. Owed packets that are late, early, corrupt or unreported are also
// missed.
struct PacketCounts {
  uint64_t owed = 0;
  uint64_t on_time = 0;
  uint64_t missed = 0;
  uint64_t excused = 0;
  uint64_t suspended = 0;
  uint64_t late = 0;
  uint64_t early = 0;
  uint64_t duplicate = 0;
  uint64_t out_of_order = 0;
  uint64_t corrupt = 0;
  uint64_t unreported = 0;
};

inline constexpr std::pair<const char*, uint64_t PacketCounts::*> kPacketCounters[] = {
    {"owed", &PacketCounts::owed},
    {"on_time", &PacketCounts::on_time},
    {"missed", &PacketCounts::missed},
    {"excused", &PacketCounts::excused},
    {"suspended", &PacketCounts::suspended},
    {"late", &PacketCounts::late},
    {"early", &PacketCounts::early},
    {"duplicate", &PacketCounts::duplicate},
    {"out_of_order", &PacketCounts::out_of_order},
    {"corrupt", &PacketCounts::corrupt},
    {"unreported", &PacketCounts::unreported},
};

// The reason of a suspension that the site's own link or host causes.
inline constexpr char kReceiverReason[] = "receiver_saturated";

// From a `suspended` event to its `resumed` event, or to the end of the subscription.
struct Suspension {
  Duration begin{};
  Duration end = kForever;
  std::vector<SequenceRange> packets;       // The indexes of the packets that were counted as suspended.
  std::map<Duration, std::string> reasons;  // By the time of each `suspended` event.
  // Every reason is kReceiverReason, and was given during a fault of the site that has gaps_allowed.
  bool is_excused = true;

  const std::string& get_reason(Duration time) const {
    return std::prev(reasons.upper_bound(std::max(time, begin)))->second;
  }
};

// kForever means never.
struct SubscriptionOutcome {
  size_t index = 0;
  Duration accept_time = kForever;
  Duration leave_time = kForever;
  uint64_t owed_count = 0;
  uint64_t on_time_count = 0;
  bool is_answered = false;
  bool is_admitted = false;
  bool was_queued = false;
  std::string refusal_reason;                                       // The last one.
  std::vector<std::pair<Duration, std::string>> capacity_refusals;  // The time and the reason.
  std::vector<Suspension> suspensions;
  std::vector<size_t> event_ids;  // Of the events that it is a member of.

  bool is_active(Duration time) const { return accept_time <= time && time < leave_time; }
  // At any time from `begin` to `end`.
  bool is_suspended(Duration begin, Duration end) const {
    return std::ranges::any_of(
        suspensions, [&](const Suspension& suspension) { return suspension.begin <= end && begin < suspension.end; });
  }
};

struct CheckTotals {
  PacketCounts packets;
  uint64_t delivered_payload_bytes = 0;
  uint64_t undelivered_payload_bytes = 0;  // Owed and absent, outside a suspension.
  uint64_t repeated_payload_bytes = 0;     // The part of those two that is for further outputs of one stream.
  std::vector<Histogram> release_errors;   // By the time of release, in steps of get_error_interval.
  std::vector<uint64_t> on_time_counts;    // Likewise.
  Histogram answer_time;                   // From a request to its first verdict.
  Histogram first_keyframe;
  std::set<int64_t> missed_slots_ms;  // The slots of the missed packets in scenario time, rounded down.
  std::vector<SubscriptionOutcome> outcomes;
  FailureLog failures;

  void add_missed_packets(Duration slot, uint64_t count);
  void merge(const CheckTotals& other);
};

}  // namespace feedrelay::lab
