// A bounds-checked view of one MPEG-TS packet (ISO/IEC 13818-1, 2.4.3).
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/base/bytes.h"

namespace feedrelay {

inline constexpr uint16_t kNullPid = 0x1fff;

inline constexpr size_t kTsPacketBytes = 188;
// Seven packets: the usual payload of a datagram.
inline constexpr size_t kTsDatagramBytes = 7 * kTsPacketBytes;
inline constexpr uint8_t kTsSyncByte = 0x47;
// M2TS has a timestamp before each packet. DVB and ATSC have 16 and 20 parity bytes after it.
inline constexpr size_t kM2tsPacketBytes = 192;
inline constexpr std::array<size_t, 4> kTsPacketSizes{kTsPacketBytes, kM2tsPacketBytes, 204, 208};

struct TsPacket {
  uint16_t pid = 0;
  uint8_t continuity_counter = 0;
  bool is_unit_start = false;
  bool is_scrambled = false;
  bool is_random_access = false;
  bool is_discontinuity = false;
  std::optional<uint64_t> pcr;  // In ticks of 27 MHz.
  Bytes payload;

  // `bytes` has kTsPacketBytes. Returns nothing if the packet is malformed or has its error indicator set.
  static std::optional<TsPacket> parse(Bytes bytes);
};

}  // namespace feedrelay
