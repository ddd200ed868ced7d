#include "media/rist/rist_supervisor.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "media/common/silence_timer.h"

namespace feedrelay {
namespace {

// Loading the executable's libraries may need the disk.
constexpr Duration kStartTimeout = 10s;
constexpr Duration kHeartbeatTimeout = 2s;
constexpr Duration kMinStartInterval = 500ms;

// Returns false if a stop is requested.
bool wait_until(const std::stop_token& stop, Instant deadline) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, deadline - read_monotonic_clock(), [] { return false; });
  return !stop.stop_requested();
}

}  // namespace

Result<std::unique_ptr<RistSupervisor>> RistSupervisor::start(const Url& url, const RistOptions& options, RistRole role,
                                                              uint32_t flow_id, Listener& listener) {
  std::unique_ptr<RistSupervisor> supervisor(new RistSupervisor(listener));
  supervisor->name_ = url.to_string();
  supervisor->request_ = {
      role,     options.profile, options.peer,       options.address, options.is_listener, options.virtual_port,
      url.port, flow_id,         spdlog::get_level()};
  supervisor->request_body_ = url.host + '\0' + options.interface;
  return supervisor->start_worker({}).map([&] {
    supervisor->thread_ = std::jthread(std::bind_front(&RistSupervisor::restart_failed_workers, supervisor.get()));
    return std::move(supervisor);
  });
}

Result<> RistSupervisor::start_worker(const std::stop_token& stop) {
  Result<std::unique_ptr<WorkerProcess>> worker = WorkerProcess::start(std::string(kRistWorkerArgument));
  if (!worker) return tl::unexpected(worker.error());
  worker_ = std::move(*worker);
  const std::shared_ptr<WorkerChannel> channel = worker_->get_channel();
  const std::stop_callback interruption(stop, [&] { channel->shut_down(); });
  send_rist_message(*channel, request_, view_text(request_body_));
  const Result<Bytes> message = receive_message(kStartTimeout);
  if (!message) return tl::unexpected(message.error());
  listener_.on_worker_start(channel);
  listener_.on_worker_message(*message);
  return {};
}

// Writes the worker's log messages, and returns its next other one. After an error, the worker no longer exists.
Result<Bytes> RistSupervisor::receive_message(Duration timeout) {
  const Instant start_time = read_monotonic_clock();
  for (SilenceTimer timer;;) {
    timer.update_silence(read_monotonic_clock(), start_time);
    if (timer.has_expired(timeout)) {
      worker_->terminate();
      return tl::unexpected(Error{fmt::format("the librist process has not responded for {} s", timeout / 1s), true});
    }
    std::optional<Bytes> message = worker_->get_channel()->receive_message(2 * kRistHeartbeatInterval);
    if (!message) return tl::unexpected(Error{"the librist process has ended with " + worker_->terminate(), true});
    if (const auto report = take_rist_message<RistErrorReport>(*message)) {
      worker_->terminate();
      return tl::unexpected(Error{std::string(message->begin(), message->end()), report->is_transient != 0});
    }
    if (const auto report = take_rist_message<RistLogReport>(*message)) {
      spdlog::log(static_cast<spdlog::level::level_enum>(std::min<int>(report->level, spdlog::level::err)), "{}",
                  std::string(message->begin(), message->end()));
    } else if (!message->empty()) {
      return *message;
    }
  }
}

void RistSupervisor::restart_failed_workers(const std::stop_token& stop) {
  for (Instant start_time = kLongAgo;;) {
    const Error failure = forward_messages(stop);
    if (stop.stop_requested()) return;
    spdlog::error("{}: {}; restarting librist", name_, failure.message);
    listener_.on_worker_failure();
    for (std::string logged_message;;) {
      if (!wait_until(stop, std::max(start_time + kMinStartInterval, read_monotonic_clock()))) return;
      start_time = read_monotonic_clock();
      const Result<> started = start_worker(stop);
      if (started) break;
      if (!stop.stop_requested() && std::exchange(logged_message, started.error().message) != started.error().message)
        spdlog::error("{}: {}; still trying", name_, logged_message);
    }
  }
}

// Returns when the worker no longer exists.
Error RistSupervisor::forward_messages(const std::stop_token& stop) {
  const std::stop_callback interruption(stop, [channel = worker_->get_channel()] { channel->shut_down(); });
  while (true) {
    const Result<Bytes> message = receive_message(kHeartbeatTimeout);
    if (!message) return message.error();
    listener_.on_worker_message(*message);
  }
}

}  // namespace feedrelay
