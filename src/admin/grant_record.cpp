#include "admin/grant_record.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "admin/text_file.h"

namespace feedrelay {
namespace {

std::string describe_feeds(std::string_view key, const std::vector<std::string>& patterns) {
  return patterns.empty() ? "" : fmt::format("{}: {}\n", key, fmt::join(patterns, ","));
}

std::string format_time(WallTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

}  // namespace

std::string describe_identity(const Identity& identity) {
  const Grant& grant = identity.grant;
  std::string text = fmt::format("{}: {}\nserial: {}\nexpires: {}\n", identity.is_node ? "node" : "client",
                                 identity.name, identity.serial, format_time(identity.expiry));
  if (grant.not_before != WallTime{}) text += fmt::format("not_before: {}\n", format_time(grant.not_before));
  if (!grant.region.empty()) text += fmt::format("region: {}\n", grant.region);
  if (!grant.venue.empty()) text += fmt::format("venue: {}\n", grant.venue);
  text += describe_feeds("publish", grant.publish_feeds);
  text += describe_feeds("subscribe", grant.subscribe_feeds);
  text += describe_feeds("replay", grant.replay_feeds);
  if (grant.priority != 0) text += fmt::format("priority: {}\n", grant.priority);
  if (grant.max_subscriptions != 0) text += fmt::format("max_subscriptions: {}\n", grant.max_subscriptions);
  return text;
}

std::filesystem::path get_grant_record_path(const std::filesystem::path& config_path, std::string_view serial) {
  return config_path.parent_path() / "grants" / fmt::format("{}.txt", serial);
}

Result<> save_grant_record(const std::filesystem::path& config_path, const Identity& identity) {
  const std::filesystem::path path = get_grant_record_path(config_path, identity.serial);
  return create_directory_tree(path.parent_path()).and_then([&] {
    return create_text_file(path, describe_identity(identity));
  });
}

}  // namespace feedrelay
