// Finds how many feeds one gateway or edge can receive with a given number of workers, over loopback and with the whole
// protocol. Its upstream makes the packets itself, in a process of its own. Every packet is decrypted and checked.
// docs/performance.md has results.

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "core/security/authority.h"
#include "core/wire/media_key.h"
#include "core/wire/packet_memory.h"
#include "platform/host_environment.h"
#include "platform/packet_splicer.h"
#include "platform/worker_pool.h"
#include "roles/relay/relay.h"
#include "roles/relay/relay_worker.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

constexpr size_t kPayloadBytes = 1316;
constexpr size_t kPacketsPerFrame = 52;
constexpr Duration kFrameInterval = 20ms;
constexpr DataRate kFeedRate{kPayloadBytes * kPacketsPerFrame * (1s / kFrameInterval)};
constexpr Duration kDelay = 2500ms;
// Longer than the delay, so that packets expire during the measurement.
constexpr Duration kWarmUp = 3s;
// A relay that falls behind exceeds it, long before it misses a slot.
constexpr Duration kMaxLateness = 250ms;
// Making and sending a packet costs more than receiving it, so each worker of the relay has this many upstream threads.
constexpr size_t kSourcesPerWorker = 4;
// The workers of an edge's gateway. No two shards of the edge dial the same one.
constexpr size_t kGatewayWorkerCount = 32;
constexpr size_t kMaxWorkerCount = 16;

struct Options {
  Role role = Role::kGateway;
  std::vector<size_t> worker_counts{1, 2, 4, 8};
  size_t min_feeds_per_worker = 40;
  size_t max_feeds_per_worker = 552;
  size_t step_count = 5;
  double duration_s = 3;
};

std::array<uint8_t, kPayloadBytes> create_payload(Sequence sequence) {
  std::array<uint8_t, kPayloadBytes> payload;
  payload.fill(static_cast<uint8_t>(sequence));
  store_integer(payload.data(), sequence);
  return payload;
}

// One worker of the upstream. Frame i of a feed has the timestamp `start_time` + i * kFrameInterval + its phase.
class SourceWorker final : public Node, private FeedProvider, private WorkerOwner {
 public:
  SourceWorker(size_t index, const Environment& environment, const std::shared_ptr<const NetworkConfig>& config,
               Instant start_time, LoadBoard& loads, ShardBoard& board)
      : environment_(environment), start_time_(start_time), worker_(index, environment, *this, *this, loads, board) {
    worker_.set_config(environment.start_time, config);
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
    worker_.receive(now, route, datagrams);
  }

  Instant poll(Instant now) override {
    Instant deadline = kNever;
    for (Source& source : sources_) {
      while (source.frame_time <= now) add_frame(now, source);
      deadline = std::min(deadline, source.frame_time);
    }
    worker_.measure_input_wait(now);
    return std::min(deadline, worker_.poll(now));
  }

 private:
  struct Source {
    Feed feed;
    Instant frame_time;
    Sequence published_end = 0;
  };

  void add_frame(Instant now, Source& source) {
    const WallTime timestamp{source.frame_time.time_since_epoch() + environment_.get_start_offset()};
    const EpochId epoch = make_epoch_id(source.feed.get_name(), hash_text(source.feed.get_name()));
    const Sequence begin = std::exchange(source.published_end, source.published_end + kPacketsPerFrame);
    // A gateway that is only queried needs no packets.
    for (Sequence sequence = begin; sequence < source.published_end && source.feed.demand.first_slot != kNever;
         ++sequence)
      new_packets_.add_sealed({epoch, sequence, timestamp, true}, create_payload(sequence), key_);
    const uint64_t generation = get_key_generation(timestamp);
    source.feed.merge_epoch(now,
                            {.id = epoch,
                             .published_end = source.published_end,
                             .heartbeat = timestamp,
                             .clock_offset = environment_.get_start_offset(),
                             .keys = {{generation, key_}, {generation + 1, key_}}},
                            true);
    if (!new_packets_.is_empty()) source.feed.insert(now, new_packets_);
    new_packets_.clear();
    // Later repairs would exceed kMaxLateness anyway.
    source.feed.find_epoch(epoch)->discard_before(timestamp - 2 * kMaxLateness);
    source.frame_time += kFrameInterval;
  }

