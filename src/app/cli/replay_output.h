// Where a replay's packets go. Unlike a live output it drops nothing: the replay waits for it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/wire/packet.h"
#include "media/common/url.h"

namespace feedrelay {

class ReplayOutput {
 public:
  virtual ~ReplayOutput() = default;
  // When to offer the packet again; `now` if write may be called. An error is permanent.
  virtual Result<Instant> get_ready_time(Instant now, const PacketHeader& header) = 0;
  virtual void write(Instant now, Bytes payload) = 0;
  // Passes on what write has buffered. Returns when to call it again. An error shows in the next other call.
  virtual Instant flush(Instant now) = 0;
  // Blocks until everything is written, or `is_interrupted` returns true.
  virtual Result<> finish(const std::function<bool()>& is_interrupted) = 0;
  // A clause about the written packets that the receiver lacks or may lack, if there are any. Final after finish.
  virtual std::optional<std::string> describe_drops() const { return std::nullopt; }
  // As in Output.
  virtual bool has_continuous_receiver() const { return true; }
  // Renames a regular file to PATH.partial, so that it cannot pass for a whole recording. Returns the new path, which
  // is empty for any other output, and for a file that still has its earlier contents.
  virtual Result<std::string> mark_partial() { return {}; }
};

// A file or pipe takes packets as fast as it can. A network output gets them with their original spacing.
// If its decoder leaves, the next one starts at a keyframe. A UDP or RTP output fails if it cannot send for `timeout`.
// If the caller `keeps_time`, a network output waits for no decoder, and only limits the rate of catching up.
Result<std::unique_ptr<ReplayOutput>> open_replay_output(const Url& url, Duration timeout, bool keeps_time);

}  // namespace feedrelay
