// Join tokens for tests.
#pragma once

#include "core/security/join_token.h"
#include "tests/support/test_credentials.h"

namespace feedrelay {

inline JoinToken issue_test_token(uint32_t max_edge_count, std::chrono::seconds lifetime = 1h,
                                  const std::string& region = "eu", const Authority& authority = get_test_authority()) {
  const auto issue_seconds = static_cast<uint32_t>(kTestStartWallTime.time_since_epoch() / 1s);
  return issue_join_token(authority, {.name = "burst",
                                      .region = region,
                                      .max_edge_count = max_edge_count,
                                      .issue_seconds = issue_seconds,
                                      .expiry_seconds = issue_seconds + static_cast<uint32_t>(lifetime.count())})
      .value();
}

}  // namespace feedrelay
