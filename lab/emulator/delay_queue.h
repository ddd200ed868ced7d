// Holds the datagrams that are in flight on the emulated links of one thread.
#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <queue>
#include <vector>

#include "lab/emulator/datagram_batch.h"
#include "lab/emulator/scenario_clock.h"
#include "lab/link/link_table.h"
#include "platform/event_loop.h"

namespace feedrelay::lab {

class DelayQueue {
 public:
  // May transmit, and may move from `batch`.
  using ArrivalCallback = std::function<void(Instant now, DatagramBatch& batch)>;
  // Returns what a batch holds in place of `datagrams`, which have crossed the link.
  using Conversion = std::function<std::span<const Datagram>(std::span<const Datagram> datagrams)>;

  // Datagrams of one call that arrive within `granularity` stay in one batch, which arrives with the last of them.
  DelayQueue(EventLoop& loop, const ScenarioClock& clock, Duration granularity);

  // Passes `datagrams` through `link`, and later the survivors to `on_arrival`, which must stay valid until then.
  // `route` is copied to the batches.
  void transmit(Instant now, EmulatedRoute& link, const Route& route, std::span<const Datagram> datagrams,
                const ArrivalCallback& on_arrival, const Conversion& convert = {});

  // The loop's timer calls it too. Returns the time of the next arrival.
  Instant deliver_due_batches(Instant now);

  // Whether a batch has been due for longer than a round of the loop should take. The host then reads no more input.
  bool has_backlog(Instant now) const { return !arrivals_.empty() && arrivals_.top().time + kMaxBacklog < now; }
  // The longest that a delivery has been overdue, from time zero on.
  Duration get_max_lag() const { return max_lag_; }

 private:
  static constexpr Duration kMaxBacklog = 5ms;

  struct Arrival {
    Instant time;
    uint64_t order = 0;
    DatagramBatch* batch = nullptr;
    const ArrivalCallback* callback = nullptr;

    bool operator>(const Arrival& other) const { return std::pair(time, order) > std::pair(other.time, other.order); }
  };

  std::span<const Datagram> select_datagrams(std::span<const Datagram> datagrams, std::span<const Transit> transits);
  DatagramBatch& take_batch(size_t datagram_count);

  const ScenarioClock& clock_;
  Duration granularity_;
  Duration max_lag_{};
  std::vector<Transit> transits_;
  std::vector<Datagram> selected_datagrams_;
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals_;
  uint64_t next_order_ = 0;
  std::deque<DatagramBatch> batches_;
  // By the bit width of the datagram count, so that small batches do not occupy large buffers. Last in, first out, so
  // that a reused batch is still in the cache.
  std::array<std::vector<DatagramBatch*>, std::numeric_limits<size_t>::digits> free_batches_;
  Timer timer_;
};

}  // namespace feedrelay::lab
