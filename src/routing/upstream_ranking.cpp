#include "routing/upstream_ranking.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kFirstPenalty = 3s;
constexpr Duration kMaxPenalty = 48s;

}  // namespace

UpstreamRanking::Rank UpstreamRanking::get_rank(Instant now, const LinkReceiver* link) const {
  const auto candidate =
      std::find_if(candidates_.begin(), candidates_.end(), [&](const Candidate& held) { return held.link == link; });
  const std::vector<NodeKey>& requesters = feed_.requesters;
  return {.is_down = !link->is_healthy(now) || is_bypassed(link),
          .lacks_route = candidate == candidates_.end() || !candidate->has_route || is_draining_idle(now, link),
          .is_requester = !requesters.empty() &&
                          std::count(requesters.begin(), requesters.end(), make_node_key(link->get_peer_name())) > 0,
          .has_small_mtu = link->has_small_mtu(),
          .is_draining = link->get_condition() == LinkCondition::kDraining,
          .is_penalized = is_penalized(now, link),
          .index = static_cast<size_t>(candidate - candidates_.begin())};
}

bool UpstreamRanking::is_draining_idle(Instant now, const LinkReceiver* link) const {
  if (link->get_condition() != LinkCondition::kDraining) return false;
  const Epoch* epoch = feed_.find_newest_epoch();
  return std::max(feed_.demand.first_slot, epoch != nullptr ? epoch->get_last_slot() : kLongAgo) < now;
}

bool UpstreamRanking::is_bypassed(const LinkReceiver* link) const {
  const auto candidate = std::ranges::find(candidates_, link, &Candidate::link);
  return candidate != candidates_.end() && candidate->is_bypassed;
}

bool UpstreamRanking::is_same_region(const LinkReceiver* link, const LinkReceiver* other_link) const {
  const auto candidate = std::ranges::find(candidates_, link, &Candidate::link);
  const auto other = std::ranges::find(candidates_, other_link, &Candidate::link);
  return candidate != candidates_.end() && other != candidates_.end() && candidate->region_key == other->region_key;
}

LinkReceiver* UpstreamRanking::find_preferred(Instant now) const {
  LinkReceiver* best = nullptr;
  Rank best_rank;
  for (const Candidate& candidate : candidates_) {
    const Rank rank = get_rank(now, candidate.link);
    if (rank.is_down || (best != nullptr && best_rank < rank)) continue;
    best = candidate.link;
    best_rank = rank;
    if (rank == Rank{.index = rank.index}) break;
  }
  return best;
}

bool UpstreamRanking::is_penalized(Instant now, const LinkReceiver* link) const {
  return std::any_of(penalties_.begin(), penalties_.end(),
                     [&](const Penalty& penalty) { return penalty.link == link && now < penalty.end; });
}

void UpstreamRanking::penalize(Instant now, const LinkReceiver* link) {
  std::erase_if(penalties_, [&](const Penalty& penalty) { return now > penalty.end + 2 * penalty.duration; });
  auto penalty =
      std::find_if(penalties_.begin(), penalties_.end(), [&](const Penalty& held) { return held.link == link; });
  if (penalty == penalties_.end()) penalty = penalties_.insert(penalty, {.link = link});
  penalty->duration = std::clamp(2 * penalty->duration, kFirstPenalty, kMaxPenalty);
  penalty->end = now + penalty->duration;
}

void UpstreamRanking::forget_link(const LinkReceiver* link) {
  std::erase_if(penalties_, [&](const Penalty& penalty) { return penalty.link == link; });
}

}  // namespace feedrelay
