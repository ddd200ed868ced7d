// The bits of SoftwareVersion::capabilities. A released bit keeps its meaning.
#pragma once

#include <cstdint>

namespace feedrelay {

// As a subscriber, it derives its failure timeout from the interval of an edge that sends at every second tick.
inline constexpr uint64_t kDoubleTickCapability = 1 << 0;

inline constexpr uint64_t kOwnCapabilities = kDoubleTickCapability;

}  // namespace feedrelay
