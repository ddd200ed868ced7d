// The digest of a packet's body: SHA-256, truncated to one block.
#pragma once

#include <span>

#include "core/wire/packet.h"

namespace feedrelay {

// Sets digests[i] for each messages[i]. With AVX-512, 16 messages cost as much as 7 that are hashed one by one.
void compute_digests(std::span<const Bytes> messages, Block* digests);

}  // namespace feedrelay
