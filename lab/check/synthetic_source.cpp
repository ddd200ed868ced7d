#include "lab/check/synthetic_source.h"

#include <algorithm>
#include <cmath>

namespace feedrelay::lab {

// Words form an arithmetic progression that depends on the packet: one addition each, and no two packets share any.
void fill_payload(uint64_t seed, size_t feed_index, PacketIndex index, MutableBytes payload) {
  const uint64_t step = mix_bits(mix_bits(mix_bits(seed) + feed_index + 1) + index) | 1;
  uint64_t word = index;
  size_t offset = 0;
  for (; offset + sizeof word <= payload.size(); offset += sizeof word, word += step)
    store_integer(&payload[offset], word);
  std::memcpy(payload.data() + offset, &word, payload.size() - offset);
}

PacketIndex read_payload_index(Bytes payload, PacketIndex next_index) {
  if (payload.size() >= sizeof(PacketIndex)) return load_integer<PacketIndex>(payload.data());
  PacketIndex low_bits = 0;
  std::copy(payload.begin(), payload.end(), reinterpret_cast<uint8_t*>(&low_bits));
  return next_index + ((low_bits - next_index) & ((PacketIndex{1} << (8 * payload.size())) - 1));
}

bool is_packet_intact(const Plan& plan, size_t feed_index, const FeedRecord& record, PacketIndex index,
                      const PacketHeader* header, Bytes payload) {
  const PublishedPacket& packet = record.get_packets()[index];
  if (payload.size() != packet.payload_bytes) return false;
  if (header != nullptr && (header->timestamp != record.get_timestamp(header->epoch, header->sequence, index) ||
                            header->is_keyframe != packet.is_keyframe))
    return false;
  std::array<uint8_t, kMaxPayloadBytes> expected;
  fill_payload(plan.scenario.seed, feed_index, index, {expected.data(), payload.size()});
  return std::equal(payload.begin(), payload.end(), expected.begin());
}

SyntheticSource::SyntheticSource(const Plan& plan, size_t feed_index, FeedRecord& record, EpochId epoch,
                                 Duration start_time)
    : plan_(plan),
      feed_index_(feed_index),
      record_(record),
      random_(plan.make_random("source", (feed_index << 32) + record.get_epochs().size())),
      frame_time_(start_time),
      next_gop_frames_(plan.feeds[feed_index].first_gop_frames),
      next_payload_size_(draw_payload_size()) {
  // Independent encoders don't share a frame clock.
  if (!plan.scenario.feeds.keyframes_aligned) frame_time_ += random_.draw_duration(0s, kFrameInterval);
  record.begin_epoch(epoch, plan.feeds[feed_index].start_sequence);
  for (const PlannedEvent& event : plan.events) {
    // EncoderTap mutes a single publisher's input.
    const size_t min_count = event.action == Action::kMute ? plan.scenario.feeds.publishers_per_feed : 1;
    if (plan.count_targeted_publishers(event, feed_index) >= min_count) events_.push_back(&event);
  }
}

Duration SyntheticSource::get_next_frame_time() const {
  return frame_time_ < plan_.scenario.duration ? frame_time_ : kForever;
}

void SyntheticSource::emit_frame(Duration time, WallTime timestamp, const PublishFunction& publish) {
  if (find_active_event(Action::kMute) != nullptr) return skip_frames(frame_time_ + 1ns);
  bool is_keyframe = frames_until_keyframe_ == 0;
  carried_bytes_ += get_frame_bytes(is_keyframe);
  std::array<uint8_t, kMaxPayloadBytes> buffer;
  // A keyframe has at least one packet; later frames make up for it.
  while (is_keyframe || carried_bytes_ >= static_cast<double>(next_payload_size_)) {
    const MutableBytes payload(buffer.data(), std::exchange(next_payload_size_, draw_payload_size()));
    carried_bytes_ -= static_cast<double>(payload.size());
    fill_payload(plan_.scenario.seed, feed_index_, record_.get_packets().size(), payload);
    record_.append_packet({time, timestamp, static_cast<uint16_t>(payload.size()), is_keyframe});
    publish(payload, std::exchange(is_keyframe, false));
  }
  advance_frame();
}

void SyntheticSource::skip_frames(Duration time) {
  while (frame_time_ < time) {
    // An epoch starts with a keyframe.
    if (record_.get_packets().size() == record_.get_epochs().back().first_index) {
      frame_time_ += kFrameInterval;
    } else {
      advance_frame();
    }
  }
}

void SyntheticSource::advance_frame() {
  if (frames_until_keyframe_ == 0) {
    frames_until_keyframe_ = std::exchange(next_gop_frames_, plan_.feeds[feed_index_].gop_frames);
  }
  --frames_until_keyframe_;
  frame_time_ += kFrameInterval;
}

// Of overlapping events, the latest.
const PlannedEvent* SyntheticSource::find_active_event(Action action) const {
  const auto event = std::find_if(events_.rbegin(), events_.rend(), [&](const PlannedEvent* candidate) {
    return candidate->action == action && candidate->time <= frame_time_ && frame_time_ < candidate->get_end_time();
  });
  return event != events_.rend() ? *event : nullptr;
}

size_t SyntheticSource::draw_payload_size() {
  return static_cast<size_t>(std::llround(plan_.scenario.feeds.payload_bytes.draw_value(random_)));
}

double SyntheticSource::get_frame_bytes(bool is_keyframe) const {
  const PlannedEvent* event = find_active_event(Action::kBitrate);
  const double percent = event != nullptr ? event->percent : 100;
  const PlannedFeed& feed = plan_.feeds[feed_index_];
  const double mean_bytes = feed.bitrate.get_bytes(kFrameInterval) * percent / 100;
  const auto gop_frames = static_cast<double>(feed.gop_frames);
  return mean_bytes * (is_keyframe ? feed.keyframe_ratio : (gop_frames - feed.keyframe_ratio) / (gop_frames - 1));
}

}  // namespace feedrelay::lab
