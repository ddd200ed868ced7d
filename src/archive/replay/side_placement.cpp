#include "archive/replay/side_placement.h"

#include <algorithm>

#include "archive/replay/byte_overlap.h"

namespace feedrelay {
namespace {

using MatchKind = SideMatch::Kind;

// Fewer conflicts can be a coincidence.
constexpr size_t kMinConflictCount = 3;
constexpr size_t kNotInserted = ~size_t{0};
constexpr WallTime kEndOfTime{2 * kNever.time_since_epoch()};

bool is_clock_reference(const ReplayPacket& packet) { return packet.kind == PayloadKind::kClockReference; }

class Placer {
 public:
  explicit Placer(const PlacementInput& input)
      : input_(input),
        chain_(input.chain),
        side_(input.side),
        alignment_input_{
            .chain = chain_,
            .side = side_,
            .bounds = {input.start_index.value_or(0),
                       std::max(input.start_index.value_or(0), input.end_index.value_or(chain_.size())), 0,
                       side_.size(), input.start_index || input.state.is_aligned, input.end_index.has_value()},
            .previous_time = input.state.previous_time,
            .offset = input.state.offset,
            .is_same_stream = input.range.relation == StreamRelation::kSame,
            .is_start_anchored = input.state.is_anchored},
        alignment_(align_packets(alignment_input_)),
        insertions_(side_.size()) {
    result_.decisions.resize(side_.size());
    result_.state = input.state;
  }

  Placement place_packets() {
    review_anchors();
    for (size_t index = 0; index < side_.size(); ++index) {
      const SideMatch& match = alignment_.matches[index];
      if (match.kind == MatchKind::kLost) insertions_[index] = {match.chain_index, estimate_time(index, get_offset())};
    }
    for (const AlignedInterval& interval : alignment_.intervals) place_interval(interval);
    build_output();
    return std::move(result_);
  }

 private:
  struct Insertion {
    size_t chain_index = kNotInserted;  // Of the packet that it precedes.
    WallTime time;
    bool follows_cut = false;
  };
  // One interval, while its breaks are filled.
  struct Filling {
    AlignedInterval interval;
    size_t next_index = 0;  // The side range's earlier packets are inserted or skipped.
    // The chain's packets in the interval whose order is unknown, if any, lie within this range.
    size_t unordered_begin = 0;
    size_t unordered_end = 0;
    Duration start_offset{};
    Duration end_offset{};
  };

  Duration get_offset() const { return result_.state.offset; }
  WallTime estimate_time(size_t side_index, Duration offset) const { return side_[side_index].time + offset; }
  bool is_unmatched(size_t side_index) const { return alignment_.matches[side_index].kind == MatchKind::kNone; }
  bool has_break(size_t chain_index) const {
    return alignment_input_.has_break(chain_index) && (chain_index < chain_.size() || input_.has_chain_ended);
  }
  bool is_anchored(size_t chain_index) const {
    return chain_index < chain_.size() && alignment_.is_chain_anchored[chain_index];
  }
  bool is_previous_anchored(size_t chain_index) const {
    return chain_index > 0 ? is_anchored(chain_index - 1) : input_.state.is_anchored;
  }

  bool has_encoder_switch(const AlignedInterval& interval) const {
    const auto has_switch = [](ReplayPackets packets, size_t begin, size_t end) {
      return std::ranges::any_of(packets.subspan(begin, std::min(end + 1, packets.size()) - begin),
                                 &ReplayPacket::follows_encoder_switch);
    };
    return has_switch(chain_, interval.chain_begin, interval.chain_end) ||
           has_switch(side_, interval.side_begin, interval.side_end) ||
           (input_.state.follows_encoder_switch && interval.side_begin == 0);
  }

  // Between two aligned packets, inputs of one stream both lose datagrams less often than one of them does. Two
  // encoders with equal audio have other video in nearly every interval.
  // Returns the number of intervals in which both have a packet that the other lacks, or zero if those are few.
  size_t count_frequent_conflicts() const {
    size_t conflict_count = 0;
    size_t loss_count = 0;
    for (const AlignedInterval& interval : alignment_.intervals) {
      if (!interval.is_start_aligned || !interval.is_end_aligned || has_encoder_switch(interval)) continue;
      bool has_chain_packet = false;
      bool has_side_packet = false;
      for (size_t index = interval.chain_begin; index < interval.chain_end; ++index)
        has_chain_packet |= !alignment_.is_chain_ordered[index];
      for (size_t index = interval.side_begin; index < interval.side_end; ++index)
        has_side_packet |= is_unmatched(index);
      conflict_count += has_chain_packet && has_side_packet ? 1 : 0;
      loss_count += has_chain_packet != has_side_packet ? 1 : 0;
    }
    const size_t min_count = input_.state.has_many_conflicts ? 1 : kMinConflictCount;
    const bool is_frequent = conflict_count >= min_count && conflict_count > loss_count;
    return input_.range.relation != StreamRelation::kSame && is_frequent ? conflict_count : 0;
  }

