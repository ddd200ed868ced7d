// The receiver of a subscription's packets and events, in stream order.
#pragma once

#include <span>

#include "core/base/epoch_link.h"
#include "core/base/ids.h"
#include "core/base/units.h"
#include "core/wire/media_key.h"
#include "core/wire/packet.h"

namespace feedrelay {

// The promised 20 ms, less an allowance for the error of the clock offset.
inline constexpr Duration kMaxReleaseLateness = 18500us;

// How long before their slots packets are released to a listener that forwards them to a receiver with a buffer.
struct EarlyRelease {
  Duration lead{};
  Duration hole_lead{};  // Packets wait behind a missing one until then. At most `lead`.
};

class ReleaseListener {
 public:
  virtual ~ReleaseListener() = default;
  // `packets` have consecutive sequence numbers, and their slot is now. Packet::decrypt with `key` gives the payloads.
  // The first is late after `deadline`, kMaxReleaseLateness after its slot. The deadlines of the others follow from
  // their timestamps.
  virtual void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets,
                          const MediaKey& key) = 0;
  virtual void on_gap(Instant now, EpochId epoch, SequenceRange range) = 0;
  // A packet that had arrived is dropped, because this thread ran `lateness` after its slot. A gap follows.
  virtual void on_late_packet(Duration /*lateness*/) {}
  // Describes the change that on_epoch_changed reports next. After an estimated join, it is called again before the
  // epoch's first packet, if the publisher has decided on another one by then.
  virtual void on_epoch_join(JoinFlags /*flags*/) {}
  // Not called for the first epoch of a subscription.
  virtual void on_epoch_changed(Instant now, EpochId epoch) = 0;
  virtual void on_signal_changed(Instant now, bool has_signal) = 0;
  // The publisher runs, but has had no packet from its encoder for the recent slots; or it has one again.
  virtual void on_source_changed(Instant /*now*/, bool /*is_silent*/) {}
};

}  // namespace feedrelay
