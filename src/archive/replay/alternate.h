// Saved packets that a replay neither returns nor proves to be duplicates. `--epoch` returns them.
#pragma once

#include "core/base/ids.h"

namespace feedrelay {

enum class AlternateReason : uint8_t {
  kOtherStream,  // The replay returns another stream for their time, or they precede the keyframe of a fill.
  kStuffing,     // MPEG-TS null packets.
  kRefused,      // Their publisher was refused.
  kNotFollowed,  // They were outside the chain when a ReplayFollower passed their time.
  // The replay may lack content of its own stream:
  kUnordered,  // Nothing proves their position.
  kPartial,    // It returns some of their bytes in other datagrams.
  kPending,    // Their publisher was waiting for a decision of the ingests.
};

constexpr bool is_content_missing(AlternateReason reason) { return reason >= AlternateReason::kUnordered; }

constexpr const char* get_reason_name(AlternateReason reason) {
  switch (reason) {
    case AlternateReason::kOtherStream:
      return "other_stream";
    case AlternateReason::kStuffing:
      return "stuffing";
    case AlternateReason::kRefused:
      return "refused";
    case AlternateReason::kNotFollowed:
      return "not_followed";
    case AlternateReason::kUnordered:
      return "unordered";
    case AlternateReason::kPartial:
      return "partial";
    case AlternateReason::kPending:
      break;
  }
  return "pending";
}

struct Alternate {
  EpochId epoch{};
  SequenceRange range;
  AlternateReason reason = AlternateReason::kOtherStream;

  bool operator==(const Alternate&) const = default;
};

}  // namespace feedrelay