  void review_anchors() {
    SideState& state = result_.state;
    const size_t conflict_count = count_frequent_conflicts();
    state.has_many_conflicts = conflict_count > 0;
    if (state.has_many_conflicts) {
      // In one stream, each conflict is a loss of both inputs.
      is_other_stream_ = std::ranges::any_of(std::array{chain_, side_}, [&](ReplayPackets packets) {
        return 2 * count_input_losses(packets).value_or(conflict_count) < conflict_count;
      });
      alignment_.intervals = {alignment_input_.bounds};
      alignment_.anchors.clear();
      alignment_.is_chain_ordered.assign(chain_.size(), false);
      alignment_.is_chain_anchored.assign(chain_.size(), false);
      for (SideMatch& match : alignment_.matches)
        match.kind = match.is_duplicate() ? MatchKind::kReordered : MatchKind::kNone;
      state.offset = input_.range.offset;
    } else if (!alignment_.anchors.empty()) {
      const Anchor first = alignment_.anchors.front();
      if (!state.has_anchor) state.offset = chain_[first.chain_index].time - side_[first.side_index].time;
      state.has_anchor = true;
      state.is_offset_proven |= !alignment_.is_loop;
    }
  }

  std::optional<Duration> find_offset(size_t side_index) const {
    if (side_index >= side_.size() || alignment_.matches[side_index].kind != MatchKind::kAligned) return {};
    return chain_[alignment_.matches[side_index].chain_index].time - side_[side_index].time;
  }

  // The largest offset of the aligned packets from `side_index` forwards, or the smallest one backwards, within
  // kMaxPause. The offsets of unmatched packets vary as much, so only a larger difference in time proves their order.
  std::optional<Duration> find_extreme_offset(size_t side_index, bool is_forward) const {
    std::optional<Duration> extreme = find_offset(side_index);
    if (!extreme) return {};
    for (size_t index = side_index; index < side_.size(); is_forward ? ++index : --index) {
      if (std::chrono::abs(side_[index].time - side_[side_index].time) > kMaxPause) break;
      const Duration offset = find_offset(index).value_or(*extreme);
      extreme = is_forward ? std::max(*extreme, offset) : std::min(*extreme, offset);
    }
    return extreme;
  }

  void place_interval(const AlignedInterval& interval) {
    if (interval.side_begin == interval.side_end) return;
    const std::optional<Duration> start_offset = find_offset(interval.side_begin - 1);
    const std::optional<Duration> end_offset = find_offset(interval.side_end);
    Filling filling{interval,
                    interval.side_begin,
                    interval.chain_end,
                    interval.chain_begin,
                    start_offset.value_or(input_.state.has_anchor ? get_offset() : end_offset.value_or(get_offset())),
                    end_offset.value_or(start_offset.value_or(get_offset()))};
    for (size_t index = interval.chain_begin; index < interval.chain_end; ++index) {
      if (alignment_.is_chain_ordered[index]) continue;
      filling.unordered_begin = std::min(filling.unordered_begin, index);
      filling.unordered_end = index + 1;
    }
    const bool has_switch = has_encoder_switch(interval);
    if (interval.is_start_aligned && interval.is_end_aligned && filling.unordered_begin >= filling.unordered_end &&
        !has_switch) {
      insert_between_anchors(filling);
    } else {
      for (size_t index = interval.chain_begin; index <= interval.chain_end; ++index) {
        if (has_break(index)) fill_break(index, filling);
      }
      if (!has_switch && filling.next_index == interval.side_begin) fill_dropout(filling);
    }
    for (size_t index = interval.side_begin; index < interval.side_end; ++index) {
      if (insertions_[index].chain_index == kNotInserted)
        result_.decisions[index].reason = find_reason(index, filling, has_switch);
    }
  }

  bool is_end_exact(const AlignedInterval& interval) const {
    return interval.side_end < side_.size() || input_.range.is_next_packet_exact;
  }

