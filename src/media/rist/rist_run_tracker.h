// Assigns the packets of RIST senders to their runs. A sender may restart with the same SSRC, and librist would put
// both runs into one flow, and discard what it holds of them.
//
// A route stays in its run while its own packets are continuous, however late it is. After a discontinuity it joins a
// run that can have such a packet, or starts a new one.
#pragma once

#include <map>
#include <memory>

#include "media/rtp/rtp_run_history.h"
#include "platform/udp_socket.h"

namespace feedrelay {

struct RistRunId {
  uint32_t flow_id = 0;
  uint32_t tag = 0;  // 0 for a flow's first run, and random for the others.

  auto operator<=>(const RistRunId&) const = default;
};

class RistRunTracker {
 public:
  // `packet` is RTP or RTCP, of at least kMinRistPacketBytes.
  RistRunId add_packet(Instant now, const Route& route, Bytes packet);

 private:
  struct Run {
    uint32_t tag = 0;
    RtpRunHistory history;
  };
  // Of the route's last RTP packet that was no retransmission.
  struct RoutePosition {
    std::shared_ptr<Run> run;
    Instant time;
    uint16_t sequence = 0;
    uint32_t timestamp = 0;
  };
  struct Flow {
    std::shared_ptr<Run> newest_run = std::make_shared<Run>();
    std::map<Route, RoutePosition> routes;
    Instant packet_time;
    uint64_t packet_count = 0;
  };

  Flow& open_flow(Instant now, uint32_t flow_id);

  std::map<uint32_t, Flow> flows_;
};

}  // namespace feedrelay
