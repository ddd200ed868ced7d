#include "operations/records/file_copier.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "operations/admin/text_file.h"
#include "operations/records/record_keeper.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kProgressFileName = "pending-copies";
// Exists once a copy from the oldest file on has been saved in the progress file. Release 0.2.0 copied no files.
constexpr std::string_view kFullCopyMarkerName = "full-copy-started";
// Exists while a new disk has sources, so that `is_full_copy_` outlasts a restart.
constexpr std::string_view kNewDiskMarkerName = "new-disk";
// These limit a copy to about 3 MB/s.
constexpr uint64_t kPartsPerRequest = 32;
constexpr Duration kMinRequestInterval = 10ms;
constexpr Duration kRequestTimeout = 500ms;
constexpr Duration kStoreRetryInterval = 10s;
// Two archives that stop together have a region's activity up to different checkpoints.
constexpr Duration kMaxCheckpointLag = 2 * kRegionCheckpointInterval;
// Precedes the name of every record file.
constexpr std::string_view kFirstFileName = "0";
// A file's name with this suffix sorts between that file and the next.
constexpr char kNextFileSuffix = '+';

// True if `ledger` has a record that ended before `time`, and that `copy` lacks or has only as an open one.
bool lacks_records(const Ledger& copy, const Ledger& ledger, WallTime time) {
  bool is_lacking = false;
  ledger.visit_changes(0, Ledger::kNoSource, [&](uint64_t /*change*/, const Record& record) {
    const auto copied = copy.find_record(record.get_key());
    is_lacking =
        record.get_end() < time &&
        (copied == nullptr || (record.status >= RecordStatus::kClosed && copied->status == RecordStatus::kOpen));
    return !is_lacking;
  });
  return is_lacking;
}

// True if `ledger` has the activity of some region from `start` to `end`. Release 0.2.0 recorded none, so any of its
// records counts.
bool covers_period(const Ledger& ledger, WallTime start, WallTime end) {
  std::vector<Record> records = ledger.select_records({start, end});
  const auto is_no_activity = [](const Record& record) { return record.event != EventKind::kRegionActive; };
  if (!std::ranges::all_of(records, is_no_activity)) std::erase_if(records, is_no_activity);
  std::ranges::sort(records, {}, &Record::start);
  for (const Record& record : records) {
    if (record.start > start + kMaxCheckpointLag) break;
    start = std::max(start, record.get_end());
  }
  return start + kMaxCheckpointLag >= end;
}

// The start of the first record in `ledger` that continues one of the day before `day`, or else `day`.
WallTime find_first_start(const Ledger& ledger, WallTime day) {
  WallTime start = WallTime::max();
  ledger.visit_events([&](const Record& record) {
    if (record.index > 0 && record.start <= day + kMaxSpanDuration) start = std::min(start, record.start);
  });
  return start != WallTime::max() ? start : day;
}

// True if the activity file at `path` shows that a leader recorded, or may have, at a time before `time` which `ledger`
// lacks.
bool lacks_activity(const Ledger& ledger, const fs::path& path, WallTime time) {
  Ledger activities;
  RecordReader reader({path}, {});
  merge_records(reader, activities);
  return std::ranges::any_of(activities.select_records({}), [&](const Record& activity) {
    const WallTime end = std::min(activity.get_end(), time);
    // What was open at midnight is in the previous day's file.
    if (activity.subject.empty()) {
      const WallTime day = activity.start - activity.start.time_since_epoch() % 24h;
      return !covers_period(ledger, std::max(activity.start, find_first_start(ledger, day)), end);
    }
    const auto held = ledger.find_record(activity.get_key());
    return (held != nullptr ? held->get_end() : activity.start) + kMaxCheckpointLag < end;
  });
}

}  // namespace

FileCopier::FileCopier(RecordFiles& files, const NetworkConfig& config, std::string archive_name, WallTime now,
                       uint64_t seed, SendFunction send)
    : files_(files),
      archive_name_(std::move(archive_name)),
      first_current_name_(format_record_file_name(now)),
      start_time_(now),
      copy_time_(now),
      random_(seed),
      send_(std::move(send)) {
  load_progress();
  std::error_code error;
  const fs::path progress_path = files_.get_directory() / kProgressFileName;
  was_complete_at_start_ = fs::file_size(progress_path, error) == 0 || !fs::exists(progress_path, error);
  is_full_copy_ = !was_complete_at_start_ && fs::exists(files_.get_directory() / kNewDiskMarkerName, error);
  had_current_file_ = fs::exists(files_.get_directory() / first_current_name_, error);
  add_sources(config, now);
}

void FileCopier::note_gateway_contact() {
  if (!std::exchange(has_reached_gateway_, true)) save_progress();
}

