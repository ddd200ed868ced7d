#include "lab/simulate/log_context.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <csignal>

namespace feedrelay::lab {
namespace {

class ContextFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg&, const std::tm&, spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:10.6f} {}", to_seconds(log_context.time), log_context.machine_name);
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<ContextFlag>(); }
};

// abort raises the signal on its own thread, and ends the process when the handler returns.
void print_abort_context(int /*signal_number*/) {
  if (log_context.scenario == nullptr) return;
  fmt::print(stderr, "FAILED: {} (seed {}): aborted at {:.6f} s on {}\n", log_context.scenario->name,
             log_context.scenario->seed, to_seconds(log_context.time), log_context.machine_name);
}

}  // namespace

void configure_simulation_logging() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<ContextFlag>('*').set_pattern("%* %l: %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::critical);
  spdlog::cfg::load_env_levels();
  std::signal(SIGABRT, print_abort_context);
}

}  // namespace feedrelay::lab
