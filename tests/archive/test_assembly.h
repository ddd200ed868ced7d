// Assembles a replay from recordings in memory, and checks that it decides on each packet exactly once.
#pragma once

#include "archive/replay/replay_assembler.h"

namespace feedrelay {

inline constexpr WallTime kAssemblyStartTime{1h};

// One epoch. Its ID is its index among the recordings, plus one.
struct TestRecording {
  struct Packet {
    Sequence sequence = 0;
    WallTime timestamp;
    Buffer payload;
    bool is_keyframe = false;
    uint8_t rtp_step = 0;
  };

  void add_packet(WallTime timestamp, Buffer payload, bool is_keyframe = false, uint8_t rtp_step = 0) {
    packets.push_back({packets.size(), timestamp, std::move(payload), is_keyframe, rtp_step});
  }
  void link_as_root() { marks.link = EpochLink{}; }
  // It continues the recording with `parent_index` before that one's packet `end`.
  void link_to_parent(size_t parent_index, Sequence end, EpochJoin join, Duration clock_offset = {}) {
    marks.link = {.parent = StreamPosition{EpochId{parent_index + 1}, end}, .clock_offset = clock_offset, .join = join};
  }

  std::vector<Packet> packets;
  EpochMarks marks;
  AirTime air_time;
};

struct Assembly {
  // The payloads that are numbers, as make_number_payload encodes them.
  std::vector<uint64_t> list_numbers() const;
  std::string join_payloads() const;
  // True if the replay would exit with 0.
  bool is_complete() const;

  std::vector<Buffer> payloads;
  std::map<AlternateReason, std::vector<Buffer>> alternates;
  size_t cut_count = 0;  // Packets that nothing proves to continue the previous one.
  bool is_estimated = false;
  size_t max_buffered_count = 0;  // Of packets that were read and not decided on.
};

Buffer make_number_payload(uint64_t number);
Assembly assemble_recordings(const std::vector<TestRecording>& recordings);

}  // namespace feedrelay
