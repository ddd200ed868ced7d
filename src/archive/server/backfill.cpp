#include "archive/server/backfill.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Fetched packets share commits with live ones, whose acknowledgements wait for them.
constexpr size_t kMaxPendingBytes = size_t{96} << 20;
// A packet from a spool was overdue before it was offered, so it is written ahead of live packets of up to this age.
constexpr Duration kSpooledPacketAge = 2s;
constexpr size_t kReservedUrgentRequests = 12;
// Each one reads the disk.
constexpr size_t kMaxLookupCount = 4;
constexpr Duration kScanInterval = 20ms;
// Publishers and peers send several messages a second. What a silent one owes is requested from the other sources,
// such as the next publisher of its spool, long before its channel times out.
constexpr Duration kMaxSourceSilence = 1s;
// A live packet that a peer was asked for is then requested from its publisher too, and can still be saved within 5 s.
constexpr Duration kMaxLiveDeferral = 750ms;
// 1 Gbit/s of full packets. After a blackout every publisher has a backlog, and all of them at full speed would take
// the CPU time and memory that the live feeds need to catch up.
constexpr DataRate kMaxBacklogPacketRate{95'000};
// More than one offer holds.
constexpr size_t kMaxRefusedStreamCount = 256;

}  // namespace

BackfillSource::~BackfillSource() { release_all_claims(); }

void BackfillSource::release_claim(const StreamKey& stream, const RangeSet& packets) {
  const RangeSet claimed = packets.get_intersection(claims_[stream]);
  for (std::map<StreamKey, RangeSet>* requested : {&claims_, &ledger_.requested}) {
    RangeSet& ranges = (*requested)[stream];
    ranges.remove(claimed);
    if (ranges.is_empty()) requested->erase(stream);
  }
}

void BackfillSource::release_all_claims() {
  for (const auto& [stream, packets] : std::map(claims_)) release_claim(stream, packets);
}

void BackfillSource::set_available(const StreamKey& stream, RangeSet ranges, std::optional<Sequence> epoch_start) {
  available_[stream] = {std::move(ranges), epoch_start};
  scan_time_ = kLongAgo;
}

void BackfillSource::set_live_stream(const StreamKey& stream) {
  if (std::exchange(live_stream_, stream) == stream) return;
  live_begin_.reset();
  deferred_.clear();
}

bool BackfillSource::process_reply(Instant now, Bytes message) {
  std::optional<FetchResult> result = client_.process_reply(now, message);
  if (!result) return false;
  const StreamKey& stream = result->request.stream;
  RangeSet released = RangeSet{result->request.range}.get_difference(result->request.skipped);
  Availability& availability = available_[stream];
  availability.ranges.remove(result->absent);
  if (not_before_ != WallTime{}) refuse_early_packets(stream, result->runs);
  if (!result->runs.empty()) store_.merge_knowledge(stream, {availability.epoch_start});
  if (!result->request.needs_digests) {
    store_runs(now, stream, result->runs);
  } else if (!result->runs.empty()) {
    for (const PacketRun& run : result->runs) released.remove(run.get_range());
    resolver_.start_lookup(stream, std::move(result->runs));
  }
  release_claim(stream, released);
  scan_time_ = kLongAgo;
  return true;
}

void BackfillSource::store_runs(Instant now, const StreamKey& stream, const std::vector<PacketRun>& runs) {
  for (const PacketRun& run : runs) {
    if (!store_.store_packets(stream, run, live_stream_ ? kSpooledPacketAge : Duration{})) continue;
    ledger_.fetched_packet_count += run.get_range().get_size();
    if (live_stream_) ledger_.quotas.charge_bytes(now, stream.feed, run.get_byte_size());
  }
}

// Timestamps do not decrease within an epoch, so nothing before a refused packet is fetched either.
void BackfillSource::refuse_early_packets(const StreamKey& stream, std::vector<PacketRun>& runs) {
  const Sequence end = remove_earlier_packets(runs, not_before_);
  if (end <= get_refused_end(stream)) return;
  if (refused_ends_.size() == kMaxRefusedStreamCount) refused_ends_.clear();
  refused_ends_[stream] = end;
}

Sequence BackfillSource::get_refused_end(const StreamKey& stream) const {
  const auto end = refused_ends_.find(stream);
  return end != refused_ends_.end() ? end->second : 0;
}

bool BackfillSource::can_replace(Instant now, const BulkChannel& channel, const BackfillSource& other) const {
  if (has_requests() || get_request_limit(now, false) == 0 || now - channel.get_receive_time() > kMaxSourceSilence)
    return false;
  return std::ranges::any_of(other.claims_, [this](const auto& claim) {
    const auto available = available_.find(claim.first);
    return available != available_.end() && !available->second.ranges.get_intersection(claim.second).is_empty();
  });
}

