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
};

// Over a second or two, a full uplink drops the same fraction at every site. A site that loses far more than the best
// ones is weak: its own last mile is the cause. Its loss is ignored until it ends, or until every site shares it.
class SiteLossTracker {
 public:
  struct Summary {
    double common_loss = 0;         // The part that most healthy sites share. 0 if there are too few to tell.
    double healthy_loss_ratio = 1;  // The loss of the healthy sites over that of all sites, at most 1.
  };

  // Call once per measurement window, with the links of all workers. While `is_experiment`, the sites keep their
  // classification and need not share the loss evenly: a cut must end the loss at the sites whose loss started it.
  Summary update(Instant now, std::span<const LinkLoss> links, bool is_experiment);

 private:
  struct Site {
    LinkLoss current{};
    double mean_loss = 0;  // Over the last windows in which the site was served.
    Instant service_time = kLongAgo;
    bool is_weak = false;

    bool has_evidence(Instant now) const;
  };

  void record_links(Instant now, std::span<const LinkLoss> links);
  void classify_sites(Instant now);

  std::map<uint64_t, Site> sites_;
  double reference_loss_ = 0;  // The lower quartile of mean_loss, and its initial value at a new site.
};

}  // namespace feedrelay
