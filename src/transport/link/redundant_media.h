// Recognizes duplicate and expired media datagrams by their header, so that a node that lags does not hash them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "core/feed/feed.h"
#include "core/wire/datagram.h"

namespace feedrelay {

struct FilteredMedia {
  std::span<const Datagram> kept;  // Valid until this thread's next call.
  uint64_t dropped_wire_bytes = 0;
};

// Headers are not authenticated, so a dropped datagram changes nothing but counters. The last one is always kept: its
// tag shows that the peer is alive.
FilteredMedia drop_redundant_media(Instant now, std::span<const Datagram> datagrams,
                                   const absl::flat_hash_map<EpochId, Feed*>& feeds_by_epoch);

}  // namespace feedrelay
