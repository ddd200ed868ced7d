#include "archive/epoch_record_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/segment_format.h"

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

// Fails only on an I/O error. Damage costs the records, and must not keep the packets from being saved.
Result<EpochRecords> load_records(FileSystem& file_system) {
  const Result<std::vector<FileInfo>> files = file_system.list_files();
  if (!files) return tl::unexpected(files.error());
  const auto file = std::ranges::find(*files, kFileName, &FileInfo::name);
  if (file == files->end()) return EpochRecords{};
  const Result<Buffer> bytes = file_system.read(kFileName, {0, file->size});
  if (!bytes) return tl::unexpected(bytes.error());
  const auto stored = decode_frame_body<std::vector<StoredRecord>>(find_frame_body(*bytes, {}));
  if (!stored) {
    spdlog::error("the spool's epoch records are lost: the checksum of {} is wrong", kFileName);
    return EpochRecords{};
  }
  EpochRecords records;
  for (const StoredRecord& entry : *stored) records[entry.epoch] = entry.record;
  return records;
}

Result<> store_records(FileSystem& file_system, const EpochRecords& records) {
  if (records.empty()) return file_system.remove(kFileName);
  std::vector<StoredRecord> stored;
  for (const auto& [epoch, record] : records) stored.push_back({epoch, record});
  Buffer bytes;
  append_frame(bytes, stored, {});
  return replace_file(file_system, kFileName, kTemporaryFileName, bytes);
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
      is_loaded_ = is_idle_ = true;
      records_ = *loaded;
    };
  });
}

Instant EpochRecordFile::poll(Instant now) {
  if (now >= retry_time_) start_load();
  return retry_time_;
}

// Uses the read queue, so that its sync does not delay the packets' writes. The log reports a failing disk.
void EpochRecordFile::start_write(EpochRecords records) {
  if (!is_idle_ || records == records_) return;
  is_idle_ = false;
  disk_.submit(DiskQueue::kRead, [this, records = std::move(records)](FileSystem& file_system) {
    store_records(file_system, records);
    return [this, records](Instant /*now*/) {
      is_idle_ = true;
      records_ = records;
    };
  });
}

}  // namespace feedrelay
