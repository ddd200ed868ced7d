// The lab's own record of what was published. It holds no pointers, so processes may share its memory.
#pragma once

#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "core/wire/packet.h"
#include "lab/scenario/plan.h"

namespace feedrelay::lab {

// A packet's position among all packets of its feed, across epochs.
using PacketIndex = uint64_t;

struct PublishedPacket {
  Duration time{};  // True time. The slot is this plus the delay.
  WallTime timestamp;
  uint16_t payload_bytes = 0;
  bool is_keyframe = false;
};

struct PublishedEpoch {
  EpochId id{};
  Sequence first_sequence = 0;
  PacketIndex first_index = 0;

  PacketIndex get_index(Sequence sequence) const { return first_index + (sequence - first_sequence); }
  Sequence get_sequence(PacketIndex index) const { return first_sequence + (index - first_index); }
};

// Packets of a shared encoder that one of its publishers has stamped with consecutive sequence numbers.
struct PublishedRun {
  EpochId epoch{};
  Sequence first_sequence = 0;
  PacketIndex first_index = 0;
  WallTime zero_timestamp;  // A packet's timestamp minus its time.
  uint64_t packet_count = 0;
};

// A feed with a standby has its encoder's whole output recorded in advance, as one epoch without an ID or timestamps.
// Each publisher then records its own runs.
//
// A view of one feed's record: one writer at a time, which may be killed at any moment, and any number of readers.
class FeedRecord {
 public:
  void begin_epoch(EpochId id, Sequence first_sequence);
  void append_packet(const PublishedPacket& packet);

  // Publisher `position` of a feed with a standby has stamped packet `index`.
  void add_stamp(size_t position, const PacketHeader& header, PacketIndex index);
  // Publisher `position` of a feed with a standby was accepted with `epoch`, which need not get a packet. An epoch
  // that is accepted again counts once.
  void add_acceptance(size_t position, EpochId epoch);

  bool has_standby() const { return !runs_.front().empty(); }
  // Empty if that packet was never published.
  std::optional<PacketIndex> find_packet(EpochId epoch, Sequence sequence) const;
  // The timestamp with which packet `index` was published as `sequence` of `epoch`.
  WallTime get_timestamp(EpochId epoch, Sequence sequence, PacketIndex index) const;
  // With a standby: the run that holds `sequence` of `epoch`, or else the epoch's last one. Null for an unknown epoch.
  const PublishedRun* find_run(EpochId epoch, Sequence sequence) const;
  // With a standby: whether packet `index` has a sequence number in `epoch`, or in any epoch if that is empty.
  bool is_stamped(PacketIndex index, std::optional<EpochId> epoch = {}) const;
  size_t count_runs() const { return counts_->runs[0] + counts_->runs[1]; }
  size_t count_accepted_epochs() const { return counts_->accepted_epochs; }

  std::span<const PublishedPacket> get_packets() const {
    return packets_.first(counts_->packets.load(std::memory_order_acquire));
  }
  std::span<const PublishedEpoch> get_epochs() const {
    return epochs_.first(counts_->epochs.load(std::memory_order_acquire));
  }
  // Null if the lab never started that epoch.
  const PublishedEpoch* find_epoch(EpochId id) const;
  const PublishedEpoch& get_epoch_of(PacketIndex index) const;
  // Empty if `epoch` is null or has not published `sequence`.
  std::optional<PacketIndex> find_index(const PublishedEpoch* epoch, Sequence sequence) const;
  // The index after the last packet of `epoch` so far.
  PacketIndex get_end_index(const PublishedEpoch& epoch) const;
  // The first packet published at or after `time`, or the packet count.
  PacketIndex find_first_index(Duration time) const;
  // The sequence numbers and times of a non-empty range of packet indexes, for messages.
  std::string describe_packets(SequenceRange indexes) const;

 private:
  friend class PublicationRecord;
  struct alignas(64) Counts {
    std::atomic<uint64_t> packets;
    std::atomic<uint64_t> epochs;
    std::array<std::atomic<uint64_t>, 2> runs;
    std::atomic<uint64_t> accepted_epochs;
    std::array<EpochId, 2> last_accepted_epochs;  // By publisher.
  };

  std::span<const PublishedRun> get_runs(size_t position) const {
    return runs_[position].first(counts_->runs[position].load(std::memory_order_acquire));
  }

  Counts* counts_ = nullptr;
  std::span<PublishedEpoch> epochs_;
  std::span<PublishedPacket> packets_;
  std::array<std::span<PublishedRun>, 2> runs_;  // By publisher.
};

class PublicationRecord {
 public:
  static size_t get_required_bytes(const Plan& plan);
  // `memory` has get_required_bytes, is aligned to 64 bytes, outlives the record, and was zero-filled before the run.
  PublicationRecord(const Plan& plan, void* memory);

  // Synthetic feeds only.
  FeedRecord& get_feed(size_t feed_index) { return feeds_[feed_index]; }
  const FeedRecord& get_feed(size_t feed_index) const { return feeds_[feed_index]; }

 private:
  std::vector<FeedRecord> feeds_;
};

}  // namespace feedrelay::lab