  Feed* open_feed(Instant /*now*/, const std::string& name) override {
    const auto found = std::ranges::find(sources_, name, [](const Source& source) { return source.feed.get_name(); });
    if (found != sources_.end()) return &found->feed;
    const Duration phase{static_cast<int64_t>(hash_text(name) % static_cast<uint64_t>(kFrameInterval.count()))};
    return &sources_.emplace_back(Source{Feed(name, {kDelay, kFeedRate}), start_time_ + phase}).feed;
  }
  void set_demand(Instant /*now*/, Feed& feed, const Demand& demand) override { feed.demand = demand; }
  void close_feed(Instant /*now*/, Feed& /*feed*/) override {}
  void on_peer_added(Instant /*now*/, PeerId /*peer*/, const Identity& /*identity*/) override {}
  void on_peer_removed(Instant /*now*/, PeerId /*peer*/, CloseReason /*reason*/) override {}
  void on_peer_message(Instant /*now*/, PeerId /*peer*/, Bytes /*message*/) override {}
  ConnectionHandler* accept_publisher(Connection& /*connection*/) override { return nullptr; }

  Environment environment_;
  Instant start_time_;
  MediaKey key_;  // The same on every upstream.
  PacketList new_packets_;
  std::deque<Source> sources_;
  RelayWorker worker_;
};

// Counts the packets of `range` that arrive intact within kMaxLateness. A feed passes each packet to its tap once.
class CheckingTap final : public FeedTap {
 public:
  CheckingTap(SequenceRange range, Duration wall_offset) : range_(range), wall_offset_(wall_offset) {}

  void on_packets(Instant now, const std::string& /*feed*/, std::span<const Packet* const> packets,
                  const MediaKey& key) override {
    thread_local const size_t index = thread_count_++;
    std::array<uint8_t, kMaxPayloadBytes> buffer;
    for (const Packet* packet : packets) {
      const PacketHeader& header = packet->get_header();
      const Duration lateness = now.time_since_epoch() + wall_offset_ - header.timestamp.time_since_epoch();
      if (range_.contains(header.sequence) && lateness <= kMaxLateness &&
          std::ranges::equal(packet->decrypt(key, buffer), create_payload(header.sequence)))
        ++counters_.at(index).value;
    }
  }
  void on_epoch_start(const std::string& /*feed*/, EpochId /*epoch*/, Sequence /*first_sequence*/) override {}
  void on_cut(const std::string& /*feed*/, EpochId /*epoch*/, const EpochCut& /*cut*/) override {}

  // After the workers have stopped.
  uint64_t count_packets() const {
    uint64_t count = 0;
    for (const Counter& counter : counters_) count += counter.value;
    return count;
  }

 private:
  struct alignas(64) Counter {
    uint64_t value = 0;
  };

  SequenceRange range_;
  Duration wall_offset_;
  std::atomic<size_t> thread_count_ = 0;
  std::array<Counter, kMaxWorkerCount> counters_;
};

struct CpuUsage {
  Duration total{};
  Duration busiest_thread{};
};

struct Measurement {
  size_t feed_count = 0;
  uint64_t expected_packets = 0;
  uint64_t timely_packets = 0;
  CpuUsage relay;
  CpuUsage sources;  // A step in which one of their threads is saturated says nothing about the relay.
};

