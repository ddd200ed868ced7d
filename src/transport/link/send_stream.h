// One feed on one link: which packets the peer still has to be sent, and in which order.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/base/range_set.h"
#include "transport/link/epoch_announcer.h"
#include "transport/link/feed_output.h"
#include "transport/link/link_status.h"
#include "transport/link/report_horizon.h"
#include "transport/link/timing.h"

namespace feedrelay {

class LinkSender;

// Packets of one epoch: first the repairs, then the fresh ones.
struct Batch {
  std::array<const Packet*, kMaxBurstPackets> packets;
  size_t size = 0;
  size_t repair_count = 0;
  size_t wire_bytes = 0;
  const Epoch* epoch = nullptr;
  bool is_deferred = false;
  uint8_t path_index = 0;  // Set by the caller of take_batch.

  std::span<const Packet* const> get_packets() const { return {packets.data(), size}; }
};

class SendStream {
 public:
  SendStream(FeedOutput& output, LinkSender& link, SendCounters& counters);
  ~SendStream() { output_.remove_reader(*this); }
  SendStream(const SendStream&) = delete;
  SendStream& operator=(const SendStream&) = delete;

  FeedOutput& get_output() const { return output_; }
  const Feed& get_feed() const { return output_.get_feed(); }

  uint32_t get_pull_number() const { return pull_number_; }
  bool is_live() const { return mode_ == PullMode::kLive; }
  const Demand& get_demand() const { return demand_; }
  void limit_reserve(Duration limit) { demand_.reserve = std::min(demand_.reserve, limit); }
  // In place of the one that the peer's request names.
  void set_audience(const Audience& audience) { demand_.audience = is_live() ? audience : Audience{}; }
  // True while the peer asks for its fresh packets later than they could be sent.
  bool is_held() const { return max_margin_ > 0s; }
  Instant get_request_time() const { return request_time_; }

  // Returns true if `request` starts a new pull. `input_wait` is how long it has waited in the socket.
  bool apply_request(Instant now, const FeedRequest& request, const ReportHorizon& horizon, Duration one_way_delay,
                     Duration input_wait);
  void add_late_arrivals(EpochId epoch, const RangeSet& late);

  // Returns true if the peer has to be told about a new epoch before it can use its packets.
  bool open_new_epochs(Instant now, Duration one_way_delay);
  // Drops what would arrive after its slot. Returns the slot of the packet to send next, or nullopt if there is none.
  std::optional<Instant> find_next_slot(Instant arrival_time);
  // Of the packet that find_next_slot has found.
  const Epoch& get_next_epoch() const { return *get_feed().find_epoch(states_[next_state_index_].id); }
  // After find_next_slot has found a packet: false if the batch would be partial, and the feed has had no new batch
  // since take_batch.
  bool is_batch_due(size_t max_packets) const;
  // Returns true once for each batch or tick of the feed that take_batch has not followed.
  bool take_tick() { return std::exchange(feed_batch_count_, output_.get_batch_count()) != output_.get_batch_count(); }
  // Takes up to `max_packets` after find_next_slot has found one.
  void take_batch(Instant now, size_t max_packets, Batch& batch);
  // If the peer has a gap anyway, and the stream is far behind, continues with newer packets, so that the peer is not
  // always about to miss. The older ones are sent when nothing else waits. `shortage_time` is that of the link's
  // ShortageDetector.
  void defer_backlog(Instant now, Instant shortage_time);
  // After find_next_slot has found a packet.
  bool has_deferred_packets() const { return !states_[next_state_index_].deferred.is_empty(); }
  // After find_next_slot has found a packet: true if the waiting packets are more than an eighth of the delay.
  bool has_backlog() const;
  // After find_next_slot has found a packet. Deferred packets do not count.
  double count_waiting_bytes() const;

  void prefetch_buffers() const;

  // `reachable_slot` is the earliest slot that a repair could meet, if this message prompted it.
  FeedProgress describe_progress(Instant now, Instant horizon, Instant reachable_slot, bool advertises_holes);

 private:
  struct FreshSend {
    Instant time;
    Sequence previous_cursor = 0;
    uint8_t path_index = 0;
  };
  struct RepairSend {
    Instant time;
    SequenceRange range;
    uint8_t path_index = 0;
  };
  struct EpochState {
    EpochId id{};
    bool is_open = false;
    Sequence start = 0;   // Packets before it are sent only on request.
    Sequence cursor = 0;  // The next fresh packet.
    Sequence needed = 0;  // A packet that is just older than demand_.first_slot, or else 0.
    uint64_t key_end = 0;
    RangeSet repairs;
    Instant start_slot;         // The earliest that the peer has requested.
    RangeSet pending;           // Requested packets before `start`, until this node holds them.
    Sequence deferred_end = 0;  // Packets before it wait in `deferred`, not in `repairs`.
    RangeSet deferred;
    std::vector<FreshSend> fresh_sends;    // The recent ones, oldest first.
    std::vector<RepairSend> repair_sends;  // Those that no report has covered yet.

    void add_repair(SequenceRange range);
    uint64_t count_waiting_packets(const Epoch& epoch) const {
      return repairs.count_members() + epoch.sendable_end - std::min(cursor, epoch.sendable_end);
    }
  };

  EpochState& get_state(EpochId id);
  Instant get_first_slot(const FeedRequest& request, Instant send_time) const;
  Instant skip_to_keyframe(Instant first_slot, bool is_new_pull);
  void queue_repairs(EpochState& state, const EpochRequest& request, const ReportHorizon& horizon);
  void collect_pending(EpochState& state, const Epoch& epoch) const;
  // The end of the fresh packets that may be sent now.
  Sequence find_fresh_end(const Epoch& epoch) const;
  const Packet* find_repair(RangeSet& repairs, const Epoch& epoch, Instant arrival_time);
  const Packet* find_fresh(EpochState& state, const Epoch& epoch, Instant arrival_time);
  const Packet* find_first_settled(EpochState& state, const Epoch& epoch, Instant reachable_slot) const;
  static void take_repairs(Instant now, EpochState& state, size_t max_packets, Batch& batch);
  void take_fresh(Instant now, EpochState& state, size_t max_packets, Batch& batch) const;

  FeedOutput& output_;

  SendCounters& counters_;
  PullMode mode_ = PullMode::kNone;
  bool has_several_paths_ = false;
  uint32_t pull_number_ = 0;
  Demand demand_;
  Instant end_slot_ = kNever;
  Duration max_margin_{};       // As in FeedRequest.
  Instant held_slot_ = kNever;  // The packets from it on wait for max_margin_.
  Instant request_time_;
  Instant margin_end_ = kLongAgo;  // The first slot of the last request that had a margin.
  bool has_gaps_ = false;          // The peer has run out of margin, and has not regained it.
  Instant last_horizon_ = kLongAgo;
  std::optional<KeyframeInterval> skipped_;  // Until the peer knows the epoch.
  absl::InlinedVector<EpochState, 1> states_;
  EpochAnnouncer announcer_;
  size_t next_state_index_ = 0;    // Set by find_next_slot.
  uint64_t feed_batch_count_ = 0;  // At the last take_batch.
};

}  // namespace feedrelay
