#include "archive/save/backlog_scheduler.h"

#include <algorithm>

namespace feedrelay {
namespace {

// A packet is recent for this long, unless it was published while the archives were unreachable. Others are backlog.
constexpr Duration kRecentPacketAge = 5s;
// Beside a backlog, a late live path gets this long to deliver a packet, because fetching it would keep the path late.
// A fetch can then still save it within 5 s.
constexpr Duration kLateOverdueAge = 3s;
// Archives are reachable for about this long before they have answered: a handshake, an offer and an update interval.
constexpr Duration kReconnectTime = 1s;
constexpr Duration kMaxHandshakeSpread = 2500ms;

}  // namespace

bool BacklogScheduler::has_backlog(Instant now) const { return spool_.get_save_lag(now) > kRecentPacketAge; }

RangeSet BacklogScheduler::select_recent_packets(Instant now, Instant not_before) const {
  return spool_.select_unsaved_since(std::max(now - kRecentPacketAge, not_before));
}

std::optional<Duration> BacklogScheduler::measure_live_lag(Instant now, std::span<const ArchiveView> archives) const {
  RangeSet undelivered = select_recent_packets(now, live_outage_time_);
  Duration round_trip = Duration::max();
  for (const auto& [channel, report] : archives) {
    if (report == nullptr || !report->has_live_path || report->epochs.empty() ||
        report->epochs.front().epoch != spool_.get_current_epoch()) {
      continue;
    }
    undelivered.remove(report->epochs.front().synced);
    undelivered.remove(report->epochs.front().unverified);
    round_trip = std::min(round_trip, channel.get_round_trip());
  }
  if (round_trip == Duration::max()) return std::nullopt;
  return spool_.find_age(now, undelivered) - round_trip;
}

void BacklogScheduler::update(Instant now, std::span<const ArchiveView> archives, bool has_archives) {
  if (archives.empty()) isolation_time_ = now;
  if (!has_archives) {
    outage_time_ = now - kReconnectTime;
    // The first connection shows that a cut has ended. The other handshakes may have lost a datagram.
    if (now - isolation_time_ < kMaxHandshakeSpread)
      outage_time_ = std::min(outage_time_, isolation_time_ - kReconnectTime / 2);
  }
  BacklogLimiter::Sample sample{.has_backlog = has_backlog(now),
                                .has_archives = has_archives,
                                .live_lag = measure_live_lag(now, archives),
                                .recent_save_lag = spool_.find_age(now, select_recent_packets(now, outage_time_)),
                                .input_rate = spool_.get_input_rate(now)};
  if (!sample.live_lag) live_outage_time_ = now;
  double sender_count = 0;
  for (const auto& [channel, report] : archives) {
    if (channel.get_unsent_bytes() == 0) continue;
    sample.send_rate += channel.get_delivery_rate();
    sample.congestion_time = std::max(sample.congestion_time, channel.get_congestion_time());
    ++sender_count;
  }
  limiter_.update(now, sample);
  const BulkRateLimit limit{limiter_.get_rate_limit() * (1 / std::max(sender_count, 1.0)),
                            limiter_.limits_recent_packets() ? BulkPriority::kUrgentData : BulkPriority::kData};
  for (const auto& [channel, report] : archives) channel.set_rate_limit(limit);
}

void BacklogScheduler::set_priority(Instant now, FetchRequest& request) const {
  if (!has_backlog(now) || !limiter_.is_active()) return;
  const RangeSet recent = select_recent_packets(now, outage_time_);
  request.is_urgent = request.stream.epoch == spool_.get_current_epoch() && !recent.is_empty() &&
                      request.range.begin >= recent.get_bounds().begin;
}

// That also shortens the offers, which share the link too.
void BacklogScheduler::trim_offer(Instant now, SaveOffer& offer) const {
  if (!limiter_.is_paused()) return;
  const RangeSet due =
      select_recent_packets(now, outage_time_).get_difference(spool_.select_unsaved_since(now - kLateOverdueAge));
  for (OfferedEpoch& epoch : offer.epochs) {
    epoch.overdue =
        epoch.epoch == spool_.get_current_epoch() ? epoch.overdue.get_intersection({due.get_bounds()}) : RangeSet{};
  }
}

}  // namespace feedrelay
