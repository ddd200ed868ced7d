// The part of Scheduler that passes the peers' demand upstream, and the feeds' offers downstream.
#include "link/scheduler.h"

namespace feedrelay {
namespace {

constexpr Duration kDemandResolution = 2ms;
// Above the noise of the clock offset, and below the interval between frames.
constexpr Duration kSlotResolution = 500us;

}  // namespace

void Scheduler::extend_demand(Instant now, FeedOutput& output, const Demand& demand) {
  const Demand& held = output.get_feed().demand;
  const bool is_earlier = held.first_slot > now && demand.first_slot < held.first_slot - kSlotResolution;
  if (!is_earlier && demand.reserve < held.reserve + kDemandResolution) return;
  provider_.set_demand(now, output.get_feed(),
                       {std::min(held.first_slot, demand.first_slot), std::max(held.reserve, demand.reserve)});
}

void Scheduler::review_demand(Instant now, Output& entry) {
  const FeedOutput& output = *entry.output;
  Feed& feed = output.get_feed();
  Duration reserve{};
  for (const FeedOutput::Reader& reader : output.get_readers())
    reserve = std::max(reserve, reader.stream->get_demand().reserve);
  if (reserve < feed.demand.reserve - 4 * kDemandResolution)
    provider_.set_demand(now, feed, {feed.demand.first_slot, reserve});
}

// A feed's first epoch is the first sign of its supply.
void Scheduler::announce_offer(Instant now, Output& entry) {
  const FeedOutput& output = *entry.output;
  const uint64_t version = output.get_feed().get_epochs().empty() ? 0 : 1;
  if (std::exchange(entry.announced_version, version) == version) return;
  for (const FeedOutput::Reader& reader : output.get_readers()) reader.link->announce_offer(now, *reader.stream);
}

}  // namespace feedrelay
