#include "media/endpoints/event_writer.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>
#include <mutex>

#include "platform/clock.h"

namespace feedrelay {
namespace {

// An earlier process may have ended while its disk was full.
bool ends_within_line(const std::string& path) {
  if (std::error_code error; path == "-" || !std::filesystem::is_regular_file(path, error)) return false;
  std::ifstream file(path);
  return file.seekg(-1, std::ios::end) && file.get() != '\n';
}

}  // namespace

EventFields describe_range(EpochId epoch, SequenceRange range) {
  return {{"epoch", static_cast<uint64_t>(epoch)}, {"first_sequence", range.begin}, {"last_sequence", range.end - 1}};
}

EventFields describe_packet(const PacketHeader& header) {
  return {{"epoch", static_cast<uint64_t>(header.epoch)},
          {"sequence", header.sequence},
          {"timestamp", format_event_time(header.timestamp)}};
}

std::string format_event_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixNanos(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

struct EventWriter::File {
  BackgroundWriter writer;
  std::mutex mutex;
  Result<> result;
  bool needs_newline = false;  // Before the first event, so that a run without events leaves the file as it is.

  File(const std::string& path, FileDescriptor descriptor)
      : writer(path, std::move(descriptor), BackgroundWriter::Mode::kRetry) {}
};

Result<EventWriter> EventWriter::open(const std::string& path) {
  EventWriter events;
  if (path.empty()) return events;
  Result<FileDescriptor> descriptor = open_for_writing(path, O_APPEND);
  if (!descriptor) return tl::unexpected(descriptor.error());
  events.file_ = std::make_shared<File>(path, std::move(*descriptor));
  events.file_->needs_newline = ends_within_line(path);
  return events;
}

EventWriter EventWriter::add_field(const std::string& key, const EventFields& value) const {
  EventWriter events = *this;
  events.common_fields_[key] = value;
  return events;
}

void EventWriter::write_event(std::string_view name, const EventFields& fields) {
  if (!file_) return;
  EventFields event{{"event", name}, {"time", format_event_time(read_wall_clock())}};
  event.update(common_fields_);
  event.update(fields);
  std::string line = event.dump(-1, ' ', false, EventFields::error_handler_t::replace) + '\n';
  const std::lock_guard lock(file_->mutex);
  if (std::exchange(file_->needs_newline, false)) line.insert(line.begin(), '\n');
  const Bytes bytes(reinterpret_cast<const uint8_t*>(line.data()), line.size());
  const Result<bool> is_queued = file_->writer.append_immediately(bytes);
  if (is_queued.value_or(false) || !file_->result) return;
  file_->result =
      make_error("events are being lost: {}", is_queued ? "the events file is blocked" : is_queued.error().message);
  spdlog::error("{}", file_->result.error().message);
}

void EventWriter::write_verdict(std::string_view feed, const Verdict& verdict) {
  if (verdict.decision == Decision::kAccepted) {
    spdlog::info("feed \"{}\" is accepted", feed);
    return write_event("accepted");
  }
  const char* name = verdict.decision == Decision::kQueued ? "queued" : "refused";
  EventFields fields{{"reason", verdict.reason}};
  if (verdict.retry_after)
    fields["retry_after_ms"] = std::chrono::ceil<std::chrono::milliseconds>(*verdict.retry_after).count();
  spdlog::log(verdict.is_final_refusal() ? spdlog::level::err : spdlog::level::warn, "feed \"{}\" is {}: {}{}", feed,
              name, verdict.reason, verdict.is_final_refusal() ? "" : "; still trying");
  write_event(name, fields);
}

Result<> EventWriter::flush() {
  if (!file_) return {};
  return file_->writer.flush().and_then([this] {
    const std::lock_guard lock(file_->mutex);
    return file_->result;
  });
}

}  // namespace feedrelay
