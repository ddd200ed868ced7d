// What checkers have counted. Totals of several threads or processes merge into one.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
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

// Counts violations by kind, and keeps the earliest few messages of each kind.
struct FailureLog {
  struct Kind {
    uint64_t count = 0;
    std::multimap<int64_t, std::string> examples;  // By time in nanoseconds.
  };
  std::map<std::string, Kind> kinds;

  void add_failure(const std::string& kind, Duration time, std::string message);
  void merge(const FailureLog& other);
};

// owed = on_time + missed + excused. Owed packets that are late, early, corrupt or unreported are also missed.
struct PacketCounts {
  uint64_t owed = 0;
  uint64_t on_time = 0;
  uint64_t missed = 0;
  uint64_t excused = 0;
  uint64_t late = 0;
  uint64_t early = 0;
  uint64_t duplicate = 0;
  uint64_t out_of_order = 0;
  uint64_t corrupt = 0;
  uint64_t unreported = 0;
};

// Times are in nanoseconds; that of kForever means never.
struct SubscriptionOutcome {
  size_t index = 0;
  int64_t accept_time_ns = kForever.count();
  int64_t leave_time_ns = kForever.count();
  bool is_answered = false;
  bool is_admitted = false;
  bool was_queued = false;
  std::string refusal_reason;                      // The last one.
  std::vector<int64_t> capacity_verdict_times_ns;  // When it was queued or refused for capacity.
};

struct CheckTotals {
  PacketCounts packets;
  uint64_t delivered_payload_bytes = 0;
  Histogram release_error;
  Histogram first_keyframe;
  std::vector<SubscriptionOutcome> outcomes;
  FailureLog failures;

  void merge(const CheckTotals& other);
};

void to_json(nlohmann::json& json, const CheckTotals& totals);
void from_json(const nlohmann::json& json, CheckTotals& totals);

}  // namespace feedrelay::lab