void FileCopier::add_outage(const NetworkConfig& config, WallTime start, WallTime now) {
  first_current_name_ = format_record_file_name(now);
  copy_time_ = now;
  has_later_copy_ = true;
  std::erase_if(intact_names_, [this](const std::string& name) { return !damaged_names_.contains(name); });
  add_sources(config, start);
}

// The copy starts with the newest file up to `complete_time`, or with that of the day before it, which has the records
// that were open at midnight. Older files are not restored, because an operator may have deleted them.
// The first copy of a directory starts with its oldest file, because no earlier outage has been repaired.
void FileCopier::add_sources(const NetworkConfig& config, WallTime complete_time) {
  std::vector<std::string> names = files_.list_file_names().value_or(std::vector<std::string>{});
  // A full disk gets an empty file for each day.
  std::erase_if(names, [this](const std::string& name) {
    std::error_code error;
    return fs::file_size(files_.get_directory() / name, error) == 0;
  });
  const auto later = std::ranges::upper_bound(names, format_record_file_name(complete_time));
  std::string first_name = later != names.begin() ? *std::prev(later) : std::string(kFirstFileName);
  if (const std::optional<WallTime> day = parse_record_file_name(first_name)) {
    if (const std::string name = format_record_file_name(*day - 24h); std::ranges::binary_search(names, name))
      first_name = name;
  }
  if (std::error_code error; !names.empty() && !fs::exists(files_.get_directory() / kFullCopyMarkerName, error))
    first_name = std::min(first_name, names.front());
  start_copy(config, first_name);
}

void FileCopier::repair_file(const NetworkConfig& config, const std::string& name) {
  if (!damaged_names_.insert(name).second) return;
  has_later_copy_ = true;
  intact_names_.erase(name);
  start_copy(config, name);
}

void FileCopier::finish_repairs() {
  std::erase_if(damaged_names_, [this](const std::string& name) {
    if (std::ranges::any_of(sources_, [&](const auto& entry) { return entry.second.file_name <= name; })) return false;
    const Result<> marked = intact_names_.contains(name) ? Result<>{} : files_.create_loss_marker(name);
    const Result<> removed = marked.and_then([&] { return files_.remove_damage(name); });
    spdlog::warn("the damaged file {} has got the records of all other archives{}", name,
                 removed ? "" : "; " + removed.error().message);
    return true;
  });
}

void FileCopier::start_copy(const NetworkConfig& config, const std::string& first_name) {
  is_full_copy_ |= first_name == kFirstFileName;
  bool has_changed = false;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kArchive || node.name == archive_name_) continue;
    const auto source = sources_.find(node.name);
    if (source != sources_.end() && source->second.file_name <= first_name) continue;
    // A late answer to an earlier request must not match the next one.
    sources_[node.name] = {.file_name = first_name, .request_number = static_cast<uint32_t>(random_.draw_bits())};
    has_changed = true;
  }
  if (has_changed) save_progress();
}

// Each line has the first file that is still to be copied, and the archive.
void FileCopier::load_progress() {
  std::istringstream text(read_text_file(files_.get_directory() / kProgressFileName).value_or(""));
  for (std::string file_name, archive; text >> file_name && text.ignore() && std::getline(text, archive);)
    sources_[archive] = {file_name};
}

void FileCopier::save_progress() const {
  // The files of a backup do not change, so its next start finds the same sources.
  if (is_serving_backup()) return;
  const fs::path path = files_.get_directory() / kProgressFileName;
  std::string text;
  for (const auto& [archive, source] : sources_) text += fmt::format("{} {}\n", source.file_name, archive);
  std::error_code error;
  const fs::path new_disk_path = files_.get_directory() / kNewDiskMarkerName;
  const bool is_new_disk = is_full_copy_ && !sources_.empty();
  if (!is_new_disk) fs::remove(new_disk_path, error);
  if (text.empty()) {
    fs::remove(path, error);
    return;
  }
  Result<> saved = create_directory_tree(files_.get_directory());
  if (saved && is_new_disk && !fs::exists(new_disk_path, error)) saved = replace_text_file(new_disk_path, "");
  if (saved) saved = replace_text_file(path, text);
  if (!saved) spdlog::warn("a restart would end the copying of delivery records: {}", saved.error().message);
  const fs::path marker_path = files_.get_directory() / kFullCopyMarkerName;
  if (!saved || fs::exists(marker_path, error)) return;
  if (const Result<> marked = replace_text_file(marker_path, ""); !marked)
    spdlog::warn("a restart would copy all delivery records again: {}", marked.error().message);
}

