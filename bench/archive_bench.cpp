// Measures an archive on a real disk: write speed, restart time and memory, and replay speed over loopback.
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "archive/protocol/heap_tuning.h"
#include "archive/replay/replay.h"
#include "archive/save/directories.h"
#include "archive/server/archive.h"
#include "archive/server/archive_store.h"
#include "archive/storage/posix_file_system.h"
#include "core/security/authority.h"
#include "platform/host_environment.h"
#include "platform/udp_network.h"

namespace feedrelay {
namespace {

constexpr size_t kPayloadBytes = 1316;
constexpr DataRate kFeedRate = DataRate::from_mbps(27.5);
constexpr uint64_t kPacketsPerCommit = 261;  // 100 ms of a feed.

struct BenchOptions {
  std::string directory;
  double gigabytes = 1;
  size_t feed_count = 64;
  size_t replay_count = 1;
  double round_trip_ms = 0;
  double loss_percent = 0;

  uint64_t count_feed_packets() const {
    return static_cast<uint64_t>(gigabytes * 1e9) / kPayloadBytes / feed_count / kPacketsPerCommit * kPacketsPerCommit;
  }
};

std::string get_feed_name(size_t index) { return fmt::format("feed-{}", index); }

// Each packet is a different window of the same random bytes, which is cheap to check.
Bytes get_payload(size_t feed_index, Sequence sequence) {
  static const Buffer pool = [] {
    Buffer bytes(65536 + kPayloadBytes);
    Random random(1);
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.draw_bits());
    return bytes;
  }();
  return Bytes(pool).subspan(mix_bits(sequence * 1000 + feed_index) % 65536, kPayloadBytes);
}

double measure_seconds(Instant start_time) { return to_seconds(read_monotonic_clock() - start_time); }

// Leaves the last segment without an index, as a crash does.
void fill_archive(const BenchOptions& options) {
  ArchiveStore store(open_archive_disk(options.directory).value(), ArchiveOptions{}.segment_bytes, 1);
  const auto wait_until = [&](const std::function<bool()>& condition) {
    for (; !condition(); std::this_thread::sleep_for(200us)) {
      store.run_completions(read_monotonic_clock());
      store.poll(read_monotonic_clock());
      FEEDRELAY_CHECK(!store.get_open_error() && !store.get_log().get_write_error());
    }
  };
  wait_until([&] { return store.is_open(); });
  const Instant start_time = read_monotonic_clock();
  for (Sequence first = 0; first < options.count_feed_packets(); first += kPacketsPerCommit) {
    for (size_t feed = 0; feed < options.feed_count; ++feed) {
      PacketRun run;
      for (Sequence sequence = first; sequence < first + kPacketsPerCommit; ++sequence) {
        run.append({sequence, WallTime{kFeedRate.get_duration(static_cast<double>(sequence * kPayloadBytes))},
                    sequence == first, get_payload(feed, sequence)});
      }
      FEEDRELAY_CHECK(store.store_packets({get_feed_name(feed), EpochId{1}}, run));
    }
    wait_until([&] { return store.get_log().get_pending_bytes() < (size_t{128} << 20); });
  }
  wait_until([&] { return store.get_log().is_idle(); });
  fmt::print("write: {:.0f} MB/s in {} commits\n", 1e3 * options.gigabytes / measure_seconds(start_time),
             store.get_log().get_counters().commits);
}

void measure_disk_reads(const BenchOptions& options) {
  constexpr uint64_t kReadBytes = 4 << 20;
  const auto file_system = open_posix_file_system(options.directory, PageCache::kBypass).value();
  const std::vector<FileInfo> files = file_system->list_files().value();
  const Instant start_time = read_monotonic_clock();
  double byte_count = 0;
  for (const FileInfo& file : files) {
    for (uint64_t offset = 0; offset < file.size && byte_count < 2e9; offset += kReadBytes) {
      byte_count += static_cast<double>(file_system->read(file.name, {offset, kReadBytes}).value().size());
    }
  }
  fmt::print("sequential read: {:.0f} MB/s\n", byte_count / 1e6 / measure_seconds(start_time));
}

// One end of a path: a loopback socket that delays and drops what it sends.
class PathEnd final : public Network {
 public:
  PathEnd(const BenchOptions& options, EventLoop& loop)
      : socket(UdpNetwork::open({SocketAddress::parse("127.0.0.1:0").value()}).value()),
        delay_(from_milliseconds(options.round_trip_ms / 2)),
        loss_fraction_(options.loss_percent / 100),
        timer_(loop, [this](Instant now) { return send_due_batches(now); }) {}

  void send(const Route& route, std::span<const Datagram> datagrams) override {
    if (delay_ == 0s && loss_fraction_ == 0) return socket->send(route, datagrams);
    Batch& batch = batches_.emplace_back(Batch{read_monotonic_clock() + delay_, route});
    for (const Datagram& datagram : datagrams) {
      if (random_.draw_fraction() < loss_fraction_) continue;
      Buffer& bytes = batch.datagrams.emplace_back(datagram.get_size());
      std::ranges::copy(datagram.body, bytes.begin());
      std::copy_n(datagram.tag, bytes.size() - datagram.body.size(), bytes.data() + datagram.body.size());
    }
    timer_.set_deadline(batches_.front().send_time);
  }

