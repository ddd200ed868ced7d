// Sets the keyframe flag on the packets at which a subscription may start.
//
// In MPEG-TS that is the datagram that holds the last PAT that is followed by its PMT and then a video keyframe.
// Whether a PAT is the last one shows only later, so it and the packets behind it are held, for a bounded time.
// journal/keyframe-marking.md has the reasons.
#pragma once

#include <deque>
#include <optional>

#include "media/common/input_packet.h"
#include "media/mpegts/program_tracker.h"
#include "media/mpegts/ts_framer.h"

namespace feedrelay {

// How much of the network's `delay` holding may take from repair.
Duration get_hold_limit(Duration delay);

class KeyframeMarker {
 public:
  void add_packet(InputPacket packet);
  // Appends to `output`, in order, the packets whose flags are decided or that arrived `hold_limit` before `now`.
  // Returns the deadline of the next call.
  Instant take_packets(Instant now, Duration hold_limit, InputPackets& output);
  // The arrival time of the first packet that take_packets has not returned, or kNever.
  Instant get_first_held_time() const { return held_packets_.empty() ? kNever : held_packets_.front().arrival_time; }
  // The arrival time of the last part of a picture, or kLongAgo.
  Instant get_video_time() const { return video_time_; }
  size_t get_held_count() const { return held_packets_.size(); }
  // `index` counts from the first held packet.
  HeldPacket get_held_packet(size_t index) const;

 private:
  // A datagram with a PAT, or the first datagram of a stream whose PAT has not arrived yet.
  struct Candidate {
    uint64_t datagram_index = 0;
    Instant arrival_time;
    bool has_pat = true;
    size_t picture_count = 0;   // Pictures that started after it.
    Instant pmt_time = kNever;  // Of the first PMT after it.
  };
  // A picture that has started and is not classified yet.
  struct Picture {
    PictureClassifier classifier;
    bool is_random_access = false;
    std::optional<Candidate> candidate;
  };

  void read_packet(Instant arrival_time, const FramedPacket& framed);
  void forget_program();
  void read_pat(Instant arrival_time, uint64_t datagram_index);
  void read_pmt(Instant arrival_time);
  void read_video(Instant arrival_time, const TsPacket& packet, VideoCodec codec);
  void finish_picture(Instant arrival_time, bool is_keyframe);
  void apply_timed_fallback(Instant arrival_time, uint64_t datagram_index);
  Instant predict_pmt_time(Instant pat_time) const;
  bool is_keyframe_expected(const Candidate& candidate) const;
  bool is_undecided(uint64_t datagram_index) const;
  const Candidate* find_candidate(uint64_t datagram_index) const;
  void expire_candidate(Instant now);
  void mark(uint64_t datagram_index);

  TsFramer framer_;
  ProgramTracker programs_;
  std::optional<uint16_t> program_number_;  // Of the last video stream.
  std::deque<InputPacket> held_packets_;
  uint64_t first_held_index_ = 0;
  std::optional<Candidate> last_candidate_;
  std::optional<Candidate> complete_candidate_;  // The last that has its PMT. It may be last_candidate_ too.
  std::optional<Picture> picture_;

  Instant start_time_ = kNever;  // Of the stream, or of its last return from a pause.
  Instant previous_arrival_time_ = kLongAgo;
  Instant pat_time_ = kLongAgo;
  Duration pat_interval_{};
  Instant pmt_time_ = kLongAgo;
  Duration pmt_interval_{};
  bool has_pes_packets_ = false;
  Instant video_time_ = kLongAgo;
  Instant keyframe_time_ = kLongAgo;
  Duration keyframe_interval_{};
  Instant mark_time_ = kLongAgo;
  // Keyframes in a row that were the first picture after a PAT, and whether any was not.
  size_t aligned_keyframe_count_ = 0;
  bool has_unaligned_keyframe_ = false;
};

}  // namespace feedrelay
