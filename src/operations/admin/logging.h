// Set-up of spdlog's default logger.
#pragma once

#include <string>

namespace feedrelay {

struct LoggingOptions {
  std::string level = "info";   // "debug", "info", "warning" or "error".
  std::string format = "text";  // Or "json": one object per line, with `time`, `level` and `message`.
};

// While it lives, a background thread writes the log to standard error, so that a stalled reader never blocks a worker;
// the oldest messages are dropped instead. That thread receives no signals. Destruction flushes the log.
class LoggingScope {
 public:
  explicit LoggingScope(const LoggingOptions& options);
  ~LoggingScope();
  LoggingScope(const LoggingScope&) = delete;
  LoggingScope& operator=(const LoggingScope&) = delete;
};

}  // namespace feedrelay
