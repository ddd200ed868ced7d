// Limits the rate at which a publisher sends its spool's backlog, by whether the live path still delivers in time.
//
// A bulk channel cannot tell from its own delay and loss that live packets share its bottleneck: their bursts look like
// jitter, and their catch-up like a longer route. The archives' reports show it directly, wherever the bottleneck is.
#pragma once

#include <optional>

#include "core/base/units.h"

namespace feedrelay {

class BacklogLimiter {
 public:
  struct Sample {
    bool has_backlog = false;
    bool has_archives = false;  // Enough for saving.
    // The age of the oldest recent packet that no archive has, less a round trip. Nullopt without a live path.
    std::optional<Duration> live_lag;
    Duration recent_save_lag{};  // The age of the oldest recent packet that is unsaved.
    DataRate input_rate;
    DataRate send_rate;                  // Of all bulk channels.
    Instant congestion_time = kLongAgo;  // When one of them last reduced its rate.
  };

  // Call it several times a second.
  void update(Instant now, const Sample& sample);
  // False without a live path to yield to.
  bool is_active() const { return live_start_time_ || rate_limit_ < kUnlimitedRate; }
  // For all channels together.
  DataRate get_rate_limit() const { return rate_limit_; }
  // True if the limit also applies to recent packets.
  bool limits_recent_packets() const { return limits_recent_packets_; }
  // True while the backlog waits for a late live path.
  bool is_paused() const { return is_paused_; }
  // True if there is a backlog, and the live path alone saves the recent packets.
  bool is_live_path_saving() const { return is_live_path_saving_; }

 private:
  bool is_awaiting_live_path(Instant now) const;
  DataRate get_grown_rate() const;
  void pause_backlog(Instant now, const Sample& sample);
  void set_base_rate(DataRate rate, const Sample& sample);

  Instant update_time_ = kLongAgo;
  Instant outage_time_ = kLongAgo;  // When too few archives were last usable.
  Instant idle_time_ = kLongAgo;    // When no channel last had anything to send.
  std::optional<Instant> live_start_time_;
  bool had_live_path_ = false;

  DataRate rate_limit_ = kUnlimitedRate;
  DataRate base_rate_ = kUnlimitedRate;     // The limit grows from it.
  Duration growth_time_{};                  // For how long it has.
  std::optional<Instant> late_start_time_;  // Set while the live path is late.
  Instant pause_time_ = kLongAgo;           // When the backlog last waited for the live path.
  bool has_met_bottleneck_ = false;         // This backlog has met congestion, or has made the live path late.
  bool is_paused_ = false;
  bool limits_recent_packets_ = false;
  bool is_live_path_saving_ = false;
};

}  // namespace feedrelay