  const std::unique_ptr<UdpNetwork> socket;

 private:
  struct Batch {
    Instant send_time;
    Route route;
    std::vector<Buffer> datagrams;
  };

  Instant send_due_batches(Instant now) {
    for (; !batches_.empty() && batches_.front().send_time <= now; batches_.pop_front()) {
      std::vector<Datagram> datagrams;
      for (const Buffer& bytes : batches_.front().datagrams) datagrams.push_back(Datagram::from_bytes(bytes));
      socket->send(batches_.front().route, datagrams);
    }
    return batches_.empty() ? kNever : batches_.front().send_time;
  }

  const Duration delay_;
  const double loss_fraction_;
  Random random_{Random::draw_system_seed()};
  std::deque<Batch> batches_;
  Timer timer_;
};

struct CheckedReplay final : ReplayListener {
  void on_packet(Instant, const PacketHeader& header, Bytes payload) override {
    FEEDRELAY_CHECK(header.sequence == packet_count++ && payload.size() == kPayloadBytes &&
                    std::memcmp(payload.data(), get_payload(feed_index, header.sequence).data(), kPayloadBytes) == 0);
  }
  void on_gap(Instant, EpochId, SequenceRange) override {}
  void on_finished(Instant, const ReplayResult& result) override {
    FEEDRELAY_CHECK(result.outcome == ReplayOutcome::kComplete);
    loop.stop();
  }

  EventLoop loop;
  size_t feed_index = 0;
  uint64_t packet_count = 0;
};

void replay_feed(const BenchOptions& options, size_t feed_index, const Credentials& credentials,
                 const NodeContact& archive) {
  CheckedReplay replay;
  replay.feed_index = feed_index;
  PathEnd path(options, replay.loop);
  ReplayClient client(create_host_environment(path, credentials), {Selection{get_feed_name(feed_index)}, {archive}},
                      replay);
  const HostedNode hosted(replay.loop, *path.socket, client);
  replay.loop.run();
  FEEDRELAY_CHECK(replay.packet_count == options.count_feed_packets());
}

void measure_restart_and_replay(const BenchOptions& options) {
  const Authority authority = Authority::generate();
  const Identity identity{.name = "archive", .is_node = true, .expiry = read_wall_clock() + 24h};
  const Credentials credentials = Credentials::load(authority.issue(identity).value()).value();
  EventLoop loop;
  PathEnd path(options, loop);
  const NodeContact contact{identity.name, {path.socket->get_sockets()[0].get_address()}};
  auto config = std::make_shared<NetworkConfig>();
  config->nodes = {{.name = contact.name, .role = Role::kArchive, .bulk_addresses = contact.addresses}};

  const Instant restart_time = read_monotonic_clock();
  Archive archive(create_host_environment(path, credentials), config, {}, open_archive_disk(options.directory).value());
  const HostedNode hosted(loop, *path.socket, archive);
  while (!archive.get_status({}).is_open) loop.run_once();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("restart: {:.3f} s, peak memory {} MiB, {} index entries\n", measure_seconds(restart_time),
             usage.ru_maxrss / 1024, archive.get_status({}).index_entries);

  std::thread server([&] { loop.run(); });
  const Instant start_time = read_monotonic_clock();
  std::vector<std::thread> clients(options.replay_count);
  for (size_t index = 0; index < clients.size(); ++index) {
    clients[index] =
        std::thread([&, index] { replay_feed(options, index % options.feed_count, credentials, contact); });
  }
  for (std::thread& client : clients) client.join();
  const uint64_t packet_count = options.count_feed_packets() * options.replay_count;
  const DataRate rate{static_cast<double>(packet_count * kPayloadBytes) / measure_seconds(start_time)};
  fmt::print("replay, handshake included: {:.0f} MB/s, {:.1f} times real time; {} packets checked\n",
             rate.bytes_per_second / 1e6, rate / kFeedRate, packet_count);
  loop.stop();
  server.join();
}

}  // namespace
}  // namespace feedrelay

int main(int argument_count, char** arguments) {
  feedrelay::BenchOptions options;
  CLI::App app("Fills a new archive, restarts it, replays from it and removes it");
  app.add_option("DIRECTORY", options.directory, "On the disk to measure")->required()->check(CLI::NonexistentPath);
  app.add_option("--gigabytes", options.gigabytes)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--feeds", options.feed_count)->check(CLI::Range(1, 256))->capture_default_str();
  app.add_option("--replays", options.replay_count, "Concurrent, of one feed each")->capture_default_str();
  app.add_option("--rtt-ms", options.round_trip_ms)->capture_default_str();
  app.add_option("--loss-percent", options.loss_percent, "In each direction")->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  feedrelay::retain_freed_buffers();

  // In another process, so that this one's peak memory is that of a restart.
  if (fork() == 0) {
    feedrelay::fill_archive(options);
    feedrelay::measure_disk_reads(options);
    return 0;
  }
  int status = 0;
  wait(&status);
  if (status == 0) feedrelay::measure_restart_and_replay(options);
  std::filesystem::remove_all(options.directory);
  return status == 0 ? 0 : 1;
}
