#include "routing/standby_search.h"

#include <algorithm>

#include "link/timing.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxStandbys = 6;
constexpr double kWideSearchSeverity = 1.4;

}  // namespace

// The first standby of a gateway has the feed nearby. A sibling or a third region would fetch a second copy across an
// ocean, which takes more evidence than a lag that repair rounds may explain, or no time to wait for it.
bool StandbySearch::needs_wide_search(Instant now) const {
  const LinkReceiver& primary = *sources_.get_primary_link();
  const Duration timeout = sources_.get_failure_timeout();
  const bool is_choked = monitor_.get_choked_time() > timeout && !sources_.is_stalled(now) &&
                         now - std::max(primary.get_recovery_time(), sources_.get_no_supply_time()) > 2 * timeout;
  const bool is_urgent =
      monitor_.get_margin() > 0s && monitor_.get_margin() < 3 * timeout && feed_.get_parameters().delay > kShortSlack;
  const bool has_failed_alone = !primary.is_healthy(now) && now - sources_.get_no_supply_time() > 2 * timeout;
  return monitor_.get_severity() >= kWideSearchSeverity || primary.get_condition() == LinkCondition::kDegraded ||
         is_choked || is_urgent || has_failed_alone;
}

void StandbySearch::widen_standbys(Instant now) {
  // Edges and subscribers are many, and all lag while an upstream catches up. Their standbys would each fetch the feed.
  if (!sources_.get_policy().has_siblings && feed_.get_parameters().delay > kLongDelay && monitor_.is_keeping_up() &&
      monitor_.get_severity() < kWideSearchSeverity)
    return;
  const std::span<const Candidate> candidates = ranking_.get_candidates();
  // After the delay has passed, the feed is probably off the air, and is watched at little cost.
  const bool is_off_air = now - monitor_.get_progress_time() > 2 * feed_.get_parameters().delay;
  const bool is_narrow_search = is_off_air || (sources_.get_policy().has_siblings && !needs_wide_search(now));
  size_t target_count =
      is_narrow_search ? 1 : std::min(kMaxStandbys, static_cast<size_t>(4 * monitor_.get_severity()) - 2);
  const std::vector<const LinkReceiver*> pinned_links = pin_standbys(now);
  target_count = std::max(target_count, pinned_links.size() + 1);
  if (candidates.size() > sources_.get_all().size() && sources_.count_sources(PullMode::kStandby) >= target_count) {
    sources_.drop_sources(now, [&](const Source& source) {
      return source.mode == PullMode::kStandby && source.ahead_since == kNever &&
             std::ranges::count(pinned_links, source.link) == 0 &&
             now - source.since > 2 * (sources_.get_failure_timeout() + source.link->get_round_trip());
    });
  }
  // The other standbys take turns, and would delay an upstream that link state has only now put first.
  if (sources_.get_policy().has_siblings && !is_off_air) add_standby(now, *candidates.front().link);
  // The fault may be in the paths from one region, so a wide search first covers every region.
  for (const Candidate& candidate : candidates) {
    if (is_narrow_search || sources_.count_sources(PullMode::kStandby) >= target_count) break;
    if (!sources_.has_source_in_region(candidate.link, PullMode::kLive) &&
        !sources_.has_source_in_region(candidate.link, PullMode::kStandby))
      add_standby(now, *candidate.link);
  }
  for (size_t step = 0; step < candidates.size() && sources_.count_sources(PullMode::kStandby) < target_count; ++step)
    add_standby(now, *candidates[next_standby_index_++ % candidates.size()].link);
}

// In a gap, the publisher may return at any ingest, which link state does not show. Returns the upstreams that
// therefore stay on standby while the others take turns.
std::vector<const LinkReceiver*> StandbySearch::pin_standbys(Instant now) {
  std::vector<const LinkReceiver*> links;
  if (monitor_.get_margin() > 0s) return links;
  for (const Candidate& candidate : ranking_.get_candidates()) {
    if (!candidate.is_near_venue || candidate.link == sources_.get_primary_link()) continue;
    if (!ranking_.get_rank(now, candidate.link).has_supply()) continue;
    add_standby(now, *candidate.link);
    links.push_back(candidate.link);
  }
  return links;
}

void StandbySearch::add_standby(Instant now, LinkReceiver& link) {
  const Rank rank = ranking_.get_rank(now, &link);
  if (!sources_.is_pulling_from(&link) && !rank.is_down && !rank.lacks_route && sources_.may_add_load(now, link))
    sources_.set_mode(now, link, PullMode::kStandby);
}

}  // namespace feedrelay
