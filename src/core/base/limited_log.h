// Logging of messages that a peer can trigger at will.
#pragma once

#include <spdlog/spdlog.h>

#include <string_view>

namespace feedrelay {

// The part of log_limited that is no template. Thread-safe.
void write_limited_message(spdlog::level::level_enum level, const char* format, std::string_view message);

// Logs a burst of 20 messages with one `format`, and then one a second. The others get the debug level, and the next
// message at `level` has their count.
template <class... Arguments>
void log_limited(spdlog::level::level_enum level, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!spdlog::should_log(level)) return;
  const fmt::string_view format_text = format;
  write_limited_message(level, format_text.data(), fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace feedrelay
