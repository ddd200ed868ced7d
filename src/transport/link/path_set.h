// The paths of one link: ranks them, divides the load among them and says where each batch goes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/config/bonding_mode.h"
#include "transport/connection/batch_sizes.h"
#include "transport/connection/connection.h"
#include "transport/link/path.h"
#include "transport/link/report_horizon.h"

namespace feedrelay {

// The rate, as a multiple of the demand, that a link may use whenever it has credit: enough for the repairs of a
// healthy path and for slow catch-up. Below it, even damaged paths take load.
inline constexpr double kMinimumRateFactor = 1.15;

using PathList = absl::InlinedVector<uint8_t, kMaxPaths>;

struct LinkPolicy {
  BondingMode bonding = BondingMode::kAuto;
  bool damps_paths = true;
  bool suppresses_reports = true;
  bool is_last_hop = false;
  bool is_first_hop = false;
  bool is_ingest = false;
};

class PathSet {
 public:
  explicit PathSet(uint64_t seed) : random_(seed), paths_(1), rates_(1, kUnlimitedRate) {}

  // The media that the peer has reported on all paths, as a running total.
  uint64_t get_received_bytes() const;
  size_t get_count() const { return paths_.size(); }
  Path& get_path(size_t index) { return paths_[index]; }
  const Path& get_path(size_t index) const { return paths_[index]; }
  void receive_report(Instant now, size_t index, const LinkReport& report, const LinkLoad& load,
                      Duration socket_wait = {});
  // Path i has the configured capacity path_rates[i], or else none. Links that share the paths divide it by demand.
  void set_shared_rates(const std::vector<DataRate>& path_rates, DataRate other_demand) {
    path_rates_ = path_rates;
    other_demand_ = other_demand;
  }
  bool has_shared_rates() const { return !path_rates_.empty(); }

  // Ranks the paths and sets their rates.
  void update(Instant now, const LinkLoad& load, const LinkPolicy& policy);

  // The usable paths, best first. If none is usable, one with a small MTU, or else the one that was best last.
  const PathList& get_ranking() const { return ranking_; }
  const Path& get_best_path() const { return paths_[ranking_.front()]; }
  // True if the paths are known to have little capacity to spare.
  bool is_constrained() const { return is_constrained_; }
  // True if catching up would take longer than the lag itself.
  bool is_slow_to_catch_up() const { return is_slow_to_catch_up_; }
  // True if every usable path has the rate for a copy of the load.
  bool can_carry_copies() const { return can_carry_copies_; }
  // As is_slow_to_catch_up, for the configured capacity and all links that share it.
  bool is_narrow() const { return is_narrow_; }
  bool has_configured_capacity() const { return has_configured_capacity_; }
  bool is_degraded() const { return is_degraded_; }

  // The best path that carries load and is within its rate. Otherwise nullopt, with `ready_time` set.
  std::optional<uint8_t> choose_path(Instant now, Instant& ready_time, bool has_backlog);
  // How late the sender is running. Paths make up for that, unless their queues have overflowed.
  void set_lateness(Duration lateness) { lateness_ = lateness; }
  // The rate that the waiting packets need. A last mile whose queue has overflowed gets batches evenly at this rate.
  void set_pacing_rate(DataRate rate) { pacing_rate_ = rate; }
  DataRate get_rate(uint8_t index) const { return rates_[index]; }
  // On the last hop, a sender with a backlog that has waited for the rate and returns late may make up for that at
  // once.
  bool has_capacity(Instant now, uint8_t index, bool has_backlog = false);
  // True if the next batch on the path is limited by its rate or its short queue.
  bool is_paced(uint8_t index, bool has_backlog) const;
  // How many packets one burst on the path may have without overflowing a short queue.
  size_t get_batch_limit(uint8_t index) const;
  // How long before a message on path `index` a packet must have been sent, on any path, to arrive before it.
  Duration get_settle_time(Instant now, uint8_t index, const LinkLoad& load) const;
  // `report` has arrived on path `index`.
  ReportHorizon get_report_horizon(Instant now, size_t index, const LinkReport& report, const LinkLoad& load) const;

 private:
  void rank_paths(Instant now, const LinkLoad& load);
  void assign_rates(const LinkLoad& load, BondingMode bonding);
  DataRate get_probing_rate(uint8_t index, const LinkLoad& load) const;
  DataRate get_rate_limit(uint8_t index) const;
  Duration get_burst_duration(uint8_t index) const;

  Random random_;
  absl::InlinedVector<Path, 1> paths_;
  absl::InlinedVector<DataRate, kMaxPaths> rates_;
  std::vector<DataRate> path_rates_;
  DataRate other_demand_;
  double share_ = 1;
  PathList ranking_{0};
  size_t active_count_ = 1;  // The first paths of ranking_ carry the load.
  Duration max_lateness_{};  // That a sender with a backlog may make up for.
  Duration lateness_{};
  size_t credit_packet_count_ = kMaxBurstPackets;  // Of the path that choose_path has returned last.
  bool has_congested_last_mile_ = false;
  DataRate pacing_rate_ = kUnlimitedRate;
  bool spaces_batches_ = false;
  bool is_constrained_ = false;
  bool is_slow_to_catch_up_ = false;
  bool can_carry_copies_ = true;
  bool is_narrow_ = false;
  bool has_configured_capacity_ = true;
  bool is_degraded_ = false;
};

}  // namespace feedrelay
