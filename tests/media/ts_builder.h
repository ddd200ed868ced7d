// Writes small MPEG-TS streams for tests.
#pragma once

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/psi.h>
#include <bitstream/mpeg/ts.h>

#include <algorithm>
#include <optional>

#include "core/wire/ts_packet.h"

namespace feedrelay {

inline constexpr uint16_t kPmtPid = 0x1000;
inline constexpr uint16_t kVideoPid = 0x100;
inline constexpr uint16_t kAudioPid = 0x101;

inline Buffer concatenate(std::initializer_list<Buffer> parts) {
  Buffer result;
  for (const Buffer& part : parts) result.insert(result.end(), part.begin(), part.end());
  return result;
}

struct TsFields {
  uint16_t pid = 0x1fff;
  bool is_unit_start = false;
  bool is_random_access = false;
  std::optional<uint64_t> pcr;
};

// `payload` has at most 176 bytes; the adaptation field fills the rest.
inline Buffer build_ts_packet(const TsFields& fields, Bytes payload = {}) {
  Buffer packet(kTsPacketBytes);
  ts_init(packet.data());
  ts_set_pid(packet.data(), fields.pid);
  ts_set_payload(packet.data());
  if (fields.is_unit_start) ts_set_unitstart(packet.data());
  ts_set_adaptation(packet.data(), static_cast<uint8_t>(kTsPacketBytes - TS_HEADER_SIZE - 1 - payload.size()));
  if (fields.is_random_access) tsaf_set_randomaccess(packet.data());
  if (fields.pcr) {
    tsaf_set_pcr(packet.data(), *fields.pcr / 300);
    tsaf_set_pcrext(packet.data(), static_cast<uint16_t>(*fields.pcr % 300));
  }
  std::copy_backward(payload.begin(), payload.end(), packet.end());
  return packet;
}

// Splits `unit`, a section with its pointer field or a PES packet, over packets of `part_size` payload bytes.
inline Buffer build_ts_unit(uint16_t pid, Bytes unit, bool is_random_access = false, size_t part_size = 176) {
  Buffer stream;
  for (size_t offset = 0; offset < unit.size(); offset += part_size) {
    const Bytes part = unit.subspan(offset, std::min(part_size, unit.size() - offset));
    stream = concatenate({stream, build_ts_packet({pid, offset == 0, offset == 0 && is_random_access}, part)});
  }
  return stream;
}

inline Buffer finish_section(uint16_t pid, Buffer section, size_t part_size) {
  psi_set_current(section.data());
  psi_set_crc(section.data());
  section.resize(PSI_HEADER_SIZE + psi_get_length(section.data()));
  return build_ts_unit(pid, concatenate({{0}, section}), false, part_size);
}

// The PIDs of the second program, and so on, are each this much higher.
inline constexpr uint16_t kProgramPidStep = 0x10;

inline Buffer build_pat(uint16_t program_count = 1) {
  Buffer section(PSI_MAX_SIZE);
  pat_init(section.data());
  pat_set_length(section.data(), program_count * PAT_PROGRAM_SIZE);
  for (uint16_t index = 0; index < program_count; ++index) {
    patn_set_program(&section[PAT_HEADER_SIZE + index * PAT_PROGRAM_SIZE], index + 1);
    patn_set_pid(&section[PAT_HEADER_SIZE + index * PAT_PROGRAM_SIZE], kPmtPid + index * kProgramPidStep);
  }
  return finish_section(0, section, 176);
}

// An audio stream, and a stream of `stream_type` on kVideoPid.
inline Buffer build_pmt(uint8_t stream_type, size_t part_size = 176, uint16_t program_index = 0) {
  const auto pid_offset = static_cast<uint16_t>(program_index * kProgramPidStep);
  Buffer section(PSI_MAX_SIZE);
  pmt_init(section.data());
  pmt_set_length(section.data(), 2 * PMT_ES_SIZE);
  pmt_set_program(section.data(), program_index + 1);
  pmt_set_desclength(section.data(), 0);
  pmtn_set_streamtype(&section[PMT_HEADER_SIZE], PMT_STREAMTYPE_AUDIO_ADTS);
  pmtn_set_pid(&section[PMT_HEADER_SIZE], kAudioPid + pid_offset);
  pmtn_set_streamtype(&section[PMT_HEADER_SIZE + PMT_ES_SIZE], stream_type);
  pmtn_set_pid(&section[PMT_HEADER_SIZE + PMT_ES_SIZE], kVideoPid + pid_offset);
  return finish_section(kPmtPid + pid_offset, section, part_size);
}

// Surrounds each packet of `stream` with the extra bytes of `packet_size`.
inline Buffer extend_ts_packets(Bytes stream, size_t packet_size) {
  Buffer result(stream.size() / kTsPacketBytes * packet_size);
  for (size_t index = 0; index < stream.size() / kTsPacketBytes; ++index) {
    std::copy_n(&stream[index * kTsPacketBytes], kTsPacketBytes,
                &result[index * packet_size + (packet_size == 192 ? 4 : 0)]);
  }
  return result;
}

// A PES packet of `units`, each of which gets a start code.
inline Buffer build_pes(std::initializer_list<Buffer> units) {
  Buffer pes{0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0};
  for (const Buffer& unit : units) pes = concatenate({pes, {0, 0, 1}, unit});
  return pes;
}

inline const Buffer kH264Sps{0x67, 0x64, 0x10, 0x28};
inline const Buffer kH264IdrSlice{0x65, 0x88, 0x84};
inline const Buffer kH264IntraSlice{0x41, 0x88, 0x84};
inline const Buffer kH264PredictedSlice{0x41, 0x9a, 0x24};

}  // namespace feedrelay
