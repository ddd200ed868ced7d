// CPU and memory costs of the connection layer, without sockets.
// journal/measurements-before-0.3.0.md has the results.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include "core/wire/handshake_datagram.h"
#include "core/wire/media_key.h"
#include "tests/support/test_endpoint.h"
#include "transport/connection/handshake_acceptor.h"

namespace feedrelay {
namespace {

constexpr size_t kBatchSize = 47;
constexpr size_t kPayloadBytes = 1316;

// An endpoint whose datagrams go straight to `peer`, or to a queue while handshakes run.
struct Side final : Network, ConnectionHandler {
  explicit Side(const Identity& identity)
      : endpoint(make_environment(*this, issue_credentials(identity)), [this](Instant, Connection& connection) {
          connections.push_back(&connection);
          return this;
        }) {}

  void send(const Route& route, std::span<const Datagram> datagrams) override {
    sent_count += datagrams.size();
    last_sent = datagrams;
    last_route = {route.remote, route.local};
    if (!is_queueing) return;
    for (const Datagram& datagram : datagrams) {
      Buffer& bytes = queue.emplace_back(datagram.body.begin(), datagram.body.end());
      bytes.insert(bytes.end(), datagram.tag, datagram.tag + kTagBytes);
    }
  }
  void on_message(Instant, size_t, Bytes) override { ++received_count; }
  void on_media(Instant, size_t, std::span<const Packet* const> packets) override { received_count += packets.size(); }
  void on_closed(Instant, CloseReason) override {}

  // Returns the time that this side took.
  Duration receive_queue(Instant now, Side& peer) {
    const auto start_time = std::chrono::steady_clock::now();
    for (const Buffer& bytes : std::exchange(peer.queue, {})) {
      endpoint.receive(now, peer.last_route, std::array{Datagram::from_bytes(bytes)});
    }
    endpoint.poll(now);
    return std::chrono::steady_clock::now() - start_time;
  }

  Endpoint endpoint;
  std::vector<Connection*> connections;
  bool is_queueing = true;
  std::vector<Buffer> queue;
  std::span<const Datagram> last_sent;  // For control and media datagrams, valid until this thread's next send.
  Route last_route;
  size_t sent_count = 0;
  size_t received_count = 0;
};

struct Pair {
  explicit Pair(size_t connection_count) {
    for (size_t index = 0; index < connection_count; ++index) connect();
    dialler.is_queueing = acceptor.is_queueing = connection_count == 0;
  }

  void connect(bool resumes = false) {
    const Route route{SocketAddress::from_ipv4(1, 1), SocketAddress::from_ipv4(2, 2)};
    const size_t connection_count = acceptor.connections.size();
    const uint64_t resumed_count = acceptor.endpoint.get_counters().resumed_handshakes;
    now += Duration{1s} / HandshakeAcceptor::kHandshakesPerSecond;
    dialler.connections.push_back(&dialler.endpoint.dial(now, {"acceptor", {route}}, dialler));
    while (!dialler.queue.empty()) {
      acceptor_time += acceptor.receive_queue(now, dialler);
      // The ticket is the only large control datagram.
      std::erase_if(acceptor.queue, [&](const Buffer& bytes) {
        return !keeps_tickets && DatagramType{bytes[0]} == DatagramType::kControl && bytes.size() > 200;
      });
      dialler.receive_queue(now, acceptor);
    }
    FEEDRELAY_CHECK(acceptor.endpoint.get_counters().resumed_handshakes == resumed_count + (resumes ? 1 : 0));
    FEEDRELAY_CHECK(acceptor.connections.size() == connection_count + 1);
  }

