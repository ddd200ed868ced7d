#include "control/admission/directory/feed_budget.h"

namespace feedrelay {
namespace {

constexpr Duration kUpdateInterval = 100ms;
// Absorbs the rounding of a load that fills a budget exactly.
constexpr DataRate kRoundingMargin{1};

}  // namespace

void FeedBudget::set_config(const NetworkConfig& config, std::string_view region) {
  limits_ = compute_upstream_limits(config, region);
  bitrates_.clear();
  declared_rate_ = {};
  for (const FeedConfig& feed : config.feeds) declared_rate_ += bitrates_[get_feed_key(feed.name)] = feed.bitrate;
  carriers_.clear();
  source_loads_.assign(limits_.sources.size(), {});
  gateway_load_ = carried_rate_ = {};
  update_time_ = kLongAgo;
}

// A report lists a limited number of feeds, and the ledger of a gateway that has just started is incomplete.
void FeedBudget::update_copies(Instant now, const RegionView& region, const ClaimLedger& ledger) {
  if (limits_.is_unlimited() || now - update_time_ < kUpdateInterval) return;
  update_time_ = now;
  carriers_.clear();
  source_loads_.assign(limits_.sources.size(), {});
  gateway_load_ = carried_rate_ = {};
  for (const EdgeView& edge : region.get_edges()) {
    if (!edge.peer || !edge.is_live(now)) continue;
    for (const FeedKey feed : edge.report.feeds) add_copy(feed, *edge.peer);
  }
  ledger.visit_shares(now, [this](FeedKey feed, PeerId edge) { add_copy(feed, edge); });
  std::erase_if(grants_, [now](const Grant& grant) { return grant.expiry <= now; });
  for (const Grant& grant : grants_) add_copy(grant.feed, grant.edge);
  for (const FeedKey feed : ledger.list_moving_feeds(now)) {
    if (!carriers_.contains(feed)) add_copy(feed, PeerId{});
  }
}

void FeedBudget::add_grant(Instant now, FeedKey feed, PeerId edge) {
  if (limits_.is_unlimited()) return;
  grants_.push_back({now + kGrantLifetime, feed, edge});
  add_copy(feed, edge);
}

void FeedBudget::add_copy(FeedKey feed, PeerId edge) {
  std::set<PeerId>& edges = carriers_[feed];
  if (!edges.insert(edge).second) return;
  gateway_load_ += get_bitrate(feed);
  if (edges.size() > 1) return;
  carried_rate_ += get_bitrate(feed);
  for (size_t index = 0; index < limits_.sources.size(); ++index) {
    if (limits_.sources[index].feeds.contains(feed)) source_loads_[index] += get_bitrate(feed);
  }
}

bool FeedBudget::has_room(FeedKey feed) const {
  if (carriers_.contains(feed)) return true;
  for (size_t index = 0; index < limits_.sources.size(); ++index) {
    const UpstreamLimits::SourceLimit& limit = limits_.sources[index];
    if (limit.feeds.contains(feed) && source_loads_[index] + get_bitrate(feed) > limit.budget + kRoundingMargin)
      return false;
  }
  return has_room_for_copy(feed);
}

bool FeedBudget::has_room(FeedKey feed, PeerId edge) const {
  const std::set<PeerId>* edges = find_eligible_edges(feed);
  return edges != nullptr ? edges->contains(edge) : has_room(feed);
}

const std::set<PeerId>* FeedBudget::find_eligible_edges(FeedKey feed) const {
  const auto entry = carriers_.find(feed);
  return entry != carriers_.end() && !has_room_for_copy(feed) ? &entry->second : nullptr;
}

const std::set<PeerId>* FeedBudget::find_preferred_edges(FeedKey feed) const {
  const auto entry = carriers_.find(feed);
  const DataRate load = gateway_load_ + get_bitrate(feed) + declared_rate_ - carried_rate_;
  return entry != carriers_.end() && load > limits_.gateway_budget + kRoundingMargin ? &entry->second : nullptr;
}

bool FeedBudget::has_room_for_copy(FeedKey feed) const {
  return gateway_load_ + get_bitrate(feed) <= limits_.gateway_budget + kRoundingMargin;
}

DataRate FeedBudget::get_bitrate(FeedKey feed) const {
  const auto entry = bitrates_.find(feed);
  return entry != bitrates_.end() ? entry->second : DataRate{};
}

}  // namespace feedrelay
