#include "media/mpegts/keyframe_marker.h"

#include <bitstream/mpeg/pes.h>

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// The longest interval between PATs that ETSI TR 101 290 allows.
constexpr Duration kMaxPatInterval = 500ms;
// Between start points in a stream without video that can be inspected.
constexpr Duration kTimedStartInterval = 200ms;
// DVB allows 5 s between keyframes. A stream that has had a keyframe is given the maximum.
constexpr Duration kMinKeyframeTimeout = 5500ms;
constexpr Duration kMaxKeyframeTimeout = 15s;
// After this many keyframes directly behind a PAT, the multiplexer is assumed to write one for each.
constexpr size_t kMinAlignedKeyframes = 3;
// How far from its predicted time a keyframe may arrive.
constexpr Duration kPredictionTolerance = 40ms;

// How long a keyframe or a PAT that was last repeated after `interval` may be absent before the stream counts as having
// none.
Duration get_absence_timeout(Duration interval) {
  return std::clamp(interval * 5 / 4, kMinKeyframeTimeout, kMaxKeyframeTimeout);
}

bool starts_pes(const TsPacket& packet) {
  return packet.is_unit_start && packet.payload.size() >= PES_HEADER_SIZE && pes_validate(packet.payload.data());
}

}  // namespace

Duration get_hold_limit(Duration delay) { return std::min(kMaxPatInterval, std::max(delay / 32, (delay - 500ms) / 4)); }

void KeyframeMarker::add_packet(InputPacket packet) {
  const Instant arrival_time = packet.arrival_time;
  const uint64_t datagram_index = first_held_index_ + held_packets_.size();
  held_packets_.push_back(std::move(packet));
  if (datagram_index == 0) {
    start_time_ = arrival_time;
    last_candidate_ = Candidate{.arrival_time = arrival_time, .has_pat = false};
  }
  // The timeouts of the fallback do not run while the encoder pauses.
  if (arrival_time - previous_arrival_time_ > 2 * kMaxPatInterval && pat_time_ != kLongAgo &&
      previous_arrival_time_ - pat_time_ <= std::max(kMaxPatInterval, pat_interval_)) {
    start_time_ = arrival_time;
  }
  previous_arrival_time_ = arrival_time;
  for (const FramedPacket& framed : framer_.add_datagram(held_packets_.back().payload))
    read_packet(arrival_time, framed);
  apply_timed_fallback(arrival_time, datagram_index);
}

Instant KeyframeMarker::take_packets(Instant now, Duration hold_limit, InputPackets& output) {
  for (; !held_packets_.empty(); held_packets_.pop_front(), ++first_held_index_) {
    if (is_undecided(first_held_index_)) {
      const Instant deadline = held_packets_.front().arrival_time + hold_limit;
      if (deadline > now) return deadline;
      expire_candidate(now);
    }
    output.push_back(std::move(held_packets_.front()));
  }
  return kNever;
}

HeldPacket KeyframeMarker::get_held_packet(size_t index) const {
  const uint64_t datagram_index = first_held_index_ + index;
  return {&held_packets_[index], !is_undecided(datagram_index) && find_candidate(datagram_index) == nullptr};
}

void KeyframeMarker::read_packet(Instant arrival_time, const FramedPacket& framed) {
  const TsPacket& packet = framed.packet;
  has_pes_packets_ |= starts_pes(packet);
  const bool is_pmt = programs_.add_packet(arrival_time, packet);
  const std::optional<VideoStream>& video = programs_.get_video_stream();
  if (video && program_number_ && *program_number_ != video->program_number) forget_program();
  if (video) program_number_ = video->program_number;
  if (is_pmt) read_pmt(arrival_time);
  if (starts_pat(packet)) {
    read_pat(arrival_time, framed.datagram_index);
  } else if (video && packet.pid == video->pid) {
    read_video(arrival_time, packet, video->codec);
    if (!packet.payload.empty()) video_time_ = arrival_time;
    InputPacket& datagram = held_packets_.back();
    datagram.starts_picture |= packet.is_unit_start;
    if (!datagram.starts_picture && !packet.payload.empty())
      datagram.picture_tail_size = std::min(framed.end_offset, datagram.payload.size());
  }
}

