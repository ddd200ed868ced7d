#include "archive/stream_merger.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Bounds the memory. Further concurrent epochs wait, and are then returned whole.
constexpr size_t kMaxLaneCount = 8;
// A stream that pauses for longer has not aired in place of what another epoch recorded meanwhile.
constexpr Duration kMaxPause = 1s;
// Of the difference between the arrival times of one datagram at two publishers.
constexpr Duration kMaxArrivalJitter = 10ms;
// Two inputs that differ for no more packets have each lost some of the same stream.
constexpr size_t kMaxDivergence = 16;
// A comparison of two windows is repeated when they have advanced by this fraction.
constexpr size_t kScansPerWindow = 16;

}  // namespace

StreamMerger::Step StreamMerger::take_step() {
  for (;;) {
    for (auto lane = lanes_.begin(); lane != lanes_.end(); ++lane) {
      const size_t index = lane->index;
      if (needs_packets(*lane)) return {Step::Kind::kInputNeeded, index};
      if (lane->window.get_size() > 0) continue;
      lanes_.erase(lane);
      std::erase_if(relations_,
                    [&](const auto& entry) { return entry.first.first == index || entry.first.second == index; });
      if (lanes_.size() == 1) lanes_.front().window.set_indexed(false);
      return {Step::Kind::kInputDone, index};
    }
    if (can_open_next_input()) {
      open_next_input();
      continue;
    }
    if (lanes_.empty()) return {};
    compare_streams();
    const auto omitted = std::ranges::find_if(
        lanes_, [&](const Lane& lane) { return lane.window.is_returned(0) || is_displaced(lane); });
    if (omitted != lanes_.end()) {
      pop_packet(*omitted);
      continue;
    }
    Lane& lane = choose_lane();
    const Step step{Step::Kind::kPacket, lane.index, lane.get_head()};
    note_returned_packet(lane);
    pop_packet(lane);
    return step;
  }
}

void StreamMerger::add_run(size_t input_index, PacketRun run) { get_lane(input_index).window.add_run(std::move(run)); }

void StreamMerger::end_input(size_t input_index) { get_lane(input_index).has_ended = true; }

StreamMerger::Lane& StreamMerger::get_lane(size_t input_index) {
  return *std::ranges::find(lanes_, input_index, &Lane::index);
}

bool StreamMerger::needs_packets(const Lane& lane) const {
  return !lane.has_ended && (lanes_.size() > 1 ? !lane.window.is_full() : lane.window.get_size() == 0);
}

// Epochs that follow each other are never compared, so a file that is published twice is replayed twice.
bool StreamMerger::is_concurrent(size_t earlier_index, size_t later_index) const {
  const MergeInput& later = inputs_[later_index];
  return later.predecessor_index != earlier_index &&
         (later.start_time < inputs_[earlier_index].end_time || later.replaced_index == earlier_index ||
          inputs_[earlier_index].replaced_index == later_index);
}

bool StreamMerger::can_open_next_input() const {
  if (next_index_ == inputs_.size() || lanes_.size() == kMaxLaneCount) return false;
  const MergeInput& input = inputs_[next_index_];
  const auto is_near = [&](const Lane& lane) {
    return is_concurrent(lane.index, next_index_) &&
           lane.get_head().timestamp + lane.input->shift >= input.start_time - MergeWindow::kSpan;
  };
  return lanes_.empty() || (std::ranges::any_of(lanes_, is_near) &&
                            std::ranges::find(lanes_, input.predecessor_index, &Lane::index) == lanes_.end());
}

void StreamMerger::open_next_input() {
  const size_t index = next_index_++;
  const MergeInput& input = inputs_[index];
  for (const Lane& lane : lanes_) {
    if (!is_concurrent(lane.index, index)) continue;
    const bool is_seamless = input.replaced_index == lane.index && input.seamless_offset;
    relations_[{lane.index, index}].offset = is_seamless ? *input.seamless_offset : input.shift - lane.input->shift;
  }
  lanes_.push_back({index, &input});
  for (Lane& lane : lanes_) lane.window.set_indexed(lanes_.size() > 1);
}

StreamMerger::Relation* StreamMerger::find_relation(const Lane& lane, const Lane& other) {
  const auto found = relations_.find(std::minmax(lane.index, other.index));
  return found != relations_.end() ? &found->second : nullptr;
}

WallTime StreamMerger::convert_time(WallTime timestamp, const Lane& source, const Lane& target) {
  const Relation* const relation = find_relation(source, target);
  if (relation == nullptr) return timestamp + source.input->shift - target.input->shift;
  return target.index < source.index ? timestamp + relation->offset : timestamp - relation->offset;
}

void StreamMerger::set_offset(const Lane& lane, WallTime timestamp, const Lane& other, WallTime other_timestamp) {
  find_relation(lane, other)->offset =
      lane.index < other.index ? timestamp - other_timestamp : other_timestamp - timestamp;
}

// Equal payloads give the exact offset, whatever the clocks and the latencies of the inputs are.
void StreamMerger::compare_streams() {
  for (auto& [indexes, relation] : relations_) {
    if (relation.is_aligned || relation.scan_countdown-- > 0) continue;
    Lane& lane = get_lane(indexes.first);
    Lane& other = get_lane(indexes.second);
    relation.scan_countdown = lane.window.get_size() / kScansPerWindow;
    const auto positions = lane.window.find_common_position(other.window);
    relation.is_same_stream = positions.has_value();
    if (!positions) continue;
    lane.has_shared_stream = other.has_shared_stream = true;
    set_offset(lane, lane.window.get_record(positions->first).timestamp, other,
               other.window.get_record(positions->second).timestamp);
  }
}

