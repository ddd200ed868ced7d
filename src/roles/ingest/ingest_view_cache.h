// A gateway's copy of the ingests' views of feeds with a standby. An ingest that restarts gets its view back from it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "roles/protocol/publish_messages.h"

namespace feedrelay {

class IngestViewCache {
 public:
  // A report without an active publisher changes nothing, because its ingest may have restarted.
  void add_report(Instant now, const IngestReport& report, Duration delay);
  // The last view of the same ingest and feed as `query`, with times on the clock of `query.send_time`.
  std::optional<PublisherView> find_view(Instant now, const IngestReport& query) const;

 private:
  struct Entry {
    PublisherView view;  // With local times.
    Instant expiry_time;
  };

  std::map<std::pair<std::string, std::string>, Entry> entries_;  // By ingest and feed.
};

}  // namespace feedrelay
