// Only datagrams of one size share a UDP GSO send. A batch of mixed sizes is therefore packed into bundles of a few
// sizes. journal/connections.md has the format.
#pragma once

#include <vector>

#include "core/wire/datagram.h"

namespace feedrelay {

// True if bundles would save most of the sends that `datagrams` take.
bool has_mixed_sizes(std::span<const Datagram> datagrams);

// Replaces the media datagrams in `datagrams` by bundles, in another order, and returns the new count. No bundle is
// larger than the largest datagram within `datagram_limit`. The bundles are valid until this thread's next call.
// `has_spare_capacity` permits more padding, and so fewer sizes.
size_t bundle_datagrams(size_t datagram_limit, bool has_spare_capacity, std::span<Datagram> datagrams);

// Returns `datagrams` if none is a bundle. Otherwise fills `storage`, with each well-formed bundle replaced by its
// media datagrams, and each run of those sorted by sequence number. Bundles are not authenticated; their contents are.
std::span<const Datagram> unbundle_datagrams(std::span<const Datagram> datagrams, std::vector<Datagram>& storage);

}  // namespace feedrelay
