#include "lab/emulator/delay_queue.h"

#include <algorithm>
#include <bit>

#include "core/base/prefetch.h"

namespace feedrelay::lab {
namespace {

// After a stall, the loop's other timers run between slices of the backlog.
constexpr Duration kMaxDeliveryTime = 1ms;

}  // namespace

DelayQueue::DelayQueue(EventLoop& loop, const ScenarioClock& clock, Duration granularity)
    : clock_(clock),
      granularity_(granularity),
      timer_(loop, [this](Instant now) { return deliver_due_batches(now); }) {}

void DelayQueue::transmit(Instant now, EmulatedRoute& link, const Route& route, std::span<const Datagram> datagrams,
                          const ArrivalCallback& on_arrival, const Conversion& convert) {
  transits_.resize(datagrams.size());
  for (uint32_t index = 0; index < datagrams.size(); ++index) {
    const auto ip_bytes = static_cast<uint16_t>(datagrams[index].get_size() + kIpAndUdpHeaderBytes);
    transits_[index] = {.index = index, .ip_bytes = ip_bytes};
  }
  const Duration time = clock_.to_scenario_time(now);
  link.transmit(time, transits_);

  for (auto begin = transits_.begin(); begin != transits_.end();) {
    const Duration limit = begin->arrival_time + granularity_;
    const auto end = std::partition_point(begin, transits_.end(),
                                          [&](const Transit& transit) { return transit.arrival_time <= limit; });
    std::span<const Datagram> arriving = select_datagrams(datagrams, {std::exchange(begin, end), end});
    if (convert) arriving = convert(arriving);
    DatagramBatch& batch = take_batch(arriving.size());
    batch.route = route;
    batch.append_datagrams(arriving);
    arrivals_.push({now + (std::prev(end)->arrival_time - time), next_order_++, &batch, &on_arrival});
  }
  if (!arrivals_.empty() && arrivals_.top().time < timer_.get_deadline()) timer_.set_deadline(arrivals_.top().time);
}

std::span<const Datagram> DelayQueue::select_datagrams(std::span<const Datagram> datagrams,
                                                       std::span<const Transit> transits) {
  const auto is_break = [](const Transit& transit, const Transit& next) { return next.index != transit.index + 1; };
  if (std::ranges::adjacent_find(transits, is_break) == transits.end())
    return datagrams.subspan(transits.front().index, transits.size());
  selected_datagrams_.clear();
  for (const Transit& transit : transits) selected_datagrams_.push_back(datagrams[transit.index]);
  return selected_datagrams_;
}

DatagramBatch& DelayQueue::take_batch(size_t datagram_count) {
  std::vector<DatagramBatch*>& free_batches = free_batches_[std::bit_width(datagram_count)];
  if (free_batches.empty()) return batches_.emplace_back();
  DatagramBatch& batch = *free_batches.back();
  free_batches.pop_back();
  return batch;
}

Instant DelayQueue::deliver_due_batches(Instant now) {
  const Instant end_time = now + kMaxDeliveryTime;
  for (; !arrivals_.empty() && arrivals_.top().time <= now && now < end_time; now = read_monotonic_clock()) {
    const Arrival arrival = arrivals_.top();
    arrivals_.pop();
    if (clock_.to_scenario_time(arrival.time) >= 0s) max_lag_ = std::max(max_lag_, now - arrival.time);
    if (!arrivals_.empty()) {
      prefetch_object(*arrivals_.top().batch);
      prefetch_object(*arrivals_.top().callback);
    }
    arrival.batch->prefetch_contents();
    std::vector<DatagramBatch*>& free_batches = free_batches_[std::bit_width(arrival.batch->get_datagram_count())];
    (*arrival.callback)(now, *arrival.batch);
    arrival.batch->clear();
    free_batches.push_back(arrival.batch);
  }
  return arrivals_.empty() ? kNever : arrivals_.top().time;
}

}  // namespace feedrelay::lab
