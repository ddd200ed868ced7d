// The layout of a media datagram's header.
#pragma once

#include <cstddef>
#include <cstdint>

namespace feedrelay {

inline constexpr size_t kMediaFlagsOffset = 2;
inline constexpr size_t kMediaEpochOffset = 3;
inline constexpr size_t kMediaSequenceOffset = 11;
inline constexpr size_t kMediaTimestampOffset = 19;

inline constexpr uint8_t kKeyframeFlag = 1;
inline constexpr uint8_t kParityFlag = 2;

}  // namespace feedrelay
