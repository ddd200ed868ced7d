// The hash of a feed's name, and the order of edges that follows from it.
#pragma once

#include <cstdint>
#include <string_view>

#include "core/base/random.h"

namespace feedrelay {

// A collision only misleads placement.
using FeedKey = uint32_t;
inline FeedKey get_feed_key(std::string_view feed) { return static_cast<FeedKey>(hash_text(feed)); }

// Placement opens `feed` on the edges in ascending order of this key.
inline uint64_t get_edge_order_key(std::string_view edge, FeedKey feed) { return hash_text(edge, feed); }

}  // namespace feedrelay
