// A SegmentLog on a simulated disk, which tests can crash and restart.
#pragma once

#include <gtest/gtest.h>

#include "archive/storage/segment_log.h"
#include "archive/storage/simulated_disk.h"
#include "tests/support/test_recording.h"

namespace feedrelay {

class TestLog {
 public:
  explicit TestLog(uint64_t seed = 1, Durability durability = Durability::kSynced, uint64_t segment_bytes = 1 << 20)
      : file_system(std::make_shared<SimulatedFileSystem>(seed)),
        options_{segment_bytes, 10ms, durability},
        random_(seed) {
    start();
  }

  void kill() {
    disk_.reset();
    log.reset();
  }
  void start() {
    disk_ = make_simulated_disk(file_system);
    log = std::make_unique<SegmentLog>(*disk_, options_, random_.draw_bits());
    run_for(50ms);
  }
  void restart() {
    kill();
    start();
  }
  void restart_after_power_loss() {
    kill();
    file_system->lose_power();
    start();
  }

  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      disk_->run_completions(now_);
      log->poll(now_);
      disk_->get_deadline(now_);
    }
  }

  bool append(const StreamKey& stream, SequenceRange range) {
    return log->append(stream, 0, make_recorded_run(stream.epoch, range));
  }
  void commit(const StreamKey& stream, SequenceRange range) {
    EXPECT_TRUE(append(stream, range));
    run_for(30ms);
  }
  RangeSet get_held(const StreamKey& stream) const { return log->get_index().get_stream(stream).get_held(); }

  // Checks the order and the contents of what it reads.
  RangeSet read(const StreamKey& stream, SequenceRange range = kAllSequences) {
    RangeSet returned;
    log->read(stream, range, [&](Instant, const std::vector<PacketRun>& runs) {
      for (const PacketRun& run : runs) {
        EXPECT_GE(run.get_range().begin, returned.get_bounds().end);
        returned.add(run.get_range());
        for (const PacketRecord record : run) EXPECT_TRUE(is_recorded_packet_intact(stream.epoch, record));
      }
    });
    run_for(30ms);
    return returned;
  }

  std::vector<FileInfo> list_files(std::string_view suffix) const {
    std::vector<FileInfo> files = file_system->list_files().value();
    std::erase_if(files, [&](const FileInfo& file) { return !file.name.ends_with(suffix); });
    return files;
  }
  void edit_file(const FileInfo& file, const std::function<void(Buffer&)>& edit) {
    Buffer bytes = file_system->read(file.name, {0, file.size}).value();
    edit(bytes);
    ASSERT_TRUE(file_system->truncate(file.name, 0) && file_system->write(file.name, 0, bytes, Durability::kSynced));
  }

  std::shared_ptr<SimulatedFileSystem> file_system;
  std::unique_ptr<SegmentLog> log;

 private:
  const LogOptions options_;
  Random random_;
  std::unique_ptr<Disk> disk_;
  Instant now_;
};

}  // namespace feedrelay
