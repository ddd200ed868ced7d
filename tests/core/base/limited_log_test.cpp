#include "core/base/limited_log.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>

#include <algorithm>
#include <sstream>

namespace feedrelay {
namespace {

TEST(LimitedLog, AFloodOfOneFormatIsLimitedAndHidesNoOtherFormat) {
  std::ostringstream output;
  const std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_st>(output)));
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 0; index < 10'000; ++index) log_limited(spdlog::level::info, "refused caller {}", index);
  const auto elapsed_seconds = (std::chrono::steady_clock::now() - start_time) / std::chrono::seconds(1);
  log_limited(spdlog::level::info, "another {}", "format");
  spdlog::set_default_logger(previous_logger);

  const std::string text = output.str();
  EXPECT_NE(text.find("refused caller 19\n"), std::string::npos);
  EXPECT_NE(text.find("another format\n"), std::string::npos);
  EXPECT_LE(std::ranges::count(text, '\n'), 21 + elapsed_seconds);
}

}  // namespace
}  // namespace feedrelay
