#include "cli/unsent_report_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/revocation_file.h"
#include "admin/text_file.h"
#include "storage/segment_format.h"

namespace feedrelay {
namespace {

constexpr std::string_view kExtension = ".report";

struct StoredReport {
  std::string serial;
  UnsentReport unsent;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(serial, unsent);
  }
};

Result<StoredReport> read_report_file(const std::filesystem::path& path) {
  return read_text_file(path).and_then([](const std::string& content) -> Result<StoredReport> {
    const Buffer bytes(content.begin(), content.end());
    std::optional<StoredReport> stored = decode_frame_body<StoredReport>(find_frame_body(bytes, {}));
    if (!stored) return make_error("its checksum or encoding is invalid");
    return std::move(*stored);
  });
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
    if (!name.starts_with(prefix_.filename().string()) || !name.ends_with(kExtension)) continue;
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

void UnsentReportFiles::store_reports(const std::vector<UnsentReport>& reports) const {
  for (const UnsentReport& unsent : reports) {
    Buffer bytes;
    append_frame(bytes, StoredReport{serial_, unsent}, {});
    if (const Result<> written = replace_text_file(get_path(unsent), std::string(bytes.begin(), bytes.end()));
        !written) {
      spdlog::warn("an unsent delivery report is lost: {}; set STATE_DIRECTORY to a writable directory",
                   written.error().message);
    }
  }
  for (const UnsentReport& loaded : loaded_reports_) {
    const auto has_same_path = [&](const UnsentReport& unsent) { return get_path(unsent) == get_path(loaded); };
    // A report that stays is only sent again, which changes no record.
    if (std::error_code error; std::ranges::none_of(reports, has_same_path)) remove(get_path(loaded), error);
  }
}

}  // namespace feedrelay
