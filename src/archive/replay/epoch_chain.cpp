#include "archive/replay/epoch_chain.h"

#include <algorithm>

#include "archive/replay/replay_packet.h"

namespace feedrelay {
namespace {

constexpr int kPrecedencePassCount = 4;

RangeSet shift_ranges(const RangeSet& times, Duration shift) {
  RangeSet shifted;
  for (const SequenceRange& range : times.get_ranges()) {
    shifted.add(SequenceRange{AirTime::to_position(AirTime::to_time(range.begin) + shift),
                              AirTime::to_position(AirTime::to_time(range.end) + shift)});
  }
  return shifted;
}

// Unlike RangeSet::get_intersection, it visits only the ranges within `bounds`.
RangeSet clip_ranges(const RangeSet& times, SequenceRange bounds) {
  RangeSet clipped;
  for (auto next = times.find_next(bounds.begin); next && next->begin < bounds.end; next = times.find_next(next->end))
    clipped.add(intersect_ranges(*next, bounds));
  return clipped;
}

Duration measure_time(const RangeSet& times) { return AirTime::to_time(times.count_members()).time_since_epoch(); }

class ChainBuilder {
 public:
  ChainBuilder(const MergedEpochs& epochs, const EpochTimeline& timeline) : timeline_(timeline) {
    nodes_.resize(epochs.size());
    for (const auto& [stream, epoch] : epochs) {
      Node& node = get_node(stream.epoch);
      node.id = stream.epoch;
      node.epoch = &epoch;
      node.link = timeline.get_link(stream.epoch);
      node.air_time = shift_ranges(timeline.get_air_time(stream.epoch), timeline.get_shift(stream.epoch));
      const std::optional<StreamPosition> parent = node.link ? node.link->parent : std::nullopt;
      if (parent && epochs.contains({stream.feed, parent->epoch})) get_node(parent->epoch).children.push_back(&node);
    }
    for (const Node& node : nodes_) {
      for (const SequenceRange& range : node.air_time.get_ranges()) air_time_.add(range);
    }
  }

  EpochChain build_chain() {
    for (Node& node : nodes_) define_segment(node);
    resolve_overlaps();
    const Node* previous = nullptr;
    for (Node& node : nodes_) {
      if (!node.link || node.rival_depth > 0) continue;
      const bool follows_parent =
          previous != nullptr && node.link->parent == StreamPosition{previous->id, previous->segment.packets.end};
      if (!follows_parent && node.segment.join == EpochJoin::kExact) node.segment.join = EpochJoin::kEstimated;
      if (node.segment.join == EpochJoin::kExact) {
        node.segment.lag = get_lag(node);
        node.segment.takeover_time = get_parent_takeover_time(node);
      }
      // An empty segment passes its join on to the packets that follow.
      if (node.segment.join == EpochJoin::kExact && is_segment_empty(*previous)) {
        node.segment.join = previous->segment.join;
        node.segment.lag = node.segment.join == EpochJoin::kExact ? node.segment.lag + previous->segment.lag : 0s;
      }
      node.segment.is_join_unrecorded = previous != nullptr && is_join_unrecorded(*previous, node);
      if (previous != nullptr) note_join(*previous, node);
      chain_.segments.push_back(node.segment);
      previous = &node;
    }
    add_side_ranges();
    return std::move(chain_);
  }

 private:
  struct Node {
    EpochId id{};
    const MergedEpoch* epoch = nullptr;
    std::optional<EpochLink> link;
    std::vector<const Node*> children;  // By their positions in this epoch.
    RangeSet air_time;                  // On the common axis.
    ChainSegment segment;
    size_t rival_depth = 0;  // Above that of each overlapping segment that has precedence. Zero in the chain.
    // Both as in SideRange.
    bool is_rival = false;
    std::optional<EpochId> fork_epoch;
  };

