#include "archive/replay/packet_alignment.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace feedrelay {
namespace {

using Kind = SideMatch::Kind;

constexpr uint32_t kNoIndex = ~uint32_t{0};

size_t measure_distance(size_t left, size_t right) { return std::max(left, right) - std::min(left, right); }

// Links the packets of a window that have equal digests.
class DigestIndex {
 public:
  explicit DigestIndex(ReplayPackets packets)
      : packets_(packets), previous_(packets.size(), kNoIndex), next_(packets.size(), kNoIndex) {
    first_.reserve(packets.size());
    for (auto index = static_cast<uint32_t>(packets.size()); index-- > 0;) {
      const auto [entry, is_new] = first_.try_emplace(packets[index].digest, index);
      if (is_new) continue;
      next_[index] = std::exchange(entry->second, index);
      previous_[next_[index]] = index;
    }
  }

  uint32_t find_first(uint64_t digest) const {
    const auto found = first_.find(digest);
    return found != first_.end() ? found->second : kNoIndex;
  }
  uint32_t get_previous(size_t index) const { return previous_[index]; }
  uint32_t get_next(size_t index) const { return next_[index]; }
  bool is_unique(size_t index) const { return previous_[index] == kNoIndex && next_[index] == kNoIndex; }
  // True if the payload does not recur within kMaxPause.
  bool is_isolated(size_t index) const {
    return std::ranges::all_of(std::array{previous_[index], next_[index]}, [&](uint32_t other) {
      return other == kNoIndex || std::chrono::abs(packets_[other].time - packets_[index].time) > kMaxPause;
    });
  }
  // A live stream has a new payload, such as a clock reference, several times a second.
  bool has_loop() const {
    size_t begin = 0;  // Of the current sequence of recurring payloads.
    for (size_t index = 0; index < packets_.size(); ++index) {
      if (previous_[index] == kNoIndex) {
        begin = index + 1;
      } else if (packets_[index].time - packets_[index - 1].time > kMaxPause) {
        begin = index;
      } else if (packets_[index].time - packets_[begin].time > kMaxPause) {
        return true;
      }
    }
    return false;
  }

 private:
  ReplayPackets packets_;
  std::vector<uint32_t> previous_;
  std::vector<uint32_t> next_;
  absl::flat_hash_map<uint64_t, uint32_t> first_;
};

// The longest subsequence of `pairs`, which are sorted by side index, whose chain indexes increase.
std::vector<Anchor> select_increasing_pairs(const std::vector<Anchor>& pairs) {
  std::vector<size_t> last_indexes;  // Of the best subsequence of each length.
  std::vector<size_t> previous_indexes(pairs.size());
  for (size_t index = 0; index < pairs.size(); ++index) {
    const size_t chain_index = pairs[index].chain_index;
    const auto position = last_indexes.empty() || pairs[last_indexes.back()].chain_index < chain_index
                              ? last_indexes.end()
                              : std::ranges::lower_bound(last_indexes, chain_index, {},
                                                         [&](size_t last) { return pairs[last].chain_index; });
    if (position != last_indexes.begin()) previous_indexes[index] = *(position - 1);
    if (position == last_indexes.end()) {
      last_indexes.push_back(index);
    } else {
      *position = index;
    }
  }
  std::vector<Anchor> selected(last_indexes.size());
  size_t index = last_indexes.empty() ? 0 : last_indexes.back();
  for (size_t count = selected.size(); count > 0; index = previous_indexes[index]) selected[--count] = pairs[index];
  return selected;
}

bool is_clock_reference(const ReplayPacket& packet) { return packet.kind == PayloadKind::kClockReference; }

// Random bytes can look like an MPEG-TS packet.
bool has_clock_references(ReplayPackets packets) {
  const auto opaque_count = std::ranges::count(packets, PayloadKind::kOpaque, &ReplayPacket::kind);
  return 2 * opaque_count < std::ssize(packets) && std::ranges::any_of(packets, is_clock_reference);
}

// From the packet before `begin` to the one at `end`. Zero if it is unknown.
uint64_t measure_rtp_distance(ReplayPackets packets, size_t begin, size_t end) {
  const bool is_known = begin > 0 && end < packets.size() && packets[begin - 1].has_same_rtp_run(packets[end]);
  return is_known ? packets[end].rtp_number - packets[begin - 1].rtp_number : 0;
}

// The unmatched packets of one window in an interval, from its start forwards or from its end backwards.
struct Cursor {
  ReplayPackets packets;
  size_t& begin;
  size_t& end;
  bool is_forward = true;
  size_t byte_count = 0;  // Of the next packet, that are matched.