  void insert_between_anchors(const Filling& filling) {
    const AlignedInterval& interval = filling.interval;
    size_t chain_index = interval.chain_begin;
    const size_t first_index = interval.side_begin - std::min(interval.side_begin, kMaxReorderDistance);
    for (size_t index = first_index; index < interval.side_end; ++index) {
      const SideMatch& match = alignment_.matches[index];
      if (match.kind == MatchKind::kNone && index >= interval.side_begin)
        insertions_[index] = {chain_index, estimate_time(index, filling.start_offset)};
      if (match.is_duplicate() && match.chain_index < interval.chain_end)
        chain_index = std::max(chain_index, match.chain_index + 1);
    }
    fill_ends_.emplace_back(interval.chain_end, !is_end_exact(interval));
  }

  // How far the first or last packets of the range may overlap the chain in time, and still belong into a break. They
  // share no payload with the chain, so they are another stream or an earlier or later part of the same one.
  Duration get_max_overlap() const {
    const SideRange& range = input_.range;
    if (range.is_rival || range.relation == StreamRelation::kSame) return kMaxInputLag;
    if (result_.state.has_many_conflicts) return {};
    const bool is_linked = (range.role == EpochRole::kActive || range.next_packet) && !range.fork_epoch;
    return result_.state.has_anchor || (is_linked && range.relation != StreamRelation::kOther) ? kMaxPause : Duration{};
  }

  // The first packet of the interval that is not before `time`.
  size_t find_side_index(WallTime time, Duration offset, const Filling& filling) const {
    const ReplayPackets packets = side_.subspan(filling.next_index, filling.interval.side_end - filling.next_index);
    return filling.next_index +
           (std::ranges::lower_bound(packets, time - offset, {}, &ReplayPacket::time) - packets.begin());
  }

  // The chain's time of the first packet of a standby's earlier copy, which needs no common payload. It follows from
  // the PCRs before the break at `chain_index`, or else from the last takeover. Empty unless the copy is that much
  // earlier.
  std::optional<WallTime> find_lead_start(size_t chain_index) const {
    if (result_.state.has_many_conflicts || input_.range.role != EpochRole::kStandby) return {};
    size_t begin = chain_index;
    while (begin > 0 && (begin == chain_index || !alignment_input_.has_break(begin))) --begin;
    const std::optional<Duration> step = measure_pcr_step(chain_.subspan(begin, chain_index - begin), side_);
    const Duration lead =
        step ? alignment_input_.get_previous_time(chain_index) + *step - side_.front().time : input_.range.offset;
    const bool is_earlier = step != 0s && lead > kMaxPause && lead <= kMaxInputLag + kMaxPause;
    return is_earlier ? std::optional(estimate_time(0, lead)) : std::nullopt;
  }

  void fill_break(size_t chain_index, Filling& filling) {
    const AlignedInterval& interval = filling.interval;
    if (filling.next_index == interval.side_end || chain_index <= input_.predecessor_index) return;
    const WallTime start_time = alignment_input_.get_previous_time(chain_index);
    const WallTime end_time = chain_index < chain_.size() ? chain_[chain_index].time : kEndOfTime;
    const bool is_start_joined = interval.is_start_aligned && chain_index <= filling.unordered_begin &&
                                 filling.next_index == interval.side_begin;
    const bool is_end_joined = interval.is_end_aligned && chain_index >= filling.unordered_end;
    const Duration min_offset = find_extreme_offset(interval.side_begin - 1, false).value_or(filling.start_offset);
    const Duration max_offset = find_extreme_offset(interval.side_end, true).value_or(filling.end_offset);
    size_t begin = is_start_joined ? filling.next_index : find_side_index(start_time + 1ns, min_offset, filling);
    size_t end = is_end_joined ? interval.side_end : find_side_index(end_time, max_offset, filling);
    const bool is_at_range_start = filling.next_index == 0 && !input_.state.has_started && !interval.is_start_aligned;
    const std::optional<WallTime> lead_start = is_at_range_start ? find_lead_start(chain_index) : std::nullopt;
    if (lead_start >= end_time && !is_end_joined) return;
    const bool is_lead = lead_start > start_time - kMaxPause;
    if (begin >= end && !is_start_joined && !is_end_joined && !is_lead) return;

    // The offset may be that of another publisher than the one next to the break, so the clocks count too.
    const std::optional<size_t> byte_begin = is_start_joined ? std::nullopt : find_byte_position(chain_index, false);
    if (byte_begin) {
      begin = std::clamp(*byte_begin, filling.next_index, interval.side_end);
    } else if (is_lead || (is_at_range_start && estimate_time(0, std::max(filling.start_offset, Duration{})) >
                                                    start_time - get_max_overlap())) {
      begin = 0;
    } else if (!is_start_joined && !is_previous_anchored(chain_index)) {
      begin = end_time - start_time > kMaxPause || is_end_joined ? find_entry_point(begin, end) : end;
    }
    if (const std::optional<size_t> byte_end = is_end_joined ? std::nullopt : find_byte_position(chain_index, true)) {
      end = std::min(*byte_end, interval.side_end);
    } else if (interval.side_end == side_.size() && input_.has_side_ended && (begin < end || is_start_joined) &&
               !interval.is_end_aligned &&
               estimate_time(side_.size() - 1, std::min(filling.end_offset, Duration{})) - get_max_overlap() <
                   end_time) {
      end = side_.size();
    }
    insert_fill({begin, end}, chain_index, is_start_joined, is_end_joined, filling);
  }

