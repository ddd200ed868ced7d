#include "transport/feed_output.h"

#include "transport/send_stream.h"
#include "transport/timing.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxAdvertisedHoles = 24;

}  // namespace

FeedOutput::FeedOutput(Instant now, Feed& feed, const Ticks& ticks) : feed_(feed), ticks_(ticks), deadline_(now) {
  for (const auto& epoch : feed_.get_epochs()) epoch->sendable_end = epoch->get_ring().get_span().end;
}

FeedOutput::~FeedOutput() {
  for (const auto& epoch : feed_.get_epochs()) {
    epoch->sendable_end = 0;
    epoch->late_arrivals.clear();
  }
}

const FeedOutput::Summary& FeedOutput::get_summary(Instant now) {
  if (now < summary_expiry_ && summary_.holes.size() == feed_.get_epochs().size()) return summary_;
  summary_expiry_ = now + get_batch_timeout(feed_.get_arrival_margin()) / 2;
  summary_.first_missing_slot = feed_.get_first_missing_slot(now);
  summary_.holes.clear();
  for (const auto& epoch : feed_.get_epochs()) {
    std::vector<SequenceRange> holes;
    if (const Packet* start = epoch->find_start(summary_.first_missing_slot)) {
      epoch->get_ring().collect_missing({start->get_header().sequence, epoch->sendable_end}, kMaxAdvertisedHoles,
                                        holes);
    }
    summary_.holes.push_back(encode_ranges(holes));
  }
  return summary_;
}

bool FeedOutput::advance(Instant now) {
  if (now < deadline_ && seen_version_ == feed_.get_version()) return false;
  seen_version_ = feed_.get_version();
  deadline_ = kNever;
  if (waiting_since_ == kNever) waiting_since_ = now;
  bool has_advanced = false;
  for (const auto& epoch : feed_.get_epochs()) has_advanced |= advance_epoch(now, *epoch);
  if (deadline_ == kNever) {
    waiting_since_ = kNever;
  } else if (has_advanced) {
    waiting_since_ = now;
  }
  batch_count_ += has_advanced ? 1 : 0;
  return has_advanced;
}

bool FeedOutput::advance_epoch(Instant now, Epoch& epoch) {
  const PacketRing& ring = epoch.get_ring();
  const Sequence begin = ring.find_held(epoch.sendable_end);
  const Sequence end = ring.get_span().end;
  if (begin == end && epoch.late_arrivals.empty()) return false;
  if (begin < end) fresh_since_ = std::min(fresh_since_, now);

  Duration margin = begin < end ? epoch.get_slot(*ring.find(begin)) - now : epoch.get_arrival_margin();
  margin -= feed_.demand.reserve;
  const DataRate rate = epoch.get_wire_rate() * get_pacing_factor(margin);
  const Duration delay = feed_.get_parameters().delay;
  const bool has_time = delay > kLongDelay && margin > delay / 5;
  const bool is_short = !has_time && margin <= kShortSlack;
  Duration timeout = get_batch_timeout(has_time ? std::max(margin, kLongDelay) : margin);
  // A send and a wake-up cost as much as 20 more packets. So slow feeds wait longer, and all leave at the same ticks.
  const bool is_slow =
      has_time && margin > kShortSlack && rate.get_bytes(ticks_.period) < kPacketsPerSend * kFullPacketBytes;
  if (is_slow) timeout = ticks_.period;
  const Instant timeout_end =
      is_slow    ? waiting_since_ + timeout - (waiting_since_.time_since_epoch() + ticks_.phase) % timeout
      : is_short ? get_short_slack_send_time(epoch, begin < end, timeout)
                 : waiting_since_ + timeout;
  const auto batch_packets = static_cast<size_t>(
      std::clamp<double>(rate.get_bytes(std::max<Duration>(timeout, 2ms)) / kFullPacketBytes + (is_slow ? 2 : 0), 2,
                         has_time || is_short ? kMaxBatchPackets : kPacketsPerSend));
  // A stream sends the late arrivals in the same batch.
  const size_t fresh_packets = batch_packets - std::min(epoch.late_arrivals.size(), batch_packets / 2);
  bucket_.refill(now, rate, std::min(rate.get_bytes(2ms), kMaxBatchPackets * kFullPacketBytes));
  const bool is_full = end - begin >= fresh_packets + (is_slow ? fresh_packets / 2 : 0);
  const Instant ready_time = is_full   ? bucket_.get_ready_time()
                             : is_slow ? timeout_end
                                       : std::max(bucket_.get_ready_time(), timeout_end);
  if (ready_time > now) {
    deadline_ = std::min(deadline_, align_deadline(ready_time, get_batch_timeout(margin) / 8));
    return false;
  }

  // The newest packets wait for the next batch if they would start a partial send.
  const size_t late_packets = batch_packets - fresh_packets;
  size_t packet_count = std::min<size_t>(end - begin, fresh_packets) + late_packets;
  if (!is_short && packet_count > kPacketsPerSend && late_packets < kPacketsPerSend)
    packet_count -= packet_count % kPacketsPerSend;
  epoch.sendable_end = std::max(epoch.sendable_end, begin + packet_count - late_packets);
  for (Sequence sequence = begin; sequence < epoch.sendable_end; ++sequence) {
    if (const Packet* packet = ring.find(sequence)) bucket_.consume(static_cast<double>(packet->get_wire_size()));
  }
  forward_late_arrivals(epoch);
  if (epoch.sendable_end < end) deadline_ = now;
  if (begin < end) fresh_batch_time_ = now;
  if (epoch.sendable_end >= end) fresh_since_ = kNever;
  return true;
}

// Packets that follow a pause, such as a frame or an upstream's batch, leave at once. So only the first hop of a smooth
// stream spends `timeout`, and a relay needs no timer to forward a batch.
Instant FeedOutput::get_short_slack_send_time(const Epoch& epoch, bool has_fresh_packets, Duration timeout) const {
  if (has_fresh_packets) return fresh_since_ - fresh_batch_time_ < timeout / 2 ? fresh_batch_time_ + timeout : kLongAgo;
  const Packet* oldest =
      epoch.get_ring().find(*std::min_element(epoch.late_arrivals.begin(), epoch.late_arrivals.end()));
  if (oldest == nullptr) return kLongAgo;
  const Duration reserve = feed_.demand.reserve;
  return waiting_since_ + get_late_arrival_timeout(epoch.get_slot(*oldest) - waiting_since_ - reserve, reserve);
}

void FeedOutput::forward_late_arrivals(Epoch& epoch) {
  if (epoch.late_arrivals.empty()) return;
  RangeSet late;
  for (const Sequence sequence : epoch.late_arrivals) late.add({sequence, sequence + 1});
  epoch.late_arrivals.clear();
  for (SendStream* stream : streams_) stream->add_late_arrivals(epoch.get_id(), late);
  summary_expiry_ = kLongAgo;
}

}  // namespace feedrelay
