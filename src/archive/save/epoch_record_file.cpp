#include "archive/save/epoch_record_file.h"

#include "archive/protocol/list_file.h"

namespace feedrelay {
namespace {

constexpr const char* kFileName = "epochs.v1";
constexpr const char* kTemporaryFileName = "epochs.new";
constexpr Duration kRetryDelay = 1s;

struct StoredRecord {
  EpochId epoch{};
  EpochRecord record;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, record);
  }
};

Result<EpochRecords> load_records(FileSystem& file_system) {
  const Result<std::vector<StoredRecord>> stored = load_list_file<StoredRecord>(file_system, kFileName);
  if (!stored) return tl::unexpected(stored.error());
  EpochRecords records;
  for (const StoredRecord& entry : *stored) records[entry.epoch] = entry.record;
  return records;
}

Result<> store_records(FileSystem& file_system, const EpochRecords& records) {
  std::vector<StoredRecord> stored;
  for (const auto& [epoch, record] : records) stored.push_back({epoch, record});
  return store_list_file(file_system, kFileName, kTemporaryFileName, stored);
}

}  // namespace

EpochRecordFile::EpochRecordFile(Disk& disk) : disk_(disk) { start_load(); }

void EpochRecordFile::start_load() {
  retry_time_ = kNever;
  disk_.submit(DiskQueue::kWrite, [this](FileSystem& file_system) {
    return [this, loaded = load_records(file_system)](Instant now) {
      if (!loaded) {
        load_error_ = loaded.error();
        retry_time_ = now + kRetryDelay;
        return;
      }
      load_error_.reset();
      is_loaded_ = true;
      records_ = *loaded;
    };
  });
}

Instant EpochRecordFile::poll(Instant now) {
  if (now >= retry_time_) start_load();
  return retry_time_;
}

// Uses the read queue, so that its sync does not delay the packets' writes.
void EpochRecordFile::start_write(Instant now, EpochRecords records) {
  if (!is_loaded_ || !write_state_.is_write_due(now, !write_state_.has_failed() && records != records_)) return;
  write_state_.start_write();
  disk_.submit(DiskQueue::kRead, [this, records = std::move(records)](FileSystem& file_system) {
    return [this, records, result = store_records(file_system, records)](Instant end_time) {
      write_state_.finish_write(end_time, result);
      if (result) records_ = records;
    };
  });
}

}  // namespace feedrelay