  // A range that starts or ends during a dropout of the chain's input has an anchor on one side only. Its packets
  // belong there if they arrived while the chain had none.
  void fill_dropout(Filling& filling) {
    const AlignedInterval& interval = filling.interval;
    const bool is_at_end = interval.is_start_aligned;
    const size_t index = is_at_end ? interval.chain_begin : interval.chain_end;
    if (interval.is_start_aligned == interval.is_end_aligned || !is_anchored(index) || has_break(index)) return;
    if (is_at_end ? !input_.has_side_ended : input_.state.has_started) return;
    const Duration offset = is_at_end ? filling.start_offset : filling.end_offset;
    const WallTime outer_time = estimate_time(is_at_end ? interval.side_end - 1 : interval.side_begin, offset);
    if (outer_time <= alignment_input_.get_previous_time(index) || outer_time >= chain_[index].time) return;
    insert_fill({interval.side_begin, interval.side_end}, index, is_at_end, !is_at_end, filling);
  }

  // A decoder can enter another stream only at a keyframe. Subscribers have got every packet that aired.
  size_t find_entry_point(size_t begin, size_t end) const {
    const auto is_keyframe = [](const ReplayPacket& packet) { return packet.record.is_keyframe; };
    if (std::ranges::none_of(side_, is_keyframe)) return begin;
    while (begin < end && !is_keyframe(side_[begin]) &&
           !input_.range.air_time.contains(AirTime::to_position(side_[begin].record.timestamp)))
      ++begin;
    return begin;
  }

  // Where the side range has the chain's bytes before a break, or after it, in other datagrams. Returns the side index
  // at which a fill begins, or ends.
  std::optional<size_t> find_byte_position(size_t chain_index, bool is_after_break) {
    if (is_after_break ? is_anchored(chain_index) : is_previous_anchored(chain_index)) return {};
    if (!side_bytes_) side_bytes_.emplace(side_);
    const std::optional<ptrdiff_t> offset = std::ranges::any_of(side_, is_clock_reference)
                                                ? find_offset_by_pcr(chain_index, is_after_break)
                                                : find_offset_by_overlap(chain_index, is_after_break);
    if (!offset) return {};
    const auto [first, end] = side_bytes_->find_packets(*offset);
    if (first < end) alignment_.matches[first].kind = MatchKind::kPartial;
    return is_after_break ? first : end;
  }

  // Two encoders can have equal bytes everywhere else in MPEG-TS. Returns the break's offset in `side_bytes_`.
  std::optional<ptrdiff_t> find_offset_by_pcr(size_t chain_index, bool is_after_break) const {
    ptrdiff_t distance = 0;  // From the start of the packet at `index` to the break.
    for (size_t index = is_after_break ? chain_index : chain_index - 1; index < chain_.size();) {
      const auto size = std::ssize(chain_[index].record.payload);
      if (!is_after_break) distance += size;
      if (is_clock_reference(chain_[index])) {
        const std::optional<ptrdiff_t> offset = side_bytes_.value().find_offset(chain_[index].record.payload);
        return offset ? std::optional(*offset + distance) : std::nullopt;
      }
      if (is_after_break) distance -= size;
      if (alignment_input_.has_break(is_after_break ? index + 1 : index)) break;
      is_after_break ? ++index : --index;
    }
    return {};
  }