  bool is_empty() const { return begin == end; }
  size_t get_index() const { return is_forward ? begin : end - 1; }
  // The index of the first packet after the cursor, in the stream's order.
  size_t get_boundary() const { return is_forward ? begin : end; }
  const ReplayPacket& get_packet() const { return packets[get_index()]; }
  size_t count_remaining_bytes() const { return get_packet().record.payload.size() - byte_count; }
  Bytes get_bytes(size_t size) const {
    return get_packet().record.payload.subspan(is_forward ? byte_count : count_remaining_bytes() - size, size);
  }
  void advance() {
    is_forward ? ++begin : --end;
    byte_count = 0;
  }
  // How many RTP sequence numbers lie from `origin` to the next packet. Empty if that is unknown.
  std::optional<uint64_t> find_rtp_distance(const ReplayPacket* origin) const {
    if (is_empty() || origin == nullptr || !get_packet().has_same_rtp_run(*origin)) return {};
    return is_forward ? get_packet().rtp_number - origin->rtp_number : origin->rtp_number - get_packet().rtp_number;
  }
  const ReplayPacket* find_previous_packet() const {
    return is_forward ? (begin > 0 ? &packets[begin - 1] : nullptr) : (end < packets.size() ? &packets[end] : nullptr);
  }
};

class Aligner {
 public:
  explicit Aligner(const AlignmentInput& input)
      : input_(input), chain_(input.chain), side_(input.side), chain_digests_(chain_), side_digests_(side_) {
    result_.matches.resize(side_.size());
    result_.is_chain_ordered.resize(chain_.size());
    result_.is_loop = chain_digests_.has_loop() || side_digests_.has_loop();
  }

  Alignment align_windows() {
    result_.anchors = find_anchors();
    mark_anchored_packets();
    split_interval(input_.bounds, result_.anchors, [&](const AlignedInterval& interval) {
      split_interval(interval, find_inner_anchors(interval),
                     [&](const AlignedInterval& part) { extend_matches(part); });
    });
    match_reordered_packets();
    return std::move(result_);
  }

 private:
  bool is_in_bounds(size_t chain_index) const {
    return chain_index >= input_.bounds.chain_begin && chain_index < input_.bounds.chain_end;
  }
  Duration measure_offset(Anchor pair) const { return chain_[pair.chain_index].time - side_[pair.side_index].time; }

  bool is_expected(Anchor pair) const { return std::chrono::abs(measure_offset(pair) - input_.offset) <= kMaxPause; }

