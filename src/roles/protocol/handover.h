// Finds the boundary between two publishers without a standby's cut: where the successor's input continues the
// predecessor's packets, and where a replaced publisher's epoch reaches its successor's. With the same stream it is
// found by content, and otherwise by time.
#pragma once

#include <optional>

#include "core/feed/feed.h"
#include "roles/protocol/input_history.h"
#include "roles/protocol/publish_messages.h"

namespace feedrelay {

// Of an estimated arrival time, by the jitter of inputs and links.
inline constexpr Duration kMaxArrivalError = 20ms;

// A payload of the other publisher. `time` is an estimate of its arrival there, on the local clock.
struct BoundaryPayload {
  Instant time;
  std::optional<uint64_t> hash;
  Duration copy_lag{};                  // How much later it arrives here, if that is measured.
  std::optional<Duration> loop_period;  // After which it recurs, if the other publisher's input loops.
  StreamTail tail;                      // Ends with it, or is empty.
  Duration max_lag{};                   // As in ProbeResult.
  bool is_lag_measured = false;
};

// The position after the predecessor's last payload, as an anchor in its tail shows it.
struct TailMatch {
  InputHistory::Iterator start;
  bool is_exact = false;  // The input has all payloads that follow the anchor.
};

// The packets of `epoch` before `end`. Empty if it lacks the last one or its key.
StreamTail read_stream_tail(const Epoch& epoch, Sequence end);

// The newest one that a relay's `feed` has held, with its local arrival time at the publisher.
std::optional<LastPacket> find_last_packet(const Feed& feed);

// How long a successor waits for the predecessor's last payload, unless it has measured a longer lag of its copy.
Duration get_max_copy_lag(Duration delay);
// True once `history` has the input around `last`, which may arrive later here and may be held back.
bool is_handover_due(Instant now, const InputHistory& history, const BoundaryPayload& last, Duration delay);
// Empty if the tail of `last` has no anchor in `history`, or if that may be of another pass of a loop.
std::optional<TailMatch> match_tail(const InputHistory& history, const BoundaryPayload& last);
// Without such a match: the entry after the nearest one that equals `last`, or else the first one after its time.
InputHistory::Iterator find_handover_start(const InputHistory& history, const BoundaryPayload& last);

// True if the input from `first` on may begin with the last payloads of `tail`, which recur, as padding does.
bool may_repeat_tail(const InputHistory& history, const InputHistory::Iterator& first, const StreamTail& tail);

// The last packet before `first`, the successor's first payload, in a publisher's own `epoch`. Null if none is held.
const Packet* find_handover_end(const Epoch& epoch, const BoundaryPayload& first);

}  // namespace feedrelay
