// Packets whose contents follow from their epoch and sequence number, for tests of storage and archives.
#pragma once

#include <ostream>

#include "archive/storage/packet_run.h"
#include "core/base/random.h"

namespace feedrelay {

inline constexpr Duration kRecordingPacketInterval = 5ms;
inline constexpr uint64_t kRecordingKeyframeInterval = 100;

// Of 0 to kMaxPayloadBytes.
inline Buffer make_recorded_payload(EpochId epoch, Sequence sequence) {
  Random random(static_cast<uint64_t>(epoch) * 1'000'003 + sequence);
  const size_t size = random.draw_index(kMaxPayloadBytes + 1);
  Buffer payload(size + sizeof(uint64_t));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t))
    store_integer(&payload[offset], random.draw_bits());
  payload.resize(size);
  return payload;
}

inline WallTime get_recorded_timestamp(Sequence sequence) {
  return WallTime{1'800'000'000s} + static_cast<int64_t>(sequence) * kRecordingPacketInterval;
}

inline PacketRun make_recorded_run(EpochId epoch, SequenceRange range) {
  PacketRun run;
  for (Sequence sequence = range.begin; sequence < range.end; ++sequence) {
    run.append({sequence, get_recorded_timestamp(sequence), sequence % kRecordingKeyframeInterval == 0,
                make_recorded_payload(epoch, sequence)});
  }
  return run;
}

inline bool is_recorded_packet_intact(EpochId epoch, const PacketRecord& record) {
  return record.timestamp == get_recorded_timestamp(record.sequence) &&
         record.is_keyframe == (record.sequence % kRecordingKeyframeInterval == 0) &&
         Buffer(record.payload.begin(), record.payload.end()) == make_recorded_payload(epoch, record.sequence);
}

inline void PrintTo(const RangeSet& set, std::ostream* output) {
  for (const SequenceRange& range : set.get_ranges()) *output << '[' << range.begin << ", " << range.end << ')';
}

}  // namespace feedrelay
