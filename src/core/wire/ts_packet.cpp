#include "core/wire/ts_packet.h"

#include <bitstream/mpeg/ts.h>

#include "core/base/error.h"

namespace feedrelay {

std::optional<TsPacket> TsPacket::parse(Bytes bytes) {
  FEEDRELAY_CHECK(bytes.size() == kTsPacketBytes);
  const uint8_t* data = bytes.data();
  if (!ts_validate(data) || ts_get_transporterror(data)) return std::nullopt;
  TsPacket packet{.pid = ts_get_pid(data),
                  .continuity_counter = ts_get_cc(data),
                  .is_unit_start = ts_get_unitstart(data),
                  .is_scrambled = ts_get_scrambling(data) != 0};
  size_t header_size = TS_HEADER_SIZE;
  if (ts_has_adaptation(data)) {
    header_size += 1 + ts_get_adaptation(data);
    if (header_size > kTsPacketBytes) return std::nullopt;
  }
  if (header_size >= TS_HEADER_SIZE_AF) {
    packet.is_random_access = tsaf_has_randomaccess(data);
    packet.is_discontinuity = tsaf_has_discontinuity(data);
  }
  if (header_size >= TS_HEADER_SIZE_PCR && tsaf_has_pcr(data)) {
    packet.pcr = tsaf_get_pcr(data) * 300 + tsaf_get_pcrext(data);
  }
  if (ts_has_payload(data)) packet.payload = bytes.subspan(header_size);
  return packet;
}

}  // namespace feedrelay
