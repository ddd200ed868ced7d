#include "admin/revocation_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <limits>
#include <mutex>
#include <optional>
#include <thread>

#include "admin/text_file.h"
#include "security/revocation_list.h"

namespace feedrelay {
namespace {

constexpr size_t kSerialDigitCount = 16;
// In the order of CertificateState.
constexpr std::array<std::string_view, 3> kStateNames{"resumed", "suspended", "revoked"};

Result<Signature> parse_signature(const std::string& text) {
  Signature signature{};
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes) || bytes.size() != signature.size())
    return make_error("expected the {} bytes in base64 that `feedrelay revoke` wrote", signature.size());
  std::ranges::copy(bytes, signature.begin());
  return signature;
}

std::string format_signed_revocation(const Revocation& revocation) {
  return fmt::format("\n[[revocations]]\nserial = {}\nstate = \"{}\"\nnode = {}\nversion = {}\nsignature = \"{}\"\n",
                     quote_toml_string(revocation.serial), get_state_name(revocation.state), revocation.concerns_node,
                     revocation.version,
                     absl::Base64Escape(std::string(revocation.signature.begin(), revocation.signature.end())));
}

Result<> load_cache(const std::filesystem::path& path, RevocationList& list) {
  return TomlDocument::load(path).and_then([&](const TomlDocument& document) {
    const std::vector<Revocation> entries = read_signed_revocations(document.get_root()["revocations"]);
    return document.finish().and_then([&] { return list.add_entries(entries); });
  });
}

// Keeps fsync off the threads that forward packets. Its thread exists only while there is something to write, and
// inherits the blocked signals of the worker that starts it.
class CacheWriter {
 public:
  explicit CacheWriter(std::filesystem::path path) : path_(std::move(path)) {}

  void submit_entries(std::vector<Revocation> entries) {
    const std::lock_guard lock(mutex_);
    pending_entries_ = std::move(entries);
    if (!std::exchange(is_writing_, true)) thread_ = std::jthread([this] { write_pending_entries(); });
  }

 private:
  std::optional<std::vector<Revocation>> take_pending_entries() {
    const std::lock_guard lock(mutex_);
    is_writing_ = pending_entries_.has_value();
    return std::exchange(pending_entries_, std::nullopt);
  }

  void write_pending_entries() {
    while (const std::optional<std::vector<Revocation>> entries = take_pending_entries()) {
      const std::string text =
          "# The revocations that this feedrelay node or client has received.\n" + format_signed_revocations(*entries);
      if (const Result<> written = replace_text_file(path_, text); !written) {
        spdlog::warn("revocations are not kept across a restart: {}; set STATE_DIRECTORY to a writable directory",
                     written.error().message);
      }
    }
  }

  const std::filesystem::path path_;
  std::mutex mutex_;
  std::optional<std::vector<Revocation>> pending_entries_;
  bool is_writing_ = false;
  std::jthread thread_;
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
  const TomlValue serial = table["serial"];
  const TomlValue signature = table["signature"];
  return {.serial = serial.check(parse_serial(serial.get_string())),
          .state = static_cast<CertificateState>(table["state"].get_choice(kStateNames)),
          .concerns_node = table["node"].get_bool(),
          .version = static_cast<uint64_t>(table["version"].get_integer(0, std::numeric_limits<int64_t>::max())),
          .signature = signature.check(parse_signature(signature.get_string()))};
}

std::vector<Revocation> read_signed_revocations(const TomlValue& array) {
  std::vector<Revocation> revocations;
  for (const TomlValue& table : array.get_elements()) revocations.push_back(read_signed_revocation(table));
  return revocations;
}

std::string format_signed_revocations(std::span<const Revocation> revocations) {
  std::string text;
  for (const Revocation& revocation : revocations) text += format_signed_revocation(revocation);
  return text;
}

void open_revocation_cache(const Credentials& credentials, const std::filesystem::path& key_path) {
  const char* state_directory = secure_getenv("STATE_DIRECTORY");
  std::filesystem::path path = state_directory != nullptr ? state_directory / key_path.filename() : key_path;
  path += ".revocations";
  RevocationList& list = credentials.get_revocations();
  if (std::error_code error; exists(path, error)) {
    if (const Result<> loaded = load_cache(path, list); !loaded)
      spdlog::warn("ignoring {}: {}", path.string(), loaded.error().message);
  }
  list.set_listener([writer = std::make_shared<CacheWriter>(path)](std::vector<Revocation> entries) {
    writer->submit_entries(std::move(entries));
  });
}

}  // namespace feedrelay
