// The frames and messages of the bulk protocol: no sequence of them crashes an archive's session or a listing.
#include "archive/replay/listing.h"
#include "archive/server/archive_session.h"
#include "archive/storage/simulated_disk.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_recording.h"

namespace feedrelay {
namespace {

class SilentConnection final : public Connection, public Network {
 public:
  explicit SilentConnection(const Credentials& credentials) : environment_(make_environment(*this, credentials)) {}

  const Environment& get_environment() const override { return environment_; }
  bool is_established() const override { return true; }
  const Identity& get_peer() const override {
    return environment_.credentials.get_identity();
  }  // May request anything.
  const Route* find_route(size_t) const override { return nullptr; }
  void send_messages(size_t, std::span<const Bytes> messages) override {
    for (const Bytes message : messages) FEEDRELAY_CHECK(!message.empty() && message.size() <= kMaxMessageBytes);
  }
  void send_media(size_t, std::span<const Packet* const>, Bytes) override {}
  void enable_media_input() override {}
  void close(CloseReason) override {}
  void send(const Route&, std::span<const Datagram>) override {}

 private:
  Environment environment_;
};

void check_listing(Bytes message) {
  const std::optional<ListReply> reply = decode_message<ListReply>(message);
  if (!reply) return;
  const Selection selection{.feed = "a", .from = WallTime{1ns}, .to = WallTime{100ns}};
  for (const RecordedEpoch& epoch : compute_listing(selection, {{"archive", *reply}}).epochs)
    FEEDRELAY_CHECK(!epoch.range.is_empty());
}

void run_steps(Bytes input) {
  static const Credentials kCredentials = issue_credentials(make_node_identity("archive"));
  static const auto kConfig = std::make_shared<const NetworkConfig>(
      NetworkConfig{.nodes = {{"archive", Role::kArchive}}, .feeds = {{"a", "venue", DataRate::from_mbps(1)}}});
  SilentConnection connection(kCredentials);
  Endpoint endpoint(connection.get_environment());
  std::unique_ptr<Disk> disk = make_simulated_disk(std::make_shared<SimulatedFileSystem>(1));
  ReplayEmbargo embargo(*disk);
  embargo.set_delay({}, kConfig->delay);
  ArchiveStore store(std::move(disk), 1 << 20, 1);
  Instant now;
  // Once the store is open, poll may return kNever.
  for (store.run_completions(now); !store.is_open(); store.run_completions(now)) now = store.poll(now);
  store.store_packets({"a", EpochId{1}}, make_recorded_run(EpochId{1}, {0, 5}));
  BackfillLedger ledger;
  const LiveRecorder recorder;
  ReplicaSet replicas(kCredentials, endpoint, store, ledger, embargo, recorder);
  replicas.set_config(now, *kConfig);
  ledger.quotas.set_feeds(kConfig->feeds);
  const DiskIds disk_ids{1};
  SessionContext context{
      store, ledger, replicas, kConfig, connection.get_environment(), disk_ids, embargo, [](const StreamKey&) {
        return std::nullopt;
      }};
  ArchiveSession session(now, connection, context);

  uint64_t message_id = 0;
  for (MessageReader reader(input); !reader.get_remaining().empty() && session.get_channel().is_open();) {
    uint8_t control = 0;
    Buffer bytes;
    reader(control, bytes);
    if (bytes.empty() || bytes.size() > BulkFrame::kFragmentBytes) continue;
    check_listing(bytes);
    std::array<uint8_t, kMaxMessageBytes> buffer;
    const BulkFrame frame{
        .message_id = message_id++, .message_size = static_cast<uint32_t>(bytes.size()), .fragment = bytes};
    session.get_channel().on_message(now, control / 2 % kMaxPaths,
                                     control % 2 == 0 ? frame.encode(buffer.data()) : Bytes(bytes));
    now += control * 1ms;
    store.run_completions(now);
    session.poll(now);
    store.poll(now);
  }
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  feedrelay::run_steps({data, size});
  return 0;
}
