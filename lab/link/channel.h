// One direction of one emulated link. It sees only sizes and times, never the protocol.
#pragma once

#include <atomic>
#include <vector>

#include "lab/scenario/scenario.h"

namespace feedrelay::lab {

inline constexpr uint32_t kIpAndUdpHeaderBytes = 28;

// One packet on its way through a route.
struct Transit {
  uint32_t index = 0;  // The caller's. A duplicate has the same one.
  uint16_t ip_bytes = 0;
  bool is_reordered = false;
  Duration arrival_time{};
};

using LinkValues = std::array<double, kLinkKeyCount>;

// The backlog of a rate limit, and the debt of a policer. Valid when zero-filled; threads and processes may share it.
struct alignas(64) RateQueue {
  std::atomic<int64_t> idle_time_ns{0};
  std::atomic<int64_t> refill_time_ns{0};  // When the policer's token bucket is full again.
};

// A cut, flap or impairment from `begin` to `end`. Where faults overlap, the later one's keys win.
struct LinkFault {
  Duration begin{};
  Duration end{};
  Action action = Action::kCut;
  Duration period{};
  std::array<std::optional<double>, kLinkKeyCount> values;
  bool has_own_queue = false;  // Its rate limits this channel alone, not all that share the link.
};

class Channel {
 public:
  // `queue` outlives the channel.
  Channel(const LinkValues& values, Random random, RateQueue& queue);

  void add_fault(const LinkFault& fault);
  // Removes from `packets` those that are dropped, inserts duplicates, and adds this link's delay to each arrival_time.
  void transmit(Duration now, std::vector<Transit>& packets);
  // When a fault last began or ended, as of the last call of transmit.
  Duration get_change_time() const { return change_time_; }

 private:
  void update_values(Duration now);
  void limit_rate(Duration now, std::vector<Transit>& packets);
  void police_packets(std::vector<Transit>& packets);
  void drop_lost_packets(Duration now, std::vector<Transit>& packets);
  void reorder_packets(std::vector<Transit>& packets);
  void duplicate_packets(std::vector<Transit>& packets);
  void start_loss_burst(Duration now);
  void end_loss_burst();
  // The number of failures before a success of `probability`.
  uint64_t draw_skip_count(double probability);

  LinkValues values_;
  Duration next_change_time_ = -kForever;
  Duration change_time_ = -kForever;
  bool is_down_ = false;
  Random random_;
  uint64_t packets_until_loss_ = 0;
  uint64_t burst_packets_left_ = 0;
  uint64_t burst_length_ = 0;
  Duration burst_end_time_{};
  uint64_t packets_until_reorder_ = 0;
  uint64_t packets_until_duplicate_ = 0;
  RateQueue* queue_;
  RateQueue* shared_queue_;
  RateQueue own_queue_;
  LinkValues base_values_;
  std::vector<LinkFault> faults_;
};

}  // namespace feedrelay::lab
