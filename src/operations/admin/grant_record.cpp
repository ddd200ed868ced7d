#include "operations/admin/grant_record.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "operations/admin/revocation_file.h"
#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

std::string describe_feeds(std::string_view key, const std::vector<std::string>& patterns) {
  return patterns.empty() ? "" : fmt::format("{}: {}\n", key, fmt::join(patterns, ","));
}

std::filesystem::path get_record_directory(const std::filesystem::path& config_path) {
  return config_path.parent_path() / "grants";
}

GrantRecord parse_record(const std::string& text) {
  GrantRecord record;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    const std::pair<std::string, std::string> property =
        absl::StrSplit(absl::StripAsciiWhitespace(line), absl::MaxSplits(": ", 1));
    const auto& [key, value] = property;
    if (key == "node" || key == "client" || key == "token") {
      record.name = value;
      record.is_node = key != "client";
      record.is_token = key == "token";
    } else if (key == "serial") {
      record.serial = value;
    } else if (key == "expires") {
      record.expiry = value;
    } else if (absl::Time time; key == "issued" && absl::ParseTime(absl::RFC3339_full, value, &time, nullptr)) {
      record.issue_time = absl::ToChronoTime(time);
    } else {
      record.has_location |= key == "region" || key == "venue";
      if (key == "not_before") record.not_before = value;
      record.rights += fmt::format("{}{}={}", record.rights.empty() ? "" : " ", key, value);
    }
  }
  return record;
}

}  // namespace

std::string format_record_time(WallTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

std::string describe_identity(const Identity& identity) {
  const Grant& grant = identity.grant;
  const std::string_view kind = identity.is_node ? "node" : "client";
  std::string text = fmt::format("{}: {}\nserial: {}\nexpires: {}\n", identity.token ? "token" : kind, identity.name,
                                 identity.serial, format_record_time(identity.expiry));
  if (identity.token)
    text += fmt::format("region: {}\ncount: {}\n", identity.token->region, identity.token->max_edge_count);
  if (grant.not_before != WallTime{}) {
    text += fmt::format("{}: {}\n", grant.is_start_implicit ? "replay_from" : "not_before",
                        format_record_time(grant.not_before));
  }
  if (!grant.region.empty()) text += fmt::format("region: {}\n", grant.region);
  if (!grant.venue.empty()) text += fmt::format("venue: {}\n", grant.venue);
  text += describe_feeds("publish", grant.publish_feeds);
  text += describe_feeds("subscribe", grant.subscribe_feeds);
  text += describe_feeds("replay", grant.replay_feeds);
  if (grant.priority != 0) text += fmt::format("priority: {}\n", grant.priority);
  if (grant.max_subscriptions != 0) text += fmt::format("max_subscriptions: {}\n", grant.max_subscriptions);
  return text;
}

Result<> save_recorded_key(const std::filesystem::path& config_path, const Identity& identity,
                           const std::filesystem::path& key_path, const std::function<Result<>()>& save_key) {
  const std::filesystem::path path = get_record_directory(config_path) / (identity.serial + ".txt");
  const std::string text =
      describe_identity(identity) + fmt::format("issued: {}\n", format_record_time(identity.issue_time));
  Result<> saved = create_directory_tree(path.parent_path())
                       .and_then([&] { return create_text_file(path, text); })
                       .and_then(save_key);
  if (std::error_code error; !saved && !exists(key_path, error)) remove(path, error);
  return saved;
}

Result<std::vector<GrantRecord>> load_grant_records(const std::filesystem::path& config_path) {
  std::vector<GrantRecord> records;
  const std::filesystem::path directory = get_record_directory(config_path);
  if (!exists(directory)) return records;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (path.extension() != ".txt" || !parse_serial(path.stem().string())) continue;
    const Result<GrantRecord> record = read_text_file(path).map(parse_record);
    if (!record) return tl::unexpected(record.error());
    // Skipping it would leave a certificate in force when its name is revoked.
    if (record->serial != path.stem() || !validate_name(record->name))
      return make_error("{} is damaged; expected a `client:` or `node:` line and its serial", path.string());
    records.push_back(*record);
  }
  std::ranges::sort(records, {}, [](const GrantRecord& record) {
    return std::tie(record.is_node, record.name, record.expiry, record.serial);
  });
  return records;
}

}  // namespace feedrelay
