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
// Two aligned lanes whose heads are a recurring payload, and further apart, are compared again.
constexpr Duration kMaxAlignedJitter = 50ms;
// Bounds the error of an offset that a cut or an equal payload has given. MPEG-TS tables recur at longer intervals.
constexpr Duration kNearRadius = 250ms;
// An epoch that begins after another one's end repeats payloads of it that are at most this old.
constexpr Duration kMaxHandoverLag = 2s;
// A shorter time between two epochs may be the spacing of packets at a clock step.
constexpr Duration kMinDowntime = 250ms;
// Two inputs that differ for no more packets have each lost some of the same stream.
constexpr size_t kMaxDivergence = 16;
// The last packets of two different streams are too few to show their conflicts again.
constexpr Duration kMinSpanAfterConflicts = 500ms;
// A comparison of two windows is repeated when they have advanced by this fraction.
constexpr size_t kScansPerWindow = 16;

bool is_concurrent(const std::vector<MergeInput>& inputs, size_t earlier_index, size_t later_index) {
  const MergeInput& later = inputs[later_index];
  return later.predecessor_index != earlier_index &&
         (later.start_time < inputs[earlier_index].end_time || later.replaced_index == earlier_index ||
          inputs[earlier_index].replaced_index == later_index);
}

// The epochs of one spool have the same input, and so no copies of each other's packets.
bool is_handover(const std::vector<MergeInput>& inputs, size_t earlier_index, size_t later_index) {
  const MergeInput& earlier = inputs[earlier_index];
  const MergeInput& later = inputs[later_index];
  if (!earlier.is_clock_measured || !later.is_clock_measured || later.start_time >= earlier.end_time + kMaxHandoverLag)
    return false;
  size_t index = later_index;
  while (index > earlier_index && inputs[index].predecessor_index.value_or(index) < index)
    index = *inputs[index].predecessor_index;
  return index != earlier_index;
}

bool contains_payload(const MergeWindow& window, const MergeWindow& source, size_t source_position) {
  for (size_t position = 0; position < window.get_size(); ++position) {
    if (window.has_same_payload(position, source, source_position)) return true;
  }
  return false;
}

// The time without an epoch on air that `input` has recorded before `later` started. Zero if none had aired earlier.
Duration measure_downtime(const MergeInput& input, const MergeInput& later) {
  const WallTime start_time = later.start_time - input.shift;
  const RangeSet aired = input.rival_air_time.get_intersection({{0, AirTime::to_position(start_time)}});
  return aired.is_empty() ? Duration{} : start_time - AirTime::to_time(aired.get_bounds().end);
}

}  // namespace

bool may_share_payloads(const std::vector<MergeInput>& inputs, size_t earlier_index, size_t later_index) {
  return is_concurrent(inputs, earlier_index, later_index) || is_handover(inputs, earlier_index, later_index);
}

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
    auto omitted = std::ranges::find_if(lanes_, [](const Lane& lane) { return lane.window.is_returned(0); });
    if (omitted == lanes_.end()) {
      for (auto& [indexes, relation] : relations_)
        compare_streams(get_lane(indexes.first), get_lane(indexes.second), relation);
      omitted = std::ranges::find_if(lanes_, [&](const Lane& lane) { return is_displaced(lane); });
    }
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

bool StreamMerger::can_open_next_input() const {
  if (next_index_ == inputs_.size() || lanes_.size() == kMaxLaneCount) return false;
  const MergeInput& input = inputs_[next_index_];
  const auto is_near = [&](const Lane& lane) {
    return may_share_payloads(inputs_, lane.index, next_index_) &&
           lane.get_head().timestamp + lane.input->shift >= input.start_time - MergeWindow::kSpan;
  };
  return lanes_.empty() || (std::ranges::any_of(lanes_, is_near) &&
                            std::ranges::find(lanes_, input.predecessor_index, &Lane::index) == lanes_.end());
}

