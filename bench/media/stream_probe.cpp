// Plays the encoder or the decoder: sends the test stream to any output URL, or checks it from any input URL.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "bench/media/test_stream.h"
#include "media/common/input.h"
#include "media/common/output.h"
#include "media/endpoints/factory.h"
#include "media/rist/rist_worker.h"
#include "platform/clock.h"
#include "platform/signal_watcher.h"

namespace feedrelay::bench {
namespace {

Result<> send_stream(const StreamSchedule& schedule, Duration batch_interval, const std::string& url) {
  return Url::parse(url).and_then(open_output).and_then([&](const std::unique_ptr<Output>& output) {
    generate_stream(schedule, batch_interval, [&](std::span<const Bytes> payloads) {
      const Instant now = read_monotonic_clock();
      if (output->is_connected(now)) output->write(now, kNever, payloads).value();
    });
    return output->finish();
  });
}

struct CheckingListener final : InputListener {
  explicit CheckingListener(const StreamSchedule& schedule) : checker(schedule) {}

  void on_packets(Instant /*now*/, InputPackets packets) override {
    for (const InputPacket& packet : packets) checker.add_packet(packet.arrival_time, packet.payload);
  }
  void on_end(Instant /*now*/, const Result<>& /*result*/) override {}

  StreamChecker checker;
};

Result<> check_stream(const StreamSchedule& schedule, const std::string& url) {
  EventLoop loop;
  CheckingListener listener(schedule);
  const SignalWatcher signals(loop, {SIGINT, SIGTERM}, [&](Instant, int) { loop.stop(); });
  return Url::parse(url)
      .and_then([&](const Url& parsed) { return open_input(parsed, loop, listener); })
      .map([&](const std::unique_ptr<Input>& input) {
        input->start(kUnlimitedRate);
        loop.run();
        listener.checker.print_report();
      });
}

// A recording has no packet boundaries, and no useful arrival times.
void check_recording(const StreamSchedule& schedule) {
  StreamChecker checker(schedule);
  std::array<uint8_t, kPayloadBytes> payload;
  while (std::fread(payload.data(), payload.size(), 1, stdin) == 1) checker.add_packet(Instant{}, payload);
  checker.print_report();
}

}  // namespace
}  // namespace feedrelay::bench

int main(int argument_count, char** arguments) {
  feedrelay::run_rist_worker_if_requested(argument_count, arguments);
  using namespace feedrelay::bench;
  CLI::App program("Sends the test stream, or checks it and prints a JSON report at SIGTERM.");
  StreamSchedule schedule;
  std::string action;
  std::string url;
  program.add_option("ACTION", action)->check(CLI::IsMember({"send", "check", "check-recording"}))->required();
  program.add_option("URL", url, "check-recording reads the standard input")->required();
  int64_t burst_us = 250;
  program.add_option("--burst-us", burst_us, "Pause between two bursts of the sender")->capture_default_str();
  schedule.add_options(program);
  CLI11_PARSE(program, argument_count, arguments);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("probe"));
  if (action == "check-recording") {
    check_recording(schedule);
    return 0;
  }
  const feedrelay::Result<> result =
      action == "send" ? send_stream(schedule, std::chrono::microseconds(burst_us), url) : check_stream(schedule, url);
  if (!result) spdlog::error("{}", result.error().message);
  return result ? 0 : 1;
}