// Discards what is known of the tables and keyframes of the program that was followed so far.
void KeyframeMarker::forget_program() {
  if (last_candidate_) last_candidate_->pmt_time = kNever;
  complete_candidate_.reset();
  picture_.reset();
  pmt_time_ = keyframe_time_ = kLongAgo;
  pmt_interval_ = keyframe_interval_ = {};
  start_time_ = previous_arrival_time_;
  aligned_keyframe_count_ = 0;
  has_unaligned_keyframe_ = false;
}

void KeyframeMarker::read_pat(Instant arrival_time, uint64_t datagram_index) {
  if (pat_time_ != kLongAgo) pat_interval_ = arrival_time - pat_time_;
  pat_time_ = arrival_time;
  last_candidate_ = Candidate{datagram_index, arrival_time};
}

void KeyframeMarker::read_pmt(Instant arrival_time) {
  if (!last_candidate_ || !last_candidate_->has_pat) return;
  if (pmt_time_ != kLongAgo) pmt_interval_ = arrival_time - pmt_time_;
  pmt_time_ = arrival_time;
  last_candidate_->pmt_time = std::min(last_candidate_->pmt_time, arrival_time);
  complete_candidate_ = last_candidate_;
}

// The random_access_indicator counts only for a picture that cannot be read: some encoders set it always, some never.
void KeyframeMarker::read_video(Instant arrival_time, const TsPacket& packet, VideoCodec codec) {
  if (packet.is_unit_start) {
    if (picture_) finish_picture(arrival_time, picture_->is_random_access);
    if (last_candidate_) ++last_candidate_->picture_count;
    if (complete_candidate_) ++complete_candidate_->picture_count;
    picture_ = Picture{PictureClassifier(packet.is_scrambled ? VideoCodec::kOther : codec), packet.is_random_access,
                       complete_candidate_};
  }
  if (!picture_) return;
  const std::optional<bool> is_keyframe = picture_->classifier.add_bytes(packet.payload);
  if (is_keyframe || picture_->classifier.is_unreadable())
    finish_picture(arrival_time, is_keyframe.value_or(picture_->is_random_access));
}

void KeyframeMarker::finish_picture(Instant arrival_time, bool is_keyframe) {
  const std::optional<Candidate> candidate = std::exchange(picture_, std::nullopt)->candidate;
  if (!is_keyframe) return;
  if (keyframe_time_ != kLongAgo) keyframe_interval_ = arrival_time - keyframe_time_;
  keyframe_time_ = arrival_time;
  if (!candidate) return;
  mark(candidate->datagram_index);
  const bool is_aligned = candidate->picture_count == 1;
  aligned_keyframe_count_ += is_aligned ? 1 : 0;
  has_unaligned_keyframe_ |= !is_aligned;
}

// Makes start points in streams that would otherwise have none.
void KeyframeMarker::apply_timed_fallback(Instant arrival_time, uint64_t datagram_index) {
  const bool has_recent_pat = arrival_time - pat_time_ <= get_absence_timeout(pat_interval_);
  // Elementary streams are of no use without tables, so a stream that has any is given longer.
  const Duration pat_timeout = has_pes_packets_ ? kMinKeyframeTimeout : kMaxPatInterval;
  if (!has_recent_pat) {
    if (framer_.is_synchronized() && arrival_time - start_time_ < pat_timeout) return;
    if (last_candidate_ && !last_candidate_->has_pat) mark(last_candidate_->datagram_index);
    last_candidate_.reset();
    complete_candidate_.reset();
    if (arrival_time - mark_time_ >= kTimedStartInterval) mark(datagram_index);
    return;
  }
  if (!last_candidate_ || last_candidate_->arrival_time - mark_time_ < kTimedStartInterval) return;
  // No interval bounds the next one: an encoder adds keyframes at scene cuts.
  const Duration timeout = keyframe_time_ == kLongAgo ? kMinKeyframeTimeout : kMaxKeyframeTimeout;
  const bool has_no_keyframes = arrival_time - std::max(start_time_, keyframe_time_) > timeout;
  const bool has_missed_keyframes =
      keyframe_time_ > std::max(start_time_, mark_time_) + get_absence_timeout(keyframe_interval_) + pat_interval_;
  if (programs_.is_without_video() || has_no_keyframes || has_missed_keyframes) mark(last_candidate_->datagram_index);
}