  Side dialler{make_client_identity("dialler")};
  Side acceptor{make_node_identity("acceptor")};
  bool keeps_tickets = false;
  Instant now;
  Duration acceptor_time{};
};

struct Batch {
  Batch() {
    for (Sequence sequence = 0; sequence < kBatchSize; ++sequence) {
      references.push_back(Packet::seal({.sequence = sequence}, Buffer(kPayloadBytes), MediaKey::generate()));
      packets.push_back(references.back().get());
    }
  }
  std::vector<PacketRef> references;
  std::vector<const Packet*> packets;
};

// The time is that of both ends together.
void measure_handshake(benchmark::State& state) {
  Pair pair(0);
  pair.keeps_tickets = state.range(0) != 0;
  pair.connect();
  pair.acceptor_time = 0s;
  const size_t start_bytes = mallinfo2().uordblks;
  for (auto _ : state) pair.connect(pair.keeps_tickets);
  const auto count = static_cast<double>(state.iterations());
  state.counters["acceptor_us"] = to_seconds(pair.acceptor_time) * 1e6 / count;
  state.counters["bytes_per_end"] = static_cast<double>(mallinfo2().uordblks - start_bytes) / count / 2;
}
BENCHMARK(measure_handshake)->ArgName("resumed")->Arg(0)->Arg(1)->Iterations(2000)->Unit(benchmark::kMicrosecond);

// Virtual time of two consecutive handshakes on one path of 40 ms, each with the round trip of its first request.
// Each direction has the loss process of a busy link with 5% loss: the argument is the mean number of datagrams in a
// burst (1: independent loss), and a burst lasts at most 100 ms.
void measure_join_latency(benchmark::State& state) {
  constexpr double kLoss = 0.05;
  const double stay_probability = std::max(kLoss, 1 - 1 / static_cast<double>(state.range(0)));
  const double entry_probability = kLoss * (1 - stay_probability) / (1 - kLoss);
  EndpointPair pair;
  Random random(1);
  std::map<SocketAddress, Instant> burst_end_times;
  pair.network.filter = [&](SentDatagram& sent) {
    const Instant now = pair.network.get_time();
    Instant& burst_end_time = burst_end_times[sent.source];
    const bool is_in_burst = now < burst_end_time;
    const bool is_lost = random.draw_fraction() < (is_in_burst ? stay_probability : entry_probability);
    if (is_lost != is_in_burst) burst_end_time = is_lost ? now + 100ms : now;
    return !is_lost;
  };
  const DialOptions options{.peer_name = "server", .routes = {{.remote = pair.server.host.addresses[0]}}};
  std::vector<double> latencies;
  for (auto _ : state) {
    const Instant start_time = pair.network.get_time();
    // The second handshake is resumed, as with an edge.
    pair.client.restart();
    for (int step = 0; step < 2; ++step) {
      const size_t accepted_count = pair.server.accepted.size();
      pair.client.dial(options);
      pair.network.run_until([&] { return pair.server.accepted.size() > accepted_count; });
      pair.network.run_for(pair.network.one_way_delay);
    }
    latencies.push_back(to_milliseconds(pair.network.get_time() - start_time));
  }
  std::sort(latencies.begin(), latencies.end());
  state.counters["p50_ms"] = latencies[latencies.size() / 2];
  state.counters["p99_ms"] = latencies[latencies.size() * 99 / 100];
}
BENCHMARK(measure_join_latency)->ArgName("burst")->Arg(1)->Arg(2)->Arg(10)->Iterations(2000);

void measure_cookie_reply(benchmark::State& state) {
  Pair pair(1);
  pair.dialler.is_queueing = true;
  send_flight(pair.dialler, {}, {.flight = Flight::kClientHello, .cookie = {1}}, Buffer(200), 1);
  const std::array datagrams{Datagram::from_bytes(pair.dialler.queue.back())};
  pair.acceptor.sent_count = 0;
  for (auto _ : state) pair.acceptor.endpoint.receive(pair.now, {}, datagrams);
  FEEDRELAY_CHECK(std::cmp_equal(pair.acceptor.sent_count, state.iterations()));
}
BENCHMARK(measure_cookie_reply);

void measure_send_media(benchmark::State& state) {
  Pair pair(state.range(0));
  const Batch batch;
  const auto packets = std::span(batch.packets).first(state.range(1));
  while (state.KeepRunningBatch(state.range(0))) {
    for (Connection* connection : pair.acceptor.connections) connection->send_media(0, packets, {});
  }
}
BENCHMARK(measure_send_media)
    ->ArgNames({"connections", "packets"})
    ->Args({1, 1})
    ->Args({1, kBatchSize})
    ->Args({1500, kBatchSize})
    ->Iterations(1'500'000);

void measure_receive_media(benchmark::State& state) {
  Pair pair(1);
  const Batch batch;
  pair.dialler.connections[0]->enable_media_input();
  pair.acceptor.connections[0]->send_media(0, batch.packets, {});
  std::vector<Datagram> datagrams(pair.acceptor.last_sent.begin(), pair.acceptor.last_sent.end());
  for (Datagram& datagram : datagrams) datagram.packet = state.range(0) != 0 ? datagram.packet : nullptr;
  for (auto _ : state) pair.dialler.endpoint.receive(pair.now, pair.acceptor.last_route, datagrams);
  FEEDRELAY_CHECK(pair.dialler.received_count == state.iterations() * kBatchSize);
}
BENCHMARK(measure_receive_media)->ArgName("already_parsed")->Arg(1)->Arg(0);

void measure_message(benchmark::State& state) {
  Pair pair(state.range(0));
  const Buffer message(state.range(1));
  while (state.KeepRunningBatch(state.range(0))) {
    for (Connection* connection : pair.acceptor.connections) {
      connection->send_message(0, message);
      if (state.range(2) != 0)
        pair.dialler.endpoint.receive(pair.now, pair.acceptor.last_route, pair.acceptor.last_sent);
    }
  }
  FEEDRELAY_CHECK(std::cmp_equal(pair.dialler.received_count, state.iterations() * state.range(2)));
}
BENCHMARK(measure_message)
    ->ArgNames({"connections", "bytes", "received"})
    ->ArgsProduct({{1}, {kMaxMessageBytes}, {0, 1}})
    ->ArgsProduct({{1500}, {40}, {0, 1}})
    ->Iterations(300'000);

void measure_idle_poll(benchmark::State& state) {
  Pair pair(1500);
  for (auto _ : state) benchmark::DoNotOptimize(pair.acceptor.endpoint.poll(pair.now));
}
BENCHMARK(measure_idle_poll)->Iterations(10'000'000);

// What an edge and a subscriber pay for a packet.
void measure_packet_parse(benchmark::State& state) {
  const Batch batch;
  PacketList packets;
  std::vector<Block> digests(static_cast<size_t>(state.range(0)));
  while (state.KeepRunningBatch(state.range(0))) {
    for (int64_t index = 0; index < state.range(0); ++index) packets.add_parsed(batch.packets[0]->get_body());
    Packet::collect_digests(packets.get_packets(), digests.data());
    packets.clear();
  }
}
BENCHMARK(measure_packet_parse)->ArgName("run_length")->Arg(1)->Arg(6)->Arg(7)->Arg(16)->Arg(48);

// What only the publisher and the subscriber pay.
void measure_payload_cipher(benchmark::State& state) {
  const MediaKey key = MediaKey::generate();
  Buffer payload(kPayloadBytes);
  Sequence sequence = 0;
  for (auto _ : state) key.apply_keystream(sequence++, payload, payload.data());
}
BENCHMARK(measure_payload_cipher);

}  // namespace
}  // namespace feedrelay
