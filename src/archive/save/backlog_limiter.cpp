#include "archive/save/backlog_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace feedrelay {
namespace {

// Above the time that an archive takes to collect, sync and report a packet.
constexpr Duration kMaxLiveLag = 600ms;
// After an outage, the live path has this long to return, and first has to catch up.
constexpr Duration kLivePathTimeout = 600ms;
// Of the input rate. A pause still sends enough to keep the archives' requests from timing out.
constexpr double kPauseRateFraction = 0.02;
constexpr DataRate kMinPauseRate = DataRate::from_mbps(0.02);
constexpr double kMinBaseRateFraction = 0.15;
// Of the send rate at which the live path became late, or a channel met congestion.
constexpr double kLateRateFraction = 0.5;
constexpr double kCongestionRateFraction = 0.8;
// The limit's logarithm grows by these per second, and per second squared.
constexpr double kGrowth = 0.05;
constexpr double kAcceleration = 0.01;
// Replaces kGrowth until the backlog has met a bottleneck, as in TCP's slow start.
constexpr double kStartGrowth = 1.4;
constexpr Duration kMaxGrowthTime = 1min;
// The limit grows only while the channels send this fraction of it.
constexpr double kUsedFraction = 0.6;
// From this lag on, recent packets are fetched too.
constexpr Duration kFetchLag = 3s;
// Over congested channels, the spool then fails to save even the recent packets in time, so sending them only keeps
// the live path late. Without congestion, the lag is that of a lost frame.
constexpr Duration kMaxRecentSaveLag = 4500ms;
// A live path that stays late for this long, while the channels meet no congestion, has another cause.
constexpr Duration kMaxPause = 15s;

DataRate grow_rate(DataRate rate, Duration time, double growth) {
  const double seconds = to_seconds(std::clamp(time, Duration{}, kMaxGrowthTime));
  return std::min(rate * std::exp((growth + kAcceleration * seconds) * seconds), kUnlimitedRate);
}

DataRate get_pause_rate(DataRate input_rate) { return std::max(input_rate * kPauseRateFraction, kMinPauseRate); }

}  // namespace

void BacklogLimiter::update(Instant now, const Sample& sample) {
  const Instant previous_time = std::exchange(update_time_, now);
  if (!sample.has_archives) outage_time_ = now;
  const bool is_idle = sample.send_rate == DataRate{};
  if (is_idle) idle_time_ = now;
  live_start_time_ = sample.live_lag ? std::optional(live_start_time_.value_or(now)) : std::nullopt;
  had_live_path_ |= sample.live_lag && !sample.has_backlog;
  is_live_path_saving_ = sample.has_backlog && sample.live_lag && sample.recent_save_lag < kFetchLag;
  if (sample.has_backlog && sample.live_lag > kMaxLiveLag) return pause_backlog(now, sample);
  late_start_time_.reset();
  is_paused_ = limits_recent_packets_ = false;
  if (sample.has_backlog && is_awaiting_live_path(now)) {
    pause_time_ = now;
    rate_limit_ = get_pause_rate(sample.input_rate);
    return;
  }
  // A lag that has ended while the backlog waits for archives says nothing about the rate that the link has left.
  if (!sample.has_backlog || !sample.live_lag || (is_idle && !sample.has_archives)) {
    base_rate_ = kUnlimitedRate;
    has_met_bottleneck_ = false;
  } else if (sample.congestion_time > previous_time) {
    set_base_rate(std::min(sample.send_rate * kCongestionRateFraction, get_grown_rate()), sample);
    // Until the channels have sent for a whole interval, send_rate is below the rate that met the congestion.
    has_met_bottleneck_ |= idle_time_ < previous_time;
  } else if (sample.send_rate > rate_limit_ * kUsedFraction) {
    growth_time_ += now - previous_time;
  }
  rate_limit_ = get_grown_rate();
}

DataRate BacklogLimiter::get_grown_rate() const {
  return grow_rate(base_rate_, growth_time_, has_met_bottleneck_ ? kGrowth : kStartGrowth);
}

// A lag shows only once the live path has been back for longer than kMaxLiveLag.
bool BacklogLimiter::is_awaiting_live_path(Instant now) const {
  if (!had_live_path_) return false;
  return live_start_time_ ? now - *live_start_time_ < kMaxLiveLag * 3 / 2 : now - outage_time_ < kLivePathTimeout;
}

void BacklogLimiter::pause_backlog(Instant now, const Sample& sample) {
  if (!late_start_time_) {
    late_start_time_ = now;
    // The backlog is the cause only if it has run beside a timely live path. After a cut, the catch-up is.
    const bool is_sending = sample.send_rate > sample.input_rate * kMinBaseRateFraction;
    const Instant start_time = std::max(pause_time_ + kMaxLiveLag, idle_time_);
    has_met_bottleneck_ |= is_sending && now - start_time > sample.live_lag;
    set_base_rate(std::min(sample.send_rate, rate_limit_) * kLateRateFraction, sample);
  }
  pause_time_ = now;
  const Duration excess = now - std::max(*late_start_time_, sample.congestion_time) - kMaxPause;
  rate_limit_ = grow_rate(get_pause_rate(sample.input_rate), excess, kGrowth);
  is_paused_ = excess < 0s;
  const bool is_spool_too_slow =
      sample.recent_save_lag > kMaxRecentSaveLag && now - sample.congestion_time < kMaxRecentSaveLag;
  limits_recent_packets_ = is_paused_ && (limits_recent_packets_ || is_spool_too_slow);
}

void BacklogLimiter::set_base_rate(DataRate rate, const Sample& sample) {
  base_rate_ = std::max({rate, sample.input_rate * kMinBaseRateFraction, kMinPauseRate});
  growth_time_ = {};
}

}  // namespace feedrelay
