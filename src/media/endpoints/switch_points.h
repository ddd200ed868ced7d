// Finds, among the packets that a subscriber holds, where an output can leave one feed and enter another.
#pragma once

#include <optional>

#include "core/base/stream_position.h"
#include "core/feed/feed.h"

namespace feedrelay {

// Whether a stream can end before the datagram `payload` without a truncated picture: it is MPEG-TS, a video PES
// packet starts in it, and it continues no PES packet or section.
bool is_picture_boundary(Bytes payload);

// The slot of the first held keyframe from `first_slot` to `last_slot` at which a subscription can start, or kNever.
Instant find_keyframe_slot(const Feed& feed, Instant first_slot, Instant last_slot);
// The position before the last held picture boundary from `first_slot` to `last_slot`.
std::optional<StreamPosition> find_picture_boundary(const Feed& feed, Instant first_slot, Instant last_slot);

}  // namespace feedrelay
