#include "media/mpegts/ts_checker.h"

#include <bitstream/mpeg/psi.h>
#include <bitstream/mpeg/ts.h>

#include <algorithm>
#include <utility>

#include "media/mpegts/program_tracker.h"
#include "media/mpegts/psi_section.h"
#include "media/mpegts/ts_framer.h"

namespace feedrelay {
namespace {

constexpr size_t kSyncByteCount = 5;
// Other data has five sync bytes in a row about once a day.
constexpr size_t kFirstSyncByteCount = 10;
constexpr Duration kMaxTableInterval = 500ms;
// The longest that the report allows for video and audio.
constexpr Duration kMaxMediaInterval = 5s;
// What arrives after a longer pause is a new stream.
constexpr Duration kMaxPause = 5s;

// Data, subtitles and audio of a special type, such as a description, may pause for any time.
bool is_continuous_media(uint8_t* stream) {
  const uint8_t type = pmtn_get_streamtype(stream);
  bool is_media = get_video_codec(type) || type == PMT_STREAMTYPE_AUDIO_MPEG1 || type == PMT_STREAMTYPE_AUDIO_MPEG2 ||
                  type == PMT_STREAMTYPE_AUDIO_ADTS || type == PMT_STREAMTYPE_AUDIO_LATM ||
                  type == PMT_STREAMTYPE_ATSC_A52;
  constexpr uint8_t kLanguageTag = 0x0a;
  constexpr size_t kAudioTypeOffset = 5;
  constexpr std::array<uint8_t, 4> kDvbAudioTags{0x6a, 0x7a, 0x7b, 0x7c};  // AC-3, E-AC-3, DTS and AAC.
  for (uint16_t index = 0; const uint8_t* descriptor = descs_get_desc(pmtn_get_descs(stream), index); ++index) {
    const uint8_t tag = desc_get_tag(descriptor);
    if (tag == kLanguageTag && desc_get_length(descriptor) >= 4 && descriptor[kAudioTypeOffset] > 0) return false;
    is_media |= type == PMT_STREAMTYPE_PRIVATE_PES && std::ranges::count(kDvbAudioTags, tag) > 0;
  }
  return is_media;
}

std::optional<uint8_t> find_table_id(const TsPacket& packet) {
  if (!packet.is_unit_start || packet.payload.empty() || size_t{packet.payload[0]} + 1 >= packet.payload.size())
    return std::nullopt;
  const uint8_t table_id = packet.payload[size_t{packet.payload[0]} + 1];
  return table_id == 0xff ? std::nullopt : std::optional(table_id);  // Stuffing.
}

}  // namespace

void TsChecker::add_datagram(Instant arrival_time, Bytes datagram) {
  if (arrival_time - std::exchange(now_, arrival_time) > kMaxPause) stream_ = {};
  Buffer& bytes = stream_.bytes;
  bytes.insert(bytes.end(), datagram.begin(), datagram.end());
  if (stream_.packet_size != 0) check_deadlines();
  size_t offset = 0;
  while (true) {
    if (stream_.packet_size == 0) offset = acquire_sync(offset);
    if (stream_.packet_size == 0 || offset + stream_.packet_size > bytes.size()) break;
    const bool is_bad = bytes[offset] != kTsSyncByte;
    if (is_bad) count_error(TsIndicator::kSyncByte);
    if (std::exchange(stream_.has_bad_sync_byte, is_bad) && is_bad) {
      count_error(TsIndicator::kSyncLoss);
      stream_.packet_size = 0;
      continue;
    }
    check_packet(Bytes(bytes).subspan(offset, kTsPacketBytes));
    offset += stream_.packet_size;
  }
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(offset));
}

// Sets the packet size, and returns the offset of the first sync byte. Otherwise returns how far it has searched.
size_t TsChecker::acquire_sync(size_t offset) {
  const Buffer& bytes = stream_.bytes;
  const size_t count = stream_.was_synchronized ? kSyncByteCount : kFirstSyncByteCount;
  const Bytes head = Bytes(bytes).first(bytes.size() - std::min(bytes.size(), (count - 1) * kTsPacketSizes.back()));
  if (offset >= head.size()) return offset;
  for (offset = find_sync_byte(head, offset); offset < head.size(); offset = find_sync_byte(head, offset + 1)) {
    for (const size_t size : kTsPacketSizes) {
      size_t index = 1;
      while (index < count && bytes[offset + index * size] == kTsSyncByte) ++index;
      if (index < count) continue;
      stream_ = {std::move(stream_.bytes), size, true};
      stream_.pat_deadline = now_ + kMaxTableInterval;
      return offset;
    }
  }
  return offset;
}

