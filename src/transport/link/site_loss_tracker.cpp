#include "transport/link/site_loss_tracker.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "transport/link/path.h"

namespace feedrelay {
namespace {

// Fewer healthy sites say nothing about what they share, however many subscriptions they have.
constexpr size_t kMinSiteCount = 4;
// This fraction of the healthy sites may have become weak too recently to be classified.
constexpr double kTrimmedFraction = 0.4;
// Of one window in Site::mean_loss.
constexpr double kWindowWeight = 0.1;
// A full uplink spreads its loss unevenly, up to these multiples of the lower quartile.
constexpr double kMaxWindowLossSpread = 4;
constexpr double kMaxMeanLossSpread = 2;
// A weak site that was suspended or has used another edge is still weak when it returns.
constexpr Duration kSiteRetention = 1min;
// A site with fewer, such as a newcomer or one that waits for its turn, is no evidence that the uplink has room.
constexpr double kMinReportedPackets = 4;
// Fewer pass a policer by chance.
constexpr double kMinRecoveryPackets = 12;
constexpr Duration kLossMemory = 1s;
// A full queue may spare this few sites for that long.
constexpr size_t kSitesPerLossFreeSite = 20;
constexpr Duration kLimitMemory = 2500ms;
// One site may recover because its feeds from other edges have yielded.
constexpr size_t kMinReferenceSiteCount = 2;
// The keys are hashes, so this selects a quarter of the sites.
constexpr uint64_t kLastCommonReferenceSite = UINT64_MAX / 4;

double compute_loss(const LinkLoss& sum) { return sum.lost_packets / std::max(sum.reported_packets, 1.0); }

double get_lower_quartile(const std::vector<double>& sorted_values) {
  return sorted_values[(sorted_values.size() - 1) / 4];
}

void add_packets(LinkLoss& sum, const LinkLoss& link) {
  sum.sent_packets += link.sent_packets;
  sum.lost_packets += link.lost_packets;
  sum.reported_packets += link.reported_packets;
  sum.delivered_bytes += link.delivered_bytes;
  sum.required_bytes += link.required_bytes;
}

}  // namespace

bool SiteLossTracker::Site::has_evidence(Instant now) const {
  return service_time == now && std::min(current.reported_packets, current.sent_packets) >= kMinReportedPackets;
}

SiteLossTracker::Summary SiteLossTracker::update(Instant now, std::span<const LinkLoss> links, bool is_experiment) {
  record_links(now, links);
  if (!is_experiment) classify_sites(now);
  LinkLoss total;
  LinkLoss healthy;
  std::vector<double> losses;
  size_t site_count = 0;
  size_t loss_free_count = 0;
  for (auto& [key, site] : sites_) {
    if (!site.has_evidence(now)) continue;
    if (compute_loss(site.current) > kCongestionLoss) site.loss_time = now;
    ++site_count;
    loss_free_count += now - site.loss_time > kLossMemory ? 1 : 0;
    add_packets(total, site.current);
    if (site.is_weak) continue;
    add_packets(healthy, site.current);
    losses.push_back(compute_loss(site.current));
  }
  Summary summary{.is_loss_at_all_sites = loss_free_count * kSitesPerLossFreeSite < site_count};
  if (is_experiment) {
    review_reference_sites(now, summary);
  } else {
    choose_reference_sites(now);
  }
  if (compute_loss(total) > 0)
    summary.healthy_loss_ratio = std::clamp(compute_loss(healthy) / compute_loss(total), 0.0, 1.0);
  if (losses.size() < (is_experiment ? 1 : kMinSiteCount)) return summary;
  std::ranges::sort(losses);
  const double max_common_loss = get_lower_quartile(losses) * kMaxWindowLossSpread;
  losses.resize(losses.size() - static_cast<size_t>(kTrimmedFraction * static_cast<double>(losses.size())));
  summary.common_loss = std::accumulate(losses.begin(), losses.end(), 0.0) / static_cast<double>(losses.size());
  if (!is_experiment) summary.common_loss = std::min(summary.common_loss, max_common_loss);
  return summary;
}

void SiteLossTracker::record_links(Instant now, std::span<const LinkLoss> links) {
  for (const LinkLoss& link : links) {
    Site& site = sites_.try_emplace(link.site, Site{.mean_loss = reference_loss_}).first->second;
    if (site.service_time != now) site.current = {};
    site.service_time = now;
    if (link.is_limited) site.limit_time = now;
    add_packets(site.current, link);
  }
  std::erase_if(sites_, [&](const auto& entry) { return now - entry.second.service_time > kSiteRetention; });
}

void SiteLossTracker::choose_reference_sites(Instant now) {
  last_reference_site_ = kLastCommonReferenceSite;
  size_t lossy_count = 0;
  for (auto& [key, site] : sites_) {
    // Path::take_loss_sample omits the heaviest loss.
    site.had_loss = site.service_time == now && !site.is_weak &&
                    (!site.has_evidence(now) || compute_loss(site.current) > kCongestionLoss);
    site.has_recovered = false;
    if (site.had_loss && ++lossy_count <= kMinReferenceSiteCount)
      last_reference_site_ = std::max(last_reference_site_, key);
  }
}

void SiteLossTracker::review_reference_sites(Instant now, Summary& summary) {
  size_t recovered_count = 0;
  size_t relapsed_count = 0;
  for (auto& [key, site] : sites_) {
    if (key > last_reference_site_) break;
    // A site that limits its own rate changes its loss by itself.
    if (!site.has_evidence(now) || !site.had_loss || now - site.limit_time < kLimitMemory) continue;
    if (compute_loss(site.current) > kCongestionLoss) {
      relapsed_count += site.has_recovered ? 1 : 0;
    } else if (site.current.reported_packets >= std::max(kMinRecoveryPackets, site.current.sent_packets / 2) &&
               site.current.delivered_bytes >= site.current.required_bytes) {
      site.has_recovered = true;
      ++recovered_count;
    }
  }
  summary.has_recovered_sites = recovered_count >= kMinReferenceSiteCount;
  summary.has_relapsed_sites = relapsed_count >= kMinReferenceSiteCount;
}

bool SiteLossTracker::has_common_reference() const { return last_reference_site_ == kLastCommonReferenceSite; }

void SiteLossTracker::forget_recovery() {
  for (auto& [key, site] : sites_) site.has_recovered = false;
}

void SiteLossTracker::classify_sites(Instant now) {
  std::vector<double> mean_losses;
  for (auto& [key, site] : sites_) {
    if (!site.has_evidence(now)) continue;
    site.mean_loss += (std::clamp(compute_loss(site.current), 0.0, 1.0) - site.mean_loss) * kWindowWeight;
    mean_losses.push_back(site.mean_loss);
  }
  if (mean_losses.empty()) return;
  std::ranges::sort(mean_losses);
  reference_loss_ = get_lower_quartile(mean_losses);
  const double entry_threshold = kCongestionLoss + reference_loss_ * kMaxMeanLossSpread;
  // One site without loss is enough to keep the others weak. Loss at every site may be the uplink's again.
  const double exit_threshold = kCongestionLoss / 2 + mean_losses.front() * kMaxMeanLossSpread;
  for (auto& [key, site] : sites_) {
    if (site.has_evidence(now)) site.is_weak = site.mean_loss > (site.is_weak ? exit_threshold : entry_threshold);
  }
}

}  // namespace feedrelay
