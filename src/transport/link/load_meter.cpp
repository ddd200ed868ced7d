#include "transport/link/load_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "transport/connection/input_wait.h"

namespace feedrelay {
namespace {

constexpr Duration kDecayTime = 1s;
// A worker that only just keeps up would stay at the floor, where a few lost repairs cost a packet.
constexpr double kFloorCapacityShare = 0.95;
// In seconds of input wait per second.
constexpr double kMinCatchUpRate = 0.1;
// A worker that kept up before a stall gets twice as long to read what has arrived, and what its peers send in
// reaction.
constexpr Duration kMaxRecoveryTime = 4s;

}  // namespace

void LoadMeter::record_poll(Instant now, Backlog backlog, Duration tick_period) {
  const Duration elapsed = now - std::exchange(poll_time_, now);
  if (std::exchange(backlog_, backlog) == Backlog::kUplink) uplink_time_ += elapsed;
  if (backlog == Backlog::kNone) return end_busy_period();
  busy_since_ = std::min(busy_since_, now);
  is_late_ = now - busy_since_ >= tick_period;
}

void LoadMeter::end_busy_period() {
  if (std::exchange(busy_since_, kNever) == kNever) return;
  measurement_ = {};
  lag_ = {};
  served_fraction_ = WorkerLoad::kNotMeasured;
  is_late_ = is_at_floor_ = false;
}

void LoadMeter::record_sample(Instant now, const Sample& sample) {
  const Sample previous = std::exchange(sample_, sample);
  const Instant start = std::exchange(sample_time_, now);
  const Duration uplink_time = std::exchange(uplink_time_, {});
  const Duration stall = std::min(now - start, sample.input_wait);
  const bool had_spare_cpu =
      measurement_.duration < kMeasurementTime || 2 * measurement_.uplink_seconds > measurement_.seconds;
  if (had_spare_cpu && stall > kMaxInputWait && now >= recovery_end_)
    recovery_end_ = now + std::min(2 * stall, kMaxRecoveryTime);
  if (busy_since_ > start) return;

  // A longer time between two samples is a stall, which says nothing about the capacity.
  const Duration interval = std::min(now - start, kMeasurementTime / 2);
  const double decay = std::exp(-to_seconds(interval) / to_seconds(kDecayTime));
  Measurement& sum = measurement_;
  const auto add = [decay](double& total, double value) { total = total * decay + value; };
  sum.duration += interval;
  sum.max_slack = std::max({sum.max_slack, previous.slack, sample.slack});
  add(sum.seconds, to_seconds(interval));
  add(sum.uplink_seconds, to_seconds(std::min(uplink_time, interval)));
  // More repairs than those of a healthy path follow a burst of loss, and end. An uplink's capacity is its rate.
  const double repair_factor = 2 * uplink_time > interval ? 1 : kRepairFactor;
  const double fresh_bytes = sample.fresh_bytes - previous.fresh_bytes;
  const double sent_bytes = std::max(fresh_bytes, (sample.sent_bytes - previous.sent_bytes) / repair_factor);
  add(sum.sent_bytes, sent_bytes);
  add(sum.received_bytes, sample.received_bytes - previous.received_bytes);
  // Slack is measured at the fresh packets, which wait while a link repairs an outage. That is no lack of CPU time.
  const bool has_repair_time = repair_factor > 1 && sample.output_rate > DataRate{};
  const Duration repair_time = has_repair_time ? sample.output_rate.get_duration(sent_bytes - fresh_bytes) : 0s;
  const Duration slack_loss = previous.slack && sample.slack ? *previous.slack - *sample.slack : 0s;
  const Duration explained_loss = std::clamp<Duration>(slack_loss, 0s, repair_time);
  sum.explained_loss += explained_loss;
  add(sum.slack_loss, to_seconds(slack_loss - explained_loss));
  add(sum.input_wait_growth, to_seconds(sample.input_wait - previous.input_wait));
  if (sample.slack) lag_ = std::max<Duration>(*sum.max_slack - *sample.slack - sum.explained_loss, 0s);
  if (sum.duration < (2 * sum.uplink_seconds > sum.seconds ? kMeasurementTime : sample.cpu_measurement_time)) return;

  // Shedding does not remove the input that waits, and each second of it costs the same slack as those before.
  const double loss_rate = std::min(to_seconds(lag_) / to_seconds(now - busy_since_), 0.9);
  const Duration pending_loss =
      sample.is_input_held_upstream ? 0s : scale_duration(sample.input_wait, loss_rate / (1 - loss_rate));
  if (sample.slack) is_at_floor_ = *sample.slack <= pending_loss;
  is_uplink_limited_ = 2 * sum.uplink_seconds > sum.seconds;
  const double feed_cost = is_uplink_limited_ ? 0 : sample.feed_cost;
  const double required_bytes = (sample.output_rate + sample.input_rate * feed_cost).bytes_per_second * sum.seconds;
  const double done_bytes = sum.sent_bytes + sum.received_bytes * feed_cost;
  // Old input takes the time that output lacks only until it has been read. Shedding would not make that end sooner.
  const bool is_catching_up = now < recovery_end_ || (sample.input_wait > kMaxInputWait &&
                                                      sum.input_wait_growth < -kMinCatchUpRate * sum.seconds);
  const bool has_lost_slack = lag_ > sample.max_lag || is_at_floor_;
  served_fraction_ =
      has_lost_slack && !is_catching_up && required_bytes > 0 ? done_bytes / required_bytes : WorkerLoad::kNotMeasured;
  if (is_at_floor_) served_fraction_ *= kFloorCapacityShare;
  // Input that is late below the floor refutes that estimate: messages take the time, and shedding has freed too
  // little.
  if (served_fraction_ != WorkerLoad::kNotMeasured && sample.slack && *sample.slack < 0s &&
      sample.input_wait > kMaxInputWait)
    served_fraction_ = std::min(served_fraction_, 1 - std::min(sum.slack_loss / sum.seconds, 1.0));
}

}  // namespace feedrelay
