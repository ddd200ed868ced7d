#include "media/switching/input_switcher.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Inputs are read in turn, so a keyframe may be seen after later packets of another input have aired. It is stamped up
// to this much later than it arrived. Encoders that share a source have their keyframes that close together.
constexpr Duration kMaxRestamping = 5ms;
// A start point is a PAT, which precedes its keyframe by up to this much (ETSI TR 101 290).
constexpr Duration kMaxTableLead = 500ms;
// A picture has ended if no video has followed for this long.
constexpr Duration kPictureEndTimeout = 100ms;

}  // namespace

void InputSwitcher::add_packet(Instant /*now*/, size_t input_index, InputPacket packet) {
  inputs_[input_index].marker.add_packet(std::move(packet));
  ++inputs_[input_index].unlisted_count;
}

Instant InputSwitcher::take_packets(Instant now, Duration delay, bool is_ending, InputPackets& output) {
  Instant deadline = kNever;
  for (InputBuffer& input : inputs_)
    deadline = std::min(deadline, mark_keyframes(input, now, is_ending ? Duration{} : get_hold_limit(delay)));
  for (size_t index = 0; index < inputs_.size(); ++index)
    inputs_[index].damper.update(now, healths_[index].is_healthy());

  const Duration timeout = get_input_timeout(delay);
  const std::optional<size_t> alternative = find_alternative();
  if (!alternative) {
    // What was withheld since the failure would miss its slots.
    if (std::exchange(is_off_air_, false)) discard_packets(active_index_, now - timeout);
  } else if (!is_off_air_ && !healths_[active_index_].is_healthy()) {
    // Encoders that start or recover together do so in any order.
    const Instant failover_time = healths_[*alternative].get_recovery_time() + timeout;
    is_off_air_ = now >= failover_time;
    if (is_off_air_) {
      air_reserved_packets(output);
      air_packets(healths_[active_index_].get_content_time(), output);
    }
    deadline = std::min(deadline, is_off_air_ ? kNever : failover_time);
  }
  if (is_off_air_) fail_over();
  reservable_time_ = kLongAgo;
  picture_deadline_ = kNever;
  if (!is_off_air_) {
    const Instant latest_time = approach_preferred_input(now, get_hold_limit(delay), output);
    const Instant content_time = find_alternative() ? healths_[active_index_].get_content_time() : kNever;
    air_packets(is_ending ? kNever : std::min(latest_time, content_time), output);
    reservable_time_ = inputs_.size() > 1 ? std::min(latest_time, healths_[active_index_].get_content_time()) : kNever;
  }

  for (size_t index = 0; index < inputs_.size(); ++index) {
    if (index != active_index_ || is_off_air_) discard_packets(index, now - std::max(delay, 2 * timeout));
  }
  return std::min(deadline, picture_deadline_);
}

std::optional<HeldPacket> InputSwitcher::reserve_held_packet(size_t index) {
  const InputBuffer& input = inputs_[active_index_];
  const size_t marked_count = input.packets.size();
  if (index >= marked_count + input.marker.get_held_count()) return std::nullopt;
  const HeldPacket held = index < marked_count ? HeldPacket{&input.packets[index], true}
                                               : input.marker.get_held_packet(index - marked_count);
  if (held.packet->arrival_time > reservable_time_) return std::nullopt;
  reserved_count_ = std::max(reserved_count_, index + 1);
  reserved_time_ = std::max(reserved_time_, held.packet->arrival_time);
  return held;
}

// The active input's content waits for the preferred one's keyframe flags, and another input's for the active one's
// timeout. That input has the only pictures once the active one has missed a few.
std::vector<UndecidedPacket> InputSwitcher::list_undecided_packets(Instant /*now*/) {
  std::vector<UndecidedPacket> packets;
  const std::optional<size_t> alternative = find_alternative();
  if (!alternative || is_off_air_) return packets;
  const Instant content_time = healths_[active_index_].get_content_time();
  if (reservable_time_ < content_time) {
    list_packets(active_index_, reservable_time_ + 1ns, packets);
  } else if (healths_[*alternative].get_content_time() > content_time + kPictureEndTimeout) {
    const Instant earliest_time = std::max(get_earliest_switch_time(), content_time - kMaxRestamping);
    if (const std::optional<Instant> keyframe_time = find_keyframe_time(*alternative, earliest_time))
      list_packets(*alternative, *keyframe_time, packets);
  }
  return packets;
}

void InputSwitcher::list_packets(size_t input_index, Instant earliest_time, std::vector<UndecidedPacket>& packets) {
  InputBuffer& input = inputs_[input_index];
  const size_t marked_count = input.packets.size();
  const size_t count = marked_count + input.marker.get_held_count();
  for (size_t index = count - std::min(count, std::exchange(input.unlisted_count, 0)); index < count; ++index) {
    const InputPacket* const packet =
        index < marked_count ? &input.packets[index] : input.marker.get_held_packet(index - marked_count).packet;
    if (packet->arrival_time >= earliest_time)
      packets.push_back({packet, std::max({packet->arrival_time, aired_time_, reserved_time_})});
  }
}

Instant InputSwitcher::get_earliest_switch_time() const {
  return std::max(aired_time_, reserved_time_) - kMaxRestamping;
}

void InputSwitcher::select_input(size_t input_index) {
  preferred_index_ = input_index;
  has_command_ = input_index != active_index_;
}

Instant InputSwitcher::mark_keyframes(InputBuffer& input, Instant now, Duration hold_limit) {
  const Instant deadline = input.marker.take_packets(now, hold_limit, marked_packets_);
  std::move(marked_packets_.begin(), marked_packets_.end(), std::back_inserter(input.packets));
  marked_packets_.clear();
  return deadline;
}

