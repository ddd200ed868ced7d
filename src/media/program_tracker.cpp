#include "media/program_tracker.h"

// The table headers need psi.h first.
#include <bitstream/mpeg/psi/psi.h>
//
#include <bitstream/mpeg/psi/pat.h>
#include <bitstream/mpeg/psi/pmt.h>

#include <algorithm>

#include "media/psi_section.h"

namespace feedrelay {
namespace {

constexpr uint8_t kVvcStreamType = 0x33;

}  // namespace

std::optional<VideoCodec> get_video_codec(uint8_t stream_type) {
  switch (stream_type) {
    case PMT_STREAMTYPE_VIDEO_MPEG1:
    case PMT_STREAMTYPE_VIDEO_MPEG2:
      return VideoCodec::kMpeg2;
    case PMT_STREAMTYPE_VIDEO_AVC:
      return VideoCodec::kH264;
    case PMT_STREAMTYPE_VIDEO_HEVC:
      return VideoCodec::kHevc;
    case PMT_STREAMTYPE_VIDEO_MPEG4:
    case PMT_STREAMTYPE_VIDEO_AVS:
    case kVvcStreamType:
      return VideoCodec::kOther;
    default:
      return std::nullopt;
  }
}

bool starts_pat(const TsPacket& packet) {
  if (packet.pid != kPatPid || !packet.is_unit_start || packet.payload.empty()) return false;
  const size_t offset = 1 + size_t{packet.payload[0]};
  if (offset + PSI_HEADER_SIZE > packet.payload.size()) return false;
  return psi_get_tableid(&packet.payload[offset]) == PAT_TABLE_ID && psi_get_syntax(&packet.payload[offset]);
}

bool ProgramTracker::add_packet(const TsPacket& packet) {
  if (packet.pid == kPatPid) {
    assemble_section(pat_section_, packet, [this](Buffer& section) { read_pat(section); });
    for (auto& [pid, pmt] : pmts_) pmt.follows_pat = false;
    return false;
  }
  const auto entry = pmts_.find(packet.pid);
  return entry != pmts_.end() && add_pmt_packet(entry->second, packet);
}

bool ProgramTracker::add_pmt_packet(PmtState& pmt, const TsPacket& packet) {
  bool is_complete = false;
  const bool starts_after_pat = packet.is_unit_start && pat_section_.empty();
  // Otherwise the packet may first end a section that started earlier.
  if (pmt.section.empty()) pmt.follows_pat = starts_after_pat;
  assemble_section(pmt.section, packet, [&](Buffer& section) {
    const bool follows_pat = pmt.follows_pat;
    if (packet.is_unit_start) pmt.follows_pat = starts_after_pat;
    if (!read_pmt(section)) return;
    pmt.has_arrived = true;
    const bool is_relevant = !video_stream_ || video_stream_->program_number == pmt_get_program(section.data());
    is_complete |= follows_pat && is_relevant;
  });
  if (packet.is_unit_start) pmt.follows_pat = starts_after_pat;
  return is_complete;
}

bool ProgramTracker::is_without_video() const {
  return !video_stream_ && !pmts_.empty() &&
         std::all_of(pmts_.begin(), pmts_.end(), [](const auto& entry) { return entry.second.has_arrived; });
}

void ProgramTracker::read_pat(Buffer& section) {
  if (!pat_validate(section.data()) || psi_get_section(section.data()) != 0) return;
  std::map<uint16_t, PmtState> pmts;
  bool has_video_program = false;
  for (uint8_t index = 0; const uint8_t* program = pat_get_program(section.data(), index); ++index) {
    const uint16_t program_number = patn_get_program(program);
    const uint16_t pid = patn_get_pid(program);
    if (program_number == 0) continue;  // The network information table.
    pmts[pid] = pmts_[pid];
    has_video_program |= video_stream_ && video_stream_->program_number == program_number;
  }
  pmts_ = std::move(pmts);
  if (!has_video_program) video_stream_.reset();
}

// Returns whether `section` is a PMT.
bool ProgramTracker::read_pmt(Buffer& section) {
  if (!pmt_validate(section.data())) return false;
  const uint16_t program_number = pmt_get_program(section.data());
  if (video_stream_ && video_stream_->program_number != program_number) return true;
  video_stream_.reset();
  for (uint8_t index = 0; const uint8_t* stream = pmt_get_es(section.data(), index); ++index) {
    if (const std::optional<VideoCodec> codec = get_video_codec(pmtn_get_streamtype(stream))) {
      video_stream_ = {program_number, pmtn_get_pid(stream), *codec};
      break;
    }
  }
  return true;
}

}  // namespace feedrelay
