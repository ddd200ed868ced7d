#include "tests/archive/test_cluster.h"

#include <spdlog/spdlog.h>

#include "tests/support/test_tap.h"

namespace feedrelay {

void ReplayRecord::on_listing(Instant /*now*/, const Listing& new_listing) { listing = new_listing; }

Instant ReplayRecord::get_ready_time(Instant now, const PacketHeader& /*header*/) {
  return std::max(now, packet_time + packet_interval);
}

void ReplayRecord::check_order(EpochId epoch, Sequence sequence) {
  if (epoch_order.empty() || epoch_order.back() != epoch) epoch_order.push_back(epoch);
  EXPECT_EQ(std::ranges::count(epoch_order, epoch), 1);
  for (const EpochRanges* ranges : {&packets, &gaps}) {
    if (ranges->contains(epoch)) {
      EXPECT_GE(sequence, ranges->at(epoch).get_bounds().end);
    }
  }
}

void ReplayRecord::on_packet(Instant now, const PacketHeader& header, Bytes payload) {
  check_order(header.epoch, header.sequence);
  EXPECT_TRUE(
      is_recorded_packet_intact(header.epoch, {header.sequence, header.timestamp, header.is_keyframe, payload}));
  packets[header.epoch].add(SequenceRange{header.sequence, header.sequence + 1});
  packet_time = now;
  if (on_each_packet) on_each_packet(header);
}

void ReplayRecord::on_gap(Instant /*now*/, EpochId epoch, SequenceRange range) {
  if (has_ordered_gaps) check_order(epoch, range.begin);
  gaps[epoch].add(range);
}

void ReplayRecord::on_finished(Instant /*now*/, const ReplayResult& new_result) {
  result = new_result;
  EXPECT_TRUE(gaps.empty() || !is_complete());
}

TestCluster::TestCluster(size_t archive_count, uint64_t seed)
    : random(seed),
      spool(std::make_shared<SimulatedFileSystem>(seed)),
      publisher_host_(network.add_host({make_test_address(100)})),
      client_host_(network.add_host({make_test_address(101)})) {
  spdlog::set_level(spdlog::level::off);
  network.one_way_delay = 75ms;
  network.filter = [this](const SentDatagram& datagram) { return filter_datagram(datagram); };
  config->feeds = {{kFeed, "venue", DataRate::from_mbps(2)}};
  for (size_t index = 0; index < archive_count; ++index) {
    const std::string name = fmt::format("archive-{}", index);
    const std::vector addresses{make_test_address(index, 1), make_test_address(index, 2)};
    config->nodes.push_back(
        {.name = name, .role = Role::kArchive, .region = std::to_string(index % 3), .bulk_addresses = addresses});
    contacts_.push_back({name, addresses});
    archives.push_back({&network.add_host(addresses), issue_credentials(make_node_identity(name)),
                        std::make_shared<SimulatedFileSystem>(random.draw_bits())});
  }
  for (size_t index = 0; index < archive_count; ++index) start_archive(index);
  run_for(100ms);
}

bool TestCluster::filter_datagram(const SentDatagram& datagram) {
  network.history.clear();
  sent_bytes += datagram.bytes.size();
  const auto touches = [&](const TestNetwork::Host& host) {
    return host.addresses[0].ip == datagram.source.ip || host.addresses[0].ip == datagram.destination.ip;
  };
  const auto cuts = [&](const ArchiveHost& archive) { return archive.is_cut_off && touches(*archive.host); };
  const auto touches_archive = [&](size_t index) { return touches(*archives[index].host); };
  return !(touches(client_host_) && std::ranges::any_of(archives_hidden_from_client, touches_archive)) &&
         !(touches(publisher_host_) && std::ranges::any_of(archives_hidden_from_publisher, touches_archive)) &&
         !(is_publisher_cut_off && touches(publisher_host_)) && std::ranges::none_of(archives, cuts) &&
         random.draw_fraction() >= loss_fraction;
}

Environment TestCluster::make_host_environment(TestNetwork::Host& host, const Credentials& credentials) {
  return make_environment(host, credentials, random.draw_bits());
}

void TestCluster::start_archive(size_t index) {
  ArchiveHost& host = archives[index];
  const ArchiveOptions options{
      [&host](Instant, const std::vector<std::string>& feeds) { host.is_recording = !feeds.empty(); }, 400'000,
      ArchiveOptions{}.scrub_rate, max_epochs_per_feed, host.disk_ids};
  Environment environment = make_host_environment(*host.host, host.credentials);
  environment.read_host_clock = [this, &host, offset = environment.get_start_offset()] {
    if (archive_time) return HostClock{archive_time->time_since_epoch() - network.get_time().time_since_epoch()};
    return HostClock{offset + host.clock_error};
  };
  environment.start_wall_time += host.clock_error;
  host.archive = std::make_unique<Archive>(environment, config, options, make_simulated_disk(host.file_system));
  host.host->node = host.archive.get();
}

void TestCluster::kill_archive(size_t index, bool loses_power) {
  ArchiveHost& host = archives[index];
  host.host->node = nullptr;
  host.is_recording = false;
  host.archive.reset();
  if (loses_power) host.file_system->lose_power();
}

void TestCluster::wipe_archive(size_t index) {
  kill_archive(index);
  archives[index].file_system = std::make_shared<SimulatedFileSystem>(random.draw_bits());
}

void TestCluster::restore_archive(size_t index, const SimulatedFileSystem& disk) {
  auto copy = std::make_shared<SimulatedFileSystem>(disk);
  kill_archive(index);
  archives[index].file_system = std::move(copy);
  start_archive(index);
}

void TestCluster::start_publisher(const Grant& grant, uint64_t max_spool_bytes) {
  // Descending, so that ordering by ID instead of by time fails the tests.
  epoch = EpochId{1000 - published.size()};
  published[epoch];
  const auto on_saved = [this](Instant, EpochId saved_epoch, SequenceRange range) {
    EXPECT_TRUE(RangeSet{range}.get_difference(published[saved_epoch]).is_empty());
    EXPECT_TRUE(saved_epoch != epoch || RangeSet{range}.get_intersection(saved[saved_epoch]).is_empty());
    saved[saved_epoch].add(range);
  };
  saver = std::make_unique<Saver>(
      make_host_environment(publisher_host_, issue_credentials(make_client_identity("venue", grant))),
      SaverOptions{.feed = kFeed,
                   .archives = contacts_,
                   .max_spool_bytes = max_spool_bytes,
                   .on_saved = on_saved,
                   .read_spool_disk_ids = read_spool_disk_ids},
      make_simulated_disk(spool));
  publisher_host_.node = saver.get();
}

void TestCluster::kill_publisher() {
  publisher_host_.node = nullptr;
  saver.reset();
}

void TestCluster::publish_packet() {
  const Sequence sequence = next_sequence_++;
  const PacketRun run = make_recorded_run(epoch, {sequence, sequence + 1});
  const PacketRecord record = *run.begin();
  const PacketHeader header{epoch, sequence, record.timestamp, record.is_keyframe};
  published[epoch].add(run.get_range());
  saver->add_packet(network.get_time(), header, record.payload);
  for (ArchiveHost& host : archives) {
    const bool is_reachable = host.has_live_path && !host.is_cut_off && !is_publisher_cut_off;
    if (!host.is_recording || !is_reachable || random.draw_fraction() < live_loss_fraction) continue;
    send_to_tap(host.archive->get_tap(), kFeed, header, record.payload);
  }
}

void TestCluster::publish_for(Duration duration) {
  for (; duration > 0s; duration -= kRecordingPacketInterval) {
    if (saver != nullptr) publish_packet();
    run_for(kRecordingPacketInterval);
  }
}

void TestCluster::run_for(Duration duration) { network.run_for(duration); }

bool TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  return network.run_until(condition, timeout);
}

