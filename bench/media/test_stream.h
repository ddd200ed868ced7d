// A stream of constant rate whose every packet can be checked, for the benchmarks' sources and sinks on one host.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace feedrelay::bench {

inline constexpr size_t kPayloadBytes = 1316;

struct StreamSchedule {
  double start_s = 0;  // On the monotonic clock.
  double mbps = 27.5;
  double warm_up_s = 3;  // Packets due before this are not counted.
  double duration_s = 10;

  void add_options(CLI::App& program);
  // How many packets are due within `time_s` of the start.
  uint64_t count_packets(double time_s) const;
};

// Calls `send` with the packets that have become due, every `batch_interval`, and returns a second after the schedule's
// end, so that a loss among the last counted packets is followed by other packets.
void generate_stream(const StreamSchedule& schedule, Duration batch_interval,
                     const std::function<void(std::span<const Bytes>)>& send);

// Returns whether `payload` is the first of its index, and records that in `seen_indexes`.
bool mark_first_copy(Bytes payload, std::vector<bool>& seen_indexes);

class StreamChecker {
 public:
  explicit StreamChecker(const StreamSchedule& schedule) : schedule_(schedule) {}

  void add_packet(Instant arrival_time, Bytes payload);
  // One JSON line. A packet is missed unless it arrived intact within 20 ms of the median delay.
  void print_report();

 private:
  StreamSchedule schedule_;
  std::vector<bool> seen_indexes_;
  std::vector<Duration> delays_;
  uint64_t corrupt_count_ = 0;
};

}  // namespace feedrelay::bench
