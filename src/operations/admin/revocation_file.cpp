#include "operations/admin/revocation_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <cstdlib>
#include <limits>
#include <mutex>
#include <thread>

#include "archive/storage/disk_thread.h"
#include "core/security/revocation_list.h"
#include "operations/admin/config_values.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

constexpr size_t kSerialDigitCount = 16;
constexpr Duration kWriteRetryInterval = 1s;
// In the order of CertificateState.
constexpr std::array<std::string_view, 3> kStateNames{"resumed", "suspended", "revoked"};

Result<Signature> parse_signature(const std::string& text) {
  Signature signature{};
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes) || bytes.size() != signature.size())
    return make_error("expected the {} bytes in base64 that `feedrelay revoke` or `grant` wrote", signature.size());
  std::ranges::copy(bytes, signature.begin());
  return signature;
}

uint64_t read_version(const TomlValue& table) {
  return static_cast<uint64_t>(table["version"].get_integer(0, std::numeric_limits<int64_t>::max()));
}

std::string encode_base64(Bytes bytes) { return absl::Base64Escape(std::string(bytes.begin(), bytes.end())); }

std::string format_signed_revocation(const Revocation& revocation) {
  if (revocation.is_amendment()) {
    return fmt::format("\n[[amendments]]\nname = {}\nserial = {}\nversion = {}\nrights = \"{}\"\nsignature = \"{}\"\n",
                       quote_toml_string(revocation.name), quote_toml_string(revocation.serial), revocation.version,
                       encode_base64(revocation.amendment), encode_base64(revocation.signature));
  }
  if (!revocation.srt_grant.empty()) {
    return fmt::format("\n[[srt_grants]]\nname = {}\nserial = {}\ngrant = \"{}\"\nsignature = \"{}\"\n",
                       quote_toml_string(revocation.name), quote_toml_string(revocation.serial),
                       encode_base64(revocation.srt_grant), encode_base64(revocation.signature));
  }
  return fmt::format("\n[[revocations]]\n{} = {}\nstate = \"{}\"\nnode = {}\nversion = {}\nsignature = \"{}\"\n",
                     revocation.name.empty() ? "serial" : "name",
                     quote_toml_string(revocation.serial + revocation.name), get_state_name(revocation.state),
                     revocation.concerns_node, revocation.version, encode_base64(revocation.signature));
}

Result<std::vector<Revocation>> read_cache(const std::filesystem::path& path) {
  return TomlDocument::load(path).and_then([&](const TomlDocument& document) {
    std::vector<Revocation> entries = read_signed_revocations(document.get_root()["revocations"]);
    read_srt_grants(document.get_root()["srt_grants"], entries);
    read_amendments(document.get_root()["amendments"], entries);
    return document.finish().map([&] { return std::move(entries); });
  });
}

// Keeps fsync off the threads that forward packets. Its thread exists only while there is something to write.
class CacheWriter {
 public:
  CacheWriter(std::filesystem::path path, RevocationList& list) : path_(std::move(path)), list_(list) {}
  ~CacheWriter() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    condition_.notify_one();
    if (thread_.joinable()) thread_.join();
  }

  // Writes on the calling thread, and returns whether that has succeeded.
  bool write_snapshot() {
    const RevocationList::Snapshot snapshot = list_.get_snapshot();
    const Result<> written =
        replace_text_file(path_, "# The revocations that this feedrelay node or client has received.\n" +
                                     format_signed_revocations(snapshot.entries));
    list_.record_storage_result(snapshot.size, written.has_value());
    if (!std::exchange(has_failed_, !written) && !written) {
      spdlog::warn("revocations are not kept across a restart: {}; set STATE_DIRECTORY to a writable directory",
                   written.error().message);
    }
    return written.has_value();
  }

  // Writes in the background, and repeats that until it succeeds.
  void request_write() {
    const std::lock_guard lock(mutex_);
    has_request_ = true;
    condition_.notify_one();
    if (std::exchange(is_writing_, true)) return;
    if (thread_.joinable()) thread_.join();
    thread_ = start_disk_thread([this] { serve_requests(); });
  }

 private:
  void serve_requests() {
    std::unique_lock lock(mutex_);
    while (std::exchange(has_request_, false) || (has_failed_ && !is_stopping_)) {
      lock.unlock();
      const bool is_written = write_snapshot();
      lock.lock();
      if (!is_written) condition_.wait_for(lock, kWriteRetryInterval, [&] { return has_request_ || is_stopping_; });
    }
    is_writing_ = false;
  }

  const std::filesystem::path path_;
  RevocationList& list_;
  bool has_failed_ = false;  // Only the thread that writes uses it.
  std::mutex mutex_;
  std::condition_variable condition_;
  bool has_request_ = false;
  bool is_writing_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace

Result<std::string> parse_serial(std::string_view text) {
  if (text.size() != kSerialDigitCount || !std::all_of(text.begin(), text.end(), absl::ascii_isxdigit)) {
    return make_error("serial {} is invalid; expected the {} hexadecimal digits that `feedrelay grant` printed",
                      quote_text(text), kSerialDigitCount);
  }
  return absl::AsciiStrToLower(std::string(text));
}

std::string_view get_state_name(CertificateState state) { return kStateNames.at(static_cast<size_t>(state)); }

