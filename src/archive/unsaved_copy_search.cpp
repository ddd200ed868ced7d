#include "archive/unsaved_copy_search.h"

#include <algorithm>

#include "archive/copy_search.h"
#include "archive/payload_digest.h"

namespace feedrelay {
namespace {

constexpr uint64_t kMaxDigestCountPerOrder = 2048;
// Orders stay in every manifest for good, at about 10 bytes per digest.
constexpr size_t kMaxDigestCountPerFeed = 32'768;
// By which the two publishers' timestamps of a payload can be closer than at the cut.
constexpr Duration kMaxJitter = 1s;

size_t count_stored_digests(const ListReplies& replies) {
  size_t max_count = 0;
  for (const auto& [name, reply] : replies) {
    size_t count = 0;
    for (const DeletionOrder& order : reply.orders) count += order.payload_digests.size();
    max_count = std::max(max_count, count);
  }
  return max_count;
}

// The packets after `cut` that no archive has held, and that a spool may have.
RangeSet find_unsaved_packets(const MergedEpochs& epochs, const std::string& feed, const EpochCut& cut) {
  RangeSet packets{{cut.end, kEndOfSequences}};
  if (const auto replaced = epochs.find({feed, cut.epoch}); replaced != epochs.end()) {
    const StreamKnowledge& knowledge = replaced->second.knowledge;
    if (!knowledge.marks || knowledge.marks->is_settled()) return {};
    packets.remove(knowledge.known);
  }
  return packets;
}

}  // namespace

UnsavedCopySearch::UnsavedCopySearch(const Selection& selection, const MergedEpochs& epochs,
                                     const std::vector<EpochRange>& selected, const DeletionScope& scope,
                                     const ListReplies& replies) {
  const bool may_add_digests = count_stored_digests(replies) < kMaxDigestCountPerFeed;
  for (const auto& [id, range] : selected) {
    const MergedEpoch& successor = epochs.at({selection.feed, id});
    const std::optional<EpochCut>& cut = successor.knowledge.air_time.get_cut();
    if (!cut || cut->epoch == id || range.begin < successor.published.begin) continue;
    const RangeSet unsaved = find_unsaved_packets(epochs, selection.feed, *cut);
    if (!cut->is_seamless || !may_add_digests) {
      if (!unsaved.is_empty()) unresolved_epochs_.insert(cut->epoch);
      continue;
    }
    const RangeSet copies =
        unsaved.get_intersection({{cut->end + (range.begin - successor.published.begin),
                                   std::min(cut->end + (range.end - successor.published.begin), kEndOfSequences)}});
    if (copies.is_empty()) continue;
    // A successor whose input is earlier plays faster, so the offset grows by up to that lead. The times restrict the
    // order to payloads that the successor has had. They have no margin for jitter, which could erase an only copy.
    const Duration offset = cut->timestamp - cut->successor_start;
    const WallTime end_time = std::min(selection.to.value_or(successor.last_time) + kMaxInputLag, successor.last_time);
    orders_.push_back({.feed = selection.feed,
                       .from = std::max(selection.from.value_or(WallTime{}), successor.first_time) + offset,
                       .to = end_time + offset + 1ns,
                       .scope = DeletionScope{cut->epoch, copies.get_bounds(), scope.clock_readings}});
    const DeletionOrder order{.feed = selection.feed,
                              .scope = DeletionScope{cut->epoch, unsaved.get_bounds(), scope.clock_readings}};
    const uint64_t count = std::min(range.get_size(), kMaxDigestCountPerOrder);
    if (selection.from) {
      boundaries_.push_back({{selection.feed, id},
                             select_near_packets(successor, *selection.from, successor.from),
                             {range.begin, range.begin + count},
                             offset,
                             order,
                             orders_.size() - 1,
                             true});
    }
    if (selection.to) {
      boundaries_.push_back({{selection.feed, id},
                             select_near_packets(successor, *selection.to, successor.to),
                             {range.end - count, range.end},
                             offset,
                             order,
                             orders_.size() - 1});
    }
  }
}

Instant UnsavedCopySearch::poll(Instant now, ReplayFetcher& fetcher) {
  while (!boundaries_.empty()) {
    const ReplayFetcher::Item item = fetcher.take_item(now, boundaries_.front().stream, boundaries_.front().packets);
    if (const auto* wait = std::get_if<ReplayFetcher::Wait>(&item))
      return std::min(wait->deadline, fetcher.send_requests(now));
    if (const auto* run = std::get_if<PacketRun>(&item)) add_run(*run);
    if (std::holds_alternative<ReplayFetcher::End>(item)) finish_boundary();
  }
  return kNever;
}

void UnsavedCopySearch::add_run(const PacketRun& digest_run) {
  for (const PacketRecord packet : digest_run) {
    if (packet.payload.size() < sizeof(uint64_t)) continue;
    const auto digest = load_integer<uint64_t>(packet.payload.data());
    ++occurrence_counts_[digest];
    first_read_time_ = std::min(first_read_time_, packet.timestamp);
    last_read_time_ = packet.timestamp;
    if (boundaries_.front().named_range.contains(packet.sequence))
      named_digests_.emplace_back(packet.timestamp, digest);
  }
}

// After a loss in the replaced publisher's input, the order by sequence numbers reaches past the selection. So its end
// becomes another order, for those named payloads that the order by digests omits.
void UnsavedCopySearch::restrict_sequence_order_end() {
  DeletionOrder& order = orders_[boundaries_.front().sequence_order_index];
  DeletionOrder end_order = order;
  SequenceRange& sequences = order.scope->sequences;
  sequences.end -= std::min(kMaxDigestCountPerOrder / 2, sequences.get_size());
  end_order.scope->sequences.begin = sequences.end;
  std::set<uint64_t> digests;
  for (const auto& [timestamp, digest] : named_digests_) {
    if (occurrence_counts_.at(digest) > 1) digests.insert(digest);
  }
  end_order.payload_digests.assign(digests.begin(), digests.end());
  if (!digests.empty()) orders_.push_back(std::move(end_order));
}

// A payload that recurs does not identify a packet, so the order applies only to times in which it is known not to.
void UnsavedCopySearch::finish_boundary() {
  DeletionOrder& order = boundaries_.front().order;
  for (const auto& [timestamp, digest] : named_digests_) {
    if (occurrence_counts_.at(digest) == 1) order.payload_digests.push_back(digest);
  }
  if (!occurrence_counts_.empty() && order.payload_digests.size() < boundaries_.front().named_range.get_size())
    unresolved_epochs_.insert(*order.scope->epoch);
  if (!order.payload_digests.empty()) {
    std::ranges::sort(order.payload_digests);
    const Duration offset = boundaries_.front().offset;
    order.from = std::max(named_digests_.front().first - kMaxJitter, first_read_time_) + offset;
    order.to = std::min(named_digests_.back().first + kMaxInputLag, last_read_time_) + offset + 1ns;
    // The offset may have grown, so the order by sequence numbers could erase only copies from before the selection. It
    // now starts among the named payloads.
    if (boundaries_.front().is_start)
      orders_[boundaries_.front().sequence_order_index].from =
          named_digests_[named_digests_.size() * 3 / 4].first + offset;
    orders_.push_back(std::move(order));
  }
  if (!boundaries_.front().is_start) restrict_sequence_order_end();
  boundaries_.pop_front();
  occurrence_counts_.clear();
  named_digests_.clear();
  first_read_time_ = WallTime::max();
}

}  // namespace feedrelay
