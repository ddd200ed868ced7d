// A region keeps as many edges *active* as its load needs. The others are *dormant*: nobody is placed on them, their
// links are not probed, and all of them together send each gateway a constant rate of messages. So a gateway's work
// follows the region's load, and not its size. journal/dormant-edges.md has the measurements.
#pragma once

#include <algorithm>
#include <string_view>

#include "core/base/random.h"
#include "core/config/network_config.h"

namespace feedrelay {

inline constexpr size_t kMinActiveEdgeCount = 64;
// The mean time between two dormant edges' first dials, and between their reports.
inline constexpr Duration kDormantEdgeSpacing = 20ms;
inline constexpr Duration kMinDormantInterval = 1s;
// Half of the idle timeout of a connection between nodes.
inline constexpr Duration kMaxDormantInterval = 1min;

// Edges become active in ascending order of this key. Names that are alike, as in one rack, are far apart in it.
inline uint64_t get_activation_key(std::string_view edge) { return mix_bits(hash_text(edge)); }

// The time in which each dormant edge has had one turn, if a region has `edge_count` edges.
constexpr Duration get_dormant_spread(size_t edge_count) {
  const auto dormant_count = static_cast<int64_t>(edge_count - std::min(edge_count, kMinActiveEdgeCount));
  return std::min(kDormantEdgeSpacing * dormant_count, kMaxDormantInterval);
}

// Between two reports of a dormant edge.
constexpr Duration get_dormant_interval(size_t edge_count) {
  return std::max(get_dormant_spread(edge_count), kMinDormantInterval);
}

size_t count_edges(const NetworkConfig& config, std::string_view region);
// From the start of `node` to its first dial. It is 0 for all but the edges that start dormant.
Duration get_first_dial_delay(const NetworkConfig& config, const NodeConfig& node);

}  // namespace feedrelay
