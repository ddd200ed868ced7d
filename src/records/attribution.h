// Decides what a subscription had at each moment, and who was at fault, from its own records and the network's events.
// A subscriber cannot tell a dead edge from a cut access link, or a dead publisher from a cut backbone.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "records/event_index.h"
#include "routing/network_config.h"

namespace feedrelay {

// From kVenue on, a gap and its cause.
enum class Outcome : uint8_t {
  kStarting,
  kOnAir,
  kOffAir,
  kVenue,
  kNetwork,
  kLastMile,
  kHost,
  kOutput,
  kUnreported,  // The subscriber did not report, although its edge worked.
  kUnknown,     // Only from find_current: the gap is too recent for the events that may explain it.
};
inline constexpr std::array kGapCauses{Outcome::kVenue, Outcome::kNetwork, Outcome::kLastMile,
                                       Outcome::kHost,  Outcome::kOutput,  Outcome::kUnreported};

constexpr bool is_gap(Outcome outcome) { return outcome >= Outcome::kVenue; }
// In snake_case.
std::string_view get_outcome_name(Outcome outcome);

struct Finding {
  Outcome outcome = Outcome::kStarting;
  const Event* event = nullptr;  // That explains it, if any.

  bool operator==(const Finding&) const = default;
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
};

class Attribution {
 public:
  // `events` are as for EventIndex.
  Attribution(const NetworkConfig& config, std::span<const Record> events, WallTime now);

  const EventIndex& get_events() const { return events_; }
  Duration get_delay(WallTime time) const { return events_.find_delay(time).value_or(configured_delay_); }
  bool is_region_down(const std::string& region) const { return find_ongoing_outage(region) != nullptr; }
  // `series` are the records of one subscription, by index.
  std::vector<Interval> build_timeline(std::span<const Record> series) const;
  // `record` is the last of a subscription that has not ended.
  Finding find_current(const Record& record) const;
  // True if nothing is known of the time after the end of that record.
  bool is_unreported(const Record& record) const;
  // True if the subscriber fell silent before its feed went off air for more than a restart, which ends the
  // subscription.
  bool has_lapsed(const Record& record) const { return find_lapse_time(record) <= now_; }

 private:
  struct Window {
    WallTime start;
    WallTime end;
    Finding finding;
  };

  std::span<const Event> find_region_outages(const std::string& region) const;
  const Event* find_ongoing_outage(const std::string& region) const;
  WallTime find_removal_time(const Record& record) const;
  bool has_first_packet_time(const Event& off_air) const;
  // The first that contains a moment applies to it.
  std::vector<Window> find_windows(const Record& record, Outcome reported, WallTime start, WallTime end,
                                   bool has_missed_packets) const;
  void add_off_air_windows(const Record& record, Outcome reported, WallTime start, WallTime end,
                           std::vector<Window>& windows) const;
  WallTime find_last_packet_time(const Event& off_air) const;
  bool has_outlasted_silence(const Record& record, const Event& silence) const;
  void add_venue_windows(const Record& record, Outcome reported, WallTime start, bool has_missed_packets,
                         std::vector<Window>& windows) const;
  void add_on_air_windows(const Record& record, std::vector<Window>& windows) const;
  WallTime find_lapse_time(const Record& record) const;
  void add_edge_windows(const Record& record, Outcome reported, WallTime start, std::vector<Window>& windows) const;
  void add_intervals(const Record& record, Outcome reported, WallTime start, WallTime end, bool has_missed_packets,
                     std::vector<Interval>& timeline) const;
  Duration measure_air_time(const std::string& feed, WallTime start, WallTime end) const;
  bool distribute_gap_packets(const Record& record, std::vector<Interval>& timeline) const;

  EventIndex events_;
  Duration configured_delay_;
  WallTime now_;
  std::set<std::string> regions_;
  std::map<std::string, std::vector<Event>> region_outages_;
};

}  // namespace feedrelay
