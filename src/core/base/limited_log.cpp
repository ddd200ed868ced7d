#include "core/base/limited_log.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <mutex>
#include <utility>

namespace feedrelay {
namespace {

// The limit concerns the reader of the log, so it uses the real time in a simulation too.
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kMessageInterval{1};
constexpr int kBurstMessageCount = 20;

struct FormatState {
  Clock::time_point refill_time;  // When the whole burst is available again.
  size_t omitted_count = 0;
};

}  // namespace

void write_limited_message(spdlog::level::level_enum level, const char* format, std::string_view message) {
  static std::mutex mutex;
  static std::map<const char*, FormatState> states;
  const std::lock_guard lock(mutex);
  FormatState& state = states[format];
  const Clock::time_point now = Clock::now();
  const Clock::time_point refill_time = std::max(state.refill_time, now) + kMessageInterval;
  if (refill_time - now > kBurstMessageCount * kMessageInterval) {
    ++state.omitted_count;
    return spdlog::debug("{}", message);
  }
  state.refill_time = refill_time;
  if (state.omitted_count == 0) return spdlog::log(level, "{}", message);
  spdlog::log(level, "{} ({} earlier messages of this kind have the debug level)", message,
              std::exchange(state.omitted_count, 0));
}

}  // namespace feedrelay
