// Many SRT callers on one thread, which check every packet of the test stream.
#include <netinet/udp.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <list>

#include "bench/media/test_stream.h"
#include "core/base/random.h"
#include "lab/srt/srt_receiver.h"
#include "platform/clock.h"
#include "platform/signal_watcher.h"
#include "platform/udp_network.h"

namespace feedrelay::bench {
namespace {

struct Options {
  std::string address;
  std::string passphrase;
  std::string stream_id;
  int count = 1;
  double join_s = 2;
  double loss_percent = 3;
  bool uses_gro = false;
  StreamSchedule schedule;
};

class Caller final : private lab::SrtReceiverListener {
 public:
  Caller(EventLoop& loop, const Options& options, const SocketAddress& address, const SrtKeys& keys)
      : options_(options),
        network_(UdpNetwork::open({SocketAddress::from_ipv4(0x7f000001, 0)}).value()),
        receiver_({{address}, false, options.stream_id, keys, random_.draw_bits()}, *network_, *this),
        watcher_(loop, get_socket().get_descriptor(),
                 [this](Instant) { get_socket().receive(std::bind_front(&Caller::receive, this), 1024, &state_); }),
        checker_(options.schedule) {
    const int uses_gro = options.uses_gro ? 1 : 0;
    setsockopt(get_socket().get_descriptor(), SOL_UDP, UDP_GRO, &uses_gro, sizeof uses_gro);
    get_socket().enable_arrival_reports();
  }

  void poll(Instant now) { receiver_.poll(now); }
  void print_report() { checker_.print_report(); }

 private:
  const UdpSocket& get_socket() const { return network_->get_sockets().front(); }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
    for (const Datagram& datagram : datagrams) {
      const SrtPacket packet = SrtPacket::parse(datagram).value();
      if (packet.type_word > kSrtSequenceMask || random_.draw_fraction() * 100 >= options_.loss_percent)
        receiver_.receive(now - state_.wait, route.remote, packet);
    }
  }

  void on_rejection(Instant /*now*/, SrtRejection rejection) override {
    spdlog::warn("rejected with code {}", static_cast<uint32_t>(rejection));
  }
  void on_payload(Instant output_time, Bytes payload) override { checker_.add_packet(output_time, payload); }

  const Options& options_;
  Random random_{Random::draw_system_seed()};
  std::unique_ptr<UdpNetwork> network_;
  lab::SrtReceiver receiver_;
  ReceiveState state_;
  Watcher watcher_;
  StreamChecker checker_;
};

void run_callers(const Options& options) {
  EventLoop loop;
  const SignalWatcher signals(loop, {SIGINT, SIGTERM}, [&](Instant, int) { loop.stop(); });
  const SocketAddress address = SocketAddress::parse(options.address).value();
  const SrtKeys keys = SrtKeys::generate(options.passphrase, 16);
  const Instant start_time = read_monotonic_clock();
  std::list<Caller> callers;
  // Each caller has a timer of its own, so that their feedback is spread as that of real ones is.
  std::list<Timer> timers;
  const Timer join_timer(
      loop,
      [&](Instant now) {
        Caller& caller = callers.emplace_back(loop, options, address, keys);
        timers.emplace_back(
            loop,
            [&caller](Instant later) {
              caller.poll(later);
              return later + lab::SrtReceiver::kPollInterval;
            },
            now);
        return std::ssize(callers) == options.count
                   ? kNever
                   : start_time + from_seconds(options.join_s) * std::ssize(callers) / options.count;
      },
      start_time);
  loop.run();
  for (Caller& caller : callers) caller.print_report();
}

}  // namespace
}  // namespace feedrelay::bench

int main(int argument_count, char** arguments) {
  feedrelay::bench::Options options;
  CLI::App program("Calls an SRT listener many times, and prints a JSON report for each caller at SIGTERM.");
  program.add_option("ADDRESS", options.address, "IP:PORT on loopback")->required();
  program.add_option("--passphrase", options.passphrase)->required();
  program.add_option("--stream-id", options.stream_id);
  program.add_option("--count", options.count)->check(CLI::PositiveNumber)->capture_default_str();
  program.add_option("--join", options.join_s, "Seconds over which the callers start")->capture_default_str();
  program.add_option("--loss", options.loss_percent, "Percent of the data packets")->capture_default_str();
  program.add_flag("--gro", options.uses_gro,
                   "Receive batches, unlike libsrt, so that the sender's core does not segment them");
  options.schedule.add_options(program);
  CLI11_PARSE(program, argument_count, arguments);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("callers"));
  feedrelay::bench::run_callers(options);
  return 0;
}
