#include "archive/server/granted_period.h"

#include <algorithm>

#include "core/security/rights.h"

namespace feedrelay {
namespace {

// A stream whose times are unknown overlaps nothing.
bool overlaps(const StreamKnowledge& knowledge, const Period& period) {
  const WallTime last_time = knowledge.get_last_published_time();
  return last_time != WallTime{} && last_time >= period.start && knowledge.first_timestamp < period.end;
}

}  // namespace

GrantedPeriod confine_listing(const ArchiveStore& store, const Identity& client, WallTime now, ListRequest& request,
                              std::vector<StreamKey>& streams) {
  if (!client.amendment) return {client.grant.not_before};
  if (request.feed.empty()) {
    std::erase_if(streams, [&](const StreamKey& stream) {
      return std::ranges::none_of(list_periods(client, stream.feed, FeedUse::kReplay),
                                  [&](const Period& period) { return overlaps(store.get_knowledge(stream), period); });
    });
    return {client.grant.not_before};
  }
  const std::vector<Period> periods = list_periods(client, request.feed, FeedUse::kReplay);
  FEEDRELAY_CHECK(!periods.empty());
  const WallTime from = request.from.value_or(WallTime{});
  const auto has_recordings = [&](const Period& period) {
    const Period selected{std::max(period.start, from), std::min(period.end, request.to.value_or(period.end))};
    return selected.start < selected.end && std::ranges::any_of(streams, [&](const StreamKey& stream) {
             return overlaps(store.get_knowledge(stream), selected);
           });
  };
  auto period = std::ranges::find_if(periods, has_recordings);
  if (period == periods.end())
    period = std::min(std::ranges::upper_bound(periods, from, {}, &Period::end), std::prev(periods.end()));
  GrantedPeriod granted{std::min(period->start, kLatestEncodedTime)};
  if (now < period->end) return granted;
  granted.end = period->end;
  if (const auto next = std::find_if(std::next(period), periods.end(), has_recordings); next != periods.end())
    granted.next_start = next->start;
  request.to = std::min(request.to.value_or(period->end), period->end);
  std::erase_if(streams, [&](const StreamKey& stream) {
    const StreamKnowledge& knowledge = store.get_knowledge(stream);
    return knowledge.get_last_published_time() != WallTime{} && knowledge.first_timestamp >= period->end;
  });
  return granted;
}

GrantedPeriod confine_stream(const ArchiveStore& store, const Identity& client, WallTime now, const StreamKey& stream) {
  if (!client.amendment) return {client.grant.not_before};
  std::vector<Period> periods = list_periods(client, stream.feed, FeedUse::kReplay);
  std::erase_if(periods, [&](const Period& period) { return !overlaps(store.get_knowledge(stream), period); });
  if (periods.empty()) return {client.grant.not_before};
  return {periods.front().start, now < periods.back().end ? std::nullopt : std::optional(periods.back().end)};
}

}  // namespace feedrelay
