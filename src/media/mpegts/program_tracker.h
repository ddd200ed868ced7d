// Follows the PAT and the PMTs of an MPEG-TS stream to find its video stream.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/base/units.h"
#include "core/wire/ts_packet.h"
#include "media/mpegts/picture_classifier.h"

namespace feedrelay {

inline constexpr uint16_t kPatPid = 0;

bool starts_pat(const TsPacket& packet);
// Returns nothing for a stream type of a PMT that is not video.
std::optional<VideoCodec> get_video_codec(uint8_t stream_type);

struct VideoStream {
  uint16_t program_number = 0;
  uint16_t pid = 0;
  VideoCodec codec = VideoCodec::kH264;

  bool operator==(const VideoStream&) const = default;
};

class ProgramTracker {
 public:
  // Returns whether `packet` completes a PMT that started after the last PAT, and that is the video's if there is any.
  bool add_packet(Instant arrival_time, const TsPacket& packet);

  // Of several programs with video, the first in the PAT whose PMT has arrived and whose video is not absent.
  const std::optional<VideoStream>& get_video_stream() const { return video_stream_; }
  // Every program's PMT has arrived, and none has a known video stream type.
  bool is_without_video() const;
  bool is_pmt_pid(uint16_t pid) const { return pmts_.contains(pid); }
  // Whether `pid` may carry video or audio, and not tables, subtitles or metadata. While a PMT is missing, so may every
  // unlisted PID that no standard reserves for tables.
  bool is_content_pid(uint16_t pid) const;

 private:
  struct PmtState {
    Buffer section;
    bool has_arrived = false;
    bool follows_pat = false;  // The section started after the last PAT had ended.
  };
  struct ElementaryStream {
    uint16_t pid = 0;
    bool is_content = false;
  };

  struct Program {
    uint16_t number = 0;
    std::optional<std::vector<ElementaryStream>> streams;  // Empty until its PMT has arrived.
    std::optional<VideoStream> video;
    Duration video_deadline{};  // The value of video_clock_ after which its video counts as absent.
  };

  void add_video_packet(Instant arrival_time, uint16_t pid);
  void select_video_stream();
  void read_pat(Buffer& section);
  bool add_pmt_packet(PmtState& pmt, const TsPacket& packet);
  bool read_pmt(Buffer& section);

  Buffer pat_section_;
  std::map<uint16_t, PmtState> pmts_;  // By PID.
  std::vector<Program> programs_;      // In the order of the PAT.
  Duration video_clock_{};  // Advances only while some program has video, so a pause of all makes none absent.
  Instant video_time_ = kLongAgo;
  std::optional<VideoStream> video_stream_;
};

}  // namespace feedrelay
