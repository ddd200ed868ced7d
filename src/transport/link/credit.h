// Receiver credit: the receiver of a path stops its sender until a queue between the two has drained.
#pragma once

#include <array>
#include <optional>

#include "core/wire/link_messages.h"
#include "core/wire/packet.h"

namespace feedrelay {

// A batch is sized before its packets are known.
inline constexpr double kMaxMediaBytes = kMaxPayloadBytes + kMediaOverheadBytes;

// The receiver's side. Its times are those at which it reads a message, so a queue in its own socket counts too.
//
// A path without a long queue has unlimited credit. Behind one, the credit is what the receiver has consumed or knows
// to be lost, plus what it will consume at its present rate, plus an allowance that may wait in the queue. Links that
// share a bottleneck thus share its capacity as they do their allowances: by demand, and more for those that lag more.
//
// A longer route or the traffic of others looks like a queue too. A probe tells them apart: it withholds the allowance,
// and takes the delay that remains as foreign.
class CreditIssuer {
 public:
  struct Context {
    Duration queue_delay;                 // Of the message, above the path's shortest transit.
    Duration delay;                       // Of the network.
    DataRate demand;                      // Of the link.
    Duration lag;                         // Of its feeds behind the sender.
    DataRate site_rate = kUnlimitedRate;  // Any other replaces the limit, because the site drains the queue itself.
  };

  void receive_progress(Instant now, const LinkProgress& progress, const Context& context);
  // The part of the queue delay that is a longer route, or has stood for a whole period without a limit.
  Duration get_usual_delay() const { return std::max(foreign_delay_, earlier_min_delays_[0]); }
  // As of the last progress message.
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  DataRate get_drain_rate() const { return drain_rate_; }
  // For the next report. nullopt is unlimited.
  const std::optional<Credit>& get_credit() const { return credit_; }

 private:
  struct Probe {
    Instant start_time;
    Duration start_queue_delay;
    Instant end_time = kNever;  // Known once the sender has echoed it.
    Duration min_queue_delay = Duration::max();
  };

  void measure_path(Instant now, const LinkProgress& progress, const Context& context);
  void continue_probe(Instant now, const LinkProgress& progress, const Context& context);

  std::optional<Credit> credit_;
  bool is_draining_ = false;
  std::optional<Probe> probe_;
  Instant progress_time_ = kLongAgo;
  uint64_t sent_bytes_ = 0;  // At that time.
  DataRate drain_rate_;
  Duration queue_delay_{};
  Duration foreign_delay_{};
  // The shortest queue delays of the current period, and of the two before it, the older first.
  Duration period_min_delay_{};
  std::array<Duration, 2> earlier_min_delays_{};
  Instant queue_time_ = kLongAgo;  // When a queue of the link's own last stood under a limited credit.
};

// The sender's side.
class CreditAccount {
 public:
  // Each report replaces the credit. It expires at `expiry`, so that a cut of only the reports stops no media.
  void set_credit(const std::optional<Credit>& credit, Instant expiry) {
    credit_ = credit.value_or(Credit{});
    expiry_ = credit ? expiry : kLongAgo;
  }
  bool is_limited(Instant now) const { return now < expiry_; }
  // 0 without a limit.
  DataRate get_rate(Instant now) const { return is_limited(now) ? credit_.rate : DataRate{}; }
  // What may leave at `now`, after `sent_bytes`. Negative if the credit was lowered, and infinite without a limit.
  double get_balance(Instant now, uint64_t sent_bytes) const;
  // From when on the balance is worth a batch.
  Instant get_ready_time(Instant now, uint64_t sent_bytes) const;

 private:
  Credit credit_;
  Instant expiry_ = kLongAgo;
};

}  // namespace feedrelay
