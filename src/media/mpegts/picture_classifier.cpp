#include "media/mpegts/picture_classifier.h"

#include <bitstream/itu/h265.h>
#include <bitstream/mpeg/h264.h>
#include <bitstream/mpeg/mp2v.h>
#include <bitstream/mpeg/pes.h>

#include <algorithm>
#include <array>
#include <bit>

namespace feedrelay {
namespace {

constexpr std::array<uint8_t, 3> kStartCode{0, 0, 1};
// Enough for a unit's header and the slice type of a picture's first slice.
constexpr size_t kUnitPrefixBytes = 3;
// Bounds the search for the first slice. Parameter sets and SEI take a few hundred bytes in practice.
constexpr size_t kMaxHeaderBytes = 65536;

// Reads the variable-length payload type or size of an SEI message (H.264 7.3.2.3.1) and advances `bytes`.
size_t read_sei_number(Bytes& bytes) {
  size_t value = 0;
  while (!bytes.empty()) {
    const uint8_t byte = bytes.front();
    bytes = bytes.subspan(1);
    value += byte;
    if (byte != 0xff) break;
  }
  return value;
}

// `escaped` is the body of an SEI unit, which may hold several messages. H.264 and HEVC share their syntax.
bool contains_recovery_point(Bytes escaped) {
  static_assert(H264SEI_RECOVERY_POINT == H265SEI_RECOVERY_POINT);
  Buffer unescaped;
  for (size_t index = 0; index < escaped.size(); ++index) {
    const bool is_escape = index >= 2 && escaped[index] == 3 && escaped[index - 1] == 0 && escaped[index - 2] == 0;
    if (!is_escape) unescaped.push_back(escaped[index]);
  }
  for (Bytes messages = unescaped; !messages.empty();) {
    if (read_sei_number(messages) == H264SEI_RECOVERY_POINT) return true;
    const size_t message_size = read_sei_number(messages);
    messages = messages.subspan(std::min(message_size, messages.size()));
  }
  return false;
}

// A picture's first slice header starts with two Exp-Golomb codes: first_mb_in_slice, which is 0, and slice_type.
bool is_h264_intra_slice(uint8_t first_byte) {
  const auto code = static_cast<uint8_t>(first_byte << 1);
  const int zero_count = std::countl_zero(code);
  if ((first_byte & 0x80) == 0 || zero_count > 3) return false;
  const int slice_type = (code >> (7 - 2 * zero_count)) - 1;
  return slice_type % 5 == 2;
}

}  // namespace

std::optional<bool> PictureClassifier::add_bytes(Bytes bytes) {
  if (is_unreadable()) return std::nullopt;
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  if (!skip_pes_header()) return std::nullopt;
  const Bytes all_bytes = bytes_;
  for (; scan_offset_ + kStartCode.size() + kUnitPrefixBytes <= bytes_.size(); ++scan_offset_) {
    if (!std::equal(kStartCode.begin(), kStartCode.end(), &bytes_[scan_offset_])) continue;
    if (sei_offset_ != 0 && sei_offset_ < scan_offset_) {
      has_recovery_point_ |= contains_recovery_point(all_bytes.first(scan_offset_).subspan(sei_offset_));
    }
    sei_offset_ = 0;
    if (const std::optional<bool> result = read_unit(all_bytes.subspan(scan_offset_ + kStartCode.size())))
      return result;
  }
  return std::nullopt;
}

bool PictureClassifier::is_unreadable() const {
  return codec_ == VideoCodec::kOther || bytes_.size() > kMaxHeaderBytes ||
         (scan_offset_ != 0 && !pes_validate(bytes_.data()));
}

// Returns whether the header's length is known.
bool PictureClassifier::skip_pes_header() {
  if (scan_offset_ == 0 && bytes_.size() >= PES_HEADER_SIZE_NOPTS) {
    scan_offset_ = PES_HEADER_SIZE_NOPTS + pes_get_headerlength(bytes_.data());
  }
  return scan_offset_ != 0;
}

std::optional<bool> PictureClassifier::read_unit(Bytes unit) {
  if (codec_ == VideoCodec::kMpeg2) return read_mpeg2_unit(unit);
  return codec_ == VideoCodec::kH264 ? read_h264_unit(unit) : read_hevc_unit(unit);
}

std::optional<bool> PictureClassifier::read_mpeg2_unit(Bytes unit) {
  has_sequence_parameters_ |= unit[0] == MP2VSEQ_START_CODE;
  if (unit[0] != MP2VPIC_START_CODE) return std::nullopt;
  return has_sequence_parameters_ && mp2vpic_get_codingtype(unit.data() - kStartCode.size()) == MP2VPIC_TYPE_I;
}

std::optional<bool> PictureClassifier::read_h264_unit(Bytes unit) {
  const uint8_t type = h264nalst_get_type(unit[0]);
  has_sequence_parameters_ |= type == H264NAL_TYPE_SPS;
  if (type == H264NAL_TYPE_SEI) sei_offset_ = scan_offset_ + H264SEI_HEADER_SIZE;
  if (type < H264NAL_TYPE_NONIDR || type > H264NAL_TYPE_IDR) return std::nullopt;
  return type == H264NAL_TYPE_IDR ||
         (has_sequence_parameters_ && (has_recovery_point_ || is_h264_intra_slice(unit[1])));
}

std::optional<bool> PictureClassifier::read_hevc_unit(Bytes unit) {
  const uint8_t type = h265nalst_get_type(unit[0]);
  has_sequence_parameters_ |= type == H265NAL_TYPE_SPS;
  if (type == H265NAL_TYPE_PREF_SEI) sei_offset_ = scan_offset_ + H265SEI_HEADER_SIZE;
  if (type >= H265NAL_TYPE_VPS) return std::nullopt;
  const bool is_random_access = type >= H265NAL_TYPE_BLA_W_LP && type <= H265NAL_TYPE_IRAP_VCL23;
  return is_random_access || (has_sequence_parameters_ && has_recovery_point_);
}

}  // namespace feedrelay
