#include "operations/records/record_files.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <unistd.h>

#include "operations/admin/text_file.h"
#include "platform/file_descriptor.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFileNameFormat = "%Y-%m-%d.records";
constexpr size_t kMaxUnwrittenCountPerFile = 250'000;
// Checkpoints repeat records, so a file is rewritten once it has doubled and grown by this much.
constexpr uint64_t kMinCompactionGain = 4 << 20;
constexpr uint64_t kMinActivityCompactionGain = 64 << 10;

// An activity without a subject for each period of `day` that the damaged parts of the file at `path` may have had.
std::vector<Record> describe_damage(const fs::path& path, WallTime day) {
  std::vector<std::pair<WallTime, WallTime>> periods{{WallTime{}, WallTime::max()}};
  if (const Result<std::string> text = read_text_file(path))
    periods = find_damaged_periods({reinterpret_cast<const uint8_t*>(text->data()), text->size()});
  std::vector<Record> records;
  for (const auto& [start, end] : periods) {
    Record& record = records.emplace_back();
    record.series.id = static_cast<uint64_t>(start.time_since_epoch() / 1ns);
    record.event = EventKind::kRegionActive;
    record.start = std::clamp(start, day, day + 24h);
    record.duration = std::clamp(end, day, day + 24h) - record.start;
  }
  return records;
}

}  // namespace

std::string format_record_file_name(WallTime time) {
  return absl::FormatTime(kFileNameFormat, absl::FromChrono(time), absl::UTCTimeZone());
}

std::optional<WallTime> parse_record_file_name(const std::string& name) {
  absl::Time time;
  if (!absl::ParseTime(kFileNameFormat, name, &time, nullptr) || time < absl::UnixEpoch()) return std::nullopt;
  return absl::ToChronoTime(time);
}

bool decode_records(Bytes bytes, const RecordQuery& query, Ledger& ledger) {
  return decode_records(bytes, query, [&](std::span<const Record> frame) {
    for (const Record& record : frame) ledger.merge(record);
  });
}

bool decode_records(Bytes bytes, const RecordQuery& query, const std::function<void(std::span<const Record>)>& visit) {
  bool is_intact = true;
  std::vector<Record> records;
  for (size_t offset = 0; offset < bytes.size();) {
    records.clear();
    const auto [size, damaged_size] = decode_record_frames(bytes.subspan(offset), offset, 1, query, records);
    offset += size;
    is_intact &= damaged_size == 0;
    visit(records);
  }
  return is_intact;
}

bool merge_records(RecordReader& reader, Ledger& ledger, size_t max_count) {
  while (const std::optional<std::vector<Record>> records = reader.read_part()) {
    for (const Record& record : *records) ledger.merge(record);
    if (ledger.get_size() > max_count) return false;
  }
  return true;
}

Result<> RecordFiles::append_records(std::span<const Record> records) {
  std::map<std::string, std::vector<Record>> days;
  for (const auto& [name, ledger] : std::exchange(unwritten_records_, {})) days[name] = ledger.select_records({});
  for (const Record& record : records) {
    const std::string first_name = format_record_file_name(record.start);
    days[first_name].push_back(record);
    // A day's totals must not depend on earlier files, which an operator may delete.
    const std::string last_name = format_record_file_name(std::max(record.start, record.get_end() - 1ns));
    if (last_name != first_name) days[last_name].push_back(record);
  }
  Result<> result;
  for (const auto& [name, day] : days) {
    Result<> written = create_activity_file(name);
    if (written) written = append_to_file(directory_ / name, day, kMinCompactionGain);
    if (written) written = append_activities(name, day);
    if (written) continue;
    result = written;
    Ledger& unwritten = unwritten_records_[name];
    for (const Record& record : day) unwritten.merge(record);
    unwritten.expire({}, kMaxUnwrittenCountPerFile);
  }
  return result;
}

fs::path RecordFiles::get_activity_path(const std::string& name) const {
  return fs::path(directory_).concat("-activity") / name;
}

std::vector<std::string> RecordFiles::list_names_without_activity() const {
  std::vector<std::string> names = list_file_names().value_or(std::vector<std::string>{});
  std::erase_if(names, [this](const std::string& name) {
    std::error_code error;
    return fs::exists(get_activity_path(name), error);
  });
  return names;
}

