// Structured logs: one JSON object per line on stderr, with the keys time, level, source and message.
#pragma once

#include <spdlog/fwd.h>

#include <memory>
#include <string>

namespace feedrelay {

// While it exists, spdlog's default logger hands lines to a background thread, so a blocked stderr cannot delay
// forwarding; the oldest lines are dropped instead. Create it before other threads and destroy it after them.
// The environment variable SPDLOG_LEVEL sets the level.
class ScopedLogging {
 public:
  // `source` names the node or client.
  explicit ScopedLogging(const std::string& source);
  // Writes the queued lines.
  ~ScopedLogging();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
  std::shared_ptr<void> thread_pool_;
};

}  // namespace feedrelay