  // Tables, stuffing and the slices of a still picture can be unique in a window, and equal for two encoders. So an
  // anchor is a clock reference, or in another format one of two consecutive equal candidates.
  std::vector<Anchor> find_anchors() const {
    const bool needs_pcr = has_chain_pcr_ && has_side_pcr_;
    const auto is_candidate = [&](ReplayPackets packets, const DigestIndex& digests, size_t index) {
      return (needs_pcr ? is_clock_reference(packets[index]) : packets[index].kind != PayloadKind::kStuffing) &&
             (result_.is_loop ? digests.is_isolated(index) : digests.is_unique(index));
    };
    std::vector<size_t> chain_ranks(chain_.size());  // Among the candidates, from 1.
    for (size_t index = 0, rank = 0; index < chain_.size(); ++index)
      chain_ranks[index] = is_in_bounds(index) && is_candidate(chain_, chain_digests_, index) ? ++rank : 0;
    std::vector<Anchor> pairs;
    std::optional<Anchor> previous;  // Of the previous candidate.
    size_t candidate_count = 0;
    for (size_t index = 0; index < side_.size(); ++index) {
      if (!is_candidate(side_, side_digests_, index)) continue;
      ++candidate_count;
      const std::optional<Anchor> pair = find_original(index, chain_ranks);
      const bool is_confirmed =
          pair && previous && chain_ranks[pair->chain_index] == chain_ranks[previous->chain_index] + 1;
      if (is_confirmed && (pairs.empty() || pairs.back().side_index != previous->side_index))
        pairs.push_back(*previous);
      if (is_confirmed || (pair && (needs_pcr || (input_.is_same_stream && is_expected(*pair)))))
        pairs.push_back(*pair);
      previous = pair;
    }
    if (side_.size() == 1 && candidate_count == 1 && previous) return {*previous};
    return select_increasing_pairs(pairs);
  }

  std::optional<Anchor> find_original(size_t side_index, const std::vector<size_t>& chain_ranks) const {
    std::optional<Anchor> nearest;
    Duration min_error = result_.is_loop ? kMaxPause : Duration::max();
    for (uint32_t index = chain_digests_.find_first(side_[side_index].digest); index != kNoIndex;
         index = chain_digests_.get_next(index)) {
      // A payload that is frequent in the chain is no anchor, and would make this search quadratic.
      if (result_.is_loop ? !chain_digests_.is_isolated(index) : chain_ranks[index] == 0) break;
      const Duration error = std::chrono::abs(measure_offset({index, side_index}) - input_.offset);
      if (chain_ranks[index] == 0 || error > min_error || !chain_[index].has_same_payload(side_[side_index])) continue;
      min_error = error;
      nearest = {index, side_index};
    }
    return nearest;
  }

  void mark_anchored_packets() {
    std::vector<bool>& is_anchored = result_.is_chain_anchored;
    is_anchored.resize(chain_.size());
    for (const Anchor& anchor : result_.anchors) is_anchored[anchor.chain_index] = true;
    for (size_t index = 0; index < chain_.size(); ++index) {
      if ((index > 0 ? is_anchored[index - 1] : input_.is_start_anchored) && !input_.has_break(index))
        is_anchored[index] = true;
    }
    for (size_t index = chain_.size(); index-- > 1;) {
      if (is_anchored[index] && !input_.has_break(index)) is_anchored[index - 1] = true;
    }
  }

  void add_match(Anchor pair, Kind kind) {
    result_.matches[pair.side_index] = {kind, pair.chain_index};
    result_.is_chain_ordered[pair.chain_index] = true;
  }

  template <class Function>
  void split_interval(AlignedInterval interval, const std::vector<Anchor>& anchors, const Function& process_part) {
    for (const Anchor& anchor : anchors) {
      if (anchor.chain_index > interval.chain_begin || anchor.side_index > interval.side_begin) {
        process_part(AlignedInterval{interval.chain_begin, anchor.chain_index, interval.side_begin, anchor.side_index,
                                     interval.is_start_aligned, true});
      }
      add_match(anchor, Kind::kAligned);
      interval.chain_begin = anchor.chain_index + 1;
      interval.side_begin = anchor.side_index + 1;
      interval.is_start_aligned = true;
    }
    process_part(interval);
  }

