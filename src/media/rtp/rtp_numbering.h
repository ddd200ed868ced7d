// The RTP header fields of a feed's packets. They follow from what the publisher stamped, so that subscribers on
// different hosts write identical datagrams, which a decoder can merge (SMPTE ST 2022-7).
#pragma once

#include <optional>
#include <utility>

#include "core/wire/packet.h"
#include "media/common/output.h"

namespace feedrelay {

// RFC 2250's clock of 90 kHz.
inline uint32_t to_rtp_timestamp(Duration time) {
  using RtpTicks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;
  const auto microseconds = std::chrono::duration_cast<std::chrono::microseconds>(time);
  return static_cast<uint32_t>(std::chrono::duration_cast<RtpTicks>(microseconds).count());
}

// The SSRC of the packets of `epoch`, in a feed whose name gives `feed_source_id`.
uint32_t get_rtp_source_id(uint32_t feed_source_id, EpochId epoch);

// A publisher has skipped the repeated numbers by then, unless it has failed or does not know of them.
inline constexpr Duration kMaxRtpRenumberingTime = 10s;

// The numbers depend only on the packet, except for up to kMaxRtpRenumberingTime after a step back within one SSRC.
class RtpNumbering {
 public:
  // Call it in stream order; a packet may be repeated. A gap of the feed is a gap of the numbers.
  uint16_t assign_sequence(const PacketHeader& header);
  // Reports a gap before the next packet. Without it, a step forward by half the number space would seem a step back.
  void skip_packets(uint64_t packet_count) { skipped_count_ += packet_count; }
  // Returns the last one since the previous call.
  std::optional<RtpDiscontinuity> take_discontinuity() { return std::exchange(discontinuity_, std::nullopt); }

 private:
  void enter_epoch(const PacketHeader& header, uint64_t skipped_count);

  std::optional<EpochId> epoch_;
  uint16_t offset_ = 0;        // Not zero if the epoch would have stepped back within one source.
  WallTime renumbering_time_;  // When offset_ last left zero.
  std::optional<RtpDiscontinuity> discontinuity_;
  uint16_t next_sequence_ = 0;
  uint64_t skipped_count_ = 0;  // Since the last packet.
};

}  // namespace feedrelay
