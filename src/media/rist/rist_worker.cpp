#include "media/rist/rist_worker.h"

#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include "media/rist/rist_library_input.h"
#include "media/rist/rist_library_output.h"

namespace feedrelay {
namespace {

// Passes messages to the parent, which has the log's format.
class ParentLogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit ParentLogSink(const WorkerChannel& channel) : channel_(channel) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    send_rist_message(channel_, RistLogReport{static_cast<uint8_t>(message.level)},
                      view_text({message.payload.data(), message.payload.size()}));
  }
  void flush_() override {}

  const WorkerChannel& channel_;
};

// The parent's thread that writes the log may be suspended, and no thread that carries packets may wait for it.
void start_logging(const WorkerChannel& channel, spdlog::level::level_enum level) {
  constexpr size_t kQueueCapacity = 256;
  spdlog::init_thread_pool(kQueueCapacity, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<ParentLogSink>("rist", channel));
  spdlog::set_level(level);
}

}  // namespace

void run_rist_worker_if_requested(int argument_count, char** arguments) {
  if (argument_count != 2 || arguments[1] != kRistWorkerArgument) return;
  WorkerChannel channel = WorkerChannel::open_inherited();
  Bytes message = channel.receive_message(1min).value_or(Bytes());
  const auto request = take_rist_message<RistStartRequest>(message);
  // A user has typed the argument.
  if (!request) return;
  prctl(PR_SET_NAME, kRistWorkerArgument.data());
  start_logging(channel, request->log_level);
  const auto separator = std::ranges::find(message, 0);
  const Url url{.scheme = Scheme::kRist, .host = std::string(message.begin(), separator), .port = request->port};
  const RistOptions options{request->profile,
                            request->peer,
                            request->address,
                            request->is_listener,
                            std::string(separator + 1, message.end()),
                            request->virtual_port};
  if (request->role == RistRole::kInput) run_rist_input(url, options, channel);
  run_rist_output(url, options, request->flow_id, channel);
}

}  // namespace feedrelay
