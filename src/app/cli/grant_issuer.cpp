#include "app/cli/grant_issuer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace feedrelay {

Result<Profile> collect_contacts(const NetworkConfig& config, const std::string& region,
                                 const std::optional<std::string>& venue) {
  Profile profile;
  std::string local_region = region;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kIngest && node.venue == venue) {
      profile.ingests.push_back({node.name, node.addresses});
      local_region = node.region;
    } else if (node.role == Role::kGateway && node.region == region) {
      profile.gateways.push_back({node.name, node.addresses});
    }
  }
  if (venue && profile.ingests.empty()) return make_error("no ingest has venue \"{}\"", *venue);
  if (!venue && std::ranges::none_of(config.nodes, [&](const NodeConfig& node) {
        return node.role == Role::kEdge && node.region == region;
      })) {
    return make_error("no edge has region \"{}\"", region);
  }
  for (const bool is_local : {true, false}) {
    for (const NodeConfig& node : config.nodes) {
      if (node.role != Role::kArchive || (node.region == local_region) != is_local) continue;
      profile.archives.push_back({node.name, node.bulk_addresses});
    }
  }
  std::ranges::copy_if(config.revocations, std::back_inserter(profile.revocations), &Revocation::concerns_node);
  return profile;
}

Result<> check_feed_patterns(const NetworkConfig& config, const std::vector<std::string>& patterns) {
  for (const std::string& pattern : patterns) {
    if (Result<> valid = validate_feed_pattern(pattern); !valid) return valid;
    if (std::ranges::none_of(config.feeds, [&](const FeedConfig& feed) { return matches_feed({pattern}, feed.name); }))
      spdlog::warn("--feeds \"{}\" matches no feed in network.toml yet", pattern);
  }
  return {};
}

Result<std::vector<std::string>> select_venue_feeds(const NetworkConfig& config, const std::string& venue,
                                                    const std::vector<std::string>& patterns) {
  std::vector<std::string> feeds = patterns;
  for (const FeedConfig& feed : config.feeds) {
    if (feed.venue == venue) {
      if (patterns.empty()) feeds.push_back(feed.name);
    } else if (matches_feed(patterns, feed.name)) {
      return make_error("--feeds matches feed \"{}\", which belongs to venue \"{}\"", feed.name, feed.venue);
    }
  }
  if (feeds.empty()) return make_error("venue \"{}\" has no feed; pass --feeds", venue);
  return feeds;
}

bool fits_certificate(const Rights& rights) {
  return rights.windows.size() == 1 && rights.windows.front().start <= kLatestEncodedTime;
}

Identity create_client_identity(const std::string& name, const std::string& region,
                                const std::optional<std::string>& venue, const Rights& rights) {
  Identity identity{.name = name, .expiry = rights.get_expiry()};
  Grant& grant = identity.grant;
  grant = {.priority = rights.priority,
           .max_subscriptions = rights.max_subscriptions,
           .region = region,
           .venue = venue.value_or("")};
  if (!fits_certificate(rights)) return identity;
  const RightsWindow& window = rights.windows.front();
  (venue ? grant.publish_feeds : grant.subscribe_feeds) = window.feeds;
  if (window.allows_replay) grant.replay_feeds = window.feeds;
  grant.not_before = window.start;
  grant.is_start_implicit = window.is_start_implicit;
  return identity;
}

}  // namespace feedrelay
