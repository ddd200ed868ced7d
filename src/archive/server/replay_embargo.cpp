#include "archive/server/replay_embargo.h"

#include <algorithm>
#include <array>

namespace feedrelay {
namespace {

// The largest change of the delay takes subscribers five minutes, and the operator may reload their edges later.
constexpr Duration kDelayChangeTime = 10min;
// The largest `delay_ms`.
constexpr Duration kMaxDuration = 60s;
// Longer than a handshake and an inventory across an ocean.
constexpr Duration kPeerTimeout = 3s;
constexpr Duration kWriteRetryInterval = 5s;
constexpr const char* kFileName = "embargo.v1";
constexpr const char* kTemporaryFileName = "embargo.tmp";
// Nanoseconds, followed by their complement as a check.
using FileBytes = std::array<uint8_t, 2 * sizeof(int64_t)>;

// Zero if the file is missing or damaged, as on a new disk.
Duration read_duration(FileSystem& file_system) {
  const Result<Buffer> bytes = file_system.read(kFileName, {0, sizeof(FileBytes)});
  if (!bytes || bytes->size() != sizeof(FileBytes)) return 0s;
  const auto count = load_integer<int64_t>(bytes->data());
  return Duration{count == ~load_integer<int64_t>(bytes->data() + sizeof count) ? count : 0};
}

Result<> write_duration(FileSystem& file_system, Duration duration) {
  FileBytes bytes;
  store_integer<int64_t>(bytes.data(), duration.count());
  store_integer<int64_t>(bytes.data() + sizeof(int64_t), ~duration.count());
  return replace_file(file_system, kFileName, kTemporaryFileName, bytes);
}

}  // namespace

ReplayEmbargo::ReplayEmbargo(Disk& disk) : disk_(disk) {
  disk_.submit(DiskQueue::kWrite, [this](FileSystem& file_system) -> Disk::Completion {
    return [this, duration = read_duration(file_system)](Instant now) {
      stored_duration_ = duration;
      if (duration == 0s) peer_wait_end_ = now + kPeerTimeout;
      if (duration > get_duration(now)) keep_delay(now, duration);
    };
  });
}

void ReplayEmbargo::set_delay(Instant now, Duration delay) {
  if (delay < delay_) keep_delay(now, get_duration(now));
  delay_ = delay;
}

void ReplayEmbargo::keep_delay(Instant now, Duration delay) {
  previous_delay_ = delay;
  previous_delay_end_ = now + kDelayChangeTime;
}

Duration ReplayEmbargo::get_duration(Instant now) const {
  return std::max(delay_, now < previous_delay_end_ ? previous_delay_ : 0s);
}

EmbargoState ReplayEmbargo::get_state(Instant now) const {
  const Duration duration = get_duration(now);
  return {duration, duration > delay_ ? previous_delay_end_ - now : kDelayChangeTime};
}

// An equal duration does not prolong the time, or two archives would prolong each other's by their transit time.
void ReplayEmbargo::merge_peer_state(Instant now, const EmbargoState& state) {
  peer_wait_end_ = kLongAgo;
  const Duration duration = std::min(state.duration, kMaxDuration);
  if (duration <= get_duration(now)) return;
  previous_delay_ = duration;
  previous_delay_end_ = std::max(previous_delay_end_, now + std::min(state.remaining_time, kDelayChangeTime));
}

void ReplayEmbargo::poll(Instant now) {
  const Duration duration = get_duration(now);
  if (duration == stored_duration_ || now < write_time_) return;
  write_time_ = kNever;
  disk_.submit(DiskQueue::kWrite, [this, duration](FileSystem& file_system) -> Disk::Completion {
    return [this, duration, is_written = write_duration(file_system, duration).has_value()](Instant completion_time) {
      if (is_written) stored_duration_ = duration;
      write_time_ = completion_time + (is_written ? 0s : kWriteRetryInterval);
    };
  });
}

}  // namespace feedrelay
