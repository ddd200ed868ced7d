// Many SRT callers on one thread, which check every packet of the test stream. They give libsrt's feedback, at a
// fraction of its cost.
#include <netinet/udp.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <list>

#include "bench/media/test_stream.h"
#include "core/base/random.h"
#include "platform/clock.h"
#include "platform/signal_watcher.h"
#include "platform/udp_network.h"
#include "transport/srt/srt_handshake.h"

namespace feedrelay::bench {
namespace {

constexpr Duration kAckInterval = 10ms;
constexpr uint64_t kLightAckPacketCount = 64;
constexpr size_t kMaxReportedLosses = 360;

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

class Caller {
 public:
  Caller(EventLoop& loop, const Options& options, const SocketAddress& address, const SrtKeys& keys)
      : options_(options),
        route_{.remote = address},
        network_(UdpNetwork::open({SocketAddress::from_ipv4(0x7f000001, 0)}).value()),
        keys_(keys),
        handshake_(std::in_place, read_monotonic_clock(), create_call(), *network_),
        watcher_(loop, get_socket().get_descriptor(),
                 [this](Instant) { get_socket().receive(std::bind_front(&Caller::receive, this), 1024, &state_); }),
        checker_(options.schedule) {
    const int uses_gro = options.uses_gro ? 1 : 0;
    setsockopt(get_socket().get_descriptor(), SOL_UDP, UDP_GRO, &uses_gro, sizeof uses_gro);
    get_socket().enable_arrival_reports();
    install_keys(keys);
  }

  void poll(Instant now) {
    if (!terms_) {
      // Like a decoder, it calls again.
      if (handshake_->get_rejection() && now - call_time_ > 1s) {
        spdlog::warn("rejected with code {}", static_cast<uint32_t>(*handshake_->get_rejection()));
        handshake_.emplace(call_time_ = now, create_call(), *network_);
      }
      handshake_->poll(now);
      return;
    }
    while (!losses_.empty() && losses_.begin()->second < now) losses_.erase(losses_.begin());
    if (++poll_count_ % 100 == 0) send_control(SrtControl::kKeepalive, 0, {0});
    if (std::exchange(acknowledged_sequence_, get_ack_sequence()) != get_ack_sequence())
      send_control(SrtControl::kAck, ++ack_count_, {get_ack_sequence(), 1000, 500, 8192, 0, 0, 0});
    if (poll_count_ % 2 != 0 || losses_.empty()) return;
    std::vector<uint32_t> words;
    for (auto loss = losses_.begin(); loss != losses_.end() && words.size() < kMaxReportedLosses; ++loss)
      words.push_back(loss->first);
    send_control(SrtControl::kLossReport, 0, words);
  }

  void print_report() { checker_.print_report(); }

 private:
  const UdpSocket& get_socket() const { return network_->get_sockets().front(); }
  uint32_t get_ack_sequence() const { return losses_.empty() ? next_sequence_ : losses_.begin()->first; }

  // The sequence numbers start at 0, and no benchmark lasts until they wrap.
  SrtCallerOptions create_call() {
    return {route_, static_cast<uint32_t>(1 + random_.draw_index(SrtGroup::kIdFlag - 1)), 0, options_.stream_id, 120ms,
            keys_};
  }

  void install_keys(const SrtKeys& keys) {
    for (size_t index = 0; index < ciphers_.size(); ++index) {
      if (!keys.stream_keys[index].empty()) ciphers_[index].set_key(keys.stream_keys[index]);
    }
  }

  void send_control(SrtControl type, uint32_t info_word, const std::vector<uint32_t>& words) {
    Buffer body(4 * words.size());
    for (size_t index = 0; index < words.size(); ++index) store_big_endian(&body[4 * index], words[index]);
    SrtPacket{static_cast<uint32_t>(type), info_word, 0, peer_socket_id_, body}.send(*network_, route_);
  }

  void receive(Instant now, const Route& /*route*/, std::span<const Datagram> datagrams) {
    for (const Datagram& datagram : datagrams) {
      const SrtPacket packet = SrtPacket::parse(datagram).value();
      if (!terms_) {
        receive_handshake(now, packet);
      } else if (packet.has_type(SrtControl::kKeyRequest)) {
        SrtPacket{static_cast<uint32_t>(SrtControl::kKeyResponse), 0, 0, peer_socket_id_, packet.body}.send(*network_,
                                                                                                            route_);
        // The probes of the round trip have the even key, which then stays unused for longer than any benchmark.
        if ((packet.body[3] & 2) != 0) install_keys(SrtKeys::unwrap(packet.body, options_.passphrase).value());
      } else if (packet.type_word <= kSrtSequenceMask && random_.draw_fraction() * 100 >= options_.loss_percent) {
        receive_data(now - state_.wait, packet);
      }
    }
  }

  void receive_handshake(Instant now, const SrtPacket& packet) {
    handshake_->receive(now, packet);
    handshake_->poll(now);
    terms_ = handshake_->get_terms();
    if (!terms_) return;
    peer_socket_id_ = terms_->peer_socket_id;
    const Duration latency = SrtHandshake::parse(packet.body).value().capabilities.value().send_latency_ms * 1ms;
    output_base_ = now - state_.wait - packet.timestamp * 1us + latency;
  }

  void receive_data(Instant arrival_time, const SrtPacket& packet) {
    const uint32_t sequence = packet.type_word;
    const Instant output_time = output_base_ + packet.timestamp * 1us;
    if (sequence < next_sequence_ && losses_.erase(sequence) == 0) return;
    if (sequence > next_sequence_) {
      send_control(SrtControl::kLossReport, 0, {next_sequence_ | ~kSrtSequenceMask, sequence - 1});
      for (; next_sequence_ < sequence; ++next_sequence_) losses_[next_sequence_] = output_time;
    }
    next_sequence_ = std::max(next_sequence_, sequence + 1);
    if (++packet_count_ % kLightAckPacketCount == 0) send_control(SrtControl::kAck, 0, {get_ack_sequence()});
    std::array<uint8_t, kSrtMaxMssBytes> payload;
    const CounterCipher::Message message{make_srt_counter(keys_.salt, sequence), packet.body, payload.data()};
    ciphers_[packet.info_word >> 28 & 1].apply_keystream({&message, 1});
    checker_.add_packet(std::max(arrival_time, output_time), Bytes(payload).first(packet.body.size()));
  }

  const Options& options_;
  const Route route_;
  Random random_{Random::draw_system_seed()};
  std::unique_ptr<UdpNetwork> network_;
  const SrtKeys keys_;
  std::optional<SrtCaller> handshake_;
  Instant call_time_ = read_monotonic_clock();
  ReceiveState state_;
  Watcher watcher_;
  std::optional<SrtConnectionTerms> terms_;
  uint32_t peer_socket_id_ = 0;
  Instant output_base_;
  std::array<CounterCipher, 2> ciphers_;
  std::map<uint32_t, Instant> losses_;  // With the time at which each is given up.
  uint32_t next_sequence_ = 0;
  uint32_t acknowledged_sequence_ = 0;
  uint32_t ack_count_ = 0;
  uint64_t packet_count_ = 0;
  uint64_t poll_count_ = 0;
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
              return later + kAckInterval;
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
