#include "routing/margin_monitor.h"

#include <algorithm>

#include "link/timing.h"

namespace feedrelay {
namespace {

// Beyond this, a longer delay is no reason to react later.
constexpr Duration kMaxMargin = 2500ms;
// In seconds per second: how fast a lasting change becomes the new normal, and how fast a recovery has to be.
constexpr double kUsualMarginDecay = 0.02;
constexpr double kMinRecoveryRate = 0.05;
// A repair round over the longest hop, in multiples of the one-way delay from the venue. It is no sign of trouble.
constexpr double kRepairRoundFactor = 2.4;
// Above the interval between frames plus a repair round on a short link.
constexpr Duration kMinThreshold = 60ms;
constexpr double kKeepUpShare = 0.85;
constexpr double kChokedShare = 0.6;
constexpr double kChokedSeverity = 0.25;
constexpr double kFlowShare = 0.25;

}  // namespace

void MarginMonitor::update(Instant now, const Feed& feed) {
  const Duration delay = feed.get_parameters().delay;
  const Duration elapsed = std::max<Duration>(now - update_time_, 0s);
  if (update_time_ == kNever) received_count_ = feed.get_counters().received_packets;
  const bool has_new_packets = feed.get_counters().received_packets != received_count_;
  // After a blackout, senders defer the oldest packets. The feed starts anew, as after a join.
  const bool has_resumed = is_keeping_up_ || (has_new_packets && now - packet_time_ > delay / 2);
  // So it does if it is requested by a peer that has lost its margin elsewhere. Otherwise this node would at once put
  // all of its upstreams on standby, and each of those all of theirs.
  const bool starts_late = delay > kLongDelay && feed.demand.first_slot < now + std::min(delay, kMaxMargin) / 5;
  if (update_time_ == kNever ? starts_late : has_resumed && missing_slot_ < update_time_ + delay / 32) {
    first_slot_ = now + delay / 2;
    usual_margin_ = delay / 2;
  }
  const Instant missing_slot = feed.get_first_missing_slot(std::max(now, first_slot_));
  // The slot of a packet that has expired advances with the clock, which is no progress.
  const bool has_advanced = missing_slot > missing_slot_ + 1ms && missing_slot > now;
  // With a short delay, a subscription starts with packets that have yet to be published.
  const bool is_nothing_due = feed.demand.first_slot > now + feed.get_arrival_margin();
  if (update_time_ == kNever || has_advanced || is_nothing_due) progress_time_ = now;
  update_time_ = now;
  missing_slot_ = missing_slot;

  const Duration margin = std::min(missing_slot - now, delay);
  const Duration decay = scale_duration(elapsed, kUsualMarginDecay * to_seconds(delay) / to_seconds(kMaxMargin));
  usual_margin_ = std::clamp(usual_margin_ - decay, std::max(margin, std::min(delay, kMaxMargin) / 4), delay);
  best_arrival_margin_ =
      feed.get_epochs().empty() ? 0s : std::max(best_arrival_margin_ - decay, feed.get_arrival_margin());
  const Duration transit = feed.get_epochs().empty() ? 0s : std::max<Duration>(delay - best_arrival_margin_, 0s);
  const Duration lag_threshold =
      std::max(scale_duration(std::min(usual_margin_, kMaxMargin), lag_fraction_), kMinThreshold);
  // At 3% loss, some packets need a second or third round. Each is tolerated while enough of the margin remains.
  const Duration round_time = scale_duration(transit, kRepairRoundFactor);
  Duration repair_time =
      std::max({round_time, std::min(2 * round_time, usual_margin_ / 2), std::min(3 * round_time, usual_margin_ / 3)});
  // A link with a full queue has a long transit too. A joining feed cannot wait for that.
  if (delay > kLongDelay) repair_time = std::min(repair_time, usual_margin_ / 3);
  const Duration threshold = std::max(lag_threshold, repair_time);
  // Late arrivals and a repair round are each compared with `threshold`, not their sum: standbys would add load to
  // hosts that are late for lack of CPU time, and keep them late.
  const Duration arrival_margin = feed.get_arrival_margin();
  const Duration longer_lag =
      std::max(usual_margin_ - arrival_margin, std::min(usual_margin_, arrival_margin) - margin);
  const double total_severity = to_seconds(usual_margin_ - margin) / to_seconds(threshold);
  // A choked link causes both. Unlike a late host, it also stays far below the feed's rate.
  measure_arrival_rate(elapsed, feed);
  const bool is_choked = total_severity >= kChokedSeverity && get_arrival_share(feed) < kChokedShare;
  choked_since_ = is_choked ? std::min(choked_since_, now - elapsed) : kNever;
  const double choked_severity =
      is_choked ? kChokedSeverity + to_seconds(now - choked_since_) / to_seconds(threshold) : 0;
  severity_ = std::min(
      total_severity,
      std::max(choked_severity, to_seconds(longer_lag) / to_seconds(std::max(repair_time, kMinThreshold / 2))));
  // With a delay of very few round trips, only a lasting stall stands out.
  severity_ = std::max(severity_, to_seconds(now - progress_time_) / to_seconds(std::min(threshold, delay)));

  lowest_margin_ =
      severity_ < 1 ? margin : std::min(margin, lowest_margin_ + scale_duration(elapsed, kMinRecoveryRate));
  is_falling_ = severity_ >= 1 && margin <= lowest_margin_;
  const Epoch* epoch = feed.find_newest_epoch();
  const WallTime heartbeat = epoch != nullptr ? epoch->get_info().heartbeat : WallTime{};
  if (has_new_packets || progress_time_ == now) packet_time_ = now;
  if (std::exchange(heartbeat_, heartbeat) != heartbeat || packet_time_ == now) arrival_time_ = now;
  is_keeping_up_ = severity_ >= 1 && get_arrival_share(feed) >= kKeepUpShare;
}

void MarginMonitor::set_falling() {
  severity_ = std::max(severity_, 1.0);
  is_falling_ = true;
}

void MarginMonitor::measure_arrival_rate(Duration elapsed, const Feed& feed) {
  const double window = to_seconds(get_failure_timeout(feed.get_parameters().delay)) / 2;
  const uint64_t new_count =
      feed.get_counters().received_packets - std::exchange(received_count_, feed.get_counters().received_packets);
  arrival_rate_ = (arrival_rate_ * window + static_cast<double>(new_count)) / (window + to_seconds(elapsed));
  const Epoch* newest = feed.find_newest_epoch();
  const bool is_flowing =
      new_count > 0 && newest != nullptr &&
      arrival_rate_ * newest->get_mean_wire_size() > kFlowShare * newest->get_wire_rate().bytes_per_second;
  if (is_flowing || flow_time_ == kLongAgo) flow_time_ = update_time_;
}

// The arrival rate as a share of the rate at which the held packets were published.
double MarginMonitor::get_arrival_share(const Feed& feed) const {
  const Epoch* epoch = feed.find_newest_epoch();
  const Packet* oldest = epoch != nullptr ? epoch->get_ring().find(epoch->get_ring().get_span().begin) : nullptr;
  if (oldest == nullptr || epoch->get_info().published_end <= oldest->get_header().sequence) return 0;
  const auto published_count = static_cast<double>(epoch->get_info().published_end - oldest->get_header().sequence);
  return arrival_rate_ * to_seconds(epoch->get_info().heartbeat - oldest->get_header().timestamp) / published_count;
}

}  // namespace feedrelay