  Node& get_node(EpochId id) { return nodes_[timeline_.get_rank(id)]; }
  SequenceRange get_times(const Node& node) const {
    return AirTime::make_range(timeline_.get_start_time(node.id), timeline_.get_end_time(node.id));
  }

  static bool is_segment_empty(const Node& node) {
    return intersect_ranges(node.segment.packets, node.epoch->published).is_empty();
  }
  Duration get_lag(const Node& child) const {
    return child.link->clock_offset + timeline_.get_shift(child.id) - timeline_.get_shift(child.link->parent->epoch);
  }

  WallTime get_takeover_time(const Node& child) const {
    const std::optional<EpochCut>& cut = child.epoch->knowledge.air_time.get_cut();
    return std::max(cut ? cut->takeover_time + timeline_.get_shift(child.id) : WallTime{},
                    timeline_.get_link_time(child.id));
  }

  // The same by the parent's clock.
  WallTime get_parent_takeover_time(const Node& child) const {
    return get_takeover_time(child) - timeline_.get_shift(child.id) + timeline_.get_clock_shift(child.id) -
           timeline_.get_clock_shift(child.link->parent->epoch);
  }

  // A replaced publisher becomes the standby, whose copy is then as much earlier as the successor's was later.
  void note_join(const Node& previous, const Node& node) {
    const std::optional<EpochMarks>& marks = node.epoch->knowledge.marks;
    if (node.segment.join != EpochJoin::kExact) {
      standby_leads_[node.segment.start_time] = {};
    } else if (marks && marks->predecessor != previous.id) {
      standby_leads_[previous.segment.end_time] = std::max(node.segment.lag, Duration{});
    }
  }

  Duration find_standby_lead(WallTime time) const {
    const auto next = standby_leads_.upper_bound(time);
    return next != standby_leads_.begin() ? std::prev(next)->second : Duration{};
  }

  // The epochs of one spool have the same input, and so no copies of each other's packets.
  bool is_join_unrecorded(const Node& previous, const Node& node) const {
    const std::optional<EpochMarks>& marks = node.epoch->knowledge.marks;
    if (node.link->join == EpochJoin::kExact || (marks && marks->link) ||
        node.segment.start_time > previous.segment.end_time + kMaxInputLag)
      return false;
    std::optional<EpochId> predecessor = marks ? marks->predecessor : std::nullopt;
    for (size_t rank = timeline_.get_rank(node.id); predecessor && rank-- > timeline_.get_rank(previous.id);) {
      if (nodes_[rank].id != *predecessor) continue;
      if (nodes_[rank].id == previous.id) return false;
      predecessor = nodes_[rank].epoch->knowledge.marks.value_or(EpochMarks{}).predecessor;
    }
    return true;
  }

  void define_segment(Node& node) const {
    // Release 0.1.0 has recorded no air time.
    if (!node.link && !node.epoch->knowledge.marks && clip_ranges(air_time_, get_times(node)).is_empty())
      node.link = EpochLink{.epoch = node.id, .join = EpochJoin::kEstimated};
    if (!node.link) return;
    std::ranges::stable_sort(node.children, {}, [](const Node* child) { return child->link->parent->end; });
    const Sequence begin = node.link->first_sequence;
    const Node* const child = node.children.empty() ? nullptr : node.children.front();
    node.segment = {node.id,
                    {begin, child != nullptr ? std::max(begin, child->link->parent->end) : kEndOfSequences},
                    node.link->join,
                    timeline_.get_link_time(node.id),
                    child != nullptr ? timeline_.get_parent_end_time(child->id) : timeline_.get_end_time(node.id)};
    const std::optional<EpochMarks>& marks = child != nullptr ? child->epoch->knowledge.marks : std::nullopt;
    if (marks && marks->link && marks->link->parent && marks->link->parent->epoch == node.id)
      node.segment.linked_end = marks->link->parent->end;
  }

