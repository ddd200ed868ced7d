#include "archive/server/digest_resolver.h"

#include "archive/protocol/payload_digest.h"

namespace feedrelay {
namespace {

// Of the difference between two publishers' timestamps of one payload that a cut gives. A payload beyond this radius,
// or beyond the packet limit, is fetched.
constexpr Duration kSearchRadius = 250ms;
constexpr uint64_t kMaxSearchedPackets = 16 * kMaxFetchPackets;

// Empty if no held packet is late enough.
SequenceRange find_searched_packets(const StreamIndex& index, WallTime first_time, WallTime last_time) {
  const IndexEntry* const first = index.find_entry_at_time(first_time - kSearchRadius);
  if (first == nullptr) return {};
  const IndexEntry* const last = index.find_entry_at_time(std::max(first_time, last_time) + kSearchRadius);
  const Sequence begin = first->range.begin;
  const Sequence end = std::max(begin, last != nullptr ? last->range.end : index.get_held().get_bounds().end);
  const uint64_t excess = end - begin - std::min(end - begin, kMaxSearchedPackets);
  return {begin + excess / 2, end - excess / 2};
}

}  // namespace

RangeSet DigestResolver::select_candidates(const StreamKey& stream) const {
  RangeSet candidates;
  for (const auto& [cut_end, epoch] : store_.get_seamless_successors(stream)) {
    if (cut_end < kEndOfSequences && !store_.get_held({stream.feed, epoch}).is_empty())
      candidates.add(SequenceRange{cut_end, kEndOfSequences});
  }
  if (const auto excluded = excluded_.find(stream); excluded != excluded_.end()) candidates.remove(excluded->second);
  return candidates;
}

void DigestResolver::start_lookup(const StreamKey& stream, std::vector<PacketRun> digest_runs) {
  RangeSet packets;
  for (const PacketRun& run : digest_runs) packets.add(run.get_range());
  const Sequence begin = packets.get_bounds().begin;
  const std::map<Sequence, EpochId>& successors = store_.get_seamless_successors(stream);
  const auto next_successor = successors.upper_bound(begin);
  FEEDRELAY_CHECK(next_successor != successors.begin());
  const StreamKey successor{stream.feed, std::prev(next_successor)->second};
  const EpochCut& cut = *store_.get_knowledge(successor).air_time.get_cut();
  const Duration offset = cut.successor_start - cut.timestamp;
  WallTime last_time;
  for (const PacketRecord record : digest_runs.back()) last_time = record.timestamp;
  const SequenceRange searched =
      find_searched_packets(store_.get_log().get_index().get_stream(successor),
                            (*digest_runs.front().begin()).timestamp + offset, last_time + offset);
  // The replaced epoch has outlasted its successor, so digests of its later packets would only delay them.
  if (searched.is_empty())
    excluded_[stream].add(
        SequenceRange{begin, next_successor != successors.end() ? next_successor->first : kEndOfSequences});
  ++lookup_count_;
  store_.get_log().read_and_process(
      successor, searched,
      [finished = finished_, stream, packets, digests = std::move(digest_runs)](const std::vector<PacketRun>& runs) {
        return [finished, lookup = Lookup{stream, packets, restore_payloads(digests, runs)}](Instant /*now*/) mutable {
          finished->push_back(std::move(lookup));
        };
      });
}

std::vector<DigestResolver::Lookup> DigestResolver::take_finished_lookups() {
  for (const Lookup& lookup : *finished_) {
    RangeSet unresolved = lookup.packets;
    for (const PacketRun& run : lookup.runs) unresolved.remove(run.get_range());
    if (!unresolved.is_empty()) excluded_[lookup.stream].add(unresolved);
  }
  lookup_count_ -= finished_->size();
  return std::exchange(*finished_, {});
}

}  // namespace feedrelay
