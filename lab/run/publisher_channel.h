// What the launcher and its synthetic publisher processes share.
#pragma once

#include "lab/check/publication_record.h"
#include "lab/emulator/scenario_clock.h"
#include "lab/run/shared_memory.h"

namespace feedrelay::lab {

// A view of shared memory that holds the scenario clock and the publication record.
struct PublicationMemory {
  static constexpr size_t kRecordOffset = 64;
  static_assert(sizeof(ScenarioClock) <= kRecordOffset);

  static size_t get_required_bytes(const Plan& plan) {
    return kRecordOffset + PublicationRecord::get_required_bytes(plan);
  }

  // The launcher constructs `clock` in place, before it starts a publisher.
  PublicationMemory(const Plan& plan, const SharedMemory& memory)
      : clock(*static_cast<ScenarioClock*>(memory.get_data())),
        record(plan, static_cast<uint8_t*>(memory.get_data()) + kRecordOffset) {}

  ScenarioClock& clock;
  PublicationRecord record;
};

// Publishers write these to their standard output, which is one pipe for all of them. Such a write is atomic.
struct PublisherNotice {
  enum class Kind : uint64_t { kAccepted, kSaved };  // The first also for a standby.

  Kind kind = Kind::kAccepted;
  size_t publisher_index = 0;
  size_t feed_index = 0;
  Duration time{};
  EpochId epoch{};
  SequenceRange range;
};

}  // namespace feedrelay::lab
