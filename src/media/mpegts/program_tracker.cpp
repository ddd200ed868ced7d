#include "media/mpegts/program_tracker.h"

// The table headers need psi.h first.
#include <bitstream/mpeg/psi/psi.h>
//
#include <bitstream/mpeg/psi/pat.h>
#include <bitstream/mpeg/psi/pmt.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "media/mpegts/psi_section.h"

namespace feedrelay {
namespace {

constexpr uint8_t kVvcStreamType = 0x33;
// ISO/IEC 13818-1 and DVB reserve the PIDs below this one for tables. ATSC's tables are on the second.
constexpr uint16_t kFirstStreamPid = 0x20;
constexpr uint16_t kAtscTablePid = 0x1ffb;

// A multiplex may list a program that is off air or filtered out. Its video is absent if other programs have had video
// for this long since its PMT, or since its last packet (indicator 1.6 of ETSI TR 101 290).
constexpr Duration kFirstVideoTimeout = 500ms;
constexpr Duration kVideoTimeout = 5s;
// A longer interval without video is a pause of the whole multiplex.
constexpr Duration kMaxVideoClockStep = 100ms;

constexpr uint8_t kRegistrationTag = 0x05;
// Metadata of ISO/IEC 13818-1; VBI data, VBI teletext, teletext and subtitling of ETSI EN 300 468.
constexpr std::array<uint8_t, 5> kDataDescriptorTags{0x26, 0x45, 0x46, 0x56, 0x59};
// The format identifiers of KLV, ID3 and SMPTE ST 2038 ancillary data.
constexpr std::array<std::string_view, 3> kDataFormats{"KLVA", "ID3 ", "VANC"};

bool is_data_descriptor(const uint8_t* descriptor) {
  if (desc_get_tag(descriptor) != kRegistrationTag)
    return std::ranges::count(kDataDescriptorTags, desc_get_tag(descriptor)) > 0;
  return std::ranges::any_of(kDataFormats, [&](std::string_view format) {
    return desc_get_length(descriptor) >= format.size() &&
           std::equal(format.begin(), format.end(), descriptor + DESC_HEADER_SIZE);
  });
}

// `stream` is an entry of a valid PMT. An unknown stream type may be a new or private codec.
bool is_content_stream(uint8_t* stream) {
  const uint8_t type = pmtn_get_streamtype(stream);
  if (type == PMT_STREAMTYPE_PRIVATE_PES) {
    for (uint16_t index = 0; const uint8_t* descriptor = descs_get_desc(pmtn_get_descs(stream), index); ++index) {
      if (is_data_descriptor(descriptor)) return false;
    }
    return true;
  }
  const bool is_data = (type >= PMT_STREAMTYPE_PRIVATE_PSI && type <= PMT_STREAMTYPE_13818_6_D) ||
                       (type >= PMT_STREAMTYPE_SL_14496 && type <= PMT_STREAMTYPE_IPMP_13818_11);
  return !is_data && type != PMT_STREAMTYPE_IPMP && type != PMT_STREAMTYPE_SCTE_35;
}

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

bool ProgramTracker::add_packet(Instant arrival_time, const TsPacket& packet) {
  if (packet.pid == kPatPid) {
    assemble_section(pat_section_, packet, [this](Buffer& section) { read_pat(section); });
    for (auto& [pid, pmt] : pmts_) pmt.follows_pat = false;
    return false;
  }
  if (!packet.payload.empty()) add_video_packet(arrival_time, packet.pid);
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

bool ProgramTracker::is_content_pid(uint16_t pid) const {
  bool has_all_pmts = !programs_.empty();
  bool has_content_stream = false;
  bool is_listed = false;
  for (const Program& program : programs_) {
    has_all_pmts &= program.streams.has_value();
    if (!program.streams) continue;
    for (const ElementaryStream& stream : *program.streams) {
      if (stream.pid == pid && stream.is_content) return true;
      is_listed |= stream.pid == pid;
      has_content_stream |= stream.is_content;
    }
  }
  // The content of a feed without video and audio is its data.
  if (is_listed) return !has_content_stream;
  return !has_all_pmts && pid >= kFirstStreamPid && pid < kAtscTablePid && !is_pmt_pid(pid);
}

void ProgramTracker::add_video_packet(Instant arrival_time, uint16_t pid) {
  bool is_video = false;
  for (Program& program : programs_) {
    if (!program.video || program.video->pid != pid) continue;
    is_video = true;
    program.video_deadline = video_clock_ + kVideoTimeout;
  }
  if (!is_video) return;
  video_clock_ += std::min(arrival_time - std::exchange(video_time_, arrival_time), kMaxVideoClockStep);
  select_video_stream();
}

// If every video is absent, the first one counts.
void ProgramTracker::select_video_stream() {
  video_stream_.reset();
  for (const Program& program : programs_) {
    const bool is_present = program.video && video_clock_ <= program.video_deadline;
    if (is_present || !video_stream_) video_stream_ = program.video;
    if (is_present) return;
  }
}

void ProgramTracker::read_pat(Buffer& section) {
  if (!pat_validate(section.data()) || psi_get_section(section.data()) != 0) return;
  std::map<uint16_t, PmtState> pmts;
  std::vector<Program> previous_programs = std::exchange(programs_, {});
  for (uint8_t index = 0; const uint8_t* program = pat_get_program(section.data(), index); ++index) {
    const uint16_t number = patn_get_program(program);
    const uint16_t pid = patn_get_pid(program);
    if (number == 0) continue;  // The network information table.
    pmts[pid] = pmts_[pid];
    if (std::ranges::count(programs_, number, &Program::number) > 0) continue;
    const auto previous = std::ranges::find(previous_programs, number, &Program::number);
    programs_.push_back(previous != previous_programs.end() ? std::move(*previous) : Program{number});
  }
  pmts_ = std::move(pmts);
  select_video_stream();
}

// Returns whether `section` is a PMT.
bool ProgramTracker::read_pmt(Buffer& section) {
  if (!pmt_validate(section.data())) return false;
  const auto program = std::ranges::find(programs_, pmt_get_program(section.data()), &Program::number);
  if (program == programs_.end()) return true;
  std::vector<ElementaryStream>& streams = program->streams.emplace();
  const std::optional<VideoStream> previous_video = std::exchange(program->video, std::nullopt);
  for (uint8_t index = 0; uint8_t* stream = pmt_get_es(section.data(), index); ++index) {
    streams.push_back({pmtn_get_pid(stream), is_content_stream(stream)});
    const std::optional<VideoCodec> codec = get_video_codec(pmtn_get_streamtype(stream));
    if (codec && !program->video) program->video = {program->number, pmtn_get_pid(stream), *codec};
  }
  if (program->video != previous_video) program->video_deadline = video_clock_ + kFirstVideoTimeout;
  select_video_stream();
  return true;
}

}  // namespace feedrelay
