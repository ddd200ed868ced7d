// A feed whose publisher's clock equals the local one, for tests of code that reads feeds.
#pragma once

#include "core/feed/feed.h"

namespace feedrelay {

inline constexpr FeedParameters kTestFeedParameters{1s, DataRate::from_mbps(10)};

inline PacketRef make_test_packet(EpochId epoch, Sequence sequence, Duration timestamp, bool is_keyframe = false,
                                  size_t payload_bytes = 8) {
  return Packet::seal({epoch, sequence, WallTime{timestamp}, is_keyframe}, Buffer(payload_bytes), MediaKey{});
}

// Says that `epoch` had published up to `published_end` at the time `heartbeat`, and supplies the keys around then.
inline void merge_test_heartbeat(Feed& feed, EpochId epoch, Duration heartbeat, Sequence published_end) {
  const uint64_t generation = get_key_generation(WallTime{heartbeat});
  feed.merge_epoch(Instant{heartbeat},
                   {.id = epoch,
                    .published_end = published_end,
                    .heartbeat = WallTime{heartbeat},
                    .keys = {{generation}, {generation + 1}}},
                   true);
}

}  // namespace feedrelay
