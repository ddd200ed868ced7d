// An archive's replies: no change to them crashes a saver, a replay, a deletion or another archive.
#include <spdlog/spdlog.h>

#include "archive/deletion/deletion.h"
#include "archive/replay/replay.h"
#include "archive/save/saver.h"
#include "archive/server/archive.h"
#include "archive/storage/simulated_disk.h"
#include "core/security/revocation_list.h"
#include "tests/support/tampering_proxy.h"
#include "tests/support/test_recording.h"
#include "tests/support/test_tap.h"

namespace feedrelay {
namespace {

struct OrderCheck final : ReplayListener {
  void on_packet(Instant /*now*/, const PacketHeader& header, Bytes /*payload*/) override {
    FEEDRELAY_CHECK(std::exchange(next_sequences[header.epoch], header.sequence + 1) <= header.sequence);
  }
  void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange range) override { FEEDRELAY_CHECK(!range.is_empty()); }
  void on_finished(Instant /*now*/, const ReplayResult& result) override {
    FEEDRELAY_CHECK(result.problems.empty() == (result.outcome == ReplayOutcome::kComplete));
  }

  std::map<EpochId, Sequence> next_sequences;
};

enum class Dialler : uint8_t { kSaver, kReplay, kDeletion, kArchive, kMaxValue = kArchive };

std::unique_ptr<Disk> make_disk() { return make_simulated_disk(std::make_shared<SimulatedFileSystem>(1)); }

template <class Function>
void for_each_packet(EpochId epoch, const Function& function) {
  const PacketRun run = make_recorded_run(epoch, {0, 3});
  for (const PacketRecord record : run)
    function(PacketHeader{epoch, record.sequence, record.timestamp, record.is_keyframe}, record.payload.first(1));
}

void run_network(FuzzedDataProvider& input) {
  static const Credentials kArchive = issue_credentials(make_node_identity("archive"));
  static const Credentials kPeer = issue_credentials(make_node_identity("peer"));
  static const Credentials kClient = issue_credentials(make_client_identity("client"));
  const auto dialler = input.ConsumeEnum<Dialler>();
  const Credentials& credentials = dialler == Dialler::kArchive ? kPeer : kClient;
  const auto config = std::make_shared<NetworkConfig>(NetworkConfig{
      .nodes = {{.name = "archive", .role = Role::kArchive, .bulk_addresses = {TamperingProxy::get_address()}}},
      .feeds = {{"feed", "venue", DataRate::from_mbps(1)}}});
  config->delay = 100ms;
  if (dialler == Dialler::kArchive)
    config->nodes.push_back({.name = "peer", .role = Role::kArchive, .bulk_addresses = {make_test_address(2)}});
  const std::vector<NodeContact> contacts{{"archive", {TamperingProxy::get_address()}}};
  const ArchiveOptions options{[](Instant, const std::vector<std::string>&) {}};

  TestNetwork network;
  network.one_way_delay = 2ms;
  const TamperingProxy proxy(network, input, credentials, kArchive, make_test_address(1));
  TestNetwork::Host& archive_host = network.add_host({make_test_address(1)});
  Archive archive(make_environment(archive_host, kArchive), config, options, make_disk());
  archive_host.node = &archive;
  network.run_for(100ms);
  for (const EpochId epoch : {EpochId{1}, EpochId{2}}) {
    for_each_packet(epoch, [&](const PacketHeader& header, Bytes payload) {
      send_to_tap(archive.get_tap(), "feed", header, payload);
    });
  }
  network.run_for(500ms);

  TestNetwork::Host& host = network.add_host({make_test_address(2)});
  const Environment environment = make_environment(host, credentials);
  Selection selection{.feed = "feed"};
  if (input.ConsumeBool()) selection.from = get_recorded_timestamp(1);
  OrderCheck order_check;
  std::unique_ptr<Node> node;
  if (dialler == Dialler::kSaver) {
    auto saver = std::make_unique<Saver>(
        environment, SaverOptions{"feed", contacts, 1 << 20, [](Instant, EpochId, SequenceRange) {}}, make_disk());
    for_each_packet(EpochId{3}, [&](const PacketHeader& header, Bytes payload) {
      saver->add_packet(network.get_time(), header, payload);
    });
    // The saver offers nothing until a second node has sent its revocations.
    credentials.get_revocations().add_source("ingest");
    node = std::move(saver);
  } else if (dialler == Dialler::kReplay) {
    node = std::make_unique<ReplayClient>(environment, ReplayOptions{selection, contacts}, order_check);
  } else if (dialler == Dialler::kDeletion) {
    node = std::make_unique<DeletionClient>(environment, get_test_authority(), DeletionOptions{selection, contacts});
  } else {
    node = std::make_unique<Archive>(environment, config, options, make_disk());
  }
  host.node = node.get();
  network.run_for(4s);
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  feedrelay::run_network(input);
  return 0;
}
