// How fast a feed follows a change of the network's delay.
#pragma once

namespace feedrelay {

// Releases run this much faster or slower while the delay changes.
inline constexpr double kDelaySlewRate = 0.2;

}  // namespace feedrelay