Instant FileCopier::poll(Instant now, const NetworkConfig& config) {
  if (std::erase_if(sources_, [&](const auto& entry) { return config.find_node(entry.first) == nullptr; }) > 0)
    save_progress();
  if (first_poll_time_ == kNever) first_poll_time_ = now;
  finish_repairs();
  is_full_copy_ &= !sources_.empty();
  Instant deadline = kNever;
  for (auto& [archive, source] : sources_) {
    if (now >= source.request_time) {
      // A gateway on the route may be down.
      if (std::exchange(source.is_request_pending, true)) {
        source.route = static_cast<uint32_t>(random_.draw_bits());
      } else {
        ++source.request_number;
      }
      source.request_time = now + kRequestTimeout;
      send_({archive_name_, archive, source.route,
             encode_message(
                 FileRequest{source.request_number, source.file_name, source.bytes.size(), source.needs_activity})});
    }
    deadline = std::min(deadline, source.request_time);
  }
  return deadline;
}

std::string FileCopier::find_pending_source() const {
  for (const auto& [archive, source] : sources_) {
    if (source.file_name <= first_current_name_ && !is_serving_backup()) return archive;
  }
  return "";
}

std::string FileCopier::find_first_pending_name() const {
  std::string name = first_current_name_;
  for (const auto& [archive, source] : sources_) name = std::min(name, source.file_name);
  return name;
}

bool FileCopier::is_serving_backup() const {
  if (has_reached_gateway_ || !was_complete_at_start_) return false;
  const std::vector<std::string> names = files_.list_file_names().value_or(std::vector<std::string>{});
  return !names.empty() && (had_current_file_ || std::ranges::count(names, first_current_name_) == 0);
}

void FileCopier::receive_envelope(Instant now, const ArchiveEnvelope& envelope) {
  if (const auto request = decode_message<FileRequest>(envelope.message)) {
    send_file_parts(envelope, *request);
  } else if (const auto part = decode_message<FilePart>(envelope.message)) {
    receive_file_part(now, envelope.source, *part);
  }
}

void FileCopier::report_read_error(const ArchiveEnvelope& envelope, const FilePart& part) {
  const Error error = make_file_error("read", files_.get_directory() / part.file_name).value();
  if (std::exchange(unreadable_name_, part.file_name) != part.file_name)
    spdlog::error("{}; other archives wait for its delivery records until it is readable or removed", error.message);
  const FilePart reply{.request_number = part.request_number,
                       .file_name = part.file_name,
                       .is_last = true,
                       .state = FileState::kUnreadable};
  send_({archive_name_, envelope.source, envelope.route, encode_message(reply)});
}

FileState FileCopier::get_file_state(const std::string& name) const {
  if (files_.has_loss_marker(name)) return FileState::kHasLossMarker;
  const bool is_copying = is_full_copy_ && find_first_pending_name() <= name && !intact_names_.contains(name);
  return is_copying ? FileState::kCopying : FileState::kComplete;
}