bool TestCluster::wait_until_saved(Duration timeout) {
  return run_until([this] { return saver->is_drained(); }, timeout);
}

void TestCluster::replay(ReplayRecord& record, ReplayOptions options, const Grant& grant) {
  run_replay(
      record, [&] { return record.result.has_value(); }, std::move(options), grant);
}

void TestCluster::run_replay(ReplayListener& listener, const std::function<bool()>& is_finished, ReplayOptions options,
                             const Grant& grant, Duration clock_error) {
  if (options.selection.feed.empty() && !options.is_listing_only) options.selection.feed = kFeed;
  if (options.archives.empty()) options.archives = contacts_;
  Environment environment =
      make_host_environment(client_host_, issue_credentials(make_client_identity("holder", grant)));
  environment.start_wall_time += clock_error;
  ReplayClient client(environment, options, listener);
  client_host_.node = &client;
  EXPECT_TRUE(run_until(is_finished, 10min));
  client_host_.node = nullptr;
}

ReplayRecord TestCluster::replay(const Selection& selection) {
  ReplayRecord record;
  replay(record, {selection});
  return record;
}

std::shared_ptr<ReplayFollower> TestCluster::start_follower(FollowListener& listener, Selection selection,
                                                            Duration distance) {
  const Credentials credentials = issue_credentials(make_client_identity("holder", {{}, {}, {"*"}}));
  const auto follower = std::make_shared<ReplayFollower>(make_host_environment(client_host_, credentials),
                                                         ReplayOptions{std::move(selection), contacts_},
                                                         FollowOptions{distance}, listener);
  client_host_.node = follower.get();
  return {follower.get(), [this, follower](ReplayFollower*) { client_host_.node = nullptr; }};
}

DeletionResult TestCluster::delete_packets(const Selection& selection, const Authority& authority,
                                           const Identity& identity, std::optional<Duration> min_age) {
  return run_deletion({.selection = selection, .min_age = min_age}, authority, identity);
}

DeletionResult TestCluster::run_deletion(DeletionOptions options, const Authority& authority,
                                         const Identity& identity) {
  options.archives = contacts_;
  Environment environment = make_host_environment(client_host_, issue_credentials(identity));
  environment.start_wall_time += operator_clock_error;
  DeletionClient client(environment, authority, options);
  client_host_.node = &client;
  EXPECT_TRUE(run_until([&] { return client.get_result().has_value(); }, 1min));
  client_host_.node = nullptr;
  return client.get_result().value();
}

bool has_alarm(const std::vector<Alarm>& alarms, std::string_view name) {
  return std::ranges::count(alarms, name, &Alarm::name) > 0;
}

}  // namespace feedrelay