std::optional<size_t> InputSwitcher::find_alternative() const {
  for (size_t index = 0; index < inputs_.size(); ++index) {
    if (index != active_index_ && healths_[index].is_healthy()) return index;
  }
  return std::nullopt;
}

// Start points that the marker has made in stuffing do not count: they precede the recovery, or no content follows.
std::optional<Instant> InputSwitcher::find_keyframe_time(size_t input_index, Instant earliest_time) const {
  const InputHealth& health = healths_[input_index];
  if (!health.is_healthy()) return std::nullopt;
  const std::deque<InputPacket>& packets = inputs_[input_index].packets;
  const auto first = std::partition_point(
      packets.begin(), packets.end(), [&](const InputPacket& packet) { return packet.arrival_time < earliest_time; });
  const auto keyframe = std::find_if(first, packets.end(), [&](const InputPacket& packet) {
    return packet.is_keyframe && packet.arrival_time >= health.get_recovery_time() - kMaxTableLead;
  });
  if (keyframe == packets.end() || keyframe->arrival_time > health.get_content_time()) return std::nullopt;
  return keyframe->arrival_time;
}

// The first keyframe wins, even that of the input that failed, if it has recovered.
void InputSwitcher::fail_over() {
  size_t best_index = active_index_;
  Instant best_time = kNever;
  for (size_t index = 0; index < inputs_.size(); ++index) {
    const Instant time = find_keyframe_time(index, get_earliest_switch_time()).value_or(kNever);
    if (time < best_time) std::tie(best_index, best_time) = std::pair(index, time);
  }
  if (best_time == kNever) return;
  if (return_mode_ == ReturnMode::kManual && !has_command_) preferred_index_ = best_index;
  activate_input(best_index, best_time, SwitchReason::kFailure);
}

// Switches to the preferred input if it is due and has a keyframe. Returns up to when the active input may air.
Instant InputSwitcher::approach_preferred_input(Instant now, Duration hold_limit, InputPackets& output) {
  const InputBuffer& preferred = inputs_[preferred_index_];
  if (preferred_index_ == active_index_ || !healths_[preferred_index_].is_healthy()) return kNever;
  if (!has_command_ && preferred.damper.is_held_down(now)) return kNever;
  const std::optional<Instant> keyframe_time = find_keyframe_time(preferred_index_, get_earliest_switch_time());
  if (!keyframe_time) return preferred.marker.get_first_held_time() - 1ns;
  // The active input's marker still holds packets that precede the keyframe.
  if (inputs_[active_index_].marker.get_first_held_time() < *keyframe_time) return *keyframe_time - 1ns;
  air_reserved_packets(output);
  air_packets(*keyframe_time - 1ns, output);
  if (!finish_picture(now, *keyframe_time, hold_limit, output)) return *keyframe_time - 1ns;
  activate_input(preferred_index_, *keyframe_time, has_command_ ? SwitchReason::kCommand : SwitchReason::kReturn);
  return kNever;
}

// Airs the rest of the active input's current picture at `switch_time`, so that the next input keeps its times. Returns
// false while it waits for the end of the picture. It withholds no packet meanwhile, because the spool would lack it.
bool InputSwitcher::finish_picture(Instant now, Instant switch_time, Duration hold_limit, InputPackets& output) {
  InputBuffer& input = inputs_[active_index_];
  const Instant video_deadline = input.marker.get_video_time() + kPictureEndTimeout;
  if (video_deadline <= switch_time) return true;
  mark_keyframes(input, now, 0s);
  for (; !input.packets.empty(); input.packets.pop_front()) {
    InputPacket& packet = input.packets.front();
    const bool is_last = packet.starts_picture;
    if (is_last && packet.picture_tail_size == 0) return true;
    if (is_last) packet.payload.resize(packet.picture_tail_size);
    aired_time_ = packet.arrival_time = std::max(aired_time_, switch_time);
    packet.is_keyframe = false;
    output.push_back(std::move(packet));
    if (is_last) {
      input.packets.pop_front();
      return true;
    }
  }
  const Instant deadline = std::min(video_deadline, switch_time + hold_limit);
  if (now >= deadline) return true;
  picture_deadline_ = deadline;
  return false;
}

void InputSwitcher::activate_input(size_t input_index, Instant keyframe_time, SwitchReason reason) {
  std::deque<InputPacket>& packets = inputs_[input_index].packets;
  while (!packets.front().is_keyframe || packets.front().arrival_time < keyframe_time) packets.pop_front();
  if (std::exchange(active_index_, input_index) != input_index) {
    switch_ = {input_index, reason};
    packets.front().follows_encoder_switch = true;
  }
  has_command_ &= input_index != preferred_index_;
  is_off_air_ = false;
}

void InputSwitcher::discard_packets(size_t input_index, Instant end_time) {
  std::deque<InputPacket>& packets = inputs_[input_index].packets;
  while (!packets.empty() && packets.front().arrival_time < end_time) packets.pop_front();
}

void InputSwitcher::air_packets(Instant latest_time, InputPackets& output) {
  std::deque<InputPacket>& packets = inputs_[active_index_].packets;
  for (; !packets.empty() && packets.front().arrival_time <= latest_time; packets.pop_front()) {
    aired_time_ = packets.front().arrival_time = std::max(aired_time_, packets.front().arrival_time);
    output.push_back(std::move(packets.front()));
    reserved_count_ -= reserved_count_ > 0 ? 1 : 0;
  }
}

void InputSwitcher::air_reserved_packets(InputPackets& output) {
  if (reserved_count_ == 0) return;
  mark_keyframes(inputs_[active_index_], reserved_time_, 0s);
  air_packets(reserved_time_, output);
}

}  // namespace feedrelay
