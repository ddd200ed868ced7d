// Measures the real rate of a relay's uplink, from the loss that its downstream peers report together.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/units.h"
#include "transport/link/site_loss_tracker.h"

namespace feedrelay {

// Of one worker.
struct UplinkSample {
  Instant time;
  // Cumulative.
  double sent_packets = 0;
  double sent_bytes = 0;
  double spare_bytes = 0;  // The part of sent_bytes on links without a guarantee.
  double lost_packets = 0;
  double reported_packets = 0;    // The packets whose fate the peers have reported.
  double reviewed_links = 0;      // Each link that carries a feed counts at every review.
  double round_trip_seconds = 0;  // The sum over reviewed_links.
  // Current.
  DataRate demand;
  size_t waiting_count = 0;        // Shed subscriptions or feeds, and 1 for a gateway's demand above the limit.
  int lossy_review_count = 0;      // Consecutive reviews with more than ordinary loss.
  bool is_kernel_limited = false;  // The kernel has kept most links in a backlog for longer than a window.
  std::vector<LinkLoss> links;
};

// Loss at many sites at once is either the uplink's, or has another common cause. An edge's sites may each have a
// policer, so it also needs loss on its probes to a gateway. An experiment then limits the output to the rate that
// arrives, which ends the loss of a full uplink, and no random loss. A relay without probes also lifts the limit once,
// and needs the loss to return. Afterwards the limit rises again, quickly while subscriptions wait for it.
//
// A kernel that refuses the sends needs no experiment: the limit is the rate that it accepts.
//
// The probes do not pass a cap on only the traffic to the sites. So if they arrive while nearly all sites lose packets,
// an edge keeps sending the reference sites their whole rate, and changes only what the others get. Under the limit,
// two reference sites must receive their feeds in full, and without it their loss must return. No policer does both.
class UplinkMeter {
 public:
  // `samples` has the latest one of each worker.
  void update(Instant now, const std::vector<UplinkSample>& samples);
  // The recent loss on the way to a gateway, or 0 if it is unknown. Only an edge calls this.
  void set_probe_loss(double loss) { probe_loss_ = loss; }

  // True while the sites' loss could start an experiment.
  bool needs_probes() const { return needs_probes_; }
  // What the relay may send, or kUnlimitedRate.
  DataRate get_limit() const { return limit_; }
  // True from the first experiment that has shown a full uplink, until the limit is lifted.
  bool is_confirmed() const { return confirmed_rate_ > DataRate{}; }
  // True while an unconfirmed limit holds, and until the workers' reports show that it was lifted.
  bool is_experiment() const { return !is_confirmed() && (limit_ < kUnlimitedRate || settle_time_ > 0s); }
  // True from the first sign of a full uplink, which may be too weak for an experiment.
  bool has_common_loss() const { return has_common_loss_; }
  // As in SiteLossTracker, during an experiment with reference sites.
  std::optional<uint64_t> find_last_reference_site() const {
    return uses_reference_sites_ ? std::optional(sites_.get_last_reference_site()) : std::nullopt;
  }
  // When the limit was last lowered.
  Instant get_cut_time() const { return cut_time_; }
  // Changes whenever loss has turned out to be the uplink's.
  uint64_t get_confirmation_count() const { return confirmation_count_; }

 private:
  struct Measurement {
    DataRate send_rate;
    DataRate demand;
    double loss = 0;         // Without the weak sites.
    double common_loss = 0;  // The part that most sites share.
    SiteLossTracker::Summary sites;
    bool is_lasting = false;   // An interruption is reported all at once.
    bool is_reported = false;  // The reports cover most of what was sent.
    bool has_waiting_subscriptions = false;
    Duration round_trip{};

    DataRate get_delivery_rate() const { return send_rate * (1 - loss); }
  };

  Measurement measure_window(Instant now, const std::vector<UplinkSample>& starts,
                             const std::vector<UplinkSample>& ends);
  void handle_loss(Instant now, const Measurement& measurement);
  void start_relapse_test(Instant now, const Measurement& measurement);
  void review_relapse(Instant now, const Measurement& measurement);
  void confirm_limit();
  int count_recent_failures(Instant now) const;
  void record_failure(Instant now);
  void review_cut(Instant now, const Measurement& measurement);
  void attribute_loss_to_sites(Instant now);
  void raise_limit(Instant now, Duration elapsed, const Measurement& measurement);
  bool has_recent_foreign_loss(Instant now) const;
  void lift_limit();

  SiteLossTracker sites_;
  std::vector<UplinkSample> starts_;  // Of the current window.
  Instant start_time_ = kLongAgo;
  Duration settle_time_{};  // Until the reports show a new limit. The window is discarded then.
  DataRate limit_ = kUnlimitedRate;
  bool has_common_loss_ = false;
  bool needs_probes_ = false;
  std::optional<double> probe_loss_;
  Instant all_site_loss_start_ = kNever;
  Duration site_lag_{};  // The media that the sites have not received since their loss began.
  // In the current experiment.
  bool uses_reference_sites_ = false;
  int pass_count_ = 0;  // Recoveries of a reference site with a relapse.
  double max_loss_ = 0;
  DataRate delivery_rate_;  // After the previous cut. 0 if that is unknown.
  int cut_count_ = 0;
  DataRate candidate_rate_;  // The limit that has ended the loss, while a higher one tests whether the loss returns.
  Instant cut_time_ = kLongAgo;
  // The load in the last two windows without common loss, the older first. Loss is reported a window late, so only that
  // one is known to have fitted.
  std::array<DataRate, 2> loss_free_rates_{kUnlimitedRate, kUnlimitedRate};
  DataRate confirmed_rate_;  // The limit that last ended the loss.
  uint64_t confirmation_count_ = 0;
  // A last mile's load varies by itself, so one of many tests of reference sites passes by chance. Each experiment that
  // has failed recently makes the next one repeat its test once more.
  int failure_count_ = 0;
  Instant failure_time_ = kLongAgo;
  double foreign_loss_ = 0;  // That an experiment has not ended.
  Duration foreign_loss_memory_{};
  Instant foreign_loss_expiry_ = kLongAgo;
};

}  // namespace feedrelay
