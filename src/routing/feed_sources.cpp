#include "routing/feed_sources.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "link/timing.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxLiveSources = 3;

}  // namespace

Duration FeedSources::get_failure_timeout() const {
  return feedrelay::get_failure_timeout(feed_.get_parameters().delay);
}

Duration FeedSources::get_review_interval() const { return get_failure_timeout() / 4; }

Duration FeedSources::limit_to_margin(Duration timeout, int divisor) const {
  const Duration margin = monitor_.get_margin();
  return margin > get_review_interval() ? std::min(timeout, margin / divisor) : timeout;
}

void FeedSources::log_state(Instant now) const {
  std::string text;
  for (const Candidate& candidate : ranking_.get_candidates()) {
    const LinkReceiver& link = *candidate.link;
    const Rank rank = ranking_.get_rank(now, &link);
    text += fmt::format("; {}{}{}{}{}{}", link.get_peer_name(), rank.is_down ? " down" : "",
                        rank.lacks_route ? " no-route" : "", rank.is_requester ? " requester" : "",
                        rank.is_penalized ? " penalized" : "",
                        link.get_condition() == LinkCondition::kDegraded ? " degraded" : "");
    for (const Source& source : sources_) {
      if (source.link != &link) continue;
      text += fmt::format(" {}{} margin={:.0f} rtt={:.0f} new={}", source.mode == PullMode::kLive ? "LIVE" : "STANDBY",
                          source.ahead_since != kNever ? " ahead" : "",
                          to_milliseconds(link.find_upstream_missing_slot(feed_).value_or(now) - now),
                          to_milliseconds(link.get_round_trip()), link.count_new_packets(feed_));
    }
  }
  spdlog::trace("{}: margin={:.0f} severity={:.1f}{}{}{}", feed_.get_name(), to_milliseconds(monitor_.get_margin()),
                monitor_.get_severity(), monitor_.is_falling() ? " falling" : "",
                monitor_.is_keeping_up() ? " keeping-up" : "", text);
}

void FeedSources::review_sources(Instant now, const LinkReceiver* preferred) {
  if (preferred == nullptr || !ranking_.get_rank(now, preferred).has_supply()) no_supply_time_ = now;
  if (preferred == nullptr) return;
  // Gateways that start to pull at the same time can choose each other on stale link state.
  if (!feed_.requesters.empty() && count_sources(PullMode::kLive) == 1 && is_stalled(now)) {
    const Rank rank = ranking_.get_rank(now, get_primary_link());
    if (rank.is_requester && rank.lacks_route && !rank.is_down)
      drop_sources(now, [](const Source& /*source*/) { return true; });
  }
  drop_sources(now, [&](const Source& source) {
    return source.mode == PullMode::kStandby && now - source.link->get_failure_time() > get_review_interval();
  });
  drop_sources(now, [&](const Source& source) { return ranking_.is_bypassed(source.link); });
  restore_primary();
  for (Source& source : sources_) {
    const LinkReceiver& link = *source.link;
    const bool is_ahead = link.has_news(feed_) || has_more_margin(link);
    source.ahead_since = is_ahead && link.is_healthy(now) ? std::min(source.ahead_since, now) : kNever;
  }
}

size_t FeedSources::count_sources(PullMode mode) const {
  return static_cast<size_t>(
      std::count_if(sources_.begin(), sources_.end(), [&](const Source& source) { return source.mode == mode; }));
}

bool FeedSources::has_source_in_region(const LinkReceiver* link, PullMode mode) const {
  return std::ranges::any_of(sources_, [&](const Source& source) {
    return source.mode == mode && ranking_.is_same_region(source.link, link);
  });
}

bool FeedSources::is_pulling_from(const LinkReceiver* link) const {
  return std::any_of(sources_.begin(), sources_.end(), [&](const Source& source) { return source.link == link; });
}

bool FeedSources::is_sibling(const LinkReceiver& link, const LinkReceiver& distant_link) const {
  return policy_.has_siblings && link.get_round_trip() < distant_link.get_round_trip() / 8;
}

bool FeedSources::has_more_margin(const LinkReceiver& link) const {
  return link.find_upstream_missing_slot(feed_).value_or(kLongAgo) >
         monitor_.get_missing_slot() + get_failure_timeout() / 2;
}

bool FeedSources::is_stalled(Instant now) const { return now - monitor_.get_arrival_time() > get_failure_timeout(); }

bool FeedSources::may_add_load(Instant now, const LinkReceiver& link) const {
  const LinkReceiver& narrow_link =
      link.is_narrow() || !is_sibling(link, *get_primary_link()) ? link : *get_primary_link();
  return !narrow_link.is_narrow() ||
         now - std::max({monitor_.get_flow_time(), narrow_link.get_recovery_time(), no_supply_time_}) >
             2 * get_failure_timeout();
}

Instant FeedSources::set_mode(Instant now, LinkReceiver& link, PullMode mode) {
  auto source = std::find_if(sources_.begin(), sources_.end(), [&](const Source& held) { return held.link == &link; });
  if (source == sources_.end()) source = sources_.insert(source, {.link = &link});
  if (source->mode == mode) return source->since;
  spdlog::debug("{}: {} is {} at a margin of {:.0f} ms", feed_.get_name(), link.get_peer_name(),
                mode == PullMode::kLive ? "live" : "on standby", to_milliseconds(monitor_.get_missing_slot() - now));
  source->mode = mode;
  source->since = now;
  source->first_slot = feed_.get_first_missing_slot(now);
  link.set_pull(now, feed_, mode);
  if (mode != PullMode::kLive) return now;
  start_window(now);
  if (count_sources(PullMode::kLive) <= kMaxLiveSources) return now;
  const LinkReceiver* oldest =
      std::min_element(sources_.begin() + 1, sources_.end(), [](const Source& left, const Source& right) {
        return std::tuple(left.mode != PullMode::kLive, left.since) <
               std::tuple(right.mode != PullMode::kLive, right.since);
      })->link;
  drop_sources(now, [&](const Source& held) { return held.link == oldest; });
  return now;
}

void FeedSources::keep_only(Instant now, LinkReceiver& link) {
  if (!sources_.empty() && get_primary_link() != &link) {
    ++change_count_;
    spdlog::debug("{}: {} replaces {}", feed_.get_name(), link.get_peer_name(), get_primary_link()->get_peer_name());
  }
  drop_sources(now, [&](const Source& source) { return source.link != &link && source.mode == PullMode::kLive; });
  set_mode(now, link, PullMode::kLive);
  std::stable_partition(sources_.begin(), sources_.end(), [&](const Source& source) { return source.link == &link; });
}

void FeedSources::start_window(Instant now) {
  window_start_ = now;
  for (Source& source : sources_) source.window_start_count = source.link->count_new_packets(feed_);
}

void FeedSources::forget_link(const LinkReceiver* link) {
  std::erase_if(sources_, [&](const Source& source) { return source.link == link; });
  restore_primary();
  ranking_.forget_link(link);
}

// After the primary has been removed, the first live source takes its position.
void FeedSources::restore_primary() {
  const auto source = std::ranges::find(sources_, PullMode::kLive, &Source::mode);
  if (source != sources_.end()) std::rotate(sources_.begin(), source, source + 1);
}

}  // namespace feedrelay
