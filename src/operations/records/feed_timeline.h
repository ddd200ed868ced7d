// What a feed's venue did at each moment, by the clocks of its region's gateways, and which of those moments have their
// slots in a subscriber's span. Anchors relate the two, so a span that lacks no packet overlaps no air time.
#pragma once

#include <map>
#include <vector>

#include "operations/records/network_history.h"

namespace feedrelay {

struct Phase {
  enum class Kind : uint8_t {
    kAir,         // Packets were published.
    kPause,       // Between two segments, for at most kEncoderTimeout.
    kUnrecorded,  // Packets may have been published.
    kNoSource,    // The feed had not ended, and no packet is known.
    kOffAir,
  };

  WallTime start;
  WallTime end;
  Kind kind = Kind::kUnrecorded;
  const Event* event = nullptr;
  const Segment* segment = nullptr;  // Of kAir.

  bool may_have_packets() const { return kind < Kind::kNoSource; }
};

class FeedTimeline {
 public:
  struct SpanPhases {
    std::vector<Phase> phases;  // With the times of their slots. They cover the span, and there is at least one.
    Duration slot_offset{};     // From the venue's times to those of the slots.
  };

  FeedTimeline(const NetworkHistory& history, const std::string& feed);

  // The anchors, if any, are those of `start` and `end`.
  SpanPhases find_phases(WallTime start, WallTime end, const std::optional<SpanAnchor>& start_anchor,
                         const std::optional<SpanAnchor>& end_anchor) const;

 private:
  // `previous` or `next` is null at an end of the records.
  void add_break(WallTime start, WallTime end, const Segment* previous, const Segment* next);
  void extend_break(WallTime start, WallTime end);
  std::vector<const Event*> list_events(WallTime start, WallTime end) const;
  Phase::Kind classify_break(const Segment* previous, const Segment* next) const;
  std::optional<WallTime> find_venue_time(const std::optional<SpanAnchor>& anchor) const;

  const NetworkHistory& history_;
  std::string feed_;
  std::vector<Phase> phases_;                                        // Consecutive, and they cover all time.
  std::map<std::pair<EpochId, WallTime>, const Segment*> segments_;  // By epoch and first timestamp.
};

}  // namespace feedrelay