void StreamMerger::open_next_input() {
  const size_t index = next_index_++;
  const MergeInput& input = inputs_[index];
  for (const Lane& lane : lanes_) {
    if (!may_share_payloads(inputs_, lane.index, index)) continue;
    const bool is_seamless = input.replaced_index == lane.index && input.seamless_cut;
    relations_[{lane.index, index}] = {
        .offset = is_seamless ? input.seamless_cut->offset : input.shift - lane.input->shift,
        .is_before_cut = is_seamless,
        .is_handover = !is_concurrent(inputs_, lane.index, index)};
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

MergeWindow::Search StreamMerger::make_search(const Lane& lane, const Lane& other, Duration radius) {
  return {convert_time({}, lane, other).time_since_epoch(), radius};
}

bool StreamMerger::has_same_head(const Lane& lane, const Lane& other, Duration max_distance) {
  const Duration distance = lane.get_head().timestamp - convert_time(other.get_head().timestamp, other, lane);
  return std::chrono::abs(distance) <= max_distance && lane.window.has_same_payload(0, other.window, 0);
}

// A seamless cut aligns two lanes exactly. Otherwise, and after a loss in either input, equal payloads do.
void StreamMerger::compare_streams(Lane& lane, Lane& other, Relation& relation) {
  if (relation.is_before_cut) {
    const MergeInput::SeamlessCut& cut = *other.input->seamless_cut;
    if (lane.get_head().sequence < cut.end) return;
    relation.is_before_cut = false;
    relation.is_aligned = lane.get_head().sequence - cut.end == other.get_head().sequence - cut.first_sequence;
  }
  if (relation.is_aligned &&
      has_same_head(lane, other, lane.window.is_unique(0, kNearRadius) ? kNearRadius : kMaxAlignedJitter)) {
    relation.is_same_stream = lane.has_shared_stream = other.has_shared_stream = true;
    relation.scan_countdown = 0;
    return;
  }
  compare_framing(lane, other, relation);
  const bool has_equal_heads =
      std::exchange(relation.is_aligned, false) && lane.window.has_same_payload(0, other.window, 0);
  if (relation.scan_countdown-- > 0) return;
  relation.scan_countdown = lane.window.get_size() / kScansPerWindow;
  for (Lane* const searched : {&lane, &other})
    searched->loop_period = searched->window.find_period(kNearRadius).value_or(searched->loop_period);
  const std::optional<Duration> offset = search_offset(lane, other, relation, has_equal_heads);
  relation.is_same_stream = offset && !relation.has_other_framing;
  for (Lane* const compared : {&lane, &other}) {
    if (relation.has_other_framing && compared->previous_rival) compared->previous_rival->is_shared = false;
  }
  if (!offset) return order_late_copy(lane, other, relation);
  relation.offset = *offset;
  lane.has_shared_stream = other.has_shared_stream = true;
}

// Other framing ends only at equal heads, where neither lane still holds bytes that the other one has returned.
void StreamMerger::compare_framing(const Lane& lane, const Lane& other, Relation& relation) {
  if (relation.is_aligned && lane.window.has_other_framing(0, other.window, 0, kNearRadius)) {
    relation.has_other_framing = true;
  } else if (relation.has_other_framing && relation.same_framing_start &&
             lane.get_head().sequence >= *relation.same_framing_start && has_same_head(lane, other, kNearRadius) &&
             lane.window.is_unique(0, kNearRadius)) {
    relation.has_other_framing = false;
  } else {
    return;
  }
  relation.same_framing_start.reset();
  relation.scan_countdown = 0;
}

// A standby's recording of a downtime may end before its later input reaches the first payload of `other`. The lack of
// common payloads then does not prove another stream, so all of `lane` precedes `other`.
void StreamMerger::order_late_copy(Lane& lane, const Lane& other, Relation& relation) {
  if (relation.has_other_framing || !lane.input->has_never_aired || !lane.has_ended || other.previous_timestamp ||
      other.input->is_start_trimmed)
    return;
  const size_t last_position = lane.window.get_size() - 1;
  const Duration overlap =
      lane.window.get_record(last_position).timestamp - convert_time(other.get_head().timestamp, other, lane);
  if (overlap < 0s || overlap > kMaxInputLag) return;
  if (!lane.has_shared_stream && measure_downtime(*lane.input, *other.input) < kMinDowntime) return;
  // Copies of recurring payloads give no offset.
  if (contains_payload(lane.window, other.window, 0) && contains_payload(other.window, lane.window, last_position))
    return;
  relation.offset += overlap + 1ns;
  lane.late_copy_start = other.input->start_time - lane.input->shift;
}

// The input that waited for a paused host has one timestamp. So the offset can jump, and then differs for each packet.
std::optional<Duration> StreamMerger::search_offset(const Lane& lane, const Lane& other, Relation& relation,
                                                    bool has_equal_heads) {
  const auto measure_offset = [&](std::pair<size_t, size_t> positions) {
    return lane.window.get_record(positions.first).timestamp - other.window.get_record(positions.second).timestamp;
  };
  const bool are_clocks_measured = lane.input->is_clock_measured && other.input->is_clock_measured;
  const Duration max_radius = relation.is_handover  ? kMaxHandoverLag
                              : are_clocks_measured ? kMaxInputLag
                                                    : MergeWindow::kSpan;
  std::optional<std::pair<size_t, size_t>> positions;
  // A stream that repeats fits at several offsets, of which the nearest one counts.
  for (Duration radius = kNearRadius; !positions && radius < 2 * max_radius; radius *= 2)
    positions = lane.window.find_common_position(other.window, make_search(lane, other, std::min(radius, max_radius)));
  if (!positions && has_equal_heads)
    positions = lane.window.find_common_position(other.window, {-measure_offset({0, 0}), kNearRadius});
  if (!positions) return {};
  const MergeWindow::Comparison comparison = lane.window.compare_payloads(other.window, *positions, kNearRadius);
  relation.has_other_framing |= comparison.has_other_framing;
  relation.same_framing_start.reset();
  if (comparison.has_same_framing && comparison.common_span >= kMinSpanAfterConflicts)
    relation.same_framing_start = lane.window.get_record(positions->first).sequence;
  if (comparison.has_conflicts || comparison.common_span >= kMinSpanAfterConflicts)
    relation.has_conflicts = comparison.has_conflicts;
  if (relation.has_conflicts) return {};
  const Duration correction = std::chrono::abs(measure_offset(*positions) - relation.offset);
  // The match may be with another pass of a loop.
  if (lane.window.has_period(correction, kNearRadius) || other.window.has_period(correction, kNearRadius)) return {};
  // A second publication of a file begins where the first one began.
  if (relation.is_handover && lane.window.get_record(positions->first).sequence - lane.input->first_sequence <=
                                  other.window.get_record(positions->second).sequence - other.input->first_sequence)
    return {};
  // The timestamps then fit better at a pass at which the two windows do not overlap.
  has_ambiguous_match_ |= !has_equal_heads && 2 * correction >= std::min(lane.loop_period, other.loop_period);
  return measure_offset(lane.window.find_common_start(other.window, *positions, kNearRadius));
}

std::optional<size_t> StreamMerger::find_copy(const Lane& lane, const Lane& other) {
  const Relation* const relation = find_relation(lane, other);
  if (relation == nullptr || relation->is_before_cut) return {};
  if (relation->is_aligned) return 0;
  if (relation->is_same_stream) {
    const auto position = lane.window.find_first_copy(other.window, make_search(lane, other, kNearRadius));
    if (position == 0) return position;
    const auto reverse_position = other.window.find_first_copy(lane.window, make_search(other, lane, kNearRadius));
    // If each head is later in the other lane, one of the matches is a recurring table.
    if (position && reverse_position > 0) return {};
    if (position) return position;
    if (reverse_position) return *reverse_position == 0 ? reverse_position : std::nullopt;
  }
  return has_same_head(lane, other, kMaxArrivalJitter) ? std::optional<size_t>(0) : std::nullopt;
}

bool StreamMerger::is_rejoining(const Lane& lane) {
  for (const Lane& other : lanes_) {
    const Relation* const relation = find_relation(lane, other);
    if (relation == nullptr || !relation->is_same_stream) continue;
    for (size_t position = 0; position < lane.window.get_size(); ++position) {
      if (lane.window.find_copy(position, other.window, make_search(lane, other, kNearRadius))) return true;
      if (position + lane.unshared_count >= kMaxDivergence) break;
    }
  }
  return false;
}

bool StreamMerger::is_displaced(const Lane& lane) {
  if (lane.input->rival_air_time.is_empty() || lane.has_head_aired()) return false;
  const WallTime timestamp = lane.get_head().timestamp;
  const bool is_rival_on_air = lane.input->rival_air_time.contains(AirTime::to_position(timestamp));
  if (is_rival_on_air && lane.input->has_never_aired && !lane.has_shared_stream && timestamp < lane.late_copy_start)
    return true;
  // Then it fills a hole of its own stream, and only a third epoch can displace it.
  const bool rejoins = is_rejoining(lane);
  const std::optional<RivalPacket>& previous = lane.previous_rival;
  const bool follows_rival = previous && !previous->is_shared && previous->timestamp <= timestamp;
  if (!rejoins && follows_rival &&
      (previous->timestamp == timestamp || (previous->is_last_selected && is_rival_on_air)))
    return true;
  return std::ranges::any_of(lanes_, [&](const Lane& other) {
    if (&other == &lane || !other.has_head_aired() || find_copy(other, lane)) return false;
    const Relation* const relation = find_relation(lane, other);
    if (rejoins && (relation == nullptr || relation->is_same_stream || relation->is_before_cut)) return false;
    const WallTime next_time = convert_time(other.get_head().timestamp, other, lane);
    const bool is_first_selected = other.input->is_start_trimmed && !other.previous_timestamp;
    return next_time >= timestamp && ((follows_rival && next_time - previous->timestamp <= kMaxPause) ||
                                      (is_first_selected && is_rival_on_air && !lane.has_shared_stream));
  });
}

bool StreamMerger::precedes(const Lane& lane, const Lane& other) {
  const Relation* const relation = find_relation(lane, other);
  if (relation != nullptr && relation->is_before_cut) return lane.index < other.index;
  const bool has_aired = lane.has_head_aired();
  const bool has_other_aired = other.has_head_aired();
  if (const std::optional<size_t> position = find_copy(other, lane))
    return *position > 0 || (has_aired && !has_other_aired);
  if (find_copy(lane, other)) return false;
  const WallTime timestamp = convert_time(lane.get_head().timestamp, lane, other);
  const WallTime other_timestamp = other.get_head().timestamp;
  if (has_aired != has_other_aired) return timestamp < other_timestamp || (has_aired && timestamp == other_timestamp);
  // Two streams of which neither replaces the other are returned one after the other, and not interleaved.
  const bool is_continuous = other.index == current_index_ && other_timestamp - *other.previous_timestamp <= kMaxPause;
  return timestamp < other_timestamp && (!is_continuous || (relation != nullptr && relation->is_same_stream));
}

StreamMerger::Lane& StreamMerger::choose_lane() {
  const auto current = std::ranges::find(lanes_, current_index_, &Lane::index);
  auto chosen = current != lanes_.end() ? current : lanes_.begin();
  // The order need not be transitive, for instance if an input was reordered.
  for (size_t round = 1; round < lanes_.size(); ++round) {
    const auto earlier =
        std::ranges::find_if(lanes_, [&](const Lane& lane) { return &lane != &*chosen && precedes(lane, *chosen); });
    if (earlier == lanes_.end()) break;
    chosen = earlier;
  }
  // A detour over a packet that did not air must not interrupt a stream that did.
  const bool keeps_current = current != lanes_.end() && chosen != current && current->has_head_aired() &&
                             chosen->has_head_aired() && !precedes(*chosen, *current);
  return keeps_current ? *current : *chosen;
}

void StreamMerger::note_returned_packet(Lane& lane) {
  current_index_ = lane.index;
  copies_.clear();
  lane.previous_rival.reset();
  const WallTime timestamp = lane.get_head().timestamp;
  for (Lane& other : lanes_) {
    if (&other == &lane) continue;
    const std::optional<size_t> position = find_copy(lane, other);
    Relation* const relation = find_relation(lane, other);
    if (position) other.window.mark_returned(*position);
    // Equal stuffing does not make two streams the same.
    const bool is_shared = position && relation->is_same_stream;
    if (is_shared) {
      const PacketRecord& copy = other.window.get_record(*position);
      copies_.push_back({other.index, copy.sequence, copy.timestamp});
      if (lane.window.is_unique(0, kNearRadius)) set_offset(lane, timestamp, other, copy.timestamp);
      lane.unshared_count = other.unshared_count = 0;
    }
    if (relation != nullptr) relation->is_aligned = is_shared && position == 0;
    if (!lane.has_head_aired() && !is_shared) continue;
    const bool is_last = lane.has_ended && lane.window.get_size() == 1;
    WallTime rival_time = convert_time(timestamp, lane, other);
    // Equal stuffing is returned in place of its earlier copy, so the packets after that copy follow it too.
    if (position && !is_shared) rival_time = std::min(rival_time, other.window.get_record(*position).timestamp);
    other.previous_rival = {rival_time, is_shared, is_last && lane.input->is_end_trimmed};
  }
}

void StreamMerger::pop_packet(Lane& lane) {
  lane.previous_timestamp = lane.get_head().timestamp;
  if (!lane.window.is_returned(0)) ++lane.unshared_count;
  lane.window.pop_packet();
}

}  // namespace feedrelay
