#include "records/record_files.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <iterator>

#include "admin/text_file.h"
#include "runtime/file_descriptor.h"
#include "storage/segment_format.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

constexpr size_t kRecordsPerFrame = 256;
constexpr uint64_t kSalt = 0x3176'7364'726f'6372;  // Identifies version 1 of the format.
// Checkpoints repeat records, so a file is rewritten once it has doubled and grown by this much.
constexpr uint64_t kMinCompactionGain = 4 << 20;

std::string get_file_name(WallTime time) {
  return absl::FormatTime("%Y-%m-%d.records", absl::FromChrono(time), absl::UTCTimeZone());
}

Buffer encode_frames(std::span<const Record> records, uint64_t offset) {
  Buffer bytes;
  for (size_t first = 0; first < records.size(); first += kRecordsPerFrame) {
    const auto part = records.subspan(first, std::min(kRecordsPerFrame, records.size() - first));
    append_frame(bytes, std::vector(part.begin(), part.end()), {kSalt, offset + bytes.size()});
  }
  return bytes;
}

// A crash may have left an incomplete frame, which hides no other.
Result<> merge_file(const fs::path& path, const RecordQuery& query, Ledger& ledger) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return make_file_error("open", path);
  decode_records(Buffer(std::istreambuf_iterator<char>(file), {}), query, ledger);
  return {};
}

}  // namespace

Buffer encode_records(std::span<const Record> records) { return encode_frames(records, 0); }

bool decode_records(Bytes bytes, const RecordQuery& query, Ledger& ledger) {
  bool is_intact = true;
  for (size_t offset = 0; offset < bytes.size();) {
    const std::optional<Bytes> body = find_frame_body(bytes.subspan(offset), {kSalt, offset});
    const auto records = decode_frame_body<std::vector<Record>>(body);
    is_intact &= records.has_value();
    offset += body ? kFrameHeaderBytes + body->size() : 1;
    if (!records) continue;
    for (const Record& record : *records) {
      if (query.matches(record)) ledger.merge(record);
    }
  }
  return is_intact;
}

Result<> RecordFiles::append_records(std::span<const Record> records) {
  std::map<std::string, std::vector<Record>> days;
  for (const Record& record : records) days[get_file_name(record.start)].push_back(record);
  Result<> result = days.empty() ? Result<>{} : create_directory_tree(directory_);
  for (const auto& [name, day] : days) {
    if (result) result = append_to_file(directory_ / name, day);
  }
  return result;
}

Result<> RecordFiles::append_to_file(const fs::path& path, std::span<const Record> records) {
  std::error_code error;
  if (!fs::exists(path, error)) {
    if (Result<> created = create_text_file(path, ""); !created) return created;
  }
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  const off_t size = file.get() < 0 ? -1 : ::lseek(file.get(), 0, SEEK_END);
  if (size < 0) return make_file_error("open", path);
  const Buffer frames = encode_frames(records, static_cast<uint64_t>(size));
  errno = ENOSPC;  // The cause of a short write.
  if (::write(file.get(), frames.data(), frames.size()) != std::ssize(frames) || ::fdatasync(file.get()) != 0)
    return make_file_error("write", path);
  if (static_cast<uint64_t>(size) < 2 * compacted_sizes_[path] + kMinCompactionGain) return {};

  Ledger ledger;
  return merge_file(path, {}, ledger).and_then([&] {
    const Buffer compacted = encode_records(ledger.select_records({}));
    compacted_sizes_[path] = compacted.size();
    return replace_text_file(path, {reinterpret_cast<const char*>(compacted.data()), compacted.size()});
  });
}

Result<std::vector<Record>> RecordFiles::read_records(const RecordQuery& query) const {
  // A record is in the file of its start, and a frozen subscriber's can be long.
  const std::string first_name = get_file_name(query.from - 24h);
  const std::string last_name = get_file_name(query.to + kMaxSilence);
  Ledger ledger;
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error); !error && entry != fs::end(entry); entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (entry->path().extension() != ".records" || name < first_name || name > last_name) continue;
    if (const Result<> merged = merge_file(entry->path(), query, ledger); !merged)
      return tl::unexpected(merged.error());
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return make_error("cannot list {}: {}", directory_.string(), error.message());
  return ledger.select_records(query);
}

}  // namespace feedrelay