std::optional<size_t> StreamMerger::find_copy(const Lane& lane, const Lane& other) {
  const Relation* const relation = find_relation(lane, other);
  if (relation == nullptr) return {};
  if (relation->is_same_stream) {
    if (const std::optional<size_t> position = lane.window.find_copy(0, other.window)) return position;
  }
  const Duration distance = lane.get_head().timestamp - convert_time(other.get_head().timestamp, other, lane);
  const bool is_near = relation->is_aligned || std::chrono::abs(distance) <= kMaxArrivalJitter;
  return is_near && lane.window.has_same_payload(0, other.window, 0) ? std::optional<size_t>(0) : std::nullopt;
}

bool StreamMerger::is_rejoining(const Lane& lane) {
  for (const Lane& other : lanes_) {
    const Relation* const relation = find_relation(lane, other);
    if (relation == nullptr || !relation->is_same_stream) continue;
    for (size_t position = 0; position < lane.window.get_size(); ++position) {
      if (lane.window.find_copy(position, other.window)) return true;
      if (position + lane.unshared_count >= kMaxDivergence) break;
    }
  }
  return false;
}

bool StreamMerger::is_displaced(const Lane& lane) {
  if (lane.input->rival_air_time.is_empty() || lane.has_head_aired()) return false;
  const WallTime timestamp = lane.get_head().timestamp;
  const bool is_rival_on_air = lane.input->rival_air_time.contains(AirTime::to_position(timestamp));
  if (is_rival_on_air && lane.input->has_never_aired && !lane.has_shared_stream) return true;
  if (is_rejoining(lane)) return false;

  const std::optional<RivalPacket>& previous = lane.previous_rival;
  const bool follows_rival = previous && !previous->is_shared && previous->timestamp <= timestamp;
  if (follows_rival && (previous->timestamp == timestamp || (previous->is_last_selected && is_rival_on_air)))
    return true;
  return std::ranges::any_of(lanes_, [&](const Lane& other) {
    if (&other == &lane || !other.has_head_aired() || find_copy(other, lane)) return false;
    const WallTime next_time = convert_time(other.get_head().timestamp, other, lane);
    const bool is_first_selected = other.input->is_start_trimmed && !other.previous_timestamp;
    return next_time >= timestamp && ((follows_rival && next_time - previous->timestamp <= kMaxPause) ||
                                      (is_first_selected && is_rival_on_air && !lane.has_shared_stream));
  });
}

bool StreamMerger::precedes(const Lane& lane, const Lane& other) {
  const bool has_aired = lane.has_head_aired();
  const bool has_other_aired = other.has_head_aired();
  if (const std::optional<size_t> position = find_copy(other, lane))
    return *position > 0 || (has_aired && !has_other_aired);
  if (find_copy(lane, other)) return false;
  const WallTime timestamp = convert_time(lane.get_head().timestamp, lane, other);
  const WallTime other_timestamp = other.get_head().timestamp;
  if (has_aired != has_other_aired) return timestamp < other_timestamp || (has_aired && timestamp == other_timestamp);
  // Two streams of which neither replaces the other are returned one after the other, and not interleaved.
  const Relation* const relation = find_relation(lane, other);
  const bool is_continuous = other.index == current_index_ && other_timestamp - *other.previous_timestamp <= kMaxPause;
  return timestamp < other_timestamp && (!is_continuous || (relation != nullptr && relation->is_same_stream));
}

StreamMerger::Lane& StreamMerger::choose_lane() {
  auto chosen = std::ranges::find(lanes_, current_index_, &Lane::index);
  if (chosen == lanes_.end()) chosen = lanes_.begin();
  // The order need not be transitive, for instance if an input was reordered.
  for (size_t round = 1; round < lanes_.size(); ++round) {
    const auto earlier =
        std::ranges::find_if(lanes_, [&](const Lane& lane) { return &lane != &*chosen && precedes(lane, *chosen); });
    if (earlier == lanes_.end()) break;
    chosen = earlier;
  }
  return *chosen;
}

void StreamMerger::note_returned_packet(Lane& lane) {
  current_index_ = lane.index;
  lane.previous_rival.reset();
  const WallTime timestamp = lane.get_head().timestamp;
  for (Lane& other : lanes_) {
    if (&other == &lane) continue;
    const std::optional<size_t> position = find_copy(lane, other);
    Relation* const relation = find_relation(lane, other);
    if (position) other.window.mark_returned(*position);
    // Equal stuffing does not make two streams the same.
    const bool is_shared = position && (relation->is_same_stream || relation->is_aligned);
    if (is_shared) {
      set_offset(lane, timestamp, other, other.window.get_record(*position).timestamp);
      lane.unshared_count = other.unshared_count = 0;
    }
    if (relation != nullptr) relation->is_aligned = is_shared && position == 0;
    if (!lane.has_head_aired() && !is_shared) continue;
    const bool is_last = lane.has_ended && lane.window.get_size() == 1;
    other.previous_rival = {convert_time(timestamp, lane, other), is_shared, is_last && lane.input->is_end_trimmed};
  }
}

void StreamMerger::pop_packet(Lane& lane) {
  lane.previous_timestamp = lane.get_head().timestamp;
  if (!lane.window.is_returned(0)) ++lane.unshared_count;
  lane.window.pop_packet();
}

}  // namespace feedrelay
