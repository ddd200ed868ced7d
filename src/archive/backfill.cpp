#include "archive/backfill.h"

namespace feedrelay {
namespace {

// Fetched packets share commits with live ones, whose acknowledgements wait for them.
constexpr size_t kMaxPendingBytes = size_t{96} << 20;
constexpr Duration kScanInterval = 20ms;

}  // namespace

BackfillSource::~BackfillSource() {
  for (const FetchRequest& request : client_.cancel_requests()) release_request(request);
}

void BackfillSource::release_request(const FetchRequest& request) {
  RangeSet& requested = ledger_.requested[request.stream];
  requested.remove(request.range);
  if (requested.is_empty()) ledger_.requested.erase(request.stream);
}

void BackfillSource::set_available(const StreamKey& stream, RangeSet ranges, std::optional<Sequence> epoch_start) {
  available_[stream] = {std::move(ranges), epoch_start};
  scan_time_ = kLongAgo;
}

bool BackfillSource::process_reply(Instant now, Bytes message) {
  const std::optional<FetchResult> result = client_.process_reply(now, message);
  if (!result) return false;
  const StreamKey& stream = result->request.stream;
  release_request(result->request);
  Availability& availability = available_[stream];
  availability.ranges.remove(result->absent);
  if (!result->runs.empty()) store_.merge_knowledge(stream, {availability.epoch_start});
  for (const PacketRun& run : result->runs) {
    if (store_.store_packets(stream, run)) ledger_.fetched_packet_count += run.get_range().get_size();
  }
  scan_time_ = kLongAgo;
  return true;
}

size_t BackfillSource::get_request_limit() const {
  const SegmentLog& log = store_.get_log();
  if (!log.is_accepting() || log.get_pending_bytes() > kMaxPendingBytes) return 0;
  return log.get_write_error() ? 1 : kMaxOutstandingFetches;
}

void BackfillSource::send_requests(Instant now, BulkChannel& channel) {
  if (now < scan_time_ + kScanInterval) return;
  scan_time_ = now;
  if (client_.detect_stall(now, channel)) return channel.close();
  const size_t limit = get_request_limit();
  for (auto next = available_.begin(); next != available_.end() && client_.get_outstanding_count() < limit;) {
    const StreamKey& stream = next->first;
    RangeSet& ranges = next->second.ranges;
    ranges.remove(store_.get_held(stream));
    ranges.remove(store_.get_knowledge(stream).deleted);
    if (ranges.is_empty()) {
      next = available_.erase(next);
      continue;
    }
    RangeSet needed = ranges.get_difference(store_.get_log().get_pending(stream));
    if (ledger_.requested.contains(stream)) needed.remove(ledger_.requested[stream]);
    while (!needed.is_empty() && client_.get_outstanding_count() < limit) {
      const SequenceRange range = client_.send_request(now, channel, stream, needed.get_ranges().front());
      needed.remove(range);
      ledger_.requested[stream].add(range);
    }
    ++next;
  }
}

}  // namespace feedrelay