void FileCopier::send_file_parts(const ArchiveEnvelope& envelope, const FileRequest& request) {
  Result<std::vector<std::string>> names = files_.list_file_names();
  if (!names) return;
  std::erase_if(*names, [](const std::string& name) {
    return name.size() > kMaxNameBytes || name.find(' ') != std::string::npos;
  });
  if (request.is_for_activity) *names = {fs::path(request.file_name).filename()};
  FilePart part{request.number};
  std::optional<FileDescriptor> file;
  if (const auto name = std::ranges::lower_bound(*names, request.file_name); name != names->end()) {
    part.file_name = *name;
    part.state = get_file_state(*name);
    // The request is repeated after its timeout.
    if (request.is_for_activity && !files_.create_activity_file(*name)) return;
    const fs::path path = request.is_for_activity ? files_.get_activity_path(*name) : files_.get_directory() / *name;
    file.emplace(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (file->get() < 0 && errno != ENOENT) return report_read_error(envelope, part);
    if (struct stat status{}; ::fstat(file->get(), &status) == 0 && S_ISREG(status.st_mode)) {
      part.file_version = status.st_ino;
      part.file_size = static_cast<uint64_t>(status.st_size);
    }
    part.offset = *name == request.file_name ? std::min(request.offset, part.file_size) : 0;
  }
  for (uint64_t count = 1; !part.is_last; ++count, part.offset += part.bytes.size()) {
    part.bytes.assign(std::min<uint64_t>(FilePart::kMaxBytes, part.file_size - part.offset), 0);
    if (!part.bytes.empty() && ::pread(file->get(), part.bytes.data(), part.bytes.size(),
                                       static_cast<off_t>(part.offset)) != std::ssize(part.bytes))
      return report_read_error(envelope, part);
    part.is_last = count == kPartsPerRequest || part.offset + part.bytes.size() == part.file_size;
    send_({archive_name_, envelope.source, envelope.route, encode_message(part)});
  }
}

void FileCopier::receive_file_part(Instant now, const std::string& archive, const FilePart& part) {
  const auto position = sources_.find(archive);
  if (position == sources_.end()) return;
  Source& source = position->second;
  if (part.request_number != source.request_number || !source.is_request_pending) return;
  note_gateway_contact();
  if (part.file_name.empty()) {
    sources_.erase(position);
    return save_progress();
  }
  if (part.state == FileState::kUnreadable) {
    // The request is repeated after its timeout.
    const bool is_dispensable =
        source.needs_activity || (is_downtime_covered_ && was_complete_at_start_ && !has_later_copy_ && !is_full_copy_);
    if (!is_dispensable) return;
    source.file_name = part.file_name;
    source.is_request_pending = false;
    return request_next_file(source);
  }
  if (part.file_name != source.file_name || part.file_version != source.file_version) {
    source.file_name = part.file_name;
    source.file_version = part.file_version;
    source.bytes.clear();
  }
  if (part.offset == source.bytes.size()) source.bytes.insert(source.bytes.end(), part.bytes.begin(), part.bytes.end());
  if (!part.is_last) return;
  source.is_request_pending = false;
  source.request_time = now + kMinRequestInterval;
  if (source.bytes.size() < part.file_size) return;
  const bool has_loss =
      !source.needs_activity && (part.state == FileState::kHasLossMarker || has_damaged_frames(source.bytes));
  const Result<> stored =
      source.needs_activity ? store_activity(now, source) : store_file(now, source, part.state, has_loss);
  if (!stored) {
    spdlog::warn("cannot store the delivery records of {}: {}", archive, stored.error().message);
    source.request_time = now + kStoreRetryInterval;
    return;
  }
  if (!has_loss) return request_next_file(source);
  source.bytes = Buffer();
  source.needs_activity = true;
}

void FileCopier::request_next_file(Source& source) {
  source.bytes = Buffer();
  source.needs_activity = false;
  source.file_name += kNextFileSuffix;
  save_progress();
}

// Newer records may still be on their way to an archive.
WallTime FileCopier::get_settled_time(Instant now) const {
  return start_time_ + (now - first_poll_time_) - 2 * kMaxCheckpointInterval;
}

// The damaged bytes of the source may have had all records of a time in which this archive was down.
Result<> FileCopier::store_activity(Instant now, const Source& source) {
  const std::string name = fs::path(source.file_name).filename();
  Ledger activities;
  decode_records(source.bytes, {}, activities);
  if (Result<> created = files_.create_activity_file(name); !created) return created;
  if (Result<> appended = files_.append_activities(name, activities.select_records({})); !appended) return appended;
  Ledger ledger;
  RecordReader reader({files_.get_directory() / name}, {});
  merge_records(reader, ledger);
  if (!lacks_activity(ledger, files_.get_activity_path(name), get_settled_time(now))) return {};
  intact_names_.erase(name);
  return files_.create_loss_marker(name);
}

// Appends the records that this archive's file of that day lacks.
Result<> FileCopier::store_file(Instant now, const Source& source, FileState state, bool has_loss) {
  const std::string name = fs::path(source.file_name).filename();
  Ledger ledger;
  RecordReader reader({files_.get_directory() / name}, {});
  merge_records(reader, ledger);
  if (Result<> created = files_.create_activity_file(name); !created) return created;
  const uint64_t last_own_change = ledger.get_last_change();
  Ledger copy;
  decode_records(source.bytes, {}, copy);
  // The source was down, or cut off, for a part of the day.
  const WallTime settled_time = get_settled_time(now);
  const bool is_stale =
      lacks_records(copy, ledger, settled_time) || lacks_activity(copy, files_.get_activity_path(name), settled_time);
  for (const Record& record : copy.select_records({})) ledger.merge(record);
  std::vector<Record> records;
  ledger.visit_changes(last_own_change, Ledger::kNoSource, [&](uint64_t /*change*/, const Record& record) {
    records.push_back(record);
    return true;
  });
  // An old disk gets the recent records from the gateways.
  const auto needs_source = [this](const Record& record) {
    return record.get_end() < copy_time_ - RecordKeeper::kMaxRecordAge;
  };
  // The copies that counted as intact lacked these records.
  if (has_loss && std::ranges::any_of(records, needs_source)) intact_names_.erase(name);
  if (has_loss && !intact_names_.contains(name) && parse_record_file_name(name) &&
      (is_full_copy_ || last_own_change == 0 || std::ranges::any_of(records, needs_source))) {
    if (Result<> marked = files_.create_loss_marker(name); !marked) return marked;
  }
  Result<> appended = files_.append_records(records);
  if (appended && !has_loss && !is_stale && state == FileState::kComplete && !source.bytes.empty()) {
    intact_names_.insert(name);
    files_.remove_loss_marker(name);
  }
  return appended;
}

}  // namespace feedrelay
