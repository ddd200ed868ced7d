// A synthetic encoder: 50 frames a second, with payloads that any process can recompute.
#pragma once

#include <functional>

#include "core/base/bytes.h"
#include "core/wire/packet.h"
#include "lab/check/publication_record.h"

namespace feedrelay::lab {

// The payload's first eight bytes, as far as it has them, are `index`.
void fill_payload(uint64_t seed, size_t feed_index, PacketIndex index, MutableBytes payload);
// The index that `payload` claims. If it is too short to say, the first one from `next_index` on that it may have.
PacketIndex read_payload_index(Bytes payload, PacketIndex next_index);
// Whether `header`, if given, and `payload` equal those of the published packet `index`.
bool is_packet_intact(const Plan& plan, size_t feed_index, const FeedRecord& record, PacketIndex index,
                      const PacketHeader* header, Bytes payload);

// One instance is one epoch. It applies the plan's bitrate and mute events by itself.
class SyntheticSource {
 public:
  using PublishFunction = std::function<void(Bytes payload, bool is_keyframe)>;

  // Begins the epoch in `record`, from the feed's start_sequence. The first frame is a keyframe.
  SyntheticSource(const Plan& plan, size_t feed_index, FeedRecord& record, EpochId epoch, Duration start_time);

  // kForever once the scenario's duration is over.
  Duration get_next_frame_time() const;
  // Records each packet of the next frame and then passes it to `publish`. `timestamp` is what the publisher must
  // stamp them with, and `time` is that instant in true time. Only the first packet of a keyframe is marked.
  void emit_frame(Duration time, WallTime timestamp, const PublishFunction& publish);
  // Discards the frames before `time`, as an encoder does whose publisher was paused.
  void skip_frames(Duration time);

 private:
  void advance_frame();
  const PlannedEvent* find_active_event(Action action) const;
  size_t draw_payload_size();
  double get_frame_bytes(bool is_keyframe) const;

  const Plan& plan_;
  size_t feed_index_;
  FeedRecord& record_;
  Random random_;
  Duration frame_time_;
  size_t frames_until_keyframe_ = 0;
  size_t next_gop_frames_;
  double carried_bytes_ = 0;
  size_t next_payload_size_;
  std::vector<const PlannedEvent*> events_;
};

}  // namespace feedrelay::lab
