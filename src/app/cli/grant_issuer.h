// What `grant`, `grant --import` and `amend` have in common: the checks of a grant against network.toml.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "core/security/rights.h"

namespace feedrelay {

inline constexpr std::chrono::days kDefaultGrantLifetime{365};

// Returns a profile without credentials, for `venue` if it is set and otherwise for `region`.
Result<Profile> collect_contacts(const NetworkConfig& config, const std::string& region,
                                 const std::optional<std::string>& venue);
// Fails if a pattern is invalid, and warns if it matches no feed.
Result<> check_feed_patterns(const NetworkConfig& config, const std::vector<std::string>& patterns);
// `patterns`, or the venue's feeds if there are none. Fails if one matches a feed of another venue.
Result<std::vector<std::string>> select_venue_feeds(const NetworkConfig& config, const std::string& venue,
                                                    const std::vector<std::string>& patterns);
bool fits_certificate(const Rights& rights);
// The unsigned certificate for `rights`. Unless they fit, it names no feed, and needs them as an amendment.
Identity create_client_identity(const std::string& name, const std::string& region,
                                const std::optional<std::string>& venue, const Rights& rights);

}  // namespace feedrelay