// Of the workers of `pools`, from `start_time` on. Sleeps until `duration` after it.
CpuUsage measure_cpu_usage(const std::vector<WorkerPool*>& pools, Instant start_time, Duration duration) {
  const auto read_cpu_times = [&](Instant time) {
    std::this_thread::sleep_for(time - read_monotonic_clock());
    std::vector<std::future<Duration>> cpu_times;
    for (WorkerPool* pool : pools) {
      for (size_t index = 0; index < pool->get_size(); ++index) {
        const auto cpu_time = std::make_shared<std::promise<Duration>>();
        cpu_times.push_back(cpu_time->get_future());
        pool->post(index, [cpu_time](Instant) { cpu_time->set_value(read_thread_cpu_time()); });
      }
    }
    return cpu_times;
  };
  std::vector<std::future<Duration>> start_times = read_cpu_times(start_time);
  std::vector<std::future<Duration>> end_times = read_cpu_times(start_time + duration);
  CpuUsage usage;
  for (size_t index = 0; index < start_times.size(); ++index) {
    const Duration cpu_time = end_times[index].get() - start_times[index].get();
    usage.total += cpu_time;
    usage.busiest_thread = std::max(usage.busiest_thread, cpu_time);
  }
  return usage;
}

std::vector<Environment> create_environments(WorkerPool& pool, const Authority& authority, const std::string& name) {
  const Identity identity{.name = name, .is_node = true, .expiry = read_wall_clock() + 24h};
  const Credentials credentials = Credentials::load(authority.issue(identity).value()).value();
  std::vector<Environment> environments;
  for (size_t index = 0; index < pool.get_size(); ++index) {
    environments.push_back(create_host_environment(pool.get_network(index), credentials));
    pool.get_loop(index).set_batching_interval(kLongDelayBatchingInterval);
  }
  return environments;
}

SocketAddress get_loopback_address() { return SocketAddress::parse("127.0.0.1:0").value(); }

SocketAddress get_address(WorkerPool& pool) { return pool.get_network(0).get_sockets()[0].get_address(); }

// An ingest or a gateway without an input.
struct SourceNode {
  explicit SourceNode(size_t worker_count)
      : pool(WorkerPool::open({get_loopback_address()}, worker_count).value()),
        loads(worker_count),
        board(worker_count) {}

  void start(const std::vector<Environment>& environments, const std::shared_ptr<const NetworkConfig>& config,
             Instant start_time) {
    std::vector<Node*> nodes;
    nodes.reserve(environments.size());
    for (const Environment& environment : environments)
      nodes.push_back(&workers.emplace_back(workers.size(), environment, config, start_time, loads, board));
    pool->start(nodes);
  }

  std::unique_ptr<WorkerPool> pool;
  LoadBoard loads;
  ShardBoard board;
  std::deque<SourceWorker> workers;
};

// One step of the search.
struct Step {
  Role role{};
  size_t worker_count = 0;
  size_t feed_count = 0;
  Instant start_time;
  Duration duration{};
  SocketAddress relay_address;

  size_t count_sources() const { return kSourcesPerWorker * (role == Role::kGateway ? worker_count : 1); }
};

// The sources come first, and the relay last.
std::shared_ptr<const NetworkConfig> create_config(const Step& step,
                                                   const std::vector<SocketAddress>& source_addresses) {
  const bool is_gateway = step.role == Role::kGateway;
  NetworkConfig config{.delay = kDelay};
  for (const SocketAddress& address : source_addresses) {
    const std::string name = fmt::format("source-{}", config.nodes.size());
    config.nodes.push_back(
        {name, is_gateway ? Role::kIngest : Role::kGateway, "region", is_gateway ? name : "", {address}});
  }
  config.nodes.push_back({"relay", step.role, "region", "", {step.relay_address}, {get_loopback_address()}});
  for (size_t index = 0; index < step.feed_count; ++index)
    config.feeds.push_back(
        {fmt::format("feed-{}", index), config.nodes[index % source_addresses.size()].venue, kFeedRate});
  return std::make_shared<const NetworkConfig>(std::move(config));
}

