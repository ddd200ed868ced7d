// Sizes of UDP payloads.
#pragma once

#include "core/wire/packet.h"

namespace feedrelay {

// What an MTU of 1,500 passes over IPv4.
inline constexpr size_t kMaxDatagramBytes = 1472;
// A media datagram with seven MPEG-TS packets. Every healthy path passes it.
inline constexpr size_t kFullDatagramBytes = 1316 + kMediaHeaderBytes + kTagBytes;
// Every path must pass this. IPv4's minimum MTU of 576 does.
inline constexpr size_t kMinPathDatagramBytes = 512;

}  // namespace feedrelay
