// Derives the position of a handover that an earlier release has not recorded. A killed publisher's spool can end with
// packets that never left its host, and with which its successor has therefore begun. A standby with a later copy
// can have taken over at a keyframe that had aired.
#pragma once

#include <vector>

#include "archive/replay/replay_packet.h"

namespace feedrelay {

class UnrecordedJoin {
 public:
  // So many of the earlier segment's last packets are compared.
  static constexpr size_t kMaxPacketCount = 1024;

  // Takes those packets, in order.
  void add_earlier_packet(ReplayPacket packet);
  // The sequence numbers of the earlier segment's packets that `run`, the start of the later one, begins with, up
  // to the end of either. Empty if only recurring payloads show that.
  SequenceRange find_overlap(const PacketRun& run) const;

 private:
  std::vector<uint64_t> digests_;
  Sequence end_ = 0;
};

}  // namespace feedrelay
