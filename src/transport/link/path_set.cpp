#include "transport/link/path_set.h"

#include <algorithm>

#include "transport/link/timing.h"

namespace feedrelay {
namespace {

// Healthy paths take load until together they offer this multiple.
constexpr double kComfortableRateFactor = 2.2;
// A path that has not carried the demand yet gets this multiple of it, less what the slower paths are known to carry,
// and at least the second one. Its rate then grows with what it delivers.
constexpr double kProbingRateFactor = 1.2;
constexpr double kMinProbingRateFactor = 0.3;
constexpr double kProbingGain = 1.6;
// Of a configured capacity. The rest is for control messages.
constexpr double kMediaShare = 0.98;
constexpr Duration kBurstDuration = 6ms;
// For a path whose queue has overflowed, and may be very short.
constexpr Duration kMinBurstDuration = 1ms;
// As long as the shortest burst of a path that is not spaced: a full bucket, and the batch that overdraws it.
constexpr Duration kMinSpacedBatchDuration = 2 * kMinBurstDuration;
constexpr size_t kMinBatchPackets = 3;
constexpr Duration kLongestCongestedBatch = 20ms;
constexpr int kImpairedTier = 2;
// A path that has carried media this recently is probed often, and has a timeout of its own.
constexpr Duration kMediaMemory = 500ms;

int get_tier(PathState state) {
  switch (state) {
    case PathState::kHealthy:
      return 0;
    case PathState::kDamped:
      return 1;
    case PathState::kTooSlow:
      return 3;
    default:
      return kImpairedTier;
  }
}

}  // namespace

void PathSet::receive_report(Instant now, size_t index, const LinkReport& report, const LinkLoad& load,
                             Duration socket_wait) {
  if (index >= paths_.size()) {
    paths_.resize(index + 1);
    rates_.resize(index + 1, kUnlimitedRate);
  }
  paths_[index].receive_report(now, report, load, socket_wait);
}

void PathSet::update(Instant now, const LinkLoad& load, const LinkPolicy& policy) {
  // Damping only ranks paths, so one path needs none.
  const bool damps = policy.damps_paths && paths_.size() > 1;
  for (Path& path : paths_)
    path.update_state(now, load, damps ? std::optional(1 + random_.draw_fraction() / 4) : std::nullopt);
  rank_paths(now, load);
  assign_rates(load, policy.bonding);
  // A receiver that limits a path measures it better than this end does.
  for (const uint8_t index : ranking_)
    rates_[index] = std::max(rates_[index], std::min(paths_[index].get_credit_rate(now), get_rate_limit(index)));
  // A busy edge returns to a paced link milliseconds late, and would otherwise send only a fraction of its rate.
  // Between relays, a rate limit means a full path, where the losses of such a burst would cost more.
  max_lateness_ = policy.is_last_hop ? get_batch_timeout(load.slack) / 2 : 0ms;
  spaces_batches_ = policy.is_last_hop && load.slack > kShortSlack;
  // With a short slack, there is no time to find out whether the queue of a congested last mile holds a full batch.
  has_congested_last_mile_ = policy.is_last_hop && load.slack < kShortSlack && is_slow_to_catch_up_;
}

void PathSet::rank_paths(Instant now, const LinkLoad& load) {
  const uint8_t previous_best = ranking_.front();
  ranking_.clear();
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (paths_[index].is_usable()) ranking_.push_back(static_cast<uint8_t>(index));
  }
  if (ranking_.empty()) {
    // Link state is sent on the first path only. A path with a small MTU still delivers it.
    const auto small_mtu_path = std::ranges::find(paths_, PathState::kSmallMtu, &Path::get_state);
    ranking_.push_back(small_mtu_path != paths_.end() ? static_cast<uint8_t>(small_mtu_path - paths_.begin())
                                                      : previous_best);
  }
  // A path whose reports arrive too late for repairs is no better than a lossy one, if another is much faster.
  Duration max_round_trip = 1h;
  for (const uint8_t index : ranking_) {
    const Path& path = paths_[index];
    if (path.has_round_trip() && get_tier(path.get_state()) < kImpairedTier)
      max_round_trip = std::min(max_round_trip, path.get_round_trip() + std::max(load.margin, kShortSlack) / 3);
  }
  // An idle link is probed too rarely to notice a cut. Its peer requests a feed on all paths, so a path that has not
  // brought that request must not get the feed's backlog. A narrow link needs all of its paths.
  const Instant report_time = std::ranges::max_element(paths_, {}, &Path::get_report_send_time)->get_report_send_time();
  const auto is_unconfirmed = [&](const Path& path) {
    return !is_narrow_ && now - path.get_last_media_time() > kMediaMemory &&
           report_time - path.get_report_send_time() > 2 * load.interval;
  };
  // Loss costs its share of the bandwidth, and delay a share of the slack. The current path has a bonus against noise.
  const auto get_cost = [&](uint8_t index) {
    const Path& path = paths_[index];
    const double delay_cost = 0.25 * to_seconds(path.get_round_trip()) / std::max(to_seconds(load.slack), 0.01);
    const int tier = std::max(get_tier(path.get_state()), path.get_round_trip() > max_round_trip ? kImpairedTier : 0);
    return std::tuple(tier, is_unconfirmed(path), path.get_loss() + delay_cost - (index == previous_best ? 0.015 : 0),
                      index);
  };
  std::sort(ranking_.begin(), ranking_.end(),
            [&](uint8_t left, uint8_t right) { return get_cost(left) < get_cost(right); });
}

