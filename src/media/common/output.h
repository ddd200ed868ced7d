// Where a subscriber's packets go. No call blocks, except finish.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "core/base/bytes.h"
#include "core/base/units.h"
#include "core/wire/packet.h"
#include "media/common/url.h"

namespace feedrelay {

// What is known of the packets that an output has taken and a receiver may lack.
struct DropBounds {
  uint64_t certain_count = 0;   // This host has given them up without an acknowledgement.
  uint64_t possible_count = 0;  // Further ones, which a decoder has either got late or given up.

  bool operator==(const DropBounds&) const = default;
};

enum class RtpDiscontinuity : uint8_t {
  kStepBack,    // The sequence numbers have stepped back, and equal those of every other subscriber.
  kRenumbered,  // They continue, and for now differ from those of a subscriber that starts later.
};

class Output {
 public:
  virtual ~Output() = default;
  // Whether a receiver is attached, as far as the protocol can tell.
  virtual bool is_connected(Instant /*now*/) { return true; }
  // Precedes each write of a subscription, with the headers of its payloads.
  virtual void describe_payloads(std::span<const PacketHeader> /*headers*/) {}
  // The subscription has a gap of `packet_count` packets before the next write.
  virtual void describe_gap(uint64_t /*packet_count*/) {}
  // The next write is of another feed.
  virtual void describe_switch() {}
  // Returns how many of the first `payloads` were taken. The rest may be offered again. An error is permanent.
  // An output with a live receiver takes none after `deadline`.
  virtual Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) = 0;
  // As write, where a decoder cannot start at the first payload: a receiver that has joined others gets none of them.
  virtual Result<size_t> write_continuation(Instant now, Instant deadline, std::span<const Bytes> payloads) {
    return write(now, deadline, payloads);
  }
  // Of the writes since the previous call.
  virtual std::optional<RtpDiscontinuity> take_rtp_discontinuity() { return std::nullopt; }
  // Packets that were taken, and then given up for one of the receivers.
  virtual uint64_t get_dropped_count() const { return 0; }
  // get_dropped_count is an estimate between certain_count and the sum of both.
  virtual DropBounds get_drop_bounds() const { return {get_dropped_count()}; }
  // A decoder may have dropped a packet that get_dropped_count excludes for lack of evidence.
  virtual bool has_possible_drop() const { return false; }
  // Whether one receiver was attached for all of the packets that were taken.
  virtual bool has_continuous_receiver() const { return true; }
  // Waits, for a bounded time, until what was taken has left this process.
  virtual Result<> finish() { return {}; }
};

}  // namespace feedrelay
