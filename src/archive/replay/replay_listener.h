// What a replay delivers.
#pragma once

#include <string>
#include <vector>

#include "archive/replay/alternate.h"
#include "archive/replay/selection.h"
#include "core/base/epoch_link.h"
#include "core/wire/packet.h"

namespace feedrelay {

enum class ReplayOutcome : uint8_t {
  // Every selected packet that was saved when the replay began has been delivered, is a duplicate, or is an alternate
  // without content of the delivered stream. There was no gap.
  kComplete,
  kIncomplete,  // Content is missing, nothing is recorded, or the archives could not vouch for the result.
  kRefused,     // The grant or the certificate does not allow it.
  kAmbiguous,   // A sequence range needs an epoch.
};

struct ReplayResult {
  ReplayOutcome outcome = ReplayOutcome::kComplete;
  std::vector<std::string> problems;  // Empty if and only if complete.
  uint64_t saved_count = 0;           // The selected packets that were read. It is the sum of the next three.
  uint64_t packet_count = 0;
  uint64_t duplicate_count = 0;
  uint64_t alternate_count = 0;
  uint64_t gap_packet_count = 0;
  std::vector<EpochId> open_epochs;  // Epochs and standbys' runs whose spools may have packets of the selection.
};

// Describes the packets of one epoch that follow.
struct ReplaySource {
  std::optional<EpochJoin> join;  // Set at the first packet after the epoch's link.
  std::optional<bool> has_aired;  // Not set if the selection names an epoch or a sequence range.
};

// Callbacks run inside poll. They must not destroy the client.
class ReplayListener {
 public:
  virtual ~ReplayListener() = default;
  // Precedes the first packet of each period of the grant. A listing has all periods in one call.
  virtual void on_listing(Instant /*now*/, const Listing& /*listing*/) {}
  // The next packet is held back, and offered again, until this returns no later than `now`.
  virtual Instant get_ready_time(Instant now, const PacketHeader& /*header*/) { return now; }
  // Precedes each packet whose epoch, or whose ReplaySource::has_aired, is not that of the previous one.
  virtual void on_source(const PacketHeader& /*header*/, const ReplaySource& /*source*/) {}
  // Precedes a packet before which content may repeat or be missing: a side range joins the output by time, or the
  // selection or the grant leaves packets out.
  virtual void on_discontinuity(const PacketHeader& /*header*/) {}
  virtual void on_packet(Instant now, const PacketHeader& header, Bytes payload) = 0;
  virtual void on_gap(Instant now, EpochId epoch, SequenceRange range) = 0;
  // In place of on_gap: the packets are missing, and the preceding ones are another epoch's copies of them.
  virtual void on_filled(EpochId /*epoch*/, SequenceRange /*range*/) {}
  // The packets are saved, and withheld until an operator has decided on their deletion.
  virtual void on_deletion_pending(EpochId /*epoch*/, SequenceRange /*range*/) {}
  virtual void on_alternate(const Alternate& /*alternate*/) {}
  // `range` of `epoch` is outside the chain, and was on air, at least in part, at the same time as `chain_epoch`.
  virtual void on_fork(EpochId /*epoch*/, SequenceRange /*range*/, EpochId /*chain_epoch*/) {}
  // The last callback. It always comes.
  virtual void on_finished(Instant now, const ReplayResult& result) = 0;
};

}  // namespace feedrelay
