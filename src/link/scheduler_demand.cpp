// The part of Scheduler that passes the peers' demand upstream, and the feeds' offers downstream.
#include "link/scheduler.h"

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
  held = merge_demands(held, demand);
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
    if (!is_busy_ingest || !reader.link->is_cut_off(now, output.get_feed().get_parameters().delay))
      needed = merge_demands(needed, reader.stream->get_demand());
  }
  Demand& held = output.demand;
  const bool has_ended = needed.first_slot == kNever && held.first_slot != kNever;
  if (!has_ended && needed.reserve >= held.reserve - 4 * kDemandResolution) return;
  held = {has_ended ? kNever : held.first_slot, needed.reserve, needed.query_end};
  provider_.set_demand(now, output.get_feed(), held);
}

void Scheduler::announce_offer(Instant now, Output& entry) {
  const FeedOutput& output = *entry.output;
  const uint64_t version = output.get_feed().get_offer_version();
  if (std::exchange(entry.announced_version, version) == version) return;
  for (const FeedOutput::Reader& reader : output.get_readers()) reader.link->announce_offer(now, *reader.stream);
}

}  // namespace feedrelay