  // The same for another format. It compares as many bytes as the two packets next to the break have, like an anchor.
  std::optional<ptrdiff_t> find_offset_by_overlap(size_t chain_index, bool is_after_break) const {
    if (alignment_.is_loop) return {};
    size_t begin = chain_index;
    size_t end = chain_index;
    if (is_after_break) {
      while (end < chain_.size() && (end == begin || !alignment_input_.has_break(end))) ++end;
    } else {
      while (begin > 0 && (end == begin || !alignment_input_.has_break(begin))) --begin;
    }
    const ReplayPackets packets = chain_.subspan(begin, end - begin);
    const size_t count = std::min<size_t>(packets.size(), 2);
    size_t compared_bytes = 0;
    for (const ReplayPacket& packet : is_after_break ? packets.first(count) : packets.last(count)) {
      if (packet.kind != PayloadKind::kOpaque) return {};
      compared_bytes += packet.record.payload.size();
    }
    compared_bytes = std::max(compared_bytes, ByteStream::kMinOverlapBytes);
    return is_after_break ? side_bytes_.value().find_start_of(ByteStream(packets), compared_bytes)
                          : side_bytes_.value().find_end_of(ByteStream(packets), compared_bytes);
  }

  void insert_fill(std::pair<size_t, size_t> indexes, size_t chain_index, bool is_start_joined, bool is_end_joined,
                   Filling& filling) {
    bool follows_cut = !is_start_joined;
    bool has_insertion = false;
    for (size_t index = indexes.first; index < indexes.second; ++index) {
      const bool is_refused = !is_start_joined && !is_end_joined &&
                              input_.range.refused_time.contains(AirTime::to_position(side_[index].record.timestamp));
      follows_cut |= is_refused || alignment_.matches[index].kind == MatchKind::kPartial;
      if (is_refused || !is_unmatched(index)) continue;
      const Duration offset = is_end_joined && !is_start_joined ? filling.end_offset : filling.start_offset;
      insertions_[index] = {chain_index, estimate_time(index, offset), std::exchange(follows_cut, false)};
      has_insertion = true;
    }
    if (!has_insertion) return;
    filling.next_index = indexes.second;
    fill_ends_.emplace_back(chain_index, follows_cut || !is_end_joined || !is_end_exact(filling.interval));
  }

  AlternateReason find_reason(size_t side_index, const Filling& filling, bool has_switch) const {
    const SideRange& range = input_.range;
    if (side_[side_index].kind == PayloadKind::kStuffing) return AlternateReason::kStuffing;
    if (range.role == EpochRole::kRefused) return AlternateReason::kRefused;
    if (alignment_.matches[side_index].kind == MatchKind::kPartial) return AlternateReason::kPartial;
    if (has_switch) return AlternateReason::kOtherStream;
    // The chain's packets of that time, or those next to the interval.
    const AlignedInterval& interval = filling.interval;
    const auto next =
        std::ranges::lower_bound(chain_, estimate_time(side_index, filling.start_offset), {}, &ReplayPacket::time);
    const size_t index =
        std::clamp(static_cast<size_t>(next - chain_.begin()), interval.chain_begin, interval.chain_end);
    const bool is_same_stream = has_break(index) ? is_previous_anchored(index) && is_anchored(index)
                                                 : is_previous_anchored(index) || is_anchored(index);
    if (is_same_stream || range.relation == StreamRelation::kSame ||
        (result_.state.has_many_conflicts && range.relation == StreamRelation::kUnknown && !is_other_stream_))
      return AlternateReason::kUnordered;
    return range.role == EpochRole::kPending ? AlternateReason::kPending : AlternateReason::kOtherStream;
  }

