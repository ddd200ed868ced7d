// Decides which feeds a gateway or an ingest serves when it lacks the capacity for all.
#pragma once

#include <map>
#include <span>
#include <string>

#include "control/admission/edge/load_shedder.h"
#include "core/feed/feed.h"

namespace feedrelay {

// A feed with a demand for media.
struct FeedLoad {
  std::string name;
  DataRate bitrate;
  Demand demand;
  std::optional<double> payload_bytes{};  // The mean of its packets.
  bool is_off_air = false;
};

// Each feed counts as one subscription of a LoadShedder, with the rank of the best one behind it. A feed that is shed
// says so in its offer, so that its peers move to a sibling with room, and its subscribers know the reason of a gap. It
// is suspended only once the node has no more slack to spend. A feed that is off the air costs nothing.
class FeedShedder {
 public:
  struct State {
    Shortage shortage = Shortage::kNone;
    bool is_suspended = false;
  };
  using States = std::map<std::string, State>;

  // False while update would have no effect.
  bool needs_update(const WorkerLoad& load) const { return load.is_overloaded() || !entries_.empty(); }
  // Call it a few times a second.
  void update(Instant now, WorkerLoad load, std::span<const FeedLoad> feeds);
  // Of the feeds that are shed.
  States get_states() const;

 private:
  struct Entry {
    LoadShedder::Key key;
    State state;
    bool is_off_air = false;
  };

  LoadShedder shedder_{false};
  std::map<std::string, Entry> entries_;  // Empty while no feed is shed.
};

}  // namespace feedrelay
