#include "transport/srt/srt_key_schedule.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kAnnouncementInterval = 100ms;
constexpr int kMaxRoundCount = 100;
constexpr int kRoundTripSampleCount = 3;

}  // namespace

std::vector<Buffer> SrtKeySchedule::take_announcements(Instant now) {
  std::vector<Buffer> messages;
  if (now < announcement_time_) return messages;
  announcement_time_ = now + kAnnouncementInterval;
  ++round_count_;
  // gosrt before 0.17 ignores an announcement with the same index as the last one, so each round names both indexes.
  if (current_key_) messages.push_back(encode_announcement(*current_key_));
  if (current_key_ != announced_key_) {
    if (announcement_.empty()) announcement_ = announce_new_key(announced_key_);
    messages.push_back(announcement_);
  }
  if (sample_count_ < kRoundTripSampleCount || !current_key_) {
    probes_.push_back({now, announce_new_key(SrtKeyIndex::kEven)});
    messages.push_back(probes_.back().key_material);
  }
  return messages;
}

std::optional<Duration> SrtKeySchedule::confirm_announcement(Instant arrival_time, Bytes key_material) {
  std::optional<Duration> round_trip;
  const auto probe = std::ranges::find_if(
      probes_, [&](const Probe& sent) { return std::ranges::equal(sent.key_material, key_material); });
  if (probe != probes_.end()) {
    round_trip = std::max<Duration>(arrival_time - probe->time, 0s);
    ++sample_count_;
  } else if (!announcement_.empty() && std::ranges::equal(announcement_, key_material)) {
    current_key_ = announced_key_;
    get_cipher(announced_key_).set_key(keys_.stream_keys[static_cast<size_t>(announced_key_)]);
    announcement_.clear();
    packet_count_ = 0;
  }
  if (current_key_ == announced_key_ && sample_count_ >= kRoundTripSampleCount) {
    probes_.clear();
    announcement_time_ = kNever;
    round_count_ = 0;
  }
  return round_trip;
}

bool SrtKeySchedule::has_failed() const { return round_count_ >= kMaxRoundCount; }

void SrtKeySchedule::count_packets(Instant now, size_t count, bool uses_previous_key) {
  packet_count_ += count;
  if (packet_count_ < refresh_packet_count_ || announcement_time_ != kNever || uses_previous_key) return;
  announced_key_ = announced_key_ == SrtKeyIndex::kEven ? SrtKeyIndex::kOdd : SrtKeyIndex::kEven;
  announcement_time_ = now;
}

Buffer SrtKeySchedule::announce_new_key(SrtKeyIndex index) {
  keys_.replace_key(index);
  return encode_announcement(index);
}

// A libsrt caller that has received no data yet fails to unwrap a message with both keys.
Buffer SrtKeySchedule::encode_announcement(SrtKeyIndex index) const {
  SrtKeys single_key = keys_;
  single_key.stream_keys[1 - static_cast<size_t>(index)].clear();
  return single_key.encode_key_material();
}

}  // namespace feedrelay
