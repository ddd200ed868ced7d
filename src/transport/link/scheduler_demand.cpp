// The part of Scheduler that passes the peers' demand upstream, and the feeds' offers downstream.
#include "transport/link/scheduler.h"

namespace feedrelay {
namespace {

constexpr Duration kDemandResolution = 2ms;
// Above the noise of the clock offset, and below the interval between frames.
constexpr Duration kSlotResolution = 500us;

}  // namespace

void Scheduler::extend_demand(Instant now, FeedOutput& output, const Demand& demand) {
  Demand& held = output.demand;
  const bool is_earlier = held.first_slot > now && demand.first_slot < held.first_slot - kSlotResolution;
  if (!is_earlier && demand.reserve < held.reserve + kDemandResolution && demand.query_end <= held.query_end) return;
  // The next review counts the streams and their subscriptions. Until then, the first stream stands for all.
  const bool has_audience = held.stream_count > 0;
  held = merge_demands(held, {demand.first_slot, demand.reserve, demand.query_end,
                              has_audience ? Audience{} : demand.audience, has_audience ? 0 : demand.stream_count});
  provider_.set_demand(now, output.get_feed(), held);
}

void Scheduler::review_demand(Instant now, Output& entry) {
  FeedOutput& output = *entry.output;
  Demand needed;
  // A gateway that has lost this ingest cannot cancel its pull, and pulls from the other one. Its demand ends once the
  // publisher has no room for both copies. Until then, only its reports may be cut. The stream stays, so the gateway's
  // next report restores the demand.
  const Offer& offer = output.get_feed().get_offer();
  const bool is_busy_ingest = !policy_.is_last_hop && offer.path.empty() && offer.is_busy;
  for (const FeedOutput::Reader& reader : output.get_readers()) {
    if (is_cut_ && reader.link->is_shed_) continue;
    if (!is_busy_ingest || !reader.link->is_cut_off(now, output.get_feed().get_parameters().delay))
      needed = merge_demands(needed, reader.stream->get_demand());
  }
  Demand& held = output.demand;
  const bool has_ended = needed.first_slot == kNever && held.first_slot != kNever;
  const bool has_lower_reserve = has_ended || needed.reserve < held.reserve - 4 * kDemandResolution;
  if (!has_lower_reserve && needed.audience == held.audience && needed.stream_count == held.stream_count) return;
  if (has_lower_reserve) held = {has_ended ? kNever : held.first_slot, needed.reserve, needed.query_end};
  held.audience = needed.audience;
  held.stream_count = needed.stream_count;
  provider_.set_demand(now, output.get_feed(), held);
}

void Scheduler::announce_offer(Instant now, Output& entry) {
  const FeedOutput& output = *entry.output;
  const uint64_t version = output.get_feed().get_offer_version();
  if (std::exchange(entry.announced_version, version) == version) return;
  for (const FeedOutput::Reader& reader : output.get_readers()) reader.link->announce_offer(now, *reader.stream);
}

}  // namespace feedrelay
