// A packet in the window of a replay, with what the comparison of two recordings needs to know about it.
#pragma once

#include <span>

#include "archive/storage/packet_run.h"

namespace feedrelay {

// Bounds the difference between the times of one payload in two recordings.
inline constexpr Duration kMaxInputLag = 30s;
// A longer time without a packet is a break. It also bounds the arrival jitter between two inputs of one stream.
inline constexpr Duration kMaxPause = 1s;

enum class PayloadKind : uint8_t {
  kUnclassified,
  kOpaque,
  kTransportStream,
  kStuffing,  // Only MPEG-TS null packets.
  // MPEG-TS with a PCR and with audio or video. It recurs only in a loop, and two encoders do not share it.
  kClockReference,
};

struct ReplayPacket {
  PacketRecord record;
  size_t part_index = 0;  // Into the plan.
  WallTime time;          // On the common axis.
  Duration join_lag{};    // Of the first packet after an exact join: the part of `time` that is the successor's lag.
  // Packets with the same `rtp_run` and part have RTP sequence numbers that differ as their `rtp_number`s do.
  Sequence rtp_run = 0;
  uint64_t rtp_number = 0;
  uint64_t run_number = 0;   // Identifies the PacketRun that owns the payload.
  bool follows_cut = false;  // Nothing proves that it continues the previous packet's stream.
  bool follows_encoder_switch = false;
  bool is_unaligned = false;  // A side range of the same stream lacks it, or has supplied it.
  // classify_payload sets both.
  PayloadKind kind = PayloadKind::kUnclassified;
  uint64_t digest = 0;

  void classify_payload();
  bool has_same_payload(const ReplayPacket& other) const;
  bool has_same_rtp_run(const ReplayPacket& other) const {
    return part_index == other.part_index && rtp_run == other.rtp_run;
  }
};

using ReplayPackets = std::span<const ReplayPacket>;

// How often the input of `packets` has lost datagrams, by RTP sequence numbers or else by the continuity counters of
// MPEG-TS. Empty if they have neither. All packets are classified.
std::optional<size_t> count_input_losses(ReplayPackets packets);
// From the last PCR of the same PID in `earlier` to the first PCR in `later`, modulo the PCR's period. Empty if either
// has none. All packets are classified.
std::optional<Duration> measure_pcr_step(ReplayPackets earlier, ReplayPackets later);

}  // namespace feedrelay
