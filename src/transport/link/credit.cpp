#include "transport/link/credit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace feedrelay {
namespace {

// The allowance, as playing time. It adds to every repair round.
Duration get_target_delay(Duration delay) { return std::max<Duration>(delay / 40, 40ms); }

// In target delays. A limit begins above the jitter of a healthy path, and above a keyframe's time on a narrow one.
constexpr int kEntryFactor = 5;
// Each round waits in the queue, so a limit begins earlier if the feeds lack the time for this many.
constexpr int kRepairRoundCount = 7;
// In target delays: for how long the rate is averaged, and a limit outlasts its queue.
constexpr int kMemoryFactor = 5;

// Each batch costs the sender as much as 20 packets do.
constexpr Duration kMinBatchDuration = 15ms;

double get_min_batch_bytes(DataRate rate) { return kMaxMediaBytes + rate.get_bytes(kMinBatchDuration); }

double get_credit_balance(const Credit& credit, Instant time, uint64_t sent_bytes) {
  return static_cast<double>(credit.bytes) - static_cast<double>(sent_bytes) +
         credit.rate.get_bytes(time - credit.start_time);
}

}  // namespace

void CreditIssuer::measure_path(Instant now, const LinkProgress& progress, const Context& context) {
  const Duration target = get_target_delay(context.delay);
  const double elapsed = to_seconds(std::clamp<Duration>(now - progress_time_, 1ns, 1h));
  const DataRate rate{static_cast<double>(progress.sent_bytes - std::min(progress.sent_bytes, sent_bytes_)) / elapsed};
  // A queue that grows this fast has been draining throughout, so one sample is exact.
  const bool is_exact = context.queue_delay - std::exchange(queue_delay_, context.queue_delay) > 2 * target;
  // A sender that obeys a probe leaves the path idle.
  if (!probe_ || probe_->end_time == kNever)
    drain_rate_ += (rate - drain_rate_) * (is_exact ? 1 : -std::expm1(-elapsed / to_seconds(kMemoryFactor * target)));
  foreign_delay_ = std::min(foreign_delay_, context.queue_delay);
  for (Duration& delay : earlier_min_delays_) delay = std::min(delay, context.queue_delay);
  period_min_delay_ = std::min(period_min_delay_, context.queue_delay);
  progress_time_ = now;
  sent_bytes_ = progress.sent_bytes;
}

void CreditIssuer::continue_probe(Instant now, const LinkProgress& progress, const Context& context) {
  if (!progress.echo || progress.echo->send_time < probe_->start_time) return;
  const Duration target = get_target_delay(context.delay);
  // The other links behind the bottleneck may have begun later.
  if (context.queue_delay < probe_->min_queue_delay - target / 2) probe_->end_time = now + 3 * target;
  probe_->min_queue_delay = std::min(probe_->min_queue_delay, context.queue_delay);
  const Duration usual_delay = get_usual_delay();
  if (now < probe_->end_time && context.queue_delay > foreign_delay_ + target) return;
  const bool has_drained = probe_->min_queue_delay < (probe_->start_queue_delay + usual_delay) / 2;
  // What the other links have left in the queue would give this one a larger share than theirs.
  foreign_delay_ = has_drained ? std::min(probe_->min_queue_delay, usual_delay) : probe_->min_queue_delay;
  queue_time_ = has_drained ? now : kLongAgo;
  probe_.reset();
}

void CreditIssuer::receive_progress(Instant now, const LinkProgress& progress, const Context& context) {
  const Duration target = get_target_delay(context.delay);
  const bool has_media = progress.sent_bytes != sent_bytes_;
  // The periods are the same for all links of a host, so that they probe together.
  bool is_probe_due = false;
  if (progress_time_.time_since_epoch() / context.delay != now.time_since_epoch() / context.delay) {
    is_probe_due = is_draining_ && period_min_delay_ > foreign_delay_ + 2 * target;
    earlier_min_delays_ = {earlier_min_delays_[1], is_draining_ ? foreign_delay_ : period_min_delay_};
    period_min_delay_ = context.queue_delay;
  }
  measure_path(now, progress, context);
  // A path without a demand has no queue of its own. Without this, a failover would start with a probe of its route.
  if (context.demand == DataRate{}) foreign_delay_ = get_usual_delay();
  if (probe_) continue_probe(now, progress, context);
  const Duration own_delay = context.queue_delay - foreign_delay_;
  // A site would take a longer route for its own queue.
  const int entry_factor = context.site_rate < kUnlimitedRate && !is_draining_ ? 1 : kEntryFactor;
  const Duration entry_delay =
      std::min(entry_factor * target, std::max(2 * target, (context.delay - context.lag) / kRepairRoundCount));
  if (!probe_ && (is_probe_due || (has_media && own_delay > entry_delay))) probe_ = {now, context.queue_delay};
  const bool is_recurrence = has_media && now - queue_time_ < context.delay && own_delay > 2 * target;
  if (!probe_ && (is_recurrence || (is_draining_ && own_delay > target / 2))) queue_time_ = now;
  if (context.demand == DataRate{}) probe_.reset();
  is_draining_ = context.demand > DataRate{} && (probe_ || now - queue_time_ <= kMemoryFactor * target);

  const std::optional<Credit> previous = std::exchange(credit_, std::nullopt);
  if (context.site_rate < kUnlimitedRate) {
    // A sender keeps what is not yet worth a batch, and would otherwise lose that with each report.
    const double unspent_bytes = previous ? get_credit_balance(*previous, progress.send_time, progress.sent_bytes) : 0;
    const double kept_bytes = std::clamp(unspent_bytes, 0.0, 2 * get_min_batch_bytes(context.site_rate));
    credit_ = {progress.sent_bytes + static_cast<uint64_t>(kept_bytes),
               progress.send_time + std::max<Duration>(own_delay - (probe_ ? 0s : target), 0s), context.site_rate};
  }
  if (credit_ || !is_draining_) return;
  const double urgency = 0.5 / std::max(1 - to_seconds(context.lag) / to_seconds(context.delay), 0.2);
  const DataRate share = std::clamp(drain_rate_ * 2, context.demand * 0.25, context.demand);
  const double allowance_bytes = probe_ ? 0 : share.get_bytes(target) * urgency;
  credit_ = {.bytes = progress.sent_bytes + static_cast<uint64_t>(allowance_bytes),
             .start_time = progress.send_time + own_delay,
             .rate = drain_rate_};
  spdlog::trace("a queue delay of {:.0f} ms, {:.0f} ms of it foreign, limits the credit to {:.1f} Mbit/s",
                to_milliseconds(context.queue_delay), to_milliseconds(foreign_delay_), drain_rate_.to_mbps());
}

double CreditAccount::get_balance(Instant now, uint64_t sent_bytes) const {
  if (!is_limited(now)) return std::numeric_limits<double>::infinity();
  return get_credit_balance(credit_, now, sent_bytes);
}

Instant CreditAccount::get_ready_time(Instant now, uint64_t sent_bytes) const {
  const double missing_bytes = get_min_batch_bytes(credit_.rate) - get_balance(now, sent_bytes);
  if (missing_bytes <= 0) return now;
  // The peer chooses the rate, which may be 0.
  if (missing_bytes >= credit_.rate.get_bytes(expiry_ - now)) return expiry_;
  return now + credit_.rate.get_duration(missing_bytes) + 1us;
}

}  // namespace feedrelay