Revocation read_signed_revocation(const TomlValue& table) {
  const TomlValue name = table["name"];
  const auto read_serial = [&] {
    const TomlValue serial = table["serial"];
    return serial.check(parse_serial(serial.get_string()));
  };
  if (name) name.check(validate_name(name.get_string()));
  const TomlValue signature = table["signature"];
  return {.serial = name ? "" : read_serial(),
          .state = static_cast<CertificateState>(table["state"].get_choice(kStateNames)),
          .concerns_node = table["node"].get_bool(),
          .version = read_version(table),
          .signature = signature.check(parse_signature(signature.get_string())),
          .name = name ? name.get_string() : ""};
}

std::vector<Revocation> read_signed_revocations(const TomlValue& array) {
  std::vector<Revocation> revocations;
  for (const TomlValue& table : array.get_elements()) revocations.push_back(read_signed_revocation(table));
  return revocations;
}

void read_srt_grants(const TomlValue& array, std::vector<Revocation>& entries) {
  for (const TomlValue& table : array.get_elements()) {
    std::string grant;
    if (!absl::Base64Unescape(table["grant"].get_string(), &grant) || grant.empty())
      table["grant"].reject("expected the base64 text that `feedrelay grant --srt` wrote");
    entries.push_back({.serial = table["serial"].check(parse_serial(table["serial"].get_string())),
                       .state = CertificateState::kResumed,
                       .signature = table["signature"].check(parse_signature(table["signature"].get_string())),
                       .name = read_name(table["name"]),
                       .srt_grant = {grant.begin(), grant.end()}});
  }
}

void read_amendments(const TomlValue& array, std::vector<Revocation>& entries) {
  for (const TomlValue& table : array.get_elements()) {
    std::string rights;
    if (!absl::Base64Unescape(table["rights"].get_string(), &rights) || rights.empty())
      table["rights"].reject("expected the base64 text that `feedrelay amend` wrote");
    entries.push_back({.serial = table["serial"].check(parse_serial(table["serial"].get_string())),
                       .state = CertificateState::kResumed,
                       .version = read_version(table),
                       .signature = table["signature"].check(parse_signature(table["signature"].get_string())),
                       .name = read_name(table["name"]),
                       .amendment = {rights.begin(), rights.end()}});
  }
}

std::string format_signed_revocations(std::span<const Revocation> revocations) {
  std::string text;
  for (const Revocation& revocation : revocations) text += format_signed_revocation(revocation);
  return text;
}

std::string merge_signed_revocations(std::string_view text, std::span<const Revocation> entries) {
  constexpr std::string_view kHeading = "\n[[amendments]]\n";
  constexpr int kTableLineCount = 7;
  RevocationSet new_entries;
  for (const Revocation& entry : entries) new_entries.add_entry(entry);
  const auto is_superseded = [&](std::string_view table) {
    const Result<TomlDocument> document = TomlDocument::parse(table, "");
    std::vector<Revocation> old_entries;
    if (document) read_amendments(document->get_root()["amendments"], old_entries);
    return old_entries.size() == 1 && format_signed_revocation(old_entries[0]) == table &&
           !new_entries.is_new(old_entries[0]);
  };
  std::string merged;
  for (size_t begin = 0; (begin = text.find(kHeading)) != std::string_view::npos;) {
    size_t end = begin;
    for (int line = 0; line < kTableLineCount; ++line) end = std::min(text.find('\n', end), text.size() - 1) + 1;
    merged += text.substr(0, is_superseded(text.substr(begin, end - begin)) ? begin : end);
    text.remove_prefix(end);
  }
  return merged.append(text) + format_signed_revocations(entries);
}

std::filesystem::path get_state_path(const std::filesystem::path& key_path, std::string_view suffix) {
  const char* state_directory = secure_getenv("STATE_DIRECTORY");
  std::filesystem::path path = state_directory != nullptr ? state_directory / key_path.filename() : key_path;
  return path += suffix;
}

void open_revocation_cache(const Credentials& credentials, const std::filesystem::path& key_path) {
  const std::filesystem::path path = get_state_path(key_path, ".revocations");
  RevocationList& list = credentials.get_revocations();
  RevocationSet stored_entries;
  if (std::error_code error; exists(path, error)) {
    const Result<> loaded = read_cache(path).and_then([&](const std::vector<Revocation>& entries) {
      return list.add_entries(entries).map([&] {
        for (const Revocation& entry : entries) stored_entries.add_entry(entry);
      });
    });
    if (!loaded) spdlog::warn("ignoring {}: {}", path.string(), loaded.error().message);
  }
  const auto writer = std::make_shared<CacheWriter>(path, list);
  list.set_listener([writer] { writer->request_write(); });
  // A client's other entries are from its profile, which keeps them. A node's network.toml may be replaced.
  const RevocationList::Snapshot snapshot = list.get_snapshot();
  if (!credentials.get_identity().is_node ||
      std::ranges::none_of(snapshot.entries, std::bind_front(&RevocationSet::is_new, &stored_entries))) {
    list.record_storage_result(snapshot.size, true);
  } else if (!writer->write_snapshot()) {
    writer->request_write();
  }
}

}  // namespace feedrelay
