// Separates the loss that a relay's sites share from the loss of their own last miles.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "core/base/units.h"

namespace feedrelay {

struct LinkLoss {
  uint64_t site = 0;  // The same for subscriptions that share a last mile.
  // Of the last few ticks.
  double sent_packets = 0;
  double lost_packets = 0;
  double reported_packets = 0;  // The packets whose fate the peer has reported.
  // While the link had a backlog, since an experiment's last cut: what has arrived, and what its feeds' rates ask for.
  double delivered_bytes = 0;
  double required_bytes = 0;
  bool is_limited = false;  // By the peer's credit.
};

// Over a second or two, a full uplink drops the same fraction at every site. A site that loses far more than the best
// ones is weak: its own last mile is the cause. Its loss is ignored until it ends, or until every site shares it.
class SiteLossTracker {
 public:
  struct Summary {
    double common_loss = 0;             // The part that most healthy sites share. 0 if there are too few to tell.
    double healthy_loss_ratio = 1;      // The loss of the healthy sites over that of all sites, at most 1.
    bool is_loss_at_all_sites = false;  // Within the last second, at nearly all that have reported.
    // In an experiment, several reference sites that had loss now receive their feeds' whole rate. No policer below
    // that rate allows it.
    bool has_recovered_sites = false;
    bool has_relapsed_sites = false;  // Several such sites have loss again.
  };

  // Call once per measurement window, with the links of all workers. While `is_experiment`, the sites keep their
  // classification and need not share the loss evenly: a cut must end the loss at the sites whose loss started it.
  Summary update(Instant now, std::span<const LinkLoss> links, bool is_experiment);
  // An experiment serves the reference sites, those up to this key, in full. They are the same on all edges, so that
  // no edge relieves a last mile that another one observes. The range grows only if too few of them have loss.
  uint64_t get_last_reference_site() const { return last_reference_site_; }
  bool has_common_reference() const;
  // The reference sites have to recover again before they can relapse.
  void forget_recovery();

 private:
  struct Site {
    LinkLoss current{};
    double mean_loss = 0;  // Over the last windows in which the site was served.
    Instant service_time = kLongAgo;
    Instant limit_time = kLongAgo;  // Of the last link with is_limited.
    Instant loss_time = kLongAgo;   // Of the last window with more than ordinary loss.
    bool is_weak = false;
    bool had_loss = false;  // When the experiment began.
    bool has_recovered = false;

    bool has_evidence(Instant now) const;
  };

  void record_links(Instant now, std::span<const LinkLoss> links);
  void classify_sites(Instant now);
  void choose_reference_sites(Instant now);
  void review_reference_sites(Instant now, Summary& summary);

  std::map<uint64_t, Site> sites_;
  uint64_t last_reference_site_ = 0;
  double reference_loss_ = 0;  // The lower quartile of mean_loss, and its initial value at a new site.
};

}  // namespace feedrelay
