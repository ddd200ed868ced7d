#include "runtime/logging.h"

#include <spdlog/async.h>
#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace feedrelay {
namespace {

constexpr size_t kQueueLineCount = 512;

void append_json_string(spdlog::string_view_t text, spdlog::memory_buf_t& output) {
  const nlohmann::json value = std::string(text.data(), text.size());
  output.append(value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

class TextFieldsFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& line, const std::tm& /*time*/, spdlog::memory_buf_t& output) override {
    output.append(std::string_view(R"("source":)"));
    append_json_string(line.logger_name, output);
    output.append(std::string_view(R"(,"message":)"));
    append_json_string(line.payload, output);
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<TextFieldsFormatter>(); }
};

}  // namespace

ScopedLogging::ScopedLogging(const std::string& source) : previous_logger_(spdlog::default_logger()) {
  auto thread_pool = std::make_shared<spdlog::details::thread_pool>(kQueueLineCount, 1);
  auto logger = std::make_shared<spdlog::async_logger>(source, std::make_shared<spdlog::sinks::stderr_sink_mt>(),
                                                       thread_pool, spdlog::async_overflow_policy::overrun_oldest);
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<TextFieldsFormatter>('*').set_pattern(R"({"time":"%Y-%m-%dT%T.%eZ","level":"%l",%*})");
  logger->set_formatter(std::move(formatter));
  thread_pool_ = thread_pool;
  spdlog::set_default_logger(std::move(logger));
  spdlog::cfg::load_env_levels();
}

ScopedLogging::~ScopedLogging() { spdlog::set_default_logger(previous_logger_); }

}  // namespace feedrelay