  // Two segments overlap in time only if no link orders them. The one that has aired at that time stays in the chain,
  // and of two such segments the one with the higher term, or else the earlier one.
  void resolve_overlaps() {
    std::vector<Node*> open_nodes;
    std::vector<std::pair<const Node*, Node*>> precedences;
    for (Node& node : nodes_) {
      if (!node.link || is_segment_empty(node)) continue;
      std::erase_if(open_nodes, [&](const Node* other) { return other->segment.end_time <= node.segment.start_time; });
      for (Node* const earlier : open_nodes) {
        if (node.link->parent && node.link->parent->epoch == earlier->id) continue;
        const SequenceRange overlap =
            AirTime::make_range(node.segment.start_time, std::min(node.segment.end_time, earlier->segment.end_time));
        const auto has_aired = [&](const Node& rival) {
          return rival.air_time.is_empty() ||
                 2 * clip_ranges(rival.air_time, overlap).count_members() >= overlap.get_size();
        };
        const bool has_terms = node.link->term.number > 0 && earlier->link->term.number > 0;
        const bool is_later_preferred = has_aired(node) != has_aired(*earlier)
                                            ? has_aired(node)
                                            : has_terms && node.link->term.outranks(earlier->link->term);
        Node& loser = is_later_preferred ? *earlier : node;
        precedences.emplace_back(is_later_preferred ? &node : earlier, &loser);
        if (has_aired(loser) && has_terms) loser.fork_epoch = is_later_preferred ? node.id : earlier->id;
        loser.is_rival |= has_aired(loser) && !has_terms;
      }
      open_nodes.push_back(&node);
    }
    // Precedence can pass forwards and backwards in time, and can form a cycle.
    for (int pass = 0; pass < kPrecedencePassCount; ++pass) {
      for (const auto& [winner, loser] : precedences)
        loser->rival_depth = std::max(loser->rival_depth, winner->rival_depth + 1);
      std::ranges::reverse(precedences);
    }
  }

  void add_side_ranges() {
    std::vector<const Node*> rivals;
    for (const Node& node : nodes_) {
      if (node.rival_depth > 0) rivals.push_back(&node);
    }
    std::ranges::stable_sort(rivals, {}, &Node::rival_depth);
    for (const Node* node : rivals) {
      SideRange& side = add_side_range(*node, node->segment.packets);
      if (node->link->join == EpochJoin::kExact) side.exact_parent = node->link->parent;
      const std::optional<EpochMarks>& marks = node->epoch->knowledge.marks;
      if (marks && node->link->parent && marks->predecessor == node->link->parent->epoch)
        side.predecessor_end = node->link->parent;
      side.is_rival = node->is_rival;
      side.fork_epoch = node->fork_epoch;
      set_air_time(*node, AirTime::make_range(node->segment.start_time, node->segment.end_time), side);
    }
    for (const Node& node : nodes_) add_tails(node);
    for (const Node& node : nodes_) {
      if (!node.link || node.link->first_sequence == 0) continue;
      SideRange& side = add_side_range(node, {0, node.link->first_sequence});
      side.next_packet = {node.id, node.link->first_sequence};
      side.is_next_packet_exact = true;
      side.role = EpochRole::kStandby;
      if (node.link->join == EpochJoin::kNewStream) side.relation = StreamRelation::kOther;
    }
    const auto first_unlinked = std::ssize(chain_.side_ranges);
    for (const Node& node : nodes_) {
      if (!node.link) add_unlinked_epoch(node);
    }
    std::ranges::stable_sort(chain_.side_ranges.begin() + first_unlinked, chain_.side_ranges.end(), {},
                             [](const SideRange& side) {
                               return std::tuple(side.relation != StreamRelation::kSame,
                                                 side.role == EpochRole::kRefused, side.role == EpochRole::kPending);
                             });
  }

  static EpochRole get_role(const Node& node) {
    const std::optional<EpochMarks>& marks = node.epoch->knowledge.marks;
    return node.link ? EpochRole::kActive : marks ? marks->role : EpochRole::kUnknown;
  }

