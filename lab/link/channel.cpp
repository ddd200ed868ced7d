#include "lab/link/channel.h"

#include <algorithm>
#include <cmath>

namespace feedrelay::lab {
namespace {

constexpr Duration kMaxBurstDuration = 100ms;
constexpr Duration kReorderDelay = 10ms;
// Added to the times in a RateQueue, so that its initial zero lies before the warm-up.
constexpr Duration kQueueTimeBias = 24h;
constexpr uint64_t kNoPacket = uint64_t{1} << 62;

}  // namespace

Channel::Channel(const LinkValues& values, Random random, RateQueue& queue)
    : values_(values), random_(random), queue_(&queue), shared_queue_(&queue), base_values_(values) {}

void Channel::add_fault(const LinkFault& fault) {
  const auto position =
      std::find_if(faults_.begin(), faults_.end(), [&](const auto& other) { return other.begin > fault.begin; });
  faults_.insert(position, fault);
  next_change_time_ = std::min(next_change_time_, fault.begin);
}

void Channel::transmit(Duration now, std::vector<Transit>& packets) {
  if (now >= next_change_time_) update_values(now);
  if (is_down_) packets.clear();
  const auto mtu_bytes = static_cast<uint16_t>(values_[kMtuBytes]);
  std::erase_if(packets, [&](const Transit& packet) { return packet.ip_bytes > mtu_bytes; });
  if (packets.empty()) return;
  if (values_[kRateMbps] < kUnlimitedRate.to_mbps()) limit_rate(now, packets);
  if (values_[kPolicerMbps] < kUnlimitedRate.to_mbps()) police_packets(packets);
  drop_lost_packets(now, packets);

  // Packets that are sent together see the same jitter.
  const Duration delay = from_milliseconds(values_[kRttMs] / 2 + values_[kJitterMs] * random_.draw_fraction());
  for (Transit& packet : packets) packet.arrival_time += delay;
  reorder_packets(packets);
  duplicate_packets(packets);
}

void Channel::update_values(Duration now) {
  const double previous_rate_mbps = values_[kRateMbps];
  change_time_ = now;
  values_ = base_values_;
  queue_ = shared_queue_;
  is_down_ = false;
  next_change_time_ = kForever;
  std::erase_if(faults_, [&](const LinkFault& fault) { return fault.end <= now; });
  for (const LinkFault& fault : faults_) {
    next_change_time_ = std::min(next_change_time_, now < fault.begin ? fault.begin : fault.end);
    if (now < fault.begin) break;
    if (fault.action == Action::kCut) is_down_ = true;
    if (fault.action == Action::kFlap) {
      const Duration half_period = fault.period / 2;
      const int64_t half_period_count = (now - fault.begin) / half_period;
      is_down_ |= half_period_count % 2 == 0;
      next_change_time_ = std::min(next_change_time_, fault.begin + (half_period_count + 1) * half_period);
    }
    for (size_t key = 0; key < kLinkKeyCount; ++key) values_[key] = fault.values[key].value_or(values_[key]);
    if (fault.values[kRateMbps] || fault.values[kPolicerMbps])
      queue_ = fault.has_own_queue ? &own_queue_ : shared_queue_;
  }

  // A backlog is kept as a time, which is too long once the rate has risen. It must not cause drops.
  const int64_t now_ns = (now + kQueueTimeBias).count();
  if (values_[kRateMbps] > previous_rate_mbps &&
      queue_->idle_time_ns.load(std::memory_order_relaxed) > now_ns + from_milliseconds(values_[kQueueMs]).count()) {
    queue_->idle_time_ns.store(now_ns, std::memory_order_relaxed);
  }
  const double loss = values_[kLossPercent] / 100;
  burst_packets_left_ = 0;
  packets_until_loss_ = draw_skip_count(loss / (loss + (1 - loss) * values_[kLossBurstPackets]));
  packets_until_reorder_ = draw_skip_count(values_[kReorderPercent] / 100);
  packets_until_duplicate_ = draw_skip_count(values_[kDuplicatePercent] / 100);
}

void Channel::limit_rate(Duration now, std::vector<Transit>& packets) {
  const int64_t now_ns = (now + kQueueTimeBias).count();
  const double ns_per_byte = 8000 / values_[kRateMbps];
  const double limit_ns = values_[kQueueMs] * 1e6;
  int64_t idle_time_ns = queue_->idle_time_ns.load(std::memory_order_relaxed);
  const auto initial_backlog_ns = static_cast<double>(std::max<int64_t>(0, idle_time_ns - now_ns));
  double backlog_ns = initial_backlog_ns;
  size_t kept_count = 0;
  for (; kept_count < packets.size() && backlog_ns <= limit_ns; ++kept_count) {
    backlog_ns += packets[kept_count].ip_bytes * ns_per_byte;
    packets[kept_count].arrival_time += Duration{static_cast<int64_t>(backlog_ns)};
  }
  packets.resize(kept_count);

  const int64_t added_ns = std::llround(backlog_ns - initial_backlog_ns);
  while (!queue_->idle_time_ns.compare_exchange_weak(idle_time_ns, std::max(idle_time_ns, now_ns) + added_ns,
                                                     std::memory_order_relaxed)) {
  }
}

// The policer follows the queue, so the packets that it drops have used the link's rate.
void Channel::police_packets(std::vector<Transit>& packets) {
  const double ns_per_byte = 8000 / values_[kPolicerMbps];
  const int64_t burst_ns = from_milliseconds(values_[kPolicerBurstMs]).count();
  std::erase_if(packets, [&](const Transit& packet) {
    const int64_t time_ns = (packet.arrival_time + kQueueTimeBias).count();
    const int64_t cost_ns = std::llround(packet.ip_bytes * ns_per_byte);
    int64_t refill_time_ns = queue_->refill_time_ns.load(std::memory_order_relaxed);
    do {
      if (refill_time_ns > time_ns && refill_time_ns + cost_ns > time_ns + burst_ns) return true;
    } while (!queue_->refill_time_ns.compare_exchange_weak(refill_time_ns, std::max(refill_time_ns, time_ns) + cost_ns,
                                                           std::memory_order_relaxed));
    return false;
  });
}

// Loss alternates between bursts and runs of delivered packets, both of geometric length. Each run is in proportion to
// the burst before it, so that the loss rate holds even where the time limit cuts bursts short.
void Channel::drop_lost_packets(Duration now, std::vector<Transit>& packets) {
  if (burst_packets_left_ > 0 && now >= burst_end_time_) end_loss_burst();
  if (packets_until_loss_ >= packets.size()) {
    packets_until_loss_ -= packets.size();
    return;
  }
  auto output = packets.begin();
  for (const Transit& packet : packets) {
    if (packets_until_loss_ > 0) {
      --packets_until_loss_;
      *output++ = packet;
      continue;
    }
    if (burst_packets_left_ == 0) start_loss_burst(now);
    ++burst_length_;
    if (--burst_packets_left_ == 0) end_loss_burst();
  }
  packets.erase(output, packets.end());
}

void Channel::start_loss_burst(Duration now) {
  burst_packets_left_ = 1 + draw_skip_count(1 / values_[kLossBurstPackets]);
  burst_length_ = 0;
  burst_end_time_ = now + kMaxBurstDuration;
}

void Channel::end_loss_burst() {
  const double loss = values_[kLossPercent] / 100;
  burst_packets_left_ = 0;
  packets_until_loss_ = draw_skip_count(loss / (loss + (1 - loss) * static_cast<double>(burst_length_)));
}

void Channel::reorder_packets(std::vector<Transit>& packets) {
  uint64_t position = packets_until_reorder_;
  for (; position < packets.size(); position += 1 + draw_skip_count(values_[kReorderPercent] / 100)) {
    packets[position].is_reordered = true;
    packets[position].arrival_time += kReorderDelay;
  }
  packets_until_reorder_ = position - packets.size();
}

void Channel::duplicate_packets(std::vector<Transit>& packets) {
  uint64_t position = packets_until_duplicate_;
  for (; position < packets.size(); position += 2 + draw_skip_count(values_[kDuplicatePercent] / 100)) {
    packets.insert(packets.begin() + static_cast<ptrdiff_t>(position), Transit(packets[position]));
  }
  packets_until_duplicate_ = position - packets.size();
}

uint64_t Channel::draw_skip_count(double probability) {
  if (probability >= 1) return 0;
  if (probability < 1e-15) return kNoPacket;
  return static_cast<uint64_t>(std::log(1 - random_.draw_fraction()) / std::log1p(-probability));
}

}  // namespace feedrelay::lab
