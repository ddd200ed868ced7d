#include "operations/admin/revocation_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <cstdlib>
#include <limits>
#include <mutex>
#include <set>
#include <thread>

#include "archive/storage/disk_thread.h"
#include "core/security/revocation_list.h"
#include "operations/admin/config_values.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

constexpr size_t kSerialDigitCount = 16;
// Nodes and clients of release 0.3.0 read no line above 16,384 bytes.
constexpr size_t kMaxBase64LineBytes = 16000;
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

// A TOML string for `bytes`, continued over several lines if it is long.
std::string format_base64_lines(Bytes bytes) {
  const std::string text = encode_base64(bytes);
  if (text.size() <= kMaxBase64LineBytes) return '"' + text + '"';
  return fmt::format(R"("""{}""")", absl::StrJoin(absl::StrSplit(text, absl::ByLength(kMaxBase64LineBytes)), "\\\n"));
}

std::string format_signed_revocation(const Revocation& revocation) {
  if (revocation.is_amendment()) {
    return fmt::format("\n[[amendments]]\nname = {}\nserial = {}\nversion = {}\nrights = {}\nsignature = \"{}\"\n",
                       quote_toml_string(revocation.name), quote_toml_string(revocation.serial), revocation.version,
                       format_base64_lines(revocation.amendment), encode_base64(revocation.signature));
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

// Adds the entries of the file to `list`, and returns them. Each table is read by itself, so that a damaged one costs
// no other.
Result<RevocationSet> load_cache(const std::filesystem::path& path, RevocationList& list) {
  RevocationSet stored_entries;
  if (std::error_code error; !exists(path, error) && !error) return stored_entries;
  const Result<std::string> text = read_text_file(path, std::numeric_limits<size_t>::max());
  if (!text) return tl::unexpected(text.error());
  size_t line_number = 1;
  for (const absl::string_view table : absl::StrSplit(*text, "\n\n")) {
    const Result<> loaded = parse_signed_entries({table.data(), table.size()}, "table")
                                .and_then([&](const std::vector<Revocation>& entries) {
                                  return list.add_entries(entries).map([&] {
                                    for (const Revocation& entry : entries) stored_entries.add_entry(entry);
                                  });
                                });
    if (!loaded) spdlog::warn("ignoring the table at {}:{}: {}", path.string(), line_number, loaded.error().message);
    line_number += static_cast<size_t>(std::count(table.begin(), table.end(), '\n')) + 2;
  }
  return stored_entries;
}

// Keeps fsync off the threads that forward packets. Its thread exists only while there is something to write.
class CacheWriter {
 public:
  CacheWriter(std::filesystem::path path, RevocationList& list, bool is_loaded)
      : path_(std::move(path)), list_(list), is_loaded_(is_loaded) {}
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
    // A file that could not be read may hold entries that the list lacks.
    const Result<> loaded = is_loaded_ ? Result<>{} : load_cache(path_, list_).map([](const RevocationSet&) {});
    is_loaded_ = loaded.has_value();
    const RevocationList::Snapshot snapshot = list_.get_snapshot();
    const Result<> written = loaded.and_then([&] { return replace_text_file(path_, format_cache(snapshot.entries)); });
    list_.record_storage_result(snapshot.size, written.has_value());
    if (!std::exchange(has_failed_, !written) && !written) {
      spdlog::warn("revocations are not kept across a restart: {}; set STATE_DIRECTORY to a writable directory",
                   written.error().message);
    }
    return written.has_value();
  }

  // Writes in the background, and repeats that until it succeeds. If no thread can be created, the calling one makes
  // one attempt.
  void request_write() {
    std::unique_lock lock(mutex_);
    has_request_ = true;
    condition_.notify_one();
    if (std::exchange(is_writing_, true)) return;
    if (thread_.joinable()) thread_.join();
    try {
      thread_ = start_disk_thread([this] { serve_requests(); });
    } catch (const std::system_error&) {
      while (std::exchange(has_request_, false)) {
        lock.unlock();
        write_snapshot();
        lock.lock();
      }
      is_writing_ = false;
    }
  }

 private:
  // Parses each table when it is first written, and omits one that the next start could not read.
  std::string format_cache(std::span<const Revocation> entries) {
    std::string text = "# The revocations that this feedrelay node or client has received.\n";
    std::set<uint64_t> readable_ids;
    for (const Revocation& entry : entries) {
      const std::string table = format_signed_revocation(entry);
      if (!readable_ids_.contains(get_entry_id(entry))) {
        if (const auto parsed = parse_signed_entries(table, "table"); !parsed) {
          spdlog::error("cannot store the entry of {}: {}", quote_text(entry.get_subject()), parsed.error().message);
          continue;
        }
      }
      readable_ids.insert(get_entry_id(entry));
      text += table;
    }
    readable_ids_ = std::move(readable_ids);
    return text;
  }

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
  // Only the thread that writes uses these three.
  bool is_loaded_;
  bool has_failed_ = false;
  std::set<uint64_t> readable_ids_;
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

Result<std::vector<Revocation>> parse_signed_entries(std::string_view text, std::string file_name) {
  return TomlDocument::parse(text, std::move(file_name)).and_then([&](const TomlDocument& document) {
    std::vector<Revocation> entries = read_signed_revocations(document.get_root()["revocations"]);
    read_srt_grants(document.get_root()["srt_grants"], entries);
    read_amendments(document.get_root()["amendments"], entries);
    return document.finish().map([&] { return std::move(entries); });
  });
}

std::string format_signed_revocations(std::span<const Revocation> revocations) {
  std::string text;
  for (const Revocation& revocation : revocations) text += format_signed_revocation(revocation);
  return text;
}

std::string merge_signed_revocations(std::string_view text, std::span<const Revocation> entries) {
  constexpr std::string_view kHeading = "\n[[amendments]]\n";
  constexpr std::string_view kLastKey = "\nsignature = ";
  RevocationSet new_entries;
  for (const Revocation& entry : entries) new_entries.add_entry(entry);
  const auto is_superseded = [&](std::string_view table) {
    const Result<std::vector<Revocation>> old_entries = parse_signed_entries(table, "");
    // A comment is the operator's text.
    return old_entries && old_entries->size() == 1 && table.find('#') == std::string_view::npos &&
           !new_entries.is_new(old_entries->front());
  };
  std::string merged;
  for (size_t begin = 0; (begin = text.find(kHeading)) != std::string_view::npos;) {
    // From the line break before the heading to the one after the signature, which stays.
    const size_t last_line = std::min(text.find(kLastKey, begin), text.size() - 1);
    const size_t end = std::min(text.find('\n', last_line + 1), text.size());
    if (is_superseded(text.substr(begin, end - begin))) {
      merged += text.substr(0, begin);
      if (merged.ends_with('\n')) merged.pop_back();
    } else {
      merged += text.substr(0, end);
    }
    text.remove_prefix(end);
  }
  merged += text;
  if (!merged.ends_with('\n')) merged += '\n';
  return merged + format_signed_revocations(entries);
}

std::filesystem::path get_state_path(const std::filesystem::path& key_path, std::string_view suffix) {
  const char* state_directory = secure_getenv("STATE_DIRECTORY");
  std::filesystem::path path = state_directory != nullptr ? state_directory / key_path.filename() : key_path;
  return path += suffix;
}

void open_revocation_cache(const Credentials& credentials, const std::filesystem::path& key_path) {
  const std::filesystem::path path = get_state_path(key_path, ".revocations");
  RevocationList& list = credentials.get_revocations();
  const Result<RevocationSet> stored_entries = load_cache(path, list);
  if (!stored_entries) spdlog::warn("stored revocations are not in force: {}", stored_entries.error().message);
  const auto writer = std::make_shared<CacheWriter>(path, list, stored_entries.has_value());
  list.set_listener([writer] { writer->request_write(); });
  if (!stored_entries) return writer->request_write();
  // A client's other entries are from its profile, which keeps them. A node's network.toml may be replaced.
  const RevocationList::Snapshot snapshot = list.get_snapshot();
  if (!credentials.get_identity().is_node ||
      std::ranges::none_of(snapshot.entries, std::bind_front(&RevocationSet::is_new, &*stored_entries))) {
    list.record_storage_result(snapshot.size, true);
  } else if (!writer->write_snapshot()) {
    writer->request_write();
  }
}

}  // namespace feedrelay