  SideRange& add_side_range(const Node& node, SequenceRange packets) {
    return chain_.side_ranges.emplace_back(SideRange{.epoch = node.id, .packets = packets, .role = get_role(node)});
  }

  // A publisher that has not learned of its replacement can return in the same epoch, which then has a further child.
  void add_tails(const Node& node) {
    for (size_t index = 0; node.link && index < node.children.size(); ++index) {
      const Node& child = *node.children[index];
      const Node* const next = index + 1 < node.children.size() ? node.children[index + 1] : nullptr;
      const SequenceRange packets{std::max(node.link->first_sequence, child.link->parent->end),
                                  next != nullptr ? next->link->parent->end : kEndOfSequences};
      if (packets.is_empty()) continue;
      SideRange& side = add_side_range(node, packets);
      if (next != nullptr)
        side.next_packet = {next->id, std::max(next->link->first_sequence, next->epoch->published.begin)};
      side.is_next_packet_exact = next != nullptr && next->link->join == EpochJoin::kExact;
      if (child.link->join == EpochJoin::kNewStream) side.relation = StreamRelation::kOther;
      if (child.link->join == EpochJoin::kExact) {
        side.relation = StreamRelation::kSame;
        side.offset = get_lag(child);
        side.takeover_time = get_parent_takeover_time(child);
      }
      // An ingest accepts the replaced publisher until it hears of the takeover.
      set_air_time(node,
                   AirTime::make_range(
                       get_takeover_time(child) + kMaxPause,
                       next != nullptr ? timeline_.get_parent_end_time(next->id) : timeline_.get_end_time(node.id)),
                   side);
    }
  }

  void add_unlinked_epoch(const Node& node) {
    SideRange& side = add_side_range(node, kAllSequences);
    const std::optional<EpochMarks>& marks = node.epoch->knowledge.marks;
    if (marks && marks->is_same_stream) {
      side.relation = StreamRelation::kSame;
    } else if (side.role == EpochRole::kStandby) {
      // No payload can match before the active publisher has reached the start of an earlier copy.
      side.offset = find_standby_lead(timeline_.get_start_time(node.id));
    }
    if (side.role == EpochRole::kRefused || side.role == EpochRole::kUnknown)
      side.refused_time = shift_ranges(clip_ranges(air_time_, get_times(node)), -timeline_.get_shift(node.id));
  }

  void set_air_time(const Node& node, SequenceRange times, SideRange& side) {
    const RangeSet aired = clip_ranges(node.air_time, times);
    side.air_time = shift_ranges(node.air_time.is_empty() && side.is_rival ? RangeSet{times} : aired,
                                 -timeline_.get_shift(node.id));
    if (aired.is_empty()) return;
    for (const ChainSegment& segment : chain_.segments) {
      const RangeSet overlap = clip_ranges(aired, AirTime::make_range(segment.start_time, segment.end_time));
      if (side.fork_epoch || segment.epoch == node.id || overlap.is_empty()) continue;
      if (measure_time(overlap.get_intersection(get_node(segment.epoch).air_time)) > kMaxPause)
        side.fork_epoch = segment.epoch;
    }
  }

  const EpochTimeline& timeline_;
  std::vector<Node> nodes_;                     // By rank.
  RangeSet air_time_;                           // Of all epochs, on the common axis.
  std::map<WallTime, Duration> standby_leads_;  // Each applies from its time on.
  EpochChain chain_;
};

}  // namespace

bool has_aired(const ChainSegment& segment, const MergedEpoch& epoch, const PacketRecord& record) {
  return record.sequence < segment.linked_end ||
         epoch.knowledge.air_time.get_ranges().contains(AirTime::to_position(record.timestamp));
}

EpochChain build_epoch_chain(const MergedEpochs& epochs, const EpochTimeline& timeline) {
  return ChainBuilder(epochs, timeline).build_chain();
}

}  // namespace feedrelay