uint64_t PathSet::get_received_bytes() const {
  uint64_t bytes = 0;
  for (const Path& path : paths_) bytes += path.get_received_bytes();
  return bytes;
}

DataRate PathSet::get_rate_limit(uint8_t index) const {
  return index < path_rates_.size() ? path_rates_[index] * share_ : kUnlimitedRate;
}

// A path that is slower than the demand would otherwise get the whole backlog, and lose or queue it while the others
// idle. With a short slack, a keyframe cannot wait for the rate to grow.
DataRate PathSet::get_probing_rate(uint8_t index, const LinkLoad& load) const {
  const DataRate delivery_rate = paths_[index].get_delivery_rate();
  if (ranking_.size() == 1 || load.slack <= kShortSlack || delivery_rate >= load.demand) return kUnlimitedRate;
  DataRate rate = load.demand * kProbingRateFactor;
  for (const uint8_t other : ranking_) {
    if (paths_[other].get_capacity() < load.demand) rate = rate - paths_[other].get_capacity();
  }
  return std::max({rate, load.demand * kMinProbingRateFactor, delivery_rate * kProbingGain});
}

void PathSet::assign_rates(const LinkLoad& load, BondingMode bonding) {
  const DataRate minimum = load.demand * kMinimumRateFactor;
  const DataRate comfortable = bonding == BondingMode::kBackup ? minimum : load.demand * kComfortableRateFactor;
  share_ = kMediaShare * (load.demand.bytes_per_second > 0 ? load.demand / (load.demand + other_demand_) : 1);
  DataRate total;
  DataRate total_capacity;  // Of the same paths, without their probing rates.
  active_count_ = 0;
  can_carry_copies_ = true;
  for (const uint8_t index : ranking_) {
    const Path& path = paths_[index];
    const DataRate capacity =
        std::min(get_rate_limit(index), std::max(path.get_capacity(), load.demand * 0.01 + DataRate{kFullPacketBytes}));
    rates_[index] = std::min(capacity, get_probing_rate(index, load));
    can_carry_copies_ &= capacity >= minimum;
    if (active_count_ > 0 && total >= (path.get_state() == PathState::kHealthy ? comfortable : minimum)) continue;
    ++active_count_;
    total_capacity += capacity;
    total += rates_[index];
  }
  is_constrained_ = total_capacity < load.demand * 1.6;
  is_slow_to_catch_up_ = total_capacity < load.demand * kComfortableRateFactor;
  // The links that share the paths are degraded together, idle ones too, so that feeds do not move among them in vain.
  DataRate shared_rate;
  for (const uint8_t index : ranking_) shared_rate += index < path_rates_.size() ? path_rates_[index] : kUnlimitedRate;
  is_narrow_ = shared_rate < (load.demand + other_demand_) * kComfortableRateFactor;
  has_configured_capacity_ = shared_rate >= load.demand + other_demand_;
  is_degraded_ = total_capacity < load.demand || !has_configured_capacity_ || get_tier(get_best_path().get_state()) > 1;
  // Raises the estimated capacities towards the minimum. A path at its configured limit leaves the rest to the others.
  for (size_t round = 0; round < active_count_ && total < minimum; ++round) {
    DataRate adjustable;
    for (size_t rank = 0; rank < active_count_; ++rank) {
      if (rates_[ranking_[rank]] < get_rate_limit(ranking_[rank])) adjustable += rates_[ranking_[rank]];
    }
    if (adjustable.bytes_per_second <= 0) break;
    const double factor = 1 + (minimum - total) / adjustable;
    total = {};
    for (size_t rank = 0; rank < active_count_; ++rank) {
      const uint8_t index = ranking_[rank];
      rates_[index] = std::min(get_rate_limit(index), rates_[index] * factor);
      total += rates_[index];
    }
  }
}

Duration PathSet::get_burst_duration(uint8_t index) const {
  const Path& path = paths_[index];
  return path.has_overflowed() ? std::clamp(path.get_safe_burst_duration(), kMinBurstDuration, kBurstDuration)
                               : kBurstDuration;
}

