// Measures the loss on an edge's uplink, with probes that pass no subscriber's last mile.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/units.h"
#include "core/wire/codec.h"

namespace feedrelay {

// From an edge to a gateway of its region, with trailing padding.
struct UplinkProbe {
  static constexpr uint8_t kType = kFirstArchiveMessageType - 5;  // Near the end of the admission range.
  uint64_t index = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(index);
  }
};

struct UplinkProbeReply {
  static constexpr uint8_t kType = kFirstArchiveMessageType - 4;
  uint64_t index = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(index);
  }
};

// Loss at most sites looks the same behind a full uplink as behind a policer at each site. But only a full uplink also
// drops what the edge sends to a gateway. A probe counts as lost once a later one is answered, so a gateway that is
// slow or down shows no loss.
class UplinkProber {
 public:
  // Forgets the results, as for another gateway.
  void restart();
  // Returns the probe to send now, if one is due. `demand` is the rate of the edge's streams.
  std::optional<Buffer> create_probe(Instant now, DataRate demand);
  Instant get_deadline() const;
  void receive_reply(const UplinkProbeReply& reply);
  // The lost fraction of the last probes, or 0 if so few were lost that a healthy link could have lost them.
  double get_loss() const;

 private:
  Duration get_interval() const;

  uint64_t next_index_ = 0;
  uint64_t first_index_ = 0;   // Since the restart.
  uint64_t answered_end_ = 0;  // Follows the index of the newest answered probe.
  uint64_t frequent_end_ = 0;  // The probes before this index are sent at the short interval.
  uint32_t loss_history_ = 0;  // Bit i is set if the probe answered_end_ - 1 - i has no reply.
  Instant send_time_ = kLongAgo;
};

}  // namespace feedrelay
