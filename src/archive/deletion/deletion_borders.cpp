#include "archive/deletion/deletion_borders.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "archive/protocol/payload_digest.h"

namespace feedrelay {
namespace {

// Orders stay in every manifest for good, at about 19 bytes per digest.
constexpr size_t kBorderDigestCount = 32;
constexpr size_t kMaxEpochsPerBorder = 4;
// Enough for kBorderDigestCount different payloads in a stream that is mostly padding.
constexpr uint64_t kErasedBatchSize = 1024;
constexpr uint64_t kWithheldBatchSize = 16'384;

RangeSet select_end_packets(const RangeSet& packets, uint64_t count, bool is_start) {
  std::vector<SequenceRange> ranges = packets.get_ranges();
  if (!is_start) std::ranges::reverse(ranges);
  RangeSet selected;
  for (const SequenceRange& range : ranges) {
    const uint64_t size = std::min(range.get_size(), count);
    if (size == 0) break;
    selected.add(is_start ? SequenceRange{range.begin, range.begin + size}
                          : SequenceRange{range.end - size, range.end});
    count -= size;
  }
  return selected;
}

// The ranges of an order are in the order in which their epochs started.
bool has_border(const DeletionOrder& order, size_t range_index, bool is_start) {
  return is_start ? order.from && range_index < kMaxEpochsPerBorder
                  : order.ranges.size() - range_index <= kMaxEpochsPerBorder;
}

template <class Iterator>
std::vector<PacketDigest> take_distinct_packets(Iterator next, Iterator end) {
  std::vector<PacketDigest> distinct;
  for (uint64_t count = 0; next != end && count < kErasedBatchSize && distinct.size() < kBorderDigestCount;
       ++next, ++count) {
    if (std::ranges::count(distinct, next->second.digest, &PacketDigest::digest) == 0) distinct.push_back(next->second);
  }
  return distinct;
}

// The timestamp of a payload in `epoch` minus that in an erased epoch which has replaced it with the same stream.
Duration find_recorded_offset(const DeletionPlan& plan, EpochId epoch) {
  for (const EpochRange& erased : plan.resumed_order->ranges) {
    const auto successor = plan.epochs.find({plan.order.feed, erased.epoch});
    if (successor == plan.epochs.end()) continue;
    const StreamKnowledge& knowledge = successor->second.knowledge;
    const std::optional<EpochLink> link = knowledge.marks.value_or(EpochMarks{}).link;
    if (link && link->join == EpochJoin::kExact && link->parent && link->parent->epoch == epoch)
      return -link->clock_offset;
    const std::optional<EpochCut>& cut = knowledge.air_time.get_cut();
    if (cut && cut->is_seamless && cut->epoch == epoch) return cut->timestamp - cut->successor_start;
  }
  return {};
}

// The outermost of the border's packets that recur least in `packets`, and of its occurrences the one that is nearest
// to `recorded_offset`. Empty if `packets` lack half of the border, as those of another stream do.
std::optional<Duration> measure_offset(const std::vector<PacketDigest>& border, const PacketDigests& packets,
                                       Duration recorded_offset) {
  struct Match {
    WallTime erased_time;
    size_t count = 0;
    Duration offset{};
  };
  absl::flat_hash_map<uint64_t, Match> matches;
  for (const PacketDigest& erased : border) matches[erased.digest] = {erased.timestamp};
  for (const auto& [sequence, packet] : packets) {
    const auto found = matches.find(packet.digest);
    if (found == matches.end()) continue;
    Match& match = found->second;
    const Duration offset = packet.timestamp - match.erased_time;
    if (std::chrono::abs(offset) > kMaxCopyOffset) continue;
    if (match.count++ == 0 ||
        std::chrono::abs(offset - recorded_offset) < std::chrono::abs(match.offset - recorded_offset))
      match.offset = offset;
  }
  const Match* best = nullptr;
  size_t matched_count = 0;
  for (const PacketDigest& erased : border) {
    const Match& match = matches.at(erased.digest);
    if (match.count == 0) continue;
    ++matched_count;
    if (best == nullptr || match.count < best->count) best = &match;
  }
  return best != nullptr && 2 * matched_count > border.size() ? std::optional(best->offset) : std::nullopt;
}

Sequence find_first_at_time(const PacketDigests& packets, WallTime time) {
  const auto found = std::ranges::find_if(packets, [&](const auto& entry) { return entry.second.timestamp >= time; });
  return found != packets.end() ? found->first : kEndOfSequences;
}

}  // namespace

BorderReader::BorderReader(const DeletionPlan& plan)
    : feed_(plan.order.feed), batch_size_(plan.resumed_order ? kWithheldBatchSize : kErasedBatchSize) {
  for (const auto& [epoch, packets] : plan.side_packets) {
    if (const std::optional<WallTime> from = plan.resumed_order->from)
      scans_.push_back({epoch, packets, true, *from + kMaxCopyOffset});
    if (const std::optional<WallTime> to = plan.resumed_order->to)
      scans_.push_back({epoch, packets, false, *to - kMaxCopyOffset});
  }
  for (const auto& [epoch, packets] : plan.later_packets) scans_.push_back({epoch, packets, true, WallTime::max()});
  if (!plan.order.hold || plan.order.hold->epoch) return;
  for (size_t index = 0; index < plan.order.ranges.size(); ++index) {
    const auto& [epoch, range] = plan.order.ranges[index];
    const MergedEpoch& merged = plan.epochs.at({feed_, epoch});
    const RangeSet packets = merged.held.get_intersection({range});
    if (has_border(plan.order, index, true)) scans_.push_back({epoch, packets, true, WallTime::min()});
    if (!has_border(plan.order, index, false)) continue;
    scans_.push_back({epoch, packets, false, WallTime::max()});
    // The last erased packets of a live feed are still on their way to the archives.
    if (merged.has_recent_offer)
      scans_.push_back({epoch, merged.get_unstored_tail().get_intersection({range}), false, WallTime::max()});
  }
}

void BorderReader::start_batch(Scan& scan) {
  scan.batch = scan.has_reached_end ? RangeSet{} : select_end_packets(scan.remaining, batch_size_, scan.is_forward);
  scan.remaining.remove(scan.batch);
}

Instant BorderReader::poll(Instant now, ReplayFetcher& fetcher) {
  while (!scans_.empty()) {
    Scan& scan = scans_.front();
    if (scan.batch.is_empty()) start_batch(scan);
    if (scan.batch.is_empty()) {
      scans_.pop_front();
      continue;
    }
    const ReplayFetcher::Item item = fetcher.take_item(now, {feed_, scan.epoch}, scan.batch);
    if (const auto* wait = std::get_if<ReplayFetcher::Wait>(&item))
      return std::min(wait->deadline, fetcher.send_requests(now));
    if (const auto* run = std::get_if<PacketRun>(&item)) {
      for (const PacketRecord record : *run) {
        packets_[scan.epoch][record.sequence] = {record.timestamp, compute_short_digest(record.payload)};
        scan.has_reached_end |= scan.is_forward == (record.timestamp >= scan.end_time);
      }
    } else if (std::holds_alternative<ReplayFetcher::End>(item)) {
      scan.batch.clear();
    } else {
      has_gap_ = scan.has_reached_end = true;
    }
  }
  return kNever;
}

std::vector<ErasedBorders> select_borders(const DeletionOrder& order, const std::map<EpochId, PacketDigests>& packets) {
  std::vector<ErasedBorders> borders;
  for (size_t index = 0; index < order.ranges.size(); ++index) {
    const auto read = packets.find(order.ranges[index].epoch);
    if (read == packets.end()) continue;
    ErasedBorders& added = borders.emplace_back(ErasedBorders{read->first});
    if (has_border(order, index, true))
      added.first_packets = take_distinct_packets(read->second.begin(), read->second.end());
    if (has_border(order, index, false))
      added.last_packets = take_distinct_packets(read->second.rbegin(), read->second.rend());
  }
  return borders;
}

Sequence locate_erased_end(const DeletionPlan& plan, EpochId epoch, const PacketDigests& packets) {
  const Duration recorded_offset = find_recorded_offset(plan, epoch);
  Sequence end = 0;
  for (const ErasedBorders& borders : plan.resumed_order->hold->borders) {
    if (borders.epoch == epoch || borders.last_packets.empty()) continue;
    std::optional<Duration> offset = measure_offset(borders.last_packets, packets, recorded_offset);
    if (!offset) offset = measure_offset(borders.first_packets, packets, recorded_offset);
    if (offset)
      end = std::max(end, find_first_at_time(packets, borders.last_packets.front().timestamp + *offset + 1ns));
  }
  return end;
}

SequenceRange locate_erased_times(const DeletionPlan& plan, EpochId epoch, const PacketDigests& packets) {
  const DeletionOrder& order = *plan.resumed_order;
  const Duration recorded_offset = find_recorded_offset(plan, epoch);
  std::optional<Duration> from_offset;
  std::optional<Duration> to_offset;
  for (const ErasedBorders& borders : order.hold->borders) {
    if (borders.epoch == epoch) continue;
    if (const std::optional<Duration> offset = measure_offset(borders.first_packets, packets, recorded_offset))
      from_offset = std::min(from_offset.value_or(*offset), *offset);
    to_offset = std::max(to_offset, measure_offset(borders.last_packets, packets, recorded_offset));
  }
  const auto locate_time = [&](WallTime time, std::optional<Duration> offset, std::optional<Duration> other_offset) {
    return find_first_at_time(packets, time + offset.value_or(other_offset.value_or(recorded_offset)));
  };
  return intersect_ranges({order.from ? locate_time(*order.from, from_offset, to_offset) : 0, kEndOfSequences},
                          {0, order.to ? locate_time(*order.to, to_offset, from_offset) : kEndOfSequences});
}

}  // namespace feedrelay
