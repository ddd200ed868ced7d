#include "archive/protocol/fetch.h"

#include "archive/protocol/payload_digest.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxReplyBytes = kMaxFetchPackets * (kMaxPayloadBytes + 16);
constexpr size_t kReadAheadBytes = 8 * kMaxReplyBytes;
constexpr size_t kRunOverheadBytes = 32;
// 50 Mbit/s of full packets.
constexpr DataRate kThrottledPacketRate{4'750};

Buffer encode_reply(const FetchReply& reply) {
  size_t size = kRunOverheadBytes;
  for (const PacketRun& run : reply.runs) size += run.get_byte_size() + kRunOverheadBytes;
  Buffer bytes{FetchReply::kType};
  bytes.reserve(size);
  MessageWriter{bytes}(reply);
  return bytes;
}

void remove_packets(std::vector<PacketRun>& runs, const RangeSet& skipped) {
  std::vector<PacketRun> parts;
  for (const PacketRun& run : runs) {
    for (const PacketRecord record : run) {
      if (skipped.contains(record.sequence)) continue;
      if (parts.empty() || parts.back().get_range().end != record.sequence) parts.emplace_back();
      parts.back().append(record);
    }
  }
  runs = std::move(parts);
}

RangeSet find_packets_outside(const std::vector<PacketRun>& runs, const std::vector<Period>& periods) {
  RangeSet packets;
  for (const PacketRun& run : runs) {
    for (const PacketRecord record : run) {
      const auto period = std::ranges::upper_bound(periods, record.timestamp, {}, &Period::end);
      if (period == periods.end() || record.timestamp < period->start)
        packets.add({record.sequence, record.sequence + 1});
    }
  }
  return packets;
}

void shift_timestamps(std::vector<PacketRun>& runs, Duration shift) {
  for (PacketRun& run : runs) {
    PacketRun shifted;
    shifted.reserve_bytes(run.get_byte_size());
    for (PacketRecord record : run) {
      record.timestamp += shift;
      shifted.append(record);
    }
    run = std::move(shifted);
  }
}

}  // namespace

Sequence remove_earlier_packets(std::vector<PacketRun>& runs, WallTime not_before) {
  Sequence removed_end = 0;
  for (PacketRun& run : runs) {
    for (const PacketRecord record : run) {
      if (record.timestamp < not_before) removed_end = std::max(removed_end, record.sequence + 1);
    }
    run.trim({removed_end, kEndOfSequences});
  }
  std::erase_if(runs, [](const PacketRun& run) { return run.get_range().is_empty(); });
  return removed_end;
}

void FetchServer::add_request(BulkChannel& channel, FetchRequest request) {
  if (request.range.is_empty() || request.range.get_size() > kMaxFetchPackets ||
      request.skipped.get_ranges().size() > kMaxFetchPackets || requests_.size() >= kMaxOutstandingFetches) {
    return channel.close();
  }
  requests_.insert(request.is_urgent ? requests_.begin() : requests_.end(), std::move(request));
}

void FetchServer::set_throttled(Instant now, bool is_throttled) {
  if (!is_throttled) return throttle_.reset();
  if (!throttle_) throttle_.emplace();
  throttle_->refill(now, kThrottledPacketRate, kMaxFetchPackets);
}

FetchServer::ReadResult FetchServer::build_reply(const FetchRequest& request, const FetchLimits& limits,
                                                 std::optional<Sequence> withheld_begin, std::vector<PacketRun> runs) {
  RangeSet skipped = limits.omitted.get_intersection({request.range});
  skipped.add(request.skipped);
  if (!skipped.is_empty()) remove_packets(runs, skipped);
  const Sequence granted_begin = limits.not_before != WallTime{} ? remove_earlier_packets(runs, limits.not_before) : 0;
  if (const RangeSet outside = limits.periods ? find_packets_outside(runs, *limits.periods) : RangeSet{};
      !outside.is_empty())
    remove_packets(runs, outside);
  if (limits.timestamp_correction != 0s) shift_timestamps(runs, limits.timestamp_correction);
  if (request.needs_digests) replace_payloads_by_digests(runs);
  uint64_t count = 0;
  for (const PacketRun& run : runs) count += run.get_range().get_size();
  return {encode_reply({request.id, std::move(runs), withheld_begin, granted_begin}), count,
          request.is_urgent ? BulkPriority::kUrgentData : BulkPriority::kData};
}

// A spool's disk may hang, and the reads before these requests with it. The reply omits the packets that are on the
// disk, and the next offer names them again.
void FetchServer::serve_from_memory(const BulkChannel& channel, const SegmentLog& log, const LimitGetter& get_limits) {
  size_t queued_bytes = channel.get_unsent_bytes();
  std::erase_if(requests_, [&](const FetchRequest& request) {
    const RangeSet pending = log.get_pending(request.stream).get_intersection({request.range});
    if (pending.get_difference(request.skipped).is_empty() || (!request.is_urgent && queued_bytes >= kReadAheadBytes))
      return false;
    const FetchLimits limits = get_limits ? get_limits(request.stream) : FetchLimits{};
    replies_->push_back(build_reply(request, limits, {}, log.copy_pending(request.stream, request.range)));
    queued_bytes += replies_->back().message.size();
    ++read_count_;
    return true;
  });
}

