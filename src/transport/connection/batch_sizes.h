// How many packets one send and one batch take.
#pragma once

#include <cstddef>

namespace feedrelay {

// The most packets that one UDP GSO send can take at 1,316 bytes of payload, leaving room for a tag list and a
// progress message.
inline constexpr size_t kPacketsPerSend = 47;
// A second send to the same peer finds its state in the CPU cache. journal/batch-size.md compares the sizes.
inline constexpr size_t kMaxBatchPackets = 2 * kPacketsPerSend;
// A tick of an edge, to a subscriber whose path has passed the BurstProbe.
inline constexpr size_t kMaxBurstPackets = 8 * kPacketsPerSend;
inline constexpr double kFullPacketBytes = 1387;

}  // namespace feedrelay
