#include "core/feed/feed.h"

#include <algorithm>

#include "core/base/containers.h"
#include "core/feed/delay_slew.h"

namespace feedrelay {
namespace {

// Clients take the parameters from a node's message. These limits are far above those of network.toml, and keep the
// sizes that derive from them in range.
constexpr DataRate kMaxBitrate = DataRate::from_mbps(1e6);
Duration clamp_delay(Duration delay) { return std::clamp<Duration>(delay, 0s, 1h); }
// A feed holds this many epochs, and one more for each kEpochInterval of its delay, up to kMaxEpochCount.
constexpr size_t kMinEpochCount = 8;
constexpr Duration kEpochInterval = 250ms;
constexpr size_t kMaxEpochCount = 256;
// A jump of the sequence numbers enlarges a ring's index without any payload, and many epochs must not multiply that.
constexpr uint64_t kMaxIndexCapacity = 3 * PacketRing::kMaxSpan;

}  // namespace

Epoch* Feed::find_epoch(EpochId id) const {
  for (const auto& epoch : epochs_) {
    if (epoch->get_id() == id) return epoch.get();
  }
  return nullptr;
}

const Epoch* Feed::find_newest_epoch() const {
  const Epoch* newest = nullptr;
  for (const auto& epoch : epochs_) {
    if (newest == nullptr || epoch->get_last_slot() > newest->get_last_slot()) newest = epoch.get();
  }
  return newest;
}

size_t Feed::get_max_epoch_count() const {
  return std::min(kMaxEpochCount, kMinEpochCount + static_cast<size_t>(parameters_.delay / kEpochInterval));
}

std::optional<EpochSummary> Feed::find_summary(EpochId id) const {
  const Epoch* epoch = find_epoch(id);
  const EpochSummary* recorded = history.find_summary(id);
  if (epoch == nullptr) return recorded != nullptr ? std::optional(*recorded) : std::nullopt;
  return recorded != nullptr ? merge_summaries(epoch->get_summary(), *recorded) : epoch->get_summary();
}

Instant Feed::get_first_missing_slot(Instant now) const {
  const Instant first_slot = std::max(demand.first_slot, now);
  const Epoch* newest = find_newest_epoch();
  if (newest == nullptr) return first_slot;
  Instant slot = newest->get_last_slot();
  if (const Packet* last = newest->get_ring().find(newest->get_ring().get_span().end - 1)) {
    slot = std::max(slot, newest->get_slot(*last));
  }
  slot -= kClockNoise;
  slot = std::min(std::max(slot, first_slot), find_missing_before_cut(now));
  for (const auto& epoch : epochs_)
    slot = std::min(slot, epoch->find_first_missing_slot(std::max(epoch->extend_to_cut(demand.first_slot), now)));
  return slot;
}

Instant Feed::find_missing_before_cut(Instant now) const {
  const Instant first_slot = std::max(demand.first_slot, now);
  Instant slot = kNever;
  for (const auto& epoch : epochs_) {
    const std::optional<EpochCut>& cut = epoch->get_info().cut;
    if (!cut || !cut->is_seamless || first_slot >= epoch->get_slot(cut->successor_start) - kClockNoise) continue;
    const Epoch* replaced = find_epoch(cut->epoch);
    if (const std::optional<EpochCut>& inherited = epoch->get_info().inherited_cut; replaced == nullptr && inherited)
      replaced = find_epoch(inherited->epoch);
    slot = std::min(slot, replaced != nullptr ? replaced->find_first_missing_slot(first_slot) : first_slot);
  }
  return slot;
}

Duration Feed::get_arrival_margin() const {
  const Epoch* newest = find_newest_epoch();
  return newest != nullptr ? newest->get_arrival_margin() : parameters_.delay;
}

DataRate Feed::get_wire_rate() const {
  const Epoch* newest = find_newest_epoch();
  return newest != nullptr ? newest->get_wire_rate() : parameters_.bitrate;
}

void Feed::set_parameters(const FeedParameters& parameters) {
  parameters_ = {clamp_delay(parameters.delay), std::min(parameters.bitrate, kMaxBitrate)};
  target_delay_ = parameters_.delay;
  for (const auto& epoch : epochs_) epoch->set_parameters(parameters_);
}

void Feed::change_parameters(const FeedParameters& parameters) {
  set_parameters({epochs_.empty() ? parameters.delay : parameters_.delay, parameters.bitrate});
  target_delay_ = clamp_delay(parameters.delay);
}

void Feed::adopt_upstream_delay(Instant now, Duration delay) {
  if (!epochs_.empty()) return;
  parameters_.delay = clamp_delay(delay);
  slew_time_ = now;
}

void Feed::slew_delay(Instant now, Duration max_step) {
  if (now <= slew_time_) return;
  const Duration elapsed = now - std::exchange(slew_time_, now);
  if (parameters_.delay == target_delay_) return;
  const Duration limit = std::min(scale_duration(elapsed, kDelaySlewRate), max_step);
  parameters_.delay += std::clamp(target_delay_ - parameters_.delay, -limit, limit);
  for (const auto& epoch : epochs_) epoch->set_parameters(parameters_);
}

void Feed::merge_epoch(Instant now, const EpochInfo& info, bool updates_clock, const HostClock& host_clock) {
  Epoch* epoch = find_epoch(info.id);
  if (epoch == nullptr) {
    if (epochs_.size() >= get_max_epoch_count()) evict_epoch();
    epoch = epochs_.emplace_back(std::make_unique<Epoch>(info, parameters_)).get();
  }
  if (updates_clock) epoch->update_clock(now, info, host_clock);
  epoch->merge_info(now, info);
  for (const auto& successor : epochs_) {
    const std::optional<EpochCut>& cut = successor->get_info().cut;
    // A successor that has ended keeps no publisher off the air.
    if (!cut || cut->epoch == successor->get_id() || successor->get_last_slot() < now) continue;
    if (Epoch* replaced = find_epoch(cut->epoch)) {
      if (keeps_late_cut_packets && cut->is_seamless &&
          successor->get_info().heartbeat > cut->takeover_time + parameters_.delay / 3) {
        replaced->truncate_late(now, *cut);
      } else {
        replaced->truncate(*cut);
      }
    }
    const std::optional<EpochCut>& inherited = successor->get_info().inherited_cut;
    if (!inherited || inherited->epoch == successor->get_id()) continue;
    if (Epoch* replaced = find_epoch(inherited->epoch)) replaced->truncate(*inherited);
  }
  apply_exact_joins();
  record_ended_epochs(now);
}

// A successor that is no standby finds its position only after its epoch has started, so it has no cut. It records the
// end of its parent in the history, and carries the payloads that the parent has announced after that.
void Feed::apply_exact_joins() {
  const auto is_exact_successor = [](const auto& epoch) {
    return !epoch->get_info().cut && epoch->get_info().join_flags.get_join() == EpochJoin::kExact;
  };
  if (epochs_.size() < 2 || std::ranges::none_of(epochs_, is_exact_successor)) return;
  for (const auto& epoch : epochs_) {
    const EpochSummary* summary = history.find_summary(epoch->get_id());
    if (summary == nullptr || !summary->is_truncated || epoch->get_summary().is_truncated) continue;
    const Packet* last = epoch->get_ring().find(summary->published.end - 1);
    epoch->truncate({epoch->get_id(), summary->published.end,
                     last != nullptr ? last->get_header().timestamp : epoch->get_timestamp(summary->last_slot)});
  }
}

// Subscribers report the packets of the evicted epoch as a gap, so it is the one that holds the fewest.
void Feed::evict_epoch() {
  const Epoch* newest = find_newest_epoch();
  const auto evicted = std::ranges::min_element(epochs_, {}, [&](const auto& epoch) {
    return std::pair(epoch.get() == newest, epoch->get_ring().get_packet_count());
  });
  history.add_summary((*evicted)->get_summary());
  epochs_.erase(evicted);
}

void Feed::record_ended_epochs(Instant now) {
  if (epochs_.size() < 2) return;
  const Epoch* newest = find_newest_epoch();
  for (const auto& epoch : epochs_) {
    if (epoch.get() != newest && epoch->get_last_slot() < now) history.add_summary(epoch->get_summary());
  }
}

bool Feed::has_index_capacity(const Epoch& epoch) const {
  uint64_t capacity = 0;
  for (const auto& other : epochs_) capacity += other.get() != &epoch ? other->get_ring().get_capacity() : 0;
  return capacity < kMaxIndexCapacity;
}

size_t Feed::insert(Instant now, std::span<const Packet* const> packets) {
  Epoch* epoch = find_epoch(packets.front()->get_header().epoch);
  if (epoch == nullptr) return 0;
  epoch->get_ring().prefetch_index(packets.back()->get_header().sequence + 1 - packets.size(), packets.size());
  const uint64_t previous_count = counters_.received_packets;
  while (!packets.empty()) {
    const uint64_t previous_bytes = epoch->get_ring().get_payload_bytes();
    std::span<const Packet* const> run = epoch->append_run(now, packets);
    if (!run.empty()) {
      counters_.received_payload_bytes += epoch->get_ring().get_payload_bytes() - previous_bytes;
    } else if (has_index_capacity(*epoch) && epoch->insert(now, *packets.front())) {
      run = packets.first(1);
      counters_.received_payload_bytes += packets.front()->get_payload_size();
    } else {
      ++counters_.duplicate_packets;
    }
    counters_.received_packets += run.size();
    if (logs_arrivals) arrivals.add_packets(run);
    packets = packets.subspan(std::max<size_t>(run.size(), 1));
  }
  return counters_.received_packets - previous_count;
}

void Feed::insert(Instant now, const PacketList& packets) {
  for (std::span<const Packet* const> rest = packets.get_packets(); !rest.empty();) {
    const EpochId epoch = rest.front()->get_header().epoch;
    const auto run_end =
        std::ranges::find_if(rest, [&](const Packet* packet) { return packet->get_header().epoch != epoch; });
    insert(now, {rest.begin(), run_end});
    rest = {run_end, rest.end()};
  }
}

void Feed::expire(Instant now) {
  slew_delay(now);
  for (const auto& epoch : epochs_) epoch->expire(now);
  if (epochs_.size() < 2) return;
  record_ended_epochs(now);
  // The last packets of an epoch can be newer than its last heartbeat, by at most a few progress intervals.
  const Epoch* newest = find_newest_epoch();
  const auto has_ended = [&](const auto& epoch) { return epoch.get() != newest && epoch->get_last_slot() + 1s < now; };
  erase_if(epochs_, has_ended);
}

}  // namespace feedrelay
