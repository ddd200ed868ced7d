// Every interval and timeout of a link, derived from the time that packets have left, so that one protocol serves
// delays from 200 ms to many seconds. `slack` is the time to a fresh packet's slot, less the delay of the remaining
// hops.
#pragma once

#include <algorithm>
#include <bit>

#include "core/base/units.h"
#include "transport/connection/batch_sizes.h"
#include "transport/connection/failure_timeout.h"

namespace feedrelay {

// Below this slack, a link spends bandwidth and CPU time to save delay.
inline constexpr Duration kShortSlack = 800ms;

// With a longer delay, a small margin means that the feed lags, often for lack of CPU. Smaller batches and more
// messages would then cost more time than they save.
inline constexpr Duration kLongDelay = 1500ms;

// The margin on which a sender bases whatever costs it CPU time. With a long delay, a lag does not change it.
constexpr Duration get_planned_margin(Duration margin, Duration delay) {
  return delay > kLongDelay ? std::max(margin, delay * 2 / 3) : margin;
}

// A sender that is polled late makes up for at most this much of the time in which its rate limits allowed it to send.
inline constexpr Duration kMaxCompensatedLateness = 40ms;

// With a long delay, a busy worker wakes up this often, and its timers may be as late unless it waits for a rate limit.
inline constexpr Duration kLongDelayBatchingInterval = 4ms;

// How long packets may wait for a full batch.
constexpr Duration get_batch_timeout(Duration slack) { return std::clamp<Duration>(slack / 56, 0ms, 40ms); }

// How long packets that fill holes may wait for the next frame, with a short slack. `reserve` is the one-way delay of
// the remaining hops, which keep the time for three repair rounds.
constexpr Duration get_late_arrival_timeout(Duration slack, Duration reserve) {
  return std::clamp<Duration>((slack - 6 * reserve) / 4, 0ms, 25ms);
}

// How long after a link's last batch a partial one may wait for the feed's next batch.
constexpr Duration get_hold_timeout(Duration slack) { return slack > kShortSlack ? 2 * get_batch_timeout(slack) : 0ms; }

// Between progress messages. It adds to every repair round, so it is shorter where few rounds remain.
// `follows_batches`: every batch ends with a progress message, so the timer only covers for lost ones.
constexpr Duration get_progress_interval(Duration slack, Duration round_trip, bool follows_batches) {
  const Duration interval = slack > 8 * round_trip ? slack / 32 : slack / 72;
  // With a short slack, these messages would otherwise cost several times the CPU time of the media.
  const Duration minimum = slack < 4 * round_trip ? std::min<Duration>(slack / 40, 6ms)
                           : follows_batches      ? std::min<Duration>(slack / 10, 20ms)
                                                  : std::min<Duration>(slack / 18, 12ms);
  return std::clamp<Duration>(std::max(interval, minimum), 3ms, 80ms);
}

// A sender gives up a path without jitter once no progress message has been echoed for this long.
constexpr Duration get_path_timeout(Duration progress_interval) { return progress_interval * 7 / 2 + 30ms; }

// The longest interval that a link announces or asks for.
inline constexpr Duration kMaxProgressInterval = 2s;

// How long a packet may be overtaken before it counts as lost.
constexpr Duration get_reorder_allowance(Duration slack) {
  return slack > kShortSlack ? std::min<Duration>(slack / 128, 16ms) : 0ms;
}

// With a long delay, an edge sends each subscriber one batch per tick, with its repairs and its progress message. Two
// ticks in a row can be lost within the failure timeout.
constexpr Duration get_edge_tick_period(Duration delay) { return get_failure_timeout(delay) * 10 / 29; }

// The first tick after `time`.
constexpr Instant get_next_tick(Instant time, Duration period, Duration phase) {
  return time + period - (time.time_since_epoch() + phase) % period;
}

// The time before its slot at which a packet has to leave, at the latest, for three repair rounds on the remaining
// hops. `reserve` is their one-way delay. A node that lacks capacity spends the time above this floor before it sheds
// load.
// A round of a late worker takes longer than a tick, hence the minimum.
constexpr Duration get_slack_floor(Duration delay, Duration reserve) {
  return std::clamp<Duration>(reserve + 3 * (2 * reserve + get_edge_tick_period(delay)), delay / 4, delay / 2);
}

// The margin down to which the links of a worker share a deficit. The range from `floor` down to it absorbs keyframes,
// bursts of input, and the time until a cut takes effect.
constexpr Duration get_critical_margin(Duration floor) { return floor * 2 / 3; }

// What a receiver asks for in place of its idle interval once a probe is overdue.
constexpr Duration get_fast_probe_interval(Duration delay) { return get_failure_timeout(delay) / 4; }

// Between the reports that renew a receiver's pulls.
constexpr Duration get_keepalive_interval(Duration delay) { return get_failure_timeout(delay); }

// The same on an established link of one path with a long delay. Edges and subscribers are many, and a report that they
// need not send is a large part of what a slow feed costs.
constexpr Duration get_relaxed_keepalive_interval(Duration delay) {
  return get_keepalive_interval(delay) * (delay > kLongDelay ? 3 : 1);
}

// After which a pull that was not renewed ends.
// A subscriber that has left unnoticed is still sent media, which its access link may have no room for.
constexpr Duration get_pull_timeout(Duration delay, bool is_last_hop) {
  return std::max<Duration>(is_last_hop ? std::min<Duration>(2 * delay, 3s) : 3s, delay / 2);
}

// The send rate as a multiple of the feed rate, given the time to the oldest waiting packet's slot. It smooths
// keyframes and catch-up while there is time, and stops doing so when there is none.
// A longer delay permits longer interruptions, so more of it has to be regained quickly.
constexpr double get_pacing_factor(Duration margin, Duration delay) {
  const double urgency = std::min(std::max(0.75, 0.3 * to_seconds(delay)) / std::max(to_seconds(margin), 0.001), 5.0);
  return 1.16 + urgency * urgency;
}

// Rounds `deadline` up to a grid of an eighth to a quarter of `interval`, so that timers share wake-ups.
constexpr Instant align_deadline(Instant deadline, Duration interval) {
  const auto grid =
      static_cast<int64_t>(std::bit_floor(static_cast<uint64_t>(std::max<int64_t>(interval.count() / 4, 1))));
  return Instant{Duration{(deadline.time_since_epoch().count() + grid - 1) & ~(grid - 1)}};
}

}  // namespace feedrelay
