#include "archive/replay/replay_assembler.h"

#include <algorithm>

#include "core/base/error.h"

namespace feedrelay {
namespace {

// Between two copies of a payload, with the jitter of their inputs.
constexpr Duration kMaxCopyDistance = kMaxInputLag + kMaxPause;
// The first quarter of a window is decided, so that each decision sees that far ahead.
constexpr int kStepsPerWindow = 4;
constexpr Duration kWindowSpan = kMaxCopyDistance * kStepsPerWindow / (kStepsPerWindow - 1);
constexpr WallTime kEndOfTime = WallTime::max();

bool is_same_packet(const ReplayPacket& left, const ReplayPacket& right) {
  return left.part_index == right.part_index && left.record.sequence == right.record.sequence;
}

// The next window has no packet before its first, from which it could order a loss.
size_t find_aligned_count(ReplayPackets output, size_t count) {
  for (size_t end = count; end > 0 && count < output.size() && output[count].time - output[end].time <= kMaxPause;
       --end) {
    if (!output[end - 1].is_unaligned && !output[end].is_unaligned) return end;
  }
  return count;
}

}  // namespace

ReplayAssembler::ReplayAssembler(const ReplayParts& parts, size_t max_packet_count)
    : parts_(parts),
      max_packet_count_(max_packet_count),
      has_part_ended_(parts.size()),
      previous_indexes_(parts.size()) {
  std::map<EpochId, size_t> last_indexes;
  for (size_t index = 0; index < parts.size(); ++index) {
    parts[index].side ? waiting_indexes_.push_back(index) : void(++segment_count_);
    const auto [last, is_first] = last_indexes.try_emplace(parts[index].stream.epoch, index);
    if (!is_first && parts[index].side && parts[index].side->packets.begin > 0)
      previous_indexes_[index] = std::exchange(last->second, index);
  }
  std::ranges::stable_sort(waiting_indexes_, {}, [&](size_t index) { return parts[index].start_time; });
  chain_.has_ended = segment_count_ == 0;
}

ReplayAssembler::Step ReplayAssembler::take_step() {
  while (taken_step_count_ == steps_.size()) {
    release_packets();
    if (chain_.has_ended && chain_.packets.empty() && sides_.empty() && waiting_indexes_.empty()) return {};
    if (const std::optional<size_t> index = prepare_steps()) return {Step::Kind::kInputNeeded, *index};
  }
  return steps_[taken_step_count_++];
}

ReplayAssembler::Window& ReplayAssembler::get_window(size_t part_index) {
  return part_index < segment_count_ ? chain_ : *std::ranges::find(sides_, part_index, &Window::part_index);
}

void ReplayAssembler::add_run(size_t part_index, PacketRun run) {
  if (!join_run_ || part_index >= segment_count_) return append_run(part_index, std::move(run));
  const SequenceRange range = join_run_->get_range();
  if (run.get_range().begin != (range.is_empty() ? parts_[part_index].first_sequence : range.end)) {
    resolve_join(part_index);
    return append_run(part_index, std::move(run));
  }
  join_run_->append(run);
  if (join_run_->get_range().get_size() >= UnrecordedJoin::kMaxPacketCount) resolve_join(part_index);
}

void ReplayAssembler::resolve_join(size_t part_index) {
  PacketRun run = *std::exchange(join_run_, std::nullopt);
  const SequenceRange originals = std::exchange(join_, std::nullopt)->find_overlap(run);
  append_run(part_index, std::move(run), originals);
}

void ReplayAssembler::append_run(size_t part_index, PacketRun run, SequenceRange originals) {
  const ReplayPart& part = parts_[part_index];
  Window& window = get_window(part_index);
  const uint64_t run_number = window.dropped_run_count + window.runs.size();
  const bool precedes_join = part_index + 1 < segment_count_ && parts_[part_index + 1].is_join_unrecorded;
  const Sequence end = part.packets.get_bounds().end;
  for (const PacketRecord record : window.runs.emplace_back(std::move(run))) {
    if (!originals.is_empty()) {
      steps_.push_back({.kind = Step::Kind::kDuplicate,
                        .part_index = part_index,
                        .record = record,
                        .original_part_index = part_index - 1,
                        .original_sequence = originals.begin++});
      continue;
    }
    ReplayPacket packet{.record = record,
                        .part_index = part_index,
                        .time = record.timestamp + part.shift,
                        .rtp_run = record.sequence,
                        .run_number = run_number,
                        .follows_encoder_switch = part.encoder_switches.contains(record.sequence)};
    if (const std::optional<ReplayPacket>& last = window.last_read) {
      const bool is_same_part = last->part_index == part_index;
      packet.time = std::max(packet.time, last->time);
      packet.follows_cut = !is_same_part && (part.join != EpochJoin::kExact || record.sequence != part.first_sequence);
      if (!is_same_part && !packet.follows_cut) packet.join_lag = std::max(part.lag, Duration{});
      if (is_same_part && last->record.sequence + 1 == record.sequence && record.rtp_step > 0) {
        packet.rtp_run = last->rtp_run;
        packet.rtp_number = last->rtp_number + record.rtp_step;
      }
    }
    window.last_read = window.packets.emplace_back(packet);
    if (precedes_join && record.sequence + UnrecordedJoin::kMaxPacketCount >= end)
      (join_ ? *join_ : join_.emplace()).add_earlier_packet(packet);
  }
}

void ReplayAssembler::end_part(size_t part_index) {
  Window& window = get_window(part_index);
  if (join_run_ && part_index < segment_count_) resolve_join(part_index);
  if (join_ && part_index < segment_count_) join_run_.emplace();
  has_part_ended_[part_index] = true;
  window.has_ended = part_index + 1 >= segment_count_;
  if (!window.has_ended) ++window.part_index;
}

void ReplayAssembler::release_packets() {
  steps_.clear();
  taken_step_count_ = 0;
  std::erase_if(sides_, [](const Window& window) { return window.has_ended && window.packets.empty(); });
  const auto release = [](Window& window) {
    while (!window.runs.empty() &&
           (window.packets.empty() || window.dropped_run_count < window.packets.front().run_number)) {
      window.runs.pop_front();
      ++window.dropped_run_count;
    }
  };
  release(chain_);
  std::ranges::for_each(sides_, release);
}

// Returns the part that has to be read first. Otherwise it has made progress.
std::optional<size_t> ReplayAssembler::prepare_steps() {
  // The chain's last packet stays until it is known whether a side range continues its epoch.
  if (!chain_.has_ended && chain_.packets.size() < 2) return chain_.part_index;
  WallTime start_time = chain_.packets.empty() ? kEndOfTime : chain_.get_first_time();
  size_t packet_count = chain_.packets.size();
  const Window* shortest = chain_.has_ended ? nullptr : &chain_;
  for (const Window& window : sides_) {
    if (window.packets.empty()) return window.part_index;
    start_time = std::min(start_time, window.get_first_time());
    packet_count += window.packets.size();
    if (!window.has_ended && (shortest == nullptr || window.get_last_time() < shortest->get_last_time()))
      shortest = &window;
  }
  start_time = std::max(start_time, decided_time_);
  const WallTime horizon = start_time == kEndOfTime ? kEndOfTime : start_time + kWindowSpan;
  const WallTime read_time = shortest != nullptr ? shortest->get_last_time() : kEndOfTime;
  const bool is_full = packet_count >= max_packet_count_;
  if (open_side_range(is_full ? std::min(horizon, read_time) : horizon) || pass_chain_packets()) return {};
  if (read_time <= horizon && !is_full) return shortest->part_index;
  const Duration span = std::max(std::min(horizon, read_time) - start_time, Duration{});
  decide_window(start_time + span / kStepsPerWindow + 1ns, shortest == nullptr && waiting_indexes_.empty());
  return {};
}

bool ReplayAssembler::open_side_range(WallTime horizon) {
  for (auto next = waiting_indexes_.begin(); next != waiting_indexes_.end(); ++next) {
    const size_t index = *next;
    if (parts_[index].start_time > horizon) break;
    if (previous_indexes_[index] && !has_part_ended_[*previous_indexes_[index]]) continue;
    const SideRange& range = *parts_[index].side;
    Window window{.part_index = index};
    window.state.offset = range.offset;
    window.state.is_offset_proven = range.relation == StreamRelation::kSame && range.role == EpochRole::kActive;
    if (last_packet_) window.state.previous_time = last_packet_->time;
    sides_.insert(std::ranges::upper_bound(sides_, index, {}, &Window::part_index), std::move(window));
    waiting_indexes_.erase(next);
    return true;
  }
  return false;
}

// Far from any side range, the chain needs neither digests nor a window.
bool ReplayAssembler::pass_chain_packets() {
  if (chain_.packets.empty()) return false;
  WallTime limit = chain_.get_first_time() + kWindowSpan - kMaxCopyDistance;
  for (const Window& window : sides_) limit = std::min(limit, window.get_first_time() - kMaxCopyDistance);
  const auto last = chain_.packets.end() - (chain_.has_ended ? 0 : 1);
  const auto end = std::ranges::lower_bound(chain_.packets.begin(), last, limit, {}, &ReplayPacket::time);
  if (end == chain_.packets.begin()) return false;
  for (auto packet = chain_.packets.begin(); packet != end; ++packet) add_packet_step(*packet);
  for (Window& window : sides_) {
    window.state.previous_time = last_packet_->time;
    window.state.is_aligned = window.state.is_anchored = false;
  }
  chain_.packets.erase(chain_.packets.begin(), end);
  return true;
}

PlacementInput ReplayAssembler::make_input(ReplayPackets chain, const Window& window) const {
  const ReplayPart& part = parts_[window.part_index];
  PlacementInput input{chain, window.packets, *part.side, window.state, chain_.has_ended, window.has_ended};
  const auto find_packet = [&](EpochId epoch, Sequence sequence) -> std::optional<size_t> {
    const auto found = std::ranges::find_if(chain, [&](const ReplayPacket& packet) {
      return packet.record.sequence == sequence && parts_[packet.part_index].stream.epoch == epoch;
    });
    return found != chain.end() ? std::optional<size_t>(found - chain.begin()) : std::nullopt;
  };
  if (previous_indexes_[window.part_index] && !window.state.has_started) {
    input.start_index = find_packet(part.stream.epoch, window.packets.front().record.sequence - 1);
  } else if (const std::optional<StreamPosition>& parent = part.side->exact_parent;
             parent && window.packets.front().record.sequence == part.side->packets.begin) {
    input.start_index = find_packet(parent->epoch, parent->end - 1);
  }
  if (input.start_index) ++*input.start_index;
  if (const std::optional<StreamPosition>& end = part.side->predecessor_end)
    input.predecessor_index = find_packet(end->epoch, end->end - 1);
  if (part.side->next_packet && window.has_ended && window.packets.back().record.sequence + 1 == part.side->packets.end)
    input.end_index = find_packet(part.side->next_packet->first, part.side->next_packet->second);
  return input;
}

// Decides on the packets before `limit`, or on all if no part has further ones.
void ReplayAssembler::decide_window(WallTime limit, bool is_complete) {
  decided_time_ = limit;
  std::ranges::for_each(chain_.packets, &ReplayPacket::classify_payload);
  std::deque<Layer> layers;
  ReplayPackets output = chain_.packets;
  for (Window& window : sides_) {
    std::ranges::for_each(window.packets, &ReplayPacket::classify_payload);
    const PlacementInput input = make_input(output, window);
    output = layers.emplace_back(Layer{&window, input, place_side_range(input)}).placement.output;
  }
  size_t count = output.size();
  if (is_complete) {
    limit = kEndOfTime;
  } else {
    const size_t early_count = std::ranges::lower_bound(output, limit, {}, &ReplayPacket::time) - output.begin();
    count = find_aligned_count(output, early_count);
    if (count < early_count) limit = output[count].time;
  }
  for (const ReplayPacket& packet : output.first(count)) {
    const auto layer =
        std::ranges::find(layers, packet.part_index, [](const Layer& other) { return other.window->part_index; });
    add_packet_step(packet, layer != layers.end() ? &layer->placement : nullptr);
  }
  if (count > 0) next_packet_ = count < output.size() ? std::optional(output[count]) : std::nullopt;
  for (auto layer = layers.rbegin(); layer != layers.rend(); ++layer) count = commit_layer(*layer, count, limit);
  chain_.packets.erase(chain_.packets.begin(), chain_.packets.begin() + static_cast<ptrdiff_t>(count));
}

size_t ReplayAssembler::commit_layer(const Layer& layer, size_t count, WallTime limit) {
  using Kind = SideDecision::Kind;
  Window& window = *layer.window;
  const std::vector<SideDecision>& decisions = layer.placement.decisions;
  window.state = layer.placement.advance_state(layer.input, count);
  const auto is_committed = [&](const SideDecision& decision) {
    return decision.kind != Kind::kAlternate && decision.output_index < count;
  };
  size_t end = 0;  // The alternates before it leave the window.
  for (size_t index = 0; index < decisions.size(); ++index) {
    if (is_committed(decisions[index]) && decisions[index].is_in_order) end = index + 1;
  }
  for (; end < decisions.size() && window.packets[end].time + window.state.offset < limit; ++end) {
    if (decisions[end].kind != Kind::kAlternate && decisions[end].is_in_order) break;
    window.state.is_aligned &= decisions[end].kind != Kind::kAlternate;
    window.state.follows_encoder_switch |= window.packets[end].follows_encoder_switch;
  }
  size_t kept_count = 0;
  for (size_t index = 0; index < decisions.size(); ++index) {
    const SideDecision& decision = decisions[index];
    Step step{.part_index = window.part_index, .record = window.packets[index].record, .reason = decision.reason};
    if (decision.kind == Kind::kAlternate ? index >= end : !is_committed(decision)) {
      window.packets[kept_count++] = window.packets[index];
    } else if (decision.kind == Kind::kAlternate) {
      step.kind = Step::Kind::kAlternate;
      step.time = window.packets[index].time + window.state.offset;
      step.is_anchored = window.state.has_offset();
      steps_.push_back(step);
    } else if (decision.kind == Kind::kDuplicate) {
      const ReplayPacket& original = layer.placement.output[decision.output_index];
      step.kind = Step::Kind::kDuplicate;
      step.original_part_index = original.part_index;
      step.original_sequence = original.record.sequence;
      steps_.push_back(step);
    }
  }
  window.state.has_started |= kept_count < window.packets.size();
  window.packets.resize(kept_count);
  const ReplayPackets committed = ReplayPackets(layer.placement.output).first(count);
  return count - std::ranges::count(committed, window.part_index, &ReplayPacket::part_index);
}

void ReplayAssembler::add_packet_step(const ReplayPacket& packet, const Placement* placement) {
  // The previous window has seen what precedes the packet.
  const bool follows_cut =
      next_packet_ && is_same_packet(*next_packet_, packet) ? next_packet_->follows_cut : packet.follows_cut;
  steps_.push_back({Step::Kind::kPacket, packet.part_index, packet.record, packet.time, follows_cut,
                    placement != nullptr && placement->is_estimated,
                    placement != nullptr && placement->state.has_offset()});
  last_packet_ = packet;
}

}  // namespace feedrelay
