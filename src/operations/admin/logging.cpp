#include "operations/admin/logging.h"

#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <nlohmann/json.hpp>

namespace feedrelay {
namespace {

constexpr size_t kQueueCapacity = 1024;
constexpr const char* kTextPattern = "%Y-%m-%dT%H:%M:%S.%eZ %l: %*";
constexpr const char* kJsonPattern = R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","message":%*})";

// Writes the message so that it stays on one line and cannot control a terminal, whatever text a peer put into it.
class EscapedMessage final : public spdlog::custom_flag_formatter {
 public:
  explicit EscapedMessage(bool is_json) : is_json_(is_json) {}

  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/, spdlog::memory_buf_t& output) override {
    const std::string_view text(message.payload.data(), message.payload.size());
    if (is_json_)
      return output.append(nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    for (const char character : text) {
      if (std::iscntrl(static_cast<uint8_t>(character)) != 0) {
        fmt::format_to(std::back_inserter(output), "\\x{:02x}", static_cast<uint8_t>(character));
      } else {
        output.push_back(character);
      }
    }
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<EscapedMessage>(is_json_); }

 private:
  bool is_json_;
};

void start_logging_thread() {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  spdlog::init_thread_pool(kQueueCapacity, 1);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace

LoggingScope::LoggingScope(const LoggingOptions& options) {
  start_logging_thread();
  const bool is_json = options.format == "json";
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<EscapedMessage>('*', is_json).set_pattern(is_json ? kJsonPattern : kTextPattern);
  auto logger = spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>("feedrelay");
  logger->set_formatter(std::move(formatter));
  logger->set_level(spdlog::level::from_str(options.level));
  spdlog::set_default_logger(std::move(logger));
}

LoggingScope::~LoggingScope() {
  // The logger is destroyed after its thread is joined. ThreadSanitizer cannot see reference counts inside libspdlog.
  const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger();
  spdlog::shutdown();
  // shutdown() leaves no default logger, and a later message would dereference it.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("feedrelay"));
}

}  // namespace feedrelay
