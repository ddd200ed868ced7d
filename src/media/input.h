// Where a publisher's packets come from.
#pragma once

#include <memory>

#include "media/input_packet.h"
#include "media/url.h"
#include "runtime/event_loop.h"

namespace feedrelay {

// Called on the loop's thread. It must outlive every later iteration of the loop, and must not destroy the input.
class InputListener {
 public:
  virtual ~InputListener() = default;
  // Arrival times are not after `now`, and never decrease. A payload may exceed kMaxPayloadBytes.
  virtual void on_packets(Instant now, InputPackets packets) = 0;
  // The end of a file, or an error. A network peer that disconnects is neither: it may return.
  virtual void on_end(Instant now, const Result<>& result) = 0;
};

class Input {
 public:
  virtual ~Input() = default;
  // Called once, when the feed is accepted. A file is read only from then on; a network input is live from the start.
  virtual void start(DataRate /*declared_rate*/) {}
};

Result<std::unique_ptr<Input>> open_input(Url url, EventLoop& loop, InputListener& listener);

// For an input that has a thread of its own.
void post_packets(EventLoop& loop, InputListener& listener, InputPackets packets);

}  // namespace feedrelay
