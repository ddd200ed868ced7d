#include "app/cli/replay_progress.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kBarInterval = 200ms;
constexpr Duration kLogInterval = 5s;
constexpr size_t kBarWidth = 30;
constexpr const char* kEraseLine = "\r\x1b[K";

}  // namespace

void ReplayProgress::start(Instant now, uint64_t total_packets) {
  if (total_packets_ > 0) {
    total_packets_ += total_packets;
    return;
  }
  is_terminal_ = isatty(STDERR_FILENO) != 0;
  start_time_ = now;
  show_time_ = total_packets == 0 ? kNever : is_terminal_ ? now : now + kLogInterval;
  total_packets_ = total_packets;
}

void ReplayProgress::add_packets(Instant now, uint64_t packet_count, uint64_t byte_count) {
  packet_count_ += packet_count;
  byte_count_ += byte_count;
  if (now >= show_time_) show(now);
}

void ReplayProgress::clear_line() const {
  if (is_terminal_) std::fputs(kEraseLine, stderr);
}

std::string ReplayProgress::describe_throughput(Instant now) const {
  const double megabytes = static_cast<double>(byte_count_) / 1e6;
  return fmt::format("{:.1f} MB at {:.1f} MB/s", megabytes,
                     megabytes / to_seconds(std::max<Duration>(now - start_time_, 1ms)));
}

void ReplayProgress::show(Instant now) {
  show_time_ = now + (is_terminal_ ? kBarInterval : kLogInterval);
  const double fraction = std::min(1.0, static_cast<double>(packet_count_) / static_cast<double>(total_packets_));
  const std::string text = fmt::format("{:3.0f}%, {}, {:.0f} s left", 100 * fraction, describe_throughput(now),
                                       to_seconds(now - start_time_) * (1 / fraction - 1));
  if (!is_terminal_) return spdlog::info("replayed {}", text);
  const std::string bar(static_cast<size_t>(fraction * kBarWidth), '#');
  std::fputs(fmt::format("{}[{:<{}}] {}", kEraseLine, bar, kBarWidth, text).c_str(), stderr);
}

}  // namespace feedrelay