size_t BackfillSource::get_request_limit(Instant now, bool is_urgent) const {
  const SegmentLog& log = store_.get_log();
  if (!log.is_accepting()) return 0;
  // Only a publisher has a live stream. Copies from peers leave a congested disk to packets that are not saved yet.
  if (!live_stream_ && (log.is_congested(now) || log.get_pending_bytes() > kMaxPendingBytes)) return 0;
  if (!is_urgent && log.get_foreground_bytes() > kMaxPendingBytes) return 0;
  return log.get_write_error() ? 1 : kMaxOutstandingFetches;
}

void BackfillSource::request_packets(Instant now, BulkChannel& channel, const StreamKey& stream, const RangeSet& ranges,
                                     bool is_urgent, bool ignores_other_sources) {
  const size_t limit =
      std::min(get_request_limit(now, is_urgent), kMaxOutstandingFetches - (is_urgent ? 0 : kReservedUrgentRequests));
  RangeSet needed = ranges.get_difference(store_.get_log().get_pending(stream));
  const std::map<StreamKey, RangeSet>& claims = ignores_other_sources ? claims_ : ledger_.requested;
  if (claims.contains(stream)) needed.remove(claims.at(stream));
  const bool is_backlog = live_stream_ && !is_urgent;
  if (needed.is_empty() || (live_stream_ && !ledger_.quotas.admits_fetch(now, stream.feed, is_backlog))) return;
  TokenBucket& bucket = ledger_.backlog_bucket;
  bucket.refill(now, kMaxBacklogPacketRate, kMaxBacklogPacketRate.get_bytes(5 * kScanInterval));
  const RangeSet candidates = resolver_.select_candidates(stream);
  while (!needed.is_empty() && client_.get_outstanding_count() + resolver_.get_lookup_count() < limit &&
         (!is_backlog || bucket.get_balance() >= 0)) {
    const bool needs_digests = candidates.contains(needed.get_bounds().begin);
    if (needs_digests && !is_urgent && resolver_.get_lookup_count() >= kMaxLookupCount) break;
    const RangeSet requested = client_.request_first_packets(
        now, channel, stream, needs_digests ? needed.get_intersection(candidates) : needed.get_difference(candidates),
        is_urgent, needs_digests);
    if (is_backlog) bucket.consume(static_cast<double>(requested.count_members()));
    needed.remove(requested);
    claims_[stream].add(requested);
    ledger_.requested[stream].add(requested);
  }
}

// What an offer adds is live. Of the first offer, and after a jump, only the end is.
void BackfillSource::request_live_packets(Instant now, BulkChannel& channel) {
  const auto live = live_stream_ ? available_.find(*live_stream_) : available_.end();
  if (live == available_.end() || live->second.ranges.is_empty()) return;
  const Sequence end = live->second.ranges.get_bounds().end;
  if (!live_begin_ || end > *live_begin_ + kReservedUrgentRequests * kMaxFetchPackets)
    live_begin_ = end - std::min(end, kMaxFetchPackets);
  const RangeSet packets = live->second.ranges.get_intersection({{*live_begin_, end}});
  if (const auto claims = ledger_.requested.find(live->first); claims != ledger_.requested.end()) {
    if (RangeSet claimed = packets.get_intersection(claims->second); !claimed.is_empty())
      deferred_.push_back({now + kMaxLiveDeferral, std::move(claimed)});
  }
  request_packets(now, channel, live->first, packets, true);
  for (; !deferred_.empty() && now >= deferred_.front().request_time; deferred_.pop_front())
    request_packets(now, channel, live->first, deferred_.front().packets.get_intersection(live->second.ranges), true,
                    true);
  live_begin_ = std::max(*live_begin_, end);
}

void BackfillSource::send_requests(Instant now, BulkChannel& channel) {
  for (const DigestResolver::Lookup& lookup : resolver_.take_finished_lookups()) {
    store_runs(now, lookup.stream, lookup.runs);
    release_claim(lookup.stream, lookup.packets);
    scan_time_ = kLongAgo;
  }
  if (now < scan_time_ + kScanInterval) return;
  scan_time_ = now;
  if (client_.detect_stall(now, channel)) return channel.close();
  if (now - channel.get_receive_time() > kMaxSourceSilence) return release_all_claims();
  for (auto next = available_.begin(); next != available_.end();) {
    RangeSet& ranges = next->second.ranges;
    ranges.remove(store_.get_held(next->first));
    ranges.remove(SequenceRange{0, get_refused_end(next->first)});
    ranges.remove(store_.get_knowledge(next->first).deleted);
    next = ranges.is_empty() ? available_.erase(next) : std::next(next);
  }
  request_live_packets(now, channel);
  for (const auto& [stream, availability] : available_) {
    if (client_.get_outstanding_count() + kReservedUrgentRequests >= kMaxOutstandingFetches) break;
    request_packets(now, channel, stream, availability.ranges, false);
  }
}

}  // namespace feedrelay
