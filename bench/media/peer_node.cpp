// One node of an SRT or RIST chain. Without --dial it generates the test stream. Without --listen or --udp it checks
// the stream, and prints a JSON report at SIGTERM.
#include <unistd.h>

#include <csignal>
#include <thread>

#include "bench/media/peer_link.h"
#include "bench/media/test_stream.h"
#include "media/common/output.h"
#include "media/endpoints/factory.h"
#include "platform/clock.h"

namespace feedrelay::bench {
namespace {

struct Options {
  std::string protocol;
  StreamSchedule schedule;
  std::vector<std::string> dial_addresses;
  std::vector<std::string> listen_addresses;
  std::string udp_url;
  int dial_latency_ms = 2500;
  int listen_latency_ms = 2500;
  bool repairs_aggressively = false;
  double batch_ms = 1;
};

volatile std::sig_atomic_t is_stopping = 0;

PeerSettings create_settings(const Options& options, const std::vector<std::string>& addresses, int latency_ms) {
  PeerSettings settings{.latency_ms = latency_ms, .repairs_aggressively = options.repairs_aggressively};
  for (const std::string& address : addresses) settings.addresses.push_back(SocketAddress::parse(address).value());
  return settings;
}

PeerSender open_sender(const Options& options, StreamChecker& checker) {
  if (!options.listen_addresses.empty()) {
    const PeerSettings settings = create_settings(options, options.listen_addresses, options.listen_latency_ms);
    return options.protocol == "srt" ? open_srt_sender(settings) : open_rist_sender(settings);
  }
  if (!options.udp_url.empty()) {
    const std::shared_ptr<Output> output = Url::parse(options.udp_url).and_then(open_output).value();
    return
        [output](std::span<const Bytes> payloads) { output->write(read_monotonic_clock(), kNever, payloads).value(); };
  }
  return [&checker](std::span<const Bytes> payloads) {
    const Instant now = read_monotonic_clock();
    for (const Bytes payload : payloads) checker.add_packet(now, payload);
  };
}

// Polling costs both libraries less CPU than a blocking read per packet.
void forward_stream(const Options& options, const PeerSender& send) {
  const PeerSettings settings = create_settings(options, options.dial_addresses, options.dial_latency_ms);
  const PeerReceiver receive = options.protocol == "srt" ? open_srt_receiver(settings) : open_rist_receiver(settings);
  std::signal(SIGTERM, [](int) { is_stopping = 1; });
  std::vector<bool> seen_indexes;
  for (std::vector<Buffer> payloads; is_stopping == 0; payloads.clear()) {
    std::this_thread::sleep_for(from_milliseconds(options.batch_ms));
    receive([&](Bytes payload) {
      if (mark_first_copy(payload, seen_indexes)) payloads.emplace_back(payload.begin(), payload.end());
    });
    send(std::vector<Bytes>(payloads.begin(), payloads.end()));
  }
}

void run_node(const Options& options) {
  StreamChecker checker(options.schedule);
  const PeerSender send = open_sender(options, checker);
  if (options.dial_addresses.empty()) {
    generate_stream(options.schedule, from_milliseconds(options.batch_ms), send);
    pause();  // Repairs go on until SIGTERM ends the process.
  } else {
    forward_stream(options, send);
  }
  if (options.listen_addresses.empty() && options.udp_url.empty()) checker.print_report();
}

}  // namespace
}  // namespace feedrelay::bench

int main(int argument_count, char** arguments) {
  feedrelay::bench::Options options;
  CLI::App program("Generates, relays or checks the test stream over libsrt or librist.");
  program.add_option("PROTOCOL", options.protocol)->check(CLI::IsMember({"srt", "rist"}))->required();
  options.schedule.add_options(program);
  program.add_option("--dial", options.dial_addresses, "The upstream's IP:PORT on each path");
  program.add_option("--dial-latency-ms", options.dial_latency_ms)->capture_default_str();
  program.add_option("--listen", options.listen_addresses, "The IP:PORT that downstreams dial")->expected(1);
  program.add_option("--listen-latency-ms", options.listen_latency_ms)->capture_default_str();
  program.add_option("--udp", options.udp_url, "Pass the stream on to this udp:// URL");
  program.add_flag("--aggressive", options.repairs_aggressively, "Tune repair for the lowest delay");
  program.add_option("--batch-ms", options.batch_ms, "Interval of writing or polling")->capture_default_str();
  CLI11_PARSE(program, argument_count, arguments);
  feedrelay::bench::run_node(options);
  std::_Exit(0);  // The libraries' threads are still running.
}