template <class Value>
void send_value(int descriptor, const Value& value) {
  FEEDRELAY_CHECK(send(descriptor, &value, sizeof value, MSG_NOSIGNAL) == sizeof value);
}

// nullopt once the other process has exited.
template <class Value>
std::optional<Value> receive_value(int descriptor) {
  Value value{};
  return recv(descriptor, &value, sizeof value, 0) == sizeof value ? std::optional(value) : std::nullopt;
}

// The sources have a process of their own, and so their own packet memory. It says when it is idle, answers each Step
// with the sources' addresses and then their CpuUsage, and stops them at the next message.
void run_sources(int descriptor, const Authority& authority) {
  while (true) {
    send_value(descriptor, true);
    const std::optional<Step> step = receive_value<Step>(descriptor);
    if (!step) return;
    std::deque<SourceNode> sources;
    std::vector<SocketAddress> addresses;
    while (sources.size() < step->count_sources()) {
      addresses.push_back(
          get_address(*sources.emplace_back(step->role == Role::kGateway ? 1 : kGatewayWorkerCount).pool));
    }
    const auto config = create_config(*step, addresses);
    for (size_t index = 0; index < sources.size(); ++index) {
      sources[index].start(create_environments(*sources[index].pool, authority, config->nodes[index].name), config,
                           step->start_time);
      send_value(descriptor, addresses[index]);
    }
    std::vector<WorkerPool*> pools(sources.size());
    std::ranges::transform(sources, pools.begin(), [](const SourceNode& source) { return source.pool.get(); });
    send_value(descriptor, measure_cpu_usage(pools, step->start_time + kWarmUp, step->duration));
    const bool has_parent = receive_value<bool>(descriptor).has_value();
    for (const SourceNode& source : sources) source.pool->stop();
    if (!has_parent) return;
  }
}

struct SourceProcess {
  int descriptor = -1;
  const Authority& authority;
};

Measurement measure_input(const Options& options, const SourceProcess& sources, size_t worker_count,
                          size_t feed_count) {
  const std::unique_ptr<WorkerPool> pool = WorkerPool::open({get_loopback_address()}, worker_count).value();
  const Instant start_time = read_monotonic_clock() + 1s;
  const Duration duration = from_seconds(options.duration_s);
  const Step step{options.role, worker_count, feed_count, start_time, duration, get_address(*pool)};
  send_value(sources.descriptor, step);
  std::vector<SocketAddress> addresses(step.count_sources());
  for (SocketAddress& address : addresses) address = receive_value<SocketAddress>(sources.descriptor).value();
  const auto config = create_config(step, addresses);
  std::vector<std::string> names(feed_count);
  std::ranges::transform(config->feeds, names.begin(), &FeedConfig::name);

  const std::vector<Environment> environments = create_environments(*pool, sources.authority, "relay");
  const auto count_packets = [](Duration time) {
    return static_cast<uint64_t>(time / kFrameInterval) * kPacketsPerFrame;
  };
  CheckingTap tap({count_packets(kWarmUp), count_packets(kWarmUp + duration)}, environments[0].get_start_offset());
  Relay relay(environments, config, pool.get(), pool->get_dial_addresses());
  std::vector<Node*> nodes;
  nodes.reserve(worker_count);
  for (size_t index = 0; index < worker_count; ++index) nodes.push_back(&relay.get_worker(index));
  pool->post(0, [&](Instant now) { relay.set_tap(now, names, &tap); });
  pool->start(nodes);

  const CpuUsage usage = measure_cpu_usage({pool.get()}, start_time + kWarmUp, duration);
  std::this_thread::sleep_for(kMaxLateness + kFrameInterval);
  pool->stop();
  const CpuUsage source_usage = receive_value<CpuUsage>(sources.descriptor).value();
  send_value(sources.descriptor, true);
  FEEDRELAY_CHECK(receive_value<bool>(sources.descriptor));
  return {feed_count, count_packets(duration) * feed_count, tap.count_packets(), usage, source_usage};
}

