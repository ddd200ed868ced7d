// Decides from the start of a video PES packet whether a decoder can start at its picture.
#pragma once

#include <optional>

#include "core/base/bytes.h"

namespace feedrelay {

enum class VideoCodec : uint8_t { kMpeg2, kH264, kHevc, kOther };

// A keyframe is an IDR or other random access picture, or an intra picture or recovery point that comes with its
// sequence parameters.
class PictureClassifier {
 public:
  explicit PictureClassifier(VideoCodec codec) : codec_(codec) {}

  // Takes the next bytes of the PES packet, header included. Returns whether the picture is a keyframe, once known.
  std::optional<bool> add_bytes(Bytes bytes);
  // No more bytes will help: the codec is unknown, or no picture starts where one should.
  bool is_unreadable() const;

 private:
  // Each takes the bytes that follow a start code.
  std::optional<bool> read_unit(Bytes unit);
  std::optional<bool> read_mpeg2_unit(Bytes unit);
  std::optional<bool> read_h264_unit(Bytes unit);
  std::optional<bool> read_hevc_unit(Bytes unit);
  bool skip_pes_header();

  VideoCodec codec_;
  Buffer bytes_;
  size_t scan_offset_ = 0;  // 0 until the PES header is complete.
  size_t sei_offset_ = 0;   // Where the body of the current unit starts if it is SEI, otherwise 0.
  bool has_sequence_parameters_ = false;
  bool has_recovery_point_ = false;
};

}  // namespace feedrelay