  void build_output() {
    std::vector<size_t> inserted;  // Side indexes.
    std::vector<bool> is_aligned(chain_.size());
    // The chain indexes that the side range spans. It lacks none of the other packets.
    size_t span_begin = input_.state.has_started ? 0 : chain_.size();
    size_t span_end = input_.has_side_ended ? 0 : chain_.size();
    for (size_t index = 0; index < side_.size(); ++index) {
      const SideMatch& match = alignment_.matches[index];
      const bool is_inserted = insertions_[index].chain_index != kNotInserted;
      if (is_inserted) inserted.push_back(index);
      if (match.kind == MatchKind::kAligned) is_aligned[match.chain_index] = true;
      if (!is_inserted && !match.is_duplicate()) continue;
      const size_t chain_index = is_inserted ? insertions_[index].chain_index : match.chain_index;
      span_begin = std::min(span_begin, chain_index);
      span_end = std::max(span_end, is_inserted ? chain_index : chain_index + 1);
    }
    result_.is_estimated = alignment_.is_loop && !result_.state.is_offset_proven && !alignment_.anchors.empty();
    std::vector<ReplayPacket>& output = result_.output;
    output.reserve(chain_.size() + inserted.size());
    std::vector<size_t> output_indexes(chain_.size());
    auto next_inserted = inserted.begin();
    for (size_t index = 0; index <= chain_.size(); ++index) {
      for (; next_inserted != inserted.end() && insertions_[*next_inserted].chain_index <= index; ++next_inserted)
        append_insertion(*next_inserted, index);
      if (index == chain_.size()) break;
      output_indexes[index] = output.size();
      output.push_back(chain_[index]);
      output.back().is_unaligned |= index >= span_begin && index < span_end && is_anchored(index) && !is_aligned[index];
      result_.is_anchored.push_back(is_anchored(index));
    }
    for (const auto& [index, follows_cut] : fill_ends_) {
      if (index < chain_.size()) output[output_indexes[index]].follows_cut = follows_cut;
    }
    for (size_t index = 0; index < side_.size(); ++index) {
      const SideMatch& match = alignment_.matches[index];
      // An alternate of another encoder is one range, even if some of its payloads are equal.
      if (!match.is_duplicate() || result_.state.has_many_conflicts) continue;
      result_.decisions[index] = {.kind = SideDecision::Kind::kDuplicate,
                                  .is_in_order = match.kind == MatchKind::kAligned,
                                  .output_index = output_indexes[match.chain_index]};
    }
  }

  void append_insertion(size_t side_index, size_t chain_index) {
    std::vector<ReplayPacket>& output = result_.output;
    const WallTime min_time = output.empty() ? input_.state.previous_time : output.back().time;
    const WallTime max_time = chain_index < chain_.size() ? chain_[chain_index].time : kEndOfTime;
    result_.decisions[side_index] = {.kind = SideDecision::Kind::kInserted, .output_index = output.size()};
    ReplayPacket& packet = output.emplace_back(side_[side_index]);
    packet.time = std::min(std::max(insertions_[side_index].time, min_time), max_time);
    packet.follows_cut = insertions_[side_index].follows_cut;
    packet.is_unaligned = is_anchored(chain_index) && !has_break(chain_index);
    result_.is_anchored.push_back(is_previous_anchored(chain_index));
  }

  const PlacementInput& input_;
  ReplayPackets chain_;
  ReplayPackets side_;
  AlignmentInput alignment_input_;
  Alignment alignment_;
  std::vector<Insertion> insertions_;               // By side index.
  std::vector<std::pair<size_t, bool>> fill_ends_;  // Chain indexes, with their new ReplayPacket::follows_cut.
  std::optional<ByteStream> side_bytes_;
  bool is_other_stream_ = false;  // Although it has anchors.
  Placement result_;
};

}  // namespace

SideState Placement::advance_state(const PlacementInput& input, size_t count) const {
  SideState next = state;
  if (count == 0) return next;
  const size_t part_index = input.side.front().part_index;
  std::optional<size_t> last_index;  // In `output`, of the last packet that the side range has in order.
  size_t side_end = 0;
  for (size_t index = 0; index < decisions.size(); ++index) {
    const SideDecision& decision = decisions[index];
    if (decision.kind == SideDecision::Kind::kAlternate || !decision.is_in_order || decision.output_index >= count)
      continue;
    last_index = decision.output_index;
    side_end = index + 1;
    if (decision.kind == SideDecision::Kind::kDuplicate && is_anchored[decision.output_index])
      next.offset = output[decision.output_index].time - input.side[index].time;
  }
  size_t chain_count = 0;
  next.follows_encoder_switch &= side_end == 0;
  for (size_t index = 0; index < count; ++index) {
    next.follows_encoder_switch |= index > last_index && output[index].follows_encoder_switch;
    if (output[index].part_index == part_index) continue;
    ++chain_count;
    next.previous_time = output[index].time;
  }
  next.is_aligned = last_index == count - 1 || (input.start_index == chain_count && side_end == 0);
  next.is_anchored = is_anchored[count - 1];
  return next;
}

Placement place_side_range(const PlacementInput& input) { return Placer(input).place_packets(); }

}  // namespace feedrelay
