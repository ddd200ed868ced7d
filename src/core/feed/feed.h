// One worker's copy of a feed.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/feed/epoch.h"
#include "core/feed/epoch_history.h"
#include "core/wire/service_rank.h"

namespace feedrelay {

// What a node and its downstream peers request of a feed.
struct Demand {
  Instant first_slot = kNever;   // Every packet from this slot on.
  Duration reserve{};            // The longest one-way delay from this node to a subscriber.
  Instant query_end = kLongAgo;  // Until then, a peer waits for an offer.
  Audience audience;
  uint32_t stream_count = 0;  // The live streams that this node sends.
};

inline Demand merge_demands(Demand left, const Demand& right) {
  left.audience.merge(right.audience);
  return {std::min(left.first_slot, right.first_slot), std::max(left.reserve, right.reserve),
          std::max(left.query_end, right.query_end), left.audience, left.stream_count + right.stream_count};
}

struct FeedCounters {
  uint64_t received_packets = 0;
  uint64_t received_payload_bytes = 0;
  uint64_t duplicate_packets = 0;
};

class Feed {
 public:
  using EpochList = absl::InlinedVector<std::unique_ptr<Epoch>, kMaxEpochsPerMessage>;

  Feed(std::string name, const FeedParameters& parameters) : name_(std::move(name)), parameters_(parameters) {}

  const std::string& get_name() const { return name_; }
  const FeedParameters& get_parameters() const { return parameters_; }
  const FeedCounters& get_counters() const { return counters_; }
  // Changes with every new packet.
  uint64_t get_version() const { return counters_.received_packets; }
  const Offer& get_offer() const { return offer_; }
  uint64_t get_offer_version() const { return offer_version_; }
  // In order of discovery. Only merge_epoch and expire invalidate epochs.
  const EpochList& get_epochs() const { return epochs_; }
  Epoch* find_epoch(EpochId id) const;
  // The epoch with the newest heartbeat, or null.
  const Epoch* find_newest_epoch() const;
  // An epoch stays until its last slot, so the limit grows with the delay.
  size_t get_max_epoch_count() const;
  // What the held epoch and `history` together say about `id`.
  std::optional<EpochSummary> find_summary(EpochId id) const;

  // A lower bound for the slot of the oldest packet that `demand` covers and the feed lacks, published or not.
  Instant get_first_missing_slot(Instant now) const;
  // The same among the packets before a standby's cut, which the standby cannot supply. kNever if none is missing.
  Instant find_missing_before_cut(Instant now) const;
  // As those of the newest epoch, or of the declared parameters without one.
  Duration get_arrival_margin() const;
  DataRate get_wire_rate() const;

  void set_offer(const Offer& offer) {
    offer_version_ += offer == offer_ && offer.heartbeat_slot == offer_.heartbeat_slot ? 0 : 1;
    offer_ = offer;
  }
  void set_parameters(const FeedParameters& parameters);
  // As set_parameters, but a feed that has epochs approaches the new delay through slew_delay. A step would expire
  // packets before their release, or make expired ones seem missing.
  void change_parameters(const FeedParameters& parameters);
  // A feed without epochs starts at the delay that its upstream has reached, and slews from there to its own.
  void adopt_upstream_delay(Instant now, Duration delay);
  // Also called by expire, without a `max_step`.
  void slew_delay(Instant now, Duration max_step = Duration::max());
  // Adds or updates an epoch. An existing epoch keeps its clock offset unless `updates_clock`.
  void merge_epoch(Instant now, const EpochInfo& info, bool updates_clock, const HostClock& host_clock = {});
  // `packets` are of one epoch; they are dropped if it is unknown. Returns how many were new.
  size_t insert(Instant now, std::span<const Packet* const> packets);
  void insert(Instant now, const Packet& packet) {
    const Packet* pointer = &packet;
    insert(now, {&pointer, 1});
  }
  // `packets` may be of several epochs.
  void insert(Instant now, const PacketList& packets);
  // A packet was dropped before insert, which would have refused it.
  void count_duplicate() { ++counters_.duplicate_packets; }
  void expire(Instant now);

  // For a subscriber. See Epoch::truncate_late.
  bool keeps_late_cut_packets = false;
  Demand demand;
  // Set while the node is too far behind with its output to need packets whose slots are further away.
  std::optional<Duration> max_margin;
  // Has every epoch whose last slot has passed, except the newest, and every epoch that was evicted.
  EpochHistory history;
  // While `logs_arrivals` is set, insert appends each new packet to `arrivals`, for the owner to take.
  bool logs_arrivals = false;
  PacketList arrivals;

 private:
  void evict_epoch();
  void apply_exact_joins();
  void record_ended_epochs(Instant now);
  bool has_index_capacity(const Epoch& epoch) const;

  std::string name_;
  FeedParameters parameters_;
  Duration target_delay_ = parameters_.delay;
  Instant slew_time_ = kLongAgo;  // Of the last call of slew_delay.
  EpochList epochs_;
  FeedCounters counters_;
  Offer offer_;
  uint64_t offer_version_ = 0;
};

}  // namespace feedrelay
