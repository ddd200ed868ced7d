// Records when each of a feed's publishers was last heard, standbys too, and whether it had ended by then. A publisher
// is identified by its spool, so a restart replaces the run before it.
#pragma once

#include <map>
#include <string>

#include "operations/records/event_writer.h"
#include "operations/records/record_messages.h"

namespace feedrelay {

class PublisherRoster {
 public:
  explicit PublisherRoster(LedgerEventWriter& writer) : writer_(writer) {}

  // `record` is of EventKind::kPublisherHeard.
  void note_record(const Record& record);
  void record_input(const ClockReading& time, const std::string& feed, const FeedInput& input);
  // When the last of the publishers that were heard after `since` ended, if there are any and all have ended.
  std::optional<WallTime> find_last_end(const std::string& feed, WallTime since) const;
  // Since when a standby or a replaced publisher that had input has not been heard. It may be dead, or be receiving a
  // match.
  std::optional<WallTime> find_lost_publisher(const std::string& feed, WallTime now) const;

 private:
  struct Publisher {
    WallTime heard_time;
    bool has_ended = false;
    bool has_input = false;
  };

  void write_record(const std::string& feed, uint64_t series_id, const Publisher& publisher);

  LedgerEventWriter& writer_;
  std::map<std::string, std::map<uint64_t, Publisher>> publishers_;  // By feed and series.
};

}  // namespace feedrelay