// Returns when the first PMT after a PAT at `pat_time` is due, or `pat_time` if no PMT interval is known.
Instant KeyframeMarker::predict_pmt_time(Instant pat_time) const {
  if (pmt_interval_ == Duration{}) return pat_time;
  // Tables that are sent together stay in their order, whatever the jitter of the last intervals.
  const Duration elapsed = std::max(pat_time - kPredictionTolerance - pmt_time_, Duration{});
  return std::max(pat_time, pmt_time_ + pmt_interval_ * (elapsed / pmt_interval_ + 1));
}

// Predicts from the last intervals whether the next keyframe starts after the PMT of `candidate`, and before the PMT of
// the next PAT.
bool KeyframeMarker::is_keyframe_expected(const Candidate& candidate) const {
  if (keyframe_interval_ == Duration{}) return false;
  if (aligned_keyframe_count_ > 0 && !has_unaligned_keyframe_ && candidate.picture_count > 0) return false;
  const Instant begin = candidate.pmt_time != kNever ? candidate.pmt_time : predict_pmt_time(candidate.arrival_time);
  const Instant end = predict_pmt_time(candidate.arrival_time + pat_interval_);
  Instant expected_time = keyframe_time_ + keyframe_interval_;
  // Keyframes before the PMT do not count.
  if (candidate.pmt_time == kNever && expected_time > candidate.arrival_time) {
    while (expected_time + kPredictionTolerance < begin)
      expected_time += std::max(keyframe_interval_, kPredictionTolerance);
  }
  return begin < end && expected_time + kPredictionTolerance >= begin && expected_time - kPredictionTolerance <= end;
}

bool KeyframeMarker::is_undecided(uint64_t datagram_index) const {
  const InputPacket& packet = held_packets_[datagram_index - first_held_index_];
  if (packet.is_keyframe) return false;
  if (framer_.has_partial_pat() && &packet == &held_packets_.back()) return true;
  if (picture_ && picture_->candidate && picture_->candidate->datagram_index == datagram_index) return true;
  const Candidate* candidate = find_candidate(datagram_index);
  const bool is_aligned = aligned_keyframe_count_ >= kMinAlignedKeyframes && !has_unaligned_keyframe_;
  return candidate != nullptr && (!is_aligned || candidate->picture_count == 0);
}

const KeyframeMarker::Candidate* KeyframeMarker::find_candidate(uint64_t datagram_index) const {
  if (last_candidate_ && last_candidate_->datagram_index == datagram_index) return &*last_candidate_;
  if (complete_candidate_ && complete_candidate_->datagram_index == datagram_index) return &*complete_candidate_;
  return nullptr;
}

// The first held packet has reached the hold limit. A wrong mark starts a decoder early; a missing one delays a start.
void KeyframeMarker::expire_candidate(Instant now) {
  const Candidate* candidate = find_candidate(first_held_index_);
  if (candidate == nullptr) return;
  if (candidate->has_pat ? is_keyframe_expected(*candidate) : !has_pes_packets_ && now - start_time_ >= kMaxPatInterval)
    mark(first_held_index_);
}

// Has no effect on a packet that has been taken.
void KeyframeMarker::mark(uint64_t datagram_index) {
  if (datagram_index < first_held_index_) return;
  InputPacket& packet = held_packets_[datagram_index - first_held_index_];
  packet.is_keyframe = true;
  mark_time_ = std::max(mark_time_, packet.arrival_time);
}

}  // namespace feedrelay
