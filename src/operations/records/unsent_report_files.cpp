#include "operations/records/unsent_report_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>

#include "archive/storage/segment_format.h"
#include "operations/admin/revocation_file.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

constexpr std::string_view kExtension = ".report";
constexpr uint64_t kSalt = 4;  // The protocol version of the spans. Files of version 3 have the salt 0.

struct StoredReport {
  std::string serial;
  UnsentReport unsent;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(serial, unsent);
  }
};

// A span of protocol version 3.
struct LegacySpan {
  DeliverySpan span;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    std::optional<StreamPosition> position;
    visit(span.index, span.state, span.start, span.end, span.edge, span.released_packets, span.released_bytes,
          span.gap_packets, span.gap_lead, position);
  }
};

struct LegacyReport {
  StoredReport stored;
  std::vector<LegacySpan> spans;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    DeliveryReport& report = stored.unsent.report;
    visit(stored.serial, report.subscription_id, report.feed, report.age, report.is_final, spans,
          stored.unsent.end_time);
  }
};

Result<StoredReport> read_report_file(const std::filesystem::path& path) {
  return read_text_file(path).and_then([](const std::string& content) -> Result<StoredReport> {
    const Buffer bytes(content.begin(), content.end());
    if (auto stored = decode_frame_body<StoredReport>(find_frame_body(bytes, {kSalt}))) return std::move(*stored);
    std::optional<LegacyReport> legacy = decode_frame_body<LegacyReport>(find_frame_body(bytes, {}));
    if (!legacy) return make_error("its checksum or encoding is invalid");
    for (const LegacySpan& span : legacy->spans) legacy->stored.unsent.report.spans.push_back(span.span);
    return std::move(legacy->stored);
  });
}

// The report itself is replaced by renaming, which would lose a lock.
std::filesystem::path get_lock_path(const std::filesystem::path& report_path) { return report_path.string() + ".lock"; }

bool is_locked(const std::filesystem::path& report_path) {
  const FileDescriptor lock(::open(get_lock_path(report_path).c_str(), O_RDONLY | O_CLOEXEC));
  return lock.is_open() && ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

void remove_report_file(const std::filesystem::path& path) {
  std::error_code error;
  remove(path, error);
  remove(get_lock_path(path), error);
}

void log_loss(const Error& error) {
  spdlog::warn("cannot store an unsent delivery report: {}; set STATE_DIRECTORY to a writable directory",
               error.message);
}

}  // namespace

UnsentReportFiles::UnsentReportFiles(const std::filesystem::path& profile_path, std::string serial,
                                     const std::string& feed)
    : prefix_(get_state_path(profile_path, ".")), serial_(std::move(serial)) {
  std::error_code error;
  const std::filesystem::path directory = prefix_.has_parent_path() ? prefix_.parent_path() : ".";
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(prefix_.filename().string()) || !name.ends_with(kExtension) || is_locked(entry->path()))
      continue;
    const Result<StoredReport> stored = read_report_file(entry->path());
    if (!stored) {
      spdlog::warn("ignoring {}: {}", entry->path().string(), stored.error().message);
    } else if (stored->serial == serial_ && stored->unsent.report.feed == feed) {
      loaded_reports_.push_back(stored->unsent);
    }
  }
}

std::filesystem::path UnsentReportFiles::get_path(const UnsentReport& unsent) const {
  return fmt::format("{}{:016x}{}", prefix_.string(), unsent.report.subscription_id, kExtension);
}

Result<> UnsentReportFiles::write_report(const UnsentReport& unsent) const {
  Buffer bytes;
  append_frame(bytes, StoredReport{serial_, unsent}, {kSalt});
  return replace_text_file(get_path(unsent), std::string(bytes.begin(), bytes.end()));
}

void UnsentReportFiles::remove_interim_report() {
  if (!interim_path_.empty()) remove_report_file(std::exchange(interim_path_, {}));
  interim_lock_ = {};
}

void UnsentReportFiles::store_interim_report(const std::optional<UnsentReport>& report) {
  if (!report) return remove_interim_report();
  Result<> written;
  if (interim_path_.empty()) {
    const std::filesystem::path lock_path = get_lock_path(get_path(*report));
    interim_lock_ = FileDescriptor(::open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kPublicFileMode));
    if (interim_lock_.is_open() && ::flock(interim_lock_.get(), LOCK_EX | LOCK_NB) == 0) {
      interim_path_ = get_path(*report);
    } else {
      written = make_file_error("lock", lock_path);
    }
  }
  // Only the death of this process leaves the file.
  UnsentReport interrupted = *report;
  interrupted.report.is_interrupted = true;
  if (written) written = write_report(interrupted);
  if (!written && !std::exchange(has_logged_failure_, true)) log_loss(written.error());
}

void UnsentReportFiles::store_reports(const std::vector<UnsentReport>& reports) {
  remove_interim_report();
  for (const UnsentReport& unsent : reports) {
    if (const Result<> written = write_report(unsent); !written) log_loss(written.error());
  }
  for (const UnsentReport& loaded : loaded_reports_) {
    const auto has_same_path = [&](const UnsentReport& unsent) { return get_path(unsent) == get_path(loaded); };
    // A report that stays is only sent again, which changes no record.
    if (std::ranges::none_of(reports, has_same_path)) remove_report_file(get_path(loaded));
  }
}

}  // namespace feedrelay