// A packet that cannot be parsed is lost to a decoder, so the next one of its PID has a continuity error.
void TsChecker::check_packet(Bytes bytes) {
  const std::optional<TsPacket> packet = TsPacket::parse(bytes);
  if (!packet || packet->pid == kNullPid) return;
  check_continuity(bytes, *packet);
  check_tables(*packet);
  if (const auto media = stream_.media_deadlines.find(packet->pid); media != stream_.media_deadlines.end())
    media->second = now_ + kMaxMediaInterval;
}

// ISO/IEC 13818-1, 2.4.3.3: only a payload advances the counter, and a packet may be sent twice.
void TsChecker::check_continuity(Bytes bytes, const TsPacket& packet) {
  const uint8_t counter = ts_get_cc(bytes.data());
  const auto [entry, is_new] = stream_.continuities.try_emplace(packet.pid);
  const Continuity previous = entry->second;
  const bool has_payload = ts_has_payload(bytes.data());
  const bool is_same = !is_new && counter == previous.counter;
  entry->second = {counter, is_same && has_payload && !packet.is_discontinuity};
  if (is_new || packet.is_discontinuity) return;
  const bool is_valid =
      is_same ? !has_payload || !previous.is_repeated : has_payload && counter == (previous.counter + 1) % 16;
  if (!is_valid) count_error(TsIndicator::kContinuity);
}

void TsChecker::check_tables(const TsPacket& packet) {
  if (packet.pid == kPatPid) {
    if (packet.is_scrambled || find_table_id(packet).value_or(PAT_TABLE_ID) != PAT_TABLE_ID)
      count_error(TsIndicator::kPat);
    if (!packet.is_scrambled)
      assemble_section(stream_.pat_section, packet, [this](Buffer& section) { read_pat(section); });
  } else if (const auto pmt = stream_.pmts.find(packet.pid); pmt != stream_.pmts.end()) {
    if (packet.is_scrambled) return count_error(TsIndicator::kPmt);
    assemble_section(pmt->second.section, packet, [&](Buffer& section) { read_pmt(pmt->second, section); });
  }
}

void TsChecker::read_pat(Buffer& section) {
  if (!pat_validate(section.data())) return;
  stream_.pat_deadline = now_ + kMaxTableInterval;
  std::map<uint16_t, uint16_t> pids;
  for (uint8_t index = 0; const uint8_t* program = pat_get_program(section.data(), index); ++index) {
    // Number 0 is the network information.
    if (patn_get_program(program) != 0) pids[patn_get_program(program)] = patn_get_pid(program);
  }
  auto& sections = stream_.pmt_pids;
  sections[psi_get_section(section.data())] = std::move(pids);
  sections.erase(sections.upper_bound(psi_get_lastsection(section.data())), sections.end());
  std::map<uint16_t, Pmt> pmts;
  for (const auto& [number, section_pids] : sections) {
    for (const auto& [program_number, pid] : section_pids) {
      if (auto known = stream_.pmts.extract(pid)) pmts.insert(std::move(known));
      pmts.try_emplace(pid, Pmt{now_ + kMaxTableInterval});
    }
  }
  stream_.pmts = std::move(pmts);
  update_media_pids();
}

void TsChecker::read_pmt(Pmt& pmt, Buffer& section) {
  if (!pmt_validate(section.data())) return;
  pmt.deadline = now_ + kMaxTableInterval;
  std::set<uint16_t> pids;
  for (uint8_t index = 0; uint8_t* stream = pmt_get_es(section.data(), index); ++index) {
    if (is_continuous_media(stream)) pids.insert(pmtn_get_pid(stream));
  }
  if (std::exchange(pmt.media_pids[pmt_get_program(section.data())], pids) != pids) update_media_pids();
}

void TsChecker::update_media_pids() {
  const std::map<uint16_t, Instant> known = std::exchange(stream_.media_deadlines, {});
  // A PMT's PID may stay while its program leaves the PAT.
  for (const auto& [number, section_pids] : stream_.pmt_pids) {
    for (const auto& [program_number, pmt_pid] : section_pids) {
      for (const uint16_t pid : stream_.pmts.at(pmt_pid).media_pids[program_number])
        stream_.media_deadlines[pid] = known.contains(pid) ? known.at(pid) : now_ + kMaxMediaInterval;
    }
  }
}

// What stays away is counted once per interval.
void TsChecker::check_deadlines() {
  const auto check_deadline = [this](Instant& deadline, Duration interval, TsIndicator indicator) {
    if (now_ <= deadline) return;
    deadline = now_ + interval;
    count_error(indicator);
  };
  check_deadline(stream_.pat_deadline, kMaxTableInterval, TsIndicator::kPat);
  for (auto& [pid, pmt] : stream_.pmts) check_deadline(pmt.deadline, kMaxTableInterval, TsIndicator::kPmt);
  for (auto& [pid, deadline] : stream_.media_deadlines) check_deadline(deadline, kMaxMediaInterval, TsIndicator::kPid);
}

}  // namespace feedrelay
