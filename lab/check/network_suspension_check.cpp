#include "lab/check/network_suspension_check.h"

#include <algorithm>

#include "lab/check/capacity_check.h"
#include "lab/check/excuses.h"

namespace feedrelay::lab {
namespace {

using Streams = std::vector<const SubscriptionOutcome*>;

constexpr char kHasRoom[] = "its region has had room for two delays";

// The samples of the last `length` up to `time`.
template <class Sample>
std::span<const Sample> get_recent(const std::vector<Sample>& samples, Duration time, Duration length) {
  const size_t end = std::min<size_t>(time / kShortageSampleInterval + 1, samples.size());
  return std::span(samples).first(end).last(std::min<size_t>(end, length / kShortageSampleInterval + 1));
}

bool has_match_ended(const Plan& plan, size_t feed_index, Duration time) {
  return std::ranges::any_of(plan.events, [&](const PlannedEvent& event) {
    return event.stops_process() && event.time <= time && event.get_end_time() >= plan.scenario.duration &&
           plan.count_targeted_publishers(event, feed_index) == plan.scenario.feeds.publishers_per_feed;
  });
}

// An edge keeps room for each stream. The tiers before it send each feed at least once, until its match has ended.
DataRate sum_load(const Plan& plan, Role role, const Streams& streams, Duration time) {
  DataRate load;
  std::vector<bool> is_counted(plan.feeds.size());
  for (const SubscriptionOutcome* stream : streams) {
    const size_t feed = plan.subscriptions[stream->index].feed;
    if (role == Role::kEdge || (!is_counted[feed] && !has_match_ended(plan, feed, time)))
      load += plan.feeds[feed].bitrate;
    is_counted[feed] = true;
  }
  return load;
}

// A node with a smaller deficit spends its delay for longer. What it suspends within two delays does not count as
// served.
bool is_served(const Plan& plan, const SubscriptionOutcome& stream, Duration time) {
  return !stream.is_suspended(time, time + 2 * plan.scenario.delay);
}

// Each edge worker suspends its own newest subscriptions, so the order within a region is approximate: fewer newer
// subscriptions may be served than are suspended.
Duration find_min_suspended_accept_time(const Plan& plan, const Streams& streams, Duration time) {
  std::vector<Duration> served_accept_times;
  size_t suspended_count = 0;
  for (const SubscriptionOutcome* stream : streams) {
    suspended_count += stream->is_suspended(time, time) ? 1 : 0;
    if (is_served(plan, *stream, time)) served_accept_times.push_back(stream->accept_time);
  }
  if (suspended_count == 0 || suspended_count > served_accept_times.size()) return -kForever;
  std::sort(served_accept_times.rbegin(), served_accept_times.rend());
  return served_accept_times[suspended_count - 1] - kObservationSkew;
}

// Each node orders only its own feeds. So the newer feeds that are served must fit on the other nodes, which have their
// share of the feeds, and only those nodes can serve a part of the feed's subscriptions.
std::vector<bool> list_suspendable_feeds(const Plan& plan, size_t node_count, const Streams& streams, Duration time) {
  struct FeedState {
    Duration first_accept_time = kForever;
    bool is_served = false;
  };
  std::map<size_t, FeedState> feeds;
  for (const SubscriptionOutcome* stream : streams) {
    FeedState& feed = feeds[plan.subscriptions[stream->index].feed];
    feed.first_accept_time = std::min(feed.first_accept_time, stream->accept_time);
    feed.is_served |= is_served(plan, *stream, time);
  }
  const size_t max_newer_count = feeds.size() - feeds.size() / node_count;
  std::vector<bool> may_suspend(plan.feeds.size(), true);
  for (const auto& [index, feed] : feeds) {
    const Duration newer_time = feed.first_accept_time + kObservationSkew;
    const auto newer_count = static_cast<size_t>(std::ranges::count_if(feeds, [&](const auto& other) {
      return other.second.is_served && other.second.first_accept_time > newer_time;
    }));
    may_suspend[index] = newer_count <= max_newer_count && (node_count > 1 || !feed.is_served);
  }
  return may_suspend;
}

bool is_reason_true(const std::string& reason, const ShortageSample& sample) {
  if (reason == "cpu_saturated") return sample.lacks_cpu;
  return sample.lacks_bandwidth && (reason == "uplink_saturated" || reason == "edge_full" || reason == "region_full");
}

}  // namespace

SuspensionVerdict NetworkSuspensionCheck::check_slot(const SubscriptionOutcome& outcome, Duration slot,
                                                     const std::string& reason) {
  const PlannedSubscription& subscription = plan_.subscriptions[outcome.index];
  const PlannedFeed& feed = plan_.feeds[subscription.feed];
  SuspensionVerdict best{kHasRoom};
  for (const Tier tier : {Tier{Role::kEdge, subscription.region}, Tier{Role::kGateway, subscription.region},
                          Tier{Role::kGateway, feed.region}, Tier{Role::kIngest, feed.venue}}) {
    const SuspensionVerdict verdict = check_tier(tier, outcome, slot, reason);
    if (verdict.violation == nullptr && verdict.is_reason_true) return verdict;
    if (verdict.violation == nullptr || best.violation == kHasRoom) best = verdict;
  }
  return best;
}

SuspensionVerdict NetworkSuspensionCheck::check_tier(Tier tier, const SubscriptionOutcome& outcome, Duration slot,
                                                     const std::string& reason) {
  const PlannedSubscription& subscription = plan_.subscriptions[outcome.index];
  const Duration delay = plan_.scenario.delay;
  const TierHistory& history = get_history(tier);
  const std::span shortages = get_recent(history.shortages, slot, 2 * delay);
  if (std::ranges::none_of(shortages, &ShortageSample::lacks_room)) return {kHasRoom};
  if (std::ranges::max(shortages, {}, &ShortageSample::lag).lag < get_absorbed_lag(subscription))
    return {"the delay could absorb the shortage"};
  // The order may be wrong for less than a delay, while nodes suspend and resume at different times.
  const std::span orders = get_recent(history.orders, slot, delay);
  if (tier.role == Role::kEdge) {
    if (std::ranges::all_of(orders,
                            [&](const auto& order) { return outcome.accept_time < order.min_suspended_accept_time; }))
      return {"newer subscriptions of its region are served"};
  } else if (std::ranges::none_of(orders,
                                  [&](const auto& order) { return order.may_suspend_feed[subscription.feed]; })) {
    return {"other subscriptions of its feed, or feeds with newer subscriptions only, are served"};
  }
  return {nullptr, std::ranges::any_of(shortages, [&](const auto& sample) { return is_reason_true(reason, sample); })};
}

// Half of what a healthy path does not need. The other half is for keyframes, and for the error of the estimated lag.
Duration NetworkSuspensionCheck::get_absorbed_lag(const PlannedSubscription& subscription) {
  const auto [entry, is_new] = absorbed_lags_.try_emplace({subscription.feed, subscription.region});
  if (is_new) entry->second = find_spare_delay(plan_, subscription.feed, subscription.region) / 2;
  return entry->second;
}

// Ingests and the gateways of a feed's own region also carry it to the other regions.
std::vector<const SubscriptionOutcome*> NetworkSuspensionCheck::list_streams(Tier tier) const {
  Streams streams;
  for (const SubscriptionOutcome& outcome : measurements_.totals.outcomes) {
    const PlannedSubscription& subscription = plan_.subscriptions[outcome.index];
    const PlannedFeed& feed = plan_.feeds[subscription.feed];
    const bool is_carried = tier.role == Role::kIngest ? feed.venue == tier.group
                                                       : subscription.region == tier.group ||
                                                             (tier.role == Role::kGateway && feed.region == tier.group);
    if (is_carried && plan_.has_own_stream(outcome.index)) streams.push_back(&outcome);
  }
  return streams;
}

const NetworkSuspensionCheck::TierHistory& NetworkSuspensionCheck::get_history(Tier tier) {
  const auto [entry, is_new] = histories_.try_emplace(tier);
  TierHistory& history = entry->second;
  if (!is_new) return history;
  const Streams streams = list_streams(tier);
  const auto node_count = static_cast<size_t>(
      std::ranges::count_if(plan_.nodes, [&](const PlannedNode& node) { return tier.contains(node); }));
  std::vector<TierLoad> loads;
  for (Duration time{}; time <= plan_.get_end_time(); time += kShortageSampleInterval) {
    Streams active;
    std::ranges::copy_if(streams, std::back_inserter(active),
                         [&](const auto* stream) { return stream->is_active(time); });
    const bool is_edge = tier.role == Role::kEdge;
    loads.push_back(
        {sum_load(plan_, tier.role, active, time),
         is_edge && measurements_.are_edges_saturated && measurements_.are_edges_saturated(tier.group, time)});
    history.orders.push_back(
        is_edge ? OrderSample{find_min_suspended_accept_time(plan_, active, time)}
                : OrderSample{.may_suspend_feed = list_suspendable_feeds(plan_, node_count, active, time)});
  }
  history.shortages = sample_shortage(plan_, tier, loads);
  for (size_t index = 0; index < loads.size(); ++index) {
    if (!history.shortages[index].lacks_room) history.orders[index].min_suspended_accept_time = -kForever;
  }
  return history;
}

}  // namespace feedrelay::lab
