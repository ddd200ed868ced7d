#include "lab/check/encoder_tap.h"

#include <algorithm>

#include "lab/check/synthetic_source.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kMaxSkew = 5ms;
constexpr Duration kSocketBufferTime = 1s;

// The record's time is halfway between the two arrivals.
Duration draw_skew(const Plan& plan, size_t publisher_index) {
  const size_t feed_index = plan.get_publisher_feed(publisher_index);
  const Duration skew = plan.make_random("publisher skew", feed_index).draw_duration(-kMaxSkew, kMaxSkew) / 2;
  return publisher_index == feed_index ? skew : -skew;
}

}  // namespace

PublicationRecord record_shared_encoders(const Plan& plan, PublicationRecord record) {
  for (size_t index = 0; plan.has_standbys() && index < plan.scenario.feeds.count; ++index) {
    SyntheticSource source(plan, index, record.get_feed(index), EpochId{}, {});
    while (source.get_next_frame_time() != kForever)
      source.emit_frame(source.get_next_frame_time(), {}, [](Bytes, bool) {});
  }
  return record;
}

EncoderTap::EncoderTap(const Plan& plan, size_t publisher_index, PublicationRecord& record, Duration start_time)
    : plan_(plan),
      publisher_index_(publisher_index),
      feed_index_(plan.get_publisher_feed(publisher_index)),
      record_(record.get_feed(feed_index_)),
      skew_(draw_skew(plan, publisher_index)),
      next_index_(record_.find_first_index(start_time - skew_)) {}

Duration EncoderTap::get_next_time() const {
  const std::span packets = record_.get_packets();
  return next_index_ < packets.size() ? packets[next_index_].time + skew_ : kForever;
}

bool EncoderTap::is_muted(Duration time) const {
  return std::ranges::any_of(plan_.events, [&](const PlannedEvent& event) {
    return event.action == Action::kMute && event.target.publisher_index && event.targets_publisher(publisher_index_) &&
           event.time <= time && time < event.get_end_time();
  });
}

void EncoderTap::read_packets(Duration time, const InputFunction& add_input) {
  std::array<uint8_t, kMaxPayloadBytes> buffer;
  for (const Duration first_time = get_next_time(); get_next_time() <= time; ++next_index_) {
    const PublishedPacket& packet = record_.get_packets()[next_index_];
    if (is_muted(packet.time)) continue;
    if (get_next_time() > first_time + kSocketBufferTime) {
      has_overflowed_ = true;
      continue;
    }
    const MutableBytes payload(buffer.data(), packet.payload_bytes);
    fill_payload(plan_.scenario.seed, feed_index_, next_index_, payload);
    add_input(payload, packet.is_keyframe, time - get_next_time(), std::exchange(has_overflowed_, false));
  }
}

void EncoderTap::record_stamp(const PacketHeader& header, Bytes payload, Duration stamp_time) {
  // A short payload holds only the low bits of its index.
  const PacketIndex frame_begin = record_.find_first_index(stamp_time - skew_ - kFrameInterval / 2);
  if (std::exchange(stamped_epoch_, header.epoch) != header.epoch) stamped_end_ = 0;
  const PacketIndex index = read_payload_index(payload, std::max(frame_begin, stamped_end_));
  stamped_end_ = index + 1;
  record_.add_stamp(publisher_index_ / plan_.scenario.feeds.count, header, index);
}

}  // namespace feedrelay::lab