uint64_t FetchServer::serve_requests(BulkChannel& channel, SegmentLog& log, const LimitGetter& get_limits) {
  if (read_count_ == 0 && requests_.empty()) return 0;
  if (log.get_durability() == Durability::kBuffered) serve_from_memory(channel, log, get_limits);
  uint64_t packet_count = 0;
  for (ReadResult& result : std::exchange(*replies_, {})) {
    --read_count_;
    packet_count += result.packet_count;
    channel.send_bytes(std::move(result.message), result.priority);
  }
  while (!requests_.empty()) {
    const FetchRequest& request = requests_.front();
    const size_t queued_bytes = (request.is_urgent ? 0 : channel.get_unsent_bytes()) + read_count_ * kMaxReplyBytes;
    if (queued_bytes >= kReadAheadBytes || (throttle_ && throttle_->get_balance() < 0)) break;
    if (throttle_) throttle_->consume(static_cast<double>(request.range.get_size()));
    const FetchLimits limits = get_limits ? get_limits(request.stream) : FetchLimits{};
    const SequenceRange range = intersect_ranges(request.range, {0, limits.withheld_begin});
    // Only a held packet is withheld. One that is not held is absent, or the peer would wait for it forever.
    const std::optional<SequenceRange> later = log.get_index()
                                                   .get_stream(request.stream)
                                                   .get_held()
                                                   .find_next(std::max(limits.withheld_begin, request.range.begin));
    const auto withheld_begin =
        later && later->begin < request.range.end ? std::optional(limits.withheld_begin) : std::nullopt;
    // Encoding copies the packets, which the thread that sends them has no time for.
    log.read_and_process(
        request.stream, range, [replies = replies_, request, limits, withheld_begin](std::vector<PacketRun> runs) {
          return [replies, result = build_reply(request, limits, withheld_begin, std::move(runs))](Instant) mutable {
            replies->push_back(std::move(result));
          };
        });
    ++read_count_;
    requests_.pop_front();
  }
  return packet_count;
}

SequenceRange FetchClient::send_request(Instant now, BulkChannel& channel, const StreamKey& stream, SequenceRange range,
                                        bool needs_digests) {
  return request_first_packets(now, channel, stream, {range}, false, needs_digests).get_bounds();
}

RangeSet FetchClient::request_first_packets(Instant now, BulkChannel& channel, const StreamKey& stream,
                                            const RangeSet& packets, bool is_urgent, bool needs_digests) {
  if (requests_.empty()) progress_time_ = now;
  const Sequence begin = packets.get_bounds().begin;
  RangeSet requested = packets.get_intersection({{begin, begin + kMaxFetchPackets}});
  const SequenceRange range = requested.get_bounds();
  const uint64_t id = next_id_++;
  channel.send(
      requests_[id] = {id, stream, range, is_urgent, RangeSet{range}.get_difference(requested), needs_digests});
  return requested;
}

std::optional<FetchResult> FetchClient::process_reply(Instant now, Bytes message) {
  std::optional<FetchReply> reply = decode_message<FetchReply>(message);
  if (!reply || !requests_.contains(reply->id)) return std::nullopt;
  progress_time_ = now;
  FetchResult result{.request = std::move(requests_.extract(reply->id).mapped())};
  result.granted_begin = std::min(reply->granted_begin, result.request.range.end);
  SequenceRange remaining = result.request.range;
  if (reply->withheld_begin) {
    result.withheld = intersect_ranges(remaining, {*reply->withheld_begin, kEndOfSequences});
    remaining = intersect_ranges(remaining, {0, *reply->withheld_begin});
  }
  result.absent = RangeSet{remaining}.get_difference(result.request.skipped);
  for (PacketRun& run : reply->runs) {
    run.trim(remaining);
    if (run.get_range().is_empty()) continue;
    remaining.begin = run.get_range().end;
    result.absent.remove(run.get_range());
    result.runs.push_back(std::move(run));
  }
  return result;
}

bool FetchClient::detect_stall(Instant now, const BulkChannel& channel) {
  if (channel.has_partial_message()) progress_time_ = now;
  return !requests_.empty() && now - progress_time_ > kFetchStallTimeout;
}

std::vector<FetchRequest> FetchClient::cancel_requests() {
  std::vector<FetchRequest> requests;
  for (auto& [id, request] : std::exchange(requests_, {})) requests.push_back(std::move(request));
  return requests;
}

}  // namespace feedrelay
