// One publisher's copy of the output of an encoder that it shares with another publisher.
#pragma once

#include <functional>

#include "core/base/bytes.h"
#include "lab/check/publication_record.h"

namespace feedrelay::lab {

// If the plan has standbys, adds the whole output of each encoder to the empty `record`. No fault stops an encoder.
PublicationRecord record_shared_encoders(const Plan& plan, PublicationRecord record);

// One instance is one run of the publisher's process. It applies the mute events that target only this publisher.
class EncoderTap {
 public:
  // The packet arrived `age` ago. With `follows_overflow`, the socket's buffer had no room for the one before it.
  using InputFunction = std::function<void(Bytes payload, bool is_keyframe, Duration age, bool follows_overflow)>;

  EncoderTap(const Plan& plan, size_t publisher_index, PublicationRecord& record, Duration start_time);

  // When the next packet arrives, or kForever.
  Duration get_next_time() const;
  // Passes on what has arrived until `time`. After a pause, that is what a socket's buffer would hold.
  void read_packets(Duration time, const InputFunction& add_input);
  // The publisher has stamped `payload` with the true time `stamp_time`.
  void record_stamp(const PacketHeader& header, Bytes payload, Duration stamp_time);

 private:
  bool is_muted(Duration time) const;

  const Plan& plan_;
  size_t publisher_index_;
  size_t feed_index_;
  FeedRecord& record_;
  Duration skew_;  // A packet's arrival minus its time in the record.
  PacketIndex next_index_;
  bool has_overflowed_ = false;
  std::optional<EpochId> stamped_epoch_;
  PacketIndex stamped_end_ = 0;
};

}  // namespace feedrelay::lab