Result<> RecordFiles::create_activity_file(const std::string& name) {
  std::error_code error;
  if (fs::exists(get_activity_path(name), error) || !fs::exists(directory_ / name, error)) return {};
  Ledger activities;
  bool is_legacy = true;
  RecordReader reader({directory_ / name}, {});
  while (const std::optional<std::vector<Record>> records = reader.read_part()) {
    for (const Record& record : *records) {
      if (record.event == EventKind::kRegionActive) activities.merge(record);
      is_legacy &= record.is_legacy;
    }
  }
  if (const std::optional<WallTime> day = parse_record_file_name(name); day && is_legacy && reader.get_error()) {
    for (const Record& record : describe_damage(directory_ / name, *day)) activities.merge(record);
  }
  const Buffer bytes = encode_records(activities.select_records({}));
  return create_directory_tree(get_activity_path(name).parent_path()).and_then([&] {
    return replace_text_file(get_activity_path(name), {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  });
}

Result<> RecordFiles::append_activities(const std::string& name, std::span<const Record> records) {
  std::vector<Record> activities;
  std::ranges::copy_if(records, std::back_inserter(activities),
                       [](const Record& record) { return record.event == EventKind::kRegionActive; });
  if (activities.empty()) return {};
  return append_to_file(get_activity_path(name), activities, kMinActivityCompactionGain);
}

Result<> RecordFiles::append_to_file(const fs::path& path, std::span<const Record> records,
                                     uint64_t min_compaction_gain) {
  std::error_code error;
  if (!fs::exists(path, error)) {
    if (Result<> created = create_directory_tree(path.parent_path()); !created) return created;
    if (Result<> created = create_text_file(path, ""); !created) return created;
  }
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  const off_t size = file.get() < 0 ? -1 : ::lseek(file.get(), 0, SEEK_END);
  if (size < 0) return make_file_error("open", path);
  const Buffer frames = encode_records(records, static_cast<uint64_t>(size));
  errno = ENOSPC;  // The cause of a short write.
  if (::write(file.get(), frames.data(), frames.size()) != std::ssize(frames) || ::fdatasync(file.get()) != 0)
    return make_file_error("write", path);
  if (static_cast<uint64_t>(size) < 2 * compacted_sizes_[path] + min_compaction_gain) return {};
  compacted_sizes_[path] = static_cast<uint64_t>(size);
  return compact_file(path, false);
}

Result<> RecordFiles::remove_damage(const std::string& name) {
  return create_activity_file(name).and_then([&] { return compact_file(directory_ / name, true); });
}

Result<> RecordFiles::compact_file(const fs::path& path, bool removes_damage) {
  Ledger ledger;
  RecordReader reader({path}, {});
  merge_records(reader, ledger);
  // A page that cannot be read now may be readable later, and only the damage shows that records are missing.
  if (reader.has_read_error() || (reader.get_error() && !removes_damage)) return {};
  const Buffer compacted = encode_records(ledger.select_records({}));
  compacted_sizes_[path] = compacted.size();
  return replace_text_file(path, {reinterpret_cast<const char*>(compacted.data()), compacted.size()});
}

// Only the markers of existing files are read.
Result<> RecordFiles::create_loss_marker(const std::string& name) {
  return create_directory_tree(directory_)
      .and_then([&] { return replace_text_file(get_loss_marker_path(name), ""); })
      .and_then([&] {
        std::error_code error;
        return fs::exists(directory_ / name, error) ? Result<>{} : create_text_file(directory_ / name, "");
      });
}

void RecordFiles::remove_loss_marker(const std::string& name) {
  std::error_code error;
  fs::remove(get_loss_marker_path(name), error);
}

void RecordFiles::remove_files() {
  std::error_code error;
  for (const fs::path& directory : {directory_, get_activity_path({})}) fs::remove_all(directory, error);
  compacted_sizes_.clear();
  unwritten_records_.clear();
}

bool RecordFiles::has_loss_marker(const std::string& name) const {
  std::error_code error;
  return fs::exists(get_loss_marker_path(name), error);
}

RecordReader RecordFiles::create_reader(const RecordQuery& query) const {
  // A record is in the file of its start, and a frozen subscriber's can be long.
  const std::string first_name = format_record_file_name(query.from - 24h);
  const std::string last_name = format_record_file_name(query.to + kMaxSilence);
  const Result<std::vector<std::string>> names = list_file_names();
  if (!names) return {{}, query, names.error()};
  std::vector<fs::path> paths;
  std::optional<Error> error;
  for (const std::string& name : *names) {
    if (name < first_name || last_name < name) continue;
    paths.push_back(directory_ / name);
    if (!has_loss_marker(name)) continue;
    error =
        Error{fmt::format("{} was damaged, and no archive has supplied an intact copy; remove {} to accept the loss",
                          name, get_loss_marker_path(name).string())};
  }
  return {std::move(paths), query, error};
}

Result<std::vector<std::string>> RecordFiles::list_file_names() const {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error); !error && entry != fs::end(entry); entry.increment(error)) {
    if (entry->path().extension() == ".records") names.push_back(entry->path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return make_error("cannot list {}: {}", directory_.string(), error.message());
  std::ranges::sort(names);
  return names;
}

}  // namespace feedrelay