bool PathSet::has_capacity(Instant now, uint8_t index, bool has_backlog) {
  TokenBucket& bucket = paths_[index].bucket;
  // Other senders fill the same last-mile queue, so what the path delivers to this one is not free for its bursts.
  const DataRate rate =
      spaces_batches_ && paths_[index].has_overflowed() ? std::min(rates_[index], pacing_rate_) : rates_[index];
  const double burst_bytes = rate.get_bytes(get_burst_duration(index));
  const bool has_waited = bucket.get_balance() < 0 || bucket.get_balance() > burst_bytes;
  const Duration lateness =
      std::max(has_waited && has_backlog ? max_lateness_ : 0ms, paths_[index].has_overflowed() ? 0ms : lateness_);
  bucket.refill(now, rate, burst_bytes + rate.get_bytes(lateness));
  return bucket.get_balance() >= 0;
}

std::optional<uint8_t> PathSet::choose_path(Instant now, Instant& ready_time, bool has_backlog) {
  ready_time = kNever;
  for (size_t rank = 0; rank < active_count_; ++rank) {
    const uint8_t index = ranking_[rank];
    const Path& path = paths_[index];
    const Instant credit_time = path.get_credit_time(now);
    if (has_capacity(now, index, has_backlog) && credit_time <= now) {
      credit_packet_count_ =
          static_cast<size_t>(std::min<double>(path.get_credit_bytes(now) / kMaxMediaBytes, kMaxBurstPackets));
      return index;
    }
    ready_time = std::min(ready_time, std::max(path.bucket.get_ready_time(), credit_time));
  }
  return std::nullopt;
}

bool PathSet::is_paced(uint8_t index, bool has_backlog) const {
  return paths_[index].bucket.get_balance() < 0 ||
         (has_backlog && max_lateness_ > 0ms && paths_[index].has_overflowed());
}

size_t PathSet::get_batch_limit(uint8_t index) const {
  // Delay without loss shows a queue that is long enough, or a peer that is short of CPU time. Among several paths, a
  // large batch would wait in that queue while another path is free.
  const DataRate rate = paths_[index].has_overflowed() || paths_.size() > 1 ? rates_[index] : get_rate_limit(index);
  Duration duration = get_burst_duration(index);
  // Spaced batches build no queue, so the peak delay understates what the queue holds. Only loss shows its end.
  if (spaces_batches_ && paths_[index].is_nearly_lossless()) duration = std::max(duration, kMinSpacedBatchDuration);
  double packet_count = rate.get_bytes(duration) / kFullPacketBytes;
  if (has_congested_last_mile_)
    packet_count = std::min(packet_count, rates_[index].get_bytes(kLongestCongestedBatch) / kFullPacketBytes + 4);
  const auto limit = static_cast<size_t>(std::clamp<double>(packet_count, kMinBatchPackets, kMaxBatchPackets));
  // The caller may exceed kMaxBatchPackets with a burst.
  return credit_packet_count_ < kMaxBurstPackets ? std::min({limit, credit_packet_count_, kMaxBatchPackets - 1})
                                                 : limit;
}

Duration PathSet::get_settle_time(Instant now, uint8_t index, const LinkLoad& load) const {
  const Duration limit = std::max<Duration>(load.slack / 8, 0s);
  Duration skew{};
  for (size_t other = 0; other < paths_.size(); ++other) {
    const Path& path = paths_[other];
    if (other == index || !path.has_round_trip() || !paths_[index].has_round_trip()) continue;
    const Duration lag = std::min(path.get_slow_transit() - paths_[index].get_typical_transit(), limit);
    if (now - path.get_last_media_time() < lag + get_reorder_allowance(load.slack)) skew = std::max(skew, lag);
  }
  return skew + get_reorder_allowance(load.slack);
}

// The settle time is limited, so that one slow path does not delay the repairs of all. But paths that are full have no
// room for repairs of what still waits in the queue of one of them.
ReportHorizon PathSet::get_report_horizon(Instant now, size_t index, const LinkReport& report,
                                          const LinkLoad& load) const {
  if (!report.echo) return {};
  ReportHorizon horizon{std::min(now, report.echo->send_time - report.settle_time)};
  if (!is_constrained_ || !paths_[index].has_round_trip()) return horizon;
  for (const uint8_t other : ranking_) {
    if (other == index || !paths_[other].is_usable()) continue;
    const Duration lag =
        std::min(paths_[other].get_slow_transit() - paths_[index].get_typical_transit(), load.slack / 2);
    horizon.extra_lags[other] = std::clamp<Duration>(lag - report.settle_time, 0s, 1h);
  }
  return horizon;
}

}  // namespace feedrelay