  // Between two anchors, a payload only has to be unique there. The first of them may be in an earlier window.
  std::vector<Anchor> find_inner_anchors(const AlignedInterval& interval) const {
    const ReplayPackets chain = chain_.subspan(interval.chain_begin, interval.chain_end - interval.chain_begin);
    const ReplayPackets side = side_.subspan(interval.side_begin, interval.side_end - interval.side_begin);
    const bool has_anchors = !result_.anchors.empty();
    if ((!has_anchors && !input_.is_start_anchored) || chain.empty() || side.empty() ||
        std::ranges::equal(chain, side, {}, &ReplayPacket::digest, &ReplayPacket::digest))
      return {};
    const bool is_inner = has_anchors && interval.side_begin > result_.anchors.front().side_index &&
                          interval.side_end <= result_.anchors.back().side_index;
    const DigestIndex chain_digests(chain);
    const DigestIndex side_digests(side);
    std::vector<Anchor> pairs;
    for (size_t index = 0; index < side.size(); ++index) {
      if (side[index].kind == PayloadKind::kStuffing || !side_digests.is_unique(index)) continue;
      const uint32_t original = chain_digests.find_first(side[index].digest);
      if (original == kNoIndex || !chain_digests.is_unique(original)) continue;
      const Anchor pair{interval.chain_begin + original, interval.side_begin + index};
      const bool is_unique = chain_digests_.is_unique(pair.chain_index) && side_digests_.is_unique(pair.side_index);
      if (result_.is_chain_anchored[pair.chain_index] && ((is_inner && is_unique) || is_near(pair)) &&
          chain[original].has_same_payload(side[index]))
        pairs.push_back(pair);
    }
    return select_increasing_pairs(pairs);
  }

  // The anchors next to a packet of the side range.
  std::span<const Anchor> find_neighbors(size_t side_index) const {
    const std::vector<Anchor>& anchors = result_.anchors;
    const auto next = std::ranges::lower_bound(anchors, side_index, {}, &Anchor::side_index);
    return {next == anchors.begin() ? next : next - 1, next == anchors.end() ? next : next + 1};
  }
  Duration estimate_offset(size_t side_index) const {
    return result_.anchors.empty() ? input_.offset : measure_offset(find_neighbors(side_index).front());
  }
  bool is_near(Anchor pair) const {
    const auto fits = [&](Duration offset) { return std::chrono::abs(measure_offset(pair) - offset) <= kMaxPause; };
    return result_.anchors.empty() ? is_expected(pair)
                                   : std::ranges::any_of(find_neighbors(pair.side_index),
                                                         [&](Anchor anchor) { return fits(measure_offset(anchor)); });
  }

  void extend_matches(AlignedInterval interval) {
    const uint64_t chain_distance = measure_rtp_distance(chain_, interval.chain_begin, interval.chain_end);
    const uint64_t side_distance = measure_rtp_distance(side_, interval.side_begin, interval.side_end);
    // Two gateways may have numbered one stream differently.
    const bool uses_rtp = chain_distance == side_distance || chain_distance == 0 || side_distance == 0;
    const bool is_numbered =
        interval.is_start_aligned && interval.is_end_aligned && chain_distance > 0 && chain_distance == side_distance;
    for (const bool is_forward : {true, false}) {
      if (!(is_forward ? interval.is_start_aligned : interval.is_end_aligned)) continue;
      Cursor chain{chain_, interval.chain_begin, interval.chain_end, is_forward};
      Cursor side{side_, interval.side_begin, interval.side_end, is_forward};
      match_consecutive_packets(chain, side, uses_rtp);
      while (is_numbered && chain.is_empty() != side.is_empty()) skip_lost_packet(chain, side, chain.is_empty());
    }
    if (interval.chain_begin < interval.chain_end || interval.side_begin < interval.side_end)
      result_.intervals.push_back(interval);
  }