// Bisects the range of feed counts. The result has no feeds if every step has failed.
Measurement find_capacity(const Options& options, const SourceProcess& sources, size_t worker_count) {
  size_t low = options.min_feeds_per_worker * worker_count;
  size_t high = options.max_feeds_per_worker * worker_count;
  Measurement best;
  for (size_t step = 0; step < options.step_count; ++step) {
    const Measurement result = measure_input(options, sources, worker_count, (low + high) / 2);
    const bool has_passed = result.timely_packets == result.expected_packets;
    fmt::print(stderr,
               "workers={} feeds={} timely={} expected={} cpu_seconds={:.2f} busiest_worker={:.2f} "
               "source_cpu_seconds={:.2f} busiest_source={:.2f}\n",
               worker_count, result.feed_count, result.timely_packets, result.expected_packets,
               to_seconds(result.relay.total), to_seconds(result.relay.busiest_thread),
               to_seconds(result.sources.total), to_seconds(result.sources.busiest_thread));
    (has_passed ? low : high) = result.feed_count;
    if (has_passed) best = result;
  }
  return best;
}

void run_benchmark(const Options& options) {
  const Authority authority = Authority::generate();
  std::array<int, 2> descriptors{};
  FEEDRELAY_CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, descriptors.data()) == 0);
  const DataRate max_rate =
      kFeedRate * static_cast<double>(std::ranges::max(options.worker_counts) * options.max_feeds_per_worker);
  const pid_t child = fork();
  FEEDRELAY_CHECK(child >= 0);
  close(descriptors[child == 0 ? 0 : 1]);
  if (child == 0) {
    reserve_packet_memory(max_rate, 2 * kMaxLateness);
    return run_sources(descriptors[1], authority);
  }
  if (options.role == Role::kEdge && can_splice_packets()) prevent_packet_page_reuse();
  reserve_packet_memory(max_rate, kDelay);
  FEEDRELAY_CHECK(receive_value<bool>(descriptors[0]));
  for (const size_t worker_count : options.worker_counts) {
    const Measurement best = find_capacity(options, {descriptors[0], authority}, worker_count);
    fmt::print("role={} workers={} feeds={} gbit_per_s={:.1f} packets_checked={} ns_per_packet={:.0f}\n",
               get_role_name(options.role), worker_count, best.feed_count,
               kFeedRate.to_mbps() * static_cast<double>(best.feed_count) / 1000, best.timely_packets,
               to_seconds(best.relay.total) * 1e9 / static_cast<double>(std::max<uint64_t>(best.timely_packets, 1)));
  }
}

}  // namespace
}  // namespace feedrelay

int main(int argument_count, char** arguments) {
  using feedrelay::Role;
  feedrelay::Options options;
  CLI::App program("Finds how many feeds of 27.4 Mbit/s a relay can receive with each worker count.");
  program.add_flag_callback(
      "--edge", [&] { options.role = Role::kEdge; }, "Measure an edge, and not a gateway");
  program.add_option("--workers", options.worker_counts, "Worker counts")
      ->check(CLI::Range(size_t{1}, feedrelay::kMaxWorkerCount));
  program.add_option("--min", options.min_feeds_per_worker, "Lower end of the search, in feeds per worker");
  program.add_option("--max", options.max_feeds_per_worker, "Upper end of the search, in feeds per worker");
  program.add_option("--steps", options.step_count, "Bisection steps")->capture_default_str();
  program.add_option("--seconds", options.duration_s, "Measured time of each step")->capture_default_str();
  CLI11_PARSE(program, argument_count, arguments);
  spdlog::set_level(spdlog::level::err);
  spdlog::cfg::load_env_levels();
  feedrelay::run_benchmark(options);
}
