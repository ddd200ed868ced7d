// The files of an archive or a spool: whatever they contain, it opens or reports an error, and serves only well-formed
// packets.
#include "archive/save/spool.h"
#include "archive/server/archive_store.h"
#include "archive/storage/simulated_disk.h"

namespace feedrelay {
namespace {

constexpr uint8_t kEpochRecordKind = 99;

// The input is a list of file kinds and frame bodies. Most frames get valid checksums, which no fuzzer would find.
std::shared_ptr<SimulatedFileSystem> write_files(Bytes input) {
  const SegmentId segment{1, 0};
  const std::array<std::string, 4> names{segment.get_log_name(), segment.get_index_name(), "manifest", "epochs.v1"};
  std::array<Buffer, 4> files;
  for (MessageReader reader(input); !reader.get_remaining().empty();) {
    uint8_t kind = 0;
    Buffer body;
    reader(kind, body);
    Buffer& file = files[kind == kEpochRecordKind ? 3 : kind % 3];
    const size_t start = file.size();
    const bool is_framed = kind < 100;
    file.resize(start + (is_framed ? kFrameHeaderBytes : 0));
    file.insert(file.end(), body.begin(), body.end());
    if (is_framed) seal_frame(MutableBytes(file).subspan(start), {0, start});
  }
  auto file_system = std::make_shared<SimulatedFileSystem>(1);
  for (size_t index = 0; index < files.size(); ++index) {
    if (!files[index].empty()) file_system->write(names[index], 0, files[index], Durability::kSynced);
  }
  return file_system;
}

void open_and_read(Bytes input) {
  ArchiveStore store(make_simulated_disk(write_files(input)), 1 << 20, 1);
  Instant now;
  const auto run_jobs = [&] {
    for (int step = 0; step < 8; ++step, now += 20ms) {
      store.run_completions(now);
      store.poll(now);
    }
  };
  run_jobs();
  if (!store.is_open()) return FEEDRELAY_CHECK(store.get_open_error().has_value());
  for (const StreamSummary& summary : store.summarize_changes(0)) {
    FEEDRELAY_CHECK(summary.held.get_intersection(summary.knowledge.deleted).is_empty());
    store.get_log().read(summary.stream, kAllSequences, [summary](Instant, const std::vector<PacketRun>& runs) {
      for (const PacketRun& run : runs) {
        for (const PacketRecord record : run)
          FEEDRELAY_CHECK(summary.held.contains(record.sequence) && record.payload.size() <= kMaxPayloadBytes);
      }
    });
  }
  run_jobs();
}

void open_spool(Bytes input) {
  Spool spool("a", make_simulated_disk(write_files(input)), 1 << 20, 1);
  for (Instant now; now < Instant{200ms}; now += 20ms) {
    spool.run_completions(now, WallTime{1'800'000'000s});
    spool.poll(now);
    for (const OfferedEpoch& epoch : spool.describe_epochs(now))
      FEEDRELAY_CHECK(spool.select_unsaved(epoch.epoch, epoch.overdue) == epoch.overdue);
  }
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  feedrelay::open_and_read({data, size});
  feedrelay::open_spool({data, size});
  return 0;
}