  // Compares bytes, so the two inputs may have split them into different datagrams.
  void match_consecutive_packets(Cursor& chain, Cursor& side, bool uses_rtp) {
    // The last aligned pair.
    const ReplayPacket* chain_origin = uses_rtp ? chain.find_previous_packet() : nullptr;
    const ReplayPacket* side_origin = side.find_previous_packet();
    if (chain_origin != nullptr && (side_origin == nullptr || !chain_origin->has_same_payload(*side_origin)))
      chain_origin = nullptr;
    size_t first_chain_index = 0;  // With a byte of the side range's next packet.
    while (!chain.is_empty() && !side.is_empty()) {
      const bool is_at_boundary = chain.byte_count == 0 && side.byte_count == 0;
      const std::optional<uint64_t> chain_distance = chain.find_rtp_distance(chain_origin);
      const std::optional<uint64_t> side_distance = side.find_rtp_distance(side_origin);
      if (is_at_boundary && chain_distance && side_distance && chain_distance != side_distance) {
        skip_lost_packet(chain, side, *side_distance < *chain_distance);
        continue;
      }
      // Stuffing or a table on the other side of a break may be at any position of the stream.
      if (chain.byte_count == 0 && input_.has_break(chain.get_boundary())) break;
      if (result_.is_loop && !is_near({chain.get_index(), side.get_index()})) break;
      const size_t size = std::min(chain.count_remaining_bytes(), side.count_remaining_bytes());
      if (!std::ranges::equal(chain.get_bytes(size), side.get_bytes(size))) break;
      if (size == 0 && chain.count_remaining_bytes() != side.count_remaining_bytes()) break;
      if (side.byte_count == 0 || !side.is_forward) first_chain_index = chain.get_index();
      chain.byte_count += size;
      side.byte_count += size;
      const bool is_same_packet = is_at_boundary && chain.count_remaining_bytes() == side.count_remaining_bytes();
      chain_origin = uses_rtp && is_same_packet ? &chain.get_packet() : nullptr;
      side_origin = &side.get_packet();
      if (side.count_remaining_bytes() == 0) {
        result_.matches[side.get_index()] = {Kind::kAligned, first_chain_index};
        side.advance();
      }
      if (chain.count_remaining_bytes() == 0) {
        result_.is_chain_ordered[chain.get_index()] = true;
        chain.advance();
      }
    }
    if (side.byte_count > 0) result_.matches[side.get_index()].kind = Kind::kPartial;
  }

  void skip_lost_packet(Cursor& chain, Cursor& side, bool is_lost_by_chain) {
    if (is_lost_by_chain) {
      result_.matches[side.get_index()] = {Kind::kLost, chain.get_boundary()};
      side.advance();
    } else {
      result_.is_chain_ordered[chain.get_index()] = true;
      chain.advance();
    }
  }

  // Also finds datagrams that the side range's input got twice, and overlaps that are too short to have an anchor.
  void match_reordered_packets() {
    const auto first_pcr = static_cast<size_t>(std::ranges::find_if(side_, is_clock_reference) - side_.begin());
    const auto pcr_end =
        static_cast<size_t>(side_.rend() - std::find_if(side_.rbegin(), side_.rend(), is_clock_reference));
    absl::flat_hash_map<uint64_t, uint32_t> search_starts;  // By digest.
    const auto [first_aligned, last_aligned] = find_aligned_bounds();
    for (size_t index = 0; index < side_.size(); ++index) {
      const Kind kind = result_.matches[index].kind;
      if (kind != Kind::kNone && kind != Kind::kLost) continue;
      const uint32_t first = chain_digests_.find_first(side_[index].digest);
      if (first == kNoIndex) continue;
      std::optional<size_t> original;
      if (chain_digests_.is_unique(first) && side_digests_.is_unique(index)) {
        if ((is_near({first, index}) || is_next_to_anchor({first, index})) &&
            (result_.is_chain_anchored[first] || input_.is_same_stream || !has_side_pcr_ ||
             (index < first_pcr && is_next_to_break(first, true)) ||
             (index >= pcr_end && is_next_to_break(first, false))))
          original = first;
      } else if (kind == Kind::kNone) {
        // The chain's packets from before or after the side range are not reordered ones.
        const SequenceRange candidates{index < first_aligned.side_index ? 0 : first_aligned.chain_index,
                                       index > last_aligned.side_index ? chain_.size() : last_aligned.chain_index};
        uint32_t& search_start = search_starts.try_emplace(side_[index].digest, first).first->second;
        original = is_second_arrival(index, first) ? first : find_recurring_original(index, candidates, search_start);
      }
      if (original && chain_[*original].has_same_payload(side_[index])) add_match({*original, index}, Kind::kReordered);
    }
  }

