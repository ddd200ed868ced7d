// Tells an outage of an RTP or RIST stream from a restart of its sequence numbers, which 16 bits alone cannot.
#pragma once

#include <optional>

#include "media/common/input_packet.h"

namespace feedrelay {

class OutageEstimator {
 public:
  // Takes the packets in order. Returns how many were lost before this one, if the arrival time and the timestamp have
  // advanced as that many packets did before. Otherwise returns 0. Constant timestamps are ignored.
  uint32_t add_packet(Instant arrival_time, const RtpHeader& header);

 private:
  // What a run of packets has advanced.
  struct Progress {
    double packet_count = 0;
    double tick_count = 0;
    Duration duration{};
  };

  uint32_t estimate_loss(const Progress& step) const;

  std::optional<RtpHeader> previous_header_;
  Instant previous_time_;
  Progress recent_;
  Progress earlier_;
};

}  // namespace feedrelay
