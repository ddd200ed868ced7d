#include "operations/admin/grant_record.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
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

using Properties = std::vector<std::pair<std::string, std::string>>;

std::filesystem::path get_record_directory(const std::filesystem::path& config_path) {
  return config_path.parent_path() / "grants";
}

bool has_several_windows(const Identity& client) { return client.amendment && client.amendment->windows.size() > 1; }

Properties list_grant_properties(const Identity& identity) {
  const Grant& grant = identity.grant;
  Properties properties;
  const auto add_property = [&](const char* key, std::string value) {
    if (!value.empty()) properties.emplace_back(key, std::move(value));
  };
  const bool lists_window = !has_several_windows(identity);
  if (lists_window && (grant.not_before != WallTime{} || grant.is_start_implicit))
    add_property(grant.is_start_implicit ? "replay_from" : "not_before",
                 format_record_time(identity.amendment ? identity.amendment->windows[0].start : grant.not_before));
  add_property("region", grant.region);
  add_property("venue", grant.venue);
  if (lists_window) {
    add_property("publish", fmt::to_string(fmt::join(grant.publish_feeds, ",")));
    add_property("subscribe", fmt::to_string(fmt::join(grant.subscribe_feeds, ",")));
    add_property("replay", fmt::to_string(fmt::join(grant.replay_feeds, ",")));
  }
  if (grant.priority != 0) add_property("priority", std::to_string(grant.priority));
  if (grant.max_subscriptions != 0) add_property("max_subscriptions", std::to_string(grant.max_subscriptions));
  if (!lists_window) add_property("windows", std::to_string(identity.amendment->windows.size()));
  return properties;
}

// False if `value` is invalid. A key of a later release is ignored.
bool parse_property(const std::string& key, const std::string& value, GrantRecord& record) {
  Grant& grant = record.grant;
  const auto parse_time = [&](WallTime& time) {
    absl::Time parsed;
    const bool is_valid = absl::ParseTime(absl::RFC3339_full, value, &parsed, nullptr);
    time = absl::ToChronoTime(parsed);
    return is_valid;
  };
  if (key == "node" || key == "client" || key == "token") {
    record.name = value;
    record.is_node = key != "client";
    record.is_token = key == "token";
  }
  if (key == "serial") record.serial = value;
  if (key == "region") grant.region = value;
  if (key == "venue") grant.venue = value;
  if (key == "publish") grant.publish_feeds = absl::StrSplit(value, ',');
  if (key == "subscribe") grant.subscribe_feeds = absl::StrSplit(value, ',');
  if (key == "replay") grant.replay_feeds = absl::StrSplit(value, ',');
  grant.is_start_implicit |= key == "replay_from";
  if (key == "not_before" || key == "replay_from") return parse_time(grant.not_before);
  if (key == "expires") return parse_time(record.expiry);
  if (key == "issued") return parse_time(record.issue_time);
  if (key == "priority") return absl::SimpleAtoi(value, &grant.priority);
  if (key == "max_subscriptions") return absl::SimpleAtoi(value, &grant.max_subscriptions);
  return key != "count" || absl::SimpleAtoi(value, &record.max_edge_count);
}

Result<GrantRecord> parse_record(const std::filesystem::path& path, const std::string& text) {
  GrantRecord record;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    const std::pair<std::string, std::string> property =
        absl::StrSplit(absl::StripAsciiWhitespace(line), absl::MaxSplits(": ", 1));
    if (!parse_property(property.first, property.second, record))
      return make_error("{} is damaged; its `{}:` line is invalid", path.string(), property.first);
  }
  // Skipping it would leave a certificate in force when its name is revoked.
  if (record.serial != path.stem() || !validate_name(record.name))
    return make_error("{} is damaged; expected a `client:` or `node:` line and its serial", path.string());
  return record;
}

}  // namespace

std::string format_record_time(WallTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

std::string describe_identity(const Identity& identity) {
  const std::string_view kind = identity.is_node ? "node" : "client";
  std::string text = fmt::format("{}: {}\nserial: {}\nexpires: {}\n", identity.token ? "token" : kind, identity.name,
                                 identity.serial, format_record_time(identity.expiry));
  if (identity.token)
    text += fmt::format("region: {}\ncount: {}\n", identity.token->region, identity.token->max_edge_count);
  for (const auto& [key, value] : list_grant_properties(identity)) text += fmt::format("{}: {}\n", key, value);
  for (size_t index = 0; has_several_windows(identity) && index < identity.amendment->windows.size(); ++index)
    text += fmt::format("window {}: {}\n", index + 1, describe_window(identity.amendment->windows[index]));
  return text;
}

std::string summarize_rights(const Identity& client) {
  std::string text;
  for (const auto& [key, value] : list_grant_properties(client))
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", key, value);
  return text;
}

std::string describe_window(const RightsWindow& window) {
  std::string text = fmt::format("feeds={}", fmt::join(window.feeds, ","));
  if (window.start != WallTime{})
    text += fmt::format(" {}={}", window.is_start_implicit ? "replay_from" : "not_before",
                        format_record_time(window.start));
  return fmt::format("{} expires={} replay={}", text, format_record_time(window.end),
                     window.allows_replay ? "yes" : "no");
}

std::filesystem::path get_grant_record_path(const std::filesystem::path& config_path, const std::string& serial) {
  return get_record_directory(config_path) / (serial + ".txt");
}

Result<std::string> format_grant_record(const Identity& identity) {
  std::string text = describe_identity(identity) + fmt::format("issued: {}\n", format_record_time(identity.issue_time));
  return parse_record(identity.serial + ".txt", text).map([&](const GrantRecord&) { return std::move(text); });
}

Result<> save_recorded_key(const std::filesystem::path& config_path, const Identity& identity,
                           const std::filesystem::path& key_path, const std::function<Result<>()>& save_key) {
  const std::filesystem::path path = get_grant_record_path(config_path, identity.serial);
  const Result<std::string> text = format_grant_record(identity);
  if (!text) return tl::unexpected(text.error());
  Result<> saved = create_directory_tree(path.parent_path())
                       .and_then([&] { return create_text_file(path, *text); })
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
    const Result<GrantRecord> record = read_text_file(path).and_then(std::bind_front(parse_record, path));
    if (!record) return tl::unexpected(record.error());
    records.push_back(*record);
  }
  std::ranges::sort(records, {}, [](const GrantRecord& record) {
    return std::tie(record.is_node, record.name, record.expiry, record.serial);
  });
  return records;
}

}  // namespace feedrelay
