// Reassembles the sections of MPEG-TS tables from their packets.
#pragma once

#include <bitstream/mpeg/psi/psi.h>

#include "core/wire/ts_packet.h"

namespace feedrelay {

// libbitstream follows 12-bit lengths before it checks them, so a section is read from a buffer with room for any.
inline constexpr size_t kSectionBufferBytes = size_t{3} * 4096;
// In the position of a table ID, it ends the sections of a packet.
inline constexpr uint8_t kStuffingByte = 0xff;

// Appends `bytes` to `section`. If that completes it, calls `read_section` when it is valid and current, and clears it.
// Returns the bytes after the section.
template <class Reader>
Bytes extend_section(Buffer& section, Bytes bytes, const Reader& read_section) {
  section.insert(section.end(), bytes.begin(), bytes.end());
  if (section.size() < PSI_HEADER_SIZE) return {};
  const size_t length = psi_get_length(section.data());
  if (length <= PSI_MAX_SIZE && section.size() < PSI_HEADER_SIZE + length) return {};
  const Bytes rest = length <= PSI_MAX_SIZE ? bytes.last(section.size() - PSI_HEADER_SIZE - length) : Bytes();
  section.resize(kSectionBufferBytes);
  const uint8_t* data = section.data();
  if (length <= PSI_MAX_SIZE && psi_get_syntax(data) && psi_validate(data) && psi_check_crc(data) &&
      psi_get_current(data)) {
    read_section(section);
  }
  section.clear();
  return rest;
}

template <class Reader>
void assemble_section(Buffer& section, const TsPacket& packet, const Reader& read_section) {
  if (!packet.is_unit_start) {
    if (!section.empty()) extend_section(section, packet.payload, read_section);
    return;
  }
  if (packet.payload.empty() || packet.payload[0] >= packet.payload.size()) return;
  const size_t pointer_field = packet.payload[0];
  if (!section.empty()) extend_section(section, packet.payload.subspan(1, pointer_field), read_section);
  section.clear();
  for (Bytes bytes = packet.payload.subspan(1 + pointer_field); !bytes.empty() && bytes[0] != kStuffingByte;)
    bytes = extend_section(section, bytes, read_section);
}

}  // namespace feedrelay