  // True if no clock reference lies between the packet and the next or previous break. An overlap that is too short to
  // have an anchor is at an end of both recordings.
  bool is_next_to_break(size_t index, bool is_forward) const {
    if (!has_chain_pcr_) return true;
    for (; !is_clock_reference(chain_[index]); is_forward ? ++index : --index) {
      if (is_forward ? input_.has_break(index + 1) : index == 0 || input_.has_break(index)) return true;
    }
    return false;
  }

  // Without an aligned packet, each one precedes the first and follows the last.
  std::pair<Anchor, Anchor> find_aligned_bounds() const {
    Anchor first{0, side_.size()};
    Anchor last{chain_.size(), 0};
    for (size_t index = 0; index < side_.size(); ++index) {
      if (result_.matches[index].kind != Kind::kAligned) continue;
      last = {result_.matches[index].chain_index, index};
      if (index < first.side_index) first = last;
    }
    return {first, last};
  }

  bool is_second_arrival(size_t side_index, size_t chain_index) const {
    const std::array copies{side_digests_.get_previous(side_index), side_digests_.get_next(side_index)};
    return chain_digests_.is_unique(chain_index) && std::ranges::any_of(copies, [&](uint32_t copy) {
             return copy != kNoIndex && result_.matches[copy].is_duplicate() &&
                    measure_distance(copy, side_index) <= kMaxReorderDistance;
           });
  }

  bool is_next_to_anchor(Anchor pair) const {
    return std::ranges::any_of(find_neighbors(pair.side_index), [&](Anchor anchor) {
      return measure_distance(pair.chain_index, anchor.chain_index) <= kMaxReorderDistance &&
             measure_distance(pair.side_index, anchor.side_index) <= kMaxReorderDistance;
    });
  }

  // Each recurring payload of the chain stands for one of the side range, so that surplus stuffing remains unmatched.
  std::optional<size_t> find_recurring_original(size_t side_index, SequenceRange candidates,
                                                uint32_t& search_start) const {
    const WallTime time = side_[side_index].time + estimate_offset(side_index);
    for (; search_start != kNoIndex && chain_[search_start].time <= time + kMaxPause;
         search_start = chain_digests_.get_next(search_start)) {
      if (search_start >= candidates.end) break;
      if (search_start < candidates.begin || chain_[search_start].time < time - kMaxPause) continue;
      if (!result_.is_chain_anchored[search_start] && !input_.is_same_stream && !result_.is_loop) continue;
      if (!result_.is_chain_ordered[search_start])
        return is_in_pause(time) ? std::nullopt : std::optional<size_t>(search_start);
    }
    return {};
  }

  bool is_in_pause(WallTime time) const {
    const auto next = std::ranges::lower_bound(chain_, time, {}, &ReplayPacket::time);
    return next != chain_.end() && next->time > time &&
           next->time - input_.get_previous_time(next - chain_.begin()) > kMaxPause;
  }

  const AlignmentInput& input_;
  ReplayPackets chain_;
  ReplayPackets side_;
  DigestIndex chain_digests_;
  DigestIndex side_digests_;
  const bool has_chain_pcr_ = has_clock_references(chain_);
  const bool has_side_pcr_ = has_clock_references(side_);
  Alignment result_;
};

}  // namespace

bool AlignmentInput::has_break(size_t index) const {
  return index == chain.size() || chain[index].follows_cut ||
         chain[index].time - chain[index].join_lag - get_previous_time(index) > kMaxPause;
}

Alignment align_packets(const AlignmentInput& input) { return Aligner(input).align_windows(); }

}  // namespace feedrelay
